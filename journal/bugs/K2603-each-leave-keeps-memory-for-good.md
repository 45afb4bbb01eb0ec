# K2603: once a group had a channel, each leave kept memory for good

**Fixed, but for a first copy.** Found by the tester of rules, a model, with `rules7/08`. Each leave, kick or change of role kept about what a member takes, and no quota holds those back.

**Cause.** A channel's commit is judged by the group-wide state that it cites, so the fold keeps each earlier standing. Nothing ever dropped them.

**Fix.** Only a first copy needs that past, since it takes one stream after another. An authority's commits cite the present, and after a whole cut an honest source's cite that cut or later. So an authority keeps none, and a copy drops it at each whole cut. It also drops it before it folds one, because a refilled replica has it again and must judge as its fellows do. Both are under the rule `PastsEndWithCuts`.

| For each past removal, at a handoff's target | 0.7.0 | Now |
|---|---|---|
| Bytes | 356 | 4, which is noise |

**Cost.** If a dishonest source cites a point before the last cut, a copy judges that commit as of the cut. An audit still judges it as cited.

**What remains.** A first copy and a refill hold the whole past until they are whole, so a handoff needs that room for a while. Taking the streams by turns would end that, and was not tried. Each user who has ever left also keeps a row of turns, which the state's root covers.

**Test.** `changes_of_role_keep_no_memory_at_an_authority_a_standby_or_a_target`.
