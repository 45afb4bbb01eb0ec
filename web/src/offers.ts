// The places in circles that the user has been offered, each with its two answers.

import type { Group, Offer } from "guildhall";
import { button, byId, count, element, quoted } from "./dom.js";
import type { People } from "./people.js";
import { showProblem } from "./problems.js";

/** No tail carries offers, so the page asks this often while it is in view. */
const ASK_EVERY_MS = 30_000;
const SHOWN_MAX = 20;

export class Offers {
  private readonly root = element("ul", "");
  private drawn = "";
  private asked = 0;

  constructor(
    private readonly group: Group,
    private readonly people: People,
  ) {
    this.root.id = "offers";
    this.root.ariaLabel = "Offers";
  }

  /** Shows the offers until the returned function is called. */
  watch(): () => void {
    const refresh = () => void (document.hidden || this.refresh());
    const timer = setInterval(refresh, ASK_EVERY_MS);
    document.addEventListener("visibilitychange", refresh);
    byId("notice").after(this.root);
    refresh();
    return () => {
      clearInterval(timer);
      document.removeEventListener("visibilitychange", refresh);
      this.root.remove();
    };
  }

  private async refresh(): Promise<void> {
    const [offers, turn] = [[] as Offer[], ++this.asked];
    try {
      for await (const offer of this.group.offers()) offers.push(offer);
    } catch {
      // The tail reports an outage, and the next turn asks again.
      return;
    }
    // Redrawing would take the buttons away from under a click.
    if (turn !== this.asked || JSON.stringify(offers) === this.drawn) return;
    this.drawn = JSON.stringify(offers);
    const newest = offers.sort((a, b) => b.expires - a.expires).slice(0, SHOWN_MAX);
    const rest = offers.length - newest.length;
    this.root.replaceChildren(
      ...newest.map((offer) => this.row(offer)),
      ...(rest > 0 ? [element("li", "offer", `and ${count(rest, "older offer")}`)] : []),
    );
  }

  private row({ circle, name, maker }: Offer): HTMLElement {
    const answer = async (kind: "Accept" | "Decline") => {
      row.inert = true;
      await this.group.write(circle, { kind }).catch(showProblem);
      await this.refresh();
      row.inert = false;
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
