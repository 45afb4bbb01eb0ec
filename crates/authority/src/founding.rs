//! How a server comes to govern a new group, and how it finds that it should not govern one.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use guildhall_flow::RETRY_MAX;
use guildhall_machine::history::{ReadError, Reader};
use guildhall_machine::{Command, Known, Outcome, TenureId};
use guildhall_protocol::{
    Chain, ChainPart, Charter, Claim, Endorsement, Frame, Genesis, GroupId, Problem, SecretKey,
    Signed, Statement, Tagged,
};
use guildhall_replica::{Answer, BATCH_CLAIMS, COMMAND_BYTES, Floor, Load, Shard, bad_request};
use guildhall_trunk::SEEN_MAX;

use crate::{Authority, handoff};

impl Authority {
    /// Founds a group, or finds the one that `charter` has founded.
    pub async fn found(&self, charter: Signed<Charter>) -> Answer<Frame> {
        if !self.replica.config.can_govern()
            || !self.replica.policy().groups.admits(&charter.value.owner)
        {
            return Err(Problem::NotAllowed.into());
        }
        let _ticket = self.replica.admission.admit(vec![Load::Errands])?;
        self.check_recorded().await?;
        if self.replica.shards[0].view().is_emptied() {
            return Err(Problem::NotAllowed.into());
        }
        // Copies of one request must meet in one log, which takes only the first.
        let log = self.replica.config.log_of(GroupId(charter.value.digest().0));
        let (key, chain) = loop {
            let key = SecretKey::from_seed(self.replica.host.random.bytes());
            let chain = Chain::found(Genesis::sign(
                charter.clone(),
                key.public(),
                &self.replica.config.key,
            ));
            let chain = chain.map_err(|error| bad_request(&error.to_string()))?;
            if self.replica.config.log_of(chain.group()) == log {
                break (key, Arc::new(chain));
            }
        };
        let mut founded = self.founded_by(charter.clone()).await?;
        if founded.is_none() {
            self.replica.shards[log].view().check_user(charter.value.owner)?;
            let _memory = self.replica.memory.book_founding().await?;
            let _booking = self.replica.space.book(Floor::Additions, COMMAND_BYTES).await?;
            let known = Known::from(chain);
            founded = match self.replica.shards[log]
                .propose(&Command::Found { known: known.clone(), key })
                .await?
            {
                Outcome::Done => Some(Arc::new(known)),
                _ => self.founded_by(charter).await?,
            };
        }
        Ok(Frame::Chain(self.replica.chain_part(&*founded.ok_or(Problem::Unavailable)?, 0)))
    }

    /// The group that `charter` has founded. A genesis is public, so anyone can send it again.
    async fn founded_by(&self, charter: Signed<Charter>) -> Answer<Option<Arc<Known>>> {
        let views = try_join_all(self.replica.shards.iter().map(Shard::confirmed_view)).await?;
        Ok(views.iter().find_map(|view| view.directory.founded_by(&charter.value)).cloned())
    }

