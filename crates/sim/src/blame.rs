//! Judges the accusations that clients make.

use std::collections::BTreeSet;

use guildhall_client::{Error, Fault, Group};
use guildhall_judge::record::{Answer, long_digest};
use guildhall_protocol::{Hash, PublicKey, Refusal};

use crate::marker::Marker;
use crate::{Rule, Stage};

/// Who may rightly be accused, and of what no honest server is guilty.
#[derive(Default)]
pub struct Suspects {
    pub dishonest: BTreeSet<PublicKey>,
    /// Servers that were sent a false answer. A home passes answers on, and leaves the checking to
    /// its users.
    pub misled: BTreeSet<PublicKey>,
    /// Text that a dishonest server has put where it did not belong.
    pub spilled: BTreeSet<Marker>,
    /// Entries that a dishonest source refused, and then did not tell its successor so.
    pub recanted: BTreeSet<Hash>,
}

impl Suspects {
    pub fn spill(&mut self, bytes: &[u8]) {
        self.spilled.extend(Marker::all_in(bytes));
    }
}

impl Stage {
    pub fn is_dishonest(&self, server: PublicKey) -> bool {
        self.suspects.lock().dishonest.contains(&server)
    }

    fn may_seem_to_lie(&self, server: PublicKey, group: &Group) -> bool {
        let is_home = group.client().profile().home == Some(server);
        self.is_dishonest(server) || is_home && self.suspects.lock().misled.contains(&server)
    }

    /// A refusal is only as final as its signer is honest: it could as well commit the entry itself.
    pub fn void_recanted_refusals(&self) {
        let recanted =
            Vec::from_iter(self.suspects.lock().recanted.iter().map(|it| long_digest(&it.0)));
        for write in &mut self.record.notes().answers.writes {
            if matches!(write.answer, Answer::Refused) && recanted.contains(&write.entry) {
                write.answer = Answer::Unknown;
            }
        }
    }

    /// Once the lies are over, no server at all may be caught in one.
    pub fn vet_strictly(&self, group: &Group) {
        self.vet_incidents(group, |_| false);
    }

    fn vet_incidents(&self, group: &Group, is_excused: impl Fn(PublicKey) -> bool) {
        let (user, at) = (group.client().user(), self.record.elapsed());
        for incident in group.take_incidents() {
            if matches!(incident.fault, Fault::Lied(_)) && !is_excused(incident.server) {
                self.record.violate(Rule::Honest, format!("{at:?}: user {user:.6}: {incident}"));
            }
        }
    }

    /// Passes `result` on. A client that catches an honest server in a lie has found a bug, also
    /// if it got its answer another way.
    pub fn vet<T>(&self, group: &Group, result: Result<T, Error>) -> Result<T, Error> {
        let (record, user, at) = (&self.record, group.client().user(), self.record.elapsed());
        self.vet_incidents(group, |server| self.may_seem_to_lie(server, group));
        let Err(error) = &result else { return result };
        tracing::debug!("user {user:.6} in {:.6}: {error}", group.id());
        let cause = if let Error::OutcomeUnknown { cause, .. } = error { cause } else { error };
        let rule = match cause {
            Error::Forked(_) | Error::Disputed { .. } => Rule::OneHistory,
            // Users sign everything properly, so a relay has earned them this.
            Error::Refused(Refusal::BadSignature) => Rule::Honest,
            Error::AuditFailed { .. } => Rule::Fold,
            Error::Lied { server, .. } if !self.may_seem_to_lie(*server, group) => Rule::Honest,
            _ => return result,
        };
        record.violate(rule, format!("{at:?}: user {user:.6}: {error}"));
        result
    }
}
