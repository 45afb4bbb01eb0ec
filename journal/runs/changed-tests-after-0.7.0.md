# Tests that were changed after 0.7.0

A model that wrote none of these changes read them against `58b4e198`, without compiling or running anything.

## Weaker, or in doubt

| Test | Change | Verdict |
|---|---|---|
| `after_handoffs::a_source_that_was_lost_late…` | It wanted the lost source to become the standby at once, and was marked to fail. It now wants a true reason, runs `server drop`, and then names it. | **Weaker, and it hides half a bug.** Only the false message is mended. The server still cannot be the standby while it keeps its copy. |
| `rushes::a_slow_authority_that_has_room…` | It failed with 731 joins a second, for a limit of 750. It now wants no refusal, and waits that grow by under 0.4 s in 3 s. | **In doubt.** The sum is right: that growth is 750 a second, and the load is the same. But the measure was changed after a failure, and the longest wait has grown from 0.93 to 1.27 s for no known cause. |
| TypeScript's "an owner gives up on a dead source in time" | It failed on a starved machine, with 11.3 s for a limit of 11. It has moved to `test/timed`, which runs after the others. | **Weaker conditions, with the same limit.** Its load was eased after a failure. K2380 stays open, with no test that shows it. |
| `spot_checks::a_home_that_passes_a_tail_on_at_a_quarter…` | The reader is told within 41 s, but reports `Silent`, where it was `Withheld`. | **Weaker, with the promise.** It is the stated price of not accusing slow homes. A liar that trickles, or says to wait, is not named. The test allows it 131 s before it is left, where the promise gives 70. |
| The judge's rule `Hidden` | An answer to `Offers` may name a circle to whoever has had an offer there. | Weaker, and right: it was a false alarm. It does not check that the offer is still open. |
| The lab's servers | A member's quota is 1,000,000 MiB an hour, where it was 32. | Weaker, and stated. One author stands for many. No gate has moved, but the lab no longer meets a quota. |
| `members::if_one_of_the_last_two_is_lost…` | The last voter must take no write until a second is back. | Stated price. Stricter on safety, weaker on availability. |
| `jumps::only_a_stop_of_all_makes_a_jump…` | A clean stop must jump, where it must not. The checkpoint is tried by a rolling restart. | Stated price. |
| `two_of_three::a_witness_that_restarts…`, `leases::with_both_dead…` | A restarted witness renews beside a dead standby only if it names a witness. | Stated price of closing a fork. Both cases are checked. |
| `two_of_three::in_each_order_of_upgrades…` | A cut from a standby of 0.6.0 must stop the signing. | Stated price of closing a fork. |
| Four set-ups that now use `Scene::witnessed` | The witness starts before the founding. | Stated price: a founding waits for it. |
| The router's `a_dead_home` and `a_frozen_home`, and TypeScript's "goes back to its home" | 12 checks for 6, 2 for 1, and direct after 1 s for 10. | Stated price of going back sooner. A new story keeps the long rest for a home that flaps. |
| The simulation's `WakeUps` | It starts on the old commands, where it went back to them. | Stated price of a shorter way back. `one_history/rules.rs` tests that way, without faults. |
| The planted fault `AskNoJoiner` | It switches off a second rule too. | A little weaker. Its test no longer shows that the first rule is needed by itself. |
| `rearranged_homes.rs` | None, but a config no longer sets what it varies. | It now proves little. `moved_replicas::a_homes_tails_go_on…` takes its place. |

## As strict, or stricter

| Test | Change | Verdict |
|---|---|---|
| The case `core7/03` | It requires a hold, and none in the control, and reopens before it reads. | As strict. As before, it passes if there is no receipt. |
| Expected failures of K526, K1115 (rescue), K1593 (clean stop), K2321, K2353, K2354 | The marks are gone, and the bodies are the same. | Stricter |
| `key_logs::a_home_keeps_the_head…`, and the page's `lost-places` | Each had asserted a bug, and now asserts its fix. | Stricter |
| `held_heads` (three tests), TypeScript's `saved`, and `governance::a_forking_server…` | Their liar ignores a reader who shows it a lost head, or its stop is undone. | As strict. An honest server now stops there. |
| TypeScript's "a direct tail stays put…" | The rest is required at a home's second failure, where it was at the first. | As strict, for the new rule |
| `link_rate` | Moved. One stall must cost nothing, where it could cost two thirds. | Stricter. The other limits are the same. |
| The simulation's fronts and `Rollbacks`, and the models of runs and of the store | Fronts are not restarted. Witnesses go back, are restored or are silent. Values are deleted. | Stricter. Old seeds draw other runs. |
| The simulation's check that replicas agree | It is off while learners are ahead of a rollback, in one new story. | As strict in all old ones |
| The router's `anything`, and `routes.json` | One more kind of event, and new vectors | As strict |
| `stolen_devices`, `wake_ups`, `front_door`, `placing`, `a_restart_holds_a_group…`, the page's `groups`, and TypeScript's `jumps`, `stranded` and `wake-ups` | More assertions or cases | Stricter |
| `a_command_says_which_format…`, `a_state_that_was_stored_without_losses…`, TypeScript's `moderation` | A new format, and new fields | As strict |
| Harnesses, the push service's mock, and the lab's reports | New helpers, faults and figures | As strict. No old scenario or budget has changed. |

## Promises that now say less

| Promise | Change | Verdict |
|---|---|---|
| A home that hides commits is reported, and avoided for ten minutes | Not if it trickles or admits a delay. It is then avoided for 30 to 60 s. | Price of a fix. The promises do not give that time. |
| Five voters go on through a zone and then one more | Only if two zones are left | Price of a fix |
| After `--lost`, nothing is lost if one of two is left | If it has run on. Writes wait for a second. | Price of a fix |
| With a witness, a clean stop makes no jump | It jumps. A founding waits for the witness. | Price of a fix |
| A dead standby stops nothing while the witness answers | It does if it runs 0.6.0, or if a witness with none of its own restarts. | Price of two fixes |
| A witness exposes a rollback | Not one of under 13 s with no start in it | An old gap, now stated. It is not fixed. |
| An upgrade can be undone until a new feature stores something | For ten minutes at most | Price of a fix |
| A home forgets a user who leaves | It keeps the id and public keys, and any server can ask for them. | Price of a fix |
| Moderators make 1,000 channels, and give 16,384 timeouts | One makes 100 a day up to 900, and gives 8,192, and none while the time is in doubt. | Price of fixes |
| The limits on tails and requests | They shrink below 4 GiB, and from 66% of the memory in use. | Price of a fix |
| Kubernetes rolls the replicas | The operator deletes each pod. | Price of a fix |
| A false accusation of a home fails no call (K2355) | One call can exit 5. | An open bug that is worse than was known. It has no test. |
| A full house keeps its budgets | This code's one run failed two gates. | Open, and stated |
