//! Brings one group's standby level, with a handoff's sender. Nothing waits for this but the
//! last remains of spent circles.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join;
use guildhall_flow::{CALL_LIMIT, UPKEEP_PERIOD, WAIT_LIMIT, backoff};
use guildhall_host::{Duty, Lane};
use guildhall_machine::{Ancestry, Command, Group, Misdated, NextStep, Taken};
use guildhall_protocol::{Chain, HandoffOutcome, Hint, StreamId, Time};
use guildhall_replica::peer::{PeerFrame, PeerRequest};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::courier::{Courier, Failure, Pace, again};
use super::foretelling::Foreteller;
use super::last_heads::sign_heads;
use super::relief::{Relief, Searched};
use super::sender::{REQUESTS_MAX, Sender};
use super::waits::send_waits;
use crate::LocalTenure;
use crate::peers::Peer;

/// Between two cuts of a busy group. One request then holds a cut of 2 MB/s, and lands whole.
pub(super) const CUT_PERIOD: Duration = Duration::from_millis(250);

/// The standby that is to be fed with `group`. A handoff to it takes its copy over.
pub(super) fn standby_of(Group { tenure, .. }: &Group) -> Option<&Hint> {
    let target = tenure.outgoing().map(|attempt| attempt.target.server);
    tenure.standby().filter(|it| tenure.governs() && target != Some(it.server))
}

pub struct Feed {
    local: LocalTenure,
    chain: Arc<Chain>,
    standby: Hint,
    /// Halved whenever it says that it is busy.
    requests_max: usize,
    /// How far purges have been sent ahead, while it has no room.
    relieved: Searched,
    /// `None` until the standby has said what it has, and after any failure.
    session: Option<Session>,
    has_heard_heads: bool,
    /// While turns fail: how many have.
    failing: Option<(u32, Duty)>,
    /// The view that the last turn has brought the standby, unless it failed.
    pub(super) sent: Option<Arc<Group>>,
}

struct Session {
    attempt: u64,
    courier: Arc<Courier>,
    /// What the standby was told of the commits' ages, and of the runs that it has.
    told: Option<Vec<Misdated>>,
    runs: Option<Ancestry>,
    /// What the last timed cut has shown.
    timed: Option<Time>,
}

/// What a [line](super::line) knows as a turn begins.
pub(super) struct Turn {
    /// The last view that the standby has taken.
    pub level: Option<Arc<Group>>,
    /// The log's time at the line's last moment.
    pub ticked: Time,
    /// The line's beats do not hold for the group.
    pub is_late: bool,
    /// A feed takes one while it begins.
    pub beginnings: Arc<Semaphore>,
}

impl Feed {
    pub(super) fn new(local: LocalTenure, group: &Group, standby: Hint) -> Self {
        let (chain, (relieved, session, has_heard_heads, failing, sent)) =
            (group.tenure.chain.clone(), Default::default());
        Self {
            local,
            chain,
            standby,
            requests_max: REQUESTS_MAX,
            relieved,
            session,
            has_heard_heads,
            failing,
            sent,
        }
    }

    /// Sends one cut, and waits until the next may follow.
    pub(super) async fn take_turn(&mut self, turn: Turn) {
        let session = self.session.take().zip(turn.level.clone());
        let place = if session.is_none() { turn.beginnings.acquire().await.ok() } else { None };
        let began = Instant::now();
        let sent = {
            let mut send = Box::pin(self.send(session, &turn));
            let quick = timeout(UPKEEP_PERIOD, &mut send).await;
            // A long copy must not hold up the others.
            drop(place);
            if let Ok(sent) = quick { sent } else { send.await }
        };
        let cause = match sent {
            Ok(()) => {
                self.failing = None;
                return sleep_until(began + CUT_PERIOD).await;
            }
            Err(Failure::Again(cause)) => cause,
            Err(Failure::Final(outcome)) => outcome.to_string(),
            Err(Failure::Busy) => {
                self.requests_max = self.requests_max.div_ceil(2);
                "it is busy".into()
            }
        };
        drop(turn);
        let (group, duties) = (self.local.id.group, &self.local.shard().state.duties);
        let name = format!("feed the standby {:.12} of group {group}", self.standby.server);
        let (failures, duty) = self.failing.get_or_insert_with(|| (0, duties.take_on(name)));
        *failures += 1;
        if *failures > 1 && failures.is_power_of_two() {
            tracing::warn!(%group, cause, "the standby is falling behind");
        }
        duty.failed(cause);
        let random = self.local.replica().host.random.below(u64::MAX);
        sleep(CUT_PERIOD + backoff(*failures, WAIT_LIMIT, random)).await;
    }

