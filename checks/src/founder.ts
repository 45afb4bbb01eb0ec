// A group's owner, who also carries entries of any author in bulk.

import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import {
  type Addressed,
  Client,
  type Content,
  formatLink,
  type Group,
  hash,
  Keyring,
  OutcomeUnknown,
  Phrase,
  parseHint,
  parseLink,
  type Receipt,
  SecretKey,
  type Transport,
} from "guildhall";
import { PinnedTransport } from "guildhall/node";
import { circleOf, entryDigest, firstTurn } from "../../clients/typescript/src/rules/entry.js";
import { newCovers } from "../../clients/typescript/src/rules/text.js";
import { NO_ANNEX } from "../../clients/typescript/src/wire/entries.js";
import { must } from "./program.js";
import { now } from "./record.js";

const LIFETIME_S = 120;
const REPEAT_FOR_MS = 60_000;
const NO_PROFILE = { name: "", home: null };

export class Founder {
  readonly id: string;
  readonly key: SecretKey;
  private readonly carrier: Group;
  private invite: SecretKey | undefined;

  private constructor(
    readonly profile: string,
    readonly link: string,
  ) {
    this.id = parseLink(link).group;
    this.key = new SecretKey(readFileSync(join(profile, "user.key"), "utf8"));
    this.carrier = this.seenBy(this.key);
  }

  static async found(profile: string, server: string, history?: "full"): Promise<Founder> {
    const command = async (...words: string[]) => JSON.parse(await must("--json", "--profile", profile, ...words));
    const policy = history ? ["--history", history] : [];
    const { group } = await command("group", "create", "Hall", "--server", server, "--as", "owner", ...policy);
    return new Founder(profile, (await command("invite", "create", group)).link);
  }

  /** The same owner, who asks no server but this one for the chain. */
  at(server: string): Founder {
    return new Founder(this.profile, formatLink({ ...parseLink(this.link), hints: [parseHint(server)] }));
  }

  /** With the phrase, whose recovery key signs the owner's orders. */
  get keyring(): Keyring {
    const { contents } = JSON.parse(readFileSync(join(this.profile, "keys.json"), "utf8"));
    return Keyring.restore(Phrase.parse(contents.unsaved_phrase), null);
  }

  /** The first key, until the chain has moved to the recovery key. */
  async chainKey(): Promise<SecretKey> {
    const { provisions } = await this.carrier.locate();
    return provisions.owner_key === this.key.public ? this.key : (this.keyring.phrase as Phrase).recovery();
  }

  seenBy(key: SecretKey | Keyring, transport: Transport = new PinnedTransport()): Group {
    return new Client({ key, transport }).group(this.id, parseLink(this.link).hints);
  }

  /** A `Create` gets the stream that it names. The author has had so many `stays` in it that have ended. */
  sign(content: Content, stream = this.id, author = this.key, lifetimeS = LIFETIME_S, stays = 0): Addressed {
    const deadline = Math.floor(Date.now() / 1000) + lifetimeS;
    const first = firstTurn(content);
    const [salt, annex] = [
      randomBytes(16).toString("hex"),
      { ...NO_ANNEX, turn: first === null ? null : first + 2 * stays, covers: newCovers(content) },
    ];
    const entry = { version: 4, author: author.public, salt, deadline, content, annex };
    const creates = content.kind === "Create";
    const digest = entryDigest(this.id, creates ? "00".repeat(32) : stream, entry);
    return {
      stream: creates ? circleOf(this.id, entry) : stream,
      entry: { ...entry, signature: author.sign(digest) },
    };
  }

  signCircle(): Addressed {
    return this.sign({ kind: "Create", name: "circle", history: "Full", profile: NO_PROFILE });
  }

  /** The offer of a place in `circle`, and its acceptance. */
  signPlace(circle: string, user: SecretKey, stays = 0): Addressed[] {
    return [
      this.sign({ kind: "Offer", user: user.public }, circle),
      this.sign({ kind: "Accept" }, circle, user, LIFETIME_S, stays),
    ];
  }

  signJoin(user: SecretKey, stays = 0): Addressed {
    this.invite ??= new SecretKey(parseLink(this.link).invites[0]?.[1]);
    const proof = this.invite.sign(hash.admission({ group: this.id, stream: this.id, user: user.public }));
    return this.sign(
      { kind: "Join", invite: this.invite.public, proof, profile: NO_PROFILE },
      this.id,
      user,
      LIFETIME_S,
      stays,
    );
  }

  /** Repeats the entries until they are answered. None may be refused. */
  async commit(entries: readonly Addressed[]): Promise<Receipt[]> {
    for (const limit = now() + REPEAT_FOR_MS; ; ) {
      try {
        return (await this.carrier.submit(entries)).map((result) => {
          if (typeof result === "string") throw new Error(`an entry that is allowed was refused: ${result}`);
          return result;
        });
      } catch (error) {
        if (!(error instanceof OutcomeUnknown) || now() > limit) throw error;
      }
    }
  }
}
