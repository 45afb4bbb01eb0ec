import { DOCTORS, NoCase } from "./doctor.js";
import { Model } from "./model.js";
import { type Fact, only } from "./record.js";
import { judge, type RuleName } from "./rules.js";

function tally(words: readonly string[]): string {
  const counts = new Map<string, number>();
  for (const word of words.toSorted()) counts.set(word, (counts.get(word) ?? 0) + 1);
  return [...counts].map(([word, count]) => `${count} ${word}`).join(", ");
}

function verdictOnceDoctored(name: RuleName, model: Model): string {
  for (const doctor of [DOCTORS[name]].flat()) {
    const facts = structuredClone(model.facts) as Fact[];
    try {
      doctor(facts, model);
    } catch (error) {
      if (error instanceof NoCase) return "UNTRIED: the run had no case to doctor";
      throw error;
    }
    if (judge(name, new Model(facts)).failures.length === 0) return "MISSED its doctored record";
  }
  return "ok";
}

/** Prints what happened and each rule's verdict. A rule passes only if it also fails on its doctored record. */
export function report(facts: readonly Fact[], names: readonly RuleName[], isPartial = false): boolean {
  const slots = only(facts, "history").flatMap((history) => history.slots);
  const tallies = {
    Faults: only(facts, "fault").map(({ what }) => what),
    Commits: slots.map(({ entry }) => entry?.deed.kind ?? "withheld"),
    Refusals: only(facts, "write").flatMap(({ refusal }) => refusal ?? []),
    Problems: only(facts, "problem").map(({ problem }) => problem),
    Lies: only(facts, "lie").map(({ what }) => what),
    Record: facts.map(({ kind }) => kind),
  };
  for (const [title, words] of Object.entries(tallies)) if (words.length > 0) console.log(`${title}: ${tally(words)}`);
  for (const { what, worstMs, peakMiB } of only(facts, "greed"))
    console.log(`Greed, ${what}: others waited ${Math.round(worstMs)} ms at most; ${peakMiB} MiB`);
  for (const { who, afterMs } of only(facts, "admitted"))
    console.log(`Strangers; ${who}: in ${afterMs} ms after they left`);
  console.log();
  const model = new Model(facts);
  let passed = true;
  for (const name of names) {
    const { cases, failures } = judge(name, model);
    if (isPartial && cases === 0) continue;
    const verdict = failures.length > 0 ? `FAILED ${failures.length}` : verdictOnceDoctored(name, model);
    console.log(`${name.padEnd(28)} ${`${cases}`.padStart(7)} cases  ${verdict}`);
    for (const failure of failures.slice(0, 3)) console.log(`    ${JSON.stringify(failure).slice(0, 900)}`);
    passed &&= verdict === "ok" || (isPartial && verdict.startsWith("UNTRIED"));
  }
  return passed;
}
