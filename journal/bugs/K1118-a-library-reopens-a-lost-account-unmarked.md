# K1118: a library reopens a lost account unmarked

**Open. No fix was tried.** Found by the tester of replaced keys, a model. A home is restored from before the account. An app registers and deposits again, its replacement reports success, and the phone writes on in its own group.

**Cause.** A library cannot tell that registration from a first one. The command line and the page remember it, and set `mayLackGroups`. An app has to do the same.

**Weighed.** A restored home could mark every vault that is begun later, which would put each new user in doubt for good. Still to try: keep in the stored keyring that it has had a vault.

**Expected failure.** The last test of `clients/typescript/test/recovery.test.ts`, which closes the account in place of a restore.
