# K44: a replica on a slow link never caught up

**Found by** the testers of the core and of the operator's procedures, both models, with the scripts `log/4` and `operator/13`. At 8 Mbit/s a replica that lacked 12 MB had taken
none of it after two minutes, while its link had carried 119 MB.

**Cause.** A request of entries had 5 s and a refill's part 10 s, however well their bytes moved. Several share the link, so all ran out of time together, and were sent again whole.

**Fix.** Both limits now count silence. A refill's answer may take any time while its chunks keep coming. A request of entries is an upload, whose own progress the caller cannot
see, so it goes by `Net::progress` for that peer, as copies and trunks do. Heartbeats and empty requests keep their fixed limits.

**Options.**

| Option | Why not |
|---|---|
| Halve the request after each timeout | One entry can be too large for the link, and each halving costs a whole timeout. |
| Time a refill's part by the peer's progress too | Other traffic would keep a part waiting for good on a peer whose history disk hangs. |

**Measured**, one run each on a busy machine. Both scripts pass with and without their controls.

| Script | Link | Behind | Caught up after | Carried |
|---|---|---|---|---|
| `operator/13` | 8 Mbit/s | 10 MB, one log | 10 s | 10 MB |
| `log/4` | 8 Mbit/s | 12 MB, three logs | 26 s | 25 MB |

`operator/13` also passes at 2 Mbit/s. The waste with three logs was not traced. A likely cause is that a later request which ends over 100 ms before the one ahead of it is turned away, and sent again.

**Tests.** `log/full_links.rs`, `a_replica_catches_up_on_a_link_that_takes_long_over_each_request`, and `server/refills.rs`,
`a_refill_of_many_streams_ends_on_a_link_that_takes_long_over_each_part`. Both failed before.

## A round was given up while its manifest arrived

When letters grew by 40 bytes, the test below no longer caught up even once the purges paused. The manifest filled the link, no whole letter came in time, and each round ended
after 25 s with "the peer fell silent". Bytes from the peer now count as its being there. The test is unchanged.

## Many streams, and purges that never pause

A refill in which even an empty round took over 20 s could not end, since each purge trims the log within that time. An empty round carried the manifest, about 80 bytes for each stream.
With 4,000 circles, 40 kbit/s and a retraction every 5 s, the replica had not caught up after ten minutes. With 2,000 circles it failed at 32 kbit/s, and caught up at 48, 64 and 100.

A later round now gets its manifest as the difference from the last (`log/src/deltas.rs`). Both sides cut it into pieces of about 2 KiB where its content says, and the follower names its pieces by their hashes.
Those names are about a seventieth of the manifest, so the same limit remains for a server with some fifty times as many streams on such a link. That figure is reckoned, not measured.

| Option | Why not |
|---|---|
| Hold the trim for longer | Purged text would outstay its promised time in the log's files |
| Leave out the streams that have not changed since a date | The directory and the accounts would still cross whole, and erased streams need a list of their own |
| Have the leader keep the last manifest | Memory for each follower, and nothing to go on after an election |

The test is `a_refill_of_many_streams_on_a_slow_link_ends_although_purges_never_pause`, in `server/refills.rs`, which was the expected failure.
