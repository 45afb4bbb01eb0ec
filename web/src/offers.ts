// The places in circles that the user has been offered, each with its two answers.

import type { Event, Group, Offer } from "guildhall";
import { button, count, element, quoted } from "./dom.js";
import type { People } from "./people.js";
import { once } from "./problems.js";
import { outlast } from "./retry.js";

const SHOWN_MAX = 20;

export class Offers {
  readonly root = element("ul", "");
  /** An offer keeps its row, so that one which is being answered cannot be answered again. */
  private rows = new Map<string, HTMLElement>();
  private drawn = "";
  private asked = 0;
  private mayHaveAny = false;

  constructor(
    private readonly group: Group,
    private readonly people: People,
  ) {
    this.root.id = "offers";
    this.root.ariaLabel = "Offers";
  }

  /** A new tail announces offers only if there are any. */
  handle({ kind }: Event): void {
    const mayBeStale = kind === "Snapshot" || kind === "Reachable";
    if (kind === "Offers" || (mayBeStale && this.mayHaveAny)) void this.refresh();
  }

  private async refresh(): Promise<void> {
    this.mayHaveAny = true;
    const turn = ++this.asked;
    const list = async () => {
      const offers: Offer[] = [];
      if (turn === this.asked) for await (const offer of this.group.offers()) offers.push(offer);
      return offers;
    };
    // The tail reports what is no outage, and the next snapshot asks again.
    const offers = await outlast(list).catch(() => null);
    if (!offers || turn !== this.asked) return;
    this.mayHaveAny = offers.length > 0;
    // Redrawing would take the buttons away from under a click.
    if (JSON.stringify(offers) === this.drawn) return;
    this.drawn = JSON.stringify(offers);
    const newest = offers.sort((a, b) => b.expires - a.expires).slice(0, SHOWN_MAX);
    const rest = offers.length - newest.length;
    const named = newest.map((offer) => [JSON.stringify(offer), offer] as const);
    this.rows = new Map(named.map(([name, offer]) => [name, this.rows.get(name) ?? this.row(offer)]));
    this.root.replaceChildren(
      ...this.rows.values(),
      ...(rest > 0 ? [element("li", "offer", `and ${count(rest, "older offer")}`)] : []),
    );
  }

  private row({ circle, name, maker }: Offer): HTMLElement {
    const answer = async (kind: "Accept" | "Decline") => {
      await once(row, () => this.group.write(circle, { kind }));
      await this.refresh();
    };
    const answers = (["Accept", "Decline"] as const).map((kind) => button("link", () => answer(kind), kind));
    const row = element(
      "li",
      "offer",
      element("span", "", this.people.label(maker), " offers you a place in ", quoted(name)),
      ...answers,
    );
    return row;
  }
}
