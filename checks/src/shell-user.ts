// A member who uses the command line, and so the Rust client.

import { spawn } from "node:child_process";
import { createInterface } from "node:readline";
import { must, owned, program, run } from "./program.js";
import { now, type Slot } from "./record.js";
import { newMark, type World } from "./user.js";

type Line = Omit<Slot, "entry"> & { stream: string; kind?: string; author: string | null; text?: string };

/** Joins through a home, and tails from then on. Gives what sends one message. */
export async function shellUser({ group, link, note, mayBeFull }: World, profile: string, home: string) {
  const common = ["--json", "--profile", profile];
  await must(...common, "register", home, group.slice(0, 12));
  await must(...common, "join", link);
  const user = await must("--profile", profile, "key", "show");
  const reader = `tail of ${user}`;
  const tail = owned(spawn(program, [...common, "tail", group]));
  tail.once("exit", (code) => note({ kind: "trouble", what: `the tail command ended with ${code}` }));
  const warn = (text: string) => note({ kind: /lie|verif|fork/i.test(text) ? "trouble" : "unanswered", what: text });
  createInterface(tail.stderr).on("line", warn);
  createInterface(tail.stdout).on("line", (text) => {
    const { stream, position, id, tenure, time, kind, author, text: mark, purge = null }: Line = JSON.parse(text);
    if (!kind) return;
    const entry =
      author === null ? null : { author, salt: null, deed: { kind, ...(mark ? { mark: mark.trim() } : {}) } };
    note({ kind: "delivery", user, reader, stream, end: now(), slots: [{ position, id, tenure, time, entry, purge }] });
  });
  note({ kind: "lastReader", user, reader, group, tapped: false });

  return async (direct: boolean) => {
    const deed = { kind: "Message", mark: newMark() };
    const start = now();
    const { code, output, errors } = await run(...common, ...(direct ? ["--direct"] : []), "send", group, deed.mark);
    const outcome = code === 0 && { receipt: JSON.parse(output) };
    note({ kind: "write", user, start, end: now(), stream: group, salt: null, deed, ...outcome });
    const isFull = mayBeFull && code === 6 && /is full/.test(errors);
    if (![0, 3, 7].includes(code) && !isFull) note({ kind: "trouble", what: `send: ${code} ${errors}` });
    else if (errors) warn(errors);
  };
}
