# A profile grew with the square of its circles, until no command worked

**Found by** the tester of the clients, a model, with the script `clients/03`. After 450 `circle create`s the group's file passed the
16 MiB that the program would read. Every command then failed, for every group, `group forget` too.

**Cause.** A stored head keeps the statement that it came in, and a snapshot's statement names every stream. A head that had not moved
kept its old statement, so N circles kept N statements of N heads. So did each circle that was left, for good. Reads had a limit and writes
had none, and listing the groups failed on any one file.

**Fix.**
- The same head takes the newer statement of the same tenure, so all present streams share one.
- Heads that cannot be checked, as of circles that were left, keep the newest statements up to 4,096 heads in all. An older one keeps its
  head, tenure and time, and still makes the client refuse another history. It only cannot give evidence for others.
- The program reads its own files at any size. The limit stays for files from other people.
- A file that cannot be read is a warning, and its group goes by its id.

| Option for circles that were left | Why not |
|---|---|
| Drop their heads sooner | An authority could then show such a circle with another history |
| Store each head once, and statements as lists of numbers | Still the square, and it changes the shape that applications serialize |

**Tests.** `a_stored_state_grows_in_step_with_the_circles_that_were_entered_or_left` in the server's `many_circles.rs` (3,337,948 bytes
at 300 circles without the fix, under 60,000 with it), and both in `crates/guildhall/tests/cli/profiles.rs`. All three failed without the
fix. The script passes now with and without its control. A profile that `2f16cb8` had grown to 16,780,878 bytes opened, and had 340,791
at 1,024 circles, and 2,308,668 once all had been left one by one.

**Cost.** No portable evidence against the oldest of those heads. With 1,024 circles that is all but the last four or so snapshots'.

## An abridged statement could be sent as a witness

**Found by** the tester of the clients' fixes, a model, by reading. `hold_to_heads` showed the authority the statement of a contradicted
head even if it had been abridged, so that its signature no longer held. Both places that disown an answer now choose their witnesses
in one function. `an_abridged_statement_is_not_shown_as_a_witness` tests that function. It was not shown on real processes.
