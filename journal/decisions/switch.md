# The switch

**Problem.** Writes stopped for [268 ms](trunks.md#where-the-switchs-time-goes), of which 130 were local work, and the joins that piled up
meanwhile set the p99. The copy stood still during the notice, so everything written in it crossed at the freeze, in slow start.

## The local work

From the product's own trace, in `long-haul.toml` with 251 streams, 80 ms and 0.1% loss. The first column is from 90 machines with two cores for
each replica, and so is the second. The third is three runs on one quiet machine.

| ms | Before | After | On one machine |
|---|---|---|---|
| Commit the freeze | 10 | 22 | 2 to 5 |
| Send the remainder, and hear that the target is ready | 115 | 90 | 110 to 121 |
| Commit the release | 18 | 18 | 13 to 14 |
| Send the seals, check and import them | 125 | 103 | 60 to 63 |
| Of which checking; the log and the import | 40; 37 | not noted; 31 | 5 to 6; 10 to 11 |
| In all | 268 | 233 | 185 to 199 |

The first column had no loss and packets of 60,000 bytes, so the same work has become harder.

| Change | What it gains by itself |
|---|---|
| Passes during the notice | In simulation, with 400 kB/s of writes at 10 Mbit/s, the frozen phase falls from 164 ms to under 130. |
| The step waits at the target for earlier passes, by empty runs | One round trip, against waiting for their answers. By construction. |
| The last requests go to the target's leader | One local hop for each of two commands. Not measured alone. |
| Fragments of 12 KiB on a warmed pool | The seals' 61 kB arrive 43 to 46 ms after they leave, which is one flight. One new connection would need three. |
| A notice of eight round trips | Nothing by itself: see below. |

## Wrong guesses

- **That more passes are better.** At one each 20 ms they came faster than a busy log took them, and were checked behind checkpoints. The remainder then waited
  126 ms at the target. There are now two in a round trip, at most three are under way, and small ones are checked on threads of their own.
- **That a longer notice would warm the homes.** With the pause at 181 ms the p99 was still 575. Every slow join was from a home that had been near the
  source and was far from the target. It had needed one connection, so it opened one, and its answers queued in slow start. Links are now warmed for their rate.

## Not built

- **Seals as bare signatures.** The target could rebuild the rest, and 61 kB would become 22. They cross in one flight already, so it would only lower the chance
  that a packet is lost, from 4% to 2%.
- **Joins passing the writes that waited.** By unit costs those writes are about 5 ms of the backlog. On 90 machines the backlog took seconds, because the target's
  cores were three quarters busy without it. Only a shorter pause helps with that: see [one crossing](one-crossing.md).

The import of 251 seals still takes 8 to 10 ms on a quiet machine, beside 4 to 6 for their signatures. The aim was 4 in all. Some joins around the switch
took 700 to 1,000 ms in six of nine runs on that machine, also with no loss. Joins that slow were later traced to the source's own users: as their home, it had no warm trunk to the target.

## One lost packet

**Problem.** Of two runs on 90 machines with one crossing, one paused writes for 410 ms. A pass of the notice was over 200 ms late, as after a lost packet. The source
froze regardless, found more unconfirmed than a promise covers, and took three crossings. The remainder, the seals and the last pass are about
150 packets, so at 0.1% one switch in seven loses one.

| Option | Verdict |
|---|---|
| Send everything twice | Not built. Parity does the same for a sixth more. |
| **One more fragment, the parity of the rest** | Chosen. Each is on its own connection, so any one may be late. |
| The same for requests under 12 kB | Built and removed. Only quiet groups send those, and the simulation's liars leave fragments alone, so they would have had less to alter. |
| **Freeze only when the target has kept up** | Chosen. The notice goes on instead, for as long again at most. Not measured alone. |
| **Release as soon as the promise covers the rest** | Chosen. None of the forty switches below needed it. |

Twenty handoffs of 251 streams with each build, side by side, over real packets at 80 ms and 1% loss, on a busy machine:

| From proposing the freeze until the target serves, ms | No parity | Parity |
|---|---|---|
| Median | 88 | 83 |
| The five longest | 145, 146, 185, 379, 455 | 96, 97, 113, 117, 163 |

The calls that tell each home of the new tenure begin at the switch, with a handshake each. They now run on the threads that give way. That was not measured.

## What is left

`avalanche.toml` on 90 machines, one run each, from the product's own trace. The last two columns had their replicas on other cores than the machines'
network interrupts, and the last has later work on the trunks and the log too.

| ms | Ordinary, `b47d1f3` | Large packets, `b47d1f3` | Ordinary, `feba804` |
|---|---|---|---|
| Commit the freeze | 30 | 10 | 9 |
| Send the remainder, commit the release and sign 251 seals | 58 | 24 | 13 |
| The seals cross, where the link takes 42. The two clocks differ by some 10 ms. | 68 | 55 | 75 |
| Check them | 4 | 5 | 3 |
| Log and import them, until the caller hears. That includes the first waiting requests. | 104 | 26 | 18 |
| The pause that writers saw | 152 | 75 | 51 |
| Join p99 around the switch | 607 | 288 | 252 |

In the first run the source's links were nine tenths full and its cores nearly so, which is why its two commits cost 88 ms. Calm joins had a p99 of 713 ms
in it, so the switch did not set that figure. The last meets the target of 400, and a second seed gave 249. With large packets the target of 250 was missed: the joins
over it were from far homes, whose answers waited for a second window.

Warming the target's caches during the notice was not built. A first screen needs one or two blocks of its stream, which by unit costs is 50 ms a replica
for all 251. The profile after the switch is flat, and fresh pages were 5% of it.
