//! What one replica has heard, since its start, of its own witness and of the servers that name it as theirs.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use guildhall_protocol::PublicKey;
use guildhall_replica::peer::Naming;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A server that has sent no run for so long is taken to be gone.
pub const NAMED_FOR: Duration = Duration::from_secs(24 * 3600);

/// As many as a witness keeps the runs of.
const NAMINGS_MAX: usize = 4096;

/// See the module.
pub struct Namings {
    pub began: Instant,
    /// When each server last sent a run, or else said that it sends no more.
    heard: Mutex<BTreeMap<PublicKey, (Instant, bool)>>,
    /// Its own witness has not answered its last call.
    pub is_own_silent: AtomicBool,
}

impl Default for Namings {
    fn default() -> Self {
        Self { began: Instant::now(), heard: Mutex::default(), is_own_silent: false.into() }
    }
}

impl Namings {
    pub fn note(&self, server: PublicKey, names_this: bool) {
        let heard = &mut *self.heard.lock();
        if heard.len() >= NAMINGS_MAX {
            heard.retain(|_, (at, names_this)| *names_this && at.elapsed() < NAMED_FOR);
        }
        if heard.len() < NAMINGS_MAX || heard.contains_key(&server) {
            heard.insert(server, (Instant::now(), names_this));
        }
    }

    pub fn all(&self) -> Vec<Naming> {
        let naming = |(server, (at, names_this)): (&PublicKey, &(Instant, bool))| Naming {
            server: *server,
            age: at.elapsed(),
            names_this: *names_this,
        };
        self.heard.lock().iter().map(naming).collect()
    }
}
