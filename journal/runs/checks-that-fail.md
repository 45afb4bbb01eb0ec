# Checks that fail, and whom a seal accuses

Each fault here was first made a failing test: `failed_checks`, `sealed_history`, `rejoins` and `guards` in
`crates/server/tests/server`, and `failed-checks` and `seals` in TypeScript. Options that were not built were judged by reasoning.

## A spot check had two outcomes, and needed four

**Problem.** A check gave `Option<heads>`, and `None` meant "carry on". A home that got each check refused kept a tail
mute for an hour, through 40 checks. Searching both clients for every dropped error, and asking of each pass "what was
really compared?", found seven more of the kind:

| Taken for a pass | Now |
|---|---|
| No answer in the time limit, or none ever under a long limit | `Reachable(false)` until a check or a snapshot is answered |
| A head in a stream that the tail had once ended | Excused only if it lies before the removal |
| A tail that reached the *position* of the true head, with a former authority's commits | It must reach the signer's tenure too |
| A head behind one of the user's receipts | Receipts are among the heads that it must not go back on |
| `NoAccess` to the read that checks a receipt | The receipt stays, unless a snapshot lacks its stream |
| A second source that failed: the next try was an hour later | It is tried again after 1, 2, 4 and at most 20 checks |
| A failed read while finding whom to blame: the present authority was blamed | That read's error is returned |

What to do with an unanswered check was the real choice.

| Option | Why not |
|---|---|
| End the tail and resume | In a true outage, or under overload, every client of every home reconnects. |
| Return the error from the session | Programs would exit in an outage that they now sit out. |
| Report unreachable, until the home says that all is well | A home that alternates "down" and "idle" keeps a green light. In a browser, which may have no other way, that mutes its user for good. |
| Report unreachable until a check is answered | Chosen. A refusal or a lie, which no outage explains, does resume. |

That alone would leave "unreachable" up for two minutes after a true outage. So the home's "I am back" brings the next check
forward to a random time within 10 s. The price is one request from each client whose check failed: at most 10,000 a second for
100,000 clients, by arithmetic. In Rust a check now runs as its own task. It used to be polled only while the application read, and once a
timeout counts, a slow reader must not cause one.

Comparing ids in place of tenures was the first idea for the former authority's commits. A light tail may skip the
position, so there is no id to compare. The tenure is in every tip, and a former key cannot sign past its own seal.

The second source used to fall back on the authority. That is the one server whose answer says nothing, and it cost the authority a
connection from every session.

## A seal signs an id, not a tree

**Problem.** A seal's entry names its position and the id before it. Blame found a true seal in the authority's history, saw
another commit at the disputed position, and accused the seal's signer. But a page opens with whatever `previous` and peaks the
server gives. So an authority could swap a message, rebuild every id up to the seal, and set the true seal on top.

| Option | Why not |
|---|---|
| Sign the tree's root in the seal | Seals are stored and hashed, and those already made would stay open to it. |
| Read from the disputed position up to the seal | It may be millions of commits. |
| A new request, for a proof under an earlier tree | A change of the wire and of both verifiers, for what two reads give. |
| Read the commit that the seal names, then the disputed position again | Chosen. That commit's id covers the root over all before it, and its page proves the head's tree to begin with that one. |

The order matters. Descent is not checked for a head below the floor, and the floor is the authority's word. Had the disputed position
been read only first, the authority could answer it from a short false history, and then raise the floor and show the true one.

The fast path, which yielded to any seal that came with a snapshot, is gone: all yielding now goes through this one proof. Then only the guilty
tenure's heads are dropped. Dropping all of them had let a false receipt of tenure 0 hide the loss of a true one of tenure 1.
The head of the last read is kept in their place, or the authority could show the sealed history once and another afterwards.

Two cases cannot be decided from what a client stores, and Rust says `Disputed` and names nobody.

- A tail's head at the seal's own position may *be* that seal, which the successor has put in a slot with another time. Nothing before it
  differs, so the client goes on. Storing the commit before each seal as a receipt would decide it, at one more read in every
  resume after a handoff.
- If the tenure is said to have ended before the first readable commit, and the authority shows no seal of it, nothing is given up. Going on would let an authority
  void any older head by forging one header.

The second case at first took only the seal that a snapshot brings, which is the latest. A member who had rejoined, in a group that had moved again, was stuck for good.
A request now gets any tenure's seal. It gives the entry alone: the commit would show the number of members and messages of a time below the floor.

What is left is a circle that truly began later, which has no such seal. The client sees the same bytes whether the former authority made up the circle's past or the
present one erased it. Only a list of all circles, signed at the handoff, could tell, and that would show the hidden ones. So nothing is given up, and leaving the circle frees the rest.

## Two more ways around a held head

**A false removal.** A client dropped a stream's heads once the authority signed that its user had left, or had a floor above them. The authority could
then take that back, and show another commit at a verified position (`false_removals`). It could also show a false snapshot, refuse the read that checks
a receipt, and sign the removal: the snapshot was then delivered.

| Option | |
|---|---|
| Demand descent below the floor too | The proof needs a header from there, and so shows a newcomer the time and class of any commit. A former tenure's false head there could never be given up, since no sealed history can be read. |
| Keep naming the head in each open | TypeScript did. Each open then grows with every circle ever left, and tells a new home of them. It does not help against a floor. |
| Keep the head as a receipt, and check it when its position is next readable | Chosen. No change to the wire or to stored state, and no request while the floor stands. |

While the floor stands, the history below it may be another. That gains the authority nothing: the user is shown none of it, and all that they are shown
lies after their last head, where it could fork for them anyway. To push a head out of the 4,096 that are kept, it must first show the user thousands of false circles or receipts.

