# K220: `handoff` waits without end for a source that is lost at the release

**Closed.** The wait judged the source by how its one patient request failed, and a silence never fails. Beside that request the owner now asks the source for the attempt's number, each second, with the
usual time limit. That begins nothing and needs a quorum, so it shows that the source works however long the copy takes. The wait ends once none has been answered for the time limit. The sum of outages went, and the
first question of an order, which had no limit either, has one. Both expected failures pass, within 25 s of a limit of 20 where they allowed two minutes.

Found by the model that tested [K201](K201-a-waiting-handoff-gave-up.md)'s fix, on real processes. Release 0.3.0 has it too.

**How it showed.** The two servers lost contact at the release, and the source then went away for good. The command had `--timeout 20s`.

| The source | The owner | `handoff` |
|---|---|---|
| Killed | Has no home | Exited 7 after 21.6 s |
| Killed | Has a home | Still waited after 400 s |
| Paused | Has no home | Still waited after 400 s |

The wait itself loses nothing. The owner can interrupt the command and repeat it, but is not told that the source is gone.

**Cause,** by reading. An order has no deadline (`Routing::Patient`), since a copy may take any time. `await_end` counts an outage only when the router gives the request up.
`Route::give_up` does so only once every server has refused or lied and the home cannot help, so a silence never counts. Which of those conditions fails for an owner with a home was not traced.

**The tests,** on simulated time, in `crates/server/tests/server/parcels.rs`.

- `a_waiting_owner_who_has_a_home_learns_that_the_source_is_gone`
- `a_waiting_owner_learns_that_the_source_is_silent`

Their control, `a_waiting_owner_learns_that_the_source_is_gone`, passes.
