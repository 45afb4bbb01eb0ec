# K163: a start hides why it cannot lock its directory

**Fixed.** Found by the tester of the operator's procedures, a model, on real processes, with a control that passed.

**How it showed.** In a directory that root had made, `serve` said "lock acquisition failed due to I/O error", and not "Permission denied".

**Cause and fix.** It printed the `TryLockError`. It now prints the error inside.

**With it.** `status` advised to start or replace a replica when a disk was full or hung, and now points to the disks. A log's disk that gives errors is no longer called only slow.
A renewal no longer says that it copies the history, and the help for `server` names copied files.

**Test.** `a_directory_that_cannot_be_locked_is_named_with_the_cause`.

**Cost.** None.
