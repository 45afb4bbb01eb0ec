//! Getting one verified answer from a group's authority, wherever it is now.
//!
//! There are two legs: through the home, and direct. One goes first, and the other joins it when
//! it fails or is slow. From then on sources are asked for a longer chain too. A new tenure ends
//! both legs and starts them again at once.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use guildhall_host::Lane;
use guildhall_protocol::verify::{Lie, Verifier};
use guildhall_protocol::{Chain, Frame, Problem, Request, Signed, Statement};
use tokio::time::{Instant, sleep_until};

use crate::question::{Connection, Manner, Question, Setback};
use crate::search::{Called, Channel, Scope, Search, first_frame, is_home};
use crate::{CallError, Error, Fault, Group, Incident, Link};

/// How long the home alone is given to find the chain. It covers a hedge to a second replica.
const LOOKUP_SLOW: Duration = Duration::from_millis(600);
/// How long a leg goes alone. It covers an election or a handoff's pause, which would otherwise
/// send every client of every home to the authority at its worst moment.
const LIVE_SLOW: Duration = Duration::from_millis(1500);
const HISTORY_SLOW: Duration = Duration::from_secs(8);
/// A server that only drips a page is gone around after this long.
const FLOWING_SLOW: Duration = Duration::from_secs(30);
/// A home that says nothing but "busy" is gone around after this long.
const BUSY_SLOW: Duration = Duration::from_secs(8);
/// This long before it would be gone around, the home is asked whether the authority is crowded.
/// If so it counts as busy: a connection from each of its users would only crowd the authority more.
const INQUIRY_LEAD: Duration = Duration::from_millis(500);
/// Stands for "no limit".
const FOREVER: Duration = Duration::from_secs(365 * 24 * 3600);

const HOME: usize = 0;
const DIRECT: usize = 1;

struct Leg<Sent> {
    channel: Channel,
    sent: Option<Sent>,
}

/// Telling a home that is behind where the group is, which is tried once for each tenure.
#[derive(Clone, Copy, PartialEq)]
enum Briefing {
    NotTried,
    UnderWay,
    Done,
}

enum Happened {
    Leg(usize, Called),
    Source(usize, Called),
    Inquiry(Called),
}

pub(crate) struct Exchange<'a, Q: Question> {
    group: &'a Group,
    question: &'a mut Q,
    /// The chain whose last tenure the legs are asking.
    chain: Option<Arc<Chain>>,
    legs: [Option<Leg<Q::Sent>>; 2],
    search: Search,
    /// Made once for each tenure.
    inquiry: Option<Channel>,
    began: Instant,
    /// When both legs and all sources come in.
    slow_at: Instant,
    /// The last sign that a server which could help is running.
    alive_at: Instant,
    briefing: Briefing,
    /// The authority itself has answered badly, so only a longer chain can help.
    hopeless: bool,
    /// Whether a request may have reached anyone.
    pub delivered: bool,
}

impl Group {
    pub(crate) async fn exchange<Q: Question>(&self, question: &mut Q) -> Result<Q::Answer, Error> {
        Ok(Exchange::new(self, question).run().await?.0)
    }
}

impl<'a, Q: Question> Exchange<'a, Q> {
    pub fn new(group: &'a Group, question: &'a mut Q) -> Self {
        let now = Instant::now();
        Self {
            group,
            question,
            chain: None,
            legs: [None, None],
            search: Search::default(),
            inquiry: None,
            began: now,
            slow_at: now + LOOKUP_SLOW,
            alive_at: now,
            briefing: Briefing::NotTried,
            hopeless: false,
            delivered: false,
        }
    }

    pub async fn run(&mut self) -> Result<(Q::Answer, Connection), Error> {
        let mut changes = self.group.changes();
        let mut timer = pin!(sleep_until(self.slow_at));
        loop {
            changes.mark_unchanged();
            let wake = self.plan().inspect_err(|_| self.abandon_legs())?;
            timer.as_mut().reset(wake);
            let happened = tokio::select! {
                biased;
                happened = poll_fn(|context| self.poll(context)) => happened,
                _ = changes.changed() => continue,
                () = &mut timer => continue,
            };
            match happened {
                Happened::Source(index, called) => self.source_replied(index, called),
                Happened::Inquiry(called) => self.inquiry_replied(called),
                Happened::Leg(leg, called) => {
                    if let Some(answer) = self.leg_replied(leg, called).await? {
                        self.search.correct(self.group);
                        return Ok(answer);
                    }
                }
            }
        }
    }

