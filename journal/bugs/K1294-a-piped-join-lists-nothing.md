# K1294: a join whose output was closed listed nothing

**Fixed.** Found by the third reviewer of keys, a model. `join LINK | head` exited 0 with no warning. `key replace` on another device then exited 0, and the first device wrote on in that group. No server had any fault.

**Cause.** A closed pipe ended the command before its deposit.

**Fix.** It goes on to the deposit. A join that a signal ends leaves that [due](K1291-a-join-that-the-home-missed.md).

**Test.** `a_join_whose_output_nobody_reads_lists_its_group`, seen to fail on the program without the fix.
