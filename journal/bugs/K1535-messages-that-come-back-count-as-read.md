# K1535: messages that a later copy brings back count as read

**Fixed.** Found by a tester, a model. A marker is one position, and never moves back, so what came back lay below it.

To set it back fails, since devices merge markers by the furthest. After a loss each run of positions now has a marker of its own, which counts once the furthest marker's run is gone. That takes up to three more of the 200 shared rows for a stream with losses. The test is in `whole/lost_stays.rs`.
