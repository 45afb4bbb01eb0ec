# K600: trial votes fill a slow link

**Closed.** A replica asks each peer for one trial vote at a time.

**Found** when `direct_joins_that_nearly_fill_a_server_get_in_again_after_a_pause` failed under [group commit](../decisions/group-commit.md). Other lengths of pause showed that it had passed by luck:
the server began to recover, and then served next to nobody for another 15 s or more.

**Cause.** A follower that heard no leader sent about fifteen trials a second, on a connection that the full link gave one or two packets. Its pings queued behind them, so it still took the round trip for 2 ms after the link had cleared.
It then unseated a leader that was only slow, and the callers who were refused meanwhile filled the link again.

| | Pauses after which it relapsed |
|---|---|
| Two batches in flight | 2 of 6 |
| One | 1 of 6 |
| **One, and one trial at a time** | 0 of 12 |

The test now has three lengths of pause. While the round trip between replicas is over 3 s, they still serve nobody. That is **open**, and not traced. The expected failure is `replicas_that_are_four_seconds_apart_still_take_a_write`.
