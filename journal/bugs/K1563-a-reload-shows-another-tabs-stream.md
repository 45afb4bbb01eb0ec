# K1563: a reload shows another tab's stream

**Fixed.** Found by a tester, a model. A tab on a circle came back on the group-wide stream, so what was typed next went to everyone.

**Fix.** Each tab keeps its stream in `sessionStorage`. Only a new tab takes the last one of any.

**Test.** `a reload shows the tab's own stream, whichever another tab has opened`, in `web/test/storage.test.ts`.
