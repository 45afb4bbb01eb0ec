# K1774: naming the standby as witness left a group with none

**Fixed.** Found by a tester, a model, on real processes. Two servers that name each other had no witness for a group whose standby is the other, so a rescue from a dead server was refused. With no witness named, a home was taken and the rescue worked.

**Fix.** Such a group takes a home too.

**Test.** `a_server_that_names_the_standby_as_its_witness_takes_a_home`.
