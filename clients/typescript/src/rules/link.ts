// Invite links and address hints, as people paste them.

import { concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { base64urlnopad } from "@scure/base";
import { encode, type Infer, list, option, pair, Reader, string, struct, u8, u32 } from "../wire/bcs.js";
import { Hint } from "../wire/records.js";
import { Hash, Key, Signature } from "../wire/state.js";
import { hash } from "./hashes.js";
import { fits, LIMITS } from "./limits.js";

const Start = struct({ group: Hash, tenure: u32, hints: list(Hint), invites: list(pair(Hash, Hash)) });

/** What a link has in place of its invites' secrets, if it admits only `user`, once and `until` that time. */
const Pass = struct({
  user: Key,
  until: u32,
  proofs: list(struct({ stream: Hash, invite: Key, proof: Signature }), LIMITS.entries),
});
const WithPass = struct({
  group: Hash,
  tenure: u32,
  hints: list(Hint),
  last: option(Hash),
  web: option(string),
  pass: Pass,
});

/**
 * `invites` pairs each stream with its invite's secret seed. `last` is the hash of the chain's last record when the
 * link was made. Links of release 0.2.0 and before have none. `web` is where a browser may ask for the chain.
 */
export type InviteLink = Infer<typeof Start> & {
  readonly last?: Hash | null;
  readonly web?: string | null;
  readonly pass?: Infer<typeof Pass> | null;
};

const Body = pair(u8, Start);
/** The second adds `last` at the end, and the third `web`. The fourth is a pass. */
const LINK_VERSIONS = [1, 2, 3, 4];
const PassBody = pair(u8, WithPass);
const SCHEME = "guildhall:";
const CHECKSUM_BYTES = 4;

const LINK_FAILURES = {
  Scheme: `this is not an invite: an invite starts with "${SCHEME}"`,
  Damaged: "this invite is cut short or mistyped: copy it again",
  Version: "this invite is for another version of Guildhall",
  TooLarge: "this invite is beyond the limits of one",
};

export class LinkError extends Error {
  override readonly name = "LinkError";

  constructor(readonly failure: keyof typeof LINK_FAILURES) {
    super(LINK_FAILURES[failure]);
  }
}

function digitsOf(body: Uint8Array): string {
  return base64urlnopad.encode(concatBytes(body, hexToBytes(hash.link(body)).subarray(0, CHECKSUM_BYTES)));
}

export function formatLink(link: InviteLink): string {
  const { last = null, web = null, pass } = link;
  if (pass) return SCHEME + digitsOf(encode(PassBody, [4, { ...link, last, web, pass }]));
  const added = last ? [encode(Hash, last), ...(web === null ? [] : [encode(string, web)])] : [];
  return SCHEME + digitsOf(concatBytes(encode(Body, [1 + added.length, link]), ...added));
}

/** Finds the link in pasted text, which may be wrapped, quoted or part of a URL. */
export function parseLink(text: string): InviteLink {
  if (!fits(text, LIMITS.pasteBytes)) throw new LinkError("TooLarge");
  const parts = text.split(new RegExp(SCHEME, "i"));
  if (parts.length < 2) throw new LinkError("Scheme");
  // The scheme is also the product's name. Only a checksum shows that a link is meant.
  for (const part of parts.slice(1).reverse()) {
    const link = afterScheme(part);
    if (link) return link;
  }
  throw new LinkError("Damaged");
}

function afterScheme(text: string): InviteLink | null {
  const digits = text.replace(/[^\w-]/g, "");
  // Words may follow the link, so the digits need not end on a byte. Zeros make up the last group.
  const padded = base64urlnopad.decode(digits.padEnd(4 * Math.ceil(digits.length / 4), "A"));
  const bytes = padded.subarray(0, Math.floor((digits.length * 6) / 8));
  const wholeBody = bytes.subarray(0, -CHECKSUM_BYTES);
  if (wholeBody.length > 0 && !LINK_VERSIONS.includes(wholeBody[0] ?? 0) && digitsOf(wholeBody) === digits)
    throw new LinkError("Version");

  const link = linkAtStart(bytes);
  if (!link || !(SCHEME + digits).startsWith(formatLink(link))) return null;
  if (link.hints.length > LIMITS.hints || !link.hints.every(isValidHint) || link.invites.length > LIMITS.entries) {
    throw new LinkError("TooLarge");
  }
  if (!fits(link.web ?? "", LIMITS.addressBytes)) throw new LinkError("TooLarge");
  return link;
}

function linkAtStart(bytes: Uint8Array): InviteLink | null {
  try {
    const reader = new Reader(bytes);
    if (bytes[0] === 4) return { ...PassBody.read(reader)[1], invites: [] };
    const [version, start] = Body.read(reader);
    const last = version === 1 ? null : Hash.read(reader);
    return { ...start, last, web: version < 3 ? null : string.read(reader), pass: null };
  } catch {
    return null;
  }
}

/** An address's host, without the brackets of IPv6, and its port. Null if it is not valid. */
export function splitAddress(address: string): { host: string; port: number } | null {
  const [, host, port] = /^([!-+\--~]+):(\d+)$/.exec(address) ?? [];
  if (!host || address.length > LIMITS.addressBytes || Number(port) > 65_535) return null;
  return { host: host.replace(/^\[(.*)\]$/, "$1"), port: Number(port) };
}

export function isValidHint({ addresses }: Hint): boolean {
  return addresses.length >= 1 && addresses.length <= LIMITS.addresses && addresses.every(splitAddress);
}

/** Reads `HEXKEY@host:port,host:port`. */
export function parseHint(text: string): Hint {
  const [, server, addresses] = /^([0-9a-f]{64})@(.*)$/i.exec(text.trim()) ?? [];
  const hint = server &&
    addresses && { server: server.toLowerCase(), addresses: addresses.split(",").map((address) => address.trim()) };
  if (!hint || !isValidHint(hint)) throw new RangeError("a server is written as HEXKEY@host:port,host:port");
  return hint;
}
