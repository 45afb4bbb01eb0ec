# K2656: a dismissed standby was told to risk a fork

**Fixed.** Found by a tester of the operator's tools, a model. A standby was dismissed while it was down. After the server's death, `server reopen --from` called the witness silent and advised `--risk-fork`, which took the group and undid a ban.

**Cause.** A witness that answers, and backs no lease, counted as a silent one.

**Fix.** The command says that, and the order that was signed ahead is not used, even under the flag. The test is in `one_history/forgotten_standbys.rs`. To keep dismissed rows at the witness was weighed: it would keep one for good for each standby that is dead.

**Cost.** A witness that was restored after the server's death answers alike. Each owner must then rescue her own group.
