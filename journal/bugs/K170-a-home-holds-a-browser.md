# K170: a home can keep a browser from the authority

**Narrowed.** A link of version 3 ends with the web address on the authority's card. The TypeScript client asks there for the chain when its home fails it, and then calls the address that the card itself has.
The page waits 3 s for its registration, and lets it go on beside the join. It no longer asks for the chain before it joins, which saves every visit a round trip.

**What remains.** A browser cannot reach an authority with no web listener. A newcomer is also held if the server that the link names has since gone for good.

The link's address is unsigned, so it stands for no server. Had it been filed under the authority's key, whoever wrote a link would have been sent the user's signed reads, and could have relayed them and read the answers.
It is no witness either, so a join whose home works makes no request there. The members' homes could be named too, which would cover a server that has gone, but the answer to `Homes` has no web addresses.

 Found by a second reader, a model, among the promises, where it had been written as an exception. Shown against mock servers only.

**Cause.** A browser can call only web addresses, and a link's hints have none. It learns the authority's from the card that comes with the chain, and a newcomer can ask only their home for that.
So a silent home leaves them with `Unreachable`. An authority with no web listener cannot be reached by a browser at all.

**Tests.** `clients/typescript/test/browsers.test.ts`, whose expected failure is now a link with no web address. In Chromium, against real servers: `web/test/outages.test.ts` and `trust.test.ts`.

## Why no client can close the rest

- **No web listener.** A browser opens no raw connection and pins no key, so every byte between it and such an authority passes through some other server. If its home is silent and the link names no other web address, it has nobody to call.
  Only the operator can give the authority a name and a certificate.
- **The link's server has gone.** A newcomer then knows two web addresses, and both are silent. That is K312, a group with no server left to ask, but it comes sooner: other clients can also ask the link's homes.
  So this half is open. Web addresses in the answer to `Homes` and in a new version of links would bring browsers level. That was not tried.

## The verdict of a second reader, a model

By reading. **No web listener: it holds for the client alone, and is refuted for the product.** A browser needs some web address that answers, which need not be the authority's.
Any other server could carry its signed requests, as the silent home would have. Today a home carries only for its own accounts, and a link names no other web address. Those are choices.
"Pins no key" is also too strong: WebRTC, and WebTransport with certificate hashes, reach a server that has no name.

The fix for both halves is the same: web addresses of the link's homes, and a guest's passage through one, which then reads what a home reads. It is not small, and was not built. Only a group with no live web listener at any of its servers is beyond it.
