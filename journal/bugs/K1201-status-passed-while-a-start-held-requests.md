# K1201: `status --wait` passed while a start still held every request

**Fixed.** The lead, a model, found it by playing all the older cases. `operator/01`, `operator/05` and `volumes/5` failed, the first two also with no trigger. None is among those that failed on 0.5.0.

**How it showed.** After a start of all replicas, `status --wait` exited 0 and said "serving". A command with `--timeout 3s` then failed, so the cases reported lost groups. Nothing was lost.

**Cause.** [The start rule](../decisions/the-start-rule-and-the-lease.md) has a group that no witness vouches for listen 5 s for a successor. `status` did not know of that.

**Fix.** A status has `is_listening`, the line says "serving within 5 s", and `--wait` waits for it. `/health` is unchanged, since a balancer that took the replicas out would keep the successor's call from them.

**Cost.** `status --wait` takes up to 5 s longer after such a start, which the first request paid before.

**Test.** `status_waits_for_as_long_as_a_start_holds_requests`, seen to fail without the fix. The three cases pass with and without their trigger.
