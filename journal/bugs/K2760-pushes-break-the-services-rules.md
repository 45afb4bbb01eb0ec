# K2760: pushes broke the services' rules, and no refusal showed

**Fixed.** A tester, which was a model, read the services' rules and showed each against a mock (`specs7/01` to `05`). No vendor's service has been called, before or since.

| It showed as | Fix |
|---|---|
| Apple refuses a `Topic` of nine characters, and by one report any | No push has one. A push that is sent twice may now arrive twice. |
| A 403 passed for a vanished device, at the debug level | Six outcomes are counted apart. A warning has the host, the status and the reason, once a minute for each kind and listed host. There are two alerts. 401 and 403 are sent again. |
| `Retry-After` was ignored, and Microsoft's 406 ended a wake-up | The endpoint's turn is kept for that long, or for 60 s if none is named. A wait for the whole host would let one subscription hold up all. |
| `aud` had no port, and each push had a new token | One token for each origin, used for two hours |
| Eight dead IPv6 addresses used up a push's time | The families are dialled in turn, and connecting has 4 s, so a dead first address costs about 2 s. |
| The manual's app showed no notification, for which Safari ends a subscription | It has a `push` handler. |

A user whose subscription is under another key can cause a 403, and so the alert.

**Test.** `cli/wake_ups.rs`, and `an_answer_says_whose_fault_it_is_and_how_long_to_wait`. Only the case tries dead addresses.
