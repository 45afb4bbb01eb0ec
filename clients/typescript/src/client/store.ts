// Keeping a group's state in the application's storage.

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
  merge(stored: string): void;
  /** Has the next write hold how far events were delivered by now. */
  releaseCursors(): void;
  /** `done` is called once `text` is in the store. */
  write(): { text: string; done(): void };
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

  constructor(private readonly state: State) {}

  persist(): Promise<void> {
    this.hasCursors = true;
    return this.persistRecord();
  }

  /** Stores all but how far events were delivered, since the application may have yet to store those. */
  persistRecord(): Promise<void> {
    this.next ??= this.last.then(async () => {
      this.next = null;
      let done = () => {};
      const { hasCursors } = this;
      this.hasCursors = false;
      await this.store?.update((stored) => {
        if (stored !== null && stored !== this.written) this.state.merge(stored);
        if (hasCursors) this.state.releaseCursors();
        ({ text: this.written, done } = this.state.write());
        return this.written;
      });
      done();
    });
    this.last = this.next.catch(() => {});
    return this.next;
  }
}
