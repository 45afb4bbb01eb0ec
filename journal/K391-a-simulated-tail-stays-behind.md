# K391: A simulated tail stays behind

Open, and not traced. At `c3fa9420`, one of the 1,240 seeds from 3910000 on fails:

    seed 3910945: Live: after 30s, user4's tail of 58d7f5 is at Some(309) of 337

Replay it at that commit with `guildhall-sim --seed 3910945`. The sweep showed no other violation for it.
It has no expected failure yet: the cause is unknown, and a seed's story changes with the code.
