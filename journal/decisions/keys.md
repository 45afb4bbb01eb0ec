# Keys that can be replaced

**Problem.** A user was one key. In a trial as an owner, a lost key ended all handoffs for good, and a stolen moderator's key purged a group's history in 15 ms.
Clearing a browser's data lost the member. The mend must cost a member who never replaces a key no signature, request or round trip in a join.
[The protocol](../../docs/spec/protocol.md#keys) has the rules.

## How a group learns the recovery key

| Option | Verdict |
|---|---|
| A certificate in each join | Two more signatures for the authority and for every reader of that join |
| A second entry after the join | A second request and commit, and a window for a thief |
| Tweak the first key by the recovery key, as Taproot does | No state, and it would close K430. But it signs with a raw scalar, which neither AWS-LC nor Node offers, and earlier users need another way too. |
| **16 bytes in the join's annex, under the signature that it has** | Chosen. They only have to resist a second preimage for one user. |

They are in the hashed row, so a device sees in its own snapshot whether a loss has undone them. After a removal they are in the row that turns keep anyway, so no table is new.

## How a certificate arrives

The plan had a request for it, and logic in each device to send it again after a loss. But every entry and ask under a later key already carries it. So the authority commits any that is news before it goes on,
and a device has nothing to resubmit. That is a command of its own: inside a write, 256 entries could each commit in 1,024 circles.

Clearing the home was not enough to end a tail through it. The user names the same home again a moment later, and the two changes of its rights can reach it as none. So tails end at the commit, as at a removal.

Signing key n follows from the phrase and n. Then the home keeps no key, and two devices that replace at once agree. The danger is to choose the thief's number again, so a replacement first asks the home and the groups for theirs.
A number from the clock would save that round, but one wrong clock would use the numbers up.

## What the design on paper lacked

| Found | Done |
|---|---|
| A banned user could fill the group-wide stream with certificates, since the group must take them | 8 for each absence |
| The chain's record wanted the recovery key's consent, so no group could be founded safely without the phrase | No consent. The tenure witnesses only the key in the owner's row. |
| Ownership passes to a first key, which a thief may hold. It could name a standby, which reads every circle. | A replaced first key can make no other amendment |
| A list at the home that a device can rewrite, a thief can empty | It only grows, and only a later key makes room in it |
| A home cannot resubmit to groups whose ids are sealed | It is told those that knew the user before the certificate. Later joins carry it themselves. |
| Anyone may submit a certificate, so a receipt would tell anyone who is a member | The answer is always `Done`. The user gets a signed one by an ask. |

**Wrong guesses.** That a returning member's row could inherit the kept keys: a reader who brings a roster up to date from commits then called the authority a liar.
Then, that a return must show the recovery key: that locked out a second machine with a copy of `user.key`, as the manual had advised. The row now has what its entry shows, and the fold looks at both.

**Sealing.** A box to the recovery key needs a key agreement in two languages. The phrase gives every signing key, so each note is sealed under the key that writes it, with AES-GCM-SIV. A thief opens only what their device wrote, and only with the home's help.

**Listing a group** is one call to the home after the join has ended. Inside the join it would cost the home a signature and a synced write before it could answer.

## Costs

| For | Costs |
|---|---|
| Every entry, ask and lookup | 1 byte |
| A join with a recovery key | 16 bytes, and the same signatures, requests and round trips. Tests count them. |
| A roster's row | 24 bytes of memory, from 152 to 176: 24 MB for a million. A former member's row grows from 16 to 40. |
| Applying a join to a group and two circles | 204, 205 and 159 µs over three replicas, against 200, 203 and 156 with the check of keys taken out: `benches/rush.rs` with no homes, each pair at once on one core of a busy machine |
| An entry or a request under a later key | 196 bytes, and two more signatures. A reader checks those once for a page. |
| A replacement | One log entry, and a commit in each of the user's streams |

## Tests

`--focus Thieves` passed seeds 0 to 299, with 900 replacements and 44,526 refused attempts. With tails no longer ending at the commit, seeds 1, 2 and 5 each showed a thief reading on.
