# K73: the documents contradict each other or the program

**Open.** Found by the reader of the manual, a model, who listed 14 places. Each mend has rewritten the passages that it outdated, but nobody has gone through that list, or followed the whole
manual in a clean directory. There is no expected failure, since no program is at fault.
