# K2807: small faults of the page

**Fixed.** A tester, which was a model, found it (`page7`, 11 and the smaller ones).

| It was | It is |
|---|---|
| A reload in an outage said nothing for 20 s | It says so after 1.5 s, with what waits to be sent |
| A lockdown had no lasting sign | It is under every stream's title |
| Nothing said why a channel had no count | Its button's tooltip does (no test) |
| A new channel told of an earlier restart | A jump that is its first commit after its beginning has other words |
| Timing out the owner was offered | Nobody is offered that for someone whom they do not outrank |
| A long name met the protocol's words | The field says the limit |
| After a ban, channels stayed listed | They go |
| A bad link's error stayed | It goes with the next edit |
| A preview's name was smaller than its topic | It is larger (no test) |
| A phone's strip did not scroll to the chosen channel | It does |

**Left.** Someone who was banned while offline is told only that they are no member, since the authority gives all outsiders one answer. Which channels are followed is kept by the browser, and a phrase does not restore it.

**Tests.** `groups.test.ts`, `moderation.test.ts`, `channels.test.ts` and `lost-channels.test.ts`.
