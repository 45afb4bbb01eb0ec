# A check from outside

The tests, the simulation and the lab were all written with the server's code in view, so they could
share its mistakes. `checks/` was written from the manual and the TypeScript client's interface,
without reading the Rust. The guides were followed word for word in the same way.

## How it judges

The owner reads every stream at the end, and a fold written from the protocol's table gives the state
at each position. A commit cannot be older than its first submission, or newer than its first sighting
by any client. That bounds the states that each request can have met, and every answer or refusal must
fit one of them.

What a client hands over is not enough, because it works around a false or stale answer in silence. So:

- every message carries a unique mark, which is sought in each response's raw bytes and on every disk;
- every failed verification is noted, even if another route then succeeds;
- three readers each ask one replica only.

Each of the 22 rules is also run on a doctored copy of the record, and must fail there.

## Figures

Six runs (seeds 2 to 7, 60 to 180 s of faults each) on four cores of a busy machine, over three
builds. They had 260 completed handoffs, 84 kills or pauses of the home, and 396 faults of an
authority, 130 of them while a handoff was ordered and not yet answered:

| Fault | Times |
|---|---|
| One replica killed; drained; paused | 43; 42; 42 |
| One replica wiped; rolled back; a file cut off or a bit flipped | 44; 40; 41 |
| One wiped, while one is behind and the only other copy is paused | 40 |
| All three killed; paused | 68; 36 |

| Promise | Cases | Broken |
|---|---|---|
| Saved: receipts, repeats, refusals | 61,685 | 0 |
| Whole: folds, heads, pages, tails, withheld slots, retention | 362,100 | 0 |
| Private: floors, raw bytes, hidden and absent circles | 276,729 | 0 |
| Erasure: responses and disks | 128,476 | 0 |
| One history | 240,486 | 0 |

No answer failed verification, no process crashed, and every audit passed.

## What it found

- A home, and the members who used one, kept an authority's old addresses, and lost the group when the
  third replica had moved. The guide said otherwise. It is mended, and the same steps now pass.
- More than ten requests at once made the TypeScript client print Node's warning of a leak. Mended.
- Five commands in the guides failed as written: `server show` without `--config`, `key show` before
  there is a key, `unban` by name, `--keys-open` without a value, and completions into a missing directory.

## Wrong guesses

- The first run reported 1,227 live messages missing from disk. The checker had taken their padding
  for part of the mark.
- Strikes at a random moment mostly missed handoffs, which take tens of milliseconds, and none was ever
  abandoned. Now most strikes wait until `/status` shows the handoff, and some outlast its limits.
- Three handoffs were abandoned in one run, and only two left a notice. A trial by hand showed that one
  which ends at the offer leaves none. That fits the promise, which is about copies.

## What it does not cover

Partitions, full disks, wrong clocks, lost unsynced writes, overload, and lying servers. It looks for
hidden circles' text and ids, and not for counters or timing. Disks are searched once, 52 s after the
load ends, so the 35 s bound is checked only loosely. Histories are a few thousand commits long. The
systemd steps and the Rust library's example were not run.
