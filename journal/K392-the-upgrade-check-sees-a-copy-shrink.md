# K392: The upgrade check sees a copy shrink

Open, seen in one run of one. At `c3fa9420`, with the program of `065a8f4b` as OLD,
`npm run promises -- --seed 39110 --upgrade-from OLD` fails `noLiesOrCrashes` with "the copy shrank".
The target of a handoff showed 228 commits before its upgrade, and 0 as soon as it served.
The handoff then finished, and all 48 comparisons of histories, rosters and bans held.

Either the unfinished copy was dropped, or the check asks too soon: it does not wait, and a start puts off
folding an unpromised copy (docs/architecture.md). Neither is confirmed. The check is unchanged, and is the reproduction.
