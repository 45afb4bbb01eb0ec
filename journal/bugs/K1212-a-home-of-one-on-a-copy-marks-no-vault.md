# K1212: a home of one on a copy marks no vault

**Fixed.** Found by the tester of upgrades, a model. A home of one replica was put back from a `tar`. `key replace` then succeeded, and missed a group that was joined since.

**Cause.** A lone log did not look whether its files were copies, so it recorded no loss.

**Fix.** It looks as a replica of three does, and records a loss, which marks the vaults. It asks the operator nothing. It keeps its history's name, since a new one would clear the sign of a copy before the loss is in the log.

**Cost.** A home of one that is moved to other disks cannot know that it lacks nothing, so each user gives `--all-listed` once. The same holds after growing to three, which the tester also showed, and which is left so.
A snapshot that brings back the very same inodes shows nothing, as in [K1011](K1011-a-rolled-back-home-marks-no-vault.md).

**Test.** `a_home_of_one_on_a_copy_of_its_files_takes_no_list_for_whole` in `crates/guildhall/tests/cli/stolen_devices.rs`.
