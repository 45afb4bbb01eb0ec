# K1590: each idle group cost its standby a cut every 10 s

**Fixed** by [feeds by the pair of servers](../decisions/feeds-by-the-pair.md). The test is `idle_groups_cost_a_standby_no_commits_of_their_own_not_even_after_a_restart`.