    fn poll(&mut self, context: &mut std::task::Context<'_>) -> Poll<Happened> {
        for (index, leg) in self.legs.iter_mut().enumerate() {
            if let Some(called) = leg.as_mut().and_then(|leg| leg.channel.poll(context)) {
                return Poll::Ready(Happened::Leg(index, called));
            }
        }
        if let Some(called) = self.inquiry.as_mut().and_then(|inquiry| inquiry.poll(context)) {
            return Poll::Ready(Happened::Inquiry(called));
        }
        let replied = self.search.poll(context);
        replied
            .map_or(Poll::Pending, |(index, called)| Poll::Ready(Happened::Source(index, called)))
    }

    fn channels(&self) -> impl Iterator<Item = &Channel> {
        self.legs.iter().rev().flatten().map(|leg| &leg.channel).chain(self.search.channels())
    }

    fn abandon_legs(&mut self) {
        self.delivered |= self.legs.iter().flatten().any(|leg| leg.channel.is_calling());
        self.legs = [None, None];
    }

    /// Starts whatever is due, or gives up. Returns when to look again.
    fn plan(&mut self) -> Result<Instant, Error> {
        let (now, manner, client) = (Instant::now(), self.question.manner(), self.group.client());
        let resting = self.group.knowledge().home_rests_until.is_some_and(|until| now < until);
        self.follow_chain(now);
        self.wait_for_flowing_page();
        let slow = now >= self.slow_at;
        let home_first = client.home().is_some()
            && !resting
            && (self.chain.is_none() || matches!(manner, Manner::Live | Manner::History));
        let options = client.options();
        let limit =
            if manner == Manner::Patient { FOREVER } else { options.time_limit.min(FOREVER) };
        let mut wake = self.began + limit;
        let mut scope = if home_first { Scope::Home } else { Scope::Everyone };
        if let Some(tenure) = self.chain.as_ref().map(|chain| chain.current().number) {
            let briefing = self.briefing == Briefing::UnderWay;
            let mut links = [client.home().cloned(), None];
            if slow || !home_first {
                links[DIRECT] = self.group.knowledge().directory.authority(client);
            }
            if home_first || links[DIRECT].is_some() {
                scope = if briefing { Scope::Home } else { Scope::Nobody };
                links[HOME].take_if(|_| !slow && !home_first);
            }
            links[HOME].take_if(|_| briefing);
            for (leg, link) in links.into_iter().enumerate() {
                let Some(link) = link else { continue };
                wake = self.plan_leg(leg, link, tenure, now)?.map_or(wake, |due| due.min(wake));
            }
        }
        if home_first && manner == Manner::Live && !slow {
            wake = self.plan_inquiry(now).map_or(wake, |due| due.min(wake));
        }
        let scope = if slow { Scope::Everyone } else { scope };
        wake = self.search.plan(self.group, scope, now).map_or(wake, |due| due.min(wake));

        let grace = if self.hopeless { Duration::ZERO } else { options.outage_limit.min(FOREVER) };
        let idle = !self.channels().any(Channel::is_calling);
        let outage_at = self.alive_at + grace;
        if now >= self.began + limit || idle && now >= outage_at {
            return Err(self.failure());
        }
        let moments = [(!slow).then_some(self.slow_at), idle.then_some(outage_at)];
        Ok(moments.into_iter().flatten().fold(wake, Instant::min))
    }

    fn plan_inquiry(&mut self, now: Instant) -> Option<Instant> {
        let home = self.legs[HOME].as_ref().filter(|_| self.inquiry.is_none())?;
        if now + INQUIRY_LEAD < self.slow_at {
            return Some(self.slow_at - INQUIRY_LEAD);
        }
        let inquiry = self.inquiry.insert(Channel::new(home.channel.link.clone(), now));
        inquiry.start(
            self.group,
            Lane::Live,
            Request::Crowded { group: self.group.id() }.to_bytes(),
        );
        None
    }

    fn inquiry_replied(&mut self, called: Called) {
        let is_crowded =
            matches!(first_frame(self.group, called), Err(Fault::Problem(Problem::Busy { .. })));
        if is_crowded && Instant::now() < self.slow_at {
            self.slow_at = self.slow_at.max(self.busy_until());
        }
    }

