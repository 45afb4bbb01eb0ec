//! The calls that an authority takes, other than on trunks, and how it starts and stops.

use std::sync::Arc;

use bytes::Bytes;
use guildhall_machine::TenureId;
use guildhall_protocol::{
    Ask, Contact, Frame, Hash, Operation, PublicKey, Request, Signed, Submit, Wanted,
    decode_weighed,
};
use guildhall_replica::peer::{Fragment, PeerFrame, PeerRequest, ReplicaRequest};
use guildhall_replica::{
    Answer, Reply, Shard, after_word, backup, bad_request, check_supported, one, upkeep,
};
use guildhall_tail::NextHub;
use guildhall_trunk::{Held, Passed};

use crate::key_logs::shared_name;
use crate::trunks::watch_quorum;
use crate::{Authority, LocalTenure, handoff, leases};

impl Authority {
    /// Starts the work that no request asks for, for the groups of one log.
    pub fn start(self: &Arc<Self>, shard: &Shard) {
        self.replica.spawn(handoff::supervise(self.clone(), shard.clone()));
        self.replica.spawn(handoff::inquire(self.clone(), shard.clone()));
        self.replica.spawn(handoff::refetch(self.replica.clone(), shard.clone()));
        self.replica.spawn(crate::debts::pay(self.clone(), shard.clone()));
        self.replica.spawn(leases::follow_rows(self.clone(), shard.clone()));
        self.replica.spawn(crate::key_logs::tell_homes_of_joins(self.clone(), shard.clone()));
        self.replica.spawn(watch_quorum(shard.clone()));
        let (authority, own) = (self.clone(), shard.clone());
        self.replica.spawn(async move { authority.promises.follow(own).await });
        if shard.log.status().number == 0 {
            self.replica.spawn(crate::named_witness::follow_witness(self.clone()));
            self.replica.spawn(crate::named_witness::dismiss_witnesses(self.clone()));
            self.replica.spawn(crate::key_logs::keep_up(self.clone()));
            self.replica.spawn(crate::key_logs::tell_former_homes(self.clone()));
            self.replica.spawn(crate::key_logs::keep_leaving(self.clone()));
            self.replica.spawn(crate::polling::poll_witnesses(self.clone()));
            self.replica.spawn(guildhall_replica::watch_alarms(self.replica.clone()));
            self.replica.spawn(crate::starts::record_starts(self.clone()));
            self.replica.spawn(crate::twins::announce(self.clone()));
            self.replica.spawn(crate::witness_time::keep_asking(self.clone()));
        }
    }

    /// Commits entries that came on no trunk.
    pub async fn submit(self: Arc<Self>, id: TenureId, submit: Submit, wanted: Wanted) -> Answer {
        let local = self
            .tenure(id)
            .begun_by(submit.record)
            .stapling(wanted)
            .bringing(submit.home.clone().map(Contact::Hint));
        local.reached_by(submit.entries.len()).submit(submit, None).await
    }

    /// Answers a user who has called without a home.
    pub async fn ask_direct(self: Arc<Self>, ask: Signed<Ask>, wanted: Wanted) -> Answer {
        self.direct_tenure(&ask, wanted)?.answer(ask, None, None).await
    }

    /// Answers what a front of this server passes on, as this replica would its own user. But the
    /// front carries the tail, and fills in what it has `held`.
    pub(crate) async fn answer_front(
        self: Arc<Self>,
        (number, record): (u32, Option<Hash>),
        Passed { request, wanted }: Passed,
        held: Option<Held>,
    ) -> Answer {
        let own = Some(self.replica.config.key.public());
        let (local, ask) = match request {
            Request::Submit(submit) => {
                return self.submit(TenureId { group: submit.group, number }, submit, wanted).await;
            }
            Request::Ask(ask) if ask.value.via == own => {
                let local = self.tenure(TenureId { group: ask.value.group, number });
                (local.begun_by(record).stapling(wanted).reached_by(1), ask)
            }
            Request::Ask(ask) => (self.direct_tenure(&ask, wanted)?, ask),
            _ => return Err(bad_request("not a request that a front passes on")),
        };
        local.answer(ask, own, held).await
    }

