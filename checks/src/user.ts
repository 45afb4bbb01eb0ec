// One user of the TypeScript client, all of whose requests and answers are noted.

import { randomBytes, randomUUID } from "node:crypto";
import {
  type Addressed,
  Client,
  type Content,
  Full,
  type Group,
  OutcomeUnknown,
  parseHint,
  parseLink,
  Refused,
  SecretKey,
  type Session,
  type Snapshot,
  Stopped,
  type StreamView,
  type TailMode,
  Unreachable,
} from "guildhall";
import { confined } from "./network.js";
import { deedOf, rowOf, slotOf, tapped, valuesOf } from "./observe.js";
import { type Asked, DEADLINE_S, type Note, now, type Row } from "./record.js";

export interface World {
  group: string;
  circles: string[];
  /** Every user follows them all. */
  channels?: string[];
  /** The first link made. It names only the first server, so handoffs make it stale. */
  link: string;
  note: Note;
  /** Whether disks are filled, so that `Full` is an answer to expect. */
  mayBeFull?: boolean;
  /** Whether the server is restored, so that `Stopped` is. */
  mayBeHeld?: boolean;
}

const SCREEN = 10;
export const TIME_LIMIT_MS = 8000;

export function newMark(): string {
  return `mark-${randomBytes(8).toString("hex")}`;
}

export function message(padding = 0): Content {
  return { kind: "Message", content_type: "text/plain", body: Buffer.from(newMark() + " ".repeat(padding)) };
}

/** Faults may leave a request unanswered. Any other error is trouble. */
export async function attempt(
  world: Pick<World, "note" | "mayBeFull" | "mayBeHeld">,
  action: () => Promise<unknown>,
): Promise<void> {
  try {
    await action();
  } catch (error) {
    const isShut = (world.mayBeFull && error instanceof Full) || (world.mayBeHeld && error instanceof Stopped);
    const kind = error instanceof Unreachable || error instanceof OutcomeUnknown || isShut ? "unanswered" : "trouble";
    world.note({ kind, what: error instanceof Error ? `${error.stack}` : `${error}` });
  }
}

interface Traits {
  key?: SecretKey;
  home?: string | undefined;
  replica?: number;
  spotCheckAfterMs?: number;
  mode?: "Full" | "Messages";
  reaches?: (server: string) => boolean;
}

export class User {
  readonly id: string;
  readonly client: Client;
  group: Group;
  /** The last head that the user saw of each of their streams. */
  heads = new Map<string, number>();
  private readonly view: { screen: number; mode: TailMode };
  private readonly reader = randomUUID();
  private following: { session: Session; ended: Promise<void> } | null = null;

  constructor(
    private readonly world: World,
    { key = new SecretKey(), home, replica, spotCheckAfterMs = 60_000, mode = "Full", reaches }: Traits = {},
  ) {
    this.view = { screen: SCREEN, mode };
    this.id = key.public;
    const transport = tapped(this.id, world.circles, world.note, replica);
    this.client = new Client({
      key,
      transport: reaches ? confined(transport, reaches) : transport,
      timeLimitMs: TIME_LIMIT_MS,
      spotCheckAfterMs,
      ...(home ? { home: parseHint(home) } : {}),
    });
    this.group = this.withChannels(this.client.group(world.group, parseLink(world.link).hints));
  }

  get isFollowing(): boolean {
    return this.following !== null;
  }

  attempt(action: () => Promise<unknown>): Promise<void> {
    return attempt(this.world, action);
  }

  async submit(entries: readonly Addressed[]) {
    const start = now();
    let results: Awaited<ReturnType<Group["submit"]>> = [];
    try {
      results = await this.group.submit(entries);
      return results;
    } finally {
      const asked = this.since(start);
      entries.forEach(({ stream, entry }, at) => {
        const result = results[at];
        const outcome =
          typeof result === "string"
            ? { refusal: result }
            : result && { receipt: { position: Number(result.position), id: result.id } };
        this.world.note({ kind: "write", ...asked, stream, salt: entry.salt, deed: deedOf(entry), ...outcome });
      });
    }
  }

  async write(stream: string, content: Content): Promise<void> {
    await this.submit([await this.group.sign(stream, content)]);
  }

  /** Repeats all that the client lists as lost. */
  async repeatLost(isSettled = false): Promise<void> {
    const { statement } = await this.group.snapshot();
    // Only a loss that was heard of since that was signed leaves anything uncertain, which waits for the next.
    const isCurrent = statement.value.tenure === this.group.chain?.current.number;
    for (const lost of this.group.lost().filter(({ isCertain }) => isCertain || isCurrent || isSettled)) {
      const [{ stream, entry }, start] = [lost.addressed, now()];
      this.world.note({ kind: "listed", user: this.id, stream, position: Number(lost.position) });
      const result = await this.group.repeat(lost);
      const outcome = result && { receipt: { position: Number(result.position), id: result.id } };
      this.world.note({ kind: "write", ...this.since(start), stream, salt: null, deed: deedOf(entry), ...outcome });
    }
  }

  async snapshot(): Promise<void> {
    const start = now();
    this.noteSnapshot(start, await this.group.snapshot());
  }

  page(stream: string, from: number, count: number): Promise<void> {
    return this.read(stream, async (start) => {
      const view = await this.group.read(stream, { kind: "From", start: BigInt(from), count });
      this.world.note({
        kind: "page",
        ...this.since(start),
        values: valuesOf(view),
        from,
        slots: view.page.map(slotOf),
      });
    });
  }

