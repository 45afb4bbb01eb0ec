// The record of a user's writes keeps to the shared vectors, and opens what release 0.5.0 saved.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { type Item, UNLANDED } from "../src/client/record/item.js";
import { WriteRecord } from "../src/client/record/record.js";
import { afterQuota, afterRefusal, afterSearch, batchLength, fateOf, outranks } from "../src/client/record/rules.js";
import { Client, type Content, SecretKey } from "../src/index.js";
import { vectors } from "./vectors.js";

const cases = vectors("outbox");

test("the steps are those of the vectors", () => {
  const kindOf = (value: string | object) => (typeof value === "string" ? value : Object.keys(value)[0]) as never;
  for (const { refusal, stale, step } of cases.refusals) assert.equal(afterRefusal(kindOf(refusal), stale), step);
  for (const { quota, entries, step } of cases.quotas) assert.equal(afterQuota(kindOf(quota), entries), step);
  for (const { name, deadline, time, whole, step } of cases.searches)
    assert.equal(afterSearch(deadline, time, whole), step, name);
  for (const { name, terms, length } of cases.batches) assert.equal(batchLength(terms), length, name);
  for (const it of cases.fates) assert.equal(fateOf(it.tenure, it.survives, it.after_copy), it.fate, it.name);
});

test("the merges are those of the vectors", () => {
  const version = ([isDiscarded, signings, changes]: [boolean, number, number]) => ({ isDiscarded, signings, changes });
  for (const it of cases.merges) assert.equal(outranks(version(it.ours), version(it.stored)), it.outranks, it.name);
  const item = ([id, number, kind]: [string, number, string]) =>
    ({ ...UNLANDED, id, number: BigInt(number), authorHash: id, isPlain: false, status: { kind } }) as unknown as Item;
  for (const it of cases.lists) {
    const [record, filler] = [
      new WriteRecord(),
      Array.from({ length: it.filler }, (_, at) => [`#${at}`, 10 + at, "Discarded"]),
    ];
    record.merge({ items: it.ours.map(item), madeWay: 0n });
    record.noteStored(record.all().filter(({ id }) => it.base.includes(id)));
    record.merge({
      items: [...it.stored, ...filler].sort((one, other) => one[1] - other[1]).map(item),
      madeWay: BigInt(it.made_way),
    });
    assert.deepEqual(
      record.all().flatMap(({ id }) => (id.startsWith("#") ? [] : id)),
      it.ids,
      it.name,
    );
  }
});

test("a state of 0.5.0 keeps its lost commits and its sent, failed and waiting items", () => {
  const client = new Client({
    key: new SecretKey("11".repeat(32)),
    transport: { addresses: () => [], call: () => assert.fail() },
  });
  const released = client.restore(
    readFileSync(new URL("../../../fixtures/writes-0.5.0/typescript.txt", import.meta.url), "utf8"),
  );
  const named = (it: Content | null) => (it?.kind === "Message" ? new TextDecoder().decode(it.body) : it?.kind);
  for (const group of [released, client.restore(released.save())]) {
    assert.deepEqual(
      group.lost().map(({ addressed }) => named(addressed.entry.content)),
      ["taken", "Ban"],
    );
    assert.deepEqual(
      group.outbox.items().map((it) => [it.id, it.position ?? it.failure ?? it.status, named(it.content)]),
      [
        ["sent", (1n << 40n) + 7n, undefined],
        ["refused", "NoAccess", "refused"],
        ["signed", "Waiting", "signed"],
        ["unsigned", "Waiting", "unsigned"],
      ],
    );
  }
});
