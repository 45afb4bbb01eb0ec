// The same acts by a user of the TypeScript client and by one of the command line. Each act starts from stored state.

import { spawn } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { Client, type Commit, type Group, parseHint, parseLink, SecretKey } from "guildhall";
import { PinnedTransport } from "guildhall/node";
import { owned, program, run } from "../program.js";
import { marksIn } from "../record.js";
import { newMark } from "../user.js";

/** A home that says "wait" may use 85% of this. */
export const TIME_LIMIT_S = 12;

/** A commit as an application would show it. */
export function shown({ position, id, entry }: Commit): string {
  const content = entry?.content;
  const text = content?.kind === "Message" ? (marksIn(Buffer.from(content.body))[0] ?? "false text") : "-";
  return `${position} ${id} ${content ? text : "withheld"}`;
}

function shownLine({ position, id, kind, text }: Record<string, string>): string {
  return `${position} ${id} ${kind === "withheld" ? kind : (text ?? "-")}`;
}

/** An act that fails throws. */
export interface Lodger {
  readonly client: "TypeScript" | "the command line";
  readonly id: string;
  readonly key: SecretKey;
  join(link: string): Promise<unknown>;
  /** Gives the receipt's position and id. */
  send(group: string, stream: string, text: string): Promise<string>;
  /** All that the user may read, or the one commit `at` a position. */
  history(group: string, stream: string, at?: bigint): Promise<string[]>;
  roster(group: string): Promise<string[]>;
  circles(group: string): Promise<string[]>;
  /** Returns once it has caught up. Later commits go to `hear`, and so does an error that ends the tail. */
  tail(group: string, hear: (stream: string | null, commit: string) => void, signal: AbortSignal): Promise<void>;
}

export async function libraryLodger(_root: string, home: string | null): Promise<Lodger> {
  const [key, saved] = [new SecretKey(), new Map<string, string>()];
  const options = {
    key,
    ...(home && { home: parseHint(home) }),
    timeLimitMs: TIME_LIMIT_S * 1000,
    spotCheckAfterMs: 1000,
  };
  const transport = new PinnedTransport();
  const client = () => new Client({ ...options, transport });
  const open = (group: string): Group => client().restore(saved.get(group) ?? "");
  if (home) await client().register(key.public.slice(0, 12));
  return {
    client: "TypeScript",
    id: key.public,
    key,
    async join(link) {
      const invite = parseLink(link);
      const group = saved.has(invite.group) ? open(invite.group) : client().group(invite.group);
      (await group.join(invite, { screen: 2 }).finally(() => saved.set(group.id, group.save()))).close();
    },
    async send(group, stream, text) {
      const opened = open(group);
      const { position, id } = await opened.sendText(stream, text);
      saved.set(group, opened.save());
      return `${position} ${id}`;
    },
    async history(group, stream, at) {
      const commits: string[] = [];
      const opened = open(group);
      try {
        if (at !== undefined) return (await opened.read(stream, { kind: "From", start: at, count: 1 })).page.map(shown);
        for await (const page of opened.pages(stream)) commits.push(...page.map(shown));
      } finally {
        saved.set(group, opened.save());
      }
      return commits;
    },
    async roster(group) {
      const users: string[] = [];
      for await (const [user] of open(group).list(group, "Roster")) users.push(user);
      return users.sort();
    },
    async circles(group) {
      const opened = open(group);
      const { streams } = await opened.snapshot();
      saved.set(group, opened.save());
      return streams.flatMap(({ state: { head } }) => (head.stream === group ? [] : head.stream)).sort();
    },
    async tail(group, hear, signal) {
      const session = await open(group).resume({ screen: 4, signal });
      await new Promise<void>((caughtUp) => {
        const listen = async () => {
          for await (const event of session) {
            if (event.kind === "CaughtUp") caughtUp();
            if (event.kind === "Commits") for (const commit of event.commits) hear(event.stream, shown(commit));
          }
        };
        listen()
          .catch((error: Error) => hear(null, `${error.constructor.name}: ${error.message}`))
          .finally(caughtUp);
      });
    },
  };
}

let profiles = 0;

export async function shellLodger(root: string, home: string | null): Promise<Lodger> {
  const profile = join(root, `lodger-${process.pid}-${profiles++}`);
  const common = ["--json", "--profile", profile, "--timeout", `${TIME_LIMIT_S}s`];
  const command = async (...words: string[]): Promise<Record<string, string>[]> => {
    const { code, output, errors } = await run(...common, ...words);
    if (code !== 0) throw new Error(`exit ${code}: ${errors}`);
    return output.split("\n").flatMap((line) => (line ? JSON.parse(line) : []));
  };
  const place = (group: string, stream: string) => (stream === group ? group : `${group}/${stream}`);
  await (home ? command("register", home, newMark().slice(5)) : command("key", "new"));
  const key = new SecretKey(readFileSync(join(profile, "user.key"), "utf8"));
  return {
    client: "the command line",
    id: key.public,
    key,
    join: (link) => command("join", link),
    async send(group, stream, text) {
      const [receipt] = await command("send", place(group, stream), text);
      return `${receipt?.position} ${receipt?.id}`;
    },
    async history(group, stream, at) {
      const range = at === undefined ? [] : ["--from", `${at}`, "--to", `${at}`];
      return (await command("history", place(group, stream), ...range)).map(shownLine);
    },
    roster: async (group) => (await command("roster", group)).map(({ user }) => `${user}`).sort(),
    circles: async (group) => (await command("circle", "list", group)).map((it) => `${it.stream ?? it.circle}`).sort(),
    tail: (group, hear, signal) =>
      new Promise((caughtUp) => {
        const tail = owned(spawn(program, [...common, "tail", group, "-n", "4"]));
        let errors = "";
        signal.addEventListener("abort", () => tail.kill());
        tail.stderr.on("data", (text) => {
          errors += text;
        });
        tail.once("close", (code) => {
          if (!signal.aborted) hear(null, `exit ${code}: ${errors}`);
          caughtUp();
        });
        createInterface(tail.stdout).on("line", (text) => {
          const line = JSON.parse(text);
          if (line.event === "caught_up") caughtUp();
          if (line.kind) hear(line.stream, shownLine(line));
        });
      }),
  };
}
