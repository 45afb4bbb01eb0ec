# K360: vouches went through the check of authors

**Fixed.** Found by reading, while looking for what the lab's clients may share.

The Rust client gave the signatures of [vouches](../decisions/stapled-vouches.md) to `Options::authors`. That had two effects.

- A program that samples authors' signatures would also have taken forged vouches.
- The lab's clients share that check, so each vouch was checked once in a process, and not once for each joiner. The lab's rules allow sharing for authors and tail frames only.
  **So the clients' costs in [the first runs on wire 4](../runs/runs-on-wire-4.md) are too low**, by one batch of up to four signatures for each join.

Each client now checks its own. The test is `a_reader_checks_vouches_itself_however_it_checks_authors`.

The opposite was true of tail frames: the rules let clients share that check, and none did. `SharedAuthorCheck` now does, by a method of its own whose default checks everything.
That spares the lab about 74 of the 120 µs that a frame took. It is no gain for a user with one client, so compare the product's costs by the `cold` clients or by a benchmark.
