# K1113: a move from a silent home hides the new one

**Fixed.** [The new home tells the former one](#the-new-home-tells-it). What comes before that section is from before [key logs](../decisions/key-logs.md).

Found by the tester of replaced keys, a model. The phone left a home that was down, and joined a group. A device restored from the former home replaced the key with exit 0, and the phone wrote on.

**Cause.** A former home was told of the move once, and never again.

**First fix.** `key sync` tells the former homes too, and the warning of `home change` says to run it. A dead former home costs it one time-out and a warning.

**What that left.** Without that `key sync` the bug stood. Telling them at each join was weighed, and would make every join wait for a dead home. Still to try: a replacement is in doubt if a roster names a home that it has not read.

**Tests.** `key_sync_tells_a_former_home_of_a_move_that_it_missed`, in `crates/guildhall/tests/cli/stolen_devices.rs`.

## Both were built

- A profile remembers that a former home is untold, and tries again after each join, founding and change of home. Only an untold one is called, so a home that was told and then closed costs nothing. Telling all of them at each deposit, in the libraries, lost: the home that was left would see each later join. An app repeats `tellFormerHomes`.
- A replacement first reads the user's row in each group, under the latest key. A home there whose vault it has not read is a doubt.

The new key clears that home from the roster, so a plain doubt would have let the second try succeed. The home is therefore noted, with no address, in the same deposit as the certificate. The note ends when its address is learnt, or by `--all-listed`.
A page that can read a roster only through a home that it does not name counts that as such a home.

**Cost.** A snapshot of each group in a replacement. While a former home stays untold and silent, each join ends with its time-out and a warning.

**What nobody can know.** The former home was down at the move and at every later join, and no group that it lists names the new home. All whom the laptop can ask then hold what they would had the phone never moved. The phone has warned each time.
Such a group still gets the key if its server has another of the user's ([K1116](K1116-a-server-forgets-a-key-that-came-by-a-join.md)).
A group that was silent for the first try, and then took the key from a home, also no longer showed the other home to the second.

**Tests.** `a_move_that_the_former_home_missed_hides_no_group`, `a_home_that_only_a_roster_names_holds_up_every_replacement`, and its like in `clients/typescript/test/recovery.test.ts`.

## The silent group

**Fixed** in both libraries. A replacement that cannot read a roster notes that, in the same deposit as the certificate, and names no home in that group.
A key clears every home but the one that brings it. So while the note stands, a roster with no home is a doubt, which `--all-listed` ends. If every roster still names a home, none was lost, and the note goes.

| Option | Why not |
|---|---|
| Any silent group is a lasting doubt | Each outage would ask for `--all-listed`, and a program for 0.5.0 has no such call. |
| A note for each group | A client asks 16 homes, so one silent server's groups would crowd out the real ones. |

**Cost.** After a silent group, `--all-listed` is also needed if any roster has no home for a harmless reason, as when the key came to it directly. Until then that group is reached directly.

**What stays.** The note needs a home that answers, or else the same profile or client for the next try. A user with no home gets none, and is told that only the profile's groups are covered.
The story under "What nobody can know" is **open**, for [K1291's reason](K1291-a-join-that-the-home-missed.md#why-it-stays). Its expected failure is `a_move_that_nobody_was_told_of_hides_no_group`.

**Tests.** `a_home_that_only_a_silent_roster_named_holds_up_the_next_replacement`, which was the expected failure. `a_roster_that_took_the_key_unread_…` and its like in `recovery.test.ts` were seen to fail.
`a_group_that_answers_only_the_announcement_may_have_had_that_key` ended by demanding success after such a roster had lost its home. It now demands the doubt, the stolen key's refusal, and success on the user's word.

## The new home tells it

With key logs a move from a silent home took `--anyway`, and the bug then stood until a `key sync` (K1772). All attempts had the *device* repeat the news, and the device is what gets stolen.

A deposit now names the untold homes. The new home calls each every second, and after 30 days every minute. Both then keep the later parts of the head. So a replacement that the former home took first reaches the new one too.
A home that has just started answers no recall for 3.5 s, by when each such call has come.

| Option, weighed on paper | Why not |
|---|---|
| Drop `--anyway` | Nobody could leave a dead home. |
| The join's proof names both homes, and authorities follow both | Every authority of that user would call a dead home for good. |

**What no design closes.** The two homes cannot talk, or have been able to for under 3.5 s with no restart. Or the move was to no home. All whom the other device can ask then hold what they would had nobody moved. In the first two cases the key arrives by itself once they talk.

**Tests.** `a_move_that_nobody_was_told_of_hides_no_group`, which was the expected failure, and `a_home_tells_a_former_one_of_a_move_that_it_was_down_for`.
