// The side panel that shows what has been verified. A line turns green only after the client has returned its result.

import type { Chain, Group, Key, Snapshot } from "guildhall";
import { byId, count, element, quoted, short } from "./dom.js";

const TITLES = {
  invite: "Group id",
  chain: "Authority chain",
  snapshot: "Snapshot",
  history: "History",
  tail: "Live tail",
};

type Check = keyof typeof TITLES;
type State = "waiting" | "running" | "passed" | "failed";

export class Checks {
  private readonly lines = new Map<string, HTMLElement>();
  /** Only the current authority's card is at hand, so names are remembered as they are seen. */
  private readonly serverNames = new Map<Key, string>();

  constructor() {
    for (const check of Object.keys(TITLES) as Check[]) {
      this.lines.set(check, Object.assign(element("li", ""), { id: `check-${check}` }));
      this.set(check, "waiting");
    }
    byId("checks").replaceChildren(...this.lines.values());
  }

  set(check: Check, state: State, ...detail: (Node | string)[]): void {
    const line = this.lines.get(check);
    line?.setAttribute("class", state);
    if (check === "tail") byId("details").className = `pill mark ${state}`;
    line?.replaceChildren(
      element("strong", "", TITLES[check], element("span", "unseen", `: ${state}. `)),
      element("small", "", ...detail),
    );
  }

  failRunning(): void {
    for (const [check, line] of this.lines) if (line.className === "running") this.set(check as Check, "failed");
  }

  server(key: Key): HTMLElement {
    const name = this.serverNames.get(key);
    const label = element("span", "who", ...(name ? [quoted(name), " "] : []), short(key));
    label.dataset.server = key;
    return label;
  }

  showChain(chain: Chain, { card }: Group): void {
    if (card) {
      const { server } = card.value.hint;
      this.serverNames.set(server, card.value.name);
      // A seal can arrive before the card of the server that it names.
      for (const label of document.querySelectorAll(`[data-server="${server}"]`))
        label.replaceWith(this.server(server));
    }
    this.set("chain", "passed", `${count(chain.records.length, "signed record")} from that id`);
    const tenures = chain.tenures.map(({ number, server }) => {
      const ended = chain.tenures[number + 1]?.copied === null ? "sealed" : "ended by a loss";
      const current = number === chain.current.number;
      return element(
        "li",
        current ? "current" : "",
        this.server(server),
        element("small", "", `Tenure ${number}, ${current ? "governs now" : ended}`),
      );
    });
    byId("tenures").replaceChildren(...tenures);
  }

  showSnapshot({ statement, streams }: Snapshot): void {
    this.set("snapshot", "passed", `${count(streams.length, "stream")}, signed by tenure ${statement.value.tenure}`);
  }
}
