// A moderator whose device is stolen again and again, and who replaces their key each time, as docs/keys.md says.

import { Client, type Group, Keyring, parseHint, Refused, SecretKey, type Session } from "guildhall";
import { PinnedTransport } from "guildhall/node";
import { now } from "../record.js";
import { attempt, newMark, TIME_LIMIT_MS } from "../user.js";
import { type Actor, admit, type Scene } from "./users.js";

interface Loot {
  number: number;
  /** Through the home, if there is one, and direct. */
  groups: Group[];
  sessions: Map<Group, Session>;
  invite: string | null;
}

/** The victim, and a thief who keeps trying the last two keys. */
export async function victimAndThief(scene: Scene, home: string | undefined): Promise<Actor[]> {
  let { key, client, group } = await admit(scene, home);
  const [{ note, founder, streams }, user, transport] = [scene, key.public, new PinnedTransport()];
  await founder.commit([founder.sign({ kind: "SetRole", user, role: "Moderator" })]);
  const loots: Loot[] = [];

  const call = async () => {
    const [{ number }, start] = [client.keyring.keys, now()];
    const rows = (await group.snapshot()).streams.map(({ member }) => member);
    const [numbers, standing] = [rows.map(({ keys }) => keys.number), `${rows.map((it) => [it.role, it.floor])}`];
    note({ kind: "keyed", user, number, numbers, standing, start, end: now() });
  };
  const steal = () => {
    const options = { key: Keyring.import(client.keyring.export()), transport, timeLimitMs: TIME_LIMIT_MS };
    const ways = [options, ...(home ? [{ ...options, home: parseHint(home) }] : [])];
    const groups = ways.map((way) => new Client(way).restore(group.save()));
    loots.unshift({ number: client.keyring.keys.number, groups, sessions: new Map(), invite: null });
    for (const { sessions } of loots.splice(2)) for (const session of sessions.values()) session.close();
  };
  const replace = async () => {
    const next = await client.replacement([group]);
    [client, group] = [next.client, next.groups[0] ?? group];
    const [{ number }, start] = [client.keyring.keys, now()];
    if ((await client.announceKeys([group])).groups.size === 0)
      note({ kind: "replaced", user, number, start, end: now() });
    steal();
  };

  /** `action` gives the ids of the commits that it saw or made. */
  const misuse = async ({ number }: Loot, act: string, action: () => Promise<string[]>) => {
    const start = now();
    const outcome = await action().then(
      (ids) => ({ ids, refusal: null }),
      (error: unknown) => {
        if (error instanceof Refused) return { ids: [], refusal: error.refusal };
        throw error;
      },
    );
    note({ kind: "misuse", user, number, act, start, end: now(), ...outcome });
  };
  const listen = async (loot: Loot, session: Session, start: number) => {
    for await (const event of session) {
      const ids = event.kind === "Commits" ? event.commits.map(({ id }) => id) : [];
      if (ids.length > 0)
        note({ kind: "misuse", user, number: loot.number, act: "tail", start, end: now(), ids, refusal: null });
    }
    return [];
  };
  const acts = {
    write: async (stolen, stream) => [(await stolen.sendText(stream, newMark())).id],
    snapshot: async (stolen) => (await stolen.snapshot()).streams.map(({ state }) => state.head.id),
    async page(stolen, stream) {
      const { page } = await stolen.read(stream, { kind: "MessagesBefore", start: 0n, end: 2n ** 62n, count: 4 });
      return page.map(({ id }) => id);
    },
    async invite(stolen, _, loot) {
      loot.invite = await stolen.invite();
      return [];
    },
  } satisfies Record<string, (stolen: Group, stream: string, loot: Loot) => Promise<string[]>>;

  await call();
  steal();
  const thief: Actor = {
    pauseMs: 200,
    habits(dice) {
      const act = (name: keyof typeof acts) => () => {
        const loot = dice.pick(loots);
        return misuse(loot, name, () => acts[name](dice.pick(loot.groups), dice.pick(streams), loot));
      };
      const follow = async (loot = dice.pick(loots), stolen = dice.pick(loot.groups), start = now()) => {
        if (loot.sessions.has(stolen)) return;
        await misuse(loot, "resume", async () => {
          const session = await stolen.resume({ mode: dice.pick(["Full", "Messages"] as const), screen: 4 });
          loot.sessions.set(stolen, session);
          const following = attempt(scene, () => misuse(loot, "end of a tail", () => listen(loot, session, start)));
          void following.then(() => loot.sessions.delete(stolen));
          return session.snapshot.streams.map(({ state }) => state.head.id);
        });
      };
      const letIn = async (loot = dice.pick(loots), link = loot.invite) => {
        if (!link) return;
        await misuse(loot, "join by its invite", async () => {
          const { session } = await new Client({ key: new SecretKey(), transport }).join(link, { screen: 0 });
          session.close();
          return [];
        });
      };
      return [
        [3, act("write")],
        [2, act("snapshot")],
        [3, act("page")],
        [1, act("invite")],
        [4, follow],
        [1, letIn],
      ];
    },
  };
  const habits: Actor["habits"] = () => [
    [2, call],
    [1, replace],
  ];
  return [{ pauseMs: 3000, habits, finish: call }, thief];
}
