# Where a stream starts

Two libraries and the command line each had a rule for a stream with no cursor, and each skipped or repeated somewhere. There is one
now, in `docs/protocol.md`, as one pure function in each library. `vectors/starts.json` holds both to it.

| Option for a new stream of a group that has been read | Why, or why not |
|---|---|
| A first screen | Skips all but the newest, and repeats an earlier stay |
| Keep the cursors of streams that were left | The state grows without bound |
| Always the admission | Right, but a circle with full history would open empty, against both manuals |
| **The admission, or the screen if that begins earlier, cut after the user's last removal in it** | Chosen. All that an earlier stay delivered lies before that removal, so nothing need be stored. |

"Has been read" cannot mean "has a cursor", since a removal from the group drops them all. So it is stored: in Rust as a row under the id
of zeros, which keeps the shape that applications serialize, and in TypeScript as a flag. A first session places every cursor when its
snapshot is handed over. Otherwise stopping after one stream's screen would leave the others looking new.

What lies between a removal that was delivered and the return is not owed to a session, any more than what lies before a first
admission. With full history it can be read by pages.
