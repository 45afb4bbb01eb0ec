# K460: a switch with a full house swamps the new authority

**Mended** by `d0f9fac5`: a home keeps what it holds across a switch, and shares each catch-up. The same run then held every gate.

`full-house.toml` showed it [on separate machines](../runs/a-full-house-on-separate-machines.md), at `495baf05`.

From the switch on, the new authority's live threads were full of decoding and hashing stored slots, and the largest homes' trunks carried the results. Joins at those homes waited behind them, then went direct, until the authority had no seats left.
5,714 visits missed their deadline, and 16,684 tails were still behind 65 s after the last write was due. Nothing was lost or wrong.
