# K1102: a reopening passes over a key replacement

**Fixed.** Found by the tester of the fixes for rescues, a model. Only the standby had a member's new key. A plain `group reopen` went through, the standby erased its copy, and the stolen key wrote again (the case `r2-rescues/02`).

**Cause.** The fix for [K927](K927-a-reopening-erases-the-standbys-newer-copy.md) counted no commit that the tenure signs. It signs a member's certificate too.

**Fix.** `Certify` and `CertifyAtHome` count as a member's, for the refusal and for keeping the copy. To count every commit would refuse a reopening for an expiry or an address, which come again by themselves.

**Test.** `a_replaced_key_that_only_the_standby_has_is_neither_passed_over_nor_erased`, seen to fail without the fix.
