//! Gets a request as far as a cut that is current, or ends it with a redirect.

use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use guildhall_flow::WAIT_LIMIT;
use guildhall_machine::{
    Command, Due, Known, Outcome, Phase, TenureId, TenureState, Write, Written,
};
use guildhall_protocol::{
    Ask, ByUser, Chain, Contact, Content, Frame, HandoffOutcome, Hash, Head, Problem, Refusal,
    Signed, Statement, Time, Verdict, Wanted,
};
use guildhall_replica::{Answer, Replica, Reply, Shard, bad_request};

use crate::{Authority, Cut};

/// Between two looks at the time, while a user's return waits for the next second.
const RETURN_PAUSE: Duration = Duration::from_millis(50);

/// A tenure that this server may hold.
#[derive(Clone)]
pub struct LocalTenure {
    pub authority: Arc<Authority>,
    pub id: TenureId,
    /// The record that began the tenure which the caller means, if they have said.
    record: Option<Hash>,
    /// What the request brings of its user's home. Unverified.
    pub contact: Option<Arc<Contact>>,
    /// The same.
    pub(crate) proof: Option<Arc<guildhall_protocol::HomeProof>>,
    /// The home that has passed the request on.
    pub(crate) relay: Option<guildhall_protocol::PublicKey>,
    /// What the caller wants stapled to the answer, if anything.
    pub(crate) wanted: Option<Arc<Wanted>>,
    /// Where the caller's tail goes on after a handoff, if this server is their home.
    pub(crate) next_hub: Option<guildhall_tail::NextHub>,
}

impl Authority {
    pub(crate) fn tenure(self: &Arc<Self>, id: TenureId) -> LocalTenure {
        LocalTenure {
            authority: self.clone(),
            id,
            record: None,
            contact: None,
            proof: None,
            relay: None,
            wanted: None,
            next_hub: None,
        }
    }
}

impl LocalTenure {
    /// Counts requests of users or homes that have reached it. Each entry of a write is one.
    pub fn reached_by(self, requests: usize) -> Self {
        metrics::counter!("guildhall_authority_requests_total").increment(requests as u64);
        self
    }

    /// A caller who means a rival tenure of the same number is then sent the chain, and no answer.
    pub fn begun_by(self, record: Option<Hash>) -> Self {
        #[cfg(feature = "planted")]
        if guildhall_machine::planted::has(guildhall_machine::planted::Fault::TenureByNumber) {
            return self;
        }
        Self { record, ..self }
    }

    pub fn bringing(self, contact: Option<impl Into<Arc<Contact>>>) -> Self {
        Self { contact: contact.map(Into::into), ..self }
    }

    pub fn stapling(self, wanted: Wanted) -> Self {
        Self { wanted: (wanted != Wanted::default()).then(|| Arc::new(wanted)), ..self }
    }

    fn is_meant_by_caller(&self, chain: &Chain) -> bool {
        self.record
            .is_none_or(|record| chain.tenure(self.id.number).is_some_and(|it| it.record == record))
    }

    pub fn replica(&self) -> &Arc<Replica> {
        &self.authority.replica
    }

    /// Ends the request with the missing part of the chain, if the tenure is known to be over.
    pub fn redirect(&self) -> Answer<()> {
        #[cfg(feature = "planted")]
        if self.glance().is_some_and(|cut| cut.group.tenure.serves_released()) {
            return Ok(());
        }
        let known = self.replica().known(self.id.group).filter(|known| known.tenure() > self.id);
        let Some(known) = known else { return Ok(()) };
        let had = known.chain.tenures()[self.id.number as usize].records;
        let had = known.chain.shared_with(had, self.record);
        Err(Frame::Chain(self.replica().chain_part(&known, had)).into())
    }

    pub fn shard(&self) -> &Shard {
        self.replica().shard(self.id.group)
    }

    /// The tenure as this replica last saw it, in any phase. It may be out of date.
    pub fn glance(&self) -> Option<Cut> {
        let shard = self.shard();
        let group = shard.view().groups.get(&self.id)?.clone();
        Some(Cut { time: group.time(shard.log.now()), group })
    }

