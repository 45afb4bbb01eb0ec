# K78: the seals of many circles choked a slow link

**Found by** the tester of what clients are told, a model, with their script `returns/3`.

**How it showed.** A group of 4,000 circles was copied over 300 kbit/s in 37 s, and released. Nobody then served it for minutes.

**Cause.** Seals left all at once, with no window. Their fragments shared the link, none was acknowledged within 10 s, and all were sent again.

**Fix.** They keep to the copy's window if there are over 1,024, if they would take over 5 s at the rate of the largest pass, or once a try after the release has failed.

The first version lacked the rule on the rate. With 1,000 circles at 64 kbit/s the group was then still unserved after 90 s, presumably because the first flood must drain before the second try.

**Cost.** The seals of over 1,024 streams now wait for the window on a fast link too; not measured. The group is still unserved for as long as its seals take to cross once.

**Tests.** `server/released_groups.rs`: the two tests of seals. Both failed without the fix. The script passes: a write was saved 39 s after the release, and after 2 s in its control.
