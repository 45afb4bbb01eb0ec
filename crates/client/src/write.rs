//! Signing entries and getting their receipts.

use std::sync::Arc;

use bytes::Bytes;
use guildhall_protocol::limits::ENTRIES_MAX;
use guildhall_protocol::verify::{Receipt, VerifiedVerdicts, Verifier};
use guildhall_protocol::{
    Addressed, Content, Entry, Frame, Policy, Positions, Profile, PublicKey, Refusal, Relayed,
    Request, Role, Setting, StreamId, Submit, Time, Window,
};

use crate::ask::{LIFETIME_S, unexpected};
use crate::exchange::Exchange;
use crate::question::{Question, Routing, Setback};
use crate::router::Event;
use crate::{Error, Group};

/// Every copy that is sent holds the same entries. Only the tenure changes.
struct Submission(Submit);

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
        let record = group.knowledge().directory.record_of(tenure).filter(|_| via.is_none());
        let submit = Submit { tenure, record, ..self.0.clone() };
        let request = match via {
            Some(home) => group.via_home(home, Relayed::Submit(submit.clone())),
            None => Request::Submit(submit.clone()),
        };
        Ok((request, submit))
    }

    fn check(
        &mut self,
        group: &Group,
        verifier: Verifier<'_>,
        submit: Submit,
        frame: Frame,
    ) -> Result<VerifiedVerdicts, Setback> {
        let Frame::Verdicts(signed) = frame else { return Err(Setback::Fault(unexpected(&frame))) };
        let verdicts = verifier.verdicts(&submit, &signed)?;
        let (statement, knowledge) = (Arc::new(signed), &mut *group.knowledge());
        knowledge.set_time(verdicts.time());
        for (Addressed { entry, .. }, result) in self.0.entries.iter().zip(verdicts.results()) {
            if let (Ok(receipt), true) = (result, entry.author == group.client().user()) {
                knowledge.heads.receive(verifier.chain, receipt.header(), statement.clone())?;
            }
        }
        Ok(verdicts)
    }
}

/// The error for one entry's refusal.
pub(crate) fn refused(entry: &Addressed, refusal: Refusal) -> Error {
    match refusal {
        Refusal::DeadlinePassed | Refusal::Unsettled => {
            Error::OutcomeUnknown { entries: vec![entry.clone()], cause: Box::new(refusal.into()) }
        }
        _ => refusal.into(),
    }
}

impl Group {
    /// Signs `content` with a deadline by the authority's time, for [`Group::submit`].
    pub async fn sign(&self, stream: StreamId, content: Content) -> Result<Addressed, Error> {
        content.check_size()?;
        let deadline = self.time().await?.saturating_add(LIFETIME_S);
        Ok(self.sign_until(stream, content, deadline))
    }

    pub(crate) fn sign_until(
        &self,
        stream: StreamId,
        content: Content,
        deadline: Time,
    ) -> Addressed {
        let (key, salt) = (self.client().key(), self.client().random().bytes());
        Addressed { stream, entry: Entry::sign(key, self.id(), stream, salt, deadline, content) }
    }

    /// Submits up to 256 signed entries of any authors, and returns the verdict on each.
    /// Submitting an entry again gives its first receipt, until its deadline.
    pub async fn submit(&self, entries: Vec<Addressed>) -> Result<VerifiedVerdicts, Error> {
        self.submit_keeping(entries).await.map(|(verdicts, _)| verdicts)
    }

    /// As [`Group::submit`], and hands the entries back.
    pub(crate) async fn submit_keeping(
        &self,
        entries: Vec<Addressed>,
    ) -> Result<(VerifiedVerdicts, Vec<Addressed>), Error> {
        if entries.len() > ENTRIES_MAX {
            return Err(Refusal::TooLarge.into());
        }
        for own in entries.iter().filter(|sent| sent.entry.author == self.client().user()) {
            self.make_room_for_receipt(own.stream).await?;
        }
        let nonce = self.client().random().bytes();
        let mut submission =
            Submission(Submit { group: self.id(), tenure: 0, record: None, nonce, entries });
        let mut exchange = Exchange::new(self);
        let (result, delivered) = (exchange.run(&mut submission).await, exchange.may_have_arrived);
        let entries = submission.0.entries;
        match result {
            Ok((verdicts, _)) => Ok((verdicts, entries)),
            Err(error @ Error::Forked(_)) => Err(error),
            Err(error) if delivered => Err(Error::OutcomeUnknown { entries, cause: error.into() }),
            Err(error) => Err(error),
        }
    }

