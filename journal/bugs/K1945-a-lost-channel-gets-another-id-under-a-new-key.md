# K1945: a lost channel gets another id under a new key

**Fixed.** Found by a tester, a model, at `d4c57eb7` and later, in three runs of three. Without the replacement all is repeated.

1. Back up. Make a channel, and write in it.
2. Its maker replaces their key.
3. Restore, reopen, and run `lost --repeat`. The channel is made again with another id, and the message is refused: "there is no such stream".

The message stays listed, so its author can send it by hand and dismiss it.

**Cause.** A channel's id was the digest of the entry that makes it, which covers the signer and the deadline. So any repeat after five minutes made another channel, with no new key.

**Fix.** The id follows from the group and the entry's author hash, which a repeat keeps. To map old ids to new ones in the maker's client, as for circles, would leave out every other member's messages.

**Tests.** `stolen_devices::a_lost_channel_and_its_message_are_repeated_under_a_new_key`, which was the expected failure, and `a_lost_channel_that_is_made_again_much_later_takes_every_members_lost_messages`.
