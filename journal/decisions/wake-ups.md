# Wake-ups

**Problem.** A phone cannot keep a tail open, so an app never learns of a message while it sleeps. The feature was also to prove that [a release can roll](the-last-break.md), so it may use only what lets one grow.

**Decision.** A device gives its home an endpoint and the heads that it has seen. The home follows those streams as a reader would, sends one empty Web Push at the first news, and forgets the device.

It adds two requests, one frame that only answers one of them, one command of set 2, and rows in `View::added`. Authorities do not change, and in the test one runs the earlier build while its group wakes a device.

All options were weighed on paper.

| Question | Option | Verdict |
|---|---|---|
| How long a request lasts | A standing subscription | The home would store its progress at every message, and the push service would see each message's time. |
| | **One push, and then the device asks again** | Chosen. A sleep costs two commits however busy the group is. The device asks before it reads, so nothing falls in between. |
| Where streams stand | Heads that the device names | The home's cache is shared. Whether a tail starts would show a hidden circle, or how far one has come since a kick. |
| | **The authority's signed answer to the user's check** | Chosen. It needs no new message at the authority. |
| Who watches | The replica that was called | Its death would lose the sleep. |
| | Every replica | Three pushes and three trunks. |
| | **The first log's leader** | Chosen. A new leader starts from the stored heads, so a push can come twice. A `Topic` lets the service merge them. One process bears all sleepers. |
| What may be seen | A watcher with rules of its own | A second copy of who may read what. |
| | **The readers' own `Tail`** | Chosen. It gained one flag, for a tail that leaves circles out. |
| Library | `web-push` | Needs OpenSSL, through `ece`. |
| | **`web-push-native`, with `ureq` and rustls** | Chosen. It brings 61 crates into the lock file, most of them through `jwt-simple` and unused. Its `aud` leaves out a port other than 443. |

## After a reading of the services' rules

- Pushes have no `Topic`, and tokens are made here: see [K2760](../bugs/K2760-pushes-break-the-services-rules.md).
- Heads are stored now and then: see [K2761](../bugs/K2761-a-restart-wakes-every-sleeper.md).
- A watch's check names its circles: see [K2762](../bugs/K2762-a-wake-up-is-too-large.md).

## What is left

- Offers have no position, so a watch names them by a digest ([K2023](../bugs/K2023-wake-ups-miss-offers.md)). One that is declined and made again on the same terms, between two of the watcher's tails, wakes nobody.
- The simulation's `WakeUps` has no losses or liars, and the lab's judge does not know them. They were never sent to a vendor's push service, and what a sleeper costs is estimated, not measured.
