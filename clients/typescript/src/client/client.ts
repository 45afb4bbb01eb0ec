import { Lie } from "../lie.js";
import type { Server, Transport } from "../net/transport.js";
import { PAUSE_MAX } from "../routing/step.js";
import { hash } from "../rules/hashes.js";
import { Keyring } from "../rules/keyring.js";
import type { SecretKey } from "../rules/keys.js";
import { fits, LIMITS } from "../rules/limits.js";
import { isValidHint, parseLink } from "../rules/link.js";
import type { Hint } from "../wire/records.js";
import type { Hash } from "../wire/state.js";
import type { User } from "./directory.js";
import { Dispatcher } from "./dispatcher.js";
import { CallFailed, Declined, errorOf, Incompatible, Unreachable } from "./errors.js";
import { Group } from "./group.js";
import { Link, Links } from "./link.js";
import type { Session, View } from "./session.js";
import { backoffMs, never, race, sleep } from "./timing.js";

export interface Options {
  /** One `SecretKey` is a user with no recovery key. */
  readonly key: Keyring | SecretKey;
  /** `PinnedTransport` from "guildhall/node", or `WebTransport`. */
  readonly transport: Transport;
  /** Where the user is registered. With no home, every request goes direct. */
  readonly home?: Server;
  /** The name to join under. */
  readonly name?: string;
  /** When a request is given up. The default is 20 s. */
  readonly timeLimitMs?: number;
  /** A session makes a spot check after this and up to as long again. The default is 60 s. */
  readonly spotCheckAfterMs?: number;
  /**
   * Take a hint's vouch of the last 10 s, which comes with the answer, in place of asking it. That is the default. Off, a
   * former authority can fool a newcomer for about one second after a handoff, and a join waits for each hint's handshake.
   */
  readonly vouches?: boolean;
}

/** One user. It trusts their key and each group's id, and hands over only what it has verified. */
export class Client {
  private readonly user: User;

  constructor({
    key,
    transport,
    home,
    name = "",
    timeLimitMs = 20_000,
    spotCheckAfterMs = 60_000,
    vouches = true,
  }: Options) {
    if (!fits(name, LIMITS.labelBytes)) throw new RangeError(`a name has at most ${LIMITS.labelBytes} bytes`);
    if (!(spotCheckAfterMs > 0)) throw new RangeError("spotCheckAfterMs must be more than 0");
    const homeLink = home ? new Link(transport, home.server, transport.addresses(home)) : null;
    const [links, dispatcher] = [new Links(transport, homeLink !== null), new Dispatcher(homeLink, timeLimitMs)];
    const hint = home?.addresses && { server: home.server, addresses: home.addresses };
    const homeHint = hint && isValidHint(hint) ? hint : null;
    this.user = {
      key: key instanceof Keyring ? key : Keyring.import(key.exportSeed()),
      name,
      home: homeLink,
      homeHint,
      links,
      cards: new Map(),
      dispatcher,
      timeLimitMs,
      spotCheckAfterMs,
      vouches,
    };
  }

  /** Registers the user at their home. Throws `Declined` if the handle is taken or the home says no. */
  async register(handle: string): Promise<void> {
    const { key, home, dispatcher, timeLimitMs } = this.user;
    if (!home) throw new RangeError("the client has no home");
    const value = key.signed(hash.registration, {
      user: key.public,
      home: home.server,
      handle,
      certificate: key.credential,
    });
    let cause: unknown = "no answer";
    // There is no way to choose, since only the home can answer. Only a busy one is asked again.
    const ask = async (signal: AbortSignal): Promise<boolean> => {
      for (let failures = 1; ; failures++) {
        const { first } = await home.call({ kind: "Register", value }, { signal });
        if (first.kind === "Done") return true;
        cause = first.kind === "Problem" ? errorOf(first.value) : new Lie("Shape");
        if (first.kind !== "Problem" || first.value.kind !== "Busy") return false;
        await sleep(Math.min(first.value.retry_after_ms, PAUSE_MAX) + backoffMs(failures), signal);
      }
    };
    if (await race((signal) => [ask(signal)], timeLimitMs, never())) return dispatcher.tellAll({ type: "Mended" });
    if (cause instanceof Declined || cause instanceof Incompatible) throw cause;
    throw new Unreachable([new CallFailed(home.addresses.join(), cause)]);
  }

  /** Joins by a pasted invite link. Throws `Refused` if that leaves the user outside the group. */
  async join(pasted: string, view?: View): Promise<{ group: Group; session: Session }> {
    const link = parseLink(pasted);
    const group = new Group(this.user, link.group, [], link);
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
