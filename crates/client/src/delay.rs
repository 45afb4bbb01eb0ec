//! How long live answers take, which decides when silence means trouble.

use std::time::Duration;

use parking_lot::Mutex;

/// A moving average of the time that a replica takes to answer.
#[derive(Default)]
pub struct Delay(Mutex<Option<Duration>>);

impl Delay {
    pub(crate) fn usual(&self) -> Duration {
        self.0.lock().unwrap_or_default()
    }

    /// A joiner makes two calls, so the first must count in full.
    pub(crate) fn note(&self, took: Duration) {
        let usual = &mut *self.0.lock();
        *usual = Some(usual.map_or(took, |usual| (usual * 7 + took) / 8));
    }
}
