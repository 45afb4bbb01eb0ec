# K2407: a second `--lost` was ignored

**Fixed.** Found by the tester of one server's core (`core7/08`), a model.

**How it showed.** The survivor of one loss took no further word until it was restarted.

**Cause.** The gate kept the replicas that its last start had gone without, and any such replica counted as the word having been heeded.

**Fix.** That set is compared with the word, and is cleared with it.

**Test.** `overruling::one_process_takes_that_word_again_and_again`.

**Cost.** None.
