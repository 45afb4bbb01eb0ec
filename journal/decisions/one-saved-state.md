# One saved state

**Problem.** There were three sets of rules for read positions. The Rust library merged them against a base. TypeScript did not merge them, so one process's save put another's reading back.
The command line cleared the library's at each start, kept four fields of its own, and replayed a list of moves over whatever was in the file. That gave [K222](../bugs/K222-a-repeated-save-puts-a-reading-back.md),
and the libraries had [K290](../bugs/K290-a-save-before-the-first-event.md).

**Why the command line had its own.** Reading its code gave four needs that the library did not meet.

| Need | It used to | Now |
|---|---|---|
| An event that was taken and not printed is not read | Copy each cursor after each print | `Session::take` and `confirm` |
| One circle is read, and the others stay unread | Put their cursors past the head, and not save those | `Selection::only` |
| Start with the newest 20 | Work the starts out, a third copy of that rule | `Selection::skips_backlog` |
| A light catch-up | Thin the events, and set the cursor back | `Selection::skips_movements`, a filter before the usual step |

**One rule.** A session moves its own cursors, and the saved ones follow by `Progress::merged`, which also merges two processes. The two had been separate functions that differed in one case:
an open session overran a cursor that the application had set back. It no longer does. TypeScript now has the same parts, and both run `vectors/cursors.json`.

| Option | Why not |
|---|---|
| A count of steps back with each cursor, so that a merge needs no base | A cleared cursor needs a tombstone for good, and the stored shape cannot change. Heads need the base anyway. |
| A base in TypeScript's `merge` too | `save()` cannot know whether its string was stored. After a failed write the older stored cursor would look like a step back, and win. Without a base the furthest wins. |
| New fields in `View` | Programs that name all its fields would not compile. |
| Also fix the start of a newly entered circle before its event | It would take a place among the 1,024 streams that were left. Nothing from the admission on is skipped without it. |

**A rewind** used to make the merging process's cursor stand, even if it had read nothing, which repeated all that another had read before the rewind's position. The other's cursor is now cut back to that position, and then merged as usual.

**Old profiles.** A group's file of 0.4.0 or earlier is known by its field `unread`. Those positions replace the state's own, which could be past the head. No new file has the field.

**Left as it is.** The page stores no messages, so each visit starts with the newest and pages back. A group that was founded and never read also starts with a first screen.
