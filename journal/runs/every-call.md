# Timing every call, and three faults

## The gaps

`guildhall-lab calls` on the large group, in ms. Old is `5ded563` and new is `86781cc`, run alternately with a
new seed each time. The server changed between them in other ways too, which is why handoffs got faster.

| Call | Old | New | Cause and change |
|---|---|---|---|
| TypeScript, 5,000 commits | 7,339, 7,344, 9,104 | 1,307, 1,226, 1,347 | Signatures in JavaScript. Node's own now go first. |
| TypeScript join | 400, 247, 265 | 96, 82, 125 | The same |
| TypeScript resume | 632, 387, 418 | 103, 80, 133 | The same |
| TypeScript send | 109, 89, 89 | 59, 50, 45 | The same |
| TypeScript roster | 1,980, 1,820, 1,948 | 1,895, 1,442, 1,725 | Node's SHA-256 barely helped. Not profiled. |
| `send` | 57, 49, 62 | 15, 14, 15 | [CPU jitter](../decisions/one-join.md#time), and 32 threads started for one request |
| `join` | 69, 53, 60 | 17, 13, 19 | The same |
| `tail --resume` | 59, 66, 51 | 18, 13, 18 | The same |
| Library roster | 311, 350, 331 | 32, 36, 32 | Pages in turn, and a whole path hashed for each row |
| `roster` | 695, 624, 580 | 129, 129, 161 | That, and a write for each line |
| Library history | 3,291, 3,131, 3,274 | 249, 232, 238 | One core. `export` is the command's parallel reader, moved into the library. |
| `history` | 671, 783, 731 | 377, 404, 414 | JSON made on one thread, and 8 parts at a time, now 16 |
| Library audit | 954, 997, 1,113 | 355, 334, 418 | See below |
| `audit` | 1,091, 1,060, 1,462 | 469, 497, 532 | The same |
| Library join | 9.4, 8.8, 10.2 | 8.8, 8.2, 8.3 | Old in a warm process, new in a new one |
| Library send | 6.8, 7.3, 8.2 | 6.9, 6.9, 6.3 | No change was aimed at it |
| Library send, connected | 4.0, 3.5, 3.8 | 4.2, 3.7, 3.3 | Nor at this |
| Library resume | 6.8, 8.0, 7.1 | 5.9, 6.7, 6.1 | Nor at this |
| Library handoff | 2,630, 2,981, 2,501 | 1,808, 1,557, 1,759 | Nor at this |

**Roster.** Hashed keys are spread evenly and the count of members is proven, so the ranges of all pages can be
guessed and asked for at once. Each task builds its own subtree, and subtrees of different ranges merge along one path.

**Audit.** We expected signatures to be the limit. The profile showed the one ordered task busy throughout,
folding 60,000 joins one by one. It need not judge them: the parallel replays do. It now only applies their
effects, a run of new members at a time, and goes on if the roots are the signed ones.

**TypeScript.** WebCrypto would serve browsers too, but makes the whole verifier asynchronous. Browsers are as
slow as before. Node's yes is taken only after the check for keys of small order, and its no is never final.

**A mistake in the benchmark.** It first ran the resumes before the reads, so the history of "100 commits" had
grown to 4,400. Reads now come first.

## Bounding a snapshot

Two things had no joint limit: 2,048 streams with up to 10 KB of settings each, and a page of at least one slot
of up to 32 KiB for each.

- Pages may now be absent once 2 MiB are there, by a rule that the reader checks. Refusing such requests instead
  would have left each client to guess how many to ask for.
- For streams, we first meant to list those that the request names. But a home asks for a user's streams with no
  such request, and renews the tail when it hears of one that the snapshot lacks. So the choice depends on state alone.
- Leaving out the latest would let large circles hide every later one. Leaving out the heaviest would let many
  light circles hide a busy one. So circles with large settings go first, and within each kind the latest.
- Sending streams without their settings would lose none, but a snapshot would no longer be whole.

## A stopped group

The answer is an unsigned `Problem`. A signed refusal is final, and here the client should first ask other
sources, since a restored server may have forgotten a handoff. A home that invents it is gone around. There is no
way to go on from the restored data: a new tenure would seal positions that members hold with other ids.

## Builds without the checkout's flags

`cargo install --git`, and any project that depends on the crates, built AWS-LC with its CPU jitter source. No dependency can turn that off. So nothing
on the way of a command asks AWS-LC for a random byte any more: the system gives them, also for the secret of TLS's key exchange.

| Built with jitter, on a busy machine, in turn; ms | Before | After |
|---|---|---|
| `send` | 63, 68, 50 | 22, 20, 23 |
| `join` | 78, 66, 46 | 22, 25, 22 |

The AVX-512 code for batches of signatures still needs its flag, since curve25519-dalek has no Cargo feature for it.
