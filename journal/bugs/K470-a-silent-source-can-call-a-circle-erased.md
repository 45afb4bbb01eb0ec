# K470: a source that has been silent for minutes can call a circle erased

**Open.** It is what [K420](K420-copies-that-cannot-be-gone-on-from.md) leaves. The expected failure is `a_source_that_has_been_silent_for_minutes_cannot_call_a_circle_erased_either`.

An honest source erases a circle 5 minutes after its last member has gone, and keeps nothing of it. A standby that was away for that long has missed the goings, so it takes the source's word.
A source that lies can send no cut for 5 minutes, which shows in the lag, and then say the same. It can also force a second copy, which shows in `status`, and put removals with no cause in that.

| Way to close it | Price |
|---|---|
| The source keeps a circle until its standby has seen it emptied | A dead standby would put off an erasure for good |
| The standby keeps a circle whose end it has not seen | After every honest outage, text would outlive its erasure, and a rescue would give it back to those who left |
| The source keeps the circle's commits of state, with no text | Who was in it would outlive its erasure |

So with erasure as it is promised, the lie and the truth are the same bytes. The same source could have left the circle out of the first copy.
