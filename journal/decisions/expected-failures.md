# Expected failures

Each open bug has a test that asserts the right behaviour, runs in CI, and passes only while it fails in a stated way.

| Language | An open bug | With the fix |
|---|---|---|
| Rust | `#[should_panic(expected = "K61: what was seen")]` | Take that line out |
| TypeScript | `knownBug("K27: what was seen")("name", async () => { ... })` | Put `test` in place of `knownBug(...)` |

Only the assertion that the bug breaks has a message that begins with the bug's id, and the message holds what was seen. So a
failure of the set-up, a wrong answer of another kind, and a pass all fail CI.

Not taken: `#[ignore]` and Node's `todo` never fail. A macro or a list of expected names would add nothing to `should_panic`.
Node 20 has no expected failures, so `knownBug` is a few lines around `test`.
