# K1037: `status` passes beside a group that nobody serves

**Fixed.** Leads of the authors of earlier fixes, all models.

| Where it passed | It now fails |
|---|---|
| At a target whose promised copy waits | After a minute with nothing from the source |
| At a source whose target began and then died | A minute after the release, while the target answers no ping |
| At a standby that was restored from before the group came to it | Once it hears of that. The group counts as held. |

A dead standby still fails its authority's `status`, which now names `standby dismiss`.

**Tests.** `one_history/verdicts.rs`. All three failed first.
