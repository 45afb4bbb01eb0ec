# Follows apart from cursors

**The problem.** A channel was followed if it had a cursor. So a running tail undid an unfollow, a loss or another process's session ended a follow, and a channel that was followed again was not saved (K2702).

| Option | Outcome |
|---|---|
| Special cases for channels in the merge of cursors | Not built. Each of the seven finds needed its own. |
| A set, merged against a base | Not built. TypeScript's public `merge` has no base. |
| The time of each choice | Not built. The Rust client has no wall clock, and a user's may be wrong. |
| A count of choices for each channel, of which the higher stands | A process that has missed two choices loses its own. |
| **That count, and an unsaved choice goes past the stored one** | Chosen. It needs no base and no clock, and merging twice changes nothing. |

A TypeScript process takes on the store's follows at each merge, as it does its cursors. A Rust one keeps its own until it loads again.

**The cost.** TypeScript saves version 8, and Rust's positional form has one more field, so 0.7.0's libraries cannot read a state that this release has saved. States of 0.7.0 follow the channels that had cursors, which `fixtures/follows-0.7.0` shows. JSON profiles open in both releases.