    /// The local view once it is `fit`. `None` if this replica does not hold the tenure.
    async fn glance_when(&self, fit: fn(&TenureState) -> bool) -> Answer<Option<Cut>> {
        let (mut waiting, mut is_confirmed) = (None, false);
        loop {
            // A copy that is not ready must look like none, or anyone could time it.
            let cut = self.glance().filter(|cut| !cut.group.is_unpromised_copy());
            self.redirect()?;
            match cut {
                // The witness that files its loss may call before it has heard so.
                _ if self.is_stored_loss(cut.as_ref()) => {}
                _ if cut.as_ref().is_none_or(|it| !it.group.tenure.governs())
                    && self.authority.will_outrank(self.id.group) => {}
                Some(cut) if matches!(cut.group.tenure.phase, Phase::Halted(_)) => {
                    let known = self.replica().known(self.id.group);
                    let has_lost = |it: &Arc<Known>| !it.chain.has(cut.group.tenure.chain.last());
                    if let Some(winner) = known.filter(has_lost) {
                        return Err(Frame::Chain(self.replica().chain_part(&winner, 0)).into());
                    }
                    if is_confirmed {
                        return Err(Problem::Stopped.into());
                    }
                    // The caller takes it for good, and this replica may be on another history's disk.
                    self.shard().log.confirm().await?;
                    is_confirmed = true;
                    continue;
                }
                Some(cut) if !fit(&cut.group.tenure) => {}
                Some(cut) if !self.is_meant_by_caller(&cut.group.tenure.chain) => {
                    let chain = cut.group.tenure.chain.part(0, Some(self.replica().card()));
                    return Err(Frame::Chain(chain).into());
                }
                cut => return Ok(cut),
            }
            // Subscribing is followed by one more look, so that no change slips between them.
            let Some((phases, until)) = &mut waiting else {
                let until = tokio::time::Instant::now() + WAIT_LIMIT;
                waiting = Some((self.shard().state.phases.subscribe(), until));
                continue;
            };
            let _ = tokio::time::timeout_at(*until, phases.changed())
                .await
                .or(Err(Problem::Unavailable))?;
        }
    }

    /// Whether the caller asks for a tenure that a stored loss is about to begin.
    fn is_stored_loss(&self, cut: Option<&Cut>) -> bool {
        cut.is_none_or(|cut| !cut.group.tenure.governs())
            && self.authority.stored_loss(self.id.group).is_some_and(|it| {
                it.may_be_filed
                    && TenureId::current(&it.chain) == self.id
                    && self.record.is_none_or(|record| record == it.chain.last())
                    && self.replica().known(self.id.group).is_some_and(|it| !it.is_disputed())
            })
    }

    /// A cut with everything that was committed before the call, from a tenure that has not ended.
    pub async fn current(&self) -> Answer<ConfirmedCut> {
        self.redirect()?;
        self.shard().log.confirm().await?;
        self.cut().await
    }

    /// As [`Self::current`], for a caller who has just heard from a quorum.
    async fn cut(&self) -> Answer<ConfirmedCut> {
        self.check_start().await?;
        let cut = self.glance_when(TenureState::governs).await?.ok_or_else(|| self.unheld())?;
        self.check_lease().await?;
        Ok(ConfirmedCut(cut))
    }

    /// The answer for a tenure that is not here. A caller who names another than the chain has, or
    /// one later than this server's own, may be on a rival branch that only this server can disown.
    fn unheld(&self) -> Reply {
        if let Err(deleted) = self.shard().view().check_undeleted(self.id) {
            return deleted.into();
        }
        if self.follows_halted() {
            return Problem::Stopped.into();
        }
        let own = self.replica().config.key.public();
        let known = self.replica().known(self.id.group).filter(|known| {
            self.record.is_some_and(|record| match known.chain.tenure(self.id.number) {
                Some(tenure) => tenure.record != record,
                None => known.chain.current().server == own,
            })
        });
        match known {
            Some(known) => Frame::Chain(self.replica().chain_part(&known, 0)).into(),
            None => Problem::UnknownGroup.into(),
        }
    }

    /// Whether the group is this server's as far as it knows, and is halted in an earlier tenure. This
    /// one may then be among what the server has lost.
    fn follows_halted(&self) -> bool {
        let server = self.replica().known(self.id.group).map(|known| known.chain.current().server);
        let view = self.shard().view();
        let group = view.stopped(self.id.group).filter(|group| group.id() < self.id);
        server == Some(self.replica().config.key.public())
            && group.is_some_and(|group| matches!(group.tenure.phase, Phase::Halted(_)))
    }

    /// The local view, or a current one if this replica does not hold the tenure yet.
    pub async fn recent(&self) -> Answer<Cut> {
        match self.glance_when(TenureState::governs).await? {
            Some(cut) => Ok(cut),
            None => Ok(self.current().await?.0),
        }
    }

    /// The local view, once the tenure takes writes.
    pub(crate) async fn writable(&self) -> Answer<Cut> {
        self.check_start().await?;
        loop {
            match self.glance_when(TenureState::takes_writes).await? {
                Some(cut) => return self.check_lease().await.map(|()| cut),
                None if self.follows_halted() => drop(self.current().await?),
                None => return Err(Problem::UnknownGroup.into()),
            }
        }
    }

    /// Commits `writes`. The cut that follows is current, because the command is new to the log
    /// even if its entries are not.
    pub async fn write(&self, mut writes: Vec<Write>) -> Answer<(ConfirmedCut, Vec<Written>)> {
        if writes.is_empty() {
            return Ok((self.current().await?, Vec::new()));
        }
        self.check_doubtful_ends(&writes).await?;
        let salt = self.shard().state.salt();
        loop {
            let cut = self.writable().await?;
            self.shard().view().check_authors(self.id.group, &writes)?;
            if cut.group.is_too_soon(&writes, cut.time) {
                tokio::time::sleep(RETURN_PAUSE).await;
                continue;
            }
            let (tenure, contact) = (self.id, self.contact_for(&cut, &writes)?);
            let _allowed = self.book_contacts(&cut, &writes, contact.as_ref())?;
            let removal_bytes = cut.group.removal_bytes(&writes);
            drop(cut);
            let _removals = match removal_bytes {
                0 => None,
                bytes => Some(self.replica().memory.book_authored(bytes).await?),
            };
            let turn = self.turn_at_log(&writes).await?;
            let command = match contact {
                Some(contact) => Command::WriteWithContact { tenure, writes, salt, contact },
                None => Command::Write { tenure, writes, salt },
            };
            let outcome = self.shard().propose(&command).await?;
            drop(turn);
            if let Outcome::Written(written) = outcome {
                return Ok((self.cut().await?, written));
            }
            let (Command::Write { writes: again, .. }
            | Command::WriteWithContact { writes: again, .. }) = command
            else {
                unreachable!("it was just made")
            };
            writes = again;
        }
    }

