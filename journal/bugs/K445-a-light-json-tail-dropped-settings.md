# K445: `--json tail --light` dropped changes of settings

**Closed**, and never released. After a skip the library hands a change of settings over as a notice. The text output showed those, and the JSON output did not.
It now prints a `notice` event. A plain commit would come twice to a script that later resumes in full.
