/** Node's own cryptography, which is many times faster than JavaScript. A browser has only an asynchronous one. */
export const native = globalThis.process?.getBuiltinModule?.("node:crypto") as typeof import("node:crypto") | undefined;
