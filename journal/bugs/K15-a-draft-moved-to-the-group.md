# K15: the page moved a circle's draft into the group's box

**Found by** the tester of the page, a model. A user typed in a hidden circle, followed a link and came back. The text was in the focused box of the
group-wide stream, and Enter sent it to everyone.

**Cause.** One textarea serves all streams, and only the script knows whose draft it holds. The browser restores a form's text by itself, and the page always starts at the group-wide stream.

**Fix.** The box has `autocomplete="off"`, so the browser does not keep its text, on disk either. The field for an invite link has it too. Since a browser may
ignore that, the composer also empties the box when it takes it over, which is after the page has loaded and joined.

**Tests.** `web/test/drafts.test.ts` goes back to the page in Chromium, once as it is and once with the attribute taken off. Both failed before. A restart
of the browser was not tried: it uses the same restoring of forms.

**A second way**, found by the tester of the clients' fixes, a model: Undo in the group's box brought back text that had been typed in a circle, since setting a box's value does not empty its history. Each change of stream now
makes a new box. Its test is in the same file, and failed before.
