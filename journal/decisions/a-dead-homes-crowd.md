# A dead home's crowd

**Problem.** In `opening-night.toml` a provider goes dark, and some 190,000 readers lose their home. All of them called the authority within 2 s, where a replica has about 14,000 places for users.
A dead home's 30,000 readers had [failed `everyone_in`](a-line-for-each-crowd.md#figures), untraced.

## Causes

| Cause | How it was found |
|---|---|
| Every reader left at once, whatever the audience. One who was turned away searched the link's hints, which are the largest homes. | By reading. In a run, the second home held 9,400 connections. |
| One whom the authority kept out looked at their home only every 30 to 60 s, so they missed its return. | By reading. They were back 38 to 40 s after it. |
| A tail is never closed to make room, so tails took every place from joiners and writers. | On 56 machines the dark home's users joined in 20 to 46 s. |
| A call to a silent home dials each of its replicas and fronts in turn, and keeps them all. | The lab ran out of sockets. |

## Design

| Part | Chosen | Not chosen |
|---|---|---|
| Who waits | Tails that are reopened, and the checks beside them. Writes and joins go at once, and their answer brings the tail along. | |
| How long | A turn within 20 µs for each member, and a minute at most. Each failure draws another. The count is in every verified snapshot. | One span for all would slow small groups for nothing. A home's word for its audience could be a lie, and needs a new frame. |
| Where | With no connection. The home is checked at one replica every 1 to 4 s, and the first answer ends the wait. | Built first: to wait in a call to the silent home. That held up to four sockets for each reader, and the run was void. |
| Searches | After one to two spans | |
| Places | A group's crowd leaves a seventh of what it holds free, and is refused before any cryptography. Direct returners make way for others, down to half. | A fixed half for a crowd would halve a server that has one group. The seventh alone was not enough: at 516 places a quarter of the joiners still waited for the home's return. |
| A probe | Is in no crowd, since a write may be waiting for it | |

A home that says it is cut off, or that its link is full, is still left within 2 s. To check it so often would load a process that lives. Those whom the authority then turns away do draw turns, and check it once for each.

## Figures

`extra/dead-home.toml`: 30,000 readers, two thirds of them at a home that is dark for 25 s, and an authority of three cores with 4,000 open files each. Release builds without LTO on 32 EPYC cores, one run each.
The first was void, since its clients ran out of sockets and lagged by 7 s. The host took 479, 141 and 1 core-seconds from them, so the columns differ by more than the code.

| | `c348da2e` | `e69c848f`, before guests and probes | `7e3710cc` |
|---|---|---|---|
| Violations of `everyone_in`; of `no_gaps` | 7,920; 4,343 | 10 joins; 0 | **0; 0** |
| Tails back after the home is, p99 | Some never | 7.3 s | **5.9 s** |
| The authority's processor time | 116 s | 59 s | 59 s |
| Joins: median; p99 | 1.0 s; 44.7 s | 0.12 s; 20.7 s | 0.09 s; 4.4 s |

The last misses the scenario's 500 ms for disturbed joins, with 1,054: the dark home is a hint in every link (K2181). As the home came back, a quarter of its joiners took 3 to 6 s, which was not traced.

**Wrong guess:** that only a dead home needs watching. Once guests made way, some who had left a home that was merely late stayed out for 40 s.

## Left

- A large group's readers see no new message for up to a minute, and their sessions report a passing error every 20 s.
- A dark home costs each of its joiners 2 s, in which they find it silent.
- Browsers send no mark, so their crowd is not refused before the handshake. The TypeScript client still tests a silent tail at several replicas.
