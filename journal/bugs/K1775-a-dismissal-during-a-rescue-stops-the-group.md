# K1775: a dismissal during a rescue leaves the group with no server

**Open.** Found by a tester, a model, at `0d3cf5e7`, in three runs of three. Nothing is lost.

1. The server A names the witness W. A group there has the whole standby B.
2. Cut A from B. Both still reach W.
3. Run `rescue GROUP`. Within 3 s, run `standby dismiss GROUP` on another device of the owner's. That exits 0.
4. The rescue exits 6, since B "holds no stopped copy".
5. Send a message. A answers "no replica can answer now", for all 75 s that were watched. It serves at once when the cut heals.

`status` says that none of the group's witnesses answers, although W does. The manual says that for a dismissal the witness will do.

**Likely cause,** not traced: B drops its copy at the dismissal, and never releases W from its promise to renew nothing. If the dismissal comes first, A serves on.
