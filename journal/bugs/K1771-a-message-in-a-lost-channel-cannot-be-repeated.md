# K1771: a message in a lost channel cannot be repeated once it has been tried

**Fixed.** Found by a tester, a model. A snapshot lacks the channels that are not followed, so the client took such a channel for one that the user could not read, even after it was back.

Both clients now read a channel before they judge a write there. The test is in `saved/lost_erasures.rs`.
