# What is left of 0.7.0

From the notes of those who wrote each part, who were models. [The known issues](../../docs/known-issues.md) list the bugs, and [the second reading](a-second-reading-of-jumps-feeds-and-the-door.md) the tests that are weaker than they were.

## Speed and size

- **[Opening night](opening-night.md#the-whole-again) collapses** (K2184), and that entry says what stands in the way. `full-house.toml` was not played on this code. A million tails ask 45,000 spot checks a second of their authority, which follows from the promises.
- [The compact roster](../decisions/a-compact-roster.md) meets its aims for memory, the start and the whole checkpoint. Applying a join (aim 40 µs) and importing a row cost what they did. The first needs tables that change in place, and the second replicas that share the check of roots. With recovery keys and no circles a row takes 111 bytes.
- [The log's pipeline](../decisions/the-logs-pipeline.md) is a shared beat and a thinner framing, on openraft. 2,000 commits a second take 1.03 to 1.14 cores, and three cores serve 2,400 to 2,550 joins a second, of 5,000. The live threads bind. The simulation never reaches the beat's rate.
- [Spare trunks](../decisions/spare-trunks.md) spread returns and pages over a home's replicas, but not joins, writes or checks.
- [A join](../decisions/a-join-on-a-phone.md) still sends 41 kB against a target of 25, which needs a change of hashed history. Its processor time at the home and in the client is about twice the targets. If a handoff's source and target are near each other, the notice is too short for far homes.
- A spot check takes the authority 21 to 24 µs against 20. The largest homes still get ids in a rush, and not [subtrees](../decisions/gathered-checks-and-subtrees.md).
- K2181: only a weaker promise removes the wait for a frozen hint or standby.
- [Many groups](../decisions/many-groups.md) take 22 kB each, where the target is 4, and a start takes five times too long. Both need groups that sleep in the store. Handoffs reach 421 a second of 500. No run had over 100,000 groups. One run of `growth/10` could not set up, which was not traced.
- K67's fix is [a patch](../decisions/agreed-heads.md) that no whole suite has run with.

## Who may sign, and copies

- **The recovery code grew by 46%,** where it was to shrink ([the lines](#lines-of-source)). `spare.rs` must stay to replay 0.6.0's logs. `later_purges.rs` alone keeps erasure prompt in a copy that stays, and `last_heads.rs` alone shows a rollback within a tick. A spare's replacement does not ask `fate`.
- K470's design is in its file. The search of leases has no doubted row, and no standby that has missed a handoff.
- A second reader upheld as limits: K60, K63's reader who skips, the rest of K1800, K6's lost commits and writes under way, and K1770 behind a cut. K1593, K6's snapshot of memory and the age of a hint's word (K61) are prices, and open. So is a server that is paused with its clocks, which the manual lists as a limit, and which has no test.
- K2354 has a fix of one line, which would fold deferred copies at each such start (K524). K2200 has no test in CI.
- Nothing but one server test asks that a jump has a cause.
- The simulation has no lie about leases, `Beat`, `Shortfall` or `Redeem`. Two of the six long searches of leases did not finish in 12 GB.
- `standby.toml` last missed four budgets. The holder of a pass cannot carry a parted handoff.

## Clients and keys

- The clients' code for losses did not shrink. Rust's signed `Header`, `Head` and rows keep indexes in plain `u64`, and so does `Audit.head.position`.
- K62: have the member's entry say that it came with a card. K66: the pushed MAC. K63: a tree of live entries. K2221: keep the held tree's peaks. None is begun, and none needs a break.
- The simulation and the judge do not know `Withdraw`. A member who has used all 1,024 kept refusals can still have an unanswered leave land after a join.
- The simulation has no lie or rule for `Joined`, `Moved`, `KeepKeys` or `Sums`. The judge does not know the allowances against seniors, the heir's wait, spent links, late joins or a lockdown of channels.
- A vault lists at most 1,023 groups. A log's untold joins are at most 65,536, are not counted against its memory, and do not follow a rescue. Their cost is not measured. The simulation has no lie for `Card`, and the bindings lack that call.

## Overload

[Crowds](../decisions/a-line-for-each-crowd.md#figures) and [a dead home](../decisions/a-dead-homes-crowd.md#figures) have the figures. These targets are missed:

- Goodput in a direct rush is 72% at three times capacity, and a quarter at seven.
- Other groups' p99 in a rush is 0.8 s, for 15 ms in calm. They share the live threads' one queue with it.
- A handoff in mid-rush takes 3.8 s.
- `crowded-home` misses its budgets (K2081). Of two scenarios by a newcomer, `extra/island` fails two gates (K2322), and `extra/ticket-drop` was void twice with every gate held.
- [Servers give way to the log](../decisions/giving-way-to-the-log.md), but users' dials and writes do not. `extra/swamped` went down in every run, all on a starved machine. After a word of overload a home takes up to 4 s to leave a silent replica.
- `extra/dead-home` holds every gate with 30,000 readers, in one run. 100,000 were not tried.
- The pages' window, full tails' rate limit, the link's hedges and the older back-offs remain beside [the budget of dials](../decisions/a-budget-of-dials.md#left). 1.5 dials a join is reached only with the authority's word. **Above 100,000 members two promises are weaker for it:** a cut-off or congested home's tails wait up to a minute, for 5 s, and a home that holds spot checks is left after 164 s, for 44.
- Only `Live` judges the simulation's false words of overload. The lab's figures for overload have no tests.

## Zones and upgrades

- Five of 10,000 new seeds fail: two by K2353, one by K2354, and two by a gap in the simulation's liars.
- A home's siblings and a front's list of replicas are read only at a start. A handoff's source waits for every replica of the target, where voters would do. `net` keeps places for two fellows, and `tail` for three replicas' trunks.
- A replica with a slow disk yields its callers after about 1.3 s, where a death costs 0.4. `extra/zones-slow-disk.toml` misses `recover_s`.
- Freeze 0.7.0's vectors, and have CI run `rolling` with `GUILDHALL_EARLIER` set to it. Until then the earlier build there is this one with a lower set of commands.
- No source yet names a later kind of content to a standby or a target.
- **Any change to how an existing command applies needs a `Rule`,** bookkeeping too. [The replay of 0.6.0](replaying-0.6.0.md) has the method that finds a slip, and three doubts.

## Channels, the front door and wake-ups

- `channels.toml` has held every gate and budget, in one run. With 1,000 channels a TypeScript tail took 13 s to come back after a rescue.
- A bot that follows an old channel late is given all that was said there since it joined. In Rust, `unfollow` forgets a channel's cursor, and in TypeScript it is kept.
- The simulation draws channels and the front door only under a focus.
- Someone who is timed out can come back under a new name. Dropping 16,384 timeouts holds the log for a tenth of a second.
- [Wake-ups](../decisions/wake-ups.md) were never sent to a vendor's service. One process watches for all sleepers, at a cost that is not measured. The page does not subscribe, and the judge knows none. Their library brings 61 crates, whose advisories are unchecked.

## The code and its tests

- [The layers](../decisions/layers-of-the-protocol.md) of `protocol` are held only between top-level modules, and only for imports. The files of `chain` call each other.
- The whole suite of the server takes 30 GB in one process. The outside check's `rescued-apps` does not know the outbox's limit of 256, and can fail on it.
- TypeScript tests of carried handoffs have failed now and then on a starved machine. K2190 is a likely cause, and no proven one.
- `growth::a_group_cannot_grow_past_…` takes a circle after its restart under other timings. A new circle is booked at 7.8 kB, and counts 10 to 11.
- [The check](the-check-of-0.7.0.md#changed-tests) lists the tests that are weaker than they were.
- A further reader found three more that are weaker:
  - `checks` retries any `tail` that exits 3 before its first line, and not only in a hold.
  - One of the router's stories counts a burst of sends as one.
  - The simulated owner risks a fork after any change of witness, which would hide a rescue that is wrongly refused.

## Lines of source

All lines under `src`, with comments and unit tests. Recovery is chosen by file names: all of `tenure`, and the files for leases, witnesses, reopening, losses, restarts, backups, standbys and the clients' records of losses.

| | `ed94e758` | `e3b16cd2` |
|---|---|---|
| Rust | 153,546 | 184,924 |
| Without the lab, the simulation and their helpers | 121,312 | 149,519 |
| The TypeScript client; the page | 17,275; 2,831 | 20,439; 3,465 |
| Recovery: servers; Rust client; TypeScript client | 5,111; 3,069; 2,176 | 9,302; 3,332; 2,449 |