  roster(stream: string): Promise<void> {
    return this.read(stream, async (start) => {
      const rows: [string, Row][] = [];
      for await (const [key, value] of this.group.list(stream, "Roster")) rows.push([key, rowOf(value)]);
      this.world.note({ kind: "roster", ...this.since(start), stream, rows });
    });
  }

  bans(stream: string): Promise<void> {
    return this.read(stream, async (start) => {
      const users: string[] = [];
      for await (const [key] of this.group.list(stream, "Bans")) users.push(key);
      this.world.note({ kind: "bans", ...this.since(start), stream, users });
    });
  }

  /** Follows for good, in a mode that skips. */
  async skim(mode: TailMode): Promise<void> {
    for await (const event of await this.group.resume({ mode })) {
      if (event.kind !== "Commits" && event.kind !== "Snapshot") continue;
      const positions = event.kind === "Commits" ? event.commits.map(({ position }) => Number(position)) : [];
      for (const { state } of event.kind === "Commits" ? [event] : event.snapshot.streams)
        this.world.note({
          kind: "skim",
          mode,
          ...state.head,
          position: Number(state.numbering.position(state.head.position)),
          end: now(),
          positions,
        });
    }
  }

  /** Reads the newest messages, as a first screen does. */
  glance(stream: string): Promise<void> {
    return this.read(stream, async () =>
      this.noteLightScreen(
        await this.group.read(stream, { kind: "MessagesBefore", start: 0n, end: 2n ** 62n, count: SCREEN }),
      ),
    );
  }

  async join(pasted: string): Promise<void> {
    await this.hangUp();
    const link = parseLink(pasted);
    const start = now();
    const isNew = this.group.chain === null;
    const noteKnock = (withinS: number) => {
      const [streams, latestS] = [link.invites.map(([stream]) => stream), Date.now() / 1000 + withinS];
      this.world.note({ kind: "knock", ...this.since(start), streams, latestS });
    };
    try {
      const session = await this.group.join(link, this.view);
      noteKnock(0);
      for (const view of isNew ? session.snapshot.streams : []) {
        const positions = view.page.map(({ position }) => Number(position));
        if (!link.invites.some(([stream]) => stream === view.state.head.stream)) continue;
        if (this.view.mode !== "Full") this.noteLightScreen(view);
        else this.world.note({ kind: "screen", values: valuesOf(view), count: SCREEN, positions });
      }
      this.follow(start, session);
    } catch (error) {
      noteKnock(error instanceof Refused ? 0 : DEADLINE_S);
      if (!(error instanceof Refused)) throw error;
      // A join that was let in, and removed again before its snapshot.
      if (error.refusal === "NoAccess") return;
      const deed = { kind: "Join", invite: new SecretKey(link.invites[0]?.[1]).public };
      this.world.note({
        kind: "write",
        ...this.since(start),
        stream: link.group,
        salt: null,
        deed,
        refusal: error.refusal,
      });
    }
  }

  /** Stops, and comes back with only what an application would have stored. */
  async resume(): Promise<void> {
    await this.hangUp();
    this.group = this.withChannels(this.client.restore(this.group.save()));
    await this.read(this.world.group, async (start) => this.follow(start, await this.group.resume(this.view)));
  }

  async hangUp(): Promise<void> {
    this.following?.session.close();
    await this.following?.ended;
  }

  noteLastReader(): void {
    const last = { user: this.id, reader: this.reader, group: this.world.group };
    this.world.note(
      this.view.mode === "Full" ? { kind: "lastReader", ...last, tapped: true } : { kind: "lastLightReader", ...last },
    );
  }

  private withChannels(group: Group): Group {
    for (const channel of this.world.channels ?? []) group.followChannel(channel);
    return group;
  }

  private follow(opened: number, session: Session): void {
    const listen = async () => {
      // A session asks again only once its last event has been taken.
      let start = opened;
      for await (const event of session) {
        if (event.kind === "Snapshot") this.noteSnapshot(start, event.snapshot);
        if (event.kind === "Lost") {
          const [first, last] = [Number(event.start), Number(event.end)];
          this.world.note({ kind: "dropped", reader: this.reader, stream: event.stream, first, last });
        }
        if (event.kind === "Commits" || event.kind === "StreamRemoved") {
          const slots = event.kind === "Commits" ? event.commits.map(slotOf) : [];
          const { stream } = event;
          const kind = this.view.mode === "Full" ? "delivery" : "lightDelivery";
          this.world.note({ kind, user: this.id, reader: this.reader, stream, end: now(), slots });
          const last = slots.at(-1);
          if (last) this.heads.set(stream, last.position);
          else this.heads.delete(stream);
        }
        if (event.kind === "Commits" || event.kind === "Reconnecting") start = now();
      }
    };
    const ended = this.attempt(listen).then(() => {
      this.following = null;
    });
    this.following = { session, ended };
  }

  private async read(stream: string, action: (start: number) => Promise<void>): Promise<void> {
    const start = now();
    try {
      await action(start);
    } catch (error) {
      if (!(error instanceof Refused)) throw error;
      this.world.note({ kind: "refusedRead", ...this.since(start), stream, refusal: error.refusal });
    }
  }

  private noteSnapshot(start: number, snapshot: Snapshot): void {
    const streams = snapshot.streams.map(valuesOf);
    this.heads = new Map(streams.map(({ stream, position }) => [stream, position]));
    this.world.note({ kind: "snapshot", ...this.since(start), group: this.world.group, streams });
  }

  private noteLightScreen(view: StreamView): void {
    this.world.note({ kind: "lightScreen", values: valuesOf(view), count: SCREEN, slots: view.page.map(slotOf) });
  }

  private since(start: number): Asked {
    return { user: this.id, start, end: now() };
  }
}
