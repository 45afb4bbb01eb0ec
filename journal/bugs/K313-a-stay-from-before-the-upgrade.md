# K313: a stay in a circle that ended before the upgrade was only pointed to

**Closed.** The table of turns now knows a first stay of any format. Both clients take it from the snapshot, so neither changed.
`a_resume_shows_a_stay_that_ended_unread_under_the_release` and its TypeScript twin run on what each of the four releases wrote.

**How it showed.** Under 0.4.0 a member enters a circle with full history and leaves it, with no `tail` in between. They come back, before or after the upgrade. `tail --resume -n 1` of 0.4.0 delivered both stays.
The next build started at the second. A tester, a model, found it.

**Cause.** The first admission comes from the [table of turns](../decisions/turns.md), which counted only entries of format 3. The clients' search backwards was gone.

| Option | |
|---|---|
| Note earlier removals too, with a count of 0 | Chosen. A replica that loads an old checkpoint must then agree with one that folds the stream, so it has to read all history. |
| Keep the search for streams that began in format 2 | It is the code that turns replaced, in both clients |

**A wrong guess** kept it open: that such a read would be new. The first start already makes one pass for the warrants. That pass now also notes each admission that is not the roster's, which costs decoding the joins.
A block that was damaged during it may hold anyone's stay, so such a stream reports that block's start, and a new reader gets too much and never too little.
