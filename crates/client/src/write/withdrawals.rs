//! Finding out for sure that a write which a block or a quota has turned away is not saved.

use futures::future::BoxFuture;
use guildhall_protocol::verify::Lie;
use guildhall_protocol::{Addressed, Operation, Refusal};

use crate::query::Query;
use crate::question::Routing;
use crate::{Error, Group};

impl Group {
    /// What to tell of a write that has failed. A block or a quota speaks for no copy that a home or another
    /// replica has, so it takes the place of an unknown outcome only once the entries are withdrawn.
    /// Boxed, because few writes get this far.
    pub(super) fn settle_failure(&self, error: Error) -> BoxFuture<'_, Error> {
        Box::pin(async move {
            let Error::OutcomeUnknown { entries, cause } = &error else { return error };
            let is_policy = matches!(**cause, Error::Blocked { .. } | Error::OverQuota { .. });
            if is_policy && self.withdraw(entries).await { error.cause() } else { error }
        })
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
