//! One request with signed entries, and their verdicts.

use std::sync::Arc;

use guildhall_protocol::limits::ENTRIES_MAX;
use guildhall_protocol::verify::{Lie, VerifiedVerdicts, Verifier};
use guildhall_protocol::{Addressed, Frame, Header, PublicKey, Refusal, Relayed, Request, Submit};

use crate::ask::unexpected;
use crate::exchange::Exchange;
use crate::group::queue::Order;
use crate::question::{Question, Routing, Setback};
use crate::state::losses::{Own, Place};
use crate::{Error, Group};

/// Every copy that is sent holds the same entries.
struct Submission(Submit, Order);

impl Question for Submission {
    type Sent = Submit;
    type Answer = VerifiedVerdicts;

    fn routing(&self) -> Routing {
        Routing::Live
    }

    fn request(
        &mut self,
        group: &Group,
        tenure: u32,
        via: Option<PublicKey>,
    ) -> Result<(Request, Submit), Error> {
        let record = group.finder().directory.record_of(tenure).filter(|_| via.is_none());
        let home = group.client().home_to_bring(&self.0.entries, via);
        let submit = Submit { tenure, record, home, ..self.0.clone() };
        let request = match via {
            Some(home) if self.1 == Order::Kept => {
                group.via_home(home, Relayed::Submit(group.keep_in_order(submit.clone(), home)))
            }
            Some(home) => group.via_home(home, Relayed::Submit(submit.clone())),
            None => Request::Submit(submit.clone()),
        };
        Ok((request, submit))
    }

    fn check(
        &mut self,
        group: &Group,
        verifier: Verifier<'_>,
        mut submit: Submit,
        frame: Frame,
    ) -> Result<VerifiedVerdicts, Setback> {
        let Frame::Verdicts(signed) = frame else { return Err(Setback::Fault(unexpected(&frame))) };
        if self.1 == Order::Kept && signed.value.verdicts.len() == 1 {
            submit.entries.truncate(1);
        }
        let verdicts = verifier.verdicts(&submit, &signed)?;
        let (statement, knowledge) = (Arc::new(signed), &mut *group.knowledge());
        knowledge.finder.set_time(verdicts.time());
        for (addressed, result) in self.0.entries.iter().zip(verdicts.results()) {
            if let (Ok(receipt), true) = (result, addressed.entry.author == group.client().user()) {
                let Header { tenure, position, time, .. } = *receipt.header();
                knowledge.reader.heads.receive(
                    verifier.chain,
                    receipt.header(),
                    statement.clone(),
                )?;
                let place = Place::of(verifier.chain, tenure, position).ok_or(Lie::Receipt)?;
                knowledge.reader.losses.note_own(Own::new(place, time, addressed.clone()));
                knowledge.reader.tell_inboxes();
            }
        }
        Ok(verdicts)
    }
}

impl Group {
    /// Submits up to 256 signed entries of any authors, and returns the verdict on each.
    /// Submitting an entry again gives its first receipt, until its deadline. They are
    /// committed in their order, unless a dishonest home takes them apart, and in none with those of
    /// other calls.
    pub async fn submit(&self, entries: Vec<Addressed>) -> Result<VerifiedVerdicts, Error> {
        self.submit_keeping(entries, Order::Any).await.map(|(verdicts, _)| verdicts)
    }

    /// What `home` may see of `submit`. The authority chooses the order in any case.
    fn keep_in_order(&self, mut submit: Submit, home: PublicKey) -> Submit {
        match self.chain().map(|chain| *chain.current()) {
            Some(tenure) if tenure.server == home => {}
            Some(tenure) => return submit.sealed(tenure.key, self.client().random().bytes()),
            None => submit.entries.truncate(1),
        }
        submit
    }

    /// As [`Group::submit`], and hands the entries back.
    pub(crate) async fn submit_keeping(
        &self,
        entries: Vec<Addressed>,
        order: Order,
    ) -> Result<(VerifiedVerdicts, Vec<Addressed>), Error> {
        if entries.len() > ENTRIES_MAX {
            return Err(Refusal::TooLarge.into());
        }
        for own in entries.iter().filter(|sent| sent.entry.author == self.client().user()) {
            self.make_room_for_receipt(own.stream).await?;
        }
        let nonce = self.client().random().bytes();
        let mut submission = Submission(
            Submit {
                group: self.id(),
                tenure: 0,
                record: None,
                nonce,
                entries,
                home: None,
                sealed: None,
            },
            order,
        );
        let exchange = Exchange::new(self);
        let (result, delivered) =
            (exchange.run(&mut submission).await, exchange.may_have_arrived());
        let entries = submission.0.entries;
        match result {
            Ok((verdicts, _)) => Ok((verdicts, entries)),
            Err(error @ Error::Forked(_)) => Err(error),
            Err(error) if delivered => Err(Error::OutcomeUnknown { entries, cause: error.into() }),
            Err(error) => Err(error),
        }
    }
}
