# K2183: a front fetches all accounts again

**Open, with no expected failure.** It is the rest of [K2180](K2180-fronts-of-a-large-home-never-start.md), which has the figures and a design.