    /// Asks the standby what it has.
    async fn begin(&self) -> Result<(Session, Sender), Failure> {
        let (replica, records) = (self.local.replica(), self.chain.records().to_vec());
        let request =
            PeerRequest::Follow { group: self.local.id.group, records, source: replica.card() };
        let answer = Peer::new(replica, &self.standby).ask(&request, Lane::Copy, CALL_LIMIT).await;
        let Some(PeerFrame::Following { attempt, sizes, is_whole }) = answer else {
            return Err(again(
                "it does not answer, or takes no copy now; if that lasts, the group's owner can run `guildhall standby dismiss`",
            ));
        };
        let courier = Courier::new(replica.clone(), &self.standby, (self.local.id.next(), attempt));
        let session =
            Session { attempt, courier: courier.into(), told: None, runs: None, timed: None };
        let mut sender = self.sender(&session, sizes);
        sender.is_kept_whole = is_whole;
        Ok((session, sender))
    }

    /// The standby may have been out of reach at the start, and the first cut replaces what it has kept.
    async fn hear_last_heads(&mut self) {
        if !self.has_heard_heads && self.local.shard().log.has_found_restart() {
            for signed in self.local.heads_at_standby(&self.standby).await {
                self.local.authority.check_kept(&signed).await;
            }
            self.has_heard_heads = true;
        }
    }

    fn sender(&self, session: &Session, held: Vec<(StreamId, u64)>) -> Sender {
        let (names, held) = ((self.local.clone(), session.attempt), held.into_iter().collect());
        Sender::new(names, session.courier.clone(), held, self.requests_max)
    }

    async fn send(
        &mut self,
        session: Option<(Session, Arc<Group>)>,
        turn: &Turn,
    ) -> Result<(), Failure> {
        let (mut session, mut sender, before) = match session {
            Some((session, level)) => {
                let mut sender = self.sender(&session, Vec::new());
                sender.go_on_from(level.clone());
                (session, sender, Some(level))
            }
            None => {
                let (session, sender) = self.begin().await?;
                self.hear_last_heads().await;
                (session, sender, None)
            }
        };
        let (courier, attempt) = (session.courier.clone(), session.attempt);
        courier.patience.note_progress();
        let sent = tokio::select! {
            biased;
            sent = self.send_cut(&mut sender, &mut session, before, turn) => sent,
            () = courier.watch() => unreachable!("it never ends"),
        };
        drop(sender);
        if matches!(sent, Err(Failure::Final(HandoffOutcome::NoRoom))) {
            let (group, _) = self.cut().await?;
            let relief = Relief { local: &self.local, courier: &courier, attempt };
            relief.send(&group, &mut self.relieved).await?;
        } else {
            self.relieved.clear();
        }
        (self.sent, self.session) = (Some(sent?), Some(session));
        Ok(())
    }

    /// The group with all that was saved before the time beside it.
    async fn cut(&self) -> Result<(Arc<Group>, Time), Failure> {
        let now = self.local.shard().log.now();
        let cut = self.local.current().await.ok();
        let cut = cut.filter(|cut| cut.group.tenure.chain.last() == self.chain.last());
        let group = cut.ok_or_else(|| again("this replica is not current"))?.group.clone();
        let time = group.time(now);
        Ok((group, time))
    }

    /// The standby's time, which is no later than it is at any cut that follows.
    async fn ask_time(&self, courier: &Courier, attempt: u64) -> Result<Taken, Failure> {
        let request = PeerRequest::Time { tenure: self.local.id.next(), attempt };
        match courier.send(&request, Pace::Urgent).await? {
            PeerFrame::Time(earliest) => Ok(Taken { earliest, latest: Time::MAX }),
            _ => Err(again("it no longer has the copy")),
        }
    }

    fn misdated(&self, group: &Group) -> Vec<Misdated> {
        group.tenure.dating.misdated(self.local.shard().log.now(), &self.local.shard().misdated())
    }

    async fn send_dates(
        &self,
        courier: &Courier,
        attempt: u64,
        (misdated, ancestry): (Vec<Misdated>, Ancestry),
    ) -> Result<(), Failure> {
        let request =
            PeerRequest::Misdated { tenure: self.local.id.next(), attempt, misdated, ancestry };
        courier.send(&request, Pace::Urgent).await.map(drop)
    }

    /// A first pass may take hours, so purges go ahead of it. A spare takes only signed ones.
    async fn send_bulk(
        &self,
        sender: &mut Sender,
        courier: &Courier,
        attempt: u64,
    ) -> Result<(), Failure> {
        let (group, _) = self.cut().await?;
        let foreteller = sender.held().map(|held| Foreteller::new(&group, held));
        let mut foreteller = foreteller.unwrap_or_default();
        let relieve = async {
            let (relief, mut searched) =
                (Relief { local: &self.local, courier, attempt }, Searched::new());
            loop {
                sleep(CALL_LIMIT).await;
                if let Ok((group, _)) = self.cut().await {
                    // What fails is tried again.
                    let _ = relief.send(&group, &mut searched).await;
                }
            }
        };
        tokio::select! {
            biased;
            sent = sender.pass(group, NextStep::Wait, true) => sent.map(drop),
            never = foreteller.run(&self.local, attempt, &self.standby) => match never {},
            () = relieve => unreachable!("it never ends"),
        }
    }

