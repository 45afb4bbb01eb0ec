# After a loss, tell

**The problem.** Both clients rebuilt a lost history from one device's memory. A table of pairs said which later entry overrules which earlier one, and a time hidden in each salt said which was later.
It could not be right, since the same loss may have taken the later decision (K971). Each fix added a pair, and testers found three more holes (K1424 to K1426).

**The design.**

- Purges and retractions are repeated unasked, at any snapshot, session or inbox that meets the loss. Nothing reverses them, so no guess is needed.
- All else is listed in its order. A repeat is the user's new decision. It keeps its salt, so it still lands once.
- Every loss is told. The count of processes that had read on, which existed to stay silent about a loss of nothing, is gone with its extra update of the store.

| Question | Option | Outcome |
|---|---|---|
| A message must not go ahead of a lost ban (K760) | Repeat bans unasked | It undoes a lost return, which is K971. |
| | Fail every write until the loss is acknowledged | Every program would stop at every rescue, though few have anything to lose. |
| | Fail writes only while a ban, kick or revocation is certainly lost, and neither tried nor dismissed | Chosen. It is `LostRemovals`. |
| An author repeats a text whose erasure was lost too | Let an erasure of lost positions land, as a mark that the author's search finds | It needs a new rule in the fold, the stores and both verifiers, and does nothing if the author is first. Not built. |
| | Have a repeat name its former position | It needs a new field, and an author who cooperates. Not built. |
| | The eraser keeps author hashes, and erases what shows one again | Chosen. It needs no server, and covers a later backup too. |
| An outbox's message has no receipt when a loss comes | Send it | It may have landed and been purged. |
| | Fail it as `Unknown`, and list it | Chosen. Other kinds are sent, since their user never learnt that they had landed. |
| A bot wants its answers back | A callback on `texts` | Each bot would have to handle the refusals of `repeat`. |
| | Keep `asksBeforeRepeating`, for all kinds | Chosen. It is the application's word, given ahead. |

**Costs.**

- A lost ban waits for its moderator's choice, where it waited for their device. `lost --repeat` can undo a later decision.
- The first message that is added while a server is dead asks for a choice after the rescue, though it never arrived.
- A purge is followed by a read of what it took, for at most 2 s. While an erased text's position is lost, each snapshot reads the stream's new messages, for at most 7 days.
- A repeated text shows until its eraser's device is next online. With that device gone it stays, as any text does that its author types again.

**The code did not shrink.** The change took 1,453 lines out of the two clients and put 1,641 in. The inbox's three fixes are 204 of that growth, and following erased texts took about as much as the tables had.

**A wrong guess.** A purge's own ranges seemed enough to follow its texts. They are not: a repeat has a new position, and a later backup can have an earlier one.

**Older cases.** `season/04` no longer sets up: its owner writes an unban while her lost ban is undecided, which now fails with `LostRemovals`. It expects a repeat to give way to a later decision, which is the withdrawn feature. No copy was adapted.
`limits/10`, `season/02`, and `devices/04`, `06` and `12` pass unchanged. The other older cases and `checks/` were not run.
