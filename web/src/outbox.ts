// Messages between the composer and their receipts. Each stays on screen until it is saved or the user drops it.

import {
  type Addressed,
  type Commit,
  errorForEntry,
  type Group,
  type Hash,
  NotMember,
  OutcomeUnknown,
  Refused,
} from "guildhall";
import { button, byId, element, quoted } from "./dom.js";
import { explain, showProblem } from "./problems.js";

interface Unsent {
  readonly stream: Hash;
  readonly streamName: string;
  readonly text: string;
  readonly row: HTMLElement;
  /** Set while it may have been saved. Sending it again submits the same entry, which lands once. */
  entry: Addressed | null;
}

export class Outbox {
  private readonly unsent = new Set<Unsent>();
  /** Each stream's last send. The next one waits for it, so that messages land in the order typed. */
  private readonly lastSends = new Map<Hash, Promise<void>>();

  constructor(
    private readonly group: Group,
    private readonly onReceipt: (stream: Hash) => void,
  ) {
    addEventListener("beforeunload", (event) => {
      if (this.unsent.size > 0) event.preventDefault();
    });
  }

  add(stream: Hash, streamName: string, text: string): void {
    const message = { stream, streamName, text, row: element("li", ""), entry: null };
    this.unsent.add(message);
    byId("outbox").append(message.row);
    this.enqueue(message);
  }

  /** A message that the tail shows is saved, whether or not its receipt came. */
  saw(commits: readonly Commit[]): void {
    for (const message of this.unsent) {
      const sent = message.entry?.entry;
      if (sent && commits.some(({ entry }) => entry?.signature === sent.signature)) this.remove(message);
    }
  }

  private enqueue(message: Unsent): void {
    this.draw(message, "waiting", "Sending to ", quoted(message.streamName));
    const turn = this.lastSends.get(message.stream) ?? Promise.resolve();
    const sent = turn.then(() => this.send(message)).catch((error) => this.fail(message, error));
    this.lastSends.set(message.stream, sent);
  }

  private async send(message: Unsent): Promise<void> {
    const { stream, text } = message;
    const body = new TextEncoder().encode(text);
    const entry =
      message.entry ?? (await this.group.sign(stream, { kind: "Message", content_type: "text/plain", body }));
    message.entry = entry;
    const [result] = await this.group.submit([entry]);
    message.entry = null;
    if (typeof result === "string") throw errorForEntry(entry, result);
    this.remove(message);
    this.onReceipt(stream);
  }

  private fail(message: Unsent, error: unknown): void {
    if (!(error instanceof OutcomeUnknown || error instanceof Refused || error instanceof NotMember))
      showProblem(error);
    const again = button("link", () => this.enqueue(message), "Send again");
    const discard = button("link", () => this.remove(message), "Discard");
    this.draw(message, "failed", "To ", quoted(message.streamName), `: ${explain(error)}`, again, discard);
  }

  private draw({ row, text }: Unsent, state: string, ...status: (Node | string)[]): void {
    row.className = state;
    row.replaceChildren(element("p", "unsent", quoted(text)), element("small", "", ...status));
  }

  private remove(message: Unsent): void {
    this.unsent.delete(message);
    message.row.remove();
  }
}
