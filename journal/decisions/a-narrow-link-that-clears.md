# A replica serves late after a narrow link has cleared

The second tester of the record, a model, saw 21 to 36 s. I dropped all that two replicas sent the third above 150 kB/s, for 60 s, under about 600 kB/s of writes.

| The kernel's congestion control | Until the replica served again |
|---|---|
| BBR | 20, 28, 32 and 34 s |
| CUBIC | 2, 2 and 14 s |

The wait is the kernel's. With BBR, `ss` showed the leader's connection still paced at 0.7 to 1.7 Mbit/s, with megabytes unsent, 8 s after the link had cleared. In CUBIC's slow run
the socket had backed off eight times. The other two replicas served throughout, and nothing was changed.

With the preferred leader's *outgoing* link narrowed instead, it was handed its log every 10 s, and lost it again after 1 to 3 s. That was seen in one run, and is not mended.
