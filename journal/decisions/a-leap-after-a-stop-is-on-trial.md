# A leap after a stop is on trial

**Replaced.** [Every leap needs a word](../bugs/K67-two-faults-lose-commits-silently.md#every-leap-needs-a-word), so there is no trial.

A server cannot tell an outage from clocks that start ahead, and [followed them at once](leaps-of-time.md) for up to 7 days. Its time never falls, so three wrong seconds [did harm for months](../bugs/K67-two-faults-lose-commits-silently.md#one-boot-with-a-wrong-clock).

It now serves by its saved time, as it does after a longer leap, until one of these:

| What happens | Then |
|---|---|
| A witness or the operator agrees with the clocks | It leaps at once. |
| A witness is far short of the clocks, and not before the stop | It waits for the clocks to come back, or for such a word. |
| Two minutes pass | It leaps, and older messages do not age by that. |

The two minutes are a judgement of how long a machine takes to set its clock, and not a measurement.

These were weighed on paper:

| Option | Why not |
|---|---|
| Always wait for a word | A server with no witness would need its operator after each night off. |
| Serve nothing during the trial | It adds two minutes to the outage, to spare two minutes of early dates. |
| Let the time fall back | Commits that were dated ahead are signed, so their groups stay ahead anyway. Kept refusals, ticks and backups all rest on a time that never falls. |

Four things came with it:

- An idle log saved its time once an hour, so a quick reboot would have looked like an outage. It now saves every 5 minutes.
- Two servers that were off together would each have contradicted the other with its own early time, for good. A witness now says if its time is in doubt.
- A contradiction passes between replicas, or one that restarted would leap alone and take the others with it.
- What is written during the trial ages from the leap. In my first version that also spared the last messages before the stop, which three older tests caught. The doubt now begins in a second of its own,
  and retention adds its grace to the age, since a cutoff stands still at the start of such a span. Both had made purges late after a confirmed outage too.

**The price,** after a stop of over 10 minutes with no witness that answers. For two minutes, commits are dated as if no time had passed, no invite or token is made, those that the leap would end wait, and handoffs are refused.
A client that last heard the time in the minute before the leap signs its next entry too early. It [reads the stream and signs again](../bugs/K925-a-write-fails-at-a-leap-of-time.md).
A member's home that lies about the time can make the operator confirm a real outage, unless another witness answers.
