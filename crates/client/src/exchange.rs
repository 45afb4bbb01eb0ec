//! Getting one verified answer from a group's authority, by the ways that the router names.

use std::sync::Arc;

use futures::future::join_all;
use guildhall_link::Link;
use guildhall_protocol::verify::Lie;
use tokio::time::Instant;

use crate::attempt::Attempt;
use crate::connection::Connection;
use crate::error::{Error, Fault, Incident};
use crate::group::{Group, Reports};
use crate::question::{Question, Routing, Setback};
use crate::router::{Decision, Event, Failure, Kind, Way};

pub(crate) struct Exchange<'a> {
    group: &'a Group,
    /// What its own calls have met.
    reports: Reports,
    pub may_have_arrived: bool,
}

impl Group {
    pub(crate) async fn exchange<Q: Question>(&self, question: &mut Q) -> Result<Q::Answer, Error> {
        Ok(Exchange::new(self).run(question).await?.0)
    }
}

impl<'a> Exchange<'a> {
    pub fn new(group: &'a Group) -> Self {
        Self { group, reports: Reports::default(), may_have_arrived: false }
    }

    pub async fn run<Q: Question>(
        &mut self,
        question: &mut Q,
    ) -> Result<(Q::Answer, Connection), Error> {
        match self.obey(question).await {
            Ok(answered) => Ok(answered),
            // Boxed, because few requests get this far.
            Err(error) => Err(Box::pin(self.group.blame(error)).await),
        }
    }

    async fn obey<Q: Question>(
        &mut self,
        question: &mut Q,
    ) -> Result<(Q::Answer, Connection), Error> {
        let (group, limit) = (self.group, Some(self.group.client().options().time_limit));
        let (kind, limit) = match question.routing() {
            Routing::Live | Routing::History => (Kind::Plain, limit),
            Routing::Reopen => (Kind::Reopen, limit),
            Routing::Direct => (Kind::Direct, limit),
            // An order takes as long as its copy does.
            Routing::Patient => (Kind::Direct, None),
        };
        let deadline = limit.and_then(|limit| Instant::now().checked_add(limit));
        group.run_errands();
        let is_located = group.announce_change();
        let mut ticket =
            group.client().dispatcher().begin(group.route(), (kind, limit), is_located);
        let (request, mut decided) = (ticket.request, None);
        loop {
            let way = match decided.take() {
                Some(Decision::Send { way, .. }) => way,
                Some(Decision::Fail { .. }) => return Err(self.failure()),
                _ => {
                    decided = Some(ticket.next().await);
                    continue;
                }
            };
            let attempt = Attempt::new(group, way, Some(request));
            let outcome = tokio::select! {
                biased;
                decision = ticket.next() => Err(decision),
                outcome = attempt.run(question, deadline) => Ok(outcome),
            };
            let signs = attempt.signs.into_inner();
            self.may_have_arrived |= signs.may_have_arrived;
            let failure = match (outcome, signs.link) {
                (Ok(Ok((answer, link, reply))), _) => {
                    group.knowledge().reports = Reports::default();
                    ticket.tell(Event::Answered { request, way });
                    return Ok((answer, Connection::new(reply, link, way, ticket)));
                }
                (Ok(Err(Setback::Final(error))), _) => return Err(error),
                (Ok(Err(setback)), Some(link)) => self.set_back(way, &link, setback).await,
                (Ok(Err(_)), None) => Failure::Behind,
                (Err(decision), link) => {
                    let is_last = matches!(decision, Decision::Fail { .. });
                    match (link, signs.fault) {
                        (Some(link), Some(fault)) => self.note(way, &link, fault),
                        (Some(link), None) if is_last && self.reports.of(way).is_none() => {
                            self.note(way, &link, Fault::Silent)
                        }
                        _ => {}
                    }
                    decided = Some(decision);
                    continue;
                }
            };
            ticket.tell(Event::Failed { request, way, failure });
        }
    }

    async fn set_back(&mut self, way: Way, link: &Arc<Link>, setback: Setback) -> Failure {
        let fault = match setback {
            Setback::Fault(fault) => fault,
            // A home can spoil a proof of descent, but not lower a signed head.
            Setback::Disowned(Lie::Fork, _) if way == Way::Home => Lie::Fork.into(),
            // The authority is shown its own signatures, so that one restored from a backup stops.
            Setback::Disowned(lie, statements) => {
                let link = self.group.location().map_or_else(|| link.clone(), |(_, link)| link);
                let shown = statements.into_iter().map(|it| Some(Arc::unwrap_or_clone(it)));
                join_all(shown.map(|it| self.group.clone().witness(link.clone(), it))).await;
                self.note(Way::Direct, &link, lie.into());
                return Failure::Disowned;
            }
            Setback::Again | Setback::Final(_) => unreachable!("neither is a fault of a way"),
        };
        if way == Way::Direct {
            let is_new = self.reports.of(way).as_ref().is_none_or(|last| last.fault != fault);
            self.group.direct_call_failed(link, &fault, is_new);
        }
        let failure = fault.failure();
        self.note(way, link, fault);
        failure
    }

    fn note(&mut self, way: Way, link: &Link, fault: Fault) {
        self.group.note_incident(link.server(), &fault);
        *self.reports.of(way) = Some(Incident { server: link.server(), fault });
    }

    /// The most telling account of what this request and the group's errands have met.
    fn failure(&mut self) -> Error {
        let mut errands = self.group.knowledge().reports.clone();
        let authority = self.group.chain().map(|chain| chain.current().server);
        let mut of = |way| self.reports.of(way).take().or(errands.of(way).take());
        let direct = of(Way::Direct).filter(|it| Some(it.server) == authority);
        let ways = Vec::from_iter(direct.into_iter().chain(of(Way::Home)));
        let mut tried = Vec::new();
        for incident in ways.iter().chain(&errands.sources) {
            if !tried.contains(incident) {
                tried.push(incident.clone());
            }
        }
        // Once the chain is known, a hint's lie is not what stands in the way.
        match authority.map(|_| Error::summing_up(ways)) {
            None => Error::summing_up(tried),
            Some(Error::Unreachable { .. }) => Error::Unreachable { tried },
            Some(error) => error,
        }
    }
}
