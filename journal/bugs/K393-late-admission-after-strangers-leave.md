# K393: A user gets in late after strangers leave

**Fixed.** Found by the story `strangers` in `checks/`, and traced by the developer of the checks, a model.

**Cause.** A full server turns a caller away with four bytes. TypeScript then held that call for 6.5 s, and dialled no other replica meanwhile: it used its patience for a handshake's next byte, where the protocol said 5 s. Rust stayed away for those 5 s, which left no time for the join.
The router's pause, which the first mend shortened, had no part in it.

With every call logged, ten rounds of the story brought it back once, at 5,161 ms. Three users had been turned away about 0.1 s before the strangers left, and sat in that wait until their join's own time limit ended it. That is why earlier failures lay just past the limit.

**Fix.** Both clients stay away for 4 s, and the protocol says so.

| Slowest of 40 cases, on a busy machine | Before | After |
|---|---|---|
| TypeScript | 5,161 ms | 3,979 ms |
| The command line | 4,966 ms | 3,009 ms |

One more run of the plain story had 4,357 ms.

**Cost.** By calculation, a crowd that is turned away dials a quarter more often in Rust, and five eighths in TypeScript. Overload was not measured again.

**Tests.** "a caller who is turned away has a second left to be in within five" in `dial.test.ts`, which saw 6,500, and its twin in `net/src/path.rs`. `a_caller_who_is_turned_away_stays_away` demands 4 s, where it had 5.

## Before that

After the mend below, at `bd8a934f`, the same case took 5,168 ms. That and the earlier failures were just past the join's own time limit, so a first guess was that the client waits that out. But at `26ed861e` one that had tried for only 6 s took 6,764 ms. Both runs shared the machine with the rest of the check, and neither was traced.

**A first mend.** A client paused for up to 5 s between tries, and then had to join. The longest pause is now drawn from 1 to 4 s, in both routers. Its mean is the same, so an outage brings no more calls, which a lower limit would have.
The test is "a user is in within 5 s of when a full server has room again", at the longest draw.

It was seen in one run of one. At `c3fa9420`,
`npm run promises -- stories --seed 39112 --story everyField --story strangers` failed one of the 12 cases of
`usersGetInOnceStrangersLeave`. A TypeScript client that had tried for 15 s got in after 5,156 ms. The limit is 5 s.
The machine was shared and busy.
