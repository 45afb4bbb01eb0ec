//! What a chain's amendments add up to.

use crate::{Amendment, Chain, Hash, Provision, PublicKey, RECORD_VERSION, Record, Tagged};

impl Chain {
    /// Whether a record has named `server` as the standby.
    pub fn has_had_standby(&self, server: PublicKey) -> bool {
        self.records().iter().any(|record| record.standby() == Some(Some(server)))
    }

    /// Whether a record has named any.
    pub fn has_had_any_standby(&self) -> bool {
        self.records().iter().any(|record| record.standby().is_some())
    }

    /// The hash of the record since which the standby has been that, if there is one.
    pub fn appointment(&self) -> Option<Hash> {
        let standby = self.provisions().standby?;
        let has_ended = |record: &&Record| match record {
            Record::Loss(_) => true,
            Record::Handoff(handoff) => handoff.succession.value.order.value.server == standby,
            _ => record.standby().is_some_and(|it| it != Some(standby)),
        };
        let since = self.records().iter().rev().take_while(|it| !has_ended(it));
        since.filter(|it| it.standby().is_some()).last().map(Tagged::digest)
    }

    /// Whether `server` is the standby, or was that until a loss, and so may have what that has lost.
    pub(crate) fn has_undismissed_standby(&self, server: PublicKey) -> bool {
        let mut runs = self.records().split(|record| matches!(record, Record::Loss(_)));
        runs.any(|run| run.iter().rev().find_map(Record::standby) == Some(Some(server)))
    }

    /// The amendment that would make `change` next.
    pub fn amendment(&self, change: Provision) -> Amendment {
        Amendment { version: RECORD_VERSION, group: self.group(), previous: self.last(), change }
    }
}
