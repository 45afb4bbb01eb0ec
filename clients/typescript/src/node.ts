// What is exported as "guildhall/node". Nothing else in the package imports from Node.

export { FileStore } from "./file-store.js";
export * from "./net/pinned.js";
