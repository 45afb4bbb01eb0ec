# K1291: a group that was joined while the home was down is never listed

**Fixed by [key logs](../decisions/key-logs.md),** since the group pulls the key from the home that its roster names. What follows is from before them.

Found by the third reviewer of keys, a model. The phone joined with its home down, got a warning, and later wrote through that home. `key replace` on the laptop exited 0, and the phone wrote on.
Only [a decision](../decisions/whole-list-of-groups.md) admitted this. The manual promises otherwise.

**Cause.** The command line repeated a failed deposit only at `key sync`, or with the next group. The page repeats it at each visit.

**Fix.** The profile keeps that a deposit is due, from the join until the home has answered. Any command that opens a group repeats it, unless it is `--direct` or the home has just failed it.

**Cost.** Two more writes of `keys.json` in a join. With the home paused, a `send` took 2.0 s, and 2.4 s before, in one run each.

**Open.** The phone is stolen before it calls the home again, or an app never repeats `deposit`. If the group's server has another of the user's groups, the phone's next request is refused, but a tail that is open reads on until then.
That is not impossible to mend, since the roster names the home. The authority could tell each home which of its users it has, or ask it for their certificates. Either needs a new message between servers, and neither was tried.

**Tests.** `a_group_that_the_home_missed_is_listed_once_it_answers`, seen to fail on the program without the fix, and the expected failure beside it.

## Why it stays

The laptop, its vault and every group in that hold the same whether or not the phone has joined. So no rule of the client's can tell the two apart. These were weighed, and not built:

| Option | Why not |
|---|---|
| No replacement succeeds without `--all-listed` | No program for 0.5.0 could replace a key, and a flag that is always given says nothing. |
| A join waits until the home has listed it | The promises let no home keep a client from going direct. |
| A home marks every vault after an outage | It misses a phone that alone was cut off, and each restart would put all users in doubt. |
| A home offers each new key to every group that it knows | It shows its users to every server. It is also late, since the home must first hear of the group. |
| An authority tells each home which of its users it has | This is the fix, but for the time until that arrives. It needs a new message, and a new stored row at the home. |
