// Keeping a group's state in the application's storage.

import { recounted, type Unsaved } from "./unsaved.js";

/** Where one group's state is kept between runs. `FileStore`, from "guildhall/node", is one. */
export interface Store {
  read(): Promise<string | null>;
  /**
   * Durably replaces what is stored by what `change` makes of it. No other process's update may come between the two:
   * an IndexedDB transaction ensures that, and `localStorage` does not. A store may call `change` again to start over.
   */
  update(change: (stored: string | null) => string): Promise<void>;
}

interface State {
  merge(stored: string): Unsaved;
  /** Has the next write hold how far events were delivered by now. */
  releaseCursors(): void;
  /** `done` is called once `text` is in the store. */
  write(unsaved: Unsaved): { text: string; done(): void };
}

export class Keeper {
  store: Store | null = null;
  /** As this process last wrote it, so that it need not be merged. */
  private written: string | null = null;
  private last: Promise<unknown> = Promise.resolve();
  /** The update that has yet to begin, which all who ask meanwhile share. */
  private next: Promise<void> | null = null;
  /** Whether that update stores how far events were delivered. */
  private hasCursors = false;
  /** As `written` has it. */
  private unsaved: Unsaved = [];
  /** The same without this process. */
  private others: Unsaved = [];
  /** The loss number under which the store counts this process as reading on, and under which the next update is to. */
  private counted: number | null = null;
  private reading: number | null = null;

  constructor(private readonly state: State) {}

  /** Has the store know that the application is shown more than is saved. That takes one update after each save. A store that fails stops no reader. */
  async noteReading(loss: number): Promise<void> {
    if (!this.store || this.counted === loss) return;
    this.reading = loss;
    await this.persistRecord().catch(() => {});
  }

  /** Whether the heads that were merged at the last update bound what any process was shown from the number `loss` on. */
  isBounded(loss: number): boolean {
    return this.others.every(([under]) => under < loss);
  }

  persist(): Promise<void> {
    this.hasCursors = true;
    return this.persistRecord();
  }

  /** Stores all but how far events were delivered, since the application may have yet to store those. */
  persistRecord(): Promise<void> {
    this.next ??= this.last.then(async () => {
      this.next = null;
      let done = () => {};
      // A failed update may have been kept. To stay counted is safe, and to be taken off twice is not.
      const { counted, reading, hasCursors } = this;
      [this.counted, this.reading, this.hasCursors] = [null, null, false];
      await this.store?.update((stored) => {
        const found = stored === null ? [] : stored === this.written ? this.unsaved : this.state.merge(stored);
        const unsaved = recounted(found, counted, reading);
        if (hasCursors) this.state.releaseCursors();
        ({ text: this.written, done } = this.state.write(unsaved));
        [this.unsaved, this.others] = [unsaved, recounted(found, counted, null)];
        return this.written;
      });
      this.counted = reading;
      done();
    });
    this.last = this.next.catch(() => {});
    return this.next;
  }
}
