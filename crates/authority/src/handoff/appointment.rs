//! Naming and dismissing a standby, and what a standby answers besides a copy's requests.

use std::sync::Arc;

use guildhall_flow::WAIT_LIMIT;
use guildhall_host::{Lane, Route};
use guildhall_machine::{Command, Known, Phase, TargetStep, TenureId, footprint};
use guildhall_protocol::{
    Amendment, Card, Chain, Contest, Cosignature, Endorsement, Frame, GroupId, Hint, Problem,
    Provision, PublicKey, Record, Signature, Signed, Time,
};
use guildhall_replica::peer::{Heard, PeerFrame, PeerRequest};
use guildhall_replica::{Answer, COMMAND_BYTES, Floor, Load, bad_request};
use tokio::time::{Instant, sleep};

use super::mandate::check_admission;
use crate::Authority;
use crate::cosignatures::has_present_key;
use crate::peers::Peer;
use crate::rollback::{WITNESS_WAIT, begin_ticks};

/// Links `records`, whose last tenure must be the `caller`'s. Any server can call, so their
/// signatures, of which there may be thousands, are left for last.
fn claimed_by(caller: PublicKey, group: GroupId, records: &[Record]) -> Answer<Chain> {
    guildhall_replica::check_supported(Chain::is_supported(records))?;
    let chain = Chain::restore(group, records).ok().filter(|it| it.current().server == caller);
    chain.ok_or_else(|| bad_request("the chain does not end with the caller's tenure"))
}

impl Authority {
    /// Takes the owner's word that the server at `hint` is the standby, or that there is none.
    /// Answers with the chain, which lacks the record if the standby has not consented.
    pub async fn appoint(
        self: &Arc<Self>,
        amendment: Signed<Amendment>,
        hint: Option<Hint>,
    ) -> Answer<Frame> {
        let (replica, group) = (&self.replica, amendment.value.group);
        let server = hint.as_ref().map(|hint| hint.server);
        if amendment.value.change != Provision::Standby(server)
            || server == Some(replica.config.key.public())
        {
            return Err(bad_request("a standby is another server, and comes with its addresses"));
        }
        let _ticket = replica.admission.admit(vec![Load::Errands])?;
        if let Some(chain) = self.chain_before(&amendment).await? {
            let consent = match &hint {
                Some(hint) => self.ask_consent(hint, &chain, &amendment).await?,
                None => None,
            };
            if consent.is_some() == hint.is_some() {
                let _booking = self.book_amendment(&chain, amendment.value.change).await?;
                let (tenure, shard) = (TenureId::current(&chain), replica.shard(group));
                let (standby, salt) = (hint.zip(consent), shard.state.salt());
                shard.propose(&Command::Appoint { tenure, amendment, standby, salt }).await?;
            }
        }
        let known = replica.known(group).ok_or(Problem::UnknownGroup)?;
        Ok(Frame::Chain(replica.chain_part(&known, 0)))
    }

    async fn ask_consent(
        &self,
        hint: &Hint,
        chain: &Chain,
        amendment: &Signed<Amendment>,
    ) -> Answer<Option<Signature>> {
        let (records, amendment) = (chain.records().to_vec(), amendment.clone());
        let request = PeerRequest::Consent { records, amendment }.to_bytes();
        let standby = Peer::new(&self.replica, hint);
        match standby.hear((Route::Server, Lane::Live), request, WAIT_LIMIT).await {
            Some(Heard::Peer(PeerFrame::Consent(signature))) => Ok(Some(signature)),
            Some(Heard::Peer(PeerFrame::No)) => Err(bad_request(
                "that server keeps a rival branch, and its `guildhall status` says how to end that",
            )),
            _ => Ok(None),
        }
    }

    /// Agrees to be the standby of any group that could be handed here.
    pub(crate) async fn consent(
        &self,
        caller: PublicKey,
        records: Vec<Record>,
        amendment: Signed<Amendment>,
    ) -> Answer<PeerFrame> {
        let _ticket = self.replica.admission.admit(vec![Load::Errands])?;
        let (config, group) = (&self.replica.config, amendment.value.group);
        let claimed = claimed_by(caller, group, &records)?;
        if amendment.value != claimed.amendment(Provision::Standby(Some(config.key.public())))
            || !amendment.claim(claimed.provisions().owner_key).holds()
        {
            return Err(bad_request("the amendment is not the owner's, or names another server"));
        }
        check_admission(&self.replica, &claimed)?;
        // It could never follow that branch.
        let is_on_rival = self.replica.shard(group).view().held(group).any(|held| {
            !held.tenure.is_copy() && held.tenure.chain.contest(&claimed) == Contest::Undecided
        });
        self.verified(group, records).await?;
        if is_on_rival {
            return Ok(PeerFrame::No);
        }
        Ok(PeerFrame::Consent(amendment.consent(&config.key)))
    }

    async fn verified(&self, group: GroupId, records: Vec<Record>) -> Answer<Chain> {
        let chain = self.replica.host.threads.bulk(move || Chain::verify(group, &records)).await;
        chain.map_err(|error| bad_request(&error.to_string()))
    }

