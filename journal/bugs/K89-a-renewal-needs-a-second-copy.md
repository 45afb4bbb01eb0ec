# K89: `--renew` needs room for a second copy

Found by the testers of the record and of the operator's procedures, both models, on real processes.

## How it shows

A group of 7 MB was on disks of 16 MiB, which were over half free. A renewal of its key ended with `NoRoom`, so a key that had leaked went on
signing. The testers saw the same with 39 MB on 100, and with 100 MB on 256. By reading, no group could renew once a server's groups took a
quarter of its memory.

## Cause

A renewal was a handoff to the same server. It copied the whole group into new spaces, and asked for room as any copy does.

## Fix

One command, `SourceStep::Renew`, seals the streams, ends the tenure and begins the next on the same streams. `TenureState::stored_as` keeps the name of their spaces. A checkpoint removes only the old
tenure's table, which has the key, and a replica that missed the renewal refills from the streams that it has. The chain's record and the seals are as before, so readers see no difference.

Keeping the old tenure as released beside the new was not taken: both would write one stream's table. A renewal whose copy had begun before the upgrade ends as a handoff.

It costs one checkpoint that writes the group's rosters anew. Homes get no notice, since their trunks stay where they are.

## Tests

In `crates/server/tests/server/renewals.rs`. `a_tenure_key_is_renewed_on_a_disk_that_is_half_free` was the expected failure.
`a_renewal_keeps_the_history_and_erases_the_old_key_and_what_is_purged_beside_it` guards the shared spaces through checkpoints, a refill, a restart and a handoff.

The simulation's lie `OfferTwice` then happened in none of 64 focused seeds: since mandates, it seems to have worked only on a liar's own renewals. The liar now has an attempt fail after its acceptance,
and gets a second when the owner repeats the order, so the lie reaches an honest target again, in 22 of 64 focused seeds.
