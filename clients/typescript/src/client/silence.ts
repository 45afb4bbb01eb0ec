import { type Infer, struct, u32 } from "../wire/bcs.js";

/** Since when a source counts as silent, and when an answer last waited for it in vain, by the user's clock. */
export const Silence = struct({ first: u32, last: u32 });
export type Silence = Infer<typeof Silence>;
