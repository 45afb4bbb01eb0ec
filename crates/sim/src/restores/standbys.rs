//! The rounds of a run in which the owner names standbys, and the group goes to them.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use futures::StreamExt;
use guildhall_client::{Error, Group};
use guildhall_host::{Call, Lane, Route};
use guildhall_protocol::{Chain, Record, Request, Tenure};
use guildhall_server::Reopening;
use tokio::time::{sleep, timeout};

use super::Run;
use crate::Rule;
use crate::dice::{Dice, ms, seconds};
use crate::dishonest::{Dishonesty, Move};
use crate::faults::{self, Fault};
use crate::operator::Operator;
use crate::plan::Plan;

/// How an appointment ends.
#[derive(Clone, Copy, Debug, PartialEq)]
enum End {
    Handoff,
    /// The authority is killed, and comes back after the rescue.
    Rescue,
    /// The witness is killed too, so the owner must take the risk.
    RescueWithADeadWitness,
    RescueWhileTheOldAuthorityRuns,
    /// The same, and the witness is then restored from before its word, where the old authority reaches it.
    RescueAndARestoredWitness,
    /// The standby's operator rescues by an order that was signed before the group went to a third server.
    RescueSignedAhead,
    /// The authority is killed during a handoff to the standby.
    RescueInAHandoff,
    /// The group first goes to a third server.
    RescueFromTheNextAuthority,
    /// The standby is then restored twice from one backup of its copy.
    RescueAndTwoRestores,
}

/// Three authorities. In one run of three the last is dishonest.
pub fn plan(dice: &Dice, plan: Plan) -> Plan {
    use Move::*;
    let moves =
        vec![AlterFrame, AlterField, DropFrame, DelayFrame, ReplayFrame, EndAnswer, ShortenChain];
    let servers = Vec::from_iter(dice.one_in(3).then_some(2));
    Plan {
        authorities: 3,
        circles: 2,
        dishonesty: Dishonesty { servers, moves, odds: 3, errand_gap_ms: 0 },
        ..plan
    }
}

impl Run {
    pub(super) async fn standby_round(&self, handles: &[Group]) {
        let (cast, dice) = (&self.cast, &self.cast.stage.dice);
        if let Some(liar) = cast.operators.iter().find(|it| it.liar.is_some()) {
            if self.authority().liar.is_some() {
                self.move_to(&self.others()[0]).await;
            }
            self.bear_with(liar).await;
        }
        let standby = dice.pick(&self.others());
        let witness =
            dice.pick(&[None, Some(cast.home().clone()), Some(dice.pick(&self.others()))]);
        self.authority().name_witness(witness.as_deref());
        self.amid("an appointment", &[&standby, &self.authority()], self.appoint(&standby)).await;
        for _ in 0..dice.index(3) {
            use Fault::*;
            let victim = dice.pick(&[standby.clone(), self.authority()]);
            let fault = dice.pick(&[Restart, PowerLoss, Blackout, CutServers, Pause]);
            faults::inflict(cast, &victim, dice.index(3), fault);
            dice.pause(0..5000).await;
            self.mend().await;
        }
        if dice.one_in(3)
            && let Some(former) = self.pass_ownership().await
        {
            cast.stage.record.count("standby: a former owner orders a rescue");
            if let Ok(tenure) = former.rescue(Some(&standby.hint())).await {
                cast.stage.record.violate(Rule::Authority, format!("she began {tenure:?}"));
            }
        }
        use End::*;
        let end = dice.pick(&[
            Handoff,
            Rescue,
            RescueWhileTheOldAuthorityRuns,
            RescueWithADeadWitness,
            RescueAndARestoredWitness,
            RescueSignedAhead,
            RescueInAHandoff,
            RescueFromTheNextAuthority,
            RescueAndTwoRestores,
        ]);
        tracing::info!("{end:?} at {}", standby.name);
        cast.stage.record.count(&format!("standby: {end:?}"));
        self.end(end, &standby).await;
        // Those who have no home hear of the server from other members.
        dice.pause(0..15_000).await;
        handles.iter().for_each(|handle| handle.add_hint(standby.hint()));
        self.mend().await;
    }

