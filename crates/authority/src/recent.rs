//! Remembers for a while the servers of which something was true.

use std::collections::HashMap;
use std::time::Duration;

use guildhall_protocol::{Hint, PublicKey};
use parking_lot::RwLock;
use tokio::time::Instant;

pub struct Recent {
    lifetime: Duration,
    noted: RwLock<HashMap<PublicKey, Instant>>,
}

impl Recent {
    pub fn new(lifetime: Duration) -> Self {
        Self { lifetime, noted: RwLock::default() }
    }

    pub fn note(&self, server: PublicKey) {
        self.noted.write().insert(server, Instant::now());
    }

    pub fn is_recent(&self, hint: &Hint) -> bool {
        self.is_within(hint, self.lifetime)
    }

    pub fn is_within(&self, hint: &Hint, age: Duration) -> bool {
        self.noted.read().get(&hint.server).is_some_and(|at| at.elapsed() < age)
    }

    pub fn forget_old(&self) {
        self.noted.write().retain(|_, at| at.elapsed() < self.lifetime);
    }
}
