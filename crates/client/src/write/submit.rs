//! One request with signed entries, and their verdicts.

use std::collections::BTreeSet;
use std::sync::Arc;

use guildhall_protocol::limits::ENTRIES_MAX;
use guildhall_protocol::verify::{Lie, VerifiedVerdicts, Verifier};
use guildhall_protocol::{
    Addressed, Content, Frame, Header, PublicKey, Refusal, Relayed, Request, StreamId, Submit,
    Verdict,
};

use crate::ask::unexpected;
use crate::exchange::Exchange;
use crate::group::queue::Order;
use crate::question::{Question, Routing, Setback};
use crate::record::item::Landing;
use crate::record::kinds::follows_removals;
use crate::{Error, Group};

/// Every copy that is sent holds the same entries.
struct Submission(Submit, Order);

impl Submission {
    /// Whether a relay could spoil its order by taking it apart.
    fn needs_seal(&self) -> bool {
        let mut authors = BTreeSet::new();
        self.1 == Order::Kept || !self.0.entries.iter().all(|it| authors.insert(it.entry.author))
    }
}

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
        let proof = group.client().proof_to_bring(group.id(), &self.0.entries)?;
        let submit = Submit { tenure, record, home, proof, ..self.0.clone() };
        let request = match via {
            Some(home) if self.needs_seal() => {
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
        if Verdict::split_offsets(signed.value.known_verdicts()).0.len() == 1 && self.needs_seal() {
            submit.entries.truncate(1);
        }
        let verdicts = verifier.verdicts(&submit, &signed)?;
        let (statement, knowledge) = (Arc::new(signed), &mut *group.knowledge());
        knowledge.finder.set_time(verdicts.time());
        let (results, record) =
            (self.0.entries.iter().zip(verdicts.results()), &mut knowledge.writes.record);
        for (own, result) in results.filter(|it| it.0.entry.author == group.client().user()) {
            match result {
                Ok(receipt) => {
                    let (chain, header) = (verifier.chain, receipt.header());
                    knowledge.reader.heads.receive(chain, header, statement.clone())?;
                    let (position, Header { time, stream, .. }) = (receipt.position(), *header);
                    // A later tenure that answers a retry has the commit too.
                    for tenure in [header.tenure, statement.value.tenure] {
                        let began = chain.tenure(tenure).ok_or(Lie::Receipt)?.record;
                        record.note_receipt(own, Landing { position, time, stream, record: began });
                    }
                    knowledge.reader.tell_inboxes();
                }
                Err(refusal) => record.note_refusal(own, *refusal),
            }
        }
        record.trim();
        Ok(verdicts)
    }
}

impl Group {
    /// Submits up to 256 signed entries of any authors, and returns the verdict on each.
    /// Submitting an entry again gives its first receipt, until its deadline. They are
    /// committed in their order, and in none with those of other calls.
    pub async fn submit(&self, entries: Vec<Addressed>) -> Result<VerifiedVerdicts, Error> {
        let (mut verdicts, entries) = match self.submit_keeping(entries, Order::Kept).await {
            Ok(answered) => answered,
            Err(error) => return Err(self.settle_failure(error).await),
        };
        // Only the first entry of a request is taken if its seal does not open.
        while let rest @ [_, ..] = &entries[verdicts.results().len()..] {
            match self.send_entries(rest.to_vec(), Order::Kept).await {
                Ok((later, _)) => verdicts.append(later),
                Err(error @ Error::Forked(_)) => return Err(error),
                Err(error) => {
                    return Err(Error::OutcomeUnknown { entries, cause: error.cause().into() });
                }
            }
        }
        Ok(verdicts)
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
        let own = || entries.iter().filter(|it| it.entry.author == self.client().user());
        if own().any(|it| follows_removals(&it.entry.content)) {
            self.repeat_erasures().await?;
            if self.with_record(|record, sight| record.first_undecided(sight)).is_some() {
                return Err(Error::LostRemovals);
            }
        }
        let mut is_news = false;
        for entry in own() {
            let head = self.head_position(entry.stream);
            is_news |= self.writes().record.note_leaving(entry, head);
            self.note_retracted(entry);
        }
        self.writes().record.trim();
        if !(is_news && self.is_stored()) {
            return self.send_entries(entries, order).await;
        }
        // Nothing sends it again until it is stored, so a store that fails need not stop it.
        let _ = self.persist_record().await;
        let sent = self.send_entries(entries, order).await?;
        // Only a write whose receipt is stored can be missed after a loss.
        let _ = self.persist_record().await;
        Ok(sent)
    }

    /// A position that `stream` has reached.
    pub(crate) fn head_position(&self, stream: StreamId) -> u64 {
        let (chain, reader) = (self.chain(), self.reader());
        let positions = reader.heads.of(stream).filter_map(|it| {
            let tenure = chain.as_ref()?.tenure(it.statement.value.tenure)?;
            Some(reader.losses.jumps(stream).position(tenure, it.head.position))
        });
        positions.max().unwrap_or(0)
    }

    /// The request itself, whose verdicts the record takes.
    pub(crate) async fn send_entries(
        &self,
        entries: Vec<Addressed>,
        order: Order,
    ) -> Result<(VerifiedVerdicts, Vec<Addressed>), Error> {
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
                proof: None,
                sealed: None,
                extensions: <_>::default(),
            },
            order,
        );
        let exchange = Exchange::new(self);
        let (result, delivered) =
            (exchange.run(&mut submission).await, exchange.may_have_arrived());
        let entries = submission.0.entries;
        match result {
            Ok((verdicts, _)) => {
                let is_purge = |it: &Addressed| matches!(it.entry.content, Content::Purge { .. });
                let committed = entries.iter().zip(verdicts.results()).filter(|it| it.1.is_ok());
                let purges = Vec::from_iter(committed.map(|it| it.0).filter(|it| is_purge(it)));
                if !purges.is_empty() {
                    self.note_purged(&purges).await;
                }
                Ok((verdicts, entries))
            }
            Err(error @ Error::Forked(_)) => Err(error),
            // These are not signed, so they speak for no copy that a home or another replica has.
            Err(error @ (Error::Blocked { .. } | Error::OverQuota { .. }))
                if exchange.was_sole() =>
            {
                Err(error)
            }
            Err(error) if delivered => Err(Error::OutcomeUnknown { entries, cause: error.into() }),
            Err(error) => Err(error),
        }
    }
}