    /// Erases `circles`, whose ends have been sent, if the standby has folded those.
    async fn sweep(
        &self,
        courier: &Courier,
        attempt: u64,
        sent: &Group,
        circles: Vec<StreamId>,
    ) -> Result<(), Failure> {
        let (tenure, shard) = (self.local.id, self.local.shard());
        let request =
            PeerRequest::Spent { tenure: tenure.next(), attempt, circles: circles.clone() };
        let PeerFrame::Roll(roll) = courier.send(&request, Pace::Urgent).await? else {
            return Ok(());
        };
        if roll.streams() > sent.streams.len()
            || roll.date > sent.time(shard.log.time_limit())
            || !roll.is_of(&self.chain)
        {
            return Err(again("its word on the ends of circles is malformed"));
        }
        // A follower's refill starts again if a circle that it was told to fetch is gone.
        if !shard.log.awaits_refill() {
            // If it fails, they are still spent at the next cut.
            let _ = shard.propose(&Command::SweepByRoll { tenure, circles, roll }).await;
        }
        Ok(())
    }

    /// Sends what the group has added since the view `before`, and returns the view that has landed.
    async fn send_cut(
        &self,
        sender: &mut Sender,
        session: &mut Session,
        before: Option<Arc<Group>>,
        turn: &Turn,
    ) -> Result<Arc<Group>, Failure> {
        let (courier, attempt) = (&*session.courier, session.attempt);
        let (is_first, wide) = (!sender.is_kept_whole, self.local.id.group.stream());
        let held = match &before {
            Some(before) => before.group_wide().map(|it| it.size()),
            None => sender.held().and_then(|sizes| sizes.get(&wide).copied()),
        };
        if is_first {
            self.send_bulk(sender, courier, attempt).await?;
        }
        // The lag goes by the cuts that are timed, so none that a circle has caused is, and none shows when it was taken.
        let now = self.local.glance().ok_or_else(|| again("the group has gone"))?.group;
        let shown = now.time(turn.ticked);
        let is_timed = is_first
            || now.group_wide().map(|it| it.size()) > held
            || turn.is_late && session.timed < Some(shown);
        drop(now);
        let taken = if is_timed { Some(self.ask_time(courier, attempt).await?) } else { None };
        let (group, time) = self.cut().await?;
        let misdated = self.misdated(&group);
        if session.told.replace(misdated.clone()).as_ref() != Some(&misdated) {
            let ancestry =
                session.runs.clone().unwrap_or_else(|| group.tenure.ancestry.without_runs());
            self.send_dates(courier, attempt, (misdated.clone(), ancestry)).await?;
        }
        let heads = group.heads_digest();
        let then = match taken {
            None => NextStep::Cut { heads, time, taken },
            Some(Taken { earliest, latest }) => {
                // A first copy has taken as long as all its circles need, and its end shows anyway.
                let shown = if is_first { time } else { shown.min(time) };
                let earliest = earliest.saturating_sub(time - shown);
                session.timed = Some(shown);
                NextStep::Cut { heads, time: shown, taken: Some(Taken { earliest, latest }) }
            }
        };
        let heads = sign_heads(before.as_deref(), &group);
        let waits = match before {
            Some(before) => Vec::from_iter(group.unseen_waits(&before, time)),
            None => Vec::from_iter(group.waits(time)),
        };
        let spent = group.spent_circles(&self.local.shard().time()).into_iter().next();
        let heads = async {
            if let Some(statement) = heads {
                let tenure = self.local.id.next();
                let request = PeerRequest::Heads { tenure, attempt, statement };
                // The copy's own requests tell why the feed has failed.
                let _ = courier.send(&request, Pace::Urgent).await;
            }
            Ok(())
        };
        let copy = async {
            sender.pass(group.clone(), then, true).await?;
            sender.finish().await
        };
        try_join(copy, heads).await?;
        send_waits(&self.local, courier, attempt, &waits).await?;
        // A former server erases its copy if these cover it, so they follow their commits.
        if session.runs.is_none() {
            let ancestry = session.runs.insert(group.final_ancestry()).clone();
            self.send_dates(courier, attempt, (misdated, ancestry)).await?;
        }
        if let Some(circles) = spent {
            self.sweep(courier, attempt, &group, circles).await?;
        }
        Ok(group)
    }
}
