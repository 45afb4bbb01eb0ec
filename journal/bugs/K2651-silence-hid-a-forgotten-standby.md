# K2651: silence hid a forgotten standby

**Fixed.** Found by a tester of the operator's tools, a model. A group with no home elsewhere got a standby after the backup. `server reopen` said that nobody had answered, and advised `--risk-fork`, which reopened it beside that standby.

**Cause.** The named witness was asked only after a home had answered, and never under the flag.

**Fix.** It is asked first, about a standby and about a twin. The flag passes over its silence, but over its yes only for a group that is named. The test is in `one_history/forgotten_standbys.rs`.

**Cost.** The refusal for silence can take 15 s longer, and a reopening waits once for a silent witness, also under the flag.
