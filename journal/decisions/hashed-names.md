# Names that can be erased

## The problem

A troll joins under an abusive name. The moderator bans them and purges the range, and every newcomer is still shown the name (K42). It was inside the entry's hash and the roster's root, so a server that left it out could prove nothing.

## What was built

In format 3 an entry, a row and the settings are hashed in their *stripped* form, with a salted hash in the place of each name or topic. The text and its salt ride in the same value, in the field where the text always was.
So programs read `.name` and `.topic` as before, and stripping changes no hash.

| Choice | Taken | Not taken, and why |
|---|---|---|
| The salt | One for each text, 16 bytes, which goes with it | The entry's own salt stays public for retractions, so names could be guessed. One salt for a creation's two names would show the founder's to guesses, through the group's. |
| A purged name in a row | The purge's fold empties the row | Keeping the hash, and sending the purge with the row as its reason: every listing would need spans, and a checkpoint a scan of the roster. As it is, a row or settings that lack their text are simply refused. |
| What a range takes | Only names that are no longer in use. One that is in use goes when its position is named alone, or is retracted. | The first plan took all. Purging a wave of spam would then blank everyone who joined during it, and clearing a channel would take its name. It would also rehash a million rows in one command. |
| Finding them | The fold keeps the slots of former names, and a purge drains its ranges | Walking the rows in use costs the roster's size at each purge. Purged ranges are merged and never visited again, so they would miss a name that goes out of use later. |
| Expiry | Takes no name | A stored roster holds old rows until it is written whole, which a purged name forces. Under a retention that would be every checkpoint. |

A copy may bring a stripped slot before its purge, so a row can lack its name for a while. When that purge comes, the slot must be out of use, or the copy is refused. A first version counted such rows when the copy was complete.
That is not the same on every replica, since a refilled one may have fetched slots that show later purges.

Anyone can strip an entry, and it keeps its hash. Refusing that as an entry would be final for the true one, so it is a bad request.

A stripped `Create` is a [warrant](warrants.md) with no text. That is what lets a circle's founder be shown to a reader with a floor.

## Cost

A join with a name is 19 bytes longer, its row 27, and each takes one more hash. A message is one byte longer. The checkpoint after a purged name writes that stream's rows whole, if they were stored with it ([K280](../bugs/K280-a-purged-name-rewrites-the-roster.md)).

## What remains

Names from before format 3 stay, since their hashes must verify. A tail delivers a name as it was committed, also in a frame that has its purge. A copy that is arriving strips a name when it reaches the purge, and is not told ahead.
