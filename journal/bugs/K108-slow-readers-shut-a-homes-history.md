# K108: slow readers shut a home's history for its other users

**Found by** the second tester of the core, a model, with their script 8. The limit on unsent pages had brought it in.

**How it showed.** Ten users exported history through a home at 20 kB/s. A fast user who could reach only that home failed after 20 s.

**Cause.** Past `page_bytes` a home threw away every page of 64 KiB or more, whoever held the room.

**Fix.** Past that limit each user may still have one page unsent, as at an authority. A home cannot ask for a short one: the request is the user's and the page the authority's, and both are signed.
A second shared limit was not added, since a crowd would fill that too.

**Cost.** A home can hold 1 MiB beyond `page_bytes` for each user who is reading. The transport's limit, a quarter of the memory, bounds that, and closes the slowest first.

**Test.** `a_home_with_no_room_for_pages_still_passes_one_to_a_user_who_holds_none` in `server/unsent_pages.rs`, seen to fail. In the script three exports took 2 s each, as in its control.