    async fn end(&self, end: End, standby: &Arc<Operator>) {
        let dice = &self.cast.stage.dice;
        let replica = dice.index(3);
        // One that was struck during the appointment may not have the copy yet.
        while end == End::RescueAndTwoRestores && standby.trouble(replica).is_some() {
            sleep(ms(50)).await;
        }
        let backup = standby.node(replica).disk().image();
        let third = self.others().into_iter().find(|it| !Arc::ptr_eq(it, standby));
        if let Some(third) = third.as_ref().filter(|_| end == End::RescueAndARestoredWitness) {
            self.authority().name_witness(Some(third));
            sleep(seconds(10)).await;
        }
        let first_witness = self.witness().await;
        if end == End::RescueSignedAhead {
            self.insist(|owner| async move { owner.sign_rescue_ahead().await }).await;
        }
        let moves = matches!(end, End::RescueFromTheNextAuthority | End::RescueSignedAhead);
        if let Some(third) = third.filter(|_| moves) {
            self.move_to(&third).await;
            dice.pause(0..3000).await;
        }
        let old = self.authority();
        // A witness that has just changed may still be one of two, or not have heard the authority yet.
        let is_settled =
            |it: &Arc<Operator>| first_witness.as_ref().is_none_or(|first| Arc::ptr_eq(first, it));
        let mut witness =
            self.witness().await.filter(|it| !Arc::ptr_eq(it, &old) && is_settled(it));
        // A server of one replica cannot tell its old disk from its present one.
        let restored = witness
            .clone()
            .filter(|it| end == End::RescueAndARestoredWitness && it.replicas().len() > 1);
        let restored = restored.map(|it| (it.node(replica).disk().image(), it));
        match end {
            End::Handoff => {
                return self.amid("a handoff", &[standby, &old], self.move_to(standby)).await;
            }
            End::RescueInAHandoff => {
                drop(timeout(ms(dice.within(0..1200)), self.move_to(standby)).await)
            }
            _ => {}
        }
        let runs_on =
            matches!(end, End::RescueWhileTheOldAuthorityRuns | End::RescueAndARestoredWitness);
        if runs_on {
            let others = Vec::from_iter(self.cast.replicas().filter(|it| !Arc::ptr_eq(it.0, &old)));
            for (own, (other, replica)) in
                old.replicas().flat_map(|own| others.iter().map(move |it| (own, it)))
            {
                let [own, other] = [old.node(own), other.node(*replica)];
                self.cast.stage.world.cut(own.address(), other.address());
                self.cast.stage.world.cut(other.address(), own.address());
            }
        } else {
            old.replicas().for_each(|replica| old.kill(replica));
        }
        if let Some(dead) = witness.take_if(|_| end == End::RescueWithADeadWitness) {
            dead.replicas().for_each(|replica| dead.kill(replica));
        }
        dice.pause(0..3000).await;
        let left = self.owners_device(&old, "left");
        let rescue = self.rescue_or_risk(
            standby,
            witness.as_deref(),
            (end == End::RescueSignedAhead).then_some(&*old),
        );
        let (tenure, is_risked) =
            self.amid("a rescue", &[standby, standby, self.cast.home()], rescue).await;
        if let Some((backup, witness)) = restored {
            self.cast.stage.record.count("standby: the witness is restored");
            witness.replicas().for_each(|replica| witness.kill(replica));
            witness.replicas().for_each(|replica| witness.node(replica).disk().restore(&backup));
            witness.replicas().for_each(|replica| witness.start(replica));
            for (own, other) in
                old.replicas().flat_map(|own| witness.replicas().map(move |it| (own, it)))
            {
                let [own, other] = [old.node(own), witness.node(other)];
                self.cast.stage.world.uncut(own.address(), other.address());
            }
            dice.pause(0..15_000).await;
        }
        if !is_risked && runs_on {
            self.expect_no_receipt(&left, tenure).await;
        }
        for _ in 0..if end == End::RescueAndTwoRestores { 2 } else { 0 } {
            dice.pause(1000..5000).await;
            standby.replicas().for_each(|replica| standby.kill(replica));
            standby.replicas().for_each(|replica| standby.node(replica).disk().restore(&backup));
            standby.replicas().for_each(|replica| standby.start(replica));
            self.rescue(standby).await;
        }
    }

