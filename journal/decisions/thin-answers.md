# Thin answers, and fewer bytes on a trunk

**Problem.** With packets of 1,500 bytes and some loss, one connection carries about 0.7 MB/s and one machine about 500 Mbit/s. In
`avalanche.toml` each join brought its home 27 kB, nearly all of it slots that the same trunk carried anyway, and each of the
authority's replicas sent 500 to 700 Mbit/s.

## What each change gains

`cargo test -p guildhall-server --test server bytes_on_a_trunk -- --ignored --nocapture` plays a model of that rush on simulated
time: real servers and clients, 625 joins and 2,000 messages a second, the largest of 400 homes and twelve median ones, 80 ms away. It has
no loss and no returning members, and 64 application keys in every stream. Each row is one run, with the later parts switched off by a patch that was not kept.

| Mean bytes of a join's answer | Largest home, 527 joins | Median home, 90 joins |
|---|---|---|
| Whole | 32,953 | 31,309 |
| Without the slots that the home had received when it asked | 24,102 | 29,253 |
| Also without those that were on their way | 13,377 | 19,253 |
| Also without the settings and the seal | 10,598 | 17,542 |
| Also with short numbers | **9,633** | **15,736** |
| Short numbers alone | 29,045 | 27,585 |

Two runs with other draws gave 9.6 kB again, and 16.9 and 18.1 at a median home. About half of a median home's answers fit TCP's first window of 14 kB,
where none did. The others carry the first screen of a circle that nobody at that home follows, about 10 kB of signatures, salts and text.

| Flushes, kB a second | Largest home | Median home |
|---|---|---|
| Slots of the group-wide stream, nearly all joins | 197 | 197 |
| Slots of circles | 608 | 92 |
| Ids, signatures, openings and grants | 144 | 14 |
| In all | 950 | 304 |
| With short numbers | **758** | **233** |

That is 20 and 23%, for about 120 ns a slot on each trunk (a busy machine). Of a join's 300 bytes, 208 are a key, a salt, two signatures and a root, so little more can go.

A member who came back after 15 s of the rush read 9,858 slots, about 2.3 MB. With the cache fed by batches, 13 kB crossed the trunk.

### On real processes

`avalanche.toml` on 90 machines, with 1,500-byte packets, CUBIC and 0.1% loss. Other changes landed between the runs too.

| Build | kB for each open at the largest home | Mean MB/s of the two authorities together | Tail lag p99, ms |
|---|---|---|---|
| Thin answers and short numbers | 15.0 | 196 | 5,070 |
| With the cache fed by batches, three runs | 14.6, 12.7, 13.6 | 149, 152, 152 | 251, 1,340, 222 |

**The target of 10 kB is missed there.** That figure also counts resumes, which bring up to 128 slots of each stream's gap, and answers that
are sent whole during a backlog. How much each adds was not measured. `long-haul.toml` gives 9.1 kB.

On one quiet machine, three alternate runs, with the home naming what it holds and with it naming nothing:

| | Thin | Whole |
|---|---|---|
| `long-haul.toml` at 400 joins a second, with no loss and no handoff: join p99, ms | 118, 121, 119 | 119, 119, 119 |
| The same: the authority's CPU for each join, ms | 7.0, 7.5, 6.8 | 7.1, 7.4, 6.8 |
| `ceiling.toml` at 4,000 joins a second: join p99, ms | **368, 448, 137** | 149, 75, 87 |
| The same: the authority's CPU for each join, ms | **1.38, 1.40, 1.34** | 1.28, 1.20, 1.23 |

So it costs about a tenth where every tail is closed at once and the stream gains several screens in a tick, and answers are still 19 kB there. The
cause was not found. One guess is the streams that opens start for nobody, but runs with those switched off, or limited to 16 unanswered
snapshots, were too noisy to tell. The other is packing and hashing answers that cannot be thinned.

### What an answer is made of

Mean bytes over real packets, with 40 homes, 80 joins a second and a group-wide stream as busy as Avalanche's, in one run. Its largest home follows few circles.

| | Group-wide slots | A circle's slots | Roster proofs | Settings | Openings and heads | Seals | Statement | All |
|---|---|---|---|---|---|---|---|---|
| A join at the largest home | 3,942 | 3,384 | 1,255 | 978 | 1,361 | 237 | 388 | 11,595 |
| A join at a quiet home | 4,937 | 3,990 | 1,287 | 1,303 | 1,397 | 317 | 393 | 13,672 |
| A resume at the largest | 10,476 | 8,287 | 2,368 | 1,898 | 3,717 | 1,372 | 599 | 28,765 |

The group-wide slots are the unsent rest of a tick, so they grow whenever flushes are late: to 6.7 kB on a busy machine. The upper nodes of that stream's roster proof change
with every join, so the home never has them. Sharing peaks with the home's tip would save about 450 bytes, by arithmetic.

| On 90 machines, at the largest home | A join, kB | A resume, kB |
|---|---|---|
| `lanternfall.toml` | 7.3 | 14.7 |
| `avalanche.toml`, large packets | **11.2** | 15.0 |
| `avalanche.toml`, ordinary network, with an authority's cores full | **13.7** | 17.5 |
| The same at `feba804`, with cores to spare | **11.6** | 15.4 |

