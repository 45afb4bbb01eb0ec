# K2141: the command line cannot wake for a channel

**Fixed.** Found by a tester, a model. `wake on` looked its places up as a command does that needs a stream's own members, and so refused channels. The test in `cli/wake_ups.rs` now has one.
