//! The rest of a reply, after its answer.

use std::time::Duration;

use guildhall_host::{Frames, Lane, NetError};
use guildhall_protocol::limits::STATUS_PERIOD;
use tokio::sync::watch;

use crate::silence::{Meter, Silence};
use crate::{Link, SILENT_AFTER};

/// What one replica goes on sending, such as a tail.
pub struct Reply {
    /// The frames that follow the answer.
    pub frames: Frames,
    /// The replica's index.
    pub replica: usize,
    /// Whether no other copy of the request can have reached any replica.
    pub is_sole: bool,
    meter: Meter,
    silence: Silence,
    deserted: watch::Receiver<()>,
}

impl Reply {
    pub(crate) fn new(
        link: &Link,
        replica: usize,
        frames: Frames,
        meter: &Meter,
        is_sole: bool,
    ) -> Self {
        let first = SILENT_AFTER;
        let silence = Silence::new(meter, link.progress(replica), first, SILENT_AFTER);
        let deserted = link.deserted[replica].subscribe();
        Self { frames, replica, is_sole, meter: meter.clone(), silence, deserted }
    }

    /// Notes that the last frame promised another within `period`.
    pub fn expect_within(&mut self, period: Duration) {
        self.silence.expect_within(period + (SILENT_AFTER - STATUS_PERIOD));
    }

    /// How many bytes have been read of it.
    pub fn bytes(&self) -> u64 {
        self.meter.read().bytes
    }

    /// What [`Frames::next_prefixed`] gives. `None` if the replica has broken its promise, or has
    /// been silent to a later call of `link` that another answered. Safe to cancel.
    pub async fn next(&mut self, link: &Link) -> Option<Result<Option<bytes::Bytes>, NetError>> {
        let progress = || link.progress(self.replica);
        tokio::select! {
            biased;
            frame = self.frames.next_prefixed() => Some(frame),
            _ = self.deserted.changed() => None,
            () = self.silence.until(progress, || link.margin(Lane::Live)) => None,
        }
    }
}
