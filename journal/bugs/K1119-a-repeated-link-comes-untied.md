# K1119: a link that is repeated out of order comes untied

**Fixed.** Found by the tester of the fixes of keys, a model. [K1000](K1000-a-tied-invite-showed-a-hidden-circle.md)'s fix caused it, and is kept since its leak took only plain use.

After a loss, `lost --repeat --only` can land a link's later invites before its first. The authority then sees no tie, so a link of one use that is cut apart admits one person to each stream. A plain `lost --repeat` keeps the order.

| Option | What stands against it |
|---|---|
| Keep a row for every limited invite to a circle, in case its first follows | The row of a first that never comes stays until the expiry, also after a revocation |
| Have a repeat of a tied invite take its first along | Nothing but time |

**Fix.** The first option, without the row that stood against it. A limited invite to a circle whose first is not there keeps one row of its own, under the link that its salt would name. That goes at its revocation. A first that lands later finds the link and joins it.
The second option would have mended only this project's clients.

The other order had the same hole: the first lands and is used, and then the rest. A link now shares only the uses that its first has left. A stream forgets a used-up invite, so that leaves a row too.
A row for each spent use was written first, and dropped: an invite of four billion uses could have asked for as many.

**Cost.** Until the expiry, a row for each limited invite to a circle and for each person that it admits, and one for each used-up invite. Someone who came by the first before the rest landed spends another use on the rest.

**Test.** `a_link_has_one_count_in_whatever_order_its_invites_land` in `whole/doors.rs`. Its first order was the expected failure.
