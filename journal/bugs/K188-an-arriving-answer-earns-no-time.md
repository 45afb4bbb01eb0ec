# K188: An arriving answer earned its request no time

**Fixed.** Found by the fixer of [K183](K183-a-slow-phones-join-misses-its-deadline.md), a model, in a log of slow clients' calls.

**How it showed.** A Rust client's join failed with "no answer in time", on a link of 150 kbit/s that was busy with its answers. By the routing rule, a reply that comes at 32 kbit/s uses up none of its request's time.
In the log, each snapshot of 24 to 40 kB came as one chunk.

**Cause.** The client allowed HTTP/2 frames of 64 KiB, and a frame is handed over only once it is whole. So an answer below that size earned no time, and did not call off its copies at other replicas.
The simulated network hands over about 16 KiB at a time, so no test of slow links showed it. By reading, 0.3.0 has it too.

**Fix.** A user's live connection allows frames of 16 KiB, which is HTTP/2's lowest limit and its default. The TypeScript client never raised it.
Servers keep the large frames, and so do pages: at 32 kbit/s one takes 16 s, which is within a read's time limit.

K183 has the runs. Of 3,234 slow joins, two failed and had to be repeated without the fix. With it none did, although nine took over 20 s.

**Cost.** Up to four times as many frames for a large snapshot or batch to a Rust client. The processor time was not measured.

**Test.** `a_user_is_handed_a_live_reply_16_kib_at_a_time`, in `crates/net/tests/loopback/calls.rs`, seen to fail first.
