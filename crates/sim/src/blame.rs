//! Judges the accusations that clients make.

use guildhall_client::{Error, Fault, Group};

use crate::{Rule, Stage};

impl Stage {
    /// Passes `result` on. A client that catches an honest server in a lie has found a bug, also
    /// if it got its answer another way.
    pub fn vet<T>(&self, group: &Group, result: Result<T, Error>) -> Result<T, Error> {
        let (record, user, at) = (&self.record, group.client().user(), self.record.elapsed());
        for incident in group.take_incidents() {
            if matches!(incident.fault, Fault::Lied(_)) {
                record.violate(Rule::Honest, format!("{at:?}: user {user:.6}: {incident}"));
            }
        }
        let Err(error) = &result else { return result };
        tracing::debug!("user {user:.6} in {:.6}: {error}", group.id());
        let cause = if let Error::OutcomeUnknown { cause, .. } = error { cause } else { error };
        let rule = match cause {
            Error::Forked(_) => Rule::OneHistory,
            Error::AuditFailed { .. } => Rule::Whole,
            Error::Lied { .. } => Rule::Honest,
            _ => return result,
        };
        record.violate(rule, format!("{at:?}: user {user:.6}: {error}"));
        result
    }
}
