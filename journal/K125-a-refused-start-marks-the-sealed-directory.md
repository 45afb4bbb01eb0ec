# K125: a refused start on copies spoils the later upgrade

**Open. No fix has been tried.** Found by the tester of the disks' fixes, a model, on real processes, with a control that passed.

**How it shows.** 0.4.0 is tried on copies of 0.3.0's data that share `sealed_directory`, and stays shut. 0.3.0 goes on with the originals. At the real upgrade all three replicas exit, and wrongly advise starting empty. Removing the `made-*` files from the sealed directories brought everything back.

**Cause.** `load` marks a sealed directory at opening if that log has no sealed pack yet.

**Worth trying.** Mark it only once the replica is let in.

**Expected failure.** `a_start_on_unconfirmed_copies_leaves_an_earlier_releases_sealed_directory_unmarked`
