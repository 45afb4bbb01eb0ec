# The full house after the collapse

## The question

0.7.0 collapsed in `full-house.toml` on 101 machines, where 0.6.0 held. The cases that show the likely causes now pass on one machine. Was that all of it, and do the new limits on memory refuse anything at this size?
One machine cannot say: it has neither 250,000 tails, nor links that lose packets and fill. A fifth of the size never showed the collapse. So the machines are those of the run that did: 9 of eight cores and 36 of four in `east`, and 3 and 53 in `west`, on the ordinary network.
