# K2184: opening night collapses

**Open, with no expected failure:** it has been seen only on 190 machines. [The run](../runs/opening-night.md#the-whole-at-889dc763) has what was measured, what is guessed, and what to try.
