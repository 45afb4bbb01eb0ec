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

struct Failures {
    first: Instant,
    last: Instant,
    cause: String,
}

/// The duties whose last try failed.
#[derive(Clone, Default)]
pub struct Duties(Arc<Mutex<BTreeMap<String, Failures>>>);

impl Duties {
    /// Notes how a try ended. One that failed must be made again, until it works or is needless.
    pub fn note(&self, duty: &str, error: Option<impl Display>) {
        let rows = &mut *self.0.lock();
        let last = Instant::now();
        let first = rows.remove(duty).map_or(last, |it| it.first);
        rows.extend(error.map(|it| (duty.into(), Failures { first, last, cause: it.to_string() })));
    }

    /// For a duty that may end without having worked, as a leader's does.
    pub fn take_on(&self, duty: impl Into<String>) -> Duty {
        Duty { duties: self.clone(), name: duty.into() }
    }

    /// Those that have failed again after longer than a call may take. An election is shorter, and a
    /// long try after one failure may be going well.
    pub fn failing(&self) -> Vec<FailingDuty> {
        let rows = self.0.lock();
        let lasting = rows.iter().filter(|(_, it)| it.last - it.first >= CALL_LIMIT);
        Vec::from_iter(lasting.map(|(duty, Failures { first, cause, .. })| FailingDuty {
            duty: duty.clone(),
            cause: cause.clone(),
            age_s: first.elapsed().as_secs(),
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

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn a_duty_is_listed_from_a_late_second_failure_until_it_works_or_ends() {
    let duties = Duties::default();
    let [works, ends] = ["work", "end"].map(|name| duties.take_on(name));
    for cause in ["first", "second"] {
        assert_eq!(duties.failing(), []);
        [&works, &ends].iter().for_each(|duty| duty.failed(cause));
        tokio::time::sleep(CALL_LIMIT).await;
    }
    drop(ends);
    assert_eq!(
        duties.failing(),
        [FailingDuty { duty: "work".into(), cause: "second".into(), age_s: 20 }]
    );
    works.worked();
    assert_eq!(duties.failing(), []);
}