    /// While the clocks claim a later time than is believed, nobody can say whether an invite or pass that
    /// ends between the two has expired. So its use is put off, neither admitted nor refused. So is
    /// its making, since its lifetime was counted from the time that is in doubt.
    /// A timeout would be shortened by any leap, and a moderator's day ended by a long one.
    async fn check_doubtful_ends(&self, writes: &[Write]) -> Answer<()> {
        if self.shard().log.unconfirmed_time().is_none() {
            return Ok(());
        }
        let cut = self.current().await?;
        let (time, is_timeout) = (self.shard().time(), |it: &Write| {
            matches!(it.addressed.entry.content, Content::Timeout { for_s: 1.., .. })
        });
        if writes.iter().any(|it| is_timeout(it) || cut.group.spends_doubtful_day(it, &time)) {
            return Err(Problem::Unavailable.into());
        }
        let expiry = |Write { addressed, .. }: &Write| {
            let key = match &addressed.entry.content {
                Content::Invite { terms, .. } => return Some(terms.expires),
                Content::Join { invite, .. } => invite,
                Content::Accept => &addressed.entry.author,
                _ => return None,
            };
            let state = cut.group.streams.get(&addressed.stream)?.state();
            Some(
                state
                    .live_invite(key, cut.time)?
                    .expires
                    .min(addressed.entry.annex.pass.unwrap_or(Time::MAX)),
            )
        };
        writes.iter().filter_map(expiry).try_for_each(|last| self.check_unexpired(&cut, last))
    }

    /// Puts a request off if what lasts until `last` has ended by the clocks' word alone.
    pub(crate) fn check_unexpired(&self, cut: &Cut, last: Time) -> Answer<()> {
        let is_live = cut.group.due(last, 1, &self.shard().time()) == Due::No;
        is_live.then_some(()).ok_or(Problem::Unavailable.into())
    }

    /// Ends the request unless it is `authentic` and unexpired. A statement names an ask by a digest
    /// that leaves its signature out, and a relay can spoil that, so a bad one gets nothing signed.
    pub async fn check_ask(
        &self,
        cut: &Cut,
        ask: &Signed<Ask>,
        digest: Hash,
        authentic: bool,
    ) -> Answer<()> {
        #[cfg(feature = "planted")]
        if !authentic
            && guildhall_machine::planted::has(
                guildhall_machine::planted::Fault::RefuseSpoiltSignature,
            )
        {
            return Err(self.current().await?.refuse(digest, Refusal::BadSignature));
        }
        if !authentic {
            return Err(bad_request("the request is not signed by its user"));
        }
        self.pull_keys(cut, ask.value.user, ask.value.via).await?;
        self.heed(cut, ask.value.signer(), ask.value.via).await?;
        let check = |cut: &Cut| ask.value.check_expiry(cut.time);
        if check(cut).is_ok() {
            return Ok(());
        }
        let cut = self.current().await?;
        check(&cut).map_err(|refusal| cut.refuse(digest, refusal))
    }
}

/// A cut with everything that was committed before its request came. Only such a cut signs an answer.
#[derive(Clone)]
pub struct ConfirmedCut(Cut);

impl Deref for ConfirmedCut {
    type Target = Cut;

    fn deref(&self) -> &Cut {
        &self.0
    }
}

impl ConfirmedCut {
    pub fn sign(
        &self,
        request: Option<Hash>,
        heads: Vec<Head>,
        verdicts: Vec<Verdict>,
    ) -> Signed<Statement> {
        let (id, key) = (self.group.id(), &self.group.tenure.key);
        key.sign(Statement {
            group: id.group,
            tenure: id.number,
            time: self.time,
            request,
            heads,
            verdicts,
            extensions: <_>::default(),
        })
    }

    /// The signed end of a request that gets nothing else.
    pub fn verdict(&self, request: Hash, verdict: Verdict) -> Reply {
        Frame::Verdicts(self.sign(Some(request), Vec::new(), vec![verdict])).into()
    }

    pub fn refuse(&self, request: Hash, refusal: Refusal) -> Reply {
        self.verdict(request, Verdict::Refused(refusal))
    }

    /// The one answer that needs no confirmation: an abort that any view shows is final.
    pub fn aborted(cut: Cut, request: Hash, outcome: HandoffOutcome) -> Reply {
        Self(cut).verdict(request, Verdict::Handoff(outcome))
    }
}
