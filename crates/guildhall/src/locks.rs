//! Waiting for a profile's locks, whose holder may have been stopped.

use std::fs::{File, TryLockError};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use crate::failure::{Failure, OrFail, Outcome};
use crate::files;
use crate::process::Unstoppable;

const POLL_PERIOD: Duration = Duration::from_millis(2);

/// How long one command waits.
#[derive(Clone)]
pub struct Patience {
    limit: Duration,
    /// Whether the last wait was in vain. A command saves several times, and waits only once for a
    /// lock that stays taken.
    is_spent: Arc<AtomicBool>,
}

/// The lock of a directory's files. Ctrl-Z waits until it is dropped.
pub struct Lock {
    _file: File,
    _running: Unstoppable,
}

impl Patience {
    pub fn new(limit: Duration) -> Self {
        Self { limit, is_spent: Arc::default() }
    }

    /// Repeats `take` while another command is in its way.
    pub fn wait<T>(
        &self,
        mut take: impl FnMut() -> Result<T, TryLockError>,
    ) -> Outcome<io::Result<T>> {
        let began = Instant::now();
        loop {
            match take() {
                Ok(taken) => {
                    self.is_spent.store(false, Ordering::Relaxed);
                    return Ok(Ok(taken));
                }
                Err(TryLockError::Error(error)) => return Ok(Err(error)),
                Err(TryLockError::WouldBlock) => {}
            }
            if self.is_spent.load(Ordering::Relaxed) || began.elapsed() >= self.limit {
                self.is_spent.store(true, Ordering::Relaxed);
                return Err(Failure::local(
                    "another command has kept this profile past the time limit",
                )
                .next("let that one go on, or end it, and try again"));
            }
            std::thread::sleep(POLL_PERIOD);
        }
    }

    pub fn lock(&self, directory: &Path) -> Outcome<Lock> {
        let file = files::lock_file(directory)?;
        let take = || {
            let running = Unstoppable::begin();
            file.try_lock().map(|()| running)
        };
        Ok(Lock { _running: self.wait(take)?.at("lock", directory)?, _file: file })
    }
}
