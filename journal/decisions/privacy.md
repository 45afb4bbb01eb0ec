# Testing that hidden circles stay hidden

**Problem.** A leak is a difference between two worlds, so no single run shows one. The test must
run both and compare, and the runs differ in every salt, key, hash and signature.

| Comparison | Verdict |
|---|---|
| Decode frames, and compare chosen fields | Not built. A new field would be left out by default. |
| Mask hashes, signatures and times, and keep lengths | Not built. A root over all streams, or a counter folded into a hash or a time, would be masked too. |
| Make both runs draw the same values, and mask nothing | Chosen |

Each server's randomness is a constant, visible entries take their salts from a counter of their
own, and each step falls in a fixed second of simulated time. The planted counter replaces a time
and changes no length, so masking would have missed it. The price is that a leak through a shared
random generator cannot show. The real one is the system's.

Two differences came from the scheduler, and were taken out of the comparison. Frames of two
visible streams that are ready at the same instant come in either order, so a tail is compared by
stream and second. A heartbeat's phase depends on who first read that stream at that replica, and a
home picks replicas in turn, so the twins' servers publish one address. After that, 60 random pairs
were equal. The suite draws 6, and has a fixed pair with 250 busy circles against none.

## Leaks found

All were found by reading, and asking of each branch what it depends on.

- **The retry index.** It was looked up before the deadline, and forgets an entry only when its
  stream commits a later one. So an expired entry got its receipt from an idle circle and
  `DeadlinePassed` from a used one, and anyone who had left held such entries. Evicting on a timer
  would have made replicas disagree. Now the deadline is judged first. With that fix taken out, the
  twin runs fail on exactly this request.
- **The target of a handoff.** The source hides a copy until it ends, but the target answered
  `UnknownGroup` before the offer and gave the chain after it. A member who polled likely targets
  could time the copy. The target now files the chain when it activates, and holds requests only
  once it is ready. The twins cannot see this, since it lasts only as long as the copy; it has a
  test of its own.
- **A circle's limit on entries.** It refuses only an entry that a member of the circle has freshly
  signed. But a former member holds such entries for five minutes, and could resend one to see
  whether the circle was at its limit. An entry that is already committed is no longer refused.

## Timing

The figures are in `docs/promises.md`. They come from a machine with a load of 50 to 110 on 32
cores, so the cases were interleaved, and a second absent stream serves as the control.

- Hidden and absent differ by no more than absent and absent: under 10 µs in a median of 1 to 2 ms.
  The access check looks at the asker's own circles first, which is likely why. An effect below
  that size is not ruled out.
- We expected joins to slow as hidden traffic rose. At 1,000 commits/s they were faster than on an
  idle server, in both of two runs (5.8 against 7.4 ms, and 6.7 against 8.4 ms), perhaps because
  threads were already awake. That is a signal all the same.
- A handoff took about 5 µs for each hidden commit. Padding it would mean making every handoff as
  slow as the largest, so it is documented instead.
