import { DOCTORS } from "./doctor.js";
import { Model } from "./model.js";
import { type Fact, only } from "./record.js";
import { judge, RULES, type RuleName } from "./rules.js";

function tally(words: readonly string[]): string {
  const counts = new Map<string, number>();
  for (const word of words.toSorted()) counts.set(word, (counts.get(word) ?? 0) + 1);
  return [...counts].map(([word, count]) => `${count} ${word}`).join(", ");
}

function failuresOnceDoctored(name: RuleName, model: Model): number {
  const facts = structuredClone(model.facts) as Fact[];
  DOCTORS[name](facts, model);
  return judge(name, new Model(facts)).failures.length;
}

/** Prints what happened and each rule's verdict. A rule passes only if it also fails on its doctored record. */
export function report(facts: readonly Fact[], names = Object.keys(RULES) as RuleName[]): boolean {
  const slots = only(facts, "history").flatMap((history) => history.slots);
  console.log(`Faults: ${tally(only(facts, "fault").map(({ what }) => what))}`);
  console.log(`Commits: ${tally(slots.map(({ entry }) => entry?.deed.kind ?? "withheld"))}`);
  console.log(`Refusals: ${tally(only(facts, "write").flatMap(({ refusal }) => refusal ?? []))}`);
  console.log(`Problems: ${tally(only(facts, "problem").map(({ problem }) => problem))}`);
  console.log(`Record: ${tally(facts.map(({ kind }) => kind))}\n`);
  const model = new Model(facts);
  let passed = true;
  for (const name of names) {
    const { cases, failures } = judge(name, model);
    const blind = failures.length === 0 && failuresOnceDoctored(name, model) === 0;
    const verdict = failures.length > 0 ? `FAILED ${failures.length}` : blind ? "MISSED its doctored record" : "ok";
    console.log(`${name.padEnd(28)} ${`${cases}`.padStart(7)} cases  ${verdict}`);
    for (const failure of failures.slice(0, 3)) console.log(`    ${JSON.stringify(failure).slice(0, 900)}`);
    passed &&= verdict === "ok";
  }
  return passed;
}
