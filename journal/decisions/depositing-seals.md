# Depositing seals

**Problem.** Whoever carries a handoff between parted servers must not learn how many circles there are ([K168](../bugs/K168-handoffs-show-hidden-circles.md)). Yet each stream's seal has a signature that only the source can make.

**Decision.** Past 1,024 streams, the frozen source signs the seals ahead, and the ready target commits their signatures, encrypted. The release waits for that. Its key is what is carried.

| Question | Choice | Why not otherwise |
|---|---|---|
| What is deposited? | 64 bytes for each stream. The target builds the rest, and checks it as any import. | A whole seal takes about 300, and has the release's time. |
| What fixes a seal's entry before the release? | Its deadline is the freeze's latest time for the release. Its salt is a hash of that and the two tenures' keys. | To fix the slot's time would date the seal before statements that the source has signed. A random salt would need a further commit, for the next leader. |
| What is the key? | A hash of the tenure's secret, the attempt, those terms and the final heads | A key for the attempt would open the deposits of an earlier freeze, after a rollback. |
| Where does it wait? | In the target's log and checkpoints, until the copy is activated or dropped | In memory, a restart would bring the counting back. |
| Who deposits? | Only groups whose seals exceed one parcel. They wait for the target's word anyway. | Every handoff's pause would gain two round trips. |
| What if the servers can talk? | The seals cross as before. | The key alone would save bytes, but the target would fold each seal twice. That was not measured. |
