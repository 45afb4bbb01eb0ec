# Four crates under the server

**Problem.** One struct, `Server`, had methods in ten files, so the home could call anything of the authority's, and
did. The machine could name tokio. The server imported the whole client for one type. In the log, twelve files added
methods to `Replica` and imported each other.

**Options.**
- *The plan: checkpoints and upkeep in `authority`, and the home behind one trait.* Not built. A server that is only
  a home keeps its accounts and its directory in the same logs, and shares admission, signature batches and the disk's
  reserve. The trait would have had more than a dozen methods, nearly all of them storage.
- *A third crate, `replica`, under both.* Chosen. The trait is then two calls, `ask` and `submit`, and the trunks'
  own `Directory` trait could go. The price is one listener: the directory tells the home of a new chain.

The moves were a script over `git mv`, so that branches could follow the renames.

**Circles.** `scripts/check-imports` reads `crate::` and `super::` paths between a crate's top-level modules. It cannot
see a call to a method that another file defines: `View`, `LocalTenure`, `Authority` and `Home` each have methods in several
files. Types that really hold each other share a directory, as do a log's replica and its Raft. `client`, `protocol`,
`net` and `tail` still have circles, and are not checked.

**Named durations.** Counted as `const NAME: Duration` under `src/`, outside the command line and the test tools.
The release had 138, and there are now 87. Forty or so restated 10 s, 5 s, 1 s, 500 ms or 100 ms for the same reason, and now use one name in `flow`.
The aim was 60. The rest are Raft's own timing, stated promises such as the time to erase, and values that were tuned by
measurement. Writing those as multiples of an unrelated period would lower the count and hide the number.
