# K294: errors denied what was so, or gave advice that could not help

**Fixed.** A model that used the command line met the first two. The rest came from reading every error and next step of the command line, both libraries and the page.

**Cause.** One answer has several causes, some on purpose, so that it hides circles. Its words had been written for the commonest. The rule now: where the client knows the cause it says it, and where it cannot, the words are true of every cause.

| Where | It said | Although |
|---|---|---|
| `retract` after a rejoin | There is no such message, as a signed refusal | Others read it, and nothing had been sent. It is now `NotRetracted`, with one of five reasons. |
| `register` at a full home, also on the page | Purge history; you can still read and leave | The newcomer had none |
| A circle's link, for someone whom it has banned | It is unknown, expired, revoked or used up | It was live |
| A name that fits nothing | No circle has that name | One had, out of the user's sight |
| `ban` of one who had left | See the roster | They were not in it |
| Too many circles, bans, invites or keys | Make it smaller | Nothing was large |
| `purge` of over 256 ranges | The same | It now makes several commits |
| A moderator's kick of another | Ask a moderator | |
| An unknown outcome | Look with `tail` | That passes over unread messages, and fails in a stopped group |
| A link or a profile of a later release | Paste it whole; remove the file | Only an upgrade helps |
| A taken handle | Change the request, or ask the operator | |
| TypeScript's `Forked` | The authority signed two histories | In a disputed circle, two authorities signed one each |

A message from below the floor still cannot be retracted: that takes its salt, and the command line stores no messages.

**Tests.** `crates/guildhall/tests/cli/true_words.rs`.
