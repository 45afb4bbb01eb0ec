# Layers in `protocol` and in the TypeScript client

## The problem

Of `protocol`'s 81 modules, 64 lay on a circle of imports. Each was named for a feature, and held its type, its part of the fold and its part of the verifier. So `entry` imported `channel` for one enum, and `channel` imported `entry`.
In the TypeScript client 33 files lay on circles of type imports, which Biome does not count by default.

## What was tried

The guess was that a few edges closed the circles. A search for the order with the fewest backward edges found 48 in `protocol`, and 18 in TypeScript.

| Option | Outcome |
|---|---|
| Put all that circles into a few large modules | Not built. The checker would pass, and nothing would be in order. |
| Move only the imports that the checker sees | Not built. A method needs no import, so a low module could still call a high one. |
| Move each type below its users, and each method down to its lowest caller | Chosen |

From the bottom: ids, keys and the encoding; records; the chain; contents, entries and settings; the state; the fold and the ledger; statements, asks, requests and frames; the verifier. No public path changed, and the vectors are the same.

In TypeScript, a part that named its owner's whole type now names what it needs: `ChainView`, `Routing`, `ReadingParts` and `GroupReads`.

## What is left

- `scripts/check-imports` sees top-level modules, and no calls of methods. Those were looked at once, by their names.
- The files of `chain` call each other both ways, since a settlement carries branches that are verified as chains. So they are one module.
- A group's courier and its erasures still call each other, one way through an interface.
- `checks` has two circles of types, and is not held to this.
