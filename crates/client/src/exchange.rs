//! Getting one verified answer from a group's authority, wherever it is now.
//!
//! A request goes through the user's home, which holds it through outages and carries it across
//! handoffs. It also goes direct, after a random wait, if the home is silent, refuses it or lies,
//! or gives no whole answer in most of the time limit. Going direct means asking every source
//! for the chain, and calling its last tenure's server.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use guildhall_host::{Lane, Route};
use guildhall_link::Pulse;
use guildhall_protocol::limits::STATUS_PERIOD;
use guildhall_protocol::verify::{Lie, Verifier};
use guildhall_protocol::{Frame, Problem, Signed, Statement};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::progress::{Progress, Way};
use crate::question::{Connection, Question, Routing, Setback};
use crate::search::{Search, first_frame};
use crate::{CallError, Error, Fault, Group, Link};

/// Users whose home has died go direct at random moments within this long.
const SPREAD: Duration = Duration::from_millis(500);
/// A longer time limit does not make a user wait for one server any longer.
const HELD_MAX: Duration = Duration::from_secs(60);
/// Stands for "no limit".
const FOREVER: Duration = Duration::from_secs(365 * 24 * 3600);

type Answered<Q> = (<Q as Question>::Answer, Connection);

/// Why a way is no longer relied on alone.
enum Failing {
    /// Waiting will not mend it.
    Fault(Fault),
    /// It has given no sign of life for longer than a failover takes.
    Silent,
    /// It has had most of the time limit.
    Held,
}

pub(crate) struct Exchange<'a, Q: Question> {
    group: &'a Group,
    question: Mutex<&'a mut Q>,
    routing: Routing,
    limit: Duration,
    /// From then on every way is tried, whatever signs of life one gives, since a liar can give any.
    /// An outage that is shorter costs the other servers no connection.
    held_until: Instant,
    pub progress: Progress,
}

impl Group {
    pub(crate) async fn exchange<Q: Question>(&self, question: &mut Q) -> Result<Q::Answer, Error> {
        Ok(Exchange::new(self, question).run().await?.0)
    }
}

impl<'a, Q: Question> Exchange<'a, Q> {
    pub fn new(group: &'a Group, question: &'a mut Q) -> Self {
        let (routing, limit) = (question.routing(), group.client().options().time_limit);
        let limit = if routing == Routing::Patient { FOREVER } else { limit.min(FOREVER) };
        // An order takes as long as its copy does, which no other way would shorten.
        let share = if routing == Routing::Patient { FOREVER } else { limit.min(HELD_MAX) };
        let held_until = Instant::now() + share * 3 / 5 + group.client().jitter(share / 4);
        Self {
            group,
            question: Mutex::new(question),
            held_until,
            routing,
            limit,
            progress: Progress::default(),
        }
    }

    pub async fn run(&self) -> Result<Answered<Q>, Error> {
        let client = self.group.client();
        let home_first = client.home().is_some()
            && !self.group.is_home_resting()
            && matches!(self.routing, Routing::Live | Routing::History);
        let (search, pulses) = (Search::default(), [Pulse::default(), Pulse::default()]);
        let by_home = async {
            let Some(home) = client.home() else { return pending().await };
            if !home_first {
                self.until_failing(Way::Direct, &pulses[1]).await;
                self.group.until(|known| known.directory.usable().is_some()).await;
            }
            self.by_home(home, &pulses[0]).await
        };
        let direct = async {
            if home_first {
                self.until_around_home(&pulses[0]).await;
            }
            let sources = async {
                if self.way_direct().is_some() {
                    self.until_failing(Way::Direct, &pulses[1]).await;
                }
                search.run(self.group, &self.progress, !home_first).await
            };
            // Boxed, because few requests get this far.
            Box::pin(async {
                tokio::select! {
                    biased;
                    answer = self.direct(&pulses[1]) => answer,
                    never = sources => match never {},
                }
            })
            .await
        };
        let ways = async {
            tokio::select! {
                biased;
                answer = by_home => Some(answer),
                answer = direct => Some(answer),
                () = self.progress.until_hopeless(client.options().outage_limit.min(FOREVER)) => None,
            }
        };
        let answer = timeout(self.limit, ways).await.ok().flatten();
        let Some(answer) = answer else {
            let failure = self.progress.failure(self.group.chain().is_some());
            return Err(self.group.blame(failure).await);
        };
        let answer = match answer {
            Ok(answer) => answer,
            Err(error) => return Err(self.group.blame(error).await),
        };
        self.group.knowledge().failures = 0;
        if let (false, Some(incident)) = (answer.1.via_home, self.progress.incident(Way::Home)) {
            self.group.note_incident(incident.server, &incident.fault);
            self.group.rest_home(&incident.fault);
        }
        search.correct(self.group);
        Ok(answer)
    }

