//! Flow control that clients and servers share. Nothing here does I/O or reads a clock.

mod backoff;
mod rota;
mod rtt;
mod turns;
mod window;

pub use backoff::backoff;
pub use rtt::Rtt;
pub use turns::{Turn, Turns};
pub use window::{Admitted, Flow, Room, Window};
