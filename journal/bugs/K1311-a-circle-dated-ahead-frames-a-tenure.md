# K1311: A circle that is dated ahead can frame the tenure that served it

**Fixed,** as the last paragraph says. Suspected by the author of [K28's fix](K28-false-heads-block-the-truth.md#the-creations-deadline), which brought it, and shown by the tester of the handoff's fourth fixes, a model.

That fix takes a creation whose deadline is over 300 s past a tenure's seal as proof that the tenure never had the circle. But a target takes commits up to two hours ahead, and dates the group by the group-wide seal alone.
So an honest tenure can serve such a circle. If it ends within those hours, its successor can drop the circle's past and deny the seal. Readers then give up their verified heads, and blame the honest tenure. Before, they called the circle disputed.

It takes a lying successor, and a circle whose founder and earlier authority dated it ahead, by a lie or by wrong clocks. The expected failure,
`a_circle_that_is_dated_ahead_is_no_proof_against_the_tenure_that_served_it`, shows that the two true entries pass the readers' rule. The lying successor was not built, and nothing was run on real processes.

None of these was built:

| Option | Against it |
|---|---|
| Also demand that the old statement's date allows the creation | A former authority dates its statements as it likes, so K28 would be back. |
| Refuse such a copy | The seal's date is known only after the release. An honest group with such a circle could not move. |
| Begin a tenure's dates no earlier than its newest circle's creation | It changes how an activation is applied. The leap shows a hidden circle, and retention must make up for it. It looks the best. |

**Fixed.** Readers go by [the tenure that a creation names](K28-false-heads-block-the-truth.md#a-creation-names-its-tenure), and by no date. The fold refuses any other than its own, so no copy brings such a circle either. The test is `no_history_has_a_circle_that_names_a_later_tenure_and_no_date_stands_for_one`.
