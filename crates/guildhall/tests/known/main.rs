//! Expected failures that need real processes. `crates/server/tests/known` says how they work.

#[allow(dead_code)]
#[path = "../cli/fixture.rs"]
mod fixture;
#[allow(dead_code)]
#[path = "../cli/released/servers.rs"]
mod servers;

mod old_files;
mod unread_logs;
