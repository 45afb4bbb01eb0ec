# K57: one member used up what all groups share

**Found by** testers, models, with their scripts `older/15`, `18`, `19`, `21` and `22`.

**How it showed.** One member wrote until the server was full, and every group got `Full`. With changes of name that was for good: after the ban
and a purge of everything, another group on disks of 4 MiB could not write 500 kB.

**Cause.** The disk was one pool. A purge withholds only messages, since every fold needs the other entries.

**Fix.** The rule that [memory](K52-one-user-filled-the-memory.md) has: a group adds only while it leaves free a part of what it holds. Entries that can never
be purged stop much sooner than messages, and names before joins, so a flood of names keeps nobody out. [Limits](../docs/limits.md#a-groups-share) has the figures.

| Option | Verdict |
|---|---|
| Let a purge withhold names | Released clients could no longer check a fold. |
| A quota or a rate for each member | Keys cost nothing. A rate only takes longer to fill the disk. |
| Count each group's bytes in the machine | A new stored field, which replicas that checkpoint apart would have to agree on. |
| **Add up the store's index, while the disk is low** | Chosen. Lasting entries need no search: they are the stream's size less its messages. |

Only the group-wide stream's entries count as lasting. A circle is erased once its members are banned, and its count must not show.

**Wrong turns.** The first rule went by the tightest volume, which may be a small one that holds only the logs. And removals were first put on their
allowance as soon as the group was at its share, which would have refused honest ones on a server that is not full.

**Tests**, both seen to fail without the fix: `crates/server/tests/server/disk_shares.rs`.

**Script.** `22` passes. It has no control.

**Cost.** On a server with several groups, the largest gets `Full` when it holds seven times the room that is left. Then each replica adds up
its stores' indexes once a second, in the background.

**What remains.** The first three are expected failures in `crates/server/tests/known/greedy_users.rs`.
- The room that names took still never comes back. It is now at most about a third of what was free.
- A group that is larger than the greedy one is refused before it. That takes a group with nearly half of the disk.
- One user's large writes that wait at their home for a dead authority fill `request_bytes`, and others get `Busy`. `18` still fails. No fix was tried.
- By reading, many keys can still use up the plain members' allowances.
- One user's large writes make other groups on their log wait: `19` still fails, with 5.4 s on a busy machine. No fix was tried, and no test shows it. `21` passed in one run.
