// The recovery phrase: twelve words of BIP-39's English list, from which a user's keys follow.

import { bytesToHex, hexToBytes, randomBytes } from "@noble/hashes/utils.js";
import { entropyToMnemonic, mnemonicToEntropy, validateMnemonic } from "@scure/bip39";
import { wordlist } from "@scure/bip39/wordlists/english.js";
import type { Hex } from "../wire/bcs.js";
import type { Binding } from "../wire/keys.js";
import { bind } from "./binding.js";
import { hash } from "./hashes.js";
import { BOUND, SecretKey } from "./keys.js";

const WORDS = 12;
/** No two words of the list share so many first letters, and people often write down no more. */
const PREFIX_LETTERS = 4;
/** A soft hyphen, and the joiners that have no width. */
const UNSEEN = /\u00ad|\u200c|\u200d|\u2060/g;

function wordsOf(text: string): string[] {
  return (text.match(/[a-zA-Z]+/g) ?? []).map((word) => word.toLowerCase());
}

function complete(start: string): string | undefined {
  return wordlist.find((it) => it === start || (start.length >= PREFIX_LETTERS && it.startsWith(start)));
}

/** Without labels that end in a colon, and then without lines such as a title or an address. */
function withoutNotes(text: string): string {
  const lines = text.split(/[\r\n]/).map((line) => line.slice(line.lastIndexOf(":") + 1));
  return lines.filter((line) => wordsOf(line).length > 0 && wordsOf(line).every(complete)).join("\n");
}

/** With the last word's neighbour in the list, which differs in the checksum's last bit. */
function flipped(words: readonly string[]): string[] {
  return words.map((word, at) => (at === WORDS - 1 && wordlist[wordlist.indexOf(word) ^ 1]) || word);
}

/** Text that is no phrase. No message repeats any of it. */
export class PhraseError extends Error {
  override readonly name = "PhraseError";
}

/** Whoever has it is the user, for good. Its bytes are a private field, so that logging it does not show them. */
export class Phrase {
  readonly #entropy: Hex;

  private constructor(
    entropy: Uint8Array,
    /** Whether the user's id is bound. The last bit of the checksum is then flipped. */
    private readonly isBound: boolean,
  ) {
    this.#entropy = bytesToHex(entropy);
  }

  /** Use `Keyring.generate` or `withRecovery`. */
  static random(isAdded: boolean): Phrase {
    return new Phrase(
      randomBytes(16).map((byte, at) => (at < 15 ? byte : (byte & ~1) | Number(isAdded))),
      !isAdded,
    );
  }

  /** Takes any case and width, marks or numbers, words cut after four letters, and notes on other lines. */
  static parse(text: string): Phrase {
    const whole = text.normalize("NFKD").replace(UNSEEN, "");
    const count = wordsOf(whole).length;
    const kept = count > WORDS ? withoutNotes(whole) : whole;
    const typed = wordsOf(kept);
    if (typed.length !== WORDS) throw new PhraseError(`a recovery phrase has ${WORDS} words, and this has ${count}`);
    // Words in columns are numbered in another order than they are read in.
    const numbers = (kept.match(/[0-9]+/g) ?? []).map(Number);
    const numbered = typed.flatMap((_, at) => typed[numbers.indexOf(at + 1)] ?? []);
    const words = (numbers.length === WORDS && numbered.length === WORDS ? numbered : typed).map((start, at) => {
      const word = complete(start);
      if (!word) throw new PhraseError(`word ${at + 1} is not one that a recovery phrase can have; check its spelling`);
      return word;
    });
    for (const isBound of [false, true]) {
      const plain = (isBound ? flipped(words) : words).join(" ");
      const phrase = validateMnemonic(plain, wordlist) && new Phrase(mnemonicToEntropy(plain, wordlist), isBound);
      if (phrase && !(isBound && phrase.isAdded)) return phrase;
    }
    throw new PhraseError("a word of the recovery phrase is wrong, or two have changed places");
  }

  /** What to show its user, with a space between the words. */
  words(): string {
    const plain = entropyToMnemonic(hexToBytes(this.#entropy), wordlist);
    return this.isBound ? flipped(plain.split(" ")).join(" ") : plain;
  }

  /** Whether the user's first key is older than the phrase, so that only their home can bring it back. */
  get isAdded(): boolean {
    return Number.parseInt(this.#entropy.slice(-1), 16) % 2 === 1;
  }

  recovery(): SecretKey {
    return new SecretKey(hash.recoverySeed(this.#entropy));
  }

  /** The key that names a bound id's home. */
  namer(): SecretKey {
    return new SecretKey(hash.namerSeed(this.#entropy));
  }

  /** The first key of a phrase that was not added, and what its id is made of if that is bound. */
  first(): [SecretKey, Binding | null] {
    if (!this.isBound) return [this.signing(0), null];
    const secret = hash.boundSeed([[this.#entropy, 0], true]);
    const { binding, scalar } = bind(secret, this.recovery().public, this.namer().public);
    return [new SecretKey(BOUND + scalar), binding];
  }

  /** The signing key with that number. All devices that hold the phrase thus make the same one. */
  signing(number: number): SecretKey {
    return new SecretKey(hash.signingSeed([this.#entropy, number]));
  }
}
