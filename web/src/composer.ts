// The box that the user types in. A draft belongs to the stream that it was typed in, and goes to no other.

import { type Hash, type Key, LIMITS } from "guildhall";
import { byId, count } from "./dom.js";
import { clearProblem, showProblem } from "./problems.js";

export class Composer {
  private box = byId<HTMLTextAreaElement>("draft");

  /** `send` takes the text over, or throws, which leaves it in the box. */
  constructor(
    private readonly user: Key,
    private stream: Hash,
    private readonly send: (stream: Hash, text: string) => void,
  ) {
    // Text that a browser has restored may have been typed for any stream.
    this.box.value = sessionStorage.getItem(this.key) ?? "";
    const form = byId<HTMLFormElement>("compose");
    form.addEventListener("input", () => this.keep());
    form.addEventListener("keydown", (event) => {
      if (event.target !== this.box || event.key !== "Enter" || event.shiftKey || event.isComposing) return;
      event.preventDefault();
      form.requestSubmit();
    });
    form.addEventListener("submit", (event) => {
      event.preventDefault();
      if (this.box.value.trim()) this.submit();
      this.focus();
    });
  }

  private get key(): string {
    return `guildhall.draft.${this.user}.${this.stream}`;
  }

  /** A draft lasts as long as its tab, since opening another group loads the page anew. */
  private keep(): void {
    if (this.box.value) sessionStorage.setItem(this.key, this.box.value);
    else sessionStorage.removeItem(this.key);
  }

  focus(): void {
    this.box.focus();
  }

  /** Only the user's own choice may call this, or words typed for one stream would go on in another. */
  show(stream: Hash): void {
    this.stream = stream;
    // A box remembers its edits, so Undo in the same one would bring the other stream's text back.
    const fresh = this.box.cloneNode() as HTMLTextAreaElement;
    fresh.value = sessionStorage.getItem(this.key) ?? "";
    this.box.replaceWith(fresh);
    this.box = fresh;
  }

  /** Hides the box, unless it holds text that the user may want to copy. */
  close(): void {
    byId("compose").hidden = !this.box.value;
  }

  private submit(): void {
    clearProblem();
    try {
      if (new TextEncoder().encode(this.box.value).length > LIMITS.bodyBytes)
        throw new RangeError(`a message has at most ${count(LIMITS.bodyBytes, "byte")}`);
      this.send(this.stream, this.box.value);
      this.box.value = "";
      this.keep();
    } catch (error) {
      showProblem(error);
    }
  }
}
