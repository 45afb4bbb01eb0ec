# K313: a stay in a circle that ended before the upgrade is only pointed to

**Open.** A tester, a model, showed it with 0.4.0 and this release on one server's data.

**How it shows.** Under 0.4.0 a member enters a circle with full history and leaves it, with no `tail` in between. They come back, before or after the upgrade. `tail --resume -n 1` of 0.4.0 delivered both stays.
This release starts at the second. Its `added` has `from`, so the reader is told that `history` has more. A circle that the reader has had a cursor in is not affected.

**Cause.** The first admission now comes from the [table of turns](turns.md), which counts only entries of format 3. The clients' search backwards is gone.

| Option | What stands against it |
|---|---|
| Count earlier entries too | A replica that loads a checkpoint of 0.4.0 would differ from one that folds the stream, unless the upgrade read every circle's history |
| Keep the search for streams that began in format 2 | It is the code that turns replaced, in both clients, for stays that no reader has seen at one upgrade |

**No expected failure.** Only 0.4.0 can write such a stay, and the fixtures have none.
