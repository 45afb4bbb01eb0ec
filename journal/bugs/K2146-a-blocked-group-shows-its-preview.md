# K2146: a blocked group shows its preview

**Fixed.** Found by a tester, a model. A preview was answered before the check of blocks, so a group that was taken down still showed its name and topic, and a blocked user saw any group's.

**Test.** `previews::a_blocked_group_shows_nothing`.
