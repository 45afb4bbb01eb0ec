# A full house on separate machines

## The question

On 32 cores `full-house-small.toml` holds every gate, and its p99 around the switch is about a second. But there its 36,700 readers, its homes and its
authorities take turns on the same cores, no packet is lost, and 16 servers stand for 400. So one machine cannot say:

1. How much of that second is the product's, and how much is the readers' standing in line for a processor.
2. Whether 250,000 readers, 400 servers and links that lose packets hold together at all, and what gives way first.

The smallest set of machines for the first is about 30, with `extra/full-house-fifth.toml`. That also shows what a reader and a server cost a machine,
which sizes the set for the second.