    /// While a dishonest server is the standby, it lies in its answers and declares losses of its own.
    async fn bear_with(&self, liar: &Arc<Operator>) {
        let (cast, stage) = (&self.cast, &self.cast.stage);
        self.appoint(liar).await;
        stage.record.count("standby: dishonest");
        stage.set_lying(true);
        let (chain, own) = (self.chain(), liar.key.public());
        let net = stage.world.node("forger").start(None).net;
        for order in [None, Some(liar.key.sign(chain.loss_order(own)))] {
            let mut part = chain.part(0, None);
            part.records.push(Record::Loss(liar.key.sign(chain.loss(
                (own, own),
                chain.current().loss + 1,
                0,
                order,
            ))));
            let body = Request::Compare { group: chain.group(), chain: Some(part) }.to_bytes();
            for (operator, replica) in cast.replicas() {
                let (server, address) =
                    (operator.key.public().0, operator.node(replica).address().into());
                let call = Call {
                    server,
                    address,
                    lane: Lane::Live,
                    route: Route::Client,
                    body: body.clone(),
                };
                let _ =
                    timeout(seconds(1), async { net.call(call).await.ok()?.next().await }).await;
            }
        }
        stage.dice.pause(1000..10_000).await;
        let located = self.insist(|owner| async move { owner.locate().await }).await;
        if located.last() != chain.last() {
            stage.record.violate(Rule::Authority, "a standby has moved the group".into());
        }
        stage.set_lying(false);
    }

    /// Returns once its copy is whole on all its replicas.
    pub(super) async fn appoint(&self, standby: &Operator) {
        let hint = &standby.hint();
        self.insist(|owner| async move { owner.set_standby(Some(hint)).await }).await;
        let ask = || self.insist(|owner| async move { owner.standby().await });
        while ask().await.is_none_or(|standby| standby.lag.is_none()) {
            sleep(ms(200)).await;
        }
        sleep(seconds(1)).await;
    }

    async fn move_to(&self, target: &Operator) {
        let hint = &target.hint();
        self.insist(|owner| async move { owner.move_to(hint).await }).await;
    }

    pub(super) async fn rescue(&self, standby: &Operator) -> Tenure {
        self.rescue_or_risk(standby, None, None).await.0
    }

    /// The honest server whose word the standby would ask for.
    async fn witness(&self) -> Option<Arc<Operator>> {
        let key = self.insist(|owner| async move { owner.standby().await }).await?.witness?;
        self.cast.operators.iter().find(|it| it.key.public() == key && it.liar.is_none()).cloned()
    }

    /// The owner takes the risk of a fork once the standby has twice had nobody's word, unless its `witness`
    /// lives. Also returns whether she did. With a `lost` server, the standby's operator tries first.
    async fn rescue_or_risk(
        &self,
        standby: &Operator,
        witness: Option<&Operator>,
        lost: Option<&Operator>,
    ) -> (Tenure, bool) {
        let (hint, refusals) = (&standby.hint(), &AtomicU32::new(0));
        let rescue = |owner: Group| async move {
            // Its own witness may be the lost server, for which it waits if it has restarted.
            standby.confirm_silence().await;
            if let Some(witness) = witness {
                witness.confirm_silence().await;
            }
            let chain = self.chain();
            let server = standby.server(self.cast.stage.dice.index(3));
            if let Some((lost, server)) =
                lost.zip(server).filter(|_| chain.provisions().standby.is_some())
            {
                let outcomes = timeout(seconds(60), server.rescue(lost.key.public(), false)).await;
                for (_, outcome) in outcomes.into_iter().flatten().flatten() {
                    match outcome {
                        Reopening::Reopened { .. } => {
                            self.cast.stage.record.count("standby: its operator rescues")
                        }
                        Reopening::NeedsOwner { .. } => self
                            .cast
                            .stage
                            .record
                            .violate(Rule::Authority, "a lasting order has lapsed".into()),
                        _ => {}
                    }
                }
            }
            // A handoff that was released has ended the appointment, so its witness has no say.
            let is_handed =
                chain.current().server == hint.server && chain.current().copied.is_none();
            if (witness.is_none() || is_handed) && refusals.load(Relaxed) >= 2 {
                if witness.is_some() {
                    self.cast.stage.record.count("standby: a handoff has lost its source");
                }
                self.cast.stage.record.count("standby: a rescue risks a fork");
                return Ok((owner.rescue_risking_fork(Some(hint)).await?, true));
            }
            let rescued = owner.rescue(Some(hint)).await;
            refusals.fetch_add(matches!(rescued, Err(Error::Stopped { .. })).into(), Relaxed);
            Ok((rescued?, false))
        };
        self.insist(rescue).await
    }

