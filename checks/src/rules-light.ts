// The rules for members who read only messages.

import { covers, type Rule } from "./model.js";
import { only, type Slot } from "./record.js";

const isMessage = ({ entry }: Slot) => !entry || entry.deed.kind === "Message";
const isPurge = ({ entry }: Slot) => entry?.deed.ranges !== undefined;

export const LIGHT_RULES = {
  /** What lies before a reader's present admission is not owed. */
  lightTailsMissNoMessage(model, expect) {
    const reached = new Map<string, number>();
    const firstMissed = (user: string, reader: string, id: string, before: number) => {
      const [stream, last] = [model.streams.get(id), reached.get(`${reader} ${id}`)];
      const joined = stream?.at(before - 1).roster.get(user)?.joined ?? before;
      const skipped = stream?.history.slots.slice(Math.max(joined, (last ?? -1) + 1), before);
      return skipped?.find((slot) => isMessage(slot) || isPurge(slot));
    };
    for (const { user, reader, stream, end, slots } of only(model.facts, "lightDelivery")) {
      for (const { position } of slots) {
        const [last, missed] = [reached.get(`${reader} ${stream}`), firstMissed(user, reader, stream, position)];
        const mayRead = model.streams.get(stream)?.mayRead({ user, start: 0, end }, position);
        expect(mayRead && position > (last ?? -1) && !missed, { user, stream, position, last, missed });
        reached.set(`${reader} ${stream}`, position);
      }
    }
    for (const { user, reader, group } of only(model.facts, "lastLightReader")) {
      for (const { history } of model.streamsOf(group)) {
        const missed = firstMissed(user, reader, history.stream, history.slots.length);
        expect(!missed, { user, stream: history.stream, missed });
      }
    }
  },
  lightScreensAreTheNewest({ facts, streams }, expect) {
    for (const { values, count, slots } of only(facts, "lightScreen")) {
      const { floor, position: head } = values;
      const stream = streams.get(values.stream);
      const all = stream?.history.slots ?? [];
      // A screen may stop once it has 64 more than `count` changes of the settings.
      let changes = 0;
      const reach = all.slice(0, head + 1).findLastIndex(({ entry }) => entry?.deed.kind === "Set" && ++changes > 64);
      const due = all
        .slice(Math.max(floor, reach), head + 1)
        .filter(isMessage)
        .slice(-count);
      const missed = due.find(({ id }) => !slots.some((slot) => slot.id === id));
      const wrong = slots.find((slot) => {
        const isPurged = (stream?.purgedAt[slot.position] ?? 0) <= head;
        const isAsDue = slot.entry ? !(isMessage(slot) && isPurged) : covers(all[slot.purge ?? -1], slot.position);
        return slot.id !== all[slot.position]?.id || slot.position < floor || !isAsDue;
      });
      expect(!missed && !wrong, { values, missed, wrong, got: slots.map(({ position }) => position) });
    }
  },
} satisfies Record<string, Rule>;
