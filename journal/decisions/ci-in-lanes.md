# CI in lanes

A cold `.ci/run` took 1,041 s on 32 cores, of the 1,200 that it may. A warm one at `aa2afcf0` took 561 s:

| Part | Seconds |
|---|---|
| Format, packages and lints | 40 |
| Suites with real processes: `cli` and the lab's four | 291 |
| Suites on simulated time: `server`, `sim`, `log`, `protocol`, `client` | 153 |
| Other Rust tests, and those in comments | 77 |
| TypeScript, beside those three | 228, and then the outside checks |

The rest of a cold run is building, in which clippy went before the tests.

| Option | Verdict |
|---|---|
| Build the tests while the tools are installed and the lints run | Taken. Cargo locks its directory, so the lints have their own. |
| Run the simulated suites, at low priority, and then the small ones, beside those with real processes | Taken. No stall can fail a test on simulated time, and the timed suites gain almost no rivals. |
| Run every suite at once, as `cargo nextest` would | Not tried. The lab's runs take turns by a lock in their process, and K70's tests fail in a crowd. |
| Add `scripts/check-crates` | Taken, in place of the step that only made the packages. It costs 4 processor-minutes. |
| Add `scripts/check-deployments` | Left out. Its 110 s would fit, but it needs root, loop devices and btrfs. |

A new suite needs no line in `scripts/test`: whatever that does not name runs in the second lane.

In one run on a busy machine the tests then took 394 s, where they had taken 521 on a quiet one. A cold run has not been timed.
