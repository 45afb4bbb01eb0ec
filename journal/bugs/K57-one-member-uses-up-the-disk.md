# K57: one member used up what all groups share

**Narrowed.** Writes of any size now take turns at the log, in bytes, and one group's waiting requests leave an eighth of their room, as its snapshots do. Both tests of floods pass, in `server/floods.rs`.
With turns alone, another group's write took 1.04 s, and 1.2 s if a group left an eighth of the log's 4 MiB. So it now has at most half. What that costs its large writes was not measured.
At an authority, a member who finds the room full of others' snapshots now gets a small one, and reads the rest of its screens, as with any page that stops short. A share for each reader
would only have taken a larger crowd. A home cannot shorten a signed page.
Shares within a group at a home, floods spread over many groups, emptied circles and the room of names are as they were. What follows is the earlier record.

**Found by** testers, models, with their scripts `older/15`, `18`, `19`, `21` and `22`.

**How it showed.** One member wrote until the server was full, and every group got `Full`. With changes of name that was for good: after the ban
and a purge of everything, another group on disks of 4 MiB could not write 500 kB.

**Cause.** The disk was one pool. A purge withholds only messages, since every fold needs the other entries.

**Fix.** In the last quarter of the disk, a group adds only while as much is free as it has taken there. Entries that can never
be purged stop much sooner than messages, and names before joins, so a flood of names keeps nobody out. [Limits](../../docs/reference/limits.md#a-groups-share) has the figures.

| Option | Verdict |
|---|---|
| Let a purge withhold names | Released clients could no longer check a fold. |
| A quota or a rate for each member | Keys cost nothing. A rate only takes longer to fill the disk. |
| Count each group's bytes in the machine | A new stored field, which replicas that checkpoint apart would have to agree on. |
| **Add up the store's index, while the disk is low** | Chosen. Lasting entries need no search: they are the stream's size less its messages. |

Only the group-wide stream's entries count as lasting. A circle is erased once its members are banned, and its count must not show.

**Wrong turns.** The first rule went by the tightest volume, which may be a small one that holds only the logs. And removals were first put on their
allowance as soon as the group was at its share, which would have refused honest ones on a server that is not full.
The next rule was that of [memory](K52-one-user-filled-the-memory.md), a part of all that the group holds. It refused a large, quiet group for a smaller one's flood, and [after an upgrade](K118-an-upgrade-stops-a-large-server.md).

**Tests**, all seen to fail without the fix: `crates/server/tests/server/disk_shares.rs`.

**Script.** `22` passes. It has no control.

**Cost.** On a server with several groups, one that alone grows gets `Full` with an eighth of the disk left. While the disk is low, each replica adds up
its stores' indexes once a second, in the background.

## Large writes

**How it showed.** One user's writes that waited at their home for a dead authority filled `request_bytes`, and others got `Busy` (`18`). At a live authority they filled
the log's queue of 64 MiB, and another group's write waited behind them: 5.4 s in `19`, and 13 s in a test with 100 Mbit/s between the replicas.

**Fix.** A home passes on 32 MiB of one user's large writes at a time. At the authority a group has 64 MiB waiting, and groups take turns to have 4 MiB in the log. Writes under 8 KiB meet none of this.

| Option | Verdict |
|---|---|
| At the home, charge the entries' author | Anyone can send another's entries again. The home checks the lookup's signature, and charges its signer. |
| Only the limit at the home | The user goes direct. |
| Keep the turn until the write is answered | A frozen group would keep it from the others. It is held only in the log. |

**Tests**, both seen to fail without the fix: `crates/server/tests/server/large_writes.rs`. **Scripts.** `18` and `19` pass. In `19` the longest wait was 0.5 s, on a busy machine.

**Cost.** One more signature to check for each large write through a home. A replica commits at most 4 MiB of large writes in each round of a log. Neither was measured.

## Large snapshots

**How it showed.** In `21`, 300 users behind one link of 20 Mbit/s kept opening a screen of 1 MB. Their unsent snapshots filled `snapshot_bytes`, and another group's users, on a fast link, got `Busy`.
The script had passed once with no fix, so this was wrongly taken to be gone.

**Cause.** Only a reader had a share of that room, and a crowd is many readers.

**Fix.** A group takes room only while a seventh of what it holds stays free, as with memory. That holds at an authority and at a home.

| Option | Verdict |
|---|---|
| A share for each home | Its users can go direct, over the same link. |
| Spare each group's first snapshot | The bound would grow with the number of groups. |
| Leave as much free as the group holds | A group that is alone would lose half of its room. |

**Test**, seen to fail without the fix: `unread_snapshots_of_one_group_leave_room_for_anothers`, in `crates/server/tests/server/unsent_pages.rs`.

| `21`, on a busy machine | The other group's longest wait, against 2 s |
|---|---|
| 0.3.0 | 5.8 s |
| Before the fix | 6.1, 7.0 and 13.8 s |
| With it | 0.13, 0.07 and 0.10 s |
| With it, a home of 0.3.0, and a replica killed and restarted | 0.20 s |

The slow users ask for twelve times what their link carries. None of their opens ended in time, in any of these runs.

**Cost.** A group that is alone has 224 MiB of unsent snapshots, where it had 256.

## Emptied circles stretch a handoff's pause

**Open.** In `15`, 160 keys make and leave 150,000 circles, and the owner then hands off. The handoff worked and no write failed, but writes waited up to 8.3 and 9.0 s in two runs on a busy machine,
where the script allows 3. With 1,500 circles it was 0.24 s.

**Cause.** The release signs a seal for each stream, and the target checks them all before it serves. The limit of 3 s on a freeze ends at the release, which cannot be taken back.
An emptied circle is erased only after five minutes, and not during a handoff.

| Option, judged by reading | What stands against it |
|---|---|
| Leave emptied circles out, or erase them sooner | A retry would lose its receipt, and a creation could land twice. Members who stay in their circles cause the same pause. |
| One seal for all streams | A new form of commit, which released clients cannot check. |
| Refuse such a handoff | Members could keep the owner from ever moving the group. |
| Limit a group's circles | The refusal would count the hidden ones. |

**Expected failure.** `emptied_circles_do_not_stretch_a_handoffs_pause`, in `crates/server/tests/known/greedy_users.rs`. Signing takes no simulated time, so the seals cross a link of 1 Mbit/s there:
a write waits 7.5 s beside 3,000 emptied circles, and 7 ms beside none.

## What remains

- Slow readers can still keep members of their own group from large snapshots. Its expected failure is in the same file. By the rule, slow crowds in three or more groups can leave others next to nothing.
- The room that names took never comes back, since released clients need those entries to check a fold. It is at most about a third of what was free. Its expected failure is in `crates/server/tests/known/greedy_users.rs`.
- Ten accounts' writes to a dead authority filled their home's `request_bytes`, and another user's large write got `Busy`. By the limits about eight are enough. A smaller share for each would only take more accounts.
- Behind 8,000 writes of just under 8 KiB, another group's write waited 1.9 s, with 100 Mbit/s between the replicas. Turns for small writes would change the path of every commit, and were not tried.
  This and the last were shown on simulated time only. Their expected failures are in `crates/server/tests/known/floods.rs`.
- By reading, many keys can still use up the plain members' allowances, and large writes whose callers hang up can fill the log's queue.
- By reading, a handoff's copy is charged to no share. It may leave the target's groups a quarter of the reserve, at most 128 MiB, where a flood leaves an eighth of the disk.
  The two differ much only on disks of many GiB, and only those whom `allow.handoffs` names can do it. It was not reproduced.

## Allowances and copies

**Open.** The crowd that uses up the plain members' room is now shown: `a_member_can_leave_a_full_server_whatever_a_crowd_has_removed`, an expected failure in `known/greedy_users.rs`.
Each of 300 members sends each replica one purge that is refused, and another then cannot leave. Refusing those before the log would only have the crowd retract in earnest.
The fix would be to set aside the room for a leave at each join, so that the reserve grows with the rosters. It was not tried.

A handoff's copy is still charged to no share, and has no test.

## Room for leaving

**Fixed for leaves.** Each row of a roster now has 8 KiB set aside, which additions and plain members' other removals leave free. Once those have used up their room, each replica takes two leaves for a row: one with the right turn, and one without.

**Wrong turn.** At first a row had one entry. The test still failed, because a client first asks for its turn with a leave that is refused.

**Cost.** A server is full that much sooner, by at most half a reserve, so 256 MiB. Past 32,768 memberships, or fewer on a disk under 2 GiB, the rows share that, and a crowd of that size can still use it up.

**Test.** The expected failure is now an ordinary test in `bounded/disk_shares.rs`, and its crowd also sends leaves that are refused.

A crowd can still keep others from retracting on a full disk. That, a copy's share and a home's room were not tried.

## Expected failures for retractions and a home's room

Both are in `crates/server/tests/known/crowds.rs`, on simulated time. Each first shows that the same request works with no crowd.

- `a_member_can_retract_at_a_full_server…`: once 300 members have each had a purge refused, another's retraction gets `Full`.
- `unread_snapshots_leave_room_at_a_home…`: beside one member's unread snapshots, another of that group gets `Unavailable` from their home.

A copy's share still has none.

## Seals from deposits

**Narrowed.** Past 1,024 streams the target already has every seal's signature, encrypted, before the release. The source then sent the seals all the same, at five times the size. It now sends only the key, and the target makes the seals, 16 deposits at a time. After any failure the seals are sent as before.
`emptied_circles_do_not_stretch_a_handoffs_pause` now passes. The target still checks and folds a seal for each stream, so the pause still grows with their number.
