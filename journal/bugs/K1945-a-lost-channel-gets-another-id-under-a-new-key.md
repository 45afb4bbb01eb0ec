# K1945: a lost channel gets another id under a new key

**Open.** Found by a tester, a model, at `d4c57eb7` and later, in three runs of three. Without the replacement all is repeated.

1. Back up. Make a channel, and write in it.
2. Its maker replaces their key.
3. Restore, reopen, and run `lost --repeat`. The channel is made again with another id, and the message is refused: "there is no such stream".

The message stays listed, so its author can send it by hand and dismiss it.

**Likely cause,** by reading: a channel's id is the digest of the entry that makes it, which covers the signer. A repeat under another key is another entry.

**Expected failure.** `stolen_devices::a_lost_channel_and_its_message_are_repeated_under_a_new_key`.