    /// Submits one signed entry.
    pub async fn commit(&self, entry: Addressed) -> Result<Receipt, Error> {
        let (verdicts, entries) = self.submit_keeping(vec![entry]).await?;
        verdicts.results()[0].map_err(|refusal| refused(&entries[0], refusal))
    }

    /// Signs and submits any content.
    pub async fn write(&self, stream: StreamId, content: Content) -> Result<Receipt, Error> {
        self.commit(self.sign(stream, content).await?).await
    }

    /// Posts a message.
    pub async fn send(
        &self,
        stream: StreamId,
        content_type: &str,
        body: Bytes,
    ) -> Result<Receipt, Error> {
        self.write(stream, Content::Message { content_type: content_type.into(), body }).await
    }

    /// Posts a message of type `text/plain`.
    pub async fn send_text(&self, stream: StreamId, text: &str) -> Result<Receipt, Error> {
        self.send(stream, "text/plain", Bytes::copy_from_slice(text.as_bytes())).await
    }

    /// Creates a circle that the user owns.
    pub async fn create_circle(&self, name: &str, history: Policy) -> Result<StreamId, Error> {
        let content = Content::Create { name: name.into(), history, profile: Profile::default() };
        let entry = self.sign(StreamId::ZERO, content).await?.entry;
        let stream = entry.circle(self.id());
        self.commit(Addressed { stream, entry }).await.map(|_| stream)
    }

    /// Withdraws the invite whose public half is `key`.
    pub async fn revoke(&self, stream: StreamId, key: PublicKey) -> Result<Receipt, Error> {
        self.write(stream, Content::Revoke { key }).await
    }

    /// Leaves a circle, or by the group-wide stream the whole group.
    pub async fn leave(&self, stream: StreamId) -> Result<Receipt, Error> {
        self.write(stream, Content::Leave).await
    }

    /// Removes a member of lower rank.
    pub async fn kick(&self, stream: StreamId, user: PublicKey) -> Result<Receipt, Error> {
        self.write(stream, Content::Kick { user }).await
    }

    /// Removes a user and keeps them out.
    pub async fn ban(&self, stream: StreamId, user: PublicKey) -> Result<Receipt, Error> {
        self.write(stream, Content::Ban { user }).await
    }

    /// Lifts a ban.
    pub async fn unban(&self, stream: StreamId, user: PublicKey) -> Result<Receipt, Error> {
        self.write(stream, Content::Unban { user }).await
    }

    /// Makes a member a moderator or a plain member.
    pub async fn set_role(
        &self,
        stream: StreamId,
        user: PublicKey,
        role: Role,
    ) -> Result<Receipt, Error> {
        self.write(stream, Content::SetRole { user, role }).await
    }

    /// Changes one of a stream's settings.
    pub async fn set(&self, stream: StreamId, setting: Setting) -> Result<Receipt, Error> {
        self.write(stream, Content::Set(setting)).await
    }

    /// Changes the user's name or home in this group. After a move, pass the new client's
    /// [profile](crate::Client::profile).
    pub async fn set_profile(&self, profile: Profile) -> Result<Receipt, Error> {
        let receipt = self.write(self.id().stream(), Content::SetProfile(profile)).await?;
        self.tell_router(Event::Mended);
        Ok(receipt)
    }

    /// Purges the user's own message at `position`.
    pub async fn retract(&self, stream: StreamId, position: u64) -> Result<Receipt, Error> {
        let page = self.read(stream, Window::From { start: position, count: 1 }).await?.page;
        let commit = page.first().filter(|commit| commit.position() == position);
        let entry = commit.and_then(|commit| commit.entry());
        // Opening someone else's salt hash would only be refused.
        let entry = entry.filter(|entry| entry.author == self.client().user());
        let salt_hash = entry.ok_or(Refusal::NoSuchTarget)?.salt_hash();
        self.write(stream, Content::Retract { position, salt_hash }).await
    }

    /// Purges the messages in ascending, disjoint `ranges`.
    pub async fn purge(&self, stream: StreamId, ranges: Vec<Positions>) -> Result<Receipt, Error> {
        let position = ranges.last().map_or(0, |range| range.end.saturating_sub(1));
        self.write(stream, Content::Purge { ranges }).await.map_err(|error| match error {
            // The fold has no other reason to refuse a purge that way.
            Error::Refused(Refusal::NoSuchTarget) => Error::PastHead { position },
            error => error,
        })
    }
}
