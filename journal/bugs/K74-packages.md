# K74: `cargo package --workspace` failed

**Found by** a tester of deployments, a model.

**Cause.** The circle through a dev-dependency had gone since the first release. What remained was that the lab and the simulation depend on `judge` and `testhost`, which had no version
and were not to be published, so Cargo could not resolve them. No package had the licence texts, and an installed program was mostly debug data.

**Fix.** Those two can be published, each package links to both licences, and the release profile has no debug data. For a profile, build with `CARGO_PROFILE_RELEASE_DEBUG=line-tables-only`.

**Test.** `.ci/run` packages the workspace. It failed before with "does not specify a version".
