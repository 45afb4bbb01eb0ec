//! Getting online, and staying there.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use guildhall_client::{Error, Group, Session, View};
use guildhall_protocol::{InviteLink, StreamId};
use tokio::sync::mpsc;

use super::World;
use super::member::{Member, Style};
use super::watcher::{Cursors, Watcher};
use crate::plan::{GroupNumber, Micros, PlannedReconnect, StreamNumber, UserNumber, micros};
use crate::record::{Outcome, Purpose, Steps, Visit};
use crate::translate;

/// When a client stops trying of its own accord.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Patience {
    Endless,
    /// It drops the connection this long after asking to join.
    Abandons(Micros),
    /// It is load marked `beyond_brief`, which is not retried.
    UntilRefused,
}

/// What a client sets out to do.
pub struct Errand {
    pub purpose: Purpose,
    pub scheduled: Micros,
    /// Without a link it resumes.
    pub link: Option<InviteLink>,
    pub circles: Vec<StreamNumber>,
    pub cursors: Cursors,
    pub patience: Patience,
    /// Its link is dead or lies.
    pub is_misled: bool,
}

impl Errand {
    pub fn new(purpose: Purpose, scheduled: Micros) -> Self {
        let (link, circles, cursors, is_misled) = Default::default();
        Self { purpose, scheduled, link, circles, cursors, is_misled, patience: Patience::Endless }
    }
}

impl Member {
    /// Gets online and caught up, and records how that went.
    pub async fn visit(self, errand: Errand) -> Option<Watcher> {
        let Errand { purpose, scheduled, link, circles, cursors, patience, is_misled } = errand;
        let (world, group) = (self.world.clone(), self.group.clone());
        let mut visit = Visit::begin(self.user, self.number, purpose, scheduled, world.clock.now());
        let groupwide = group.id().stream();
        let opened = [circles.first().copied(), world.plan.followed(self.user, self.number).pop()];
        let screens = [groupwide]
            .into_iter()
            .chain(opened.into_iter().flatten().map(|one| world.stream_id(one)));
        let screens: Vec<StreamId> = screens.collect();
        let first_screen = world.plan.scenario.clients.first_screen_commits;
        let tail = Some(translate::mode(world.plan.tail_mode(self.user)));
        let view = View { first_screen, streams: Some(screens.clone()), tail };
        let attempt = async {
            tokio::select! {
                biased;
                session = self.open(link.as_ref(), &view) => session.ok_or(Outcome::Refused),
                () = self.lose_patience(patience) => Err(Outcome::Abandoned),
                never = world.help_if_stranded((self.user, self.number), &group, is_misled) => never,
            }
        };
        let opened = world.patiently(scheduled, attempt).await.unwrap_or(Err(Outcome::Unfinished));
        visit.ended = world.clock.now();
        let since = |at: Option<Micros>| at.map_or(0, |at| at - scheduled);
        visit.steps = Steps {
            connected: since(self.seen.connected.get().copied()),
            greeted: since(self.seen.greeted.get().copied()),
            answered: since(*self.seen.answered.lock()),
            opened: since(opened.is_ok().then_some(visit.ended)),
        };
        let counts = group.counts();
        (visit.attempts, visit.round_trips) = (counts.attempts as u32, counts.round_trips as u32);
        (visit.bytes, visit.circles) = (counts.received_bytes, circles);
        [visit.requests, visit.connections] =
            [&self.seen.requests, &self.seen.connections].map(|it| it.load(Ordering::Relaxed));
        let mut online = None;
        match opened {
            Ok(session) => {
                visit.tenure = session.snapshot().statement().value.tenure;
                let mut watcher = Watcher::new(self, session, cursors, screens);
                // A slow reader's backlog may grow faster than it reads, so it is back once it holds
                // a new snapshot.
                let is_back = link.is_none() && world.plan.slowness(visit.user).is_some();
                visit.outcome = match world.patiently(scheduled, watcher.catch_up()).await {
                    Some(true) => Outcome::Finished,
                    Some(false) => Outcome::Refused,
                    None if is_back => Outcome::Finished,
                    None => Outcome::Unfinished,
                };
                if link.is_none() && !is_back {
                    visit.ended = world.clock.now();
                }
                match visit.outcome {
                    Outcome::Finished => online = Some(watcher),
                    _ => drop(watcher.close()),
                }
            }
            Err(outcome) => visit.outcome = outcome,
        }
        world.recorder.part().visits.push(visit);
        online
    }

    /// `None` if the authority says no.
    async fn open(&self, link: Option<&InviteLink>, view: &View) -> Option<Session> {
        loop {
            let result = match link {
                Some(link) => self.group.join(link, view).await,
                None => self.group.resume(view).await,
            };
            match result {
                Ok(session) => return Some(session),
                Err(Error::InviteInvalid | Error::NotMember | Error::Refused(_)) => return None,
                Err(error) => self.complain(&error),
            }
            self.world.pause().await;
        }
    }

