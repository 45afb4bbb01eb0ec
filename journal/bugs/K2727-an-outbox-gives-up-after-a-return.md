# K2727: an outbox gives up after a return

**Open.** A tester, which was a model, found it while trying K2705's fix. An item for an unfollowed `since_join` channel waits two minutes, for a quota or an outage, and fails as unknown although it never landed. The device must hold a head of that channel from an earlier stay.

Any held head counts as a place to search from, also one below the new floor. A fix: forget the channels' heads when the group-wide floor rises, or read the head again if the admission has changed.

The expected failure is `it_does_so_too_for_a_device_that_read_there_in_an_earlier_stay`.
