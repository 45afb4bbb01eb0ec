# The handoff's source as a state machine

## The problem

`handoff/source.rs` mixed its decisions with calls, timers and proposals, over 13 fields. Nothing tested it short of two whole servers, so a rule such as "never abort after the release" could be seen only by reading.
A standby will reuse its passes without its freeze.

## Options

| Option | Verdict |
|---|---|
| All of it with no I/O: each request, fragment and ping an event | It would rewrite the sender, the courier and the window too, whose timing the main job's pause rests on. Not tried. |
| A trait for the I/O, with a fake in tests | The decisions stay spread over `await`s, and a test needs a runtime and a real group. Not tried. |
| One task at a time: `poll` names it, `handle` takes its result | Chosen |

The old loop was already sequential: requests overlap only inside the sender. So the machine needs no queue of events, and the bytes on the wire and their order are as before.
The driver keeps what is I/O or a signature check. Patience stays with the courier, since requests under way share it, and reaches the machine as a gauge.

## What it cost and gave

The source's code grew from about 480 lines to about 900, in four files, and much of that is the list of tasks with their comments. Seven scripts and one property test run in 10 ms.
The property is that no sequence of answers leads to a freeze without dates and notice, a release without cover or signature, an erasure without the target's word, or an abort after the release.
The 139 simulated tests of handoffs passed unchanged.

Ten callers each built a link, set a limit and decoded a frame. They now use `peers::Peer`, which also counts every answer in another wire version, where one of them did.
