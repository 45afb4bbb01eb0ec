# K710: a refused join stored 8 KiB for good

Found by the tester of rules and guards, a model (the case `guards/02`). A member of a closed group sent one join 5,000 times with other addresses of their home, and stored 40 MiB under a quota of 1.

**Cause.** A home's row was committed for any entry that named the home, refused or not, and was charged to nobody.

**Fix.** Only a committed entry brings addresses. Two more ways did the same, and were found by listing what commits a row: leaving and joining with new addresses, and a member's own
home announcing card after card. Each now has [an allowance](../decisions/cost-by-commits.md).

**Tests.** In `bounded/caused_commits.rs`: `a_refused_join_commits_no_addresses`, `leaving_and_joining_with_ever_new_addresses_meets_the_quota_and_a_plain_join_does_not`
and `a_home_cannot_fill_a_group_with_its_cards`.
