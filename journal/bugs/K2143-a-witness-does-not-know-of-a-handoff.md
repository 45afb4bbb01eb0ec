# K2143: a witness that was no home let a standby stop a healthy successor

**Fixed.** Found by a tester, a model, on real processes.

A group is handed on while its standby is cut off. The standby's operator then rescues the old server's groups. Only a home could tell it of the handoff, and a named witness has no chain. So that gave its word, the healthy successor stopped, and the chain had two branches.

**Fix.** Each question to a witness names the tenure by which the group came to its server. The witness gives no word against an earlier one than it has renewed, and the standby's operator is told that the group was handed on, with or without the risk.
A renewal keeps that number, so it does not bar a standby that has missed one. The witness learns about how often the group has moved, and commits once for each move.

**What stays.** A word that comes before the successor's first question still stops it.

**Test.** `two_of_three::a_witness_that_is_no_home_gives_no_word_against_a_server_that_has_handed_the_group_on`.

## A word that comes first

**Fixed.** The witness now answers `Refused` once a later server has asked, also to a standby that already has its word. That standby waits 12 s before it serves, so it hears this, cancels a rescue that was signed ahead, and releases the word. The word binds until then.

A successor that reaches neither the witness nor the standby in those 12 s has no lease, and is not healthy. That also ends what [K1944](K1944-a-mass-rescue-takes-a-group-from-its-healthy-successor.md) had left for a group with a witness.

Telling the witness before the release was not built. A handoff that then aborted would leave it refusing every rescue.

The test is `a_word_that_comes_before_the_successors_first_question_takes_no_group_from_it`.
