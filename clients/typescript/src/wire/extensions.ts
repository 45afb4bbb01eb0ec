// Tagged bytes, by which a signed or hashed structure grows without a new format.

import { check } from "../lie.js";
import { bytes, type Codec, type Infer, list, struct, u8 } from "./bcs.js";

const [MOST, BYTES_MOST] = [16, 1024];

/** One added field, or one added variant. Each structure has its own tags. */
export const Extension = struct({ tag: u8, value: bytes });
export type Extension = Infer<typeof Extension>;

const unchecked = list(Extension, MOST);

/** A structure's added fields, in ascending order of their tags. */
export const Extensions: Codec<readonly Extension[]> = {
  read(reader) {
    const all = unchecked.read(reader);
    const isCanonical = all.every(({ tag, value }, at) => value.length > 0 && tag > (all[at - 1]?.tag ?? -1));
    check(isCanonical && all.reduce((sum, { value }) => sum + value.length, 0) <= BYTES_MOST, "Malformed");
    return all;
  },
  write: unchecked.write,
};
