// Messages between the composer and the timeline. Each stays on screen until the tail shows it or the user drops it.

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

interface Message {
  readonly stream: Hash;
  readonly streamName: string;
  readonly text: string;
  readonly row: HTMLElement;
  /** Set while it may be saved. Sending it again submits the same entry, which lands once. */
  entry: Promise<Addressed> | null;
  /** How often it has been sent. Only the last failure shows. */
  sends: number;
  /** The signature of every entry that has carried it, since one that has expired may have landed before. */
  readonly signatures: Set<string>;
  /** Where its receipt puts it. */
  position: bigint | null;
}

export interface Screen {
  /** The positions that a stream's timeline has covered, up to and without `end`. Null if the user is not in it. */
  shown(stream: Hash): { readonly floor: bigint; readonly end: bigint } | null;
  /** A message has moved into its stream's timeline. */
  reveal(stream: Hash): void;
  /** Whether some message is saved, and the tail has yet to bring it. */
  setBehind(isBehind: boolean): void;
}

export class Outbox {
  private readonly messages = new Set<Message>();

  constructor(
    private readonly group: Group,
    private readonly screen: Screen,
  ) {
    addEventListener("beforeunload", (event) => {
      if ([...this.messages].some(({ position }) => position === null)) event.preventDefault();
    });
  }

  add(stream: Hash, streamName: string, text: string): void {
    const row = element("li", "");
    const message = {
      stream,
      streamName,
      text,
      row,
      entry: null,
      sends: 0,
      signatures: new Set<string>(),
      position: null,
    };
    this.messages.add(message);
    byId("outbox").append(row);
    this.enqueue(message);
  }

  /** A message that the tail shows is saved, whether or not its receipt came. */
  saw(commits: readonly Commit[]): void {
    for (const message of this.messages)
      message.position ??=
        commits.find(({ entry }) => entry && message.signatures.has(entry.signature))?.position ?? null;
  }

  /** Holds each saved message against the screen. Its position decides, since a purge may have taken its entry. */
  settle(): void {
    let isBehind = false;
    for (const message of this.messages) {
      const { stream, streamName, position, row } = message;
      if (position === null) continue;
      const shown = this.screen.shown(stream);
      if (!shown || position < shown.floor) {
        const words = ["Saved in ", quoted(streamName), ", where you can no longer read it."];
        if (row.className !== "unreadable")
          this.draw(message, "unreadable", ...words, this.remover(message, "Dismiss"));
      } else if (position < shown.end) {
        this.remove(message);
        this.screen.reveal(stream);
      } else {
        isBehind = true;
        if (row.className !== "saved") this.draw(message, "saved", "Saved in ", quoted(streamName));
      }
    }
    this.screen.setBehind(isBehind);
  }

  /**
   * The client keeps the order only of writes that it is still trying. So each earlier message of the stream whose fate
   * is open goes again first, or one that ran out of time would be overtaken.
   */
  private enqueue(last: Message): void {
    for (const message of this.messages) {
      const isOpen = message.stream === last.stream && message.entry !== null && message.position === null;
      if (isOpen || message === last) void this.send(message);
      if (message === last) return;
    }
  }

  private async send(message: Message): Promise<void> {
    const turn = ++message.sends;
    const content = {
      kind: "Message",
      content_type: "text/plain",
      body: new TextEncoder().encode(message.text),
    } as const;
    this.draw(message, "waiting", "Sending to ", quoted(message.streamName));
    try {
      message.entry ??= this.group.sign(message.stream, content);
      // A session has set the clock, so this takes the same time for each, and leaves them in order.
      const entry = await message.entry;
      message.signatures.add(entry.entry.signature);
      const [result = "Misplaced"] = await this.group.submit([entry]);
      if (typeof result === "string") {
        message.entry = null;
        throw errorForEntry(entry, result);
      }
      message.position = result.position;
      this.settle();
    } catch (error) {
      if (turn === message.sends) this.fail(message, error);
    }
  }

  private fail(message: Message, error: unknown): void {
    if (message.position !== null) return;
    if (!(error instanceof OutcomeUnknown || error instanceof Refused || error instanceof NotMember))
      showProblem(error);
    const answers = [button("link", () => this.enqueue(message), "Send again"), this.remover(message, "Discard")];
    this.draw(message, "failed", "To ", quoted(message.streamName), `: ${explain(error)}`, ...answers);
  }

  private remover(message: Message, label: string): HTMLElement {
    return button("link", () => this.remove(message), label);
  }

  private draw({ row, text }: Message, state: string, ...status: (Node | string)[]): void {
    row.className = state;
    row.replaceChildren(element("p", "unsent", quoted(text)), element("small", "", ...status));
  }

  private remove(message: Message): void {
    this.messages.delete(message);
    message.row.remove();
  }
}