    fn lane(&self) -> Lane {
        if self.routing == Routing::History { Lane::History } else { Lane::Live }
    }

    /// Returns when it is time to try other ways beside `way`.
    async fn until_failing(&self, way: Way, pulse: &Pulse) -> Failing {
        let silence = async {
            let mut heard = Instant::now();
            loop {
                let link = match way {
                    Way::Home => self.group.client().home().cloned(),
                    _ => self.way_direct().map(|(_, link)| link),
                };
                let link = link.map(|link| link.silence_limit(self.lane(), STATUS_PERIOD));
                let due = heard + link.unwrap_or(STATUS_PERIOD) + STATUS_PERIOD / 2;
                sleep_until(due).await;
                match pulse.last().max(self.progress.busy_until(way)).filter(|at| *at > heard) {
                    Some(at) => heard = at,
                    None => return,
                }
            }
        };
        tokio::select! {
            biased;
            fault = self.progress.until_failed(way) => Failing::Fault(fault),
            () = silence => Failing::Silent,
            () = sleep_until(self.held_until) => Failing::Held,
        }
    }

    async fn until_around_home(&self, pulse: &Pulse) {
        if let Failing::Silent | Failing::Fault(Fault::Call(_)) =
            self.until_failing(Way::Home, pulse).await
        {
            let wait = self.group.client().jitter(SPREAD.min(self.limit / 8));
            self.progress.alive_until(Instant::now() + wait);
            sleep(wait).await;
        }
    }

    async fn by_home(&self, home: &Arc<Link>, pulse: &Pulse) -> Result<Answered<Q>, Error> {
        loop {
            let fault = match self.ask(Way::Home, home, pulse).await {
                Ok(answer) => return Ok(answer),
                Err(Setback::Final(error)) => return Err(error),
                Err(Setback::Again) => continue,
                Err(Setback::Fault(fault)) => fault,
                // A home can spoil a proof of descent, but not lower a signed head.
                Err(Setback::Disowned(Lie::Fork, _)) => Lie::Fork.into(),
                Err(Setback::Disowned(lie, statements)) => {
                    self.confront(home, lie, statements).await;
                    return pending().await;
                }
            };
            // A home that cannot find the group may still serve it once the user has.
            if !fault.is_passing() && !fault.is_behind() {
                self.group.rest_home(&fault);
            }
            self.progress.pause(self.group, (Way::Home, home), fault).await;
        }
    }

    /// The last tenure, and a way to its server.
    fn way_direct(&self) -> Option<(u32, Arc<Link>)> {
        let directory = &mut self.group.knowledge().directory;
        Some((directory.usable()?.current().number, directory.authority(self.group.client())?))
    }

    async fn direct(&self, pulse: &Pulse) -> Result<Answered<Q>, Error> {
        let mut changes = self.group.changes();
        loop {
            let way = self.way_direct();
            let moved = async {
                let is_same = |now: Option<(u32, Arc<Link>)>| match (&way, now) {
                    (Some(old), Some(now)) => old.0 == now.0 && Arc::ptr_eq(&old.1, &now.1),
                    (old, now) => old.is_none() && now.is_none(),
                };
                while changes.changed().await.is_ok() && is_same(self.way_direct()) {}
            };
            let Some((_, link)) = &way else {
                moved.await;
                continue;
            };
            tokio::select! {
                biased;
                answer = self.try_direct(link, pulse) => if let Some(answer) = answer? {
                    return Ok(answer);
                },
                () = moved => self.progress.moved(),
            }
        }
    }

