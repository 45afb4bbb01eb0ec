//! Signing entries and getting their receipts.

mod erasures;
mod invite;
mod lapses;
mod leaves;
pub mod moderation;
mod offers;
mod purges;
pub mod repeat;
mod retractions;
mod submit;
mod timeouts;
mod withdrawals;
pub mod writer;

use bytes::Bytes;
use guildhall_protocol::verify::Receipt;
use guildhall_protocol::{
    Addressed, Annex, Class, Content, Entry, NO_TURN, Policy, Profile, PublicKey, Refusal, Role,
    Setting, StreamId, Time, Window,
};

use crate::ask::{CORRECTIONS_MAX, LIFETIME_S};
use crate::group::queue::{Order, Signer};
use crate::record::kinds::may_name_epoch;
use crate::router::Event;
use crate::{Error, Group, Unretractable, Writer};

impl Group {
    /// Signs `content` with a deadline by the authority's time, for [`Group::submit`]. If it
    /// [takes a turn](Content::takes_turn), the authority is first asked for the user's. If it
    /// [tightens history](Content::tightens_history), it is asked for the stream's head.
    pub async fn sign(&self, stream: StreamId, content: Content) -> Result<Addressed, Error> {
        self.sign_naming(stream, content, false).await
    }

    /// For an entry that the library sends itself. If the user has removals to lose, it names the
    /// epoch, so that it cannot land ahead of them after a loss that this client has yet to hear of.
    async fn sign_own(&self, stream: StreamId, content: Content) -> Result<Addressed, Error> {
        let names_epoch = may_name_epoch(&content) && self.writes().record.has_removals();
        self.sign_naming(stream, content, names_epoch).await
    }

    async fn sign_naming(
        &self,
        stream: StreamId,
        content: Content,
        names_epoch: bool,
    ) -> Result<Addressed, Error> {
        content.check_size()?;
        let deadline = self.time().await?.saturating_add(LIFETIME_S);
        if content.tightens_history() {
            let size = self.read(stream, Window::NONE).await?.stream.tip().size();
            let entry = self.sign_until(stream, content, deadline, None).entry.not_before(size);
            let entry = entry.signed(self.client().key(), self.id(), stream);
            return Ok(Addressed { stream, entry });
        }
        if !content.takes_turn() {
            let named = self.chain().and_then(|chain| match content {
                Content::Create { .. } => {
                    (stream != self.id().stream()).then(|| chain.current().number)
                }
                _ => names_epoch.then(|| chain.epoch()),
            });
            return Ok(self.sign_until(stream, content, deadline, named));
        }
        // A leave must be later than a join that has outdated one, even within its second.
        let deadline =
            deadline.saturating_add(self.writes().record.had_wrong_turn(stream, deadline).into());
        // One that is refused at any turn is signed for none.
        let turn = self.ask_turn(stream, content.clone(), deadline, None).await?.unwrap_or(NO_TURN);
        Ok(self.sign_until(stream, content, deadline, Some(turn)))
    }

    /// The user's turn, or the refusal that `content` meets at any. A guess could come true later,
    /// and the entry then land after its call had failed.
    pub(crate) async fn ask_turn(
        &self,
        stream: StreamId,
        content: Content,
        deadline: Time,
        pass: Option<Time>,
    ) -> Result<Result<u32, Refusal>, Error> {
        let annex = Annex { turn: Some(NO_TURN), pass, ..Annex::default() };
        let question = self.sign_with(stream, content, deadline, annex);
        let (verdicts, _) =
            self.send_entries(vec![question], Order::ByAuthor).await.map_err(Error::cause)?;
        Ok(match verdicts.results()[0] {
            Err(Refusal::WrongTurn(turn)) => Ok(turn),
            verdict => verdict.map(|_| NO_TURN),
        })
    }

    pub(crate) fn sign_until(
        &self,
        stream: StreamId,
        content: Content,
        deadline: Time,
        turn: Option<u32>,
    ) -> Addressed {
        self.sign_with(stream, content, deadline, Annex { turn, ..Annex::default() })
    }

    pub(crate) fn sign_with(
        &self,
        stream: StreamId,
        content: Content,
        deadline: Time,
        annex: Annex,
    ) -> Addressed {
        let (key, salt) = (self.client().key(), self.client().random().bytes());
        let entry = Entry { annex, ..Entry::unsigned(key, salt, deadline, content) };
        Addressed { stream, entry: self.client().keyring().sign_entry(entry, self.id(), stream) }
    }

    /// Signs `unsent` anew if it has waited away half of its lifetime. Nobody may have seen it.
    pub(crate) fn renew(&self, unsent: &mut Addressed, now: Time) {
        if unsent.entry.deadline < now.saturating_add(LIFETIME_S / 2) {
            let entry = Entry { deadline: now.saturating_add(LIFETIME_S), ..unsent.entry.clone() };
            unsent.entry = entry.signed(self.client().key(), self.id(), unsent.stream);
        }
    }

    /// The same entry for `epoch`, if it names another.
    fn for_epoch(
        &self,
        Addressed { stream, entry }: &Addressed,
        epoch: Option<u32>,
    ) -> Option<Addressed> {
        entry.epoch().filter(|own| Some(*own) != epoch)?;
        let entry = Entry { annex: Annex { turn: epoch, ..entry.annex.clone() }, ..entry.clone() };
        Some(Addressed {
            stream: *stream,
            entry: entry.signed(self.client().key(), self.id(), *stream),
        })
    }

