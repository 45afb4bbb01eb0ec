//! Getting one verified answer from a group's authority, by the ways that the router names.

use std::sync::Arc;

use futures::future::{Fuse, FusedFuture, join_all};
use futures::{FutureExt, select_biased};
use guildhall_protocol::Problem;
use guildhall_protocol::verify::Lie;
use parking_lot::Mutex;

use crate::attempt::Attempt;
use crate::connection::Connection;
use crate::dispatcher::millis;
use crate::error::{Error, Fault, Incident};
use crate::group::{Group, Reports};
use crate::question::{Question, Routing, Setback};
use crate::router::{Decision, Failure, Kind, News, Way};

pub(crate) struct Exchange<'a> {
    group: &'a Group,
    home: Attempt<'a>,
    direct: Attempt<'a>,
}

impl Group {
    pub(crate) async fn exchange<Q: Question>(&self, question: &mut Q) -> Result<Q::Answer, Error> {
        Ok(Exchange::new(self).run(question).await?.0)
    }
}

impl<'a> Exchange<'a> {
    pub fn new(group: &'a Group) -> Self {
        let request = Some(group.client().dispatcher().new_id());
        let [home, direct] = [Way::Home, Way::Direct].map(|way| Attempt::new(group, way, request));
        Self { group, home, direct }
    }

    pub fn may_have_arrived(&self) -> bool {
        self.home.signs.lock().may_have_arrived || self.direct.signs.lock().may_have_arrived
    }

    /// Whether the authority itself has answered the only copy of the request.
    pub fn was_sole(&self) -> bool {
        !self.home.signs.lock().may_have_arrived && self.direct.signs.lock().is_sole
    }

    pub fn bytes_heard(&self) -> u64 {
        self.home.signs.lock().bytes_heard + self.direct.signs.lock().bytes_heard
    }

    pub async fn run<Q: Question>(
        &self,
        question: &mut Q,
    ) -> Result<(Q::Answer, Connection), Error> {
        match self.obey(question).await {
            Ok(answered) => Ok(answered),
            // Boxed, because few requests get this far.
            Err(error) => Err(Box::pin(self.group.blame(error)).await),
        }
    }

    async fn obey<Q: Question>(&self, question: &mut Q) -> Result<(Q::Answer, Connection), Error> {
        let (group, limit) = (self.group, Some(self.group.client().options().time_limit));
        let routing = question.routing();
        let (kind, limit) = match routing {
            Routing::Live | Routing::Routine | Routing::History => (Kind::Plain, limit),
            Routing::Check { looks_live: true, .. } => (Kind::Early, limit),
            Routing::Test | Routing::Check { .. } => (Kind::Upkeep, limit),
            // A probe cannot tell a home that holds a page from one that waits its turn at a busy
            // authority, and a crowd that goes direct fetches what its homes would share.
            Routing::Gap => (Kind::Gap, limit.map(|limit| limit.saturating_add(limit / 2))),
            Routing::Reopen => (Kind::Reopen, limit),
            Routing::Direct | Routing::Order => (Kind::Direct, limit),
            // An order takes as long as its copy does.
            Routing::Patient => (Kind::Direct, None),
        };
        let request = self.home.request.expect("it is no errand");
        group.run_errands();
        group.announce_change();
        let dispatcher = group.client().dispatcher();
        let mut ticket = dispatcher.begin(group.route(), request, kind, limit.map(millis));
        let (question, mut last) = (Mutex::new(question), &self.home);
        let deadline = || dispatcher.deadline(group.route(), request);
        let call = |attempt| Box::pin(Attempt::run(attempt, &question, &deadline)).fuse();
        let (mut home, mut direct) = (Fuse::terminated(), Fuse::terminated());
        loop {
            let (attempt, outcome) = select_biased! {
                decision = ticket.next().fuse() => {
                    self.home.note_doubt();
                    self.direct.note_doubt();
                    match decision {
                        Decision::Send { way: Way::Home, .. } => {
                            if !home.is_terminated() && question.lock().has_tail() {
                                group.client().home().inspect(|link| link.close(None));
                            }
                            (home, direct, last) = (call(&self.home), Fuse::terminated(), &self.home)
                        }
                        Decision::Send { .. } => (direct, last) = (call(&self.direct), &self.direct),
                        Decision::Recall { .. } => (home, direct) = (Fuse::terminated(), Fuse::terminated()),
                        _ => return Err(self.failure(last, routing)),
                    }
                    continue;
                }
                outcome = home => (&self.home, outcome),
                outcome = direct => (&self.direct, outcome),
            };
            let way = attempt.way;
            match outcome {
                Ok((answer, link, reply)) => {
                    group.finder().reports = Reports::default();
                    ticket.tell(way, News::Answered);
                    return Ok((answer, Connection::new(reply, link, way, ticket)));
                }
                Err(Setback::Final(error)) => return Err(error),
                Err(other) => {
                    let failure = match self.set_back(attempt, other).await {
                        // A busy authority can make a home say so too.
                        Failure::Unavailable if routing == Routing::Gap => Failure::Busy(0),
                        failure => failure,
                    };
                    ticket.tell(way, News::Failed(failure));
                }
            }
        }
    }