    /// Has `device`, which has not heard of the `rescue`, write. No server of before that may confirm it.
    pub(super) async fn expect_no_receipt(&self, device: &Group, rescue: Tenure) {
        let record = &self.cast.stage.record;
        record.count("standby: the old server is asked after a rescue");
        let is_confirmed = device
            .send_text(device.id().stream(), &format!("after {}", rescue.record))
            .await
            .is_ok();
        if is_confirmed && device.chain().is_some_and(|it| !it.has(rescue.record)) {
            record.violate(Rule::OneHistory, "the old server gave a receipt after a rescue".into());
        }
    }

    /// Repeats a call of the owner's until it succeeds. The run's time limit ends it.
    pub(super) async fn insist<T, F: Future<Output = Result<T, Error>>>(
        &self,
        call: impl Fn(Group) -> F,
    ) -> T {
        loop {
            let owner = self.cast.owner(0).expect("a keeper owns the group");
            if let Ok(value) = self.cast.stage.vet(&owner, call(owner.clone()).await) {
                return value;
            }
            sleep(ms(500)).await;
        }
    }

    /// Strikes one of `victims` in the middle of `work`, and brings it back. The network stays as it is.
    pub(super) async fn amid<T>(
        &self,
        step: &str,
        victims: &[&Arc<Operator>],
        work: impl Future<Output = T>,
    ) -> T {
        let (cast, dice, mut work) = (&self.cast, &self.cast.stage.dice, Box::pin(work));
        if let Ok(outcome) = timeout(self.moment(), &mut work).await {
            return outcome;
        }
        cast.stage.record.count(&format!("a fault in the middle of {step}"));
        let strike = async {
            use Fault::*;
            let (victim, fault) =
                (dice.pick(victims), dice.pick(&[Kill, PowerLoss, Blackout, Pause]));
            let replica = victim.leader().filter(|_| dice.one_in(2));
            faults::inflict(
                cast,
                victim,
                replica.unwrap_or(dice.index(victim.replicas().end)),
                fault,
            );
            dice.pause(0..5000).await;
            for replica in victim.replicas() {
                victim.node(replica).resume();
                victim.start(replica);
            }
        };
        futures::future::join(work, strike).await.0
    }

    /// How far into a step something happens. Steps take from a few round trips to most of a minute.
    pub(super) fn moment(&self) -> std::time::Duration {
        let dice = &self.cast.stage.dice;
        ms(dice.within(0..dice.pick(&[30, 200, 1000, 40_000])))
    }

    pub(super) async fn mend(&self) {
        faults::mend(&self.cast);
        while self.cast.replicas().any(|(operator, replica)| operator.trouble(replica).is_some()) {
            sleep(ms(50)).await;
        }
    }

    pub(super) fn chain(&self) -> Arc<Chain> {
        let chains = self.cast.groups[0].handles.iter().filter_map(Group::chain);
        chains.max_by_key(|chain| chain.records().len()).expect("the founder has it")
    }

    pub(super) fn authority(&self) -> Arc<Operator> {
        self.cast.operator(self.chain().current().server).clone()
    }

    /// The honest servers that could govern, and do not.
    pub(super) fn others(&self) -> Vec<Arc<Operator>> {
        let (authority, all) = (self.authority(), self.cast.operators[..3].iter());
        all.filter(|it| it.liar.is_none() && !Arc::ptr_eq(it, &authority)).cloned().collect()
    }
}
