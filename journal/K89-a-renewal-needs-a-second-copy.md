# K89: `--renew` needs room for a second copy

**Open. No fix has been tried.** Found by the testers of the record and of the operator's procedures, both models, on real processes.

## How it shows

A group of 7 MB is on disks of 16 MiB, which are over half free. A renewal of its key ends with `NoRoom`, so a key that has leaked goes on
signing. The testers saw the same with 39 MB on 100, and with 100 MB on 256. By reading, no group can renew once a server's groups take a
quarter of its memory.

## Cause

A renewal is a handoff to the same server. It copies the whole group into new spaces (`TenureState::space`), and asks for room as any copy
does (`authority/src/handoff/target.rs`).

## Expected failures

- `a_tenure_key_is_renewed_on_a_disk_that_is_half_free`, in `crates/server/tests/known/renewals.rs`

Also run once with the trigger left out. On disks of 64 MiB the key is renewed.

The testers suggest that a renewal keep its spaces, and add only the seals.
