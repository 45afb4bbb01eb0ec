//! Expected failures that need real processes. `crates/server/tests/known` says how they work.

#[allow(dead_code)]
#[path = "../cli/fixture.rs"]
mod fixture;

mod unread_logs;
