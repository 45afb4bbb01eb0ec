// What docs/apps.md and docs/keys.md promise. Positions jump at a loss, so these do not go by the model's fold.

import { isDeepStrictEqual as equal } from "node:util";
import type { Rule } from "../model.js";
import { type Fact, only, type Place, type Slot } from "../record.js";

const SCREEN = 10;

const isMessage = ({ entry }: Slot) => entry?.deed.kind === "Message";
const idsOf = (places: readonly Place[]) => places.map(({ id }) => id);

/** Every position of each message in the final history. */
function positionsOf(facts: readonly Fact[]): (mark: string) => number[] {
  const found = new Map<string, number[]>();
  for (const { entry, position } of only(facts, "history").flatMap(({ slots }) => slots))
    if (entry?.deed.mark) found.set(entry.deed.mark, [...(found.get(entry.deed.mark) ?? []), position]);
  return (mark) => found.get(mark) ?? [];
}

/** What an app that obeys the manual has stored of a stream, just before each fact of its own and at the end. */
function* replay(facts: readonly Fact[], reader: string, stream: string): Generator<[Fact | null, Place[]]> {
  let stored: Place[] = [];
  const dropFrom = (first: number) => {
    while ((stored.at(-1)?.position ?? -1) >= first) stored.pop();
  };
  for (const fact of facts) {
    if (!("reader" in fact) || fact.reader !== reader || ("stream" in fact && fact.stream !== stream)) continue;
    yield [fact, stored];
    if (fact.kind === "dropped")
      stored = stored.filter(({ position }) => position < fact.first || fact.last <= position);
    for (const slot of fact.kind === "shown" ? fact.slots : []) {
      dropFrom(slot.firstLost ?? slot.position);
      stored.push(slot);
    }
  }
  yield [null, stored];
}

/** A marker on a branch that a later backup has replaced covers only the copy from which that branch went on. */
function reachOf(facts: readonly Fact[], { stream, slots }: Fact<"history">, marker: number): number {
  const isOnBranch = ({ position }: Place) => Math.floor(position / 2 ** 40) === Math.floor(marker / 2 ** 40);
  const shown = only(facts, "shown").flatMap((it) => (it.stream === stream ? it.slots : []));
  const firstLost = shown.find((it) => it.firstLost !== null && isOnBranch(it))?.firstLost;
  return slots.some(isOnBranch) || !firstLost ? marker : firstLost - 1;
}

function readings(facts: readonly Fact[]) {
  return only(facts, "lastApp").flatMap(({ reader, isLight }) =>
    only(facts, "history").map(({ stream, slots }) => ({ reader, isLight, stream, slots })),
  );
}

