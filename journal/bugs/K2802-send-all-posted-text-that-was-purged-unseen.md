# K2802: "Send all again" posted text that had been purged unseen

**Fixed as far as a page can.** A tester, which was a model, found it (`page7`, 2). The author had left the stream before the purge, and a restore took the message and the purge.

**Cause.** Neither that device nor the server knows of the purge. Only the purger's device does, and purges again when it next calls.

**Fix.** "Send all again" leaves out what was lost from a stream that the user had left or does not follow. Its row says that it may have been removed, and keeps its own button.

**Not done.** To forget one's texts on leaving would lose every one that was never purged. So the text is still offered, by itself.

**Test.** `lost-channels.test.ts`.
