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
`Numbering::position` leaves a position as it is, so a program that converted rows itself still works.

Rust's `Group::member` gives positions in a bare `Member`. It first gave a `Placed` one, and a tester's program for 0.5.0 no longer compiled.

**Left.** Signed headers, heads and settings still hold indexes under the name `position`, as the manual says.

**Costs.** A listing that is the first call after a loss makes one more request. A roster after a loss is hashed twice.

**Tests.** `rows_have_the_positions_of_the_receipts`, `listings_give_the_positions_of_the_receipts` and `lost-stays.test.ts`.
What is left is an expected failure in `known/positions.rs`.

**Still open.** `Head` is what signatures cover, so a second type would have to replace it at some 60 places in Rust, and in TypeScript's stream state. That was not begun.