    /// Says what the standby's copy has, once that follows the caller's tenure.
    pub(crate) async fn follow(
        self: &Arc<Self>,
        caller: PublicKey,
        group: GroupId,
        (records, card): (Vec<Record>, Signed<Card>),
    ) -> Answer<PeerFrame> {
        let (replica, shard) = (&self.replica, self.replica.shard(group));
        let _ticket = replica.admission.admit(vec![Load::Errands])?;
        let claimed = claimed_by(caller, group, &records)?;
        if claimed.provisions().standby != Some(replica.config.key.public()) {
            return Err(bad_request("the chain names another standby"));
        }
        shard.view().check_group(group).or(Err(Problem::NotAllowed))?;
        let tenure = TenureId::current(&claimed).next();
        shard.log.confirm().await?;
        let branch = shard.log.history_after(None).await.branch;
        let answer = || {
            let copy = shard.view().groups.get(&tenure)?.clone();
            let is_due = matches!(copy.tenure.phase, Phase::Standby)
                && copy.tenure.chain.last() == claimed.last()
                && copy.tenure.following.as_ref()?.branch == branch;
            is_due.then(|| PeerFrame::Following {
                attempt: copy.tenure.arrival,
                sizes: copy.received_sizes(),
                is_whole: copy.tenure.last_cut().is_some(),
            })
        };
        if let Some(answer) = answer() {
            return Ok(answer);
        }
        // A copy that has used up the room must go on following, to hear of purges.
        let has_copy = shard.view().held(group).any(|it| it.tenure.following.is_some());
        let floor = if has_copy { Floor::Members } else { Floor::Copies };
        let _booking = replica.space.book(floor, records.len() * COMMAND_BYTES).await?;
        let _memory = replica.memory.book(footprint::of_offer(records.len())).await?;
        let known = Known::new(Arc::new(self.verified(group, records).await?), Some(card));
        let source =
            known.hint().cloned().ok_or_else(|| bad_request("the card is not the caller's"))?;
        // No two copies may have one name, and a handoff's attempts count from 1.
        let attempt = replica.host.random.below(u64::MAX) | 1 << 63;
        begin_ticks(replica, || replica.host.random.below(u64::MAX)).await?;
        let step = TargetStep::Follow { known, source, branch };
        shard.propose(&Command::Target { tenure, attempt, step }).await?;
        replica.announce_chain(group);
        Ok(answer().unwrap_or(PeerFrame::No))
    }

    /// Files the owner's chain, and tells her how far behind the copy is. That weighs the hidden
    /// circles, so anyone else gets one answer whatever is held.
    pub async fn lag(
        self: &Arc<Self>,
        word: Signed<Endorsement>,
        cosignature: Option<Cosignature>,
        owners_clock: Time,
    ) -> Answer<Frame> {
        let (replica, group) = (&self.replica, word.value.group);
        // She may be here before the authority's first call. Her chain then has this server's consent.
        if replica.known(group).is_none() && replica.shard(group).view().check_group(group).is_ok()
        {
            let _ticket = replica.admission.admit(vec![Load::Errands])?;
            if let Ok(chain) = self.verified(group, word.value.chain.records.clone()).await
                && chain.provisions().standby == Some(replica.config.key.public())
            {
                replica.file(&Arc::new(chain).into()).await?;
            }
        }
        self.endorse(word.clone()).await?;
        let known = replica.known(group).ok_or(Problem::UnknownGroup)?;
        let (shard, claim) = (replica.shard(group), word.claim(known.chain.owner()));
        // A replica that has just started has not heard the others' clocks.
        let copy = shard.confirmed_view().await?.copy_for(&known.chain).ok().cloned();
        if known.chain.provisions().standby != Some(word.value.server)
            || !replica.signatures.holds(group, claim).await
            || copy
                .as_ref()
                .is_some_and(|it| !has_present_key(it, claim.key, claim.digest, cosignature))
        {
            return Err(Problem::NotAllowed.into());
        }
        let copy = copy.filter(|it| shard.state.is_sound(it));
        // Whoever is told that the copy is whole expects that it can be rescued.
        let awaits_witness = || {
            shard.view().leases.standbys.get(&group).is_some_and(|it| it.standby.awaits_witness())
        };
        let until = Instant::now() + WITNESS_WAIT;
        while copy.is_some() && awaits_witness() && Instant::now() < until {
            sleep(WITNESS_WAIT / 100).await;
        }
        let (now, since) = (shard.log.latest_time(), shard.state.running_since.get().copied());
        let leases = &shard.view().leases;
        let row = leases
            .standbys
            .get(&group)
            .filter(|it| known.chain.appointment() == Some(it.appointment));
        Ok(Frame::Lag {
            lag_s: copy.and_then(|it| shard.view().lag_s(&it, (now, since), owners_clock)),
            witness: row.and_then(|it| Some(it.standby.witnesses()?.last()?.server)),
            is_signed_ahead: leases.rescue_ahead(&known.chain).is_some(),
        })
    }
}
