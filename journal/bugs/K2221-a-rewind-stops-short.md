# K2221: a rewind stops short of where two histories part

**Open.** Found by reading, while mending [K2220](K2220-a-false-jump-hides-true-commits.md). It takes a former authority that serves a false history and makes no jump.

The client reports the fork, and delivers the stream again from the seal or from its false head, whichever is earlier. The two histories may have parted before both. The application then keeps false commits, and never gets the true ones in their places.

A client keeps only its latest head, so it cannot tell where they parted.

| Option | Why it was not built |
|---|---|
| Go back to the tenure's first commit | It is always right, and hands a bot every old command again. |
| Keep the held tree's peaks, and compare them with the true ones | It goes back by at most twice too much in the usual case. It changes the saved state of both libraries. |

The expected failure is `a_member_who_was_shown_false_commits_is_given_every_true_one_in_their_places`.
