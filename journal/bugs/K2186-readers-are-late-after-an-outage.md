# K2186: readers are late after a provider's outage

**Open, not traced, and with no expected failure.** In [a quarter of opening night](../runs/opening-night.md#a-quarter-with-room), 783 resumes and returns took over 30 s, and calm came back only after 113 s. Most of the examples began 20 s after the provider had returned, and took 31 to 39 s.
A guess: tails that had gone direct give way at the authority, and then wait their turn to go direct again, which is spread over 20 s for each million members.
