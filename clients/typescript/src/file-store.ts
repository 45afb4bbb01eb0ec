import { open, readFile, rename } from "node:fs/promises";
import { dirname } from "node:path";
import type { Store } from "./client/store.js";

/** A group's state in one private file. A crash leaves the old one or the new. Node has no file locks, so run one process on it. */
export class FileStore implements Store {
  private last: Promise<unknown> = Promise.resolve();

  constructor(private readonly path: string) {}

  read(): Promise<string | null> {
    return readFile(this.path, "utf8").catch((error: NodeJS.ErrnoException) => {
      if (error.code === "ENOENT") return null;
      throw error;
    });
  }

  update(change: (stored: string | null) => string): Promise<void> {
    const updated = this.last.then(async () => this.replace(change(await this.read())));
    this.last = updated.catch(() => {});
    return updated;
  }

  private async replace(text: string): Promise<void> {
    const staged = `${this.path}.new`;
    const file = await open(staged, "w", 0o600);
    await file
      .writeFile(text)
      .then(() => file.sync())
      .finally(() => file.close());
    await rename(staged, this.path);
    // Windows cannot sync a directory.
    if (process.platform === "win32") return;
    const directory = await open(dirname(this.path));
    await directory.sync().finally(() => directory.close());
  }
}
