# K1461: any member is given seals from below their floor

**Fixed.** Found by a second reader of the manual, a model, who saw that the promise had been [reworded](../runs/three-rewordings-read-again.md) in place of a fix. A seal shows how long the member's own stream was at a handoff before they joined, and so that it existed then. It shows no text and no member.

**Cause.** `Grant::seal` answers any member who asks. And an `Open` brings the last seal of the group-wide stream, and of each stream whose head the reader names, wherever the floor is.

| Option | Against it |
|---|---|
| Give no seal from below the floor | A member who has left and returned could not prove that a former authority signed past its seal. The stream would stay disputed for them. |
| Give it only to one whose first stay began before it | The same, for a newcomer whom a former authority admitted after its seal. The true history has no such stay. |
| Give it only to one who shows that tenure's signed head | It needs a field in the request, and loses the blame where no statement was kept. |
| Leave it out of snapshots | Both clients refuse a snapshot that lacks a seal which is due. The settings name its position too, under the state's hash. |

So each loses blame or changes the wire. Wire 6 takes the last two. A snapshot's seal proved nothing to a reader whose floor is above it, since a true seal can be set on any tree. A reader with a receipt past the index in the settings now asks for the seal.

**What stays.** The settings still have the last seal's index, as the promises say. At first only a statement counted, and a test caught a returning member who had kept none. The tenure under which a user first came now needs none. For another, a head whose statement was dropped leaves its stream disputed.

**Test.** `private/old_seals.rs`, which was the two expected failures.
