# K392: The upgrade check sees a copy shrink

**Closed.** Nothing had been dropped. A start puts off folding the runs of an unpromised copy that it finds in the log, and `status` counted only what was folded. It now counts both.

With the program of `065a8f4b` as OLD, `npm run promises -- --seed 39110 --upgrade-from OLD` failed `noLiesOrCrashes` with "the copy shrank", in two runs of two.
The target of a handoff showed 228 and 242 commits before its upgrade, and 0 as soon as it served. The check is unchanged, and passes.
