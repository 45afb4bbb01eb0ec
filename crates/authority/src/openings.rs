//! Holds the requests that ride with a trunk's opening until that is accepted.
//!
//! An opening shows the heads that its home has seen. A server that was restored from a backup
//! must hear of those before it commits anything for that home. It also brings the home's card,
//! which requests to this replica then need not.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use guildhall_flow::WAIT_LIMIT;
use guildhall_protocol::{Contact, Problem, PublicKey};
use parking_lot::Mutex;
use tokio::sync::SetOnce;
use tokio::time::timeout;

/// A home, and the id that it drew.
type Name = (PublicKey, u64);

/// Is set, to the home's card, once accepted. It lasts while its trunk or a waiting request holds it.
pub type Opening = SetOnce<Option<Arc<Contact>>>;

/// Those in use and at most as many more, with the count at which they are next tidied.
#[derive(Default)]
pub struct Openings(Mutex<(BTreeMap<Name, Weak<Opening>>, usize)>);

impl Openings {
    pub fn accept(&self, name: Name, card: Option<Contact>) -> Arc<Opening> {
        let opening = self.get(name);
        let _ = opening.set(card.map(Arc::new));
        opening
    }

    /// The latest card with which `home` has opened a trunk that is still here.
    pub fn card_of(&self, home: PublicKey) -> Option<Arc<Contact>> {
        let (openings, _) = &*self.0.lock();
        let open = openings.range((home, 0)..=(home, u64::MAX)).filter_map(|(_, it)| it.upgrade());
        open.filter_map(|opening| opening.get()?.clone()).max_by_key(|card| card.serial())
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
