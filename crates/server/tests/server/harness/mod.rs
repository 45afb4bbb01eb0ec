//! What every test starts from.

mod fronts;
mod hang;
mod keeper;
mod last_disk;
mod losing;
mod meter;
mod narrow_rush;
mod peers;
mod reading;
mod rebuilding;
mod rot;
mod scene;
mod signing;
mod site;
mod tap;
mod wire;

pub use losing::reopening;
pub use std::time::Duration;

pub use fronts::Fronts;
pub use guildhall_testhost::run;
pub use hang::Hang;
pub use keeper::*;
pub use last_disk::*;
pub use meter::*;
pub use narrow_rush::NarrowRush;
pub use peers::*;
pub use reading::*;
pub use rebuilding::Rebuilding;
pub use scene::*;
pub use signing::*;
pub use site::*;
pub use tap::*;
pub use tokio::time::{Instant, sleep, timeout};
pub use wire::*;

pub const HOUR: Duration = Duration::from_secs(3600);

pub const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Waits until `holds`, and returns how long that took.
pub async fn within(limit: Duration, what: &str, mut holds: impl FnMut() -> bool) -> Duration {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < limit, "not within {limit:?}: {what}");
        sleep((began.elapsed() / 50).max(ms(1))).await;
    }
    began.elapsed()
}

pub fn contains(bytes: &[u8], part: &[u8]) -> bool {
    bytes.windows(part.len()).any(|window| window == part)
}
