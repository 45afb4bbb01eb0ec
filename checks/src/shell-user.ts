// A member who uses the command line, and so the Rust client.

import { spawn } from "node:child_process";
import { createInterface } from "node:readline";
import { must, owned, program, run } from "./program.js";
import { now, type Slot } from "./record.js";
import { newMark, type World } from "./user.js";

type Line = Omit<Slot, "entry"> & { stream: string; kind?: string; author: string | null; text?: string };

type Lost = { event: string; stream: string; from: number; before: number };

/** Joins through a home, and tails from then on. */
export async function shellUser({ group, link, note, mayBeFull, mayBeHeld }: World, profile: string, home: string) {
  const common = ["--json", "--profile", profile];
  await must(...common, "register", home, group.slice(0, 12));
  await must(...common, "join", link);
  const user = await must("--profile", profile, "key", "show");
  const reader = `tail of ${user}`;
  const warn = (text: string) => note({ kind: /lie|verif|fork/i.test(text) ? "trouble" : "unanswered", what: text });
  const hear = (text: string) => {
    const { event, from, before, ...line }: Line & Lost = JSON.parse(text);
    const { stream, position, id, tenure, time, kind, author, text: mark, purge = null } = line;
    if (event === "lost") note({ kind: "dropped", reader, stream, first: from, last: before });
    if (!kind) return;
    const entry =
      author === null ? null : { author, salt: null, deed: { kind, ...(mark ? { mark: mark.trim() } : {}) } };
    note({ kind: "delivery", user, reader, stream, end: now(), slots: [{ position, id, tenure, time, entry, purge }] });
  };
  const follow = (...options: string[]) => {
    const tail = owned(spawn(program, [...common, "tail", group, ...options]));
    let hasOpened = false;
    tail.stdout.once("data", () => (hasOpened = true));
    tail.once("close", (code) => {
      // One that is started again and again during a hold may find no server at all.
      if (mayBeHeld && (code === 6 || (code === 3 && !hasOpened))) setTimeout(follow, 500, "--resume");
      else note({ kind: "trouble", what: `the tail command ended with ${code}` });
    });
    createInterface(tail.stderr).on("line", warn);
    createInterface(tail.stdout).on("line", hear);
  };
  follow(...(mayBeHeld ? ["--resume"] : []));
  note({ kind: "lastReader", user, reader, group, tapped: false });

  const command = async (...words: string[]) => {
    const { code, output, errors } = await run(...common, ...words);
    const isShut = code === 6 && ((mayBeFull && /is full/.test(errors)) || (mayBeHeld && /stopped/.test(errors)));
    if (![0, 3, 7].includes(code) && !isShut) note({ kind: "trouble", what: `${words}: ${code} ${errors}` });
    else if (errors) warn(errors);
    return output.split("\n").flatMap((line) => (line ? JSON.parse(line) : []));
  };
  return {
    id: user,
    async send(direct: boolean) {
      const deed = { kind: "Message", mark: newMark() };
      const start = now();
      const [receipt] = await command(...(direct ? ["--direct"] : []), "send", group, deed.mark);
      note({ kind: "write", user, start, end: now(), stream: group, salt: null, deed, receipt });
    },
    async repeatLost() {
      const start = now();
      for (const { stream, position, text, repeated: receipt } of await command("lost", group, "--repeat")) {
        const deed = text ? { kind: "Message", mark: text } : { kind: "Join" };
        note({ kind: "listed", user, stream, position });
        note({ kind: "write", user, start, end: now(), stream, salt: null, deed, receipt });
      }
    },
  };
}