    async fn set_back(&self, attempt: &Attempt<'_>, setback: Setback) -> Failure {
        let signs = attempt.signs.lock().clone();
        let Some(link) = signs.link else { return Failure::Behind };
        let fault = match setback {
            Setback::Fault(fault) => fault,
            // A home can spoil a proof of descent, but not lower a signed head.
            Setback::Disowned(Lie::Fork, _) if attempt.way == Way::Home => Lie::Fork.into(),
            // The authority is shown its own signatures, so that one restored from a backup stops.
            Setback::Disowned(lie, statements) => {
                let link = self.group.location().map_or(link, |(_, link)| link);
                let shown = statements.into_iter().map(|it| Some(Arc::unwrap_or_clone(it)));
                join_all(shown.map(|it| self.group.clone().witness(link.clone(), it))).await;
                self.direct.note(&link, lie.into());
                return Failure::Disowned;
            }
            Setback::Again | Setback::Final(_) => unreachable!("neither is a fault of a way"),
        };
        if attempt.way == Way::Direct {
            let is_new = signs.failure.is_none_or(|last| last.fault != fault);
            self.group.direct_call_failed(&link, &fault, is_new);
        }
        let failure = fault.failure();
        if matches!(failure, Failure::Unavailable | Failure::CutOff) {
            self.group.carry_if_unserved();
        }
        // A later request may have to wait for that, and fail without a call of its own.
        if failure == Failure::Crowded {
            let incident = Incident { server: link.server(), fault: fault.clone() };
            *self.group.finder().reports.of(attempt.way) = Some(incident);
        }
        attempt.note(&link, fault);
        if failure == Failure::CutOff && signs.is_congested { Failure::Congested } else { failure }
    }

    /// The most telling account of what this request and the group's errands have met. The `last`
    /// way that was tried has at least failed to answer.
    fn failure(&self, last: &Attempt, routing: Routing) -> Error {
        let signs = last.signs.lock().clone();
        signs.link.filter(|_| signs.failure.is_none()).inspect(|it| last.note(it, Fault::Silent));
        let mut errands = self.group.finder().reports.clone();
        let authority = self.group.chain().map(|chain| chain.current().server);
        let mut of = |it: &Attempt| it.signs.lock().failure.take().or(errands.of(it.way).take());
        let direct = of(&self.direct).filter(|it| Some(it.server) == authority);
        let mut ways = Vec::from_iter(direct.into_iter().chain(of(&self.home)));
        let mut tried = Vec::<Incident>::new();
        for incident in ways.iter().chain(&errands.sources) {
            if !tried.contains(incident) {
                tried.push(incident.clone());
            }
        }
        // A search that has met nothing yet is waiting for its first source.
        if tried.is_empty() {
            let first = self.group.sources().first().map(|link| link.server());
            tried.extend(first.map(|server| Incident { server, fault: Fault::Silent }));
        }
        // A home's no stands only if the authority was not tried itself. Nor does its lie end a
        // session, which goes around it as soon as the authority is back.
        let is_beside_the_point = |it: &Incident| {
            Some(it.server) != authority
                && match it.fault {
                    Fault::Problem(Problem::Busy { .. }) => false,
                    Fault::Problem(_) | Fault::Incompatible(_) => true,
                    Fault::Lied(_) => routing == Routing::Reopen,
                    _ => false,
                }
        };
        if ways.iter().any(|it| Some(it.server) == authority) {
            ways.retain(|it| !is_beside_the_point(it));
        }
        // Once the chain is known, a hint's lie is not what stands in the way.
        let mut telling = if authority.is_some() { ways } else { tried.clone() };
        // Nobody else can say for the authority that it is full or stopped, what its operator allows,
        // or that this program is too old.
        telling.retain(|it| {
            Some(it.server) == authority
                || !matches!(
                    it.fault,
                    Fault::LaterFrame
                        | Fault::Problem(
                            Problem::Full
                                | Problem::Stopped
                                | Problem::Blocked(_)
                                | Problem::OverQuota(_)
                        )
                )
        });
        match Error::summing_up(telling) {
            Error::Unreachable { .. } => Error::Unreachable { tried },
            error => error,
        }
    }
}
