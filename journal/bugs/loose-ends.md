# Suspected faults that were left after the first mends

Each was first shown by a test that failed.

## An order to hand off could be sent again

The source remembered only the last request's digest. Sending all of an owner's old requests again, after two
failed attempts and a refused order, moved the group to tenure 1.

| Option (only the last was built) | Why not |
|---|---|
| Remember every digest until it expires | A request that a home kept back, or that a fast clock dated ahead, was never seen. |
| Refuse requests signed before the last abort | It rests on the owner's clock. |
| The request names the attempt's number | Chosen. It needs no stored state, and costs the round trip that asking for the time did. |

A request that no attempt ever came of, as when the source's disk was full, stays good until it expires. And
a source that holds a signed order can always use it, since the order has no time in it.

## A change of state came twice

A light session delivered changes of settings, and whole gaps, beyond what it had skipped. A cursor of two
positions cannot record those. Storing them has no bound. So a session delivers only what its cursor records,
and a later full one brings the rest. The price is that a light session reads settings from its follower.

At first the user's own removal was exempt, because it ends the cursor. Simulation found two seeds in which it did not:
the user came back to a group with full history, a light session met the removal in its gap, and a full one brought it
again. It also came twice if the application stopped between the removal and `StreamRemoved`. Now a removal in a gap
waits like any other change, and one in the tail moves the cursor past itself as it is handed over. Withholding that one
too would leave a light session with no word of why it ended. Deleting the cursor there would lose `StreamRemoved` in a crash.

## Heads that nothing linked

A listing has no proof of descent. Nor do two answers that were asked for from the same head, or the heads of two
processes, and the later simply replaced the earlier. All now wait as receipts do, until a verified commit at
their position matches. That costs a read when the heads differ and no tail passes by. A proof in the listing
would save that read, but would not mend the other two.

Wrong guess: that merging could keep every loser. A process that saves often would then pile up its own past
heads in the file, hence `merge_since`.

## The wrong server was blamed

Only a head beyond the seal was laid to the source, and only on an open. Blaming the signer whenever a proof of
descent fails would let the target frame it, because proofs are not signed. The client instead reads the commit at
that position, and finds the signer's seal by bisection. This runs only once the call has failed.

## Bans and invites

65,536 bans kept 16 MiB. A limit for each circle would be multiplied by 1,024 circles, so it is on the sum over
those that the author moderates or has just closed. Anyone could then use up a victim's room by promoting them in a
full circle, so each circle's first 64 rows are free.

## No faults

Retention: the promise is the time of the purge, and `Expire` is taken on a full disk too. The test of a kept
request, which once spun for ever, ended and passed on each of 400 seeds.
