# K1119: a link that is repeated out of order comes untied

**Open. No fix was built.** Found by the tester of the fixes of keys, a model. [K1000](K1000-a-tied-invite-showed-a-hidden-circle.md)'s fix caused it, and is kept since its leak took only plain use.

After a loss, `lost --repeat --only` can land a link's later invites before its first. The authority then sees no tie, so a link of one use that is cut apart admits one person to each stream. A plain `lost --repeat` keeps the order.

| Option | What stands against it |
|---|---|
| Keep a row for every limited invite to a circle, in case its first follows | The row of a first that never comes stays until the expiry, also after a revocation |
| Have a repeat of a tied invite take its first along | Nothing but time |

The expected failure is in `known/untied_links.rs`.