    /// The tenure that a direct ask is for.
    fn direct_tenure(self: &Arc<Self>, ask: &Signed<Ask>, wanted: Wanted) -> Answer<LocalTenure> {
        let id = TenureId { group: ask.value.group, number: ask.value.tenure };
        let local = self.tenure(id).begun_by(ask.value.record).stapling(wanted);
        local.redirect()?;
        if ask.value.via.is_some() {
            return Err(bad_request("an ask that names a home is taken only from it"));
        }
        if ask.value.record.is_none() {
            return Err(bad_request("a direct ask must name the record that began its tenure"));
        }
        let home = match &ask.value.operation {
            Operation::Open(open) => open.home.clone().map(Contact::Hint),
            _ => None,
        };
        Ok(local.bringing(home).reached_by(1))
    }

    /// Answers an ask that names this server as its home.
    pub async fn ask(
        self: Arc<Self>,
        id: TenureId,
        (ask, wanted): (Signed<Ask>, Wanted),
        next_hub: NextHub,
    ) -> Answer {
        let mut local = self.tenure(id);
        local.next_hub = Some(next_hub);
        local.stapling(wanted).reached_by(1).answer(ask, None, None).await
    }

    /// Where the commits of a tenure arrive, if it serves here.
    pub async fn hub(self: &Arc<Self>, id: TenureId) -> Answer<Arc<guildhall_tail::Hub>> {
        let local = self.tenure(id);
        local.current().await.map(|_| local.hub())
    }

    /// Answers a fellow replica, with the replica's own answer unless it is about a copy.
    pub async fn answer_replica(self: Arc<Self>, request: ReplicaRequest) -> Answer {
        let frame = match request {
            ReplicaRequest::Share { tenure, attempt, starts } => {
                return handoff::send_share(self.tenure(tenure), attempt, starts);
            }
            ReplicaRequest::Feed { log, standby } => {
                return handoff::feed_for_leader(self, log, standby);
            }
            ReplicaRequest::StandIn { tenure, attempt } => {
                return handoff::stand_in(self.tenure(tenure), attempt);
            }
            ReplicaRequest::Fragment { source, tenure, attempt, fragment } => {
                return self.tenure(tenure).gather((source, attempt), fragment).await;
            }
            ReplicaRequest::Cut { log, logs, since, seen } => {
                return backup::answer_cut(&self.replica, (log, logs), since, seen).await;
            }
            ReplicaRequest::Reaches { tenure, attempt } => {
                handoff::reaches(self.tenure(tenure), attempt).await
            }
            ReplicaRequest::Checked { tenure, attempt, extent, lent } => {
                handoff::take_checked(&self.tenure(tenure), attempt, extent, lent).await?
            }
            ReplicaRequest::Vouch { vouch, leaves, asked } => {
                self.take_vouch(vouch, leaves, asked).await
            }
            ReplicaRequest::HasStarted => self.tell_start().await,
            ReplicaRequest::Leases { server, round } => leases::relay(&self, server, round).await,
            ReplicaRequest::Namings => PeerFrame::Namings(self.namings.all()),
            ReplicaRequest::SpreadKeys => self.await_key_readers().await,
            ReplicaRequest::HasInquired { log } => {
                let has_ended =
                    self.inquiries.get(usize::from(log)).is_some_and(|it| it.has_ended());
                if has_ended { PeerFrame::Yes } else { PeerFrame::No }
            }
            request => upkeep::answer_replica(&self.replica, request).await?,
        };
        Ok(one(frame.to_bytes()))
    }

    /// Answers the other side of a handoff.
    pub async fn answer_peer(
        self: Arc<Self>,
        caller: PublicKey,
        body: Bytes,
        relayed: impl handoff::Relayed,
    ) -> Answer {
        let (request, weight) = decode_weighed(&body)?;
        drop(body);
        // A copy has limits of its own, so that no stranger's requests can hold it up.
        let is_piece = self.is_piece_of_copy(caller, &request);
        let _ticket = self.replica.admission.hold_request(if is_piece { 0 } else { weight })?;
        match request {
            PeerRequest::Fragment { tenure, attempt, fragment } => {
                let local = self.tenure(tenure);
                match handoff::gatherer(&local)? {
                    Some(fellow) => {
                        handoff::pass_fragment(&local, fellow, (caller, attempt), fragment).await
                    }
                    None => local.gather((caller, attempt), fragment).await,
                }
            }
            PeerRequest::KeyChanges(cursor) => self.key_changes(caller, cursor).await,
            PeerRequest::Relayed { order } => {
                Ok(one(handoff::show_relayed(&self, caller, order, relayed).await?.to_bytes()))
            }
            request => Ok(one(self.answer_whole(caller, request).await?.to_bytes())),
        }
    }

