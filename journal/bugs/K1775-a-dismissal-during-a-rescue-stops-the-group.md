# K1775: a dismissal during a rescue leaves the group with no server

**Fixed.** Found by a tester, a model, at `0d3cf5e7`, in three runs of three. Nothing is lost.

1. The server A names the witness W. A group there has the whole standby B.
2. Cut A from B. Both still reach W.
3. Run `rescue GROUP`. Within 3 s, run `standby dismiss GROUP` on another device of the owner's. That exits 0.
4. The rescue exits 6, since B "holds no stopped copy".
5. Send a message. A answers "no replica can answer now", for all 75 s that were watched. It serves at once when the cut heals.

`status` says that none of the group's witnesses answers, although W does. The manual says that for a dismissal the witness will do.

**Cause.** The standby stopped asking once its appointment had ended, so it never released the witness from its word. The rule was in the server's loop, where the search could not see it. The server's own word would have stayed out in the same way.

**Fix.** The row has a stage, `Leaving`, in which it goes on releasing words until the authority has no row. To have the standby tell the witness to drop every word is not safe: that message could arrive after a restore and a new rescue.

**Tests.** `a_dismissal_during_a_rescue_leaves_the_group_served_while_its_standby_is_cut_off` failed first. The search now shows the standby its dismissal, and checks from every state that the authority signs again.
