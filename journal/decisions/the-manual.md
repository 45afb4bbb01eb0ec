# A manual, and a reference beside it

## The problem

At `aa2afcf0` the manual had 44,600 words, without the protocol and the limits. A word here has a letter or a digit: `wc -w` also counts tables' rules, and gives 48,300. The aim was 20,500. The pages had grown by one sentence for each mended bug, so a procedure's
three steps stood among twenty edge cases. The two clients' pages repeated each other, and the protocol's routing. The architecture listed thresholds, which every change of speed outdated.

Repeats had drifted. The promises said that no limit is for each address, beside a page of such quotas. A dead tail took half a minute on two pages and 10 s on two others.
The moderators' page had TypeScript write a `PauseInvite` by hand, though `pauseInvite` existed.

## Options

| Option | Outcome |
|---|---|
| Shorten each sentence | Not tried again. Earlier edits had, and left tables that only their author could read. |
| Delete the edge cases | Rejected. An operator whose `status` says `DIFFERS` needs every row, and a stated limit is nothing without its argument. |
| Move the libraries' details into doc comments alone | Most were there already. What was left compares the two libraries, and would have been written twice. |
| **Split by how a page is used** | Chosen |

A page of the manual is read through, and teaches one job with commands in order. A reference page is entered by a word on the screen: an error, a config key, a line of `status`.
The architecture gives reasons and no thresholds, which the code and the other decisions have. `git show aa2afcf0:docs/architecture.md` has the last list of them.

## What it gave

The manual has about 20,000 words. That flatters the cut: 11,000 more moved to four reference pages and two READMEs. About 30% of the words are gone.

The promises miss their aim of 2,000 words by over 2,000. The arguments for the stated limits alone take 1,600, and each other sentence promises something or says where that ends.

Playing the new pages' commands against real servers showed three gaps that the old ones had too. `server reopen` fails unless one first waits for `status`. `handoff --renew` needs `--phrase`.
And after a rescue, a member with no home elsewhere needs a new link.

`scripts/check-docs` holds each page to a budget, and checks links, the pages that comments name, and the headings that error messages and alerts name.
