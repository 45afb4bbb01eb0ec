//! Keeps a group's standby supplied, with a handoff's sender. Nothing waits for this but the
//! last remains of spent circles.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use guildhall_flow::{CALL_LIMIT, WAIT_LIMIT, backoff};
use guildhall_host::{Duty, Lane};
use guildhall_machine::{Command, Group, Misdated, NextStep, Taken};
use guildhall_protocol::{Chain, Hint, StreamId, Time};
use guildhall_replica::peer::{PeerFrame, PeerRequest};
use tokio::time::{Instant, sleep, sleep_until};

use super::courier::{Courier, Failure, Pace, again};
use super::foretelling::Foreteller;
use super::sender::{REQUESTS_MAX, Sender};
use crate::LocalTenure;
use crate::peers::Peer;

/// Between two cuts of a busy group. One request then holds a cut of 2 MB/s, and lands whole.
const CUT_PERIOD: Duration = Duration::from_millis(250);

struct Feed {
    local: LocalTenure,
    /// The standby gets each record before the commits that follow it, so a longer chain has a new feed.
    chain: Arc<Chain>,
    standby: Hint,
    /// Since the last cut that it took.
    failures: u32,
    /// Halved whenever it says that it is busy.
    requests_max: usize,
    /// What it was last told of the commits' ages.
    misdated: Vec<Misdated>,
    duty: Duty,
}

/// Runs on the leader, until it is dropped.
pub async fn feed(local: LocalTenure, chain: Arc<Chain>, standby: Hint) {
    let name = format!("feed the standby {:.12} of group {}", standby.server, chain.group());
    let duty = local.shard().state.duties.take_on(name);
    let mut feed = Feed {
        local,
        chain,
        standby,
        failures: 0,
        requests_max: REQUESTS_MAX,
        misdated: Vec::new(),
        duty,
    };
    loop {
        let Err(failure) = feed.run().await;
        let cause = match failure {
            Failure::Again(cause) => cause,
            Failure::Final(outcome) => outcome.to_string(),
            Failure::Busy => {
                feed.requests_max = feed.requests_max.div_ceil(2);
                "it is busy".into()
            }
        };
        feed.failures += 1;
        feed.duty.failed(&cause);
        if feed.failures > 1 && feed.failures.is_power_of_two() {
            tracing::warn!(group = %feed.chain.group(), cause, "the standby is falling behind");
        }
        let random = feed.local.replica().host.random.below(u64::MAX);
        sleep(CUT_PERIOD + backoff(feed.failures, WAIT_LIMIT, random)).await;
    }
}

impl Feed {
    /// Asks the standby what it has, and goes on from there.
    async fn run(&mut self) -> Result<Infallible, Failure> {
        let (local, replica) = (self.local.clone(), self.local.replica().clone());
        let (group, records) = (local.id.group, self.chain.records().to_vec());
        let request = PeerRequest::Follow { group, records, source: replica.card() };
        let answer = Peer::new(&replica, &self.standby).ask(&request, Lane::Copy, CALL_LIMIT).await;
        let Some(PeerFrame::Following { attempt, sizes, is_whole }) = answer else {
            return Err(again("it does not answer, or takes no copy now"));
        };
        let courier = Arc::new(Courier::new(replica, &self.standby, (local.id.next(), attempt)));
        courier.patience.note_progress();
        let held = sizes.into_iter().collect();
        let mut sender = Sender::new((local, attempt), courier.clone(), held, self.requests_max);
        sender.is_kept_whole = is_whole;
        let send = async {
            self.send_dates(&courier, attempt, &self.cut().await?.0).await?;
            if !is_whole {
                self.send_bulk(&mut sender, attempt).await?;
            }
            self.send_cuts(&mut sender, &courier, attempt).await
        };
        tokio::select! {
            biased;
            failed = send => failed,
            () = courier.watch() => unreachable!("it never ends"),
        }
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
        group.tenure.dating.misdated(&self.local.shard().misdated())
    }

    async fn send_dates(
        &mut self,
        courier: &Courier,
        attempt: u64,
        group: &Group,
    ) -> Result<(), Failure> {
        self.misdated = self.misdated(group);
        let (tenure, misdated) = (self.local.id.next(), self.misdated.clone());
        let request =
            PeerRequest::Misdated { tenure, attempt, misdated, ancestry: group.final_ancestry() };
        courier.send(&request, Pace::Urgent).await.map(drop)
    }

    /// A first pass may take hours, so purges go ahead of it.
    async fn send_bulk(&self, sender: &mut Sender, attempt: u64) -> Result<(), Failure> {
        let (group, _) = self.cut().await?;
        let foreteller = sender.held().map(|held| Foreteller::new(&group, held));
        let mut foreteller = foreteller.unwrap_or_default();
        tokio::select! {
            biased;
            sent = sender.pass(group, NextStep::Wait, true) => sent.map(drop),
            never = foreteller.run(&self.local, attempt, &self.standby) => match never {},
        }
    }

    /// Erases `circles`, whose ends have been sent, if the standby has folded those.
    async fn sweep(
        &self,
        courier: &Courier,
        attempt: u64,
        circles: Vec<StreamId>,
    ) -> Result<(), Failure> {
        let (tenure, shard) = (self.local.id, self.local.shard());
        let request =
            PeerRequest::Spent { tenure: tenure.next(), attempt, circles: circles.clone() };
        let is_seen = matches!(courier.send(&request, Pace::Urgent).await?, PeerFrame::Yes);
        // A follower's refill starts again if a circle that it was told to fetch is gone.
        if is_seen && !shard.log.awaits_refill() {
            // If it fails, they are still spent at the next cut.
            let _ = shard.propose(&Command::SweepConfirmed { tenure, circles }).await;
        }
        Ok(())
    }

    async fn send_cuts(
        &mut self,
        sender: &mut Sender,
        courier: &Courier,
        attempt: u64,
    ) -> Result<Infallible, Failure> {
        let (mut sent, mut timed) = (None, None);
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
                if self.misdated(&group) != self.misdated {
                    self.send_dates(courier, attempt, &group).await?;
                }
                let then = NextStep::Cut { heads: group.heads_digest(), time, taken };
                sent = Some(group.clone());
                let spent = group.spent_circles(self.local.shard().log.now()).into_iter().next();
                sender.pass(group, then, true).await?;
                sender.finish().await?;
                (self.failures, sender.is_kept_whole) = (0, true);
                self.duty.worked();
                if let Some(circles) = spent {
                    self.sweep(courier, attempt, circles).await?;
                }
            }
            sleep_until(began + CUT_PERIOD).await;
        }
    }
}
