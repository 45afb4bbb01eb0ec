import { check } from "../lie.js";
import type { Server, Transport } from "../net/transport.js";
import { hash } from "../rules/hashes.js";
import type { SecretKey } from "../rules/keys.js";
import { fits, LIMITS } from "../rules/limits.js";
import { parseLink } from "../rules/link.js";
import type { Hint } from "../wire/records.js";
import type { Hash } from "../wire/state.js";
import { busyMs, Caller, declines, incompatibility } from "./caller.js";
import type { User } from "./directory.js";
import { Unreachable } from "./errors.js";
import { Group } from "./group.js";
import { retryPauseMs } from "./outage.js";
import type { Session, View } from "./session.js";
import { never, sleep } from "./timing.js";

export interface Options {
  readonly key: SecretKey;
  /** `PinnedTransport` from "guildhall/node", or `WebTransport`. */
  readonly transport: Transport;
  /** Where the user is registered. With no home, every request goes direct. */
  readonly home?: Server;
  /** The name to join under. */
  readonly name?: string;
  /** When a request stops starting new tries. The default is 20 s. */
  readonly timeLimitMs?: number;
}

/** One user. It trusts their key and each group's id, and hands over only what it has verified. */
export class Client {
  private readonly user: User;

  constructor({ key, transport, home, name = "", timeLimitMs = 20_000 }: Options) {
    if (!fits(name, LIMITS.labelBytes)) throw new RangeError(`a name has at most ${LIMITS.labelBytes} bytes`);
    this.user = { key, name, home: home ?? null, caller: new Caller(transport), timeLimitMs };
  }

  /** Registers the user at their home. Throws `Declined` if the handle is taken or the home says no. */
  async register(handle: string): Promise<void> {
    const { key, home, caller, timeLimitMs } = this.user;
    if (!home) throw new RangeError("the client has no home");
    const value = key.signed(hash.registration, { user: key.public, home: home.server, handle });
    const began = performance.now();
    for (;;) {
      try {
        const { hangUp } = await caller.race({
          routes: caller.routes(home, home.server),
          lane: "live",
          limitMs: began + timeLimitMs - performance.now(),
          signal: never(),
          attempt: async (send) => check((await send({ kind: "Register", value })).first.kind === "Done", "Shape"),
        });
        return hangUp();
      } catch (error) {
        if (!(error instanceof Unreachable)) throw error;
        const [spentMs, askedMs] = [performance.now() - began, busyMs(error)];
        const pauseMs = retryPauseMs(spentMs, timeLimitMs, askedMs);
        if (askedMs === null || spentMs + pauseMs >= timeLimitMs) {
          throw (
            declines(error).find(({ problem }) => problem.kind !== "Unavailable") ?? incompatibility(error) ?? error
          );
        }
        await sleep(pauseMs, never());
      }
    }
  }

  /** Joins by a pasted invite link. Throws `Refused` if that leaves the user outside the group. */
  async join(pasted: string, view?: View): Promise<{ group: Group; session: Session }> {
    const link = parseLink(pasted);
    const group = this.group(link.group);
    return { group, session: await group.join(link, view) };
  }

  group(id: Hash, hints: readonly Hint[] = []): Group {
    return new Group(this.user, id, hints);
  }

  /** A group as `Group.save` left it. */
  restore(saved: string): Group {
    return Group.restore(this.user, saved);
  }
}