    /// Half of the time limit is kept for going direct.
    fn busy_until(&self) -> Instant {
        self.began + BUSY_SLOW.min(self.group.client().options().time_limit / 2)
    }

    /// A page that is coming over a slow link would only come later if it were asked for again.
    fn wait_for_flowing_page(&mut self) {
        if let (Manner::History, [Some(leg), None] | [None, Some(leg)]) =
            (self.question.manner(), &self.legs)
            && leg.channel.is_calling()
            && leg.channel.fault.is_none()
        {
            let awaited = leg.channel.link.awaits_page(self.began);
            self.slow_at = self.slow_at.max(awaited.min(self.began + FLOWING_SLOW));
        }
    }

    /// Starts afresh if the group has a new tenure. Returns whether it has.
    fn follow_chain(&mut self, now: Instant) -> bool {
        let chain = self.group.knowledge().directory.usable().cloned();
        let tenure =
            |chain: &Option<Arc<Chain>>| chain.as_ref().map(|chain| chain.current().number);
        if tenure(&chain) == tenure(&self.chain) {
            return false;
        }
        self.abandon_legs();
        self.inquiry = None;
        let home_silent = self.chain.is_none()
            && self.search.channels().any(|way| way.is_calling() && is_home(self.group, &way.link));
        self.slow_at = if home_silent && now >= self.slow_at { now } else { now + self.patience() };
        (self.chain, self.alive_at, self.briefing, self.hopeless) =
            (chain, now, Briefing::NotTried, false);
        true
    }

    fn patience(&self) -> Duration {
        match self.question.manner() {
            Manner::Live | Manner::Direct => LIVE_SLOW,
            Manner::History => HISTORY_SLOW,
            Manner::Patient => FOREVER,
        }
    }

    fn plan_leg(
        &mut self,
        index: usize,
        link: Arc<Link>,
        tenure: u32,
        now: Instant,
    ) -> Result<Option<Instant>, Error> {
        let fresh = || Leg { channel: Channel::new(link.clone(), now), sent: None };
        let leg = self.legs[index].get_or_insert_with(fresh);
        if leg.channel.is_calling() && !Arc::ptr_eq(&leg.channel.link, &link) {
            (*leg, self.delivered) = (fresh(), true);
        }
        if leg.channel.is_due(now) && !self.hopeless {
            let via = (index == HOME).then(|| link.server());
            let (body, sent) = self.question.request(self.group, tenure, via)?;
            let history = self.question.manner() == Manner::History;
            (leg.channel.link, leg.sent) = (link, Some(sent));
            leg.channel.start(self.group, if history { Lane::History } else { Lane::Live }, body);
            self.group.knowledge().counts.attempts += 1;
        }
        Ok(leg.channel.due.filter(|_| !self.hopeless))
    }

    fn source_replied(&mut self, index: usize, called: Called) {
        let channel = self.search.take(self.group, index, called, self.began.elapsed());
        if !is_home(self.group, &channel.link) {
            return;
        }
        let (fault, due) = (channel.fault.clone(), channel.due);
        if self.briefing == Briefing::UnderWay {
            self.briefing = Briefing::Done;
        }
        if let Some(fault) = fault
            && !self.wait_out(&fault, due)
        {
            self.slow_at = Instant::now();
            // A home that cannot find the group may still serve it once it is shown the way.
            if !fault.is_behind() {
                self.group.rest_home(&fault);
            }
        }
    }

    /// Whether `fault` is one that passes, so that no other way is called for yet.
    fn wait_out(&mut self, fault: &Fault, due: Option<Instant>) -> bool {
        let now = Instant::now();
        match fault {
            Fault::Problem(Problem::Busy { .. }) => {
                self.alive_at = due.unwrap_or(now);
                let put_off = (self.alive_at + LIVE_SLOW).min(self.busy_until());
                if now < self.slow_at {
                    self.slow_at = self.slow_at.max(put_off);
                }
            }
            _ if fault.is_passing() => self.alive_at = due.unwrap_or(now),
            _ => return false,
        }
        true
    }

