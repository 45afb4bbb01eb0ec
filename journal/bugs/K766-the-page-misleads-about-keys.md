# K766: the page misleads about keys

**Open.** Found by the tester of the page, a model. It refuses the user's own phrase, stops the replacing device if one group is down, and opens "Replace" for "Save".

**Cause, by reading.** These are three faults of the page itself.

No fix has been tried yet. It has no test.
