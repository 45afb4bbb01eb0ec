# K2702: following and unfollowing were undone

**Fixed.** Testers, which were models, found it in seven ways (`clients7/09`, `17`, `18`, `rules7/01`, `11`, and a channel that was followed again in TypeScript or Python). A channel came back after an unfollow, or silently stopped being followed.

**Cause.** A channel counted as followed if it had a cursor, so every rule about cursors also changed what was followed.

**Fix.** [Follows are stored apart](../decisions/follows-apart-from-cursors.md).

**Test.** `channels/processes.rs`, `shared-stores.test.ts` and `follows` in `vectors/cursors.json`.
