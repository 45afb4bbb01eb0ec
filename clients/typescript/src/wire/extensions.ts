// Tagged bytes, by which a signed or hashed structure grows without a new format.

import { check } from "../lie.js";
import { bytes, type Codec, ending, type Fields, type Infer, list, type Struct, struct, u8 } from "./bcs.js";

const [MOST, BYTES_MOST] = [16, 1024];

/** One added field, or one added variant. Each structure has its own tags. */
export const Extension = struct({ tag: u8, value: bytes });
export type Extension = Infer<typeof Extension>;

/** Whether a reader who does not know the tag would misread what holds it. */
export function isCritical({ tag }: Extension): boolean {
  return tag >= 0x80;
}

function checked<T>(codec: Codec<T>, holds: (value: T) => boolean): Codec<T> {
  return {
    read(reader) {
      const value = codec.read(reader);
      check(holds(value), "Malformed");
      return value;
    },
    write: codec.write,
  };
}

/** One whose value has at most so many bytes. */
export function short(most: number): Codec<Extension> {
  return checked(Extension, ({ value }) => value.length <= most);
}

export function withinLimits(all: readonly Extension[]): boolean {
  return all.length <= MOST && all.reduce((sum, { value }) => sum + value.length, 0) <= BYTES_MOST;
}

/** A structure's added fields, in ascending order of their tags. */
export const Extensions = checked(
  list(Extension, MOST),
  (all) => withinLimits(all) && all.every(({ tag, value }, at) => value.length > 0 && tag > (all[at - 1]?.tag ?? -1)),
);

/** At least one extension. A structure with none has its older form, and so one encoding. */
export const Present = checked(Extensions, (all) => all.length > 0);

/** What later releases add. */
export interface Extended {
  readonly extensions?: readonly Extension[];
}

/** The `fields`, of which `name` is an option of `item` that takes a third form if there are extensions. */
export function growing<F extends Fields>(fields: F, name: keyof F, item: Codec<unknown>): Codec<Struct<F> & Extended> {
  const packed: Codec<Record<keyof F, unknown>> = struct({ ...fields, [name]: ending(item, Present) });
  return {
    read(reader) {
      const value = packed.read(reader);
      const [last, extensions] = value[name] as [unknown, Extended["extensions"]];
      value[name] = last;
      return (extensions ? { ...value, extensions } : value) as Struct<F>;
    },
    write: (writer, value) =>
      packed.write(writer, {
        ...value,
        [name]: [value[name], value.extensions?.length ? value.extensions : undefined],
      }),
  };
}
