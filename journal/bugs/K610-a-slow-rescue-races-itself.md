# K610: a slow rescue races itself

**Closed** in both clients. The order to declare a loss now goes to one replica, which a request for the chain has just shown to answer. Each client has the test "a rescue whose witness is slow".

The demo had once ended early, for no known cause. 65 runs on a crowded machine passed. Pausing its servers for 1.5 to 5 s at a random step made 3 runs of about 80 fail, all at the rescue.
On simulated time, a witness that took 1.5 s or more made `rescue` fail with `Stopped` in 13 runs of 20. In 9 of those the group was served all the same. In 4 it was not, and a second rescue failed too.

The client took the silence for a dead replica's, and sent its order to the other two. Each made a loss record with a key of its own, and the witness filed whichever came first.

The first guesses were a port that another demo had taken, and a tail that had gone around its home. Neither was seen. Orders from several devices raced too: [K611](K611-rescues-at-once-leave-a-group-stopped.md).