    async fn lose_patience(&self, patience: Patience) {
        match patience {
            Patience::Endless => pending().await,
            Patience::UntilRefused => self.seen.turned_away.notified().await,
            Patience::Abandons(after) => {
                self.seen.opened.notified().await;
                self.world.clock.sleep_until(self.world.clock.now() + after).await;
            }
        }
    }
}

/// Why a reader stops following their tail.
enum Turn {
    Leave,
    Finish,
    DropOut(PlannedReconnect),
}

impl Watcher {
    /// Stays online in the background: a resident until the run closes, others for `tail_hold_s`.
    pub fn stay(self) {
        let Member { world, user, number, .. } = &self.member;
        let (world, user, group) = (world.clone(), *user, *number);
        let hold = micros(world.plan.scenario.clients.tail_hold_s);
        let (sender, orders) = mpsc::channel(1);
        let mut crowd = world.crowds.of(group);
        let until = (!crowd.residents.contains(&user)).then(|| world.clock.now() + hold);
        if hold == 0 && until.is_some() {
            drop(crowd);
            return drop(self.close());
        }
        crowd.online.insert(user, sender.clone());
        drop(crowd);
        let background = world.tail_runtime.get().filter(|_| !world.sample.has_reader(user));
        let runtime = background.cloned().unwrap_or_else(tokio::runtime::Handle::current);
        let _ = self.member.seen.settled.set(runtime.clone());
        let watcher = Box::new(self);
        runtime.spawn(world.tails.clone().track_future(async move {
            watcher.hold(until, orders).await;
            let online = &mut world.crowds.of(group).online;
            if online.get(&user).is_some_and(|current| current.same_channel(&sender)) {
                online.swap_remove(&user);
            }
        }));
    }

    async fn hold(
        mut self: Box<Self>,
        until: Option<Micros>,
        mut orders: mpsc::Receiver<PlannedReconnect>,
    ) {
        let world = self.member.world.clone();
        let is_slow = world.plan.slowness(self.member.user).is_some();
        let mut time_up = std::pin::pin!(async {
            match until {
                Some(until) => world.clock.sleep_until(until).await,
                None => pending().await,
            }
        });
        let mut closing = std::pin::pin!(world.closing.cancelled());
        loop {
            let (user, number, group) =
                (self.member.user, self.member.number, self.member.group.clone());
            let interruption = async {
                tokio::select! {
                    biased;
                    never = world.help_if_stranded((user, number), &group, false) => never,
                    () = &mut time_up => Turn::Leave,
                    () = &mut closing => Turn::Finish,
                    Some(order) = orders.recv() => Turn::DropOut(order),
                }
            };
            let follow = async {
                while self.step().await {}
                Turn::Leave
            };
            // Unlike a `select!`, this polls only the one that was woken.
            let both = [interruption.boxed(), follow.boxed()];
            let turn = FuturesUnordered::from_iter(both).select_next_some().await;
            match turn {
                Turn::Finish if !is_slow => break Box::pin(self.finish_tails()).await,
                Turn::Finish | Turn::Leave => break,
                Turn::DropOut(order) => {
                    let _work = world.work.token();
                    match Box::pin(self.drop_out(&order)).await {
                        Some(again) => *self = again,
                        None => return,
                    }
                }
            }
        }
        self.close();
    }

    async fn drop_out(self, order: &PlannedReconnect) -> Option<Self> {
        let (member, cursors) = self.close();
        let (world, who) = (member.world.clone(), (member.user, member.number));
        let (state, locator) = (member.group.state(), member.group.last_known_link(Vec::new()));
        let left = member.left.clone();
        drop(member);
        let back = world.clock.now() + order.away;
        if back > world.drain_end() {
            return None;
        }
        world.clock.sleep_until(back).await;
        let (cursors, left) = if order.keeps_cache { (cursors, left) } else { <_>::default() };
        let open = |client: &guildhall_client::Client| -> Group {
            if order.keeps_cache { client.restore(state) } else { client.invited(&locator) }
        };
        let errand = Errand { cursors, ..Errand::new(Purpose::Reconnect, back) };
        let mut member = Member::new(&world, who, Style::Shared, open);
        member.left = left;
        let again = member.visit(errand).await;
        world.crowds.of(who.1).away.remove(&who.0);
        again
    }
}

/// Brings a member online who is to stay for the whole run.
pub async fn reside(world: Arc<World>, user: UserNumber, group: GroupNumber) {
    let member = Member::up_to_date(&world, (user, group), Style::Shared);
    let online = member.visit(Errand::new(Purpose::Online, world.clock.now())).await;
    online.into_iter().for_each(Watcher::stay);
}
