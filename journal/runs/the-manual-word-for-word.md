# The manual, word for word

**Question.** Does the rewritten manual work as written? A model that wrote none of it followed it, in empty directories, on real processes over loopback.

**Every procedure that it tried worked. One listing gave a wrong position, and honest joins were not shown to keep a budget during a raid.**

The program was `8848c2ee`, from the README's `cargo install` with no LTO. The commands were typed into scripts, with other ports where servers ran side by side.

| Followed | Result |
|---|---|
| The demo, and "Run your own" | Worked |
| The guide's bot, in both languages | "Ada has won". An `accept` straight after `!match` came before the bot's offer, and exited 2. |
| The three snippets of `apps.md` | Ran |
| A backup amid 60 writes; then a ban, a purge and a join; a restore, twice from that backup | After each `lost --repeat`, all 60 messages were there once, the ban and the purge held, and `audit` passed. But `bans` gave [a lost position](../bugs/K650-bans-gives-a-lost-position.md). |
| A standby, a handoff to it, a standby again, and a rescue after SIGKILL | A member with a home wrote on. One with none found the group with `--server`. The old server stood down on its return. |
| A new device, with a home and without; replacing a key | The thief could neither read nor write, and the old link ended. |
| A front; retiring a server | `retire` refused while it had a group, and then while it was a member's home, and then succeeded. |

Each of these slips was refused, with its cause and the next step: restoring over a running replica, over old files, with no `--replica` or from a mistyped path; backing up into the old directory after a restore;
naming the group's own server as its standby; leaving out `--phrase`; a rescue with no standby; and restoring a key at the wrong home or into another user's profile. A repeated `reopen` or `rescue` did nothing.

## The raid

It was set up as [before](a-raid-from-the-manual.md), at the default quotas, beside 50 honest joins a second. The crowd was a debug build of the example `raid`, on the same 32 cores as the servers and much other work. It ran once.

5,000 raiders made 5,000 circles and posted 259 MB. The lock-down took under 0.1 s, the dry run 7.0 s, and **`clear-raid` 22.1 s**, for 5,000 bans and 69,812 purged messages and names. No spam was left in the group-wide stream, and the excepted member could write.
`key replace` took 0.1 s, and the thief was refused. The second group was blocked and deleted.

| Honest joins | Load | Median of each 10 s | p99 of each 10 s | Failed |
|---|---|---|---|---|
| The minute of the raid | 37 to 109 | 64 to 137 ms | 279 to 477 ms | 0 of 3,000 |
| The minute of its clearing | 99 to 125 | 12 to 18 ms | 20 to 121 ms | 0 of 3,000 |

This rush has no scenario of its own. Against `stampede.toml`'s calm p99 of 50 ms, it missed throughout the raid, and in 20 s of the next minute. That minute had a higher load average and far quicker joins, so the raid is the likely cause. It was not profiled.

## Mended in the manual

- The guide says to repeat an `accept` that comes before the offer.
- A write to a blocked group exits 7, with the operator's reason. `administration.md` said only that it is refused, which suggests 6.
- On a new device with no home, `key replace` says "Your key is replaced" even when it has only caught up with the present key: the first device still wrote. `keys.md` had the further step, and now gives its reason.

**Not tried:** three hosts and systemd, containers, browsers, upgrades, `backup --follow`, one surviving disk, killing the bot, and the remedies of `troubleshooting.md` other than `retire`'s and `group show --server`.
