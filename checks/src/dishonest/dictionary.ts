// The receiving end of a trunk's short numbers for repeated values. It follows `crates/trunk/src/dictionary.rs`.

const LITERAL = 0xff;
const KEY_BYTES = 32;
const [MESSAGE, JOIN] = [0, 2];

/** One trunk's tables. */
export class Dictionary {
  private readonly values = new Map<string, Uint8Array>();

  /** A batch's stream, and its slots as they were before they were packed. */
  unpack(packed: Uint8Array): { stream: string; slots: Uint8Array } {
    const output: Uint8Array[] = [];
    let [at, left] = [0, KEY_BYTES];
    const emit = (bytes: Uint8Array) => {
      left -= bytes.length;
      output.push(bytes);
      return bytes;
    };
    const read = (count: number) => {
      at += count;
      if (at > packed.length) throw new Error("a packed batch is cut short");
      return Buffer.from(packed.subarray(at - count, at));
    };
    const copy = (count: number) => emit(read(Math.min(count, left)));
    const length = () => (copy(1)[0] ?? 0) & 0x7f;
    const known = (count: number) => {
      if (count < 2 || count > left) return copy(count);
      const width = count === KEY_BYTES ? 2 : 1;
      if (packed[at] !== LITERAL) {
        const value = this.values.get(`${width} ${read(width).readUIntBE(0, width)}`);
        if (value?.length !== count) throw new Error("a packed batch names a value that was never sent");
        return emit(value);
      }
      const value = read(1 + count).subarray(1);
      const wordPlace = () => value.reduce((sum, byte) => ((sum * 31) & 0xffff) ^ byte, 0) % 255;
      const place = width === 2 ? value.readUInt16BE() % 4096 : wordPlace();
      this.values.set(`${width} ${place}`, value);
      return emit(value);
    };
    const entry = () => {
      // The time and version, the author and salt, and the deadline and kind.
      known(4 + 1);
      known(KEY_BYTES);
      copy(16);
      const kind = known(4 + 1).at(-1);
      if (kind === MESSAGE) known(length());
      if (kind !== JOIN) return;
      // The invite and its proof, the name, the home, the annex, the signature, and the roster's root and count.
      known(KEY_BYTES);
      copy(64);
      copy(length());
      known(Math.min(length(), 1) * KEY_BYTES);
      known(1 + 4 + 1);
      copy(Math.min(length(), 1) * (1 + 16));
      copy(Math.min(length(), 1) * 16);
      copy(64 + 2 + 32 + 1);
      known(7);
    };

    known(KEY_BYTES);
    const stream = Buffer.concat(output.splice(0)).toString("hex");
    while (at < packed.length) {
      left = 2;
      left = Buffer.from(copy(2)).readUInt16LE();
      if (copy(1)[0] === 0) entry();
      copy(left);
    }
    return { stream, slots: Buffer.concat(output) };
  }
}
