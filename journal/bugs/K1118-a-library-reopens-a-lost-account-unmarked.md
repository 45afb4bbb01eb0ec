# K1118: a library reopens a lost account unmarked

**Fixed.** Found by the tester of replaced keys, a model. A home is restored from before the account. An app registers and deposits again, its replacement reports success, and the phone writes on in its own group.

**Cause.** A library cannot tell that registration from a first one. The command line and the page remember it, and set `mayLackGroups`. An app has to do the same.

**Weighed.** A restored home could mark every vault that is begun later, which would put each new user in doubt for good. Still to try: keep in the stored keyring that it has had a vault.

**Fix.** The keyring lost: a second device, or a copy that was stored before the registration, would not know. The default is turned round instead. A deposit says `Gap::Unknown` unless the app sets `isFirstHome`, and the home decides.
It marks the new vault if it has ever gone back, or has closed a vault whose user's hash has the same first 16 bits. Those name nobody, and are at most 65,536 rows. The command line and the page set the option for a new user.

**Cost.** At a home that was once restored, a new user of an app that does not set it needs `replacementOfAll` once. So does one in 66 at a home with 1,000 closed vaults.
A home knows nothing of what 0.5.0 lost or closed whole. A vault that was opened again under that release is [marked](K1211-a-vault-of-0.5.0-passes-for-whole.md), and one that an app opens again only now is not.

**Tests.** "an account that is opened again is not taken for whole" in `clients/typescript/test/recovery.test.ts`, and `a_vault_that_follows_a_closed_one_is_not_taken_for_whole` in `crates/client/tests/client/keys.rs`.
