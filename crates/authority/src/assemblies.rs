//! The requests of handoffs' sources that have come in part. Each is kept only while its calls are open.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use guildhall_machine::TenureId;
use guildhall_replica::HeldRequest;
use guildhall_replica::peer::Assembly;
use parking_lot::Mutex;
use tokio::sync::watch;

/// A request, while it is not whole.
type Shared = watch::Sender<Option<(Assembly, Vec<HeldRequest>)>>;

/// By the copy, and the number that its source gave the request.
#[derive(Default)]
pub struct Assemblies(Mutex<BTreeMap<(TenureId, u64), Weak<Shared>>>);

impl Assemblies {
    pub fn of(&self, key: (TenureId, u64)) -> Arc<Shared> {
        let all = &mut *self.0.lock();
        all.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let new = Arc::new(Shared::new(Some(Default::default())));
            all.retain(|_, other| other.strong_count() > 0);
            all.insert(key, Arc::downgrade(&new));
            new
        })
    }
}
