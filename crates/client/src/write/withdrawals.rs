//! Finding out for sure that a write which a block or a quota has turned away is not saved.

use guildhall_protocol::verify::Lie;
use guildhall_protocol::{Addressed, Operation, Refusal};

use crate::query::Query;
use crate::question::Routing;
use crate::{Error, Group};

impl Group {
    /// Passes `outcome` on. A block or a quota speaks for no copy that a home or another replica has,
    /// so it takes the place of an unknown outcome only once the entries are withdrawn.
    pub(super) async fn withdrawing<T>(&self, outcome: Result<T, Error>) -> Result<T, Error> {
        match outcome {
            Err(Error::OutcomeUnknown { entries, cause })
                if matches!(*cause, Error::Blocked { .. } | Error::OverQuota { .. }) =>
            {
                // Boxed, because few writes get this far.
                Err(match Box::pin(self.withdraw(&entries)).await {
                    true => *cause,
                    false => Error::OutcomeUnknown { entries, cause },
                })
            }
            outcome => outcome,
        }
    }

    async fn withdraw(&self, entries: &[Addressed]) -> bool {
        if entries.is_empty() || entries.iter().any(|it| it.entry.author != self.client().user()) {
            return false;
        }
        let operation = Operation::Withdraw(entries.to_vec());
        let mut query = Query::<()>::new(operation, Routing::Live, |_, _, _| Err(Lie::Shape));
        let is_done = self.exchange(&mut query).await == Err(Refusal::Withdrawn.into());
        if is_done {
            let record = &mut self.writes().record;
            entries.iter().for_each(|own| record.note_refusal(own, Refusal::Withdrawn));
        }
        is_done
    }
}
