//! Declares the loss by which a stopped group goes on.
//!
//! Two tenures with one loss number would share positions. So the server first asks the group's
//! other servers and witnesses what they have heard, then sends them its record, and serves only if
//! none shows a record that it lacked. Nothing is stored before that: a record whose tenure never
//! begins only uses up its number.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, stream};
use guildhall_flow::{RETRY_MAX, WAIT_LIMIT, backoff};
use guildhall_host::Lane;
use guildhall_machine::{Command, Group, Known, NoCopy, Outcome, Phase, TenureId};
use guildhall_protocol::{
    Amendment, Chain, ChainPart, Contest, Cosignature, Frame, GroupId, Hint, Loss, LossOrder,
    Problem, Provision, PublicKey, Record, Request, SecretKey, Signed, Time,
};
use guildhall_replica::{Answer, COMMAND_BYTES, Floor, Load, bad_request};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::Authority;
use crate::certificates::has_present_key;
use crate::declarations::pass_order;
use crate::peers::Peer;

/// Groups that are reopened at once.
const GROUPS_AT_ONCE: usize = 128;
/// Records that are signed for one group before its witnesses' objections count as endless.
const TRIES_MAX: u32 = 3;

/// What became of a stopped group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
#[serde(rename_all = "snake_case", tag = "outcome")]
pub enum Reopening {
    /// It is served again. Nothing that was saved before `copied` is lost.
    Reopened { loss: u32, copied: Time },
    /// It has gone on at another server.
    Elsewhere { server: PublicKey },
    /// It has no standing order, or has a standby, so only its owner's order reopens it.
    NeedsOwner { owner: PublicKey },
    /// No other server that knows its chain has answered.
    NoAnswer,
    /// Other servers keep showing records that this one lacked.
    Objections,
    /// The copy has commits of a branch that has lost, or is of a handoff that did not happen.
    OtherBranch,
    /// The copy came from another server, and lacks a purge whose text it has withheld.
    Torn,
    /// Its chain is at the limit of records.
    ChainFull,
    /// The log did not take it, or another call is at it. It may have been reopened.
    Unsaved,
}

/// What the witnesses' answers come to.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Heard {
    Nothing,
    /// One has filed the chain that it was shown, or a better one.
    Answer,
    /// One is on a rival branch that only the owner can settle.
    Rival,
}

/// A server that is asked, about any number of groups.
struct Witness {
    link: Peer,
    /// It has let a whole wait pass, so it costs the other groups none.
    is_silent: AtomicBool,
}

/// One operator's or owner's command.
struct Run<'a> {
    authority: &'a Arc<Authority>,
    /// Whether to go on with no answer, or against objections.
    anyway: bool,
    /// Whether it rests on an owner's order alone. A former owner's must not set off the standing order.
    is_owners: bool,
    /// By their encoded hints.
    witnesses: Mutex<BTreeMap<Vec<u8>, Arc<Witness>>>,
}

impl Authority {
    /// Reopens every stopped group that it may, and says what became of each. Safe to repeat, and
    /// to cancel.
    pub async fn reopen_all(
        self: &Arc<Self>,
        anyway: bool,
    ) -> Result<Vec<(GroupId, Reopening)>, Problem> {
        let mut groups = Vec::new();
        for shard in &self.replica.shards {
            let view = shard.confirmed_view().await.or(Err(Problem::Unavailable))?;
            // A released tenure is only waiting for its target, until its owner says otherwise.
            let is_due = |group: &GroupId| {
                let (copy, known) = view.stopped(*group).zip(view.directory.get(group))?;
                // A standby may have been restored from before the group came to it.
                let has_come = known.chain.current().server == self.replica.config.key.public();
                (matches!(copy.tenure.phase, Phase::Halted(_))
                    || matches!(copy.tenure.phase, Phase::Standby) && has_come
                    || known.order.is_some())
                .then_some(*group)
            };
            groups.extend(view.groups.keys().filter_map(|id| is_due(&id.group)));
        }
        groups.dedup();
        let run = &Run { authority: self, anyway, is_owners: false, witnesses: Mutex::default() };
        let reopen = |group| async move { Some((group, run.reopen(group).await?)) };
        let outcomes = stream::iter(groups).map(reopen).buffer_unordered(GROUPS_AT_ONCE);
        Ok(outcomes.filter_map(std::future::ready).collect().await)
    }

