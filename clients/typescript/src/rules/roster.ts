// A commit's effect on a roster whose rows may show it already. The result is checked against a signed root.

import type { Entry } from "../wire/entries.js";
import type { Certificate } from "../wire/keys.js";
import { FORMAT_1, type Hash, type Key, type Keys, Member, type Settings, ZERO } from "../wire/state.js";
import { removedBy } from "./entry.js";
import { hash } from "./hashes.js";
import { indexOf } from "./positions.js";
import { settingsAfter } from "./settings.js";
import { singles, strippedRow } from "./text.js";

interface Replayed {
  readonly entry: Entry | null;
  readonly index: bigint;
  readonly header: { readonly time: number };
}

function keysOf(user: Key, { recovery, number }: Certificate): Keys {
  return { recovery: hash.appointment([user, recovery]).slice(0, 32), number };
}

function newRow({ author, annex: { signer } }: Entry, joined: bigint, joined_at: number, floor: bigint): Member {
  const first = { recovery: signer.kind === "Appointing" ? signer.value : null, number: 0 };
  const keys = signer.kind === "Certified" ? keysOf(author, signer.value) : first;
  return {
    role: "Member",
    joined,
    joined_at,
    floor,
    profile: { name: "", home: null },
    demoted: null,
    naming: null,
    keys,
  };
}

/** `settings` are those after the entry, which was committed at `index` and `time`. */
function replay(members: Map<Key, Member>, settings: Settings, entry: Entry, index: bigint, time: number): void {
  const [{ author, content, annex }, removed] = [entry, removedBy(entry)];
  const update = (user: Key, change: (row: Member) => Partial<Member>) => {
    const row = members.get(user);
    if (row) members.set(user, { ...row, ...change(row) });
  };
  if (removed) members.delete(removed);
  if (content.kind === "Join" || content.kind === "Accept" || content.kind === "Add")
    members.set(
      content.kind === "Add" ? content.user : author,
      newRow(entry, index, time, settings.full_since ?? index),
    );
  const naming = annex.covers[0] ? { position: index, cover: annex.covers[0] } : null;
  switch (content.kind) {
    case "Join":
    case "SetProfile":
      update(author, () => ({ profile: content.kind === "Join" ? content.profile : content.value, naming }));
      break;
    case "SetName":
      update(author, ({ profile }) => ({ profile: { ...profile, name: content.value }, naming }));
      break;
    case "SetHome":
      update(author, ({ profile }) => ({ profile: { ...profile, home: content.value } }));
      break;
    case "Certify":
    case "CertifyAtHome":
      update(content.user, ({ profile }) => ({
        keys: keysOf(content.user, content.certificate),
        ...(content.certificate.number > 0 && {
          demoted: index,
          profile: { ...profile, home: content.kind === "Certify" ? null : profile.home },
        }),
      }));
      break;
    case "Rehome":
      update(content.user, ({ profile }) => ({
        profile: { ...profile, home: content.residence.home?.server ?? null },
      }));
      break;
    case "Close":
      update(content.value.user, () => ({ demoted: index }));
      break;
    case "SetRole":
      update(content.user, ({ demoted }) => ({
        role: content.role,
        demoted: content.role === "Member" && entry.version > FORMAT_1 ? index : demoted,
      }));
      break;
    case "PassOwnership":
      update(author, () => ({ role: "Moderator" }));
      update(content.user, () => ({ role: "Owner" }));
  }
}

/** Brings rows from any heads among `commits` to the last of those. `before` are the settings ahead of the first. */
export function replayAll(members: Map<Key, Member>, before: Settings, commits: readonly Replayed[]): void {
  let settings = before;
  for (const { entry, index, header } of commits) {
    if (!entry) continue;
    settings = settingsAfter(settings, entry, index);
    replay(members, settings, entry, index, header.time);
  }
  const purged = new Set(
    commits.flatMap(({ entry }) => (entry ? singles(entry.content) : [])).map((it) => indexOf(settings.jumps, it)),
  );
  for (const [user, row] of members)
    if (row.naming && purged.has(row.naming.position))
      members.set(user, { ...row, profile: { ...row.profile, name: "" }, naming: null });
}

export function rosterRoot(members: ReadonlyMap<Key, Member>): Hash {
  const leafHash = hash.mapLeaf(Member);
  const node = (leaves: readonly { path: bigint; leaf: Hash }[], bit: bigint): Hash => {
    if (leaves.length < 2) return leaves[0]?.leaf ?? ZERO;
    const half = (side: bigint) =>
      node(
        leaves.filter(({ path }) => ((path >> bit) & 1n) === side),
        bit - 1n,
      );
    return hash.mapBranch([half(0n), half(1n)]);
  };
  const leaves = [...members].map(([user, row]) => ({
    path: BigInt(`0x${hash.mapPath(user)}`),
    leaf: leafHash([user, strippedRow(row)]),
  }));
  return node(leaves, 255n);
}
