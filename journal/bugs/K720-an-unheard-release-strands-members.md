# K720: a release that nobody heard strands the old server's users

**Fixed.** Found by the tester of handoffs and rescues, a model, in the case `rescue/03`. The source died as it released the group, which was then rescued. It came back, and sent its users and every old link to a target that had nothing.

**Cause.** The target dropped its copy without keeping the chain that had passed it by. And a source never left a branch of which it held a tenure, even a released one.

**Fix.** The target files that chain. A released source asks it every 20 s, takes its word, and stands down. With a dead target, `status` fails and the owner settles. Anyone else's word would let a former owner move the source's users.

**A wrong guess** was that nobody else would hear of the dead release. The rescuer polls the source, filed it as a rival, and failed `status`. It now drops a rival whose own server vouches for its chain.

**Test.** `a_source_whose_release_nobody_heard_sends_its_users_to_the_rescue`. The case was seen to fail on 0.5.0.
