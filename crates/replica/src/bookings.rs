//! Commands that were let in and are not applied yet, and so count in no footprint and no reading of the disk.

use guildhall_flow::CALL_LIMIT;
use guildhall_protocol::Problem;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::timeout;

#[derive(Default)]
pub(crate) struct Bookings {
    /// The most that they can add.
    bytes: Mutex<u64>,
    landed: Notify,
}

/// Room for a command, held until it has been applied.
pub struct Booking<'a>(&'a Bookings, u64);

impl Drop for Booking<'_> {
    fn drop(&mut self) {
        *self.0.bytes.lock() -= self.1;
        self.0.landed.notify_waiters();
    }
}

impl Bookings {
    /// Waits until `bytes` and those before them are within `most`, or they are alone. Only `most`
    /// refuses, so a refusal does not depend on their number.
    pub async fn book<F: Future<Output = Result<u64, Problem>>>(
        &self,
        bytes: u64,
        most: impl Fn() -> F,
    ) -> Result<Booking<'_>, Problem> {
        let turn = async {
            loop {
                let (landed, most) = (self.landed.notified(), most().await?);
                {
                    let booked = &mut *self.bytes.lock();
                    if *booked == 0 || *booked + bytes <= most {
                        *booked += bytes;
                        return Ok(Booking(self, bytes));
                    }
                }
                landed.await;
            }
        };
        timeout(CALL_LIMIT, turn).await.unwrap_or(Err(Problem::Unavailable))
    }
}
