# K1002: a popular link made the server "full" for other links

Found by the tester of the page, a model. The fix of K150 caused it. After 33,000 joins by one tied link at 512 MiB, the next such link got `Full` at 43 of 256 MiB, even once the first was revoked.

**Cause.** A link's rows lie among the refusals, and counted as a flood of those.

**Fix.** A commit has paid for each, so they count only towards the group's share of memory. They go when the link's last invite is revoked.

**Test.** `a_popular_link_is_no_flood_and_its_count_goes_when_it_is_revoked` in `whole/doors.rs`.
