# K1293: a group that was left passed for another device's move

**Fixed.** Found by the third reviewer of keys, a model. A user with one device left a group and changed home. From their second `key replace` on, it warned that another device had changed their home.

**Cause.** A group that shows no row counted as one that names no home.

**Fix.** It counts as naming the client's own. The TypeScript client shows no such warning, and is unchanged.

**Test.** `a_group_that_the_user_has_left_is_no_sign_of_another_devices_move`, seen to fail on the program without the fix.
