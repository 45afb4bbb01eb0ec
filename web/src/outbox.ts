// Messages between the composer and the timeline. Each stays on screen until the tail shows it or the user drops it.
//
// A stream's messages go one at a time, each once the fate of the last is known. The client keeps the order only of
// writes that it is still trying, so one that had run out of time would otherwise be overtaken.

import {
  type Addressed,
  type Commit,
  errorForEntry,
  type Group,
  type Hash,
  hash,
  NotMember,
  OutcomeUnknown,
  Refused,
} from "guildhall";
import { button, byId, element, quoted } from "./dom.js";
import { explain, showProblem } from "./problems.js";
import type { Timeline } from "./timeline.js";

interface Message {
  readonly stream: Hash;
  readonly streamName: string;
  readonly text: string;
  readonly row: HTMLElement;
  /** `held` has failed, and goes again before any later one. `dropped` goes again only if the user says so. */
  state: "waiting" | "held" | "dropped";
  /** Set while it may be saved. Sending it again submits the same entry, which lands once. */
  signed: Signed | null;
  /** Where it is saved. */
  position: bigint | null;
}

interface Signed {
  readonly entry: Addressed;
  /** What its commit's header has for the author, also once it is withheld. The entry's salt makes that unique. */
  readonly author: Hash;
  /** The user's membership when it was signed. */
  readonly joined: bigint | undefined;
}

export interface Screen {
  /** The positions that a stream's timeline has covered, up to and without `end`. Null if the user is not in it. */
  shown(stream: Hash): Timeline["covered"] | null;
  /** A message has moved into its stream's timeline. */
  reveal(stream: Hash): void;
  /** What some message still waits for, if anything: its receipt, or the tail that is to bring it. */
  setAwaited(awaited: "receipt" | "tail" | null): void;
  /** A receipt has come, and must be stored until the tail bears it out. */
  keepReceipt(): void;
  /** A write went unanswered, so the tail may be cut off too. */
  doubtTail(): void;
}

export class Outbox {
  private readonly messages = new Set<Message>();
  /** The streams that are sending, each with how often the user has asked for that since it began. */
  private readonly asks = new Map<Hash, number>();
  /** Each is called when the screen has moved on. */
  private readonly waiters = new Set<() => void>();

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
    const message: Message = { stream, streamName, text, row, state: "waiting", signed: null, position: null };
    this.messages.add(message);
    byId("outbox").append(row);
    this.enqueue(message);
    row.scrollIntoView({ block: "nearest" });
  }

  /** A message that the tail shows is saved, whether or not its receipt came, and even if it has been purged. */
  saw(commits: readonly Commit[]): void {
    for (const message of this.messages)
      message.position ??= commits.find(({ header }) => header.author === message.signed?.author)?.position ?? null;
  }

  /** Holds each saved message against the screen. */
  settle(): void {
    let awaited: "receipt" | "tail" | null = null;
    for (const message of this.messages) {
      const { stream, streamName, position, row } = message;
      if (position === null) {
        if (message.state === "waiting") awaited ??= "receipt";
        continue;
      }
      const shown = this.screen.shown(stream);
      if (!shown || position < shown.floor) {
        const words = ["Saved in ", quoted(streamName), ", where you can no longer read it."];
        if (row.className !== "unreadable")
          this.draw(message, "unreadable", ...words, this.remover(message, "Dismiss"));
      } else if (position < shown.end) {
        this.remove(message);
        this.screen.reveal(stream);
      } else {
        awaited = "tail";
        if (row.className !== "saved") this.draw(message, "saved", "Saved in ", quoted(streamName));
      }
    }
    this.screen.setAwaited(awaited);
    for (const waiter of this.waiters) waiter();
  }

  private unsaved(stream: Hash, state: Message["state"]): Message[] {
    return [...this.messages].filter((it) => it.stream === stream && it.position === null && it.state === state);
  }

  /** Sends `last`, after each earlier message of its stream that is held. */
  private enqueue(last: Message): void {
    last.state = "held";
    const held = this.unsaved(last.stream, "held");
    for (const message of held.slice(0, held.indexOf(last) + 1)) {
      message.state = "waiting";
      this.draw(message, "waiting", "Sending to ", quoted(message.streamName));
    }
    const asks = this.asks.get(last.stream);
    this.asks.set(last.stream, (asks ?? 0) + 1);
    this.settle();
    if (asks === undefined) void this.drain(last.stream);
  }

  private async drain(stream: Hash): Promise<void> {
    for (;;) {
      const [[message], asks] = [this.unsaved(stream, "waiting"), this.asks.get(stream)];
      if (!message) break;
      try {
        await this.send(message);
      } catch (error) {
        if (message.state === "dropped") this.fail(message, error);
        // A message that was typed meanwhile gets a whole try of its own, and so do those before it.
        else if (message.position === null && asks === this.asks.get(stream)) this.hold(stream, error);
      }
      this.settle();
    }
    this.asks.delete(stream);
  }

  /** Returns with the message saved, or ready to be signed anew. */
  private async send(message: Message): Promise<void> {
    const { stream, text } = message;
    if (!message.signed) {
      const body = new TextEncoder().encode(text);
      const entry = await this.group.sign(stream, { kind: "Message", content_type: "text/plain", body });
      const author = hash.author([entry.entry.author, hash.salt(entry.entry.salt)]);
      message.signed = { entry, author, joined: this.screen.shown(stream)?.joined };
    }
    const { signed } = message;
    const [result = "Misplaced"] = await this.group.submit([signed.entry]);
    if (typeof result !== "string") {
      message.position = result.position;
      this.screen.keepReceipt();
    } else if (result === "DeadlinePassed" && (await this.wouldHaveShown(stream, signed))) {
      message.signed = null;
    } else {
      const error = errorForEntry(signed.entry, result);
      if (result !== "Unsettled") message.state = "dropped";
      if (error instanceof Refused || result === "DeadlinePassed") message.signed = null;
      throw error;
    }
  }

  /** Waits until the screen has all of the stream that there is now. False if the user has been out of it. */
  private async wouldHaveShown(stream: Hash, { joined }: Signed): Promise<boolean> {
    const { streams } = await this.group.snapshot();
    const view = streams.find(({ state }) => state.head.stream === stream);
    if (!view) return false;
    const head = view.numbering.position(view.state.head.position);
    return new Promise((resolve) => {
      const waiter = () => {
        const shown = this.screen.shown(stream);
        const isSame = shown !== null && shown.joined === joined;
        if (isSame && shown.end <= head) return;
        this.waiters.delete(waiter);
        resolve(isSame);
      };
      this.waiters.add(waiter);
      waiter();
    });
  }

  private hold(stream: Hash, error: unknown): void {
    for (const message of this.unsaved(stream, "waiting")) {
      message.state = "held";
      this.fail(message, error);
    }
    if (error instanceof OutcomeUnknown) this.screen.doubtTail();
  }

  private fail(message: Message, error: unknown): void {
    if (message.position !== null) return;
    if (!(error instanceof OutcomeUnknown || error instanceof Refused || error instanceof NotMember))
      showProblem(error);
    const isUntried = message.state === "held" && !message.signed;
    const reason = isUntried ? "Not sent yet." : explain(error);
    const answers = [button("link", () => this.enqueue(message), "Send again"), this.remover(message, "Discard")];
    this.draw(message, "failed", "To ", quoted(message.streamName), `: ${reason}`, ...answers);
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
