# What is left of 0.7.0

From the notes of those who wrote each part, who were models. [The known issues](../../docs/known-issues.md) list the bugs, and [the second reading](a-second-reading-of-jumps-feeds-and-the-door.md) the tests that are weaker than they were.

## Speed and size

- **[Opening night](opening-night.md) collapses** (K2184), and that entry says what stands in the way. `opening-night-small.toml` and `full-house.toml` were not played on this code.
- [The compact roster](../decisions/a-compact-roster.md) meets its aims for memory, the start and the whole checkpoint. Applying a join (aim 40 µs) and importing a row cost what they did. The first needs tables that change in place, and the second replicas that share the check of roots. With recovery keys and no circles a row takes 111 bytes.
- [The log's pipeline](../decisions/the-logs-pipeline.md) is a shared beat and a thinner framing, on openraft. 2,000 commits a second take 1.03 to 1.14 cores, and three cores serve 2,400 to 2,550 joins a second, of 5,000. The live threads bind. The simulation never reaches the beat's rate.
- [Spare trunks](../decisions/spare-trunks.md) spread returns and pages over a home's replicas, but not joins, writes or checks.
- [A join](../decisions/a-join-on-a-phone.md) still sends 41 kB against a target of 25, which needs a change of hashed history. Its processor time at the home and in the client is about twice the targets. If a handoff's source and target are near each other, the notice is too short for far homes.
- A spot check takes the authority 21 to 24 µs against 20. The largest homes still get ids in a rush, and not [subtrees](../decisions/gathered-checks-and-subtrees.md).
- K2181: only a weaker promise removes the wait for a frozen hint.
- [Many groups](../decisions/many-groups.md) take 22 kB each, where the target is 4, and a start takes five times too long. Both need groups that sleep in the store. Handoffs reach 421 a second of 500. No run had over 100,000 groups. One run of `growth/10` could not set up, which was not traced.
- [Agreed heads](../decisions/agreed-heads.md), K67's fix, stay out for their cost. The three failures that were laid to them had other causes.

## Who may sign, and copies

- **The recovery code has not shrunk.** `spare.rs` must stay to replay 0.6.0's logs. `later_purges.rs` alone keeps erasure prompt in a copy that stays, and `last_heads.rs` alone shows a rollback within a tick. A spare's replacement does not ask `fate`.
- K470's design is in its file. The search of leases has no doubted row, and no standby that has missed a handoff.
- A second reader upheld the arguments that K60 and the rests of K1800 and K1593 have no fix. Parts of K6's and K1770's are prices, and no limits. Those for the rests of K114, K206 and K1222 were not examined in depth.
- Nothing but one server test asks that a jump has a cause.
- The simulation has no lie about leases, `Beat`, `Shortfall` or `Redeem`. Two of the six long searches of leases did not finish in 12 GB.
- `standby.toml` last missed four budgets. The holder of a pass cannot carry a parted handoff.

## Clients and keys

- The clients' code for losses did not shrink. Rust's signed `Header`, `Head` and rows keep indexes in plain `u64`, and so does `Audit.head.position`.
- K62: have the member's entry say that it came with a card. K797: one mark for each refused author. K66: the pushed MAC.
- The simulation has no lie or rule for `Joined`, `Moved`, `KeepKeys` or `Sums`. The judge does not know the allowances against seniors, the heir's wait, spent links, late joins or a lockdown of channels. The page has no button for a lockdown.
- A vault lists at most 1,023 groups. A log's untold joins are at most 65,536, are not counted against its memory, and do not follow a rescue. Their cost is not measured. The simulation has no lie for `Card`, and the bindings lack that call.

## Overload

[Crowds](../decisions/a-line-for-each-crowd.md#figures) and [a dead home](../decisions/a-dead-homes-crowd.md#figures) have the figures. These targets are missed:

- Goodput in a direct rush is 72% at three times capacity, and a quarter at seven.
- Other groups' p99 in a rush is 0.8 s, for 15 ms in calm. They share the live threads' one queue with it.
- A handoff in mid-rush takes 3.8 s.
- `crowded-home` has 358 ms around the switch, for 300, and 1,130 in calm (K2081). `full-house-small` is void on one machine.
- `extra/dead-home` holds every gate with 30,000 readers, in one run. 100,000 were not tried.
- The pages' window, full tails' rate limit and the link's hedges remain. The budget of retries covers only direct calls that were turned away.
- Only `Live` judges the simulation's false words of overload. The lab's figures for overload have no tests.

## Zones and upgrades

- 10,000 seeds were not run.
- A home's siblings and a front's list of replicas are read only at a start. A handoff's source waits for every replica of the target, where voters would do. `net` keeps places for two fellows, and `tail` for three replicas' trunks.
- A replica with a slow disk yields its callers after about 1.3 s, where a death costs 0.4. `extra/zones-slow-disk.toml` misses `recover_s`.
- Once 0.7.0 is released, freeze its vectors, and have CI run `rolling` with `GUILDHALL_EARLIER` set to it. Until then the earlier build there is this one with a lower set of commands.
- No source yet names a later kind of content to a standby or a target. `status` does not show which set of commands is on.
- **Any change to how an existing command applies needs a `Rule`,** bookkeeping too. [The replay of 0.6.0](replaying-0.6.0.md) has the method that finds a slip, and three doubts.

## Channels, the front door and wake-ups

- `channels.toml` has held every gate and budget, in one run. With 1,000 channels a TypeScript tail took 13 s to come back after a rescue.
- [A newcomer's trials](a-newcomers-trials.md) left these. A bot can miss commands in a channel that it has just begun to follow. The page shows a newcomer no key, so a pass cannot gate a first join there. `retract GROUP --all` leaves the channels.
- The simulation draws channels and the front door only under a focus.
- Someone who is timed out can come back under a new name. Dropping 16,384 timeouts holds the log for a tenth of a second.
- [Wake-ups](../decisions/wake-ups.md) were never sent to a vendor's service. One process watches for all sleepers, at a cost that is not measured. The page does not subscribe, and the judge knows none. Their library brings 61 crates, whose advisories are unchecked.

## The code and its tests

- 54 of `protocol`'s modules import each other in one circle. The TypeScript client has circles among its imports of types. The versions of the crates and packages still say 0.6.0.
- The whole suite of the server takes 30 GB in one process. The outside check's `siege` fails with seed 42, on two gaps in its model and perhaps K2149.
- Three TypeScript tests of carried handoffs once failed on a starved machine. K2190 is a likely cause, and no proven one.
- `growth::a_group_cannot_grow_past_…` takes a circle after its restart under other timings. A new circle is booked at 7.8 kB, and counts 10 to 11.
- **Weaker than they were:** `promises::thousands_of_circles` waits for available logs, and not for fit replicas. `recovery::a_replica_that_falls_seconds_behind_…` no longer shows that lag alone clears `serving`. Two of `net`'s tests of failures no longer cover HTTP/2. The simulation's limit of 180 s leaves out the wait for a processor.
- **No second reader** has seen the changes to `caused_commits`, `wake_ups`, `held_heads`, the wait in `growth`, the router's stories, the maps' property tests, or `checks`.