export const APP_RULES = {
  outboxesLandEachItemOnce({ facts }, expect) {
    const positions = positionsOf(facts);
    for (const item of only(facts, "queued"))
      expect(positions(item.mark).length === 1, { ...item, positions: positions(item.mark) });
  },
  /** An item that was stored before another was added lies before it. */
  outboxesKeepTheirOrder({ facts }, expect) {
    const positions = positionsOf(facts);
    const items = only(facts, "queued").map((it) => ({ ...it, position: positions(it.mark)[0] ?? Number.NaN }));
    for (const item of items) {
      const ahead = items.find(
        (it) =>
          it.position < item.position && it.start > item.end && it.store === item.store && it.stream === item.stream,
      );
      expect(!ahead, { item, ahead });
    }
  },
  outboxesSayWhereEachItemIs({ facts }, expect) {
    const positions = positionsOf(facts);
    for (const { store, items } of only(facts, "outbox"))
      for (const { mark, status } of items)
        expect(positions(mark).includes(Number(status)), { store, mark, status, positions: positions(mark) });
  },
  appsEndWithTheHistory({ facts }, expect) {
    for (const { reader, isLight, stream, slots } of readings(facts)) {
      const stored = [...replay(facts, reader, stream)].at(-1)?.[1] ?? [];
      const has = new Set(idsOf(stored));
      // It was admitted before the first message.
      const first = Math.min(stored[0]?.position ?? 0, slots.find(isMessage)?.position ?? 0);
      const due = slots.filter((slot) => slot.position >= first && (!isLight || isMessage(slot) || has.has(slot.id)));
      const at = due.findIndex(({ id }, at) => id !== stored[at]?.id);
      expect(equal(idsOf(stored), idsOf(due)), { reader, stream, due: due[at]?.position, stored: stored.at(at) });
    }
  },
  /** Only a crash or a loss brings a position again. */
  appsAreShownNothingTwice({ facts }, expect) {
    const mayGoBack = only(facts, "fault").some(({ what }) => what === "restore of a later backup");
    for (const { reader, stream } of readings(facts)) {
      let last = -1;
      for (const [fact] of replay(facts, reader, stream)) {
        if (fact?.kind === "started" || (mayGoBack && fact?.kind === "dropped")) last = -1;
        for (const { position } of fact?.kind === "shown" ? fact.slots : []) {
          expect(position > last, { reader, stream, position, last });
          last = position;
        }
      }
    }
  },
  theNewestComeFirst({ facts }, expect) {
    for (const { reader, stream, slots } of readings(facts)) {
      const messages = new Set(idsOf(slots.filter(isMessage)));
      let heads: string[] = [];
      for (const [fact, stored] of replay(facts, reader, stream)) {
        if (fact?.kind === "opened") ({ heads } = fact);
        if (fact?.kind !== "newest") continue;
        // The final history says nothing of a head that was lost.
        const head = slots.findIndex(({ id }) => heads.includes(id));
        if (head < 0) continue;
        const newest = slots
          .slice(0, head + 1)
          .filter(isMessage)
          .slice(-SCREEN);
        const [got, has] = [idsOf(fact.slots).filter((id) => messages.has(id)), new Set(idsOf(stored))];
        const due = idsOf(newest).filter((id) => got.includes(id) || !has.has(id));
        expect(equal(got, due), { fact, newest: newest.map(({ position }) => position) });
      }
    }
  },
  devicesAgreeOnWhatIsUnread({ facts }, expect) {
    for (const { user, readers } of only(facts, "inbox")) {
      for (const history of only(facts, "history")) {
        const { stream, slots } = history;
        const marked = only(facts, "marked").filter((it) => it.user === user && it.stream === stream);
        const marker = Math.max(...marked.map(({ position }) => reachOf(facts, history, position)));
        const due = slots.filter((slot) => slot.position > marker && isMessage(slot)).length;
        for (const reader of readers) {
          const said = only(facts, "unread").findLast((it) => it.reader === reader && it.stream === stream);
          expect(said?.count === due, { reader, stream, marker, due, said: said?.count });
        }
      }
    }
  },
  /** In each stream, a key sees and makes no commit after the one that replaces it. */
  aReplacedKeyEndsAtItsCommit({ facts }, expect) {
    for (const { slots } of only(facts, "history")) {
      const positions = new Map(slots.map(({ id, position }) => [id, position]));
      const replacements = slots.filter(({ entry }) => entry?.deed.kind === "Certify");
      for (const { ids, ...misuse } of only(facts, "misuse")) {
        const end = replacements.find(
          ({ entry }) => entry?.deed.user === misuse.user && (entry.deed.keyNumber ?? 0) > misuse.number,
        );
        for (const position of ids.flatMap((id) => positions.get(id) ?? []))
          if (end) expect(position <= end.position, { misuse, position, replaced: end.position });
      }
    }
  },
  /** A loss may bring it back, until the user's next call. */
  aReplacedKeyIsRefused({ facts }, expect) {
    const [calls, losses] = [[...only(facts, "replaced"), ...only(facts, "keyed")], only(facts, "loss")];
    for (const misuse of only(facts, "misuse")) {
      const call = calls.find(
        ({ user, number, start, end }) =>
          user === misuse.user &&
          number > misuse.number &&
          end < misuse.start &&
          !losses.some((loss) => loss.start <= end && start <= loss.end && loss.reopening <= misuse.end),
      );
      if (call) expect(misuse.refusal, { misuse, call });
    }
  },
  aNewKeyKeepsRolesAndHistory({ facts }, expect) {
    const calls = only(facts, "keyed");
    for (const call of calls) {
      const { standing } = calls.find(({ user }) => user === call.user) ?? call;
      expect(call.standing === standing && call.numbers.every((number) => number === call.number), { call, standing });
    }
  },
} satisfies Record<string, Rule>;
