# K125: a refused start on copies spoils the later upgrade

**Found by** the tester of the disks' fixes, a model, on real processes, with a control that passed.

**How it showed.** 0.4.0 is tried on copies of 0.3.0's data that share `sealed_directory`, and stays shut. 0.3.0 goes on with the originals. At the real upgrade all three replicas exit, and wrongly advise starting empty. Removing the `made-*` files from the sealed directories brought everything back.

**Cause.** `load` marked a sealed directory at opening if that log had no sealed pack yet. And another's mark was refused even where every pack was the data directory's own.

**Fix.** The mark waits until the replica may change files. It counts against a store only if the sealed directory has packs that the store would remove, which also covers a trial that was confirmed.
The advice is mended with [K116](K116-an-older-copy-swept-a-sealed-directory.md).

**Tests.** In `server/swept_history.rs`, `a_start_on_unconfirmed_copies...` was the expected failure. `the_mark_of_a_trial...` holds the second half. It costs nothing.