    /// Whether `request` carries part of a copy that `caller` is sending here.
    fn is_piece_of_copy(&self, caller: PublicKey, request: &PeerRequest) -> bool {
        let (PeerRequest::Copy { tenure, attempt, .. }
        | PeerRequest::Fragment { tenure, attempt, .. }) = request
        else {
            return false;
        };
        let view = self.replica.shard(tenure.group).view();
        view.groups.get(tenure).is_some_and(|group| handoff::is_from(group, caller, *attempt))
    }

    pub(crate) async fn answer_whole(
        self: Arc<Self>,
        caller: PublicKey,
        request: PeerRequest,
    ) -> Answer<PeerFrame> {
        Ok(match request {
            PeerRequest::Fragment { .. } => {
                return Err(bad_request("a fragment within a fragment"));
            }
            PeerRequest::Relayed { .. } => return Err(bad_request("that is for a home")),
            PeerRequest::Ping { tenure, attempt } => {
                handoff::ping(&self.tenure(tenure), caller, attempt)
            }
            PeerRequest::Offer { attempt, records, order, source } => {
                handoff::offer(&self, caller, attempt, (records, order, source)).await?
            }
            PeerRequest::Copy { tenure, attempt, runs, refusals, then } => {
                handoff::copy(&self.tenure(tenure), caller, attempt, (runs, refusals), then).await?
            }
            PeerRequest::Misdated { tenure, attempt, misdated, ancestry } => {
                handoff::misdated(&self.tenure(tenure), caller, attempt, (misdated, ancestry))
                    .await?
            }
            PeerRequest::Fits { tenure, attempt, bytes, footprint } => {
                handoff::fits(&self.tenure(tenure), caller, attempt, (bytes, footprint)).await?
            }
            PeerRequest::Runs { tick } => self.keep_run(caller, tick).await?,
            PeerRequest::NoMoreRuns => {
                self.namings.note(caller, false);
                PeerFrame::Yes
            }
            PeerRequest::Addresses { card } => self.take_addresses(caller, card).await?,
            PeerRequest::Cards { tenures, card } => self.sift_cards(caller, tenures, card).await?,
            PeerRequest::Card { tenure, card } => {
                self.tenure(tenure).take_card(caller, card).await?
            }
            PeerRequest::Continues { tenure, earlier, head, run } => {
                self.tenure(tenure).continues(caller, earlier, (head, run)).await?
            }
            PeerRequest::HasMore { group, owner, streams } => {
                self.has_more(caller, (group, owner), streams).await?
            }
            PeerRequest::PurgedIn { tenure, heads, period, branch, order } => {
                self.tenure(tenure).purged_in((caller, (branch, order)), heads, period).await?
            }
            PeerRequest::Carry { group, chain, parcel } => {
                self.carry(caller, (group, chain), parcel).await?
            }
            PeerRequest::KeyChanges(_) => return Err(bad_request("that is answered in parts")),
            PeerRequest::KeyHead(user) => self.key_head(user).await?,
            PeerRequest::Joined(joins) => self.take_joins(joins).await?,
            PeerRequest::Moved(user, head) => self.take_move(user, *head).await?,
            PeerRequest::KeepKeys(keys) => self.keep_keys(caller, keys).await?,
            PeerRequest::KeptKeys(first) => self.kept_keys(caller, first).await?,
            PeerRequest::HasKeys(digest) => self.has_keys(caller, digest).await?,
            PeerRequest::KeepKeysFor { standby, keys } => {
                self.keep_keys(shared_name(caller, standby), keys).await?
            }
            PeerRequest::KeptKeysOf { authority, first } => {
                self.kept_keys(shared_name(authority, caller), first).await?
            }
            PeerRequest::News { tenure, chain } => self.take_news(caller, tenure, chain).await?,
            PeerRequest::Dependents { tenure } => self.tenure(tenure).dependents(caller).await?,
            PeerRequest::Foretold { tenure, attempt, rows } => {
                handoff::foretold(&self.tenure(tenure), caller, attempt, rows).await?
            }
            PeerRequest::Deposit { tenure, attempt, number, deposit } => {
                handoff::take_deposit(&self.tenure(tenure), caller, attempt, (number, deposit))
                    .await?
            }
            PeerRequest::Heads { tenure, attempt, statement } => {
                self.tenure(tenure).keep_heads((caller, attempt), statement)?
            }
            PeerRequest::LastHeads { tenure } => self.tenure(tenure).last_heads(caller),
            PeerRequest::Waypoints { tenure, attempt, rows } => {
                handoff::take_waypoints(&self.tenure(tenure), caller, attempt, rows).await?
            }
            PeerRequest::OtherLease { group, records } => {
                self.other_lease(caller, group, records).await?
            }
            PeerRequest::Waits { tenure, attempt, waits } => {
                handoff::take_waits(&self.tenure(tenure), caller, attempt, waits).await?
            }
            PeerRequest::Purges { tenure, attempt, runs } => {
                handoff::take_purges(&self.tenure(tenure), caller, attempt, runs).await?
            }
            PeerRequest::Block { group, stream, index } => {
                handoff::send_block(&self.replica, caller, (group, stream), index).await?
            }
            PeerRequest::Consent { records, amendment } => {
                self.consent(caller, records, amendment).await?
            }
            PeerRequest::Follow { group, records, source } => {
                self.follow(caller, group, (records, source)).await?
            }
            PeerRequest::Erased { tenure, attempt, circles } => {
                handoff::erased(&self.tenure(tenure), caller, attempt, circles).await?
            }
            PeerRequest::Spent { tenure, attempt, circles } => {
                handoff::spent(&self.tenure(tenure), caller, attempt, circles).await?
            }
            PeerRequest::Time { tenure, attempt } => {
                handoff::time(&self.tenure(tenure), caller, attempt).await?
            }
            PeerRequest::Leaves { servers, root, held, from } => {
                self.send_leaves(servers, (root, held), from).await?
            }
            PeerRequest::Shortfall { tenure, record, heads, waiting } => {
                self.tenure(tenure).shortfall((caller, record), heads, waiting).await?
            }
            PeerRequest::Redeem { tenure, attempt, number, first, release } => {
                handoff::redeem_one(
                    &self.tenure(tenure),
                    (caller, attempt),
                    (number, first),
                    release,
                )
                .await?
            }
            PeerRequest::Beat(beat) => handoff::take_beat(&self, caller, beat).await?,
            PeerRequest::Leases(round) => self.answer_round(caller, round).await?,
            PeerRequest::Inherit { tenure, attempt, row } => {
                handoff::inherit(&self.tenure(tenure), (caller, attempt), row).await?
            }
            PeerRequest::Settled { tenure } => handoff::settled(&self.tenure(tenure)).await?,
            PeerRequest::Fate { tenure, attempt } => {
                handoff::fate(&self, caller, tenure, attempt).await?
            }
        })
    }
}