    /// `None` once it is time to try again.
    async fn try_direct(
        &self,
        link: &Arc<Link>,
        pulse: &Pulse,
    ) -> Result<Option<Answered<Q>>, Error> {
        if self.progress.is_refused_by(link.server()) {
            return pending().await;
        }
        let fault = match self.ask(Way::Direct, link, pulse).await {
            Ok(answer) => return Ok(Some(answer)),
            Err(Setback::Final(error)) => return Err(error),
            Err(Setback::Again) => return Ok(None),
            Err(Setback::Fault(fault)) => fault,
            Err(Setback::Disowned(lie, statements)) => {
                self.confront(link, lie, statements).await;
                return Ok(None);
            }
        };
        if fault.is_behind() {
            link.avoid(link.replica());
            if self.progress.incident(Way::Direct).is_none_or(|last| last.fault != fault) {
                tokio::spawn(self.group.clone().witness(link.clone(), None));
            }
        } else if !fault.is_passing() && matches!(fault, Fault::Call(_)) {
            self.group.knowledge().directory.authority_failed(self.group.client(), link);
        }
        self.progress.pause(self.group, (Way::Direct, link), fault).await;
        Ok(None)
    }

    /// One request, and the check of its answer.
    async fn ask(&self, way: Way, link: &Arc<Link>, pulse: &Pulse) -> Result<Answered<Q>, Setback> {
        let (group, via_home) = (self.group, way == Way::Home);
        let tenure = || group.knowledge().directory.tenure();
        let (asked, via) = (tenure(), via_home.then(|| link.server()));
        let (body, sent) = self.question.lock().request(group, asked, via)?;
        group.count_attempt();
        let calling = self.progress.calling(way, link);
        let called = link.call_with(pulse, Route::Client, self.lane(), body).await;
        let was_sent = !called.as_ref().is_err_and(CallError::is_unsent);
        let answer = async {
            let (mut frame, mut frames) = first_frame(group, called)?;
            loop {
                match &frame {
                    Frame::Chain(part) => drop(group.learn(part, link)?),
                    Frame::Status(_) => pulse.beat(),
                    _ => return Ok((frame, frames)),
                }
                // A home sends what the user lacks of the chain before it waits for the answer.
                let next = if via_home { frames.next_prefixed().await.transpose() } else { None };
                let Some(next) = next else { return Ok((frame, frames)) };
                let next = next.map(|next| (next, frames)).map_err(CallError::from);
                (frame, frames) = first_frame(group, next)?;
            }
        };
        let answer: Result<_, Fault> = answer.await;
        calling.end(was_sent);
        let (frame, frames) = answer?;
        // Whatever an ended tenure says is dropped, so that a client never goes back to it.
        if tenure() > asked && frame.statement().is_none_or(|it| it.value.tenure < tenure()) {
            return Err(Setback::Again);
        }
        let chain = group.knowledge().directory.usable().cloned().ok_or(Fault::Behind)?;
        let verifier = Verifier { chain: &chain, authors: &*group.client().options().authors };
        let answer = self.question.lock().check(group, verifier, sent, frame)?;
        let (link, replica, pulse) = (link.clone(), link.replica(), pulse.clone());
        Ok((answer, Connection { frames, pulse, link, replica, via_home }))
    }

    /// Shows the authority its own signatures, so that one restored from a backup stops.
    async fn confront(&self, way: &Arc<Link>, lie: Lie, signed: Vec<Arc<Signed<Statement>>>) {
        let link = self.way_direct().map_or_else(|| way.clone(), |(_, link)| link);
        let witness = |statement: Arc<Signed<Statement>>| {
            self.group.clone().witness(link.clone(), Some(Arc::unwrap_or_clone(statement)))
        };
        let calling = self.progress.calling(Way::Direct, &link);
        futures::future::join_all(signed.into_iter().map(witness)).await;
        calling.end(false);
        self.progress.note(self.group, (Way::Direct, &link), lie.into());
        self.progress.note_failed(Way::Home, Problem::Stopped.into());
    }
}
