# A second client, as a test of the specification

A protocol with one implementation is whatever that code does. The TypeScript client was written
without opening the Rust of the protocol, the client or the server. Its formats and verifier came
from `docs/protocol.md` and `vectors/` alone. Its retry policy also drew on `docs/client.md` and on
the design of the server, which is how gaps 3 to 5 below were known before they could bite.

The verifier passed every vector on its first run: 37 honest exchanges, 167 lying ones with the
right failure's name, and the nine other files. The only failure was in the test's reader (gap 9).
So the formats and checks were exact enough. The gaps were in how to use the calls.

## Gaps in the specification, now mended

| | Gap | Found by |
|---|---|---|
| 1 | A browser could not learn its home's key, which `Register`, `Lookup` and `via` all name. Added `GET /v1/server`. | Writing the page |
| 2 | `Card.web` may end in `/`, and the demo's does. Nothing said how to add the path. | Reading the demo's address |
| 3 | The order of seals, the `Chain` frame and the new tenure's frames in a tail. We assumed that `Chain` came first. It came after the seal. | The first screenshot, where the seal named a key with no name |
| 4 | A home that lacks a group says `UnknownGroup`, and the text said to give up on it. The cure is a `Lookup`. | Writing the retry loop |
| 5 | Whether a `Chain` with no new record carries the card, and whether `Register` can be repeated. | The same |
| 6 | What `Profile.home` means, what an absent one does (`WrongHome`), and how a stranger with a wrong clock joins. | Writing `join`; both now have live tests |
| 7 | Which commits "remove the reader", and which content type is chat text. | Writing the session and the page |
| 8 | The failure names of evidence, and the position of a finding beyond a seal, were only in the vectors. | Writing the verifier |
| 9 | `records` is one encoded list in `chains.json`, and a list of encodings in `answers.json`. | A failing test |

A `messages` count of 2⁶⁴ - 1 was left open, and is settled in `K39-bad-input-in-typescript.md`.

## Choices

**An own BCS codec.** `@mysten/bcs` 2.1.2 refused a long length, a bool of 2 and bad UTF-8. It
accepted trailing bytes, map keys out of order and a key given twice, all three of which the vectors
refuse. Encoding again and comparing would catch those, but list caps and reading a link from the
start of longer text need the reader too. The codec is one file, and each format's type is inferred
from its declaration, so the two cannot drift.

**`@noble/curves` for every signature.** In ZIP-215 mode, after a check for keys of small order, it
passes all the odd cases. It takes 2.4 ms a signature, and a snapshot with 17 commits took 38 ms, so
signatures are nearly all of the cost. WebCrypto would be faster, but would make the verifier
asynchronous and needs this path as its fallback. It was not tried. A page of history is kept to
200 slots so that a browser is not held for long.

**Hashes as hexadecimal strings, and every `u64` a `bigint`.** Strings compare with `===` and key a
`Map`, where two equal byte arrays are silently different. Positions fit a `number`, but
`Expire.before` and the end of a window do not, and a decoded value must hash as it was sent.

**One race for all of failover.** The home's replicas and the authority's are one list of routes,
and an attempt includes its verification. A dead replica, a silent one and a lying home are then the
same case. `Busy` was that case too at first, which gave an overloaded server one request for each of
its replicas, and then sent the home's users direct. It now ends the race. That would have left every
client waiting at the first address, so each begins at a random one.

**Only the tail moves the held heads while it is open.** If a page's newer head were stored, the
tail could go on along another branch with nothing to compare it to. Heads from pages and receipts
go into a small ledger, which each later commit is checked against.

**No framework in the page.** It builds elements and text nodes and never parses markup, so there is
nothing to escape. The script is 98 KB, or 38 KB compressed, with the client and its cryptography.

## Bugs

- Hanging up on a direct tail that the old authority had just ended raised an error on a stream
  that nobody listened to any more, which ends a Node process. The live handoff test found it.
- The test that freezes the home passed in 5.7 s, sooner than the 10 s stall limit allows. The
  connection's ping had noticed first, so the stall check was untested. A relay that stays alive and
  repeats an old heartbeat now tests it.
