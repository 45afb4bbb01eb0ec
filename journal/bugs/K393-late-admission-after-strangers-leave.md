# K393: A user gets in late after strangers leave

**Open again.** After the mend below, at `bd8a934f`, the same case took 5,168 ms. That and the earlier failures were just past the join's own time limit, so a first guess was that the client waits that out. But at `26ed861e` one that had tried for only 6 s took 6,764 ms. Both runs shared the machine with the rest of the check, and neither was traced.

**A first mend.** A client paused for up to 5 s between tries, and then had to join. The longest pause is now drawn from 1 to 4 s, in both routers. Its mean is the same, so an outage brings no more calls, which a lower limit would have.
The test is "a user is in within 5 s of when a full server has room again", at the longest draw.

It was seen in one run of one. At `c3fa9420`,
`npm run promises -- stories --seed 39112 --story everyField --story strangers` failed one of the 12 cases of
`usersGetInOnceStrangersLeave`. A TypeScript client that had tried for 15 s got in after 5,156 ms. The limit is 5 s.
The machine was shared and busy.