    /// Files the owner's order, and reopens the group if a witness answers. Otherwise the order
    /// waits for the operator. If what is held here is of a rival branch, the answer is that branch,
    /// so that the owner can order the group to go on along it.
    pub async fn reopen(
        self: &Arc<Self>,
        chain: ChainPart,
        order: Signed<LossOrder>,
        cosignature: Option<Cosignature>,
        is_rescue: bool,
    ) -> Answer<Frame> {
        let log = &self.replica.shard(order.value.group).log;
        log.confirm().await?;
        match log.status().leader.ok_or(Problem::Unavailable)? {
            own if own == self.replica.config.replica => {
                self.reopen_here(chain, order, cosignature, is_rescue).await
            }
            leader => {
                pass_order(&self.replica, leader, (chain, order, cosignature, is_rescue)).await
            }
        }
    }

    pub(crate) async fn reopen_here(
        self: &Arc<Self>,
        chain: ChainPart,
        order: Signed<LossOrder>,
        cosignature: Option<Cosignature>,
        is_rescue: bool,
    ) -> Answer<Frame> {
        let (replica, group, own) = (&self.replica, order.value.group, order.value.server);
        if own != replica.config.key.public() {
            return Err(bad_request("the order names another server"));
        }
        let ticket = replica.admission.admit(vec![Load::Errands])?;
        let view = replica.shard(group).confirmed_view().await?;
        // The chain of a handoff's copy is not in the directory.
        let held = view.stopped(group).map(|it| Known::from(it.tenure.chain.clone()));
        let ours = match replica.known(group) {
            Some(ours) => held.and_then(|it| ours.improved_by(&it)).map_or(ours, Arc::new),
            None => Arc::new(held.ok_or(Problem::UnknownGroup)?),
        };
        let shown = Known::from_part(Some(&ours), group, &chain);
        let mut known = shown.and_then(|it| ours.improved_by(&it)).unwrap_or((*ours).clone());
        // A tenure that serves stops once a better branch is filed.
        let outdone = view.groups.get(&ours.tenure()).filter(|it| it.tenure.governs());
        let outdone = outdone.filter(|it| it.tenure.chain.contest(&known.chain).is_better());
        if let Some(copy) = view.stopped(group).or(outdone) {
            let due = known.chain.loss_order_for(own, &copy.tenure.chain);
            let branch =
                if due.overrules.is_some() { &copy.tenure.chain } else { &known.chain }.clone();
            if order.value != due {
                return Ok(Frame::Chain(replica.chain_part(&Known::new(branch, known.card), 0)));
            }
            let claim = order.claim(known.chain.provisions().owner_key);
            if !copy.may_declare_loss(&branch, own, true)
                || !replica.signatures.holds(group, claim).await
                || claim.key == known.chain.owner()
                    && !has_present_key(copy, claim.key, claim.digest, cosignature)
                || due.overrules.is_some_and(|left| !branch.admits_overruling(&left))
                || copy.is_unfinished_copy()
                || is_rescue && !copy.is_for_rescue(&known.chain, own)
            {
                return Err(Problem::NotAllowed.into());
            }
            known.order = Some(Arc::new(order));
            replica.file(&known).await?;
            // It outlives the call: once a witness has the record, no other server governs.
            let (authority, (send, outcome)) = (self.clone(), oneshot::channel());
            replica.spawn(async move {
                let (authority, witnesses, _ticket) = (&authority, Mutex::default(), ticket);
                let run = Run { authority, anyway: false, is_owners: true, witnesses };
                let _ = send.send(run.reopen(group).await);
            });
            match outcome.await.or(Err(Problem::Unavailable))? {
                Some(Reopening::NoAnswer | Reopening::Objections) => Err(Problem::Stopped)?,
                Some(Reopening::OtherBranch | Reopening::Torn | Reopening::ChainFull) => {
                    Err(Problem::NotAllowed)?
                }
                Some(Reopening::Unsaved) => Err(Problem::Unavailable)?,
                _ => {}
            }
        }
        Ok(Frame::Chain(replica.chain_part(&replica.known(group).unwrap_or(ours), 0)))
    }

    /// Takes an amendment that names no standby, and answers with the chain.
    pub async fn amend(self: &Arc<Self>, amendment: Signed<Amendment>) -> Answer<Frame> {
        let (replica, group) = (&self.replica, amendment.value.group);
        if let Provision::Standby(_) = amendment.value.change {
            return self.appoint(amendment, None).await;
        }
        let _ticket = replica.admission.admit(vec![Load::Errands])?;
        if let Some(chain) = self.chain_before(&amendment).await? {
            let tenure = TenureId::current(&chain);
            let _booking = replica.space.book(Floor::Additions, COMMAND_BYTES).await?;
            replica.shard(group).propose(&Command::Amend { tenure, amendment }).await?;
        }
        let known = replica.known(group).ok_or(Problem::UnknownGroup)?;
        Ok(Frame::Chain(replica.chain_part(&known, 0)))
    }

