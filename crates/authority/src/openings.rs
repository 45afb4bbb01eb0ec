//! Holds the requests that ride with a trunk's opening until that is accepted.
//!
//! An opening shows the heads that its home has seen. A server that was restored from a backup
//! must hear of those before it commits anything for that home.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use guildhall_flow::WAIT_LIMIT;
use guildhall_protocol::{Problem, PublicKey};
use parking_lot::Mutex;
use tokio::sync::SetOnce;
use tokio::time::timeout;

/// A home, and the id that it drew.
type Name = (PublicKey, u64);

/// Is set once accepted. It lasts while its trunk or a waiting request holds it.
pub type Opening = SetOnce<()>;

/// Those in use and at most as many more, with the count at which they are next tidied.
#[derive(Default)]
pub struct Openings(Mutex<(BTreeMap<Name, Weak<Opening>>, usize)>);

impl Openings {
    pub fn accept(&self, name: Name) -> Arc<Opening> {
        let opening = self.get(name);
        let _ = opening.set(());
        opening
    }

    /// A request may come before its opening does.
    pub async fn until_accepted(&self, name: Name) -> Result<(), Problem> {
        timeout(WAIT_LIMIT, self.get(name).wait()).await.map(drop).or(Err(Problem::Unavailable))
    }

    fn get(&self, name: Name) -> Arc<Opening> {
        let (openings, tidy_at) = &mut *self.0.lock();
        if openings.len() > *tidy_at {
            openings.retain(|_, opening| opening.strong_count() > 0);
            *tidy_at = 2 * openings.len() + 16;
        }
        let opening = openings.get(&name).and_then(Weak::upgrade).unwrap_or_default();
        openings.insert(name, Arc::downgrade(&opening));
        opening
    }
}