**A held id on another past.** Weighing the first option showed that a proof of descent took its peaks on trust. It proved the held id to be a leaf, and
nothing of the leaves before it. So any authority could swap an earlier message, keep the held head in its place, and pass. The vector "the held id on
another past" verified. The proof now carries the held commit's header, whose tree root the peaks must give. That is 209 bytes for a stream that has moved. One that has
not now gets no proof at all. Storing the root with each head would cost no bytes, but stored state has no room for it, and old state no root.

The simulation's `RebuildHistory` now tells both lies, and names each with its mend planted out. The first version of the removal proved nothing: a client
that has forgotten its heads names no stream in its open, and the liar had no answer for that. With both lies, seeds 2000000..2010000 pass.

**A run of receipts**, found by reading. A receipt that the next one named as `previous` was dropped, and only the last of a run was read. An authority that
issued the next with a tree that lacked it could later show another commit there.

| Option | |
|---|---|
| Keep them all | A lone writer with no tail reads back all that it sends. |
| Grow the tree that the first check shows by each receipt, and drop those that the next header's tree holds | Built. That one check cost a round trip in 50 messages, and 5 s on a slow uplink. Two tests refused it. |
| The same, from the tree of every snapshot | Chosen. A lone writer reads nothing back. The tree is not stored, so a new process reads its first 32 back. Repeated entries brought dropped receipts back, so the last request's worth is remembered. |

## A home's unsigned word

A lying home said `Full`, the direct way brought no answer in time, and the request ended with `Full`. A session takes that, and `Stopped`, as final. An honest home relays the
same bytes, and a browser may have no other way. So the home's word now stands only if the authority was not tried itself. Otherwise the error is `Unreachable`, and lists it.

## A rejoin between a cursor's two positions

A cursor has a position for all commits and a later one for messages. A session tested only the one that it starts from, so a light one missed the
hole. The next full one saw it, dropped the whole cursor, and delivered two messages again. The test is now on the first position, and the cursor is
raised to the floor instead of dropped. TypeScript repeated nothing, but never told of the hole at all.

## Invites of format 1

Their rows name no maker until the stream's first write, and all were listed as live. Having the server say so would be its unproven word, and a
listing should not write. So the command replays the readable history through the upgrade's own `Makers`, and gives `null` for what lies below the floor.

## Why the simulation had missed these

It changed bytes blindly, often near the start of a message, and no rule objected to a refusal that was properly signed. `AlterField` turns a message into JSON
through serde, and draws a field by its *name*, so a signature is as likely as a page of slots, and new fields need no new code. `RebuildHistory` needs a
user with an older head, and a whole false tree to answer her reads from.

| Mend taken out | Named at seed, of a run focused on that lie |
|---|---|
| No signed refusal of a bad signature | 0 |
| The commit that a seal names is read | 1 |

| New seeds, on the final liars | With that lie | Failed |
|---|---|---|
| 2,000 | 579 changed fields (7,615), and 121 rebuilt a history | 0 |
| 800 with `--focus AlterField` | 748 (12,275 fields) | 0 |
| 300 with `--focus RebuildHistory` | 180 | 0 |

One earlier focused seed broke `Private`. A home had swapped the request that it passed on for another user's, and handed the first user the answer.
That is the liar's own leak, which was excused only for frames that it altered. The lie stayed as it was, and the same trace now passes.

More came with the liars that release twice:

- **A dead branch stayed at the one server that could tell.** A source released an abandoned handoff, and its target, which was also a home, filed that chain
  and gave it to its users. Only a branch's own authority can disown it, and that was this home. It now leaves a branch that names it for a tenure
  which it does not hold, when anyone shows it the other. That left 3 seeds in 3,000, in which nobody showed it the other: a new owner's record is sent to no home.
  So it also files no such chain from a `Witness`, unless it governs an earlier tenure, as a restored server would. A duped user can still hand it one.
  At first any copy counted as holding the tenure, and 3 seeds in 10,000 failed. Only a ready or promised one, under the same key, does.
- **A rival that was a tenure ahead was never disowned**, in 2 of 300 seeds focused on kept orders. The true chain had gone on with a new owner, so its
  server knew no tenure of that number, and said only that. It now sends its chain. So does a former authority that is asked for a rival of its
  successor's tenure (1 seed in 10,000).
- **A new link might not name the true branch** (1 seed in each of two sweeps of 10,000; traced in the first), when that went on with a new owner's record which the
  inviter lacks. No answer tells of such a record. Having `invite` ask for the chain mends it, but sends a homed user to the authority, so it was taken out again.
  The answer to `Homes` now names the last record, and only an inviter who lacks it fetches the chain.
  Seed 1304142 still failed at `045d712`, and there the test was wrong. It made its new link with `Group::link`, which asks nobody, from a handle that lacked the
  record. Such a link is as old as its maker's chain. It now makes one with `invite`, and a failure of that fails the run too.
- **`Once`**, in 1 of 3,000 seeds: a dishonest source had altered its own refusal on the way to its successor, which then saved the entry. No design can stop
  that: only the source and the author know of the refusal, and the source could as well commit the entry itself before it seals. A successor that refused every entry signed before
  the handoff would end the retries that cross one. So the rule leaves out exactly the refusals that a liar altered. The same trace passes.
- **`NoGaps` after a rejoin** was the simulation's app, which forgot what it had been given and expected it again. It now holds the client to "each once".

One failure in the sweeps needed no liar. A home's guarded feed ended at 391, its first reader was at 392, and the stream was followed from there. A second reader
at 391 saw an idle feed until the next commit. A feed is now followed from its own end, at the price of a few commits that may cross twice, which was not measured.

The test of the guard against a former tenure's batches first proved nothing. It held the tail back right after its snapshot, and the
tail then got the true commits and never met the false ones. It now lets one commit through first.
