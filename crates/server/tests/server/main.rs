//! The real server and client, in one process, on a simulated network, disk and clock.

mod bounded;
mod channels;
mod front_door;
mod harness;
mod one_history;
mod private;
mod reachable;
mod replayed;
mod saved;
#[allow(dead_code)]
#[path = "../known/stage.rs"]
mod stage;
mod whole;
