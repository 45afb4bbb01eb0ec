# K1741: a renumbered config was taken just after a first start

**Fixed.** `server replicas` refuses a config that gives a replica's address another number. It compared that with the committed membership, and a log's founding one has no addresses until its first leader records them.
In that moment the slip was recorded as the plan. The cause was found by reading.

The check now takes a missing address from those that the replica goes by.

**Test.** `placing::a_change_that_is_a_slip_is_refused_…` failed so once, and had passed before. It meets that moment only by chance.
