# K512: commands that misreported or fell short beside blocks, quotas and raids

**Closed.** A model found them while it played [the raid](../runs/a-raid-from-the-manual.md). The tests are in `crates/guildhall/tests/cli/{keys,moderation}.rs`.

| Was | Now |
|---|---|
| After a thief had used up the quota, `key replace` failed with "an earlier key may still work". It did not: only naming the home was refused. | It succeeds, in both libraries. |
| One deleted group made every `home change` and `key restore` exit 8, and asked for a repeat. | They succeed. |
| The owner's `clear-raid` skipped those whom a moderator had banned. So 5,000 circles could only wait out their 30 days, or be banned away one by one. | It bans them again, once, in both libraries. |
| A device with a replaced key was told that a rescue "has taken" five of its commits, all of which were there. It could not read, and so could not know. | "May have taken" |
