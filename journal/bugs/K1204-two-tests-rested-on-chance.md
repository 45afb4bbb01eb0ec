# K1204: two tests rested on chance

**Faults of the tests, mended.** The lead, a model, traced both after they failed in a full run. Neither change has had a second reader.

**`a_home_may_hold_a_page_of_a_gap…`** held a page for 15 s, and demanded that nothing reach the authority. A pause between retries can last 5 s, and a probe is due from 18 s on. Other random draws put the retry at 19.6 s, behind a probe.
The first guess, that the more frequent spot checks went direct, was wrong: it failed with those put off too.
It now demands that nothing is sent during the 15 s, that the session stays at its home, and that at most one request comes, and only if the page took 18 s.

**"what a declared loss takes is sent again, once"**, in `outbox.test.ts`, ran out of time on a busy machine. By reading, it waited for a change of the outbox that could already have come. It now looks first.
