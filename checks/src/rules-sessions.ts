// The rules for what a session opens with, and for its tail.

import { isDeepStrictEqual as equal } from "node:util";
import type { Model, Rule } from "./model.js";
import { only, type StreamValues } from "./record.js";

/** What a busy machine may add. A lost wake or status still shows. */
const SLACK_MS = 1500;
/** How soon a tail's next frame is promised. */
const AFTER_MS = { status: 30_000, other: 1000 };
const NEVER_SKIPPED = ["Message", "Retract", "Purge", "Expire", "Missing"];

/** The readers who were still following at the end, once for each stream that they were in. */
function lastReaders(model: Model) {
  return only(model.facts, "lastReader").flatMap((fact) => {
    const calm = only(model.facts, "calm").find(({ group }) => group === fact.group);
    return model
      .streamsOf(fact.group)
      .filter((stream) => stream.at(stream.history.slots.length - 1).roster.has(fact.user))
      .flatMap(({ history: { stream } }) => (calm ? [{ ...fact, stream, calm }] : []));
  });
}

export const OPENING_RULES = {
  screensAreTheNewest({ facts }, expect) {
    for (const fact of only(facts, "screen")) {
      const { floor, position } = fact.values;
      const first = Math.max(floor, position + 1 - fact.count);
      expect(
        equal(
          fact.positions,
          Array.from({ length: position + 1 - first }, (_, at) => first + at),
        ),
        fact,
      );
    }
  },
  sealsComeWhenDue({ facts, streams }, expect) {
    const judge = (values: StreamValues, isNewcomer: boolean) => {
      const stream = streams.get(values.stream);
      const slot = stream?.history.slots.findLast(
        (it) => it.position <= values.position && it.entry?.deed.kind === "Seal",
      );
      const latest = slot ? { position: slot.position, id: slot.id } : null;
      const due = latest && latest.position >= values.floor ? latest : null;
      const allowed = !stream?.isCircle ? [due] : isNewcomer ? [null] : [null, due];
      expect(
        allowed.some((seal) => equal(seal, values.seal)),
        { values, latest },
      );
    };
    for (const fact of only(facts, "snapshot")) for (const values of fact.streams) judge(values, false);
    for (const { values } of only(facts, "screen")) judge(values, true);
  },
} satisfies Record<string, Rule>;

export const TAIL_RULES = {
  skimsMissNoMessage({ facts, streams }, expect) {
    for (const { history } of streams.values()) {
      for (const mode of ["Messages", "Heads"]) {
        const skims = only(facts, "skim").filter((skim) => skim.mode === mode && skim.stream === history.stream);
        const positions = skims.flatMap((skim) => skim.positions);
        const evidence = { mode, stream: history.stream };
        const rise = positions.every((position, at) => position > (positions[at - 1] ?? -1));
        expect(rise && skims.at(-1)?.position === history.slots.length - 1, evidence);
        if (mode === "Heads") continue;
        const delivered = new Set(positions);
        for (const { position, entry } of history.slots.slice(positions[0]))
          if (!entry || NEVER_SKIPPED.includes(entry.deed.kind))
            expect(delivered.has(position), { ...evidence, position });
      }
    }
  },
  removalsAreTrue({ facts, streams }, expect) {
    const reached = new Map<string, number>();
    for (const fact of only(facts, "delivery")) {
      const [name, stream] = [`${fact.reader} ${fact.stream}`, streams.get(fact.stream)];
      const last = fact.slots.at(-1);
      if (last) reached.set(name, last.position);
      else {
        const since = stream?.during({ start: 0, end: fact.end }).slice(reached.get(name));
        expect(
          since?.some(({ roster }) => !roster.has(fact.user)),
          fact,
        );
      }
    }
  },
  idleTailsSaySo(model, expect) {
    const pulses = only(model.facts, "pulse");
    for (const { user, calm } of lastReaders(model).filter(({ tapped }) => tapped)) {
      const own = pulses.filter((it) => it.user === user && it.end < calm.end);
      const since = own.slice(
        Math.max(
          own.findLastIndex(({ end }) => end <= calm.start),
          0,
        ),
      );
      expect(since.at(-1)?.status === "Idle", { user, since });
      since.forEach((pulse, at) => {
        const next = since[at + 1]?.end ?? calm.end;
        expect(next - pulse.end <= AFTER_MS[pulse.status ? "status" : "other"] + SLACK_MS, { pulse, next });
      });
    }
  },
  tailsWakeAtOnce(model, expect) {
    for (const { reader, stream, calm } of lastReaders(model)) {
      const deliveries = only(model.facts, "delivery").filter((it) => it.reader === reader && it.stream === stream);
      for (const { receipt, end, ...write } of only(model.facts, "write")) {
        if (write.stream !== stream || write.start < calm.end) continue;
        const delivery = deliveries.find(({ slots }) => slots.some(({ id }) => id === receipt?.id));
        expect(delivery && delivery.end - end <= SLACK_MS, { reader, receipt, end, delivered: delivery?.end });
      }
    }
  },
} satisfies Record<string, Rule>;
