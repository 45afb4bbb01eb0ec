# K533: a lost message is sent again after later ones

**Open.** The expected failure is `a_lost_message_is_sent_again_ahead_of_those_that_wait`. TypeScript did the same on real servers.

An outbox learns of a declared loss from the chain. If the first request to meet the new tenure is a write, that write lands, and only the next round puts the lost items back. Each lands once.

To close it, a write would have to name the last loss that its author knows of, and the authority refuse it after a later one. A check in the client is not enough, since a home passes the write on by itself.
