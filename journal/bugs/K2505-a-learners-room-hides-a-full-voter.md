# K2505: a learner's room hides a full voter

**Fixed.** Found by a tester, a model. With one voter down and another on a small volume, no write was refused until that one had no byte left. Then nothing worked, not even the purge that would have made room.

**Cause.** The server's room was the median of all members that answered, learners too.

**Fix.** It is the least, over the logs, of the room that a majority of that log's present voters has. The majority is counted from the voters that the server is meant to have, so three that are left of five must all have room. By the median the smallest of those ran out as well.

**Cost.** A server says `Full` sooner while voters are out.

**Test.** `a_learners_room_does_not_hide_a_full_voter`.
