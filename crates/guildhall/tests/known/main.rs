//! Expected failures that need real processes. `crates/server/tests/known` says how they work.

#[allow(dead_code)]
#[path = "../cli/fixture.rs"]
mod fixture;
#[allow(dead_code)]
#[path = "../cli/released/servers.rs"]
mod servers;

mod old_files;
mod stale_lines;
mod unread_logs;
