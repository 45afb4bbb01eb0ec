# What a join costs its client

**Problem.** At `065a8f4b` a join took the lab 2,200 µs at 1,490 a second, if it asked no hints. The target is half. **It is missed, and no design below was kept.**

`extra/client-joins.toml` plays 500 joins a second and nothing else. At `aa2afcf0` the lab's whole process took 2,767, 2,780 and 2,855 µs for each, on six quiet cores of an EPYC with no AVX-512 and no link-time optimization.
At about that rate, on a Xeon, 0.4.0 took 2,500 with no hints and 4,330 as shipped. On one very busy machine, the runs that were not void gave 3,770 and 4,070 now, and 4,510 for 0.4.0 as shipped.
So what was gained is the hints' questions.

## Where it goes

7,849 samples with stacks, on a busy EPYC with AVX-512.

| | % |
|---|---|
| Checking signatures: the chain 5, vouches 4, the card 2, the statement 2, authors 3 | 15 |
| Signing | 3 |
| Decoding, hashing and linking 100 slots | 11 |
| The rest of the snapshot: its frame, settings, proofs and hindsight | 9 |
| TLS | 9 |
| The kernel's connect, write, read and close | 10 |
| Switching threads | 5 |
| The lab's own: counting sockets, scanning for hidden names, the judge's view | 8 |
| All else, in pieces of about 1% or less: routing, links, tasks, and setting a client up and freeing it | 30 |

Across the rows, the allocator has 8%, `memmove` 4 and SHA-256 4. The estimate of the hardware's limit is 700 µs, so a join is four times that.
Cryptography and the kernel are two fifths of the profile. Half would need nearly all the rest to go.

## Three designs

Switches of [one patch](deliveries-and-joins-tried.patch), side by side on eight quiet cores each, at 250 joins a second, with three new seeds. Every gate held, and clients shared nothing more.

| Each by itself | µs a join | Gain | Join p99, ms | Why it was not kept |
|---|---|---|---|---|
| As it is | 3,495, 3,240, 3,590 | | 13, 13, 14 | |
| All of a join's signatures in one batch | 3,210, 3,130, 3,345 | 3 to 8% | 13, 13, 13 | The prototype is only a bound, since it checks them late. A real one would have to act on the chain, or accuse a server, only after the answer. And the chain is now checked while the answer is on its way. |
| Less for each slot: hindsight once for a page, and no hash to remember an entry | 3,385, 3,195, 3,535 | 1 to 3% | 13, 12, 14 | A program that uses the verifier without the client would lose a check. |
| A client stays on one thread | 2,715, 2,605, 2,900 | 19 to 22% | 23, 19, 25 | It changes the lab and not the product. An application gets it by choosing a runtime of one thread. |

Together they would be under a third.

**The wrong guess** was that signatures are the cost, as the first profile had it. A fifth is the lab's moving of one client's tasks between cores, and what is fixed weighs more at a low rate.
A real client also checks its screens' hundred authors itself: `guildhall-lab calls` gives 2 to 3 ms for checking a snapshot in a new process. That is the largest part of what a user waits for in their own device.
