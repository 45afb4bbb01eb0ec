# K2143: a witness that was no home let a standby stop a healthy successor

**Fixed.** Found by a tester, a model, on real processes.

A group is handed on while its standby is cut off. The standby's operator then rescues the old server's groups. Only a home could tell it of the handoff, and a named witness has no chain. So that gave its word, the healthy successor stopped, and the chain had two branches.

**Fix.** Each question to a witness names the tenure by which the group came to its server. The witness gives no word against an earlier one than it has renewed, and the standby's operator is told that the group was handed on, with or without the risk.
A renewal keeps that number, so it does not bar a standby that has missed one. The witness learns about how often the group has moved, and commits once for each move.

**What stays.** A word that comes before the successor's first question still stops it.

**Test.** `two_of_three::a_witness_that_is_no_home_gives_no_word_against_a_server_that_has_handed_the_group_on`.
