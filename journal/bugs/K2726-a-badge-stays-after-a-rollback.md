# K2726: a badge stays after a rollback

**Open.** A tester, which was a model, found it while trying K2707's fix. The messages that were written between a rollback and the reopening now count as unread. If their jump lies below the lost marker, marking them does not clear the count, since markers only move forward. By reading, marking any commit from after the reopening does.

A fix: for such a commit, write a marker of its own with the commit's time, and count from the later time.

The expected failure is `channels::counts::and_it_can_be_marked_as_read`.
