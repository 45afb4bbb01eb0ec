# K1561: a refused command locks the former program out

**Fixed.** Found by a tester, a model. A user upgraded before their server, was refused, and went back. The former program then called the group's file damaged.

**Cause.** Every opened group was saved again, in a new form under the old version.

**Fix.** A file is written only if what it holds has changed. Files now have version 2, so an earlier release names the cause.

**Test.** `a_command_that_learns_nothing_leaves_an_earlier_releases_files_as_they_are`, in `cli/profiles.rs`.
