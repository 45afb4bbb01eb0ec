# K611: rescues at once can leave a group stopped

**Open.** The expected failure is `a_group_can_be_rescued_after_several_devices_have_tried_at_once`.

If one order reaches a server again while it still waits for its witnesses, each call signs a loss record with a key of its own. That takes a second device, a repeated command, or a connection that breaks.
A witness files one, and the server's directory may file another. Neither wins, so a call can fail with `Stopped` although the group is served, or the group is not served and a further rescue fails too.

To close it, a server must make one declaration for a group at a time, across its replicas. Deriving the key from the order would not do: two restores of one backup would then share a record.
