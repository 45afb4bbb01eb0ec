# Store a loss, then show it

**Problem.** A server showed its loss to the witnesses before it stored anything. So a crash, a second replica or a silent witness left a record with no tenure (K611, K635, K729). And numbers counted up, so one backup restored twice gave one number twice (K721).

| Option | Result |
|---|---|
| Pass each order to the leader, one at a time, and sign up to three records | What 0.5.0 did. The operator's command and a change of leader went around it. |
| Derive the key from the order | Two restores of one backup would share a record |
| Commit the tenure as waiting, show it, and serve once one server has filed it | **Chosen.** The log decides between two attempts, and polling finishes one that was cut short. |
| Also let any number of replicas take the order | Safe, but one carried it out seconds after another had told the owner that it could not. Undone. |
| Also end the attempt when the owner hangs up | A short time limit could then never rescue past a silent home, and a test forbids it. Undone. |

Requests to a waiting tenure wait. They are not told `Stopped`, which would end the sessions of the very home that has just filed the record.

The number is drawn from the lowest eighth of those left, up to 7,168 plus the record's index, which keeps positions below 2⁵³. Thirteen bits leave no room for a time.
The witnesses' unsigned word on rival numbers is gone, and with it their power to hold a reopening up.

**Costs.** One more commit in a rescue. Two reopenings that know nothing of each other draw one number once in 897, and more often after many losses. That now includes two live copies of a server that ask one witness in the same moment.