impl LocalTenure {
    async fn gather(self, (source, attempt): (PublicKey, u64), fragment: Fragment) -> Answer {
        let authority = self.authority.clone();
        let whole = async move |body: Bytes| {
            authority.answer_whole(source, PeerRequest::from_bytes(&body)?).await
        };
        handoff::fragment(&self, (source, attempt), fragment, whole).await
    }

    pub(crate) async fn answer(
        self,
        ask: Signed<Ask>,
        home: Option<PublicKey>,
        held: Option<Held>,
    ) -> Answer {
        check_supported(ask.value.is_supported())?;
        let (local, turn) = match self.turn_to_answer(&ask, home).await {
            Ok(turn) => (self.clone(), turn),
            Err(refusal) => return self.without_turn(refusal, home),
        };
        let answer = match ask.value.operation {
            Operation::Open(_) => self.open(ask, home, held).await,
            Operation::Heads
            | Operation::Check { .. }
            | Operation::Homes
            | Operation::Preview(_) => Box::pin(self.summary(ask, home)).await,
            Operation::Withdraw(_) => Box::pin(self.withdraw(ask, home)).await,
            Operation::HandOff { .. } => return Box::pin(handoff::order(self, ask, home)).await,
            _ => self.replica().clone().host.threads.history(self.read(ask, home, held)).await,
        };
        // A refusal is believed no sooner than any other answer.
        let answer = answer.map_err(|Reply(it)| {
            Reply(if Frame::is_verdicts(&it) { local.stapled(it) } else { it })
        });
        match turn.and_then(|turn| local.end_turn(turn)).filter(|_| home.is_some()) {
            None => answer,
            word => Ok(after_word(word, answer.unwrap_or_else(|Reply(it)| one(it)))),
        }
    }
}
