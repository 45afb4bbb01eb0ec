# K650: after a declared loss, `bans` gives a position that was lost

**Open.** The ban itself holds. Only the position that is listed is wrong.

1. Back up a group of 46 commits, write more, restore the backup and run `server reopen`.
2. Have `lost GROUP --repeat` repeat a ban. Its receipt says position 1099511627823, which is 2⁴⁰ + 47.
3. `bans GROUP` says `banned at position 47`. That was the position of a commit that the loss took.

After a second restore the receipt said 2⁴¹ + 47, and `bans` again said 47. It should give the receipt's position.

`bans` in `crates/guildhall/src/commands/members.rs` prints the map's value as it is. That looks like the slot's number without the losses' jumps, but it was not traced.
Other rows that hold a position, and the libraries' listings, were not checked.

It has no expected failure yet: it was found by [following the manual](../runs/the-manual-word-for-word.md), which built no tests.

Rows hold indexes, as [the protocol](../../docs/protocol.md#positions) says. So the mend is to pass each row's ban, `joined` and `floor` through the stream's `Numbering` wherever it is shown, in both libraries and the command line.
