//! Keeps a group's standby supplied, with a handoff's sender. Nothing waits for this but the
//! last remains of spent circles.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join;
use guildhall_flow::CALL_LIMIT;
use guildhall_host::Lane;
use guildhall_machine::{Ancestry, Command, Group, Misdated, NextStep, Taken};
use guildhall_protocol::{Chain, HandoffOutcome, Hint, StreamId, Time};
use guildhall_replica::peer::{PeerFrame, PeerRequest};
use tokio::time::{Instant, sleep, sleep_until};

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

pub(super) struct Feed {
    local: LocalTenure,
    /// The standby gets each record before the commits that follow it, so a longer chain has a new feed.
    chain: Arc<Chain>,
    standby: Hint,
    /// Halved whenever it says that it is busy.
    requests_max: usize,
    /// How far purges have been sent ahead, while it has no room.
    relieved: Searched,
}

/// What a standby says that it has.
pub(super) struct Held {
    attempt: u64,
    sizes: Vec<(StreamId, u64)>,
    is_whole: bool,
}

impl Feed {
    pub fn new(local: LocalTenure, chain: Arc<Chain>, standby: Hint) -> Self {
        Self { local, chain, standby, requests_max: REQUESTS_MAX, relieved: Searched::new() }
    }

    /// `None` if the standby does not answer, or takes no copy now.
    pub async fn ask(&self) -> Option<Held> {
        let (replica, records) = (self.local.replica(), self.chain.records().to_vec());
        let request =
            PeerRequest::Follow { group: self.local.id.group, records, source: replica.card() };
        match Peer::new(replica, &self.standby).ask(&request, Lane::Copy, CALL_LIMIT).await? {
            PeerFrame::Following { attempt, sizes, is_whole } => {
                Some(Held { attempt, sizes, is_whole })
            }
            _ => None,
        }
    }

    /// Goes on from what is `held`, and calls `on_cut` for each cut that is taken. Returns why it failed.
    pub async fn run(&mut self, held: Held, on_cut: impl FnMut()) -> String {
        let Err(failure) = self.send(held, on_cut).await;
        match failure {
            Failure::Again(cause) => cause,
            Failure::Final(outcome) => outcome.to_string(),
            Failure::Busy => {
                self.requests_max = self.requests_max.div_ceil(2);
                "it is busy".into()
            }
        }
    }

    async fn send(
        &mut self,
        Held { attempt, sizes, is_whole }: Held,
        on_cut: impl FnMut(),
    ) -> Result<Infallible, Failure> {
        let (local, replica) = (self.local.clone(), self.local.replica().clone());
        let courier = Arc::new(Courier::new(replica, &self.standby, (local.id.next(), attempt)));
        courier.patience.note_progress();
        let held = sizes.into_iter().collect();
        let mut sender = Sender::new((local, attempt), courier.clone(), held, self.requests_max);
        sender.is_kept_whole = is_whole;
        let send = async {
            if !is_whole {
                self.send_bulk(&mut sender, &courier, attempt).await?;
            }
            self.send_cuts(&mut sender, &courier, attempt, on_cut).await
        };
        let Err(failure) = tokio::select! {
            biased;
            failed = send => failed,
            () = courier.watch() => unreachable!("it never ends"),
        };
        drop(sender);
        if matches!(failure, Failure::Final(HandoffOutcome::NoRoom)) {
            let (group, _) = self.cut().await?;
            let relief = Relief { local: &self.local, courier: &courier, attempt };
            relief.send(&group, &mut self.relieved).await?;
        } else {
            self.relieved.clear();
        }
        Err(failure)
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

    async fn send_cuts(
        &self,
        sender: &mut Sender,
        courier: &Courier,
        attempt: u64,
        mut on_cut: impl FnMut(),
    ) -> Result<Infallible, Failure> {
        let (mut sent, mut timed) = (None::<Arc<Group>>, None);
        // What the standby was told of the commits' ages, and of the runs that it has.
        let (mut told, mut runs) = (None, None::<Ancestry>);
        loop {
            let began = Instant::now();
            let now = self.local.glance().ok_or_else(|| again("the group has gone"))?;
            let shown = now.group.shown_date(now.time);
            let is_shown = timed.replace(shown) != Some(shown);
            let is_sent = sent.as_ref().is_some_and(|sent| Arc::ptr_eq(sent, &now.group));
            drop(now);
            if is_shown || !is_sent {
                // The lag goes by the cuts that are timed, so none that a circle has caused is.
                let taken =
                    if is_shown { Some(self.ask_time(courier, attempt).await?) } else { None };
                let (group, time) = self.cut().await?;
                let misdated = self.misdated(&group);
                if told.replace(misdated.clone()).as_ref() != Some(&misdated) {
                    let ancestry =
                        runs.clone().unwrap_or_else(|| group.tenure.ancestry.without_runs());
                    self.send_dates(courier, attempt, (misdated.clone(), ancestry)).await?;
                }
                let then = NextStep::Cut { heads: group.heads_digest(), time, taken };
                let heads = sign_heads(sent.as_deref(), &group);
                let waits = match sent.replace(group.clone()) {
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
                sender.is_kept_whole = true;
                send_waits(&self.local, courier, attempt, &waits).await?;
                // A former server erases its copy if these cover it, so they follow their commits.
                if runs.is_none() {
                    let ancestry = runs.insert(group.final_ancestry()).clone();
                    self.send_dates(courier, attempt, (misdated, ancestry)).await?;
                }
                on_cut();
                if let Some(circles) = spent {
                    self.sweep(courier, attempt, &group, circles).await?;
                }
            }
            sleep_until(began + CUT_PERIOD).await;
        }
    }
}
