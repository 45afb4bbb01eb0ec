# K179: a first sealed write that was cut short stopped the upgrade

**Fixed.** [The upgrade](../decisions/an-offline-upgrade.md) removes no pack, so it need not know whose an unlisted one is. The start's three ways to account for them are gone. The rest is the earlier record.

Found by the tester of the disks' third fixes, a model, on real processes, with a control that passed.

**How it showed.** An earlier release with a `sealed_directory` was stopped while a store wrote its first pack there, in a checkpoint or a refill. Under 0.4.0 that replica exited, so the server stayed shut. It could strike all three.

**Cause.** [K2](K2-a-refused-start-swept-sealed-history.md) took a sealed directory with no stamp and no listed pack for another server's. That refusal was final, and came before [K116](K116-an-older-copy-swept-a-sealed-directory.md)'s rehearsal.

**Fix.** The store no longer judges this. The blocks of such packs are in doubt, and the start accounts for them in one of three ways.

| Left by | Sign | Then |
|---|---|---|
| A checkpoint | The log makes every block | The store opens |
| The refill of an empty replica | The log has a term and has not caught up, and neither directory has another store's mark | The store opens. Two replicas can be so in a restore, where none is whole. |
| A replica that was behind | A fellow has a stream whose blocks go in one of the packs' spaces, and both fellows are whole | Set aside and refilled |

| Option | Why not |
|---|---|
| Only ask whether both fellows are whole | One replica that is given another server's directory would erase it |
| Ask whether a fellow holds every block | A fellow's gate is shut then, and it knows only its checkpoint |
| Tell an earlier release's log by its lack of a history | A wrong guess: it is read with the common name |

**Tests**, in `server/swept_history.rs`: `a_logs_first_sealed_write...`, `a_first_sealed_write_that_was_cut_short_in_catching_up...` and `two_refills_that_were_cut_short...`.
`another_servers_packs_are_not_given_up...` holds the other side. `wrong_directories::another_servers_data_or_sealed_directory_is_refused` expects the new kind of error.

**Cost.** Another server's directory of an earlier release is refused after a minute, where it was at once. There is one more kind of request between replicas.
A data directory that was copied in mid-refill may sweep that replica's later packs of an earlier release. The replica that it was filled from still refuses.

## What remains

Packs that no replica knows look exactly like another server's. That is so if they outlasted the erasure of a log's only group with sealed history, or if a replica that was behind fetched
a group that is newer than both fellows' checkpoints. The start is refused, and now says to move the packs away. `packs_that_outlasted_a_logs_only_group_stop_no_upgrade` is the expected failure, and also takes that step.