**So the target of 10 kB is missed in Avalanche.**

| Design | Result |
|---|---|
| Name the settings of every joined circle, and wait for 1,024 slots on their way in place of 128 | Kept, and part of those figures. A join of 200 ms sees 128 go by, so answers had grown just when the link was full. |
| Flush the trunk for each join | In the model, 6.2 kB in place of 9.5 at the largest home, and 13.4 in place of 16.6 at a median one. Not kept. It saves 1% of an authority's bytes for 8% more flushes, which are what fills its cores, and wakes the largest home's tails three times as often. It would meet the target, and was not tried on many machines. |

### What they cost the authority

`ceiling.toml` at 1,200 joins a second on one machine of eight cores, three runs of each in turn. Three of the twelve were void, for want of cores.

| | CPU for each join, µs | MB/s sent |
|---|---|---|
| As it is | 2,046, 2,257, 2,215 | 39.9, 34.5, 34.8 |
| At most 16 early starts that no reader has followed | 2,146, 2,125, 2,113 | 34.7, 32.0, 33.5 |
| No early starts | 2,067, 1,967, 2,221 | 32.2, 34.4, 32.6 |
| Whole answers | 2,113, 2,026, 2,302 | 37.4, 37.7, 40.5 |

No row differs from another by more than its own runs do, so the tenth that was measured at 4,000 a second does not show here, and the bound was not kept.

## What was chosen

| Question | Options | Choice, and why |
|---|---|---|
| What may be left out? | What the home names. Also what the trunk's replica has sent since. Everything, by flushing the stream for each join. | The second. The first fails for the group-wide stream, which gains more than a screen in one round trip. The third was not built: it would spare the unsent rest of a tick, 4 to 5 kB by arithmetic, but wake the largest home's tails 70 times a second where it is 20. |
| And if the trunk has a backlog? | Wait anyway. Measure its lag with a clock. Count slots. | Count. If more than 1,024 slots of any wanted stream are on their way, the answer waits for none. It needs no clock, and it covers the burst after a switch, when the batches are in slow start. Not measured against the others. |
| Who fills in? | The user's replica, or the trunk's. | The trunk's. It follows all that its siblings do and has each batch first, and the home has one cache where it had three. |
| Can the home trust what an earlier tenure sent? | Drop it at the seal. Link it to the new tenure's heads. A digest of what is left out. | The digest. It costs one hash at each end, and covers a former authority, a rival branch and our own bugs alike. If it differs, the home asks again with nothing held. |
| How does an open subscribe its home? | For good, and the home undoes what it does not want. For a short way, and the home follows as before. | The second: at most 64 KiB of each stream, each batch checked against the roster. The first needs an order between an answer and a flush, which travel apart. The price is that about one round trip of a stream crosses twice, which did not show in the model's flushes. |
| Short numbers | For each batch, built once for all homes. For each trunk. | For each trunk: most batches of a circle have one or two slots. A value's place in the table follows from its bytes, so there is nothing to agree on and nothing to reset. |
| How long is a screen kept after its stream is left? | Not at all, or for 40 s like a page. | Not at all. Keeping it gained 4% at both homes. |
| How long is a followed stream kept? | 40 s, or while it is followed. | While it is followed with no gap and no purge of it. Those pieces share a lease, which each batch renews. A purge ends the lease, so nothing has to be searched for. |

The authority's end became one state machine, `TrunkEnd`, because an answer must read its cursors and add streams to it. Before, the trunk's
response owned that state, and was not run while the link was full.

## What went wrong

- **The bytes were somewhere else.** With thin answers and short numbers, a run on 90 machines still peaked at 68 to 103 MB/s for each
  replica, and had 15.0 kB for each open. The arithmetic had left out returning members, who had had no stored heads until the lab was mended. Each reads the whole
  group-wide stream since the run began: 23 a second at about 5.5 MB by the time of the switch, by the scenario's figures as much as all flushes together. Their homes had
  been sent all of it, and dropped it after 8 s.
- **Nothing outlasted a handoff, although the test said so.** Which replica had a trunk followed from both servers' keys, so two homes in three
  changed it at the switch and left their cache behind. The test's two keys happened to agree. It now tries four successors, and the replica follows from the
  home's key alone. The price is that one replica has all of a home's trunks.
- **And then only if that replica had tails of its own.** Its siblings leave their streams at the switch before they follow them again. It now holds every feed from the notice on.
- **An independent review found two leaks.** A former authority could hold back a thin answer that named a slot of the next tenure, and learn from the
  home's second request when that was written. And a batch that came twice put back into a screen the text that it purged. Both are mended, with tests.
- **Backfills were blamed for the slow seconds after a switch.** A profile showed signing at 1%, and the target's two cores 75% full in any case. Sharing backfills between homes was built and dropped.

## Left

- The joins that waited through a switch are committed together, so their screens of the group-wide stream are all new and are sent whole, to each.
- A join that goes to another of the authority's replicas is thinned only by what the home had received, and starts no stream.
- Pages do not give way to live traffic on a full link. See [shared pages](shared-pages.md).
- A home is sent every join even if all its tails are light.
