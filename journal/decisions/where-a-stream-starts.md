# Where a stream starts

Two libraries and the command line each had a rule for a stream with no cursor, and each skipped or repeated somewhere. There is one
now, in `docs/protocol.md`, as one pure function in each library. `vectors/starts.json` holds both to it.

| Option for a new stream of a group that has been read | Why, or why not |
|---|---|
| A first screen | Skips all but the newest, and repeats an earlier stay |
| Keep the cursors of all streams that were left | The state grows without bound |
| Always the admission | A circle with full history would open empty, against both manuals |
| The admission, or the screen if that begins earlier, cut after the user's last removal in it | Chosen at first, since nothing need be stored. It took every earlier stay for delivered, and skipped those that were not. |
| Always the floor | Skips nothing, but entering an old circle would deliver its whole history |
| **Where the cursor was dropped, for the last 1,024 streams left. Otherwise the admission, or the screen if that begins earlier** | Chosen. A stream that has been forgotten may repeat one screen. The admission is [the first since the last look](../bugs/K20-resume-skips-or-goes-deaf.md#a-first-stay-before-the-screen). |

"Has been read" cannot mean "has a cursor", since a removal from the group drops them all. So it is stored: in Rust by the streams that were left,
in rows that keep the shape that applications serialize, and in TypeScript as a flag. A first session places every cursor when its
snapshot is handed over. Otherwise stopping after one stream's screen would leave the others looking new.

With full history, a return delivers what lies between the removal and the return, as it does to a reader who never saw the removal.
The roster names only the latest admission, so a session cannot tell whether an unseen stay lies in that stretch.
