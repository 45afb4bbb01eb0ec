//! Keeps an application's list of offers current. No frame tells someone outside a circle that its
//! name was purged, or that an offer has lapsed, so the list is read again while it has any.

use std::time::Duration;

use futures::future::{RemoteHandle, pending};
use guildhall_protocol::Offer;
use tokio::time::sleep;

use crate::Group;
use crate::parallel::spawn;

const PERIOD: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct OfferWatch {
    /// The list when the application was last told, if it could be read.
    told: Option<Vec<Offer>>,
    reading: Option<RemoteHandle<Option<Vec<Offer>>>>,
    is_announced: bool,
}

impl OfferWatch {
    /// The tail has announced a change. The list is read first, so the application's is no older.
    pub fn announce(&mut self, group: &Group) {
        if !std::mem::replace(&mut self.is_announced, true) {
            self.read_after(group, Duration::ZERO);
        }
    }

    /// Returns when the application must be told. Safe to cancel.
    pub async fn changed(&mut self, group: &Group) {
        loop {
            let Some(reading) = &mut self.reading else { return pending().await };
            let read = reading.await;
            self.reading = None;
            if read.as_ref().is_none_or(|offers| !offers.is_empty()) {
                self.read_after(group, PERIOD);
            }
            if std::mem::take(&mut self.is_announced) || read.is_some() && read != self.told {
                self.told = read;
                return;
            }
        }
    }

    fn read_after(&mut self, group: &Group, pause: Duration) {
        let group = group.clone();
        self.reading = Some(spawn(async move {
            sleep(pause).await;
            group.offers().await.ok()
        }));
    }
}
