# K2803: a lost lockdown was "a change of settings"

**Fixed.** A tester, which was a model, found it (`page7`, 4). One press locked the group and began a new timeout.

**Cause.** The table of names lacked the newer kinds, and there was one button for all.

**Fix.** Settings, channels and timeouts are named with what they do and to whom. Each can be repeated or dropped by itself.

**Test.** `lost-channels.test.ts`.
