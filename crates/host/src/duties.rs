//! Work that no caller waits for, so that only the operator can be told if it keeps failing.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::Arc;

use guildhall_flow::CALL_LIMIT;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// A duty that keeps failing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailingDuty {
    /// What is not being done, in words that follow "cannot".
    pub duty: String,
    /// Why the last try failed.
    pub cause: String,
    /// Since the first try that failed.
    pub age_s: u64,
}

/// The duties whose last try failed, each with the time of its first failure and the latest cause.
#[derive(Clone, Default)]
pub struct Duties(Arc<Mutex<BTreeMap<String, (Instant, String)>>>);

impl Duties {
    /// Notes how a try ended. One that failed must be made again, until it works or is needless.
    pub fn note(&self, duty: &str, error: Option<impl Display>) {
        let rows = &mut *self.0.lock();
        let since = rows.remove(duty).map_or_else(Instant::now, |(since, _)| since);
        rows.extend(error.map(|error| (duty.into(), (since, error.to_string()))));
    }

    /// For a duty that may end without having worked, as a leader's does.
    pub fn take_on(&self, duty: impl Into<String>) -> Duty {
        Duty { duties: self.clone(), name: duty.into() }
    }

    /// Those that have failed for longer than a call may take. A restart or an election is shorter.
    pub fn failing(&self) -> Vec<FailingDuty> {
        let rows = self.0.lock();
        let lasting = rows.iter().filter(|(_, (since, _))| since.elapsed() >= CALL_LIMIT);
        Vec::from_iter(lasting.map(|(duty, (since, cause))| FailingDuty {
            duty: duty.clone(),
            cause: cause.clone(),
            age_s: since.elapsed().as_secs(),
        }))
    }
}

/// One of the [`Duties`], until this is dropped.
pub struct Duty {
    duties: Duties,
    name: String,
}

impl Duty {
    /// A try has failed.
    pub fn failed(&self, cause: impl Display) {
        self.duties.note(&self.name, Some(cause));
    }

    /// A try has worked.
    pub fn worked(&self) {
        self.duties.note(&self.name, None::<&str>);
    }
}

impl Drop for Duty {
    fn drop(&mut self) {
        self.worked();
    }
}
