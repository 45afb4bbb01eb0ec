# K2302: the page shows a newcomer no key, so a pass cannot gate a first join

**Fixed.** Found in [a newcomer's trials](../runs/a-newcomers-trials.md), by a model. The page made its key at the first load, but showed only the first digits. A pass needs the whole, which could be had only from another group's roster.

The welcome screen and a member's account now show the public key. It is folded away at the welcome, since most newcomers come with an ordinary link.

**Test.** "a newcomer is shown their key" in `web/test/door.test.ts`, in Chromium. It failed before the fix.
