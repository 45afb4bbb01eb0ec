import { randomUUID } from "node:crypto";
import { mkdir, open, readdir, readFile, readlink, realpath, rename, rm } from "node:fs/promises";
import { dirname, join, resolve } from "node:path";
import type { Store } from "./client/store.js";
import { backoffMs, never, sleep } from "./client/timing.js";

function nullIfAbsent(error: NodeJS.ErrnoException): null {
  if (error.code === "ENOENT") return null;
  throw error;
}

/** The file behind any links, which a rename would otherwise replace. It need not exist. */
async function targetOf(path: string): Promise<string> {
  const real = await realpath(path).catch(nullIfAbsent);
  const next = real === null && (await readlink(path).catch(() => null));
  return next ? targetOf(resolve(await realpath(dirname(path)), next)) : (real ?? path);
}

/** A group's state in one private file, with a directory beside it. A crash leaves the old state or the new. */
export class FileStore implements Store {
  private last: Promise<unknown> = Promise.resolve();

  constructor(private readonly path: string) {}

  read(): Promise<string | null> {
    return readFile(this.path, "utf8").catch(nullIfAbsent);
  }

  update(change: (stored: string | null) => string): Promise<void> {
    const updated = this.last.then(async () => {
      const path = await targetOf(this.path);
      for (let tries = 1; !(await this.replace(path, change)); tries++) await sleep(backoffMs(tries), never());
      // Windows cannot sync a directory.
      if (process.platform === "win32") return;
      const directory = await open(dirname(path));
      await directory.sync().finally(() => directory.close());
    });
    this.last = updated.catch(() => {});
    return updated;
  }

  /**
   * False if another process came between. Node has no file locks, so a writer makes its staged file, removes all others,
   * and only then reads. Of two that overlap, the earlier has then either renamed its file before that read, or cannot.
   */
  private async replace(path: string, change: (stored: string | null) => string): Promise<boolean> {
    const [stage, own] = [`${path}.staged`, randomUUID()];
    await mkdir(stage, { recursive: true, mode: 0o700 });
    const file = await open(join(stage, own), "wx", 0o600);
    try {
      for (const other of await readdir(stage)) if (other !== own) await rm(join(stage, other), { force: true });
      await file.writeFile(change(await this.read()));
      await file.sync();
    } finally {
      await file.close();
    }
    const renamed = rename(join(stage, own), path).catch((cause: NodeJS.ErrnoException) => {
      if (cause.code !== "EBUSY") throw cause;
      throw new Error(`${path} is a mount point, and cannot be replaced; mount its directory instead`, { cause });
    });
    return (await renamed.catch(nullIfAbsent)) !== null;
  }
}
