# K1000: a tied invite showed that a hidden circle exists

Found by the tester of the page, a model. The fix of K150 caused it. After `invite create G/Red --with Blue --uses 5`, a member of one circle read a salt that named an invite which was in none of her streams.

**Cause.** The tie was a plain mark and a tag. [The design](../decisions/tied-invites.md) had thought only of links whose first invite is the group's.

| Option | Verdict |
|---|---|
| Make every limited invite to a circle look tied | Each would need rows at the authority, though most links have one stream |
| A hash of both keys | The authority would have to try all of the maker's invites |
| **No mark, and the tag masked by the invite's own key** | Built. The tag is the start of the first key's path, so each of the maker's streams takes one lookup. |

**Cost.** An invite is tied only if the first is there when it lands. A client's writes land in order. One that is repeated after a loss, once the first has been revoked, has its own count.

**Test.** `a_tied_invites_salt_looks_like_any_other` in `whole/doors.rs`.
