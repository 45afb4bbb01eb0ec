# K650: after a declared loss, `bans` gives a position that was lost

**Fixed** for rows and for all that the command line prints. It was found by [following the manual](../runs/the-manual-word-for-word.md).

After a restore a ban's receipt said position 2⁴⁰ + 47, and `bans` said 47, the position of a commit that the loss took.

**Cause.** Rows hold indexes, since they are hashed so, and both libraries handed them out as they were: `joined`, `floor`, `demoted`, `naming`, a ban's value and an invite's origin.
`purge --author` made the opposite mistake, and took a late circle's first position for a floor.

**Options.**

| Option | Why not |
|---|---|
| Convert in `bans` | Each application would have to remember the same. |
| `Index` and `Position` as two number types everywhere | It is the whole cure, but changes most files of the server, which many other fixes were changing. |
| Two types of row | Chosen. |

**Fix.** A bare `Member` or `Invite` has indexes. `Placed<T>` has positions, and only a stream's numbering makes one. Snapshots, `members`, `list` and `roster` hand out only that.

Rust's `Group::member` gives positions in a bare `Member`. It first gave a `Placed` one, and a tester's program for 0.5.0 no longer compiled.

**Costs.** A listing that is the first call after a loss makes one more request. A roster after a loss is hashed twice.

**Tests.** `rows_have_the_positions_of_the_receipts`, `listings_give_the_positions_of_the_receipts` and `lost-stays.test.ts`.

## Two types

| | Index | Position |
|---|---|---|
| Rust | `Index`, which `Commit::index`, `VerifiedStream::indexes` and `Numbering` take and give | `Position`, which is `u64` |
| TypeScript | `Index`, in every signed header, head and row | `Position`. A plain `bigint` passes for either, but neither for the other. |

A snapshot's `head()` and an event's head are now a `PlacedHead`. The one that was signed is `signed_head()`. Release builds check their arithmetic.

A wrapper for positions too was weighed. Every program and several hundred tests would have had to change, and one wrapper already keeps the two apart.

**Left.** In Rust the signed `Header`, `Head` and rows still keep their indexes in plain `u64` fields, of which some are named `position`. Servers share those types, at about 250 places. Their `index()` gives the typed value.
In TypeScript, arithmetic gives a plain `bigint`.

**Tests.** `heads_and_rows_have_the_positions_of_the_receipts`, which was the expected failure, the example on `Index` that must not compile, and `numbers.test.ts`.