    /// Takes what a reader has seen of this group. Only the authority's own signatures count, and
    /// the answer is the same whatever they show.
    pub async fn witness(
        self: &Arc<Self>,
        group: GroupId,
        part: ChainPart,
        statement: Option<Signed<Statement>>,
    ) -> Answer<Frame> {
        let _ticket = self.replica.admission.admit(vec![Load::Errands])?;
        let shard = self.replica.shard(group);
        shard.log.confirm().await?;
        let ours = self.replica.known(group).ok_or(Problem::UnknownGroup)?;
        let own = self.replica.config.key.public();
        let mut shown = Known::from_part(Some(&ours), group, &part);
        if let Some(rival) = shown.as_ref().filter(|it| ours.chain.fork(&it.chain).is_some())
            && self.is_dead_end(rival).await?
        {
            shown = None;
        }
        // The caller takes the answer for good, so what is only in memory is filed as well.
        let better = shown.and_then(|shown| {
            let all = ours.improved_by(&shown).unwrap_or_else(|| Known::clone(&ours));
            self.replica.filed(group).map_or(Some(all.clone()), |filed| filed.improved_by(&all))
        });
        if let Some(better) = better
            && !self.is_dead_end(&better).await?
        {
            if let Err(problem) = self.replica.file(&better).await {
                // The caller will try again, and until then users need not go to a former authority.
                self.replica.learn_verified(better);
                return Err(problem.into());
            }
            self.replica.announce_chain(group);
            Box::pin(self.outrank_earlier_reopening(group)).await;
        }
        // The word of a branch's own server moves it to a rival, and here that is this one.
        if ours.chain.current().server == own
            && ours.chain.rival(&part).is_some()
            && self.is_dead_end(&ours).await?
        {
            self.replica.hear(own, group, &part).await?;
        }
        if let Some(signed) = statement.filter(|signed| signed.value.group == group)
            && self.claim_to_be_own(&signed).is_some_and(|own| signed.is_by(own.key))
        {
            self.stop_if_lacking(&signed.value, false).await?;
        }
        Ok(Frame::Done)
    }

    /// That the tenure which governs here signed this. A chain may give its number to a rival.
    fn claim_to_be_own(self: &Arc<Self>, signed: &Signed<Statement>) -> Option<Claim> {
        let cut = self.tenure(tenure_of(&signed.value)).glance()?;
        cut.group.tenure.governs().then(|| signed.claim(cut.group.tenure.key.public()))
    }

    /// Whether `known` ends in a tenure of this server's that it does not hold. A true record follows
    /// a ready copy, so a source has released a handoff that was abandoned. A server that still
    /// governs another tenure may have been restored, and must believe the chain to stand down.
    async fn is_dead_end(&self, known: &Known) -> Answer<bool> {
        let last = known.tenure();
        // Nobody else can sign a loss of this server's, so this disk has only not heard of it.
        let tenure = known.chain.current();
        if tenure.server != self.replica.config.key.public() || tenure.copied.is_some() {
            return Ok(false);
        }
        let view = self.replica.shard(last.group).confirmed_view().await?;
        let mut held = view.groups.range(TenureId { number: 0, ..last }.onwards());
        // A copy counts only if it could have been released: it is ready or promised, under that key.
        let key = known.chain.current().key;
        Ok(!held.any(|(id, group)| {
            let is_named = group
                .tenure
                .incoming()
                .is_none_or(|it| it.ready.is_some() && it.succession.value.key == key);
            *id == last && is_named || group.tenure.governs()
        }))
    }

    /// Takes the owner's word on the chain, which a source can neither keep back nor outdo with a
    /// rival branch.
    pub async fn endorse(self: &Arc<Self>, signed: Signed<Endorsement>) -> Answer<Frame> {
        let Endorsement { server, group, ref chain } = signed.value;
        if server != self.replica.config.key.public() {
            return Err(bad_request("the endorsement names another server"));
        }
        handoff::heed_owner(self, &signed).await?;
        self.witness(group, chain.clone(), None).await?;
        // Not refused, since the chain may have been filed by now.
        let _ticket = self.replica.admission.force(vec![Load::Errands]);
        let known = self.replica.known(group).ok_or(Problem::UnknownGroup)?;
        let (owner, key) = (known.chain.owner(), known.chain.provisions().owner_key);
        if self.replica.signatures.holds(group, signed.claim(key)).await {
            self.replica.hear(owner, group, chain).await?;
        }
        Ok(Frame::Done)
    }

