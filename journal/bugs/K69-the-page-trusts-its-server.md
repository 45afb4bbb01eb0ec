# K69: The page trusts the server that sends its code

**Closed for a page that is hosted apart. That a page trusts the host of its code is a limit.** `guildhall page` writes the page as static files, with the home's key and address in `v1/server`.
The home then sends no code and holds no storage, and all else that it says is verified. The page carries its own content security policy, and refuses to run in a frame, since a static host may send no headers.

Two other ways to name the home were weighed. Fetching its key from the home makes the page's start depend on the home, which K170 rules out. Naming it in the URL lets whoever writes a link choose the user's home.

 Found by a model that read the manual. The loss of the key was on an earlier list of faults.

## How it shows

The page comes from the user's home. A home that adds one line to the script is sent the user's key at the next visit. With a few more, the page shows
a message that nobody wrote, beside five passed checks. Anyone who can get a certificate for the home's name can do the same.

## Why a page cannot check its server

Take any page that is meant to notice a changed script, and two worlds. In one, the home is honest and has installed a new release. In the other, it is
dishonest and sends code of its own. In both, the browser gets new bytes from the same origin, under a valid certificate. It knows nothing else about
Guildhall, so it runs both, with that origin's storage. Whatever would have told them apart is code that the home sent, and the dishonest home leaves it out.

| Weighed on paper | Why it fails |
|---|---|
| A hash of the script in the page, or a stricter content security policy | The home sends those too. |
| A service worker that keeps the first version, or checks signatures | The browser fetches the worker's own update from the home. A first visit has no worker. |
| A key that scripts cannot export | The changed script still signs with it for as long as the page is open, and still shows what it likes. |
| The page from another host | That host is then trusted in the same way. |

## What a user can do

Get the code from someone other than the home: use the command line, or an application with either library built in. Or use the page of a home that they
run or trust. A key that a page has held is known to whoever served that page, if they wished, so it should not own a group.

## Lasting storage: partly fixed

A browser may drop a site's storage, and with it the only copy of the key. The page now asks for lasting storage (`askToKeep` in `web/src/storage.ts`). The test is
"the browser is asked to keep the key for good", in `web/test/drafts.test.ts`. A browser may refuse, and the page does not say so. The user then needs a new invite once the key is dropped.
No test shows that, and nothing was tried in Safari.

## Tests

Both were expected failures in which the home changed the script. In `web/test/trust.test.ts` they now run on a page that is hosted apart, and the home changes what it still sends: its answers, and its own page.

- "a home cannot take its user's key"
- "a home cannot show a message that nobody wrote as checked"

## An attempt to refute the limit

By a model that did not write the argument, on paper. **It stands.** Each further way that was weighed moves the trust, and none removes it.

| Way | Why it closes nothing |
|---|---|
| An extension or an installed bundle that pins the code's hash | That is code from another source, as a page that is hosted apart is. |
| A passkey that signs each entry | It keeps the key, but shows the user only the origin, and not what they sign. |
| A signing key that the phrase can [replace](../../docs/keys.md) | It ends a theft afterwards, and only if the phrase was never made or typed in that page. |

None keeps hostile code from drawing a false message with its ticks. The limit's test shows only the theft of the key.
