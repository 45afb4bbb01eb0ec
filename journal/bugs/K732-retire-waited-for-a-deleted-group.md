# K732: `server retire` waited for a group that had been deleted

Found by the tester of backups, a model (the case `backup/03`). Once the next server had deleted the group, `retire` said for good that it "gave no answer".

**Cause.** A deleted group answers `Blocked`, which was taken for silence.

**Fix.** It counts as needing nobody, as it already did for a home's card and a user's certificate.

**Test.** `a_group_that_its_next_server_has_deleted_needs_nobody` in `reachable/retirement.rs`, which failed first.
