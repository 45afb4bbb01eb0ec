# K2728: an early exit handler cannot call

**Open, and a price of K2711's fix,** which is kept since the abort was worse. A tester, which was a model, found it. Python runs exit handlers in reverse order, so one that was registered before `import guildhall` runs after the library's threads have ended. Its calls fail, and say why. Python has no public way to run last.

The expected failure is `test_an_exit_handler_from_before_the_import_can_still_call`.
