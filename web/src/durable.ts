// Storage that outlasts a killed browser. Chromium writes `localStorage` seconds late, so that only holds a copy of what
// IndexedDB has, for reading without a wait and for telling other tabs.

import { type IDBPDatabase, openDB } from "idb";

/** One table of texts, in a database of its own. */
export class Table {
  private database: Promise<IDBPDatabase> | undefined;

  constructor(
    private readonly databaseName: string,
    private readonly name: string,
  ) {}

  read(key: string): Promise<string | null> {
    return this.use(async (opened) => (await opened.get(this.name, key)) ?? null);
  }

  readAll(): Promise<string[]> {
    return this.use((opened) => opened.getAll(this.name));
  }

  /** A transaction keeps tabs apart, which `localStorage` does not. It returns once the disk has the change. */
  update(key: string, change: (stored: string | null) => string): Promise<string> {
    return this.use(async (opened) => {
      const { store, done } = opened.transaction(this.name, "readwrite", { durability: "strict" });
      const put = async () => {
        const text = change((await store.get(key)) ?? null);
        await store.put(text, key);
        return text;
      };
      return (await Promise.all([put(), done]))[0];
    });
  }

  /** A browser may close the connection at any time. It then refuses each transaction before that has begun. */
  private async use<T>(job: (opened: IDBPDatabase) => Promise<T>): Promise<T> {
    const held = this.database;
    const opened = await held?.catch(() => null);
    try {
      if (opened) return await job(opened);
    } catch (error) {
      if (!(error instanceof DOMException && error.name === "InvalidStateError")) throw error;
    }
    if (!this.database || this.database === held)
      this.database = openDB(this.databaseName, 1, { upgrade: (empty) => empty.createObjectStore(this.name) });
    return job(await this.database);
  }
}
