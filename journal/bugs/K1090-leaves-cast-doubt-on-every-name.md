# K1090: each leave makes light readers ask for names again

**Open.** Its designer, a model, [foresaw it](../decisions/names-for-readers-who-skip.md#what-remains). No name is wrong, but the authority answers each of these requests itself, so its work grows with readers and not with servers.

**Cause.** A reader who skips sees only a count of the commits that were neither messages nor joins. It cannot tell a leave from a change of name.

| Option, not built | Verdict |
|---|---|
| Ask at most once in some seconds | It would show a name that has been changed or purged |
| Count changes of name apart in the tip | A new format of streams, and a reader would not learn that an author has left |
| Rows in the group-wide stream's frames | It removes the requests for that stream. It changes the frames, the trunk and both verifiers. |

**Expected failure**, on real processes: `those_who_leave_cast_no_doubt_on_the_names_of_others`, in `crates/guildhall/tests/cli/light_tails.rs`.
