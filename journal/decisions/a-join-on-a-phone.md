# A join on a phone

**Problem.** On opening night users are 40 ms and 1% of loss from their home, and up to 220 ms from the authority. The p99 must be under 1,000 ms, and the paths allow 340. It was over 1,200 before any switch.

A join is four round trips: TCP, TLS, the request, and the trunk. Its answer has a median of 30 kB, so it takes one further flight, and two above 43 kB. The request is two packets, and the trunk's answer has a median of 4.3 kB.
No round trip was there in vain. What made the p99 was waiting for lost packets.

## What each change gains

`extra/far-phones.toml` under `packets`, seed 63, on a shared Xeon. One run each, so differences of under 100 ms show nothing. 43% of the users are at the farthest site.

| | Calm p99, ms | At the switch | What the packets showed |
|---|---|---|---|
| Before | 1,212 | 1,091 | Connecting has a p99 of 1,045 ms, and TLS of 288 |
| A second dial after 150 ms, alone | 1,042 | 1,286 | On a far busier machine, like the next row, which ran beside it |
| A lower floor for resending, alone | 1,300 | 1,283 | The lost first packet still sets the p99 |
| Both | 714 | 1,055 | TLS has a p99 of 180. Dials for a join go from 1.02 to 1.03. |
| And more connections on far trunks | **690** | **684** | The farthest trunks' p97 falls from 312 to 546 ms to under 290. The authority holds 182 connections, where it held 141. |

- **The second dial** is for a name's only address, since another address is as good a try. It waits for 1.25 round trips if those are known. Both clients have it.
- **The floor** is `TCP_RTO_MIN_US`, at 50 ms. Nothing follows the last packet of a hello, a request or an answer, so only the timer finds it lost. It needs Linux 6.15, and Node cannot set it.
- **Far trunks** had been sized by their bytes. But a lost packet holds up every answer behind it on that connection for a round trip, so they now have two connections for each open under way.
  At the switch the successor's were dialled only after its first handshake, which took 880 ms of a notice of 680. They are now dialled once the first has connected.

**In a browser** only authors' signatures went to the platform's Ed25519, since it is asynchronous and a chain is verified in one step. A frame's other signatures are now shown to it first.
A chain of ten took 102, 137 and 140 ms of a new process's time, and takes 17, 22 and 25. That is Node without `node:crypto`, and no phone.

| Not built | Why, by reasoning |
|---|---|
| TCP Fast Open, or TLS data in the first flight | Both need an earlier visit, and a join is the first. Early data can be replayed. |
| The home sends the screen ahead under a key, and the key with the answer | It saves the further flight, but shows the screen's size to someone who may be refused. |
| A longer notice, by the farthest home | Any home could lengthen each handoff. So if source and target are near each other, far homes still pay two round trips at the switch. |

## What stands in the way

**A packet that is lost on a far trunk** costs its own answer 230 to 280 ms. That is 2% of the small answers and 6% of the large ones, so it is the p99. Only sending each twice would hide it.

**Bytes: 41 kB against a target of 25, and not changed.** The lab's texts are random, so nothing compresses. In a rush each of a screen's 50 messages takes about 240 bytes, and 310 to 350 more for the hashes of the joins that it skips.
Tighter packing would give about 9% by arithmetic, and save no flight. 25 kB needs a header that names the previous message, which is a change of hashed history.

**Processor time: missed, and not changed.** At 500 joins a second on a loaded machine, a home took 1,150 to 1,640 µs against a target of 700, and the lab's client 2,460 to 2,800 against 1,400.

| | The largest parts, % |
|---|---|
| Home | The call on the trunk 22, TLS 15, the kernel 15, the line before the handshake 9, the allocator 9, `memmove` 7, the signature 5, decoding the request three times 5 |
| Client | Signatures 25 (the chain's eight 10, vouches 4, the card 3, authors 3, the statement 3, TLS 2), linking slots 16, the lab's own 15, the kernel 11 |

All the small savings that I found would give about 8% and 4%. No signature can go without less being verified. [Earlier designs](a-clients-join.md) fared no better.
A quiet tail costs its home 13 to 16 µs a second, spot checks included, so a million take about 15 cores. A live frame's cost is [as it was](the-cost-of-a-delivery.md#why-not-8-µs).
