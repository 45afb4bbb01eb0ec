# K1450: a copy of a backup of 0.5.0 purges late

**Fixed.** It was the price of [K735's fix](K735-a-restore-drops-the-saved-time.md), foreseen by its second reader, a model.

A backup of 0.5.0 is copied without its files' times, over ten minutes after it was taken, and restored. It then looks like one that was taken in a doubt. Its messages count their retention from the restore, so they stay up to one period longer.

The two have the same bytes and times, so only the operator could tell them apart. So `restore` no longer guesses: it refuses such a backup before it writes anything, and asks for `--taken TIME`. A backup whose files have its date, and any of 0.6.0 or later, needs no word.

**Test.** In `cli/released/restores.rs`. It was the expected failure.
