# Stapled vouches

## The problem

[K61](../bugs/K61-a-former-authority-gives-receipts.md)'s mend had each joiner shake hands with every hint before it believed an answer. On 90 machines that took the p99 of a join around the
switch from 282 to 620 ms, the median from 99 to 299, and requests for a join from 1.00 to 4.85. Quiet groups paid as much: 91 to 287 ms. [The questions were the whole cause](../runs/what-the-mends-cost.md#asking-the-hints).

A hint's answer says one thing: at this time I knew no later record. That can be signed, and carried by anyone.

## The design

A server polls each witness every 3 s. The witness signs one Merkle root over the last records of all the groups that it knows to be at that server. A request names the hints whose word
its client lacks, and the answer carries their vouches. A hint with no vouch is asked as before, so nothing that a liar drops or spoils can do more than cost the questions.

| Question | Chosen | Not taken, by reasoning |
|---|---|---|
| When to poll | On a fixed timer, for all groups at once | For each group while it is in use: a quiet group's first join then waits a round trip to the farthest witness, 160 ms for 80 at best. It also shows witnesses when a group is used. |
| Who lists the groups | The witness, from its index by server. It sends hashed leaves, and only when the root changes. | The authority names them: 64 bytes for each group in each period |
| One message for telling and vouching | Two. `Tell` is answered by what is filed, on a pinned connection, so it needs no signature. | One: each of a retiring server's 10,000 `Tell`s would cost a tree over all the others |
| Which replica polls | The first log's leader, who hands each vouch to its fellows | All three: thrice the connections |
| Across a switch | The target polls from its promise on, for the source's groups too. A vouch for the record before the last counts. | The source sends its own with the seals. They are up to 4 s old by then, and the target's first poll would race their end. It also adds bytes to the pause. |
| What is stapled | What the request names | All of the group's, to every answer: four vouches are about 1 kB, which is several receipts. And an old link's hint is often a witness of some other group of the server, whose vouch covers this one too. |
| The tree | Sorted leaves, the lower hash first | The roster's map, whose proofs both clients had. They need the root and the leaf sent too, and are a third larger. |

**Who verifies what.** A witness signs once in a period for each authority, and the authority verifies that once, so that no witness can spoil its readers' batches. A home passes bytes on. A client verifies
the vouches of its own hints, at most four in a usual link, in one batch, and only when their word is due.

The client's rule of whose word is due is one pure function, with vectors. It took over the session's second source. The same addition carries a later card or record to a direct client, which
replaced `check_card`, the session's relocation, and two of the command line's three searches.

## What went wrong on the way

- No vouch counted at first. The helper that turns a duration into milliseconds caps it at 35 years, and I had given it the Unix time.
- The first spot check asked every hint. After an outage a home answers all its users' checks at once, when no vouch is fresh, and the simulated crowd held 1.41 connections each where 1.2 are allowed. Through a home a check now asks one.
- A newcomer who had been fooled heard of the handoff after 10 s and went on reading the false tail for 10 more. Rust waited for the tail to catch up with the new tenure's heads. It now ends a direct tail at once, as TypeScript did.
- One join at the switch still asked a hint, while homes' cards reached the target only after its promise. With cards in the stream it has them before.
- The planted fault of a released server that keeps serving was no longer caught, since its answers now carried the record that ended it. The fault now leaves that out.
- Tests that decoded frames strictly passed a stapled answer on untouched, where they meant to alter it. Most of those failed, and all now allow additions.
- After a handoff, a tenth of the joins whose home was the new authority took 253 ms and not 10, in the lab's `long-haul`. Their old links named the former server, which is spared only through a home elsewhere, and was no witness. It now is.
- The lab ranked homes with as many members by their number, and an authority by their key. Its links then named homes that no real link would.

## Counts

Real processes, a debug build: 12 servers, 80 ms between two sites, 210 joins in 60 quiet groups, and 727 in a busy one that is handed off meanwhile. One run each, on a loaded machine, so times are left out.

| Requests for a join | Quiet groups | The busy one |
|---|---|---|
| Through a home, asking every hint | 3.54 | 3.64 |
| Through a home, on vouches | 1.02 | 1.00 |
| Direct, on vouches | 2.02 | 2.04 |

The vouches took a join's answer on the trunk from 3,711 to 4,619 bytes. With loss, each further packet lengthens the tail of a join's wait. So a home now names the digest of the vouches that it
last passed on, and the authority leaves them out if its own are the same. A home that simply reused them for a second would need no digest, but an older vouch would then show a user that another had just asked.

## Cost

One connection for each pair of a server and a witness, and a call on it every 3 s. A silent witness is called ever more rarely, down to once a minute. A hint without a vouch is asked after the answer, and no
longer beside the request, so such a join takes one round trip more than it did. A direct session that began on vouches makes one more spot check, after 10 s.

A newcomer can be fooled for 10 s after a handoff, where it was about one, and for longer by as much as their clock is slow. `Options::vouches` and the lab's `ask_hints` turn that off.
