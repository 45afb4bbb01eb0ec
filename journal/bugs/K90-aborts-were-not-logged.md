# K90: Most aborted handoffs were not logged

Found by the tester of the core and the operator's procedures, a model. At most one of ten aborts left its line, which is the only place where the operator gets the cause.

The line was written after the abort had committed, by the task that the abort ends. The abort now has a task of its own.

The command line's test of a closed server counts the lines of five aborts, and was seen to fail without the fix. The tester's script passes, with and without its control.
