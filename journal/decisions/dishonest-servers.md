# Dishonest servers in the simulation

## The problem

Twenty thousand seeds had passed, and a review then found by reading that a former authority could go on
reading, that a home could put purged text back, and that a handoff's source could make a target's replicas
diverge. Every simulated server ran the honest code, so no seed could have found any of them.

## Choices

**Wrap the real server.** A liar written from scratch gets past no first check, and must follow every change
of the protocol. The wrapper stands at the server's `Net`, `Handler` and `Random`, and makes its lies from
true frames. It reads nothing of the server's memory, so it has only what a real one would have.

**One adversary.** All dishonest servers of a run share one memory, so what they tell each other needs no rule.

**Judge the first arrival.** A liar can send itself text by way of an honest home. So a secret is judged only
by the arrival that first brought it.

**One dupe.** What the current tenure signs, a client accepts, and every rule of the checker then breaks.
Excusing such answers inside the checker would have put an exception in each rule. Instead forks are signed
for one user, whose answers stay out of the record and meet a rule of their own. Everyone else gets only lies
that must be rejected, and is judged as before. The price: no seed shows what a fork does to a busy client.

**Liars never throw a group away.** A source that says "aborted" after a release strands its group, and may.
Such lies are filtered out, which keeps the rule that everything works in the end.

## What it found before the mends

The moves were written while the mends were, so the first sweeps met the faults themselves.

| Fault | Seeds |
|---|---|
| Purged text put back in a page | 5 of 120 |
| A join that was signed anew lands twice | 58 of 600 |
| A false slot in the overlap of a run is believed | 13 imports in 600 |
| A forged entry is imported | 8 imports in 600 |
| An honest target answers with the seal's header, after a failed import | 3 answers in 600 |
| A circle's creation, sent to a wrong stream first, is refused | 2 of 600 |

In one seed, a false overlap left a replica that could never be refilled.

## Wrong guesses

- **That disks which leave holes were enough.** With the log's fault planted, 200 seeds found nothing. A write
  and its sync are one job that takes no simulated time, so a power cut never fell between them. Now each disk
  takes a last write and fails the sync, and then the power goes. Seed 0 named the fault.
- **That a replayed `Open` would leak by itself.** The first seed to show it was 182. The open had to be sent
  shortly before a handoff, and the judge excused too much: it counted the last newcomer as the liar's user,
  wherever they lived. With a burst of opens when a handoff begins, and only true users counted, it was seed 4.
- **Two false alarms were the adversary's own.** It answered a true request as if it were its forged one, since a
  replay has the same nonce. And its own user, who joins and leaves, was missing among those it may read for.

Ordinary seeds named the planted faults at seeds 4 (replayed open), 55 (forged open), 4 (page), 0 (hole) and
151 (import), and the test's slowest search took 66 s on a busy machine. With each search focused on one action,
fault or lie, no search passed seed 19, and the slowest took 15 s.

## On trunks

Seven more moves came with trunks, and tails that are muted or slowed no longer end with the lies. 1,500 seeds found
nothing, so two mends were taken out by hand for under 150 seeds. With an authority that does not check a reader's home,
3 seeds leaked. With no spot checks, 14 or more left a tail behind.

A later sweep failed one seed with no liar in it. A home's `Unfollow` arrived a second time, after the `Follow` that
came next, and that stream stood still for all the home's readers. Each change is safe to repeat, but not late. A trunk's
changes now carry a rising number.

A run on real machines left some tails at the seal of a handoff, just before the load ended. The sweep wrote to every
stream before it looked at the tails, and had few tails at each home. It now looks first. A staged run with four tails at
each replica of one home showed the same in 9 of 200 seeds, once the passing over of an old tenure's batches between a home's
replicas was taken out again, and in none of 400 with it.

## A lie that nobody could catch

Two of 10,000 seeds failed with a member who believed a false refusal, or a snapshot with no stream. In both her home was the
former authority. It kept the new chain from her, and signed under the tenure that she took for the present one, with that
tenure's own key. No check of the answer can tell that from the truth, and only a second source corrects it later. The
independent check found the same case. The move was meant to show that a client which knows a later tenure refuses an earlier
one's word, so it now names the earlier tenure only to such a client. That narrows what the simulation tries.
