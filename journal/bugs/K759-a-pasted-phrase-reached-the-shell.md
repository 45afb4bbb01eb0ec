# K759: a pasted recovery phrase was run by the shell

Found by the tester of field cases, a model (the case `field5/01`). Five forms that worked from a file were refused at the prompt, and up to all twelve words ended in the shell's history.

**Cause.** The prompt stopped at the first empty line, or at twelve runs of letters, and left the rest unread. Its library restored the terminal after each line, and dropped tabs.

**Fix.** `phrase_input.rs` turns the echo off once, reads each paste to its end, and discards unread input on every way out, Ctrl-C included. Only an empty line by itself ends the prompt early.

**Cost.** 200 ms after each line, to see whether more is being pasted. Ctrl-C at the prompt now exits 1.

**Test.** `pasted_phrases.rs` of the command line, in a real terminal. On 0.5.0 it never gets to paste, since that program needs a controlling terminal. So it is the case that was seen to fail there.