    async fn leg_replied(
        &mut self,
        index: usize,
        called: Called,
    ) -> Result<Option<(Q::Answer, Connection)>, Error> {
        self.delivered |= !called.as_ref().is_err_and(CallError::is_unsent);
        let Some(leg) = &mut self.legs[index] else { return Ok(None) };
        let (link, sent) = (leg.channel.link.clone(), leg.sent.take());
        let reply = first_frame(self.group, called).and_then(|(frame, frames)| {
            if let Frame::Chain(part) = &frame {
                self.group.learn(part, &link)?;
                self.search.redirected(&link);
            }
            Ok((frame, frames))
        });
        // Whatever an ended tenure says is dropped, so that a client never goes back to it.
        let (false, Some(chain), Some(sent)) =
            (self.follow_chain(Instant::now()), self.chain.clone(), sent)
        else {
            return Ok(None);
        };
        let verifier = Verifier { chain: &chain, authors: &*self.group.client().options().authors };
        let checked = reply.map_err(Setback::Fault).and_then(|(frame, frames)| {
            Ok((self.question.check(self.group, verifier, sent, frame)?, frames))
        });
        match checked {
            Ok((answer, frames)) => {
                if let (DIRECT, Some(home)) = (index, &self.legs[HOME])
                    && let Some(Incident { server, fault }) = home.channel.incident()
                {
                    self.group.note_incident(server, &fault);
                    self.group.rest_home(&fault);
                }
                self.group.knowledge().outage.end();
                let (replica, via_home) = (link.replica(), index == HOME);
                return Ok(Some((answer, Connection { frames, link, replica, via_home })));
            }
            Err(Setback::Final(error)) => return Err(error),
            Err(Setback::Again) => self.legs[index] = None,
            Err(Setback::Fault(fault)) => self.leg_failed(index, fault),
            // A home can spoil a proof of descent, but not lower a signed head.
            Err(Setback::Disowned(Lie::Fork, _)) if index == HOME => {
                self.leg_failed(index, Lie::Fork.into());
            }
            Err(Setback::Disowned(lie, statements)) => self.confront(link, lie, statements).await,
        }
        Ok(None)
    }

    fn leg_failed(&mut self, index: usize, fault: Fault) {
        let Some(Leg { channel, .. }) = &mut self.legs[index] else { return };
        let (link, now) = (channel.link.clone(), Instant::now());
        let behind = fault.is_behind();
        if index == HOME && behind && self.briefing == Briefing::NotTried {
            (self.briefing, self.legs[HOME]) = (Briefing::UnderWay, None);
            return self.search.hasten(&link);
        }
        let first = channel.fault.as_ref() != Some(&fault);
        let lasted = self.group.knowledge().outage.failed(self.began);
        channel.failed(self.group, fault.clone(), lasted);
        let due = channel.due;
        if self.wait_out(&fault, due) {
            return;
        }
        self.slow_at = now;
        if index == HOME {
            return self.group.rest_home(&fault);
        }
        match fault {
            Fault::Call(_) => {
                self.group.knowledge().directory.authority_failed(self.group.client(), &link);
            }
            _ if behind => {
                link.avoid(link.replica());
                if first {
                    tokio::spawn(self.group.clone().witness(link, None));
                }
            }
            _ => self.hopeless = true,
        }
    }

    /// Shows the authority its own signatures, so that one restored from a backup stops.
    async fn confront(&mut self, way: Arc<Link>, lie: Lie, signed: Vec<Arc<Signed<Statement>>>) {
        let link = self.group.knowledge().directory.authority(self.group.client()).unwrap_or(way);
        let witness = |statement: Arc<Signed<Statement>>| {
            self.group.clone().witness(link.clone(), Some(Arc::unwrap_or_clone(statement)))
        };
        futures::future::join_all(signed.into_iter().map(witness)).await;
        self.abandon_legs();
        self.legs[DIRECT] = Some(Leg { channel: Channel::new(link, Instant::now()), sent: None });
        self.leg_failed(DIRECT, lie.into());
    }

    fn failure(&self) -> Error {
        let mut tried: Vec<Incident> = Vec::new();
        for incident in self.channels().filter_map(Channel::incident) {
            if !tried.contains(&incident) {
                tried.push(incident);
            }
        }
        // Once the chain is known, a hint's lie is not what stands in the way.
        let legs = self.legs.iter().rev().flatten().filter_map(|leg| leg.channel.incident());
        match self.chain.is_some().then(|| Error::summing_up(legs.collect())) {
            None => Error::summing_up(tried),
            Some(Error::Unreachable { .. }) => Error::Unreachable { tried },
            Some(error) => error,
        }
    }
}