    /// The chain that is served here, if `amendment` follows it. Ends the request unless it is the owner's.
    pub(crate) async fn chain_before(
        self: &Arc<Self>,
        amendment: &Signed<Amendment>,
    ) -> Answer<Option<Arc<Chain>>> {
        let Amendment { group, previous, .. } = amendment.value;
        let tenure = self.replica.known(group).ok_or(Problem::UnknownGroup)?.tenure();
        let chain = self.tenure(tenure).current().await?.group.tenure.chain.clone();
        if chain.last() != previous {
            return Ok(None);
        }
        let claim = amendment.claim(chain.provisions().owner_key);
        match self.replica.signatures.holds(group, claim).await {
            true => Ok(Some(chain)),
            false => Err(Problem::NotAllowed.into()),
        }
    }

    /// Files what a server that reopens a group shows, and tells it all that is filed of losses.
    pub async fn declare(self: &Arc<Self>, group: GroupId, chain: ChainPart) -> Answer<Frame> {
        self.witness(group, chain, None).await?;
        let filed = self.replica.filed(group).ok_or(Problem::UnknownGroup)?;
        let chain = self.replica.chain_part(&filed, 0);
        Ok(Frame::Branches { chain, rival_loss: filed.rival_loss })
    }
}

impl Run<'_> {
    /// `None` if the group is not stopped here.
    async fn reopen(&self, group: GroupId) -> Option<Reopening> {
        let Some(_only) = self.authority.declarations.begin(group) else {
            return Some(Reopening::Unsaved);
        };
        let replica = &self.authority.replica;
        let (shard, own) = (replica.shard(group), replica.config.key.public());
        let mut known = Known::clone(&*replica.known(group)?);
        let copy = shard.view().stopped(group)?.clone();
        let mut heard = self.ask(&copy, &known.chain.clone(), &mut known).await;
        let mut tries = 0;
        let outcome = loop {
            if known.order.as_ref().is_some_and(|order| order.value.overrules.is_some()) {
                let left = std::mem::replace(&mut known.chain, copy.tenure.chain.clone());
                known.rival_loss = known.rival_loss.max(left.current().loss);
            }
            if let Some(refusal) = self.refusal(&known)? {
                break refusal;
            }
            match heard {
                _ if self.is_owners && tries == 0 && known.order.is_none() => {
                    break Reopening::NeedsOwner { owner: known.chain.owner() };
                }
                Heard::Nothing if !self.anyway => break Reopening::NoAnswer,
                Heard::Rival if !self.anyway => break Reopening::Objections,
                _ => {}
            }
            let key = SecretKey::from_seed(replica.host.random.bytes());
            let (order, copied) = (known.order.as_deref().cloned(), copy.copied());
            let loss = known.chain.loss((own, key.public()), known.rival_loss, copied, order);
            let loss = Loss { entrustment: copy.entrustment(&known.chain, own), ..loss };
            let (number, record) = (loss.number, Record::Loss(replica.config.key.sign(loss)));
            let Ok(chain) = Chain::clone(&known.chain).appended(&[record]).map(Arc::new) else {
                break Reopening::ChainFull;
            };
            known.chain = chain.clone();
            heard = self.ask(&copy, &chain, &mut known).await;
            tries += 1;
            let is_last_try = tries == TRIES_MAX;
            if (heard == Heard::Answer || self.anyway) && known.is_unrivalled(&chain)
                || self.anyway && is_last_try && known.chain == chain
            {
                // The witnesses' word on rivals is unsigned, so it is not filed.
                let (known, salt) = (Known::new(chain, None), replica.host.random.bytes());
                return Some(match shard.propose(&Command::Reopen { known, key, salt }).await {
                    Ok(Outcome::Done) => {
                        tracing::warn!(%group, loss = number, copied, "reopened by a declared loss");
                        replica.announce_chain(group);
                        Reopening::Reopened { loss: number, copied }
                    }
                    _ => Reopening::Unsaved,
                });
            }
            // The record has spent it.
            known.order = None;
            if is_last_try {
                break Reopening::Objections;
            }
        };
        replica.learn_verified(Known { rival_loss: 0, ..known });
        Some(outcome)
    }

    /// Why no loss can follow `known` here, if so.
    fn refusal(&self, Known { chain, order, .. }: &Known) -> Option<Option<Reopening>> {
        let replica = &self.authority.replica;
        let (own, server) = (replica.config.key.public(), chain.current().server);
        let view = replica.shard(chain.group()).view();
        let may_declare =
            view.stopped(chain.group())?.may_declare_loss(chain, own, order.is_some());
        Some(match view.copy_for(chain) {
            Err(NoCopy::NotHeld) => return None,
            _ if !may_declare && server != own => Some(Reopening::Elsewhere { server }),
            Err(NoCopy::OtherBranch) => Some(Reopening::OtherBranch),
            Err(NoCopy::Torn) => Some(Reopening::Torn),
            Ok(_) => (!may_declare).then(|| Reopening::NeedsOwner { owner: chain.owner() }),
        })
    }

    /// Shows `chain` to every other server that may know the group, and adds their answers to
    /// `known`.
    async fn ask(&self, copy: &Group, chain: &Chain, known: &mut Known) -> Heard {
        let (replica, group) = (&self.authority.replica, chain.group());
        let hints = crate::witnesses::witnesses_of(copy, replica.shard(group).log.now())
            .chain(copy.tenure.counterpart());
        let hints =
            BTreeSet::from_iter(hints.chain(known.hint()).chain(&copy.tenure.awaited.homes));
        let others = hints.into_iter().filter(|hint| hint.server != replica.config.key.public());
        let witnesses = Vec::from_iter(others.map(|hint| self.witness(hint)));
        let card = (chain.current().server == replica.config.key.public()).then(|| replica.card());
        let request = Request::Declare { group, chain: chain.part(0, card) };
        // The owner has given up a copy's source, and any authority since. They are waited for only if
        // nobody else answers.
        let given_up = [copy.tenure.counterpart(), known.hint()].map(|it| Some(it?.server));
        let is_awaited = |witness: &Witness| {
            !copy.tenure.is_copy() || !given_up.contains(&Some(witness.link.server()))
        };
        let mut awaited = witnesses.iter().filter(|it| is_awaited(it)).count();
        let mut answers = FuturesUnordered::new();
        for witness in &witnesses {
            answers.push(self.call(witness, &request).map(|answer| (answer, is_awaited(witness))));
        }
        let mut heard = Heard::Nothing;
        while (awaited > 0 || heard == Heard::Nothing)
            && let Some((answer, was_awaited)) = answers.next().await
        {
            awaited -= usize::from(was_awaited);
            let Some((part, rival_loss)) = answer else { continue };
            let Some(shown) = Known::from_part(Some(known), group, &part) else { continue };
            // It has not filed the chain, so it would not show it to another who asks.
            if part.records.len() < chain.records().len()
                && chain.records().starts_with(&part.records)
            {
                continue;
            }
            heard = heard.max(match chain.contest(&shown.chain) {
                Contest::Undecided => Heard::Rival,
                Contest::Loses => Heard::Nothing,
                _ => Heard::Answer,
            });
            if let Some(better) = known.improved_by(&Known { rival_loss, ..shown }) {
                *known = better;
            }
        }
        heard
    }

    fn witness(&self, hint: &Hint) -> Arc<Witness> {
        let link = || Peer::new(&self.authority.replica, hint);
        let new = || Arc::new(Witness { link: link(), is_silent: false.into() });
        self.witnesses.lock().entry(guildhall_protocol::encode(hint)).or_insert_with(new).clone()
    }

    /// The witness's whole chain, and the highest loss number that it has seen on another branch.
    async fn call(&self, witness: &Witness, request: &Request) -> Option<(ChainPart, u32)> {
        let insist = async {
            for failures in 1.. {
                if witness.is_silent.load(Ordering::Relaxed) {
                    break;
                }
                if let Some(frame) =
                    self.authority.call_home(&witness.link, Lane::Live, request).await
                {
                    return Some(frame);
                }
                let random = self.authority.replica.host.random.below(u64::MAX);
                sleep(backoff(failures, RETRY_MAX, random)).await;
            }
            None
        };
        match timeout(WAIT_LIMIT, insist).await {
            Ok(Some(Frame::Branches { chain, rival_loss })) => return Some((chain, rival_loss)),
            Ok(_) => {}
            Err(_) => witness.is_silent.store(true, Ordering::Relaxed),
        }
        None
    }
}

impl Drop for Witness {
    fn drop(&mut self) {
        self.link.close();
    }
}
