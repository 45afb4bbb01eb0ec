# Bugs found, and how

One line for each: the fault, then how it was found.