    /// Submits one signed entry. The user's own take their place in the order of [`Group::write`].
    pub async fn commit(&self, entry: Addressed) -> Result<Receipt, Error> {
        match entry.entry.author == self.client().user() {
            true => Writer::ordered(self).commit(entry).await,
            false => Writer::new(self.clone()).commit(entry).await,
        }
    }

    /// Signs and submits any content. The writes that get a receipt are committed in the order in
    /// which they were first polled.
    pub async fn write(&self, stream: StreamId, content: Content) -> Result<Receipt, Error> {
        if !content.takes_turn() {
            return self.write_once_known(stream, async { Ok(content) }).await;
        }
        let writer = Writer::ordered(self);
        let (group, earlier) = (self.clone(), writer.earlier());
        let writing = writer.hold(CORRECTIONS_MAX + 1, |mut place| async move {
            // An earlier write may end the turn.
            earlier.await;
            if content == Content::Leave {
                group.flush_outbox(stream).await?;
            }
            let mut corrections = 0..CORRECTIONS_MAX;
            loop {
                match place.write(stream, content.clone()).await {
                    // So may another device.
                    Err(Error::Refused(Refusal::WrongTurn(_))) if corrections.next().is_some() => {}
                    outcome => return outcome,
                }
            }
        });
        writing.await
    }

    /// As [`Group::write`], for content that takes a request to make. It has its place at once.
    pub(crate) async fn write_once_known(
        &self,
        stream: StreamId,
        content: impl Future<Output = Result<Content, Error>> + Send + 'static,
    ) -> Result<Receipt, Error> {
        let group = self.clone();
        let signing = async move { group.sign_own(stream, content.await?).await };
        Writer::ordered(self).commit_once_signed(signing, Signer::Library).await
    }

    /// The same for an invite that is [tied](Entry::tied_to) to the `first` of its link.
    async fn write_tied(
        &self,
        stream: StreamId,
        first: PublicKey,
        content: impl Future<Output = Result<Content, Error>> + Send + 'static,
    ) -> Result<Receipt, Error> {
        let group = self.clone();
        let signing = async move {
            let entry = group.sign_own(stream, content.await?).await?.entry.tied_to(&first);
            Ok(Addressed { stream, entry: entry.signed(group.client().key(), group.id(), stream) })
        };
        Writer::ordered(self).commit_once_signed(signing, Signer::Library).await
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
        let mut corrections = 0..CORRECTIONS_MAX;
        loop {
            let entry = self.sign(StreamId::ZERO, content.clone()).await?.entry;
            let stream = entry.circle(self.id());
            match self.commit(Addressed { stream, entry }).await {
                // It has met a handoff, and only the tenure that it names takes it.
                Err(Error::Refused(Refusal::StaleChain)) if corrections.next().is_some() => {}
                outcome => return outcome.map(|_| stream),
            }
        }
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

    /// Changes the user's name in this group.
    pub async fn set_name(&self, name: &str) -> Result<Receipt, Error> {
        self.write(self.id().stream(), Content::SetName(name.into())).await
    }

    /// Names the client's home, or that it has none, as the user's in this group.
    pub async fn set_home(&self) -> Result<Receipt, Error> {
        let home = self.client().profile().home;
        self.write_home(home, Content::SetHome(home)).await
    }

    /// Changes the user's name and home together, whatever another device has made of either.
    pub async fn set_profile(&self, profile: Profile) -> Result<Receipt, Error> {
        self.write_home(profile.home, Content::SetProfile(profile)).await
    }

    async fn write_home(
        &self,
        home: Option<PublicKey>,
        content: Content,
    ) -> Result<Receipt, Error> {
        let names_home = home == self.client().profile().home;
        let receipt = self.write(self.id().stream(), content).await?;
        self.tell_router(Event::Mended);
        if names_home {
            self.finder().excuse_home();
        }
        Ok(receipt)
    }

    /// Purges the user's own message, name or topic at `position`.
    pub async fn retract(&self, stream: StreamId, position: u64) -> Result<Receipt, Error> {
        self.write_once_known(stream, self.clone().retraction(stream, position)).await
    }

    async fn retraction(self, stream: StreamId, position: u64) -> Result<Content, Error> {
        // If a loss has taken it, it must not come back.
        self.writes().record.withdraw_where(stream, |_, at| at == position);
        let (mut position, one) = (position, |start| Window::From { start, count: 1 });
        let mut read = self.read(stream, one(position)).await?;
        let repeat = self.writes().record.moved(stream, position, read.stream.numbering());
        if let Some(repeat) = repeat {
            (position, read) = (repeat, self.read(stream, one(repeat)).await?);
        }
        let commit = read.page.first().filter(|commit| commit.position() == position);
        let reason = match commit.map(|commit| commit.entry()) {
            None if position < read.stream.readable().start => {
                let index = read.stream.numbering().index(position);
                match self.retractions(&read.stream, index.0).await?.into_iter().next() {
                    Some(retraction) if retraction.purges(position) => return Ok(retraction),
                    _ => Unretractable::BelowFloor,
                }
            }
            None if position < read.stream.readable().end => Unretractable::Lost,
            None => Unretractable::PastHead,
            Some(None) => Unretractable::Withheld,
            Some(Some(entry)) if entry.is_stripped() => Unretractable::Withheld,
            Some(Some(entry))
                if entry.content.class() != Class::Message && entry.stripped().is_none() =>
            {
                Unretractable::NoMessage
            }
            Some(Some(entry)) if entry.author != self.client().user() => Unretractable::NotOwn,
            Some(Some(entry)) => {
                return Ok(Content::Retract { position, salt_hash: entry.salt_hash() });
            }
        };
        Err(Error::NotRetracted { position, reason })
    }
}
