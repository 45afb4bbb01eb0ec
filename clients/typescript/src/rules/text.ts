// Names and topics that can be erased. From format 3 on, an entry, a row and the settings are each hashed in their
// *stripped* form: with each such text empty, and its salted hash in the place of its salt.

import type { Content, Entry } from "../wire/entries.js";
import { type Channel, type Cover, FORMAT_3, type Member, type Naming, type Settings } from "../wire/state.js";
import { hash } from "./hashes.js";
import { randomHex } from "./keys.js";

type Unsigned = Omit<Entry, "signature">;

/** The texts of a content, in the order of their covers. */
function textsOf(content: Content): string[] {
  if (content.kind === "Create") return [content.name, content.profile.name];
  if (content.kind === "Join") return [content.profile.name];
  if (content.kind === "SetProfile") return [content.value.name];
  if (content.kind === "SetName") return [content.value];
  if (content.kind === "Channel") return content.value.kind === "Archive" ? [] : [content.value.name];
  const set = content.kind === "Set" ? content.value : null;
  return set?.kind === "Name" || set?.kind === "Topic" ? [set.value] : [];
}

function withTexts(content: Content, [name = "", second = ""]: readonly string[]): Content {
  if (content.kind === "Create") return { ...content, name, profile: { ...content.profile, name: second } };
  if (content.kind === "Join") return { ...content, profile: { ...content.profile, name } };
  if (content.kind === "SetProfile") return { ...content, value: { ...content.value, name } };
  if (content.kind === "SetName") return { ...content, value: name };
  if (content.kind === "Channel" && content.value.kind !== "Archive")
    return { ...content, value: { ...content.value, name } };
  const set = content.kind === "Set" ? content.value : null;
  return set?.kind === "Name" || set?.kind === "Topic" ? { kind: "Set", value: { ...set, value: name } } : content;
}

export function newCovers(content: Content): (Cover | null)[] {
  return textsOf(content).map((text) => (text ? { kind: "Salt", value: randomHex(16) } : null));
}

const isHash = (cover: Cover | null | undefined) => cover?.kind === "Hash";

/** Whether the entry's names or its topic have been taken out. */
export function isStripped({ annex }: Unsigned): boolean {
  return annex.covers.some(isHash);
}

/** Whether it holds text that no purge takes: an application key, or a name or a topic from before format 3. */
export function hasLastingText({ content, version }: Entry): boolean {
  return (
    (content.kind === "Set" && content.value.kind === "Key") || (version < FORMAT_3 && textsOf(content).some(Boolean))
  );
}

/** Whether each text has its cover, and all or none are stripped. */
export function coversFit(entry: Entry): boolean {
  const [{ covers }, stripped] = [entry.annex, isStripped(entry)];
  const texts = entry.version >= FORMAT_3 ? textsOf(entry.content) : [];
  const fits = (cover: Cover | null, at: number) =>
    (texts[at] === "") === (!cover || stripped) && (!cover || isHash(cover) === stripped);
  return texts.length === covers.length && covers.every(fits);
}

export function strip(text: string, cover: Cover): [string, Cover] {
  return cover.kind === "Salt" ? ["", { kind: "Hash", value: hash.text([cover.value, text]) }] : [text, cover];
}

export function strippedEntry<E extends Unsigned>(entry: E): E {
  if (!entry.annex.covers.some(Boolean)) return entry;
  const [texts, covers] = [textsOf(entry.content), [...entry.annex.covers]];
  texts.forEach((text, at) => {
    if (covers[at]) [texts[at], covers[at]] = strip(text, covers[at]);
  });
  return { ...entry, content: withTexts(entry.content, texts), annex: { ...entry.annex, covers } };
}

function stripNamed(text: string, naming: Naming | null): [string, Naming | null] {
  if (!naming) return [text, null];
  const [left, cover] = strip(text, naming.cover);
  return [left, { ...naming, cover }];
}

export function strippedRow(row: Member): Member {
  const { role, joined, joined_at, floor, profile, demoted, naming: whole, keys, extensions } = row;
  const [name, naming] = stripNamed(profile.name, whole);
  const stripped = { role, joined, joined_at, floor, profile: { name, home: profile.home }, demoted, naming, keys };
  return extensions ? { ...stripped, extensions } : stripped;
}

export function strippedChannel(row: Channel): Channel {
  const [name, naming] = stripNamed(row.name, row.naming);
  return { ...row, name, naming };
}

export function settingsHash(settings: Settings): string {
  const [name, ofName] = stripNamed(settings.name, settings.namings[0]);
  const [topic, ofTopic] = stripNamed(settings.topic, settings.namings[1]);
  return hash.settings({ ...settings, name, topic, namings: [ofName, ofTopic] });
}

/** No row or settings that a reader is shown may lack a text. */
export function isWhole(...namings: readonly (Naming | null)[]): boolean {
  return !namings.some((naming) => isHash(naming?.cover));
}

/** The positions that `purge` names each by itself. A name that is in use goes only so. */
export function singles(purge: Content): bigint[] {
  if (purge.kind === "Retract") return [purge.position];
  const ranges = purge.kind === "Purge" || purge.kind === "Missing" ? purge.ranges : [];
  return ranges.filter(({ start, end }) => end === start + 1n).map(({ start }) => start);
}
