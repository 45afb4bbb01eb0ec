# K206: snapshots of two volumes may not restore

**Closed** by [`guildhall backup`](../decisions/backups.md), which writes one view of a running server, whatever its volumes. The manual no longer offers snapshots as a way to back up.
The tests in `backups_taken.rs` restore a server whose sealed directory is apart, after purges that replaced its packs.

**Found by** the tester of the operator's procedures, a model. 0.3.0 had it too.

**How it showed.** The manual allowed a backup by snapshot, with no stop. With `sealed_directory` on its own volume that is two snapshots. Taken 2 s apart under load, 4 of 10 pairs with the
sealed one first could not restore a server. With the data first, a pair fails if a checkpoint falls between them.

**Cause.** The manifest is on the data volume, and lists packs on the other. A checkpoint adds a pack, and an erasure replaces one.

| Option | Verdict |
|---|---|
| The sealed volume first | The later manifest lists a pack that is in neither snapshot. |
| The data first, and a restore that ignores newer packs | An erasure in between has removed a pack that the manifest lists. The check also keeps an old data directory from sweeping newer history. |
| Keep replaced packs for a while | Purged text would stay longer, and any wait can be too short. |
| A manifest on the sealed volume too | A change of format, and not tried. |
| Pause the replica with SIGSTOP for both snapshots | It shows what a killed process leaves. The manual now gives this, beside one snapshot of both volumes. |

With the pause, 20 of 20 pairs restored, ten in each order, 2 s apart and under writes and retractions. No request failed meanwhile. Each snapshot was a `tar` of the directory: no volume manager was tried, nor `systemctl kill`.

**Test.** The expected failure was `snapshots_of_the_data_and_the_sealed_volume_restore_if_taken_in_the_right_order` in `crates/server/tests/known/snapshots.rs`. It first checks that a pair of one moment opens.

## A trial restore with a network

**No fix exists.** A trial has the key, the config and the backup of a real restore, and is run by the same commands. A real one must announce itself, or its users and groups stay lost. So only something outside could tell them apart.

| Sign | Why it fails |
|---|---|
| The real server still answers | It may be down or cut off during the trial. And at the same addresses, the trial reaches only itself. |
| The operator says that it is a trial | That is the word that the manual asks for already, by leaving out the network. Whoever forgets one forgets the other. |
| Silence until `reopen` | A trial that shows anything includes that step, and a home of one replica has none. |

`backup --check` tries a backup with no key and no network.

## A second reading

By the third tester of stores and rescues, a model. Nothing was built.

**It holds only while the real server is down or cut off.** A trial is usually run beside a working server. A witness that hears a restore announce itself could first call the addresses that it knows, and refuse if an unrestored process with that key answers. The witness makes that call, so equal addresses do not defeat it. So no complete fix exists, but the common case has one.

**Test.** The expected failure `a_trial_restore_with_a_network_leaves_a_working_server_alone` is in `known/mistaken_words.rs`. Once the trial reopens a group, the real server stands down.

## The real server's ticks

**Fixed, where a witness hears the real server.** A held server asks up to 16 of its witnesses for its key's newest tick. If that is under 15 s old, it waits until it would be, and asks again. If there is a newer one, another server runs under its key.
It then reopens nothing unless a person takes the risk, and does not date its card, so nobody is sent to it.

| Option | Verdict, by reasoning |
|---|---|
| The witness calls the addresses that it knows | A new call for every witness, and a rule for who answers it. Ticks are there already. |
| Refuse while the newest tick is fresh | A quick real restore would be refused, and a clock would decide. |
| **Wait for the next tick** | Chosen. It costs up to 15 s, and only just after the old machines have stopped. A lying witness can replay only ticks that were signed. |

With the real server down or unheard, the first argument stands: a trial is then a restore. The test is `saved/trials.rs`, the former expected failure.
