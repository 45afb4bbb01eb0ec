# K1240: A history that is merely shorter left no evidence

**Fixed, in both libraries.** Found by a model that compared the README's promise of evidence with the libraries' limits.

An authority signs position 10, and later shows that client a head at 5. The client refused it. But to anyone else the two statements looked like honest ones in the other order, since their signer chooses the dates.

| Option | Verdict |
|---|---|
| Compare the statements' times | A liar dates the second one back. |
| Show the request, which names position 10 as known | Anyone can name a position before it exists, and frame an honest server. |
| Name the known id in each `Want` | An author can foresee an id. It also adds 32 bytes for each stream. |
| A second request that names the first signature | The liar need not answer it. |
| **Derive each snapshot's nonce from the signatures that are held** | Nobody can foresee a signature, and the answer signs the nonce. No request changes, so the first false answer is the proof. |

The new kind of evidence is `Rollback`. It holds only within one tenure. Across a handoff a shorter history has a seal, and so gives `BeyondSeal`.
The call's error is as it was, since an honest server on old disks must still be shown the head, and then stops. The proof is an incident in Rust, a file from the command line, and `group.evidence` in TypeScript.

**Cost.** One hash for each snapshot or page. The evidence holds the request, and so names the user.

A head past the 4,096 whose statements are kept still gives no proof. A proof is a signature, so none outlasts a bounded store.

**Tests.** `a_history_that_is_merely_shorter_leaves_evidence`, `rollbacks.test.ts`, and six vectors, of which five try to frame an honest server.
