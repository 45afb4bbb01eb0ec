# Bugs found, and how

One line for each: the fault, then how it was found.

- A connection that reached the backlog before the server began to accept kept Nagle's delay for life, which added 40 ms to every commit. Found by the log's latency figures, and again in the demo's timings.
- A server that took no handoffs also refused to renew a tenure key of its own. Found by running the operator's procedure on the default config.
- A member who called the authority directly never refreshed its addresses while one replica answered, and was stranded once all three had moved. Found by the end-to-end test of changing addresses.
- Two starts within one second gave a server's card the same serial, so the second one's addresses could be ignored. Found by reading the code while mending the bug above.
- The Prometheus exporter pulled in a second version of the `metrics` crate, so `/metrics` was empty. Found by the operator port's test; `deny.toml` now forbids two versions.
- A replica whose disk was full still reported itself healthy, as long as it heard a leader. Found by the full-disk test.
- Resending an expired entry got its old receipt if its stream had been idle since, and `DeadlinePassed` if not, so a former member could watch a circle for activity. Found by reading the retry index for leaks; the retry test and the twin runs now cover it.
- A handoff's target filed the chain and held requests as soon as it accepted the offer, so a member who polled it could time the copy. Found by reading the target's side for leaks, and confirmed by a test.
- Anyone could copy a charter from a public chain and found empty groups with it without end, past the operator's list of owners. Found by reading `found` against the policy, and confirmed by a test.
- Entries that any fresh key had signed went through the log before they were refused, so a stranger could fill three disks' logs at line rate. Found while writing the flood tests.
- A circle handed in with a time ahead of its group's would have made the next removal or seal panic on every replica. Found by reading each `expect` in the machine against a dishonest source. Test: `a_circle_whose_time_is_ahead_of_its_group_takes_a_removal_and_a_seal`.
- Each key that ever asked for a group's notices left a row in memory while the group had any tail. Found by reading. Test: `homes_that_have_gone_do_not_pile_up_and_one_that_stays_is_still_told`.
- A member whom others had added to 1,600 circles, each with one large message, got a 54 MB snapshot on every resume and could not open a session. Found by multiplying the limits out, and confirmed by a test.
- A server at private addresses could not renew a tenure key, because it refused to call itself. Found by running the renewal test with private addresses refused, as they are by default off loopback.
- A member who named another home kept their open tail at the former one, which heard no more of their new circles, so the tail never showed those. Found by the simulation: a tail did not catch up after the faults had ended.
- A replica whose catch-up broke off kept the blocks that it had fetched until its next start, also when the group had been handed on meanwhile. Found by the simulation's search of every disk for text that should be gone.
- A replica that caught up across the end of an incoming handoff could fetch slots that a later purge had withheld, judge the copy incomplete when it replayed the ready step, and drop a group that its fellows governed. Found by reading the code, and minutes later by the simulation, as a replica that lacked its group.
- A piece of a handoff's copy that arrived a second time put its text in the target's log again, where it outlasted a purge until some other cause brought a checkpoint. A write or an import that reached the log after its tenure was erased did the same. Found by the simulation's search of the disks.
- Copies of one founding request that reached two replicas at once, as a client's hedge does, founded a group each. Found by reading the code, and by the simulation, where replicas governed three groups after two foundings.
- A new tail was sent a heartbeat from before it began, if its feed still held one, so an idle tail's frame count varied by two. Found by `twins.toml`.
- A former member who resent someone's recent entry got `Busy` when the circle was at its limit. Found by reading the admission check for leaks.
- An entry could be refused and then committed, when a hedged copy met a later state. Found by the lab's record in 2 of 8 seeds of `faults.toml`.
- A late copy of a handoff request began a new attempt after the owner had been told of the abort. Found in the simulation's traces.
- A home, and the members who went through one, never learned an authority's new addresses while an old one answered, and lost the group once all three had moved. Found by following the operator's guide as a new user.
- A home took an authority's replicas in turn, so a lookup and the join after it each opened a connection, at two extra round trips. Found by `lanternfall.toml` over a real 80 ms.
- The command line showed the removal of an application key as setting it. Found by following the manual as a new user.
- A member whom others had added to 2,000 circles with full settings got a snapshot of 20 MB, and a caller who wanted a page of each could make it 90 MB. Found by multiplying the limits out.
- A member of more than 512 streams whose home had just begun to follow the group had their tail renewed, because the home's list of their streams overflowed the tail's notices. Found by the test for the bug above.
- A group that was stopped after a restore answered `Unavailable`, so members were told to try later for ever. Found by following the operator's guide.
- A purge past the head was refused as "no such member, ban, invite or message". Found by following the manual as a new user.
- A replica that was being refilled waited 10 s for a source that had died, while the new leader could commit nothing without it. Found by reading, in the search for a long pause after a handoff. It now turns to the new leader after 1.5 s of silence. Test: `a_refill_outlives_its_source`.
- On a crowded machine a refill of a million commits took 49 s instead of 6, and a quorum can depend on it: its reads, its import and its checkpoint all ran at low priority. Found by running a refill beside spinning processes. Test: `priority_follows_the_job_and_not_whoever_asked_for_it` holds the pool that now does this work to the live priority.
- The lab's shared clock took a reading that was held up in one direction for proof that it was wrong, which made 14 ms of skew on one machine. Found by a run of 1,000 loopback hosts.
- A handoff's target stops importing at 8,192 unsaved blocks, which can be as little as 42 MB of log, but a checkpoint was due only after four times the last one's states. So with small slots and a roster of over about 12 MB, each could wait for the other until the handoff was aborted. Found by reading the two limits side by side. Test: `a_copy_that_waits_for_a_checkpoint_gets_one_however_large_the_states_are`.
- Two members could push another's oldest circle out of their snapshot, if it had over 2 KiB of settings, by adding them to 2,048 plain ones. Found by reading the order of a full snapshot against its comment. Test: `new_circles_do_not_push_out_an_old_one_with_large_settings`.
- A run on many machines that was stopped during a stuck final reading left no client's record. Found by a rehearsal on too few cores.
- A reader on a slow link asked for a page a second way after 5 s, and of other replicas during a stall, although it was coming. The copies shared the link and outlived the call, so each page came later than the last, and one took 44 s. Found by gate 11 in `faults.toml` with seed 3705, where a pager is also a slow client. `a_page_that_comes_slowly_is_asked_for_once` is the test. The first mend, to wait while parts arrive, passed that test and still failed the seed: a part is 64 KiB, and a stall can come before the first. With 40 slow pagers (`scenarios/extra/slow-pagers.toml`), 30 missed their deadline after that mend, 11 with longer waits, and none once a reply's head counted and a user waited 5 s for it. The price is that a frozen replica delays a page by 5 s, not 1. The TypeScript client had the same fault.
- A handoff's target took a copy with strangers in its circles, who could then read and write there without being in the group. It also took a roster whose owner was not the chain's, a seal that named another server, and any commits between the ready heads and the seals. Found by listing what the sequencer keeps true and no fold sees. Tests: `a_copy_is_ready_only_if_its_streams_agree_with_each_other_and_with_the_chain` and the two after it.
- `/health` answered 200 as soon as a restarted replica held its log and heard a leader, while requests still waited for the log to be applied. So a rolling restart could move on too early. Test: `a_replica_says_that_it_serves_only_once_it_has_applied_its_log`.
- One burst of forged opens could fill a crowded group's line, so that joiners were put up to 30 s back after the burst had ended. Checking signatures first would not have helped, since keys cost nothing. A place over 2 s away now needs a live invite or a member's signature. Test: `strangers_and_forgers_cannot_push_a_joiner_or_a_member_far_down_the_line`.
- Only the limit on open calls bounded the pieces that a handoff's source had waiting at its target, and the large snapshots that a member left unread. Tests: `a_source_may_have_only_so_many_pieces_of_a_copy_under_way` and `large_snapshots_that_nobody_reads_are_capped_and_hold_up_no_small_one`.
- `guildhall evidence check` read only a profile's JSON, so it could not check the proof that the TypeScript client makes. Found by running the manual's commands on the vectors. Test: `evidence_in_the_protocols_encoding_is_judged_as_the_vectors_say`.
