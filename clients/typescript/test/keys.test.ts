import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "node:util";
import { Keyring, Phrase, SecretKey } from "../src/index.js";
import { HomeProof, Residence, Vault } from "../src/wire/keys.js";
import { Hint } from "../src/wire/records.js";
import { read, shown, vectors } from "./vectors.js";

const file = vectors("keys");

test("a phrase is read as people type it, and a wrong one is told apart", () => {
  for (const { text, words, error } of file.typed) {
    if (error) assert.throws(() => Phrase.parse(text), { name: "PhraseError", message: error }, text);
    else assert.equal(Phrase.parse(text).words(), words, text);
  }
});

test("a phrase and a vault give the keys and the notes of the vectors", () => {
  for (const { name, phrase, failure, keyring, keys, notes, ...vector } of file.restored) {
    const vault = vector.vault && read(Vault, vector.vault);
    const restore = () => Keyring.restore(Phrase.parse(phrase), vault);
    if (failure) {
      assert.throws(restore, { failure }, name);
      continue;
    }
    assert.equal(restore().export(), keyring, name);
    assert.deepEqual(Keyring.import(keyring).keys, keys, name);
    if (vault) assert.deepEqual(shown(restore().open(vault)), notes, name);
  }
});

test("a bound id names its home as the vectors do", () => {
  const { phrase, group, settled, homeless, residence } = file.bound;
  const [keys, home] = [Keyring.restore(Phrase.parse(phrase), null), read(Hint, file.bound.home)];
  assert.equal(keys.atHome(home).export(), settled);
  assert.deepEqual(keys.homeProof(null, group), read(HomeProof, homeless));
  assert.deepEqual(keys.residence(7n, home), read(Residence, residence));
  assert.throws(() => Keyring.import(settled).homeProof(null, group), { failure: "UnprovenHome" });
});

test("what this client seals, its phrase opens", () => {
  const note = { kind: "Group", id: "ab".repeat(32), hints: [] } as const;
  for (const made of [Keyring.generate(), Keyring.import(new SecretKey().exportSeed()).withRecovery()]) {
    const [phrase, later] = [Phrase.parse(made.phrase?.words() ?? ""), made.replacement(4)];
    const vault = later.vault([note]) as Vault;
    assert.equal(Keyring.restore(phrase, vault).atHome(null).export(), later.export());
    assert.deepEqual(Keyring.import(made.export()).open(vault), []);
    assert.deepEqual(Keyring.import(made.export()).unlocked(phrase).open(vault), [note]);
    assert.ok(!inspect(later, { depth: 9 }).includes(later.first.exportSeed().slice(-64)));
  }
});