    /// Takes the heads that a home saw before it reconnected, as [`Self::witness`] does.
    pub(crate) async fn check_seen(
        self: &Arc<Self>,
        mut seen: Vec<Signed<Statement>>,
    ) -> Answer<()> {
        if seen.len() > SEEN_MAX || seen.iter().any(|signed| signed.value.commits().count() > 1) {
            return Err(bad_request("too many heads"));
        }
        let _ticket = self.replica.admission.admit(vec![Load::Errands])?;
        // A log that is still being replayed may not have come to the group yet.
        let unheld = seen.iter().filter(|it| self.tenure(tenure_of(&it.value)).glance().is_none());
        let logs = BTreeSet::from_iter(unheld.map(|it| self.replica.config.log_of(it.value.group)));
        try_join_all(logs.into_iter().map(|log| self.replica.shards[log].log.confirm())).await?;
        let mut claims = Vec::new();
        seen.retain(|signed| self.claim_to_be_own(signed).map(|it| claims.push(it)).is_some());
        let checks = claims.chunks(BATCH_CLAIMS);
        let checks =
            checks.map(|claims| self.replica.signatures.check(GroupId::ZERO, claims.to_vec()));
        for (signed, is_own) in seen.iter().zip(join_all(checks).await.into_iter().flatten()) {
            // Only a head that seems to be missing costs a round with the quorum.
            if is_own && self.lacks(&signed.value, true).await? {
                self.replica.shard(signed.value.group).log.confirm().await?;
                self.stop_if_lacking(&signed.value, true).await?;
            }
        }
        Ok(())
    }

    /// The same for heads that a standby has kept. Nobody shows those again, so this outlasts an outage.
    pub(crate) async fn check_kept(self: &Arc<Self>, signed: &Signed<Statement>) {
        while self.claim_to_be_own(signed).is_some_and(|own| signed.is_by(own.key))
            && matches!(self.lacks(&signed.value, true).await, Ok(true))
        {
            self.replica.shard(signed.value.group).until_confirmed().await;
            if self.stop_if_lacking(&signed.value, true).await.is_ok() {
                return;
            }
            tokio::time::sleep(RETRY_MAX).await;
        }
    }

    /// `shown` must be [the tenure's own](Self::claim_to_be_own), and the view confirmed.
    async fn stop_if_lacking(self: &Arc<Self>, shown: &Statement, is_live: bool) -> Answer<()> {
        if self.lacks(shown, is_live).await? {
            let (group, tenure) = (shown.group, tenure_of(shown));
            tracing::error!(%group, "stopping the group: this server has lost commits that it signed");
            let halt = self.tenure(tenure).halt_for_loss_of(shown).await;
            self.replica.shard(group).propose(&Command::Halt { tenure, halt }).await?;
        }
        Ok(())
    }

    /// Whether, by the local view, the tenure governs without a commit that `shown` vouches for.
    /// Unless live requests wait for the answer, it gives way to all other work.
    async fn lacks(self: &Arc<Self>, shown: &Statement, is_live: bool) -> Result<bool, ReadError> {
        let cut = self.tenure(tenure_of(shown)).glance();
        let Some(cut) = cut.filter(|cut| cut.group.tenure.governs()) else { return Ok(false) };
        // It is no older than the cut, so it has each erasure that the cut has.
        let view = self.replica.shard(shown.group).view();
        let heads = Vec::from_iter(shown.commits().filter(|head| {
            !cut.group.may_have_erased(head, shown, cut.time)
                || !view.may_have_erased_since(&cut.group, head.stream, shown.time)
        }));
        drop(view);
        let lacks_any = move |archive: &_, reach| {
            for head in &heads {
                let stream = cut
                    .group
                    .streams
                    .get(&head.stream)
                    .filter(|stream| head.position < stream.size());
                let id = stream.map(|stream| Reader::new(stream, archive, reach).id(head.position));
                if id.transpose()? != Some(head.id) {
                    return Ok(true);
                }
            }
            Ok(false)
        };
        let state = &self.replica.shard(shown.group).state;
        match is_live {
            true => state.read(lacks_any).await,
            false => state.read_at_leisure(lacks_any).await,
        }
    }
}

fn tenure_of(statement: &Statement) -> TenureId {
    TenureId { group: statement.group, number: statement.tenure }
}
