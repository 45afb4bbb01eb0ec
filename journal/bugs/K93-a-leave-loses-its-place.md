# K93: A leave in TypeScript loses its place

Found by the tester of the libraries' fixes, a model. It came with [the fix of K80](K80-an-abandoned-join-undid-a-leave.md).

## How it shows

A join gets no answer. The program later writes a `Leave` and, without waiting, a message to the same stream. The message is saved ahead of the leave, where it should be refused.

## Cause

`write` in `clients/typescript/src/client/group.ts` awaits `settleJoins` before the leave takes its place in the stream's order of writes. By reading, Rust's `leave` does too.

## Fix

In both libraries the leave takes its place first, and settles the joins in that turn.

## Test

It was an expected failure until the fix:

"a write does not overtake a leave after a join that got no answer", in `clients/typescript/test/leaving.test.ts`.
