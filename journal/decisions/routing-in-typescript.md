# The TypeScript client's way through a home

## The problem

In 0.2.0 each request found its own way: it raced the home against the authority, and asked every source of the chain at once. Tails
learned nothing from it, and had timers of their own. Nothing ever closed a connection. The Rust client had the same faults in other
code, so one rule in the manual described neither exactly.

## What was built

`src/routing` is the Rust client's state machine, line for line, with no I/O and no clock. Both run `vectors/routes.json`, and the
port passed all 21 cases on its first run. Around it:

| File in `src/client` | Job |
|---|---|
| `dispatcher.ts` | One timer and the random numbers, for all of a client's groups |
| `router.ts`, `exchange.ts`, `errands.ts` | Carry out one group's decisions, and report what came of them |
| `link.ts`, `replica-call.ts` | Choose among one server's replicas, and judge silence |
| `writes.ts` | The order of one user's writes |

On real processes of a debug build, on a busy machine. The tests are in `clients/typescript/test`.

| | 0.2.0 | Now |
|---|---|---|
| The home is cut off: a write | 13.2 s, one run | 1.4 to 1.6 s, three runs |
| The same: five tails | 89 to 135 s | 1.4 to 3.2 s |
| The home freezes in a quiet group: a write; its commit on the tail | 2.2 s; 7.2 s | 2.2 s; 13 ms later |
| 50 messages at once, 80 ms from the home, ten runs and five | 196 to 290 ms; 1 to 22 land before the one called before | 151 to 202 ms; none |
| 50 messages 10 ms apart, the same | 672 to 714 ms; up to 2 | 707 to 736 ms; none |

The last row was the price of having four requests under way at most. With release servers, 80 ms from the home, medians of 13 bursts of 50 messages 10 ms apart:

| | The burst, ms | One message, ms | kB sent |
|---|---|---|---|
| 0.2.0, which lands some out of order; six runs | 578 to 582 | 88 to 92 | 28 |
| Four requests | 592 | 108 | 40 |
| Sixteen, as in Rust | 586 | 102 | 95 |
| Sixteen, with the faster encoding and signing below; five runs | 580 to 585 | 91 to 98 | 90 to 99 |

The last was kept. It is 2 to 5 ms behind, and each request carries about nine entries.

## Choices

- **Silence belongs to a replica, not to a call.** Any byte of any reply from that address counts, because on a slow link a small
  answer waits behind a large one. Judged by call, the second of two requests was copied to two more replicas and then went direct.
- **Three timers for one verdict.** JavaScript runs timers before it reads sockets. The wait, the margin and the verdict each take a
  turn of the event loop, so a thread that was verifying a snapshot reads what came meanwhile. Repeating the margin whenever its timer was
  late was rejected: a hidden tab's timers are always late. This is from reasoning, not from a failure that was seen.
- **A direct answer waits for the home's first frame**, if a check is under way, and at most 150 ms and a timeout. Without that the
  check and the request race, and a former authority that is nearer than the home wins. The price is one slow request in every
  few seconds while the home is frozen. Waiting only for a home that was heard lately costs nothing, but loses the first write after it recovers.
- **A silent tail is kept until a small request has ended**, as in Rust, and the session says meanwhile that it is not reachable. Without
  that event the page would have stayed green for a whole time limit longer.
- **The outage limit is the time limit.** `fetch` does not say why it failed, and a phone in a tunnel must not be given up on in 2 s.
- **A receipt brings a spot check forward, and blames nobody.** Counting it as a head that the tail owes would send everyone who wrote in
  the last tick before an outage away from an honest home for ten minutes.
- **One queue of writes for a group, of entries.** A queue of calls could not split a `submit` of 3 MiB, nor let an entry that is submitted
  again keep its place. Sending each write after the answer to the last, as the page did, costs a round trip a message.
  Repeating all that is unanswered with no bound is quadratic in an outage, hence 16 requests and a window of bytes.

## Connections

On real packets, 1,500 bytes, from a new transport to the first byte of an answer. Three runs each.

| | Before | After | Cause |
|---|---|---|---|
| Node 20, 80 ms | 328 to 344 ms | 247 to 260 ms | Its first key share was for a group that servers refuse. |
| Node 20, 300 ms, a name whose second address is dead | Fails after 252 ms | 906 ms | Node drops one attempt when it starts the next. |
| Chromium, 80 ms, the page's first call | 246 ms | 86 ms | `credentials: "omit"` has a pool of its own. |

Raising Node's `autoSelectFamilyAttemptTimeout` would have made every dead first address cost that long. `dial.ts` keeps the attempts open.

## Speed

On a busy machine, with old and new in turn. The history has 5,000 short messages, and the server is on loopback.

| Commits checked a second in Chromium 156, three passes | |
|---|---|
| All in JavaScript; two runs | 1,255 to 1,977 |
| The browser's Ed25519, an encoder that makes no arrays, and each peak of the tree keeping its root | 4,333 to 4,781 |
| Pages of 1,000 in place of 200 | 5,749, 8,458, 9,027 |

The browser's verifier only answers later, so checking a snapshot or a tail's frame is now asynchronous. Its rule is not the protocol's: only its yes counts, and only for a key
that is not of small order. A test runs every signature of the vectors in Chromium. The guess that it would use other threads was wrong: it takes 70 µs of the page's own.

| A join in a new Node 20 process: the best and the median of 11, ms | |
|---|---|
| Before | 82, 103 |
| Node's own signing, and the encoder and roots above | 58, 85 |
| Also with signatures checked on Node's other threads, which was not kept | 60, 79 |
| One bare call over TLS and HTTP/2, with none of this library | 20, 23 |

Making the key, which those figures leave out, fell from about 40 ms to 4. **The aim of 30 ms is missed.** The bare call and some 55 signatures take 28 ms. The rest is
code that runs for the first time, and is spread over the whole profile. The other threads nearly doubled the rate of history, which is left for later.

## The page

- **A double click.** Disabling a button while its write runs was already there for offers, and did not help: the write ends between
  the clicks, and the next offer slides under the pointer. No button can guard against that, so the page drops every click whose `detail` is over 1.
  A button that writes also stays inert after it has succeeded. Retract had committed four times in the test.
- **A sent message** left the outbox at its receipt. It now leaves when the timeline has passed its position, which also
  covers one that was purged first. The tail's light had five writers, and now follows from three facts in one place.

## Wrong guesses

- That the client would end with less routing code. It has [three times as much](client-routing.md#it-is-more-code-not-less).
- That an empty `Submit` is the cheapest signed time. A home refuses it. An ask that has expired is answered.
- That a home which says only `Unavailable` was covered by silence. The machine first held its users for 14.5 s, where 0.2.0 took 1.85.
  An old test caught it, and both libraries got the rule.
- That a former authority which was also the home beat a request only by using up its time. Any byte from the home cancelled the search that
  followed a failed probe, and the next probe was a minute off. So it held its user whenever a source took longer than the gap between two
  statuses. The check from outside met that only on a busy machine. Signs of life now end a search only if they come from the authority.

## Left open

- A request that a lying home holds has little of its time limit left to go direct. With a limit of 12 s and a load average of 300 on 32 cores,
  30 of 210 cases of the check's stalling stories ran out of time. That was before the grace was made to leave 2 s, and was not tried again at that load.
