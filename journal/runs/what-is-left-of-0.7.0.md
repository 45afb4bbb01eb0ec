# What is left of 0.7.0

From the notes of those who wrote each part, who were models. [The known issues](../../docs/known-issues.md) list the bugs, and [the second reading](a-second-reading-of-jumps-feeds-and-the-door.md) the tests that are weaker than they were.

## Speed and size

Nothing of the compact roster, the log's pipeline or applying in place is built, since bugs that lose data were still open. A new table for the roster can come after [the break](../decisions/the-last-break.md).

- `opening-night.toml` has not been played. [Its layout](../decisions/a-lab-for-opening-night.md) takes 195 machines. The large group was built only at half size, and a whole run tried at a hundredth of the traffic.
- The lab's final reading of 20,000 groups in one process was slow, and was not traced. While the provider is dark its users go direct, which at full size would pass 20,000 open files.
- Not measured: overflow checks, a bound id's join, and telling a home of a join. [Against 0.6.0](0.7.0-against-0.6.0.md) the tails lag, and processor time is up.
- [Agreed heads](../decisions/agreed-heads.md), K67's fix, is withdrawn until two failures are traced.

## Who may sign, and copies

- **The recovery code has not shrunk.** Going on from a copy is one pure machine, beside those of leases, runs and fates, and the four are searched apart. [Its entry](../decisions/one-way-to-go-on.md) says why ticks, lineage and ancestry's runs stay. `spare.rs`, `later_purges.rs` and `last_heads.rs` remain too, and a spare's replacement does not ask `fate`.
- K1800: jump unless the replicas that neither ran on nor stopped cleanly are too few for a quorum. K206: ask a witness twice, 14 s apart, and refuse if its newest tick advances. K470's design is in its file.
- Nothing but one server test asks that a jump has a cause. A circle that is made again by the same entry after a rollback gets no jump.
- The simulation has no lie about leases, `Beat`, `Shortfall` or `Redeem`. Two of the six long searches of leases did not finish in 12 GB.
- `standby.toml` last missed four budgets. The holder of a pass cannot carry a parted handoff.

## Clients and keys

- The clients' code for losses did not shrink. Rust's signed `Header`, `Head` and rows keep indexes in plain `u64`, and so does `Audit.head.position`.
- K1564: keep untold joins in the log. K62: have the member's entry say that it came with a card. K797: one mark for each refused author. K66: the pushed MAC.
- The simulation has no lie or rule for `Joined`, `Moved`, `KeepKeys` or `Sums`. The judge does not know the allowances against seniors, the heir's wait, spent links, late joins or a lockdown of channels. The page has no button for a lockdown.
- A vault lists at most 1,023 groups. K1941's fix in TypeScript has no test.

## Overload

[Its entry](../decisions/a-line-for-each-crowd.md#figures) has the figures. Dials up to three times capacity, the time to calm and a leader's death met their targets, the last two in one run.

- Missed: goodput in a direct rush, other groups' latency, a handoff in mid-rush, and `crowded-home`. `full-house-small` is void on one machine. A dead home's 30,000 readers failed `everyone_in`, which was not traced.
- The pages' window, full tails' rate limit and the link's hedges remain. The budget of retries covers only direct calls that were turned away.
- Only `Live` judges the simulation's false words of overload. The lab's figures for overload have no tests.

## Zones and upgrades

- 10,000 seeds were not run. Two learners made returns slower. A guess: a home sends a group's requests to one replica, chosen by a hash, so more replicas spread the largest homes no better.
- A home's siblings and a front's list of replicas are read only at a start. A handoff's source waits for every replica of the target, where voters would do. `net` keeps places for two fellows, and `tail` for three replicas' trunks.
- A replica with a slow disk yields its callers only after 4 s.
- Once 0.7.0 is released, freeze its vectors, and have CI run `rolling` with `GUILDHALL_EARLIER` set to it. Until then the earlier build there is this one with a lower set of commands.
- No source yet names a later kind of content to a standby or a target. `status` does not show which set of commands is on.
- **Any change to how an existing command applies needs a `Rule`,** bookkeeping too. [The replay of 0.6.0](replaying-0.6.0.md) has the method that finds a slip, and three doubts.

## Channels, the front door and wake-ups

- `channels.toml` has run only in miniature. An import folds all channels on the leader alone, so `handoff_done_s` is a likely miss. Nobody has built a community from the manual alone.
- The simulation draws channels and the front door only under a focus.
- Someone who is timed out can come back under a new name. A moderator can fill the list of timeouts with made-up keys, and dropping 16,384 holds the log for a tenth of a second.
- [Wake-ups](../decisions/wake-ups.md) were never sent to a vendor's service. One process watches for all sleepers, at a cost that is not measured. The page does not subscribe, and the judge knows none. A user with waiting offers can be woken in vain, or miss a further one. Their library brings 61 crates, whose advisories are unchecked.

## The code and its tests

- 54 of `protocol`'s modules import each other in one circle. The TypeScript client has circles among its imports of types. The versions of the crates and packages still say 0.6.0.
- `losses::an_owners_record_beats_a_weak_reopening_…` once failed when a draw moved, and the simulation's outboxes once did not end. Neither is traced. The whole suite of the server takes 30 GB in one process.
