# Opening night

## The question

`opening-night.toml` has a million tails, 3,000 replicas and links of up to 220 ms. One machine of 32 cores plays a hundredth of its traffic, and is full at that. So it cannot say:

1. Where a join's time goes at the whole size, phase by phase, and how far that is from what the links allow.
2. Which machine, link or thread gives way first under 2,000 joins and 10,000 returns a second, and when the provider goes dark.

Both depend on the size: on the largest home's 270,000 readers, and on an authority with a thousand callers. The smallest set that plays it is about 180 machines of eight cores ([the layout](../decisions/a-lab-for-opening-night.md)).

The first try was void before time zero, so a quarter of it is played next, on 56 machines. The question is the second one above, for the links: one machine has neither their loss nor their width.
