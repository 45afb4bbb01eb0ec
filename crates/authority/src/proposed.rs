//! The runs of copies that this replica has proposed, and has not yet applied.

use std::collections::BTreeSet;

use guildhall_machine::TenureId;
use guildhall_protocol::StreamId;
use tokio::sync::{Semaphore, SemaphorePermit, watch};

/// Requests of a copy's bulk. Each is half a megabyte that another group's write may find ahead of it.
const PLACES: usize = 8;

/// What a request leaves for the next to follow.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mark {
    /// A run ends at this position.
    End(StreamId, u64),
    Remainder,
}

pub type Marks = BTreeSet<(TenureId, Mark)>;

pub struct Proposed {
    marks: watch::Sender<Marks>,
    places: Semaphore,
}

impl Default for Proposed {
    fn default() -> Self {
        Self { marks: watch::Sender::default(), places: Semaphore::new(PLACES) }
    }
}

/// Takes a request's marks away when it is dropped.
pub struct Marked<'a>(&'a Proposed, Marks);

impl Proposed {
    pub fn marks(&self) -> watch::Receiver<Marks> {
        self.marks.subscribe()
    }

    pub async fn place(&self) -> SemaphorePermit<'_> {
        self.places.acquire().await.expect("it is never closed")
    }

    pub fn mark(&self, copy: TenureId, marks: impl Iterator<Item = Mark>) -> Marked<'_> {
        let own = Marks::from_iter(marks.map(|mark| (copy, mark)));
        self.marks.send_modify(|all| all.extend(&own));
        Marked(self, own)
    }
}

impl Drop for Marked<'_> {
    fn drop(&mut self) {
        // Nobody waits for a mark to go.
        self.0.marks.send_if_modified(|all| {
            self.1.iter().for_each(|mark| _ = all.remove(mark));
            false
        });
    }
}
