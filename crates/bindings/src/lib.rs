//! The Rust client for Python, Kotlin and Swift, by UniFFI. It only translates: every check and
//! every retry is [`guildhall_client`]'s.
//!
//! Keys, ids and links are text here. Every call that waits is asynchronous, and may be cancelled.

mod client;
mod commits;
mod door;
mod error;
mod group;
mod outbox;
mod runtime;
mod session;
mod storage;
mod wake_ups;

uniffi::setup_scaffolding!("guildhall");
