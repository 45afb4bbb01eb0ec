# K2751: a link that admitted nobody still showed a preview

**Fixed.** A tester, which was a model, found it (`rules7/06`). A link's one use was spent in a circle, and it went on showing the group's name, topic and size. So did a link that was over its rate.

**Cause.** A preview asked only the group-wide fold, and not its rates.

**Fix.** `Group::preview` also asks the counts that span streams, of links and of passes, and the invite's rate. `invite list` still gives each stream's own count of uses, since a lower one would show that a hidden circle was entered.

**Test.** `previews::a_link_that_is_used_up_in_a_circle_or_over_its_rate_shows_nothing`.
