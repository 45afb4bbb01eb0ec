# TypeScript in bulk

**Problem.** With 0.4.0, 10,000 `sendText` at once through a home took 39 s, and a catch-up on 100,000 messages 29 s. The targets are 3 and 8 s.

**Method.** `clients/typescript/bench/bulk.ts 3`, in Node 20 against real processes of a test build, on a busy machine. It checks every text and its order. Each row adds one change to the row above. The load fell
from 65 to 40 meanwhile, so differences under a fifth mean little.

| Seconds | 10,000 `sendText`, three times | Catching up on 30,000, once |
|---|---|---|
| [Sealed signatures](signing-together.md), so writes share requests | 3.1, 2.7, 2.5 | 5.1 |
| The list of own commits compares positions. It had built 512 strings for each receipt. | 3.0, 2.1, 2.4 | 5.3 |
| Calls made together are queued by one pass, not by one each | 2.0, 1.8, 2.3 | 4.9 |
| Node checks authors by WebCrypto, as browsers already did | 1.9, 1.7, 1.8 | 2.9 |

The last deletes a special case: Node's synchronous verifier held the main thread for 70% of a catch-up, and imported the key anew for each signature. WebCrypto's runs on the thread pool, for 16% more processor time in all.
Only its yes counts, so the verdicts are still ZIP-215's.

The wrong guess was that holding hashes as hexadecimal text was the main cost. Encoding is about a tenth of the profile.

**Left.** A page is not fetched while the one before is checked, so the main thread idles for a fifth of a catch-up.
