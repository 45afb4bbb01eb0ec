# A handoff with a dishonest other side

**Problem.** The import trusted its source in three ways. A failed command left entries in the retry index, which
clones of a stream shared, so a replica that restarted committed an entry that the others took for a retry. A
retraction was judged by the source's version of a slot that the target already held, so the copy passed and could
never be refolded. And no signature was checked. All three are tests in `server/src/fuzzing/tests.rs`, and each fails
with its mend taken out.

## The retry index

A lookup and an insert, with a new view every few commits and deadlines a minute off. Nanoseconds a commit, the best of
three runs of a stand-alone model, on a machine under other load.

| Commits a second, and between views | 10, 1 | 1,000, 3 | 20,000, 60 | 100,000, 300 |
|---|---|---|---|---|
| One hash table behind a shared lock, as before | 154 | 555 | 1,368 | 1,731 |
| A persistent hash map and queue | 1,643 | 7,644 | 19,957 | not run |
| One persistent B-tree by deadline and hash | 802 | 1,166 | 1,896 | 2,315 |
| **A persistent B-tree for each deadline** | 704 | 952 | 1,165 | 1,879 |

The obvious choice, a persistent hash map, costs up to 15 times as much: keys are random, so each insert after a view
copies its own path. Whoever looks an entry up knows its deadline, and entries that arrive together have about the same
one, so buckets by deadline share their paths. Copying the index only for an import was not built: it would have kept
the sharing, and relied on every future caller to know of it.

The old comment said that replicas need not agree on when an entry is forgotten. That was wrong. A source can send a
withheld slot that bears the hash of an entry with a later deadline than the slot allows. A replica that had not
forgotten it yet called the entry a retry, and one that had restarted did not. The lookup now depends only on slots that
could have had that deadline.

## Facts

Checking that the overlap agrees with what is held would need the ids of stored blocks, and so the disk. Instead the
proposer drops the overlap and reads facts from the stream. That leaves a race, in which another run lands between the
proposal and its turn. The ordered step therefore takes a run only if it begins exactly at the tip, and the source asks
again what is held.

## Signatures

Checking only changes of state stops a source from giving itself rights. But a reader checks each message's author, so
one forged message on the first screen would make every join fail, with the honest target blamed. The alternatives were
to teach both clients to show such a message as forged by an earlier tenure, or to check everything. Checking everything
needs no change of format and leaves no such case.

Processor time for a run of 2,240 small messages, in µs a commit, three times each on a loaded machine:

| Authors | Hashing alone | With signatures |
|---|---|---|
| One | 2.2, 2.2, 1.7 | 13.6, 12.5, 13.0 |
| 300 | 2.1, 2.1, 1.6 | 13.0, 14.2, 11.5 |
| All different | 1.8, 1.7, 1.7 | 19.7, 17.7, 17.1 |

`deep-move.toml` with 500,000 commits, alternately, one release build with a switch. The load on the 32 cores was 37 to 42,
and then rose to 65, which voided a third round. The noise is larger than the difference, so this bounds little.

| Checked | Handoff, s | Write pause, ms |
|---|---|---|
| Nothing | 2.5, 2.8 | 30, 29 |
| All but messages | 5.4, 2.3 | 63, 39 |
| **Everything** | 5.7, 2.6, 7.7 | 62, 44, 61 |

From the processor times, a copy to replicas of two cores should take about twice as long as before. That wants measuring
on a quiet machine.

One thing remains that an honest target's clients call a lie. A source can leave out or reorder commits of its own tenure,
which the target cannot know. A reader who holds the source's signed head then sees a rollback or a fork at the target.

## Siblings

| A dishonest | Could | Now |
|---|---|---|
| Source | Date a stream a year ahead | Refused past two hours |
| Source | Send a stream of withheld slots under any name, or a group-wide stream with no earlier seals | A stream begins with its creation, and the group's in tenure 0 |
| Source | Go on adding to a ready copy, which no time limit drops | It takes only seals |
| Source | Keep 8,192 blocks of the largest messages in memory | Counted in bytes |
| Source | Put a user in so many circles that each further one stalls the log | 4,096 at most |
| Source | Have one purge walk every withheld position, or each early activation every stream | By ranges, and by a count |
| Server | Have a long chain's signatures checked on a live thread, before it was found to be unwelcome | Checked last, on a bulk thread |
| Former owner with a former authority | Erase a ready copy, by an offer or a filed chain from their fork, and so strand the group | Only a chain that continues the copy's counts |
| Target | Take one request of each pass and drop the next, and so read the group for ever with no notice | Such a pass counts toward the hundred |
| Target | After the release, be sent the whole history again and again | Only the seals |

A target could not keep its source frozen: the test for that passed before any change.

Not bounded: a copy's rosters, withheld runs and retry index grow with what the source sends, as a hosted group's do, and a
server that is open to anyone takes any number of copies. That needs quotas.

## Comparing replicas

Replicas take their checkpoints at different indexes on purpose, so those could not be compared. A command that asks for a
digest can be applied twice, and a replica that restarts between the two would compare the wrong one. The log's time is
already the same everywhere, so the first command of each ten seconds marks one place with nothing new to store.

A running hash of outcomes would be cheaper still, but would not see what a restart or a refill gets wrong. The digest is of
the state: the XOR of a hash of each row, moved from view to view by a diff. One message in a group of 500 circles costs four rows.

The replica that differs stays up, stopped, and leaves a file that keeps it so. If it exited, its supervisor would start it
again, and it would serve its wrong state until the next comparison. Until that comparison, up to about twelve seconds after
it went wrong, it can still sign.
