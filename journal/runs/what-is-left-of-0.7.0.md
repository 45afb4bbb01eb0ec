# What is left of 0.7.0

From the notes of those who wrote each part, who were models. [The last break](../decisions/the-last-break.md) lists what the formats still lack, and [the known issues](../../docs/known-issues.md) the bugs.

## Who may sign, and copies

- **Jumps** are [designed](../decisions/jumps.md) and not built: about 110 places in both languages. They close K6, K1320, K721 and K321. `Jump` must also go into `belongs_in_channel`. `last_heads.rs` can then go.
- **The recovery code has grown.** Ticks, lineage and ancestry's runs all remain. `losses/grounds.rs` and `orders.rs` are not pure. Live promises and spares do not ask `tenure::fate`.
- **Feeds by the pair of servers** (K1590). One task for each log and standby, driven by the difference of views, and one beat each 10 s. The standby stores a row for the session and a mark for each resting group, and a new session joins all by their heads' digests. The lag must go by the same beats for resting and busy groups, or it shows circles.
- K1452: a halt that `Learn` sets, on which any leader holds all logs. K114 and K206: the witness's ticks show a live run. K1332: the rescue says whether a witness agrees with the log's time. K1104 and K1622: let a reopening take what it lacks from the standby.
- `group reopen --server` at a handoff's target is not fenced. A rescue that is signed ahead lapses at the owner's next record. The simulation has no lying standby or witness.
- A mass rescue saved 7,997 of 8,000 groups in 22 s, in a debug build. The other three were not traced, and 20,000 were not tried.
- `standby.toml` holds its gates and misses four budgets. `handoff_done_s` is 12.5 against 2, since it counts rescues, which wait out the lease.

## Clients and keys

- The clients' code for losses did not shrink: +1,641 and −1,453 lines. Dropping `asksBeforeRepeating = false` and the trails' dates would shrink it.
- Rust's signed `Header`, `Head` and rows keep indexes in plain `u64`, at about 250 places in servers. What `overflow-checks` costs is not measured.
- A bound id costs a join one more signature and a multiplication, which is not measured, and the lab's users have plain keys. A home's first direct join at a server went from 240 to 320 ms of simulated time.
- A home keeps a user's head after `unregister`. A vault lists at most 1,023 groups. The argument that aliases do not close K151 has no second reader.
- K67: publish a view only once a peer's digest matches, and serve refills from the applied state. K62: count only a signed card. K63: save `Hindsight::deposed` in the group's state.
- The heir's wait and tokens do not ask `due`. The judge does not know that wait, spent links, late joins or a lockdown of channels. The page has no button for a lockdown.

## Overload

[Its entry](../decisions/a-rush-never-collapses.md) has the figures. A rush in one group still starves the others, and a direct rush still loses goodput.

- The first passed once with 512 fixed places and no `net/src/lobby.rs`. So run both cases with the lobby off, and then with `authority/src/concurrency.rs` off.
- Not measured: `full-house-small`, a leader's death, the time to calm, and a dead home's readers. `flow/src/link_rate.rs` might throttle a home whose readers are all jittery phones.
- The pages' window, full tails' rate limit and the link's hedges remain. The budget of retries covers only direct calls that were turned away.
- The simulation has no lie or rule for `Overloaded` and `Congested`, and TypeScript has only vectors for them. The lab's new figures have no tests.
- The wire may still want a user's claim in the TLS name, so that members and orders pass a line of joiners, and a count of changes of name for K1090.

## Zones

- 10,000 seeds were not run, and `checks/` knows no membership.
- A home's siblings and a front's list of replicas are read only at a start. A handoff's source waits for every replica of the target, and `inquire` asks every fellow, where voters would do.
- `net` keeps places for two fellows, and `tail` for three replicas' trunks. `status` says "two disks are empty" whatever the count.
- A member with a lower set of commands is not yet refused after a switch.
- Membership touches a write's path in three places: `raft/network.rs`, `follower_commit.rs` and `Replica::commit`.

## Channels and the front door

- `channels.toml` has run only in miniature. An import folds the group-wide stream and all channels on the leader alone, so `handoff_done_s` is a likely miss.
- Untested: a source that omits a listed channel, and fronts with channels. The simulation draws channels only with `--focus Channels`, which has no losses.
- TypeScript follows all channels in the session's mode. No event tells that the list has changed.
- Previews, passes, timeouts, lasting links and wake-ups are not built.

## Tests that rest on their seeds

`standby_clocks::the_lag_counts_the_time_that_a_cut_was_on_its_way` fails for 2 of 12 seeds of the world. `losses::an_owners_record_beats_a_weak_reopening_…` failed once when a draw moved.
The simulation's outboxes once did not end, with seed 2 at `0d3cf5e7`. None of the three is traced. The whole suite of the server takes 30 GB in one process.
