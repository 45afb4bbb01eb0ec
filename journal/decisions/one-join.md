# One join in 10 ms and 8 KiB

**Problem.** Nothing timed a lone join, so we wrote `guildhall-lab calls`. In the large group a join took
9.2 ms in a warm process, and 11,670 bytes besides its slots (12,429 with TLS): chain 1,071, statement 358,
settings 2,575, membership 1,573, seals 2,820, heads and page openings 3,265.

## Bytes

| Design | Bytes | How we know | |
|---|---|---|---|
| As it was | 11,670 | measured | |
| A tag on each hash, and one byte for a repeated or zero one | 10,434 | counted on 41 captured frames | no |
| Deflate on all but the slots | 9,467 | run on the same frames | no |
| The head comes from the first screen | about 9,810 | its row fell by 1,859 | yes |
| And no circle's seal for a reader who holds none of its heads | 7,959 | measured | yes |

Most of the bytes are hashes that occur once, so neither kind of compression comes near, and both add work.

A first screen ends with the head. Linking it yields the head's header, peaks and roots, and the signed id
vouches for them as before. The server now builds less, and the reader hashes less.

That was not enough. By arithmetic, everything else that loses nothing (a seal as a bare path, a leaner chain,
proofs without tags) would leave about 8.3 KB. So we asked what each part proves. The verifier has to accept a
circle with no seal, since it may be younger than the handoff. An authority that rewrote a circle could say
just that, so the seal stopped no lie told to a newcomer. It matters to a reader with an older head, as
evidence, and such a reader still gets it.

**The price.** An application that knows from elsewhere that a circle is older could insist on its seal at the
join. It must now take a second snapshot for that, as the demo does. Until then, `settings.seal` of a circle is
only the authority's word.

With TLS the join is still about 490 bytes over. Settings are a third of what is left, and are the scenario's.

## Time

**Wrong guess:** that a new client in a warm process shares no work. `guildhall join` took 45 to 75 ms, and a
profile showed Keccak, which Guildhall does not use. AWS-LC gathers CPU jitter before its first random byte.
Its build switch for using the system's source is now set in `.cargo/config.toml`. Supplying our own key
exchange to rustls would also reach programs that only depend on the library, but is cryptographic code to keep,
and was not built. The benchmark now makes each join in a new process.

## Encoding shared parts once

Built as a trial: each version of a stream kept its encoded head, settings, seal and screen, and a snapshot was
those bytes around the reader's own proof. Four seconds of `stampede-direct.toml` with current invites and no
handoff, at 2,500 joins a second, alternately:

| | Building and encoding, median µs on each replica | Authority's CPU a join, µs | Join p99, ms |
|---|---|---|---|
| As it is | 117, 124, 130; 100, 120, 142; 106, 117, 118 | 2,063, 2,028, 1,984 | 15.5, 17.0, 14.3 |
| Shared | 125, 127, 91; 118, 110, 133; 127, 125, 105 | 2,001, 2,096, 2,063 | 15.0, 15.3, 14.4 |

No gain, so it was taken out. Only 13% of streams found their bytes ready, because every join moves the heads
that it is about to read. Encoding is 37 to 54 µs, or 2% of a join, which is the most that it could ever save.
Larger batches at higher rates would share more. That was not measured.
