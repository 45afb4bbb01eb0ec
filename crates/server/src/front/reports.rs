//! What each front has last told a replica of itself, so that `status` on one host shows them all.

use std::collections::BTreeMap;

use guildhall_protocol::limits::STATUS_PERIOD;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::message::FrontStatus;

/// A front reports once in a status period, and is forgotten after so many of them.
const MISSED_MAX: u32 = 3;

/// By number and address, so that two which are given one number both show.
#[derive(Default)]
pub(crate) struct Reports(Mutex<BTreeMap<(usize, String), (FrontStatus, Instant)>>);

impl Reports {
    pub fn take(&self, status: FrontStatus) {
        self.0.lock().insert((status.front, status.address.clone()), (status, Instant::now()));
    }

    pub fn recent(&self) -> Vec<FrontStatus> {
        let mut reports = self.0.lock();
        reports.retain(|_, (_, heard)| heard.elapsed() < MISSED_MAX * STATUS_PERIOD);
        reports.values().map(|(status, _)| status.clone()).collect()
    }
}
