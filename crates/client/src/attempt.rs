//! A question's calls on one way, and the check of their answers.

use std::sync::Arc;

use bytes::Bytes;
use guildhall_host::{Lane, Route};
use guildhall_link::{CallError, Hedge, Link, Observer, Reply, decode_frame};
use guildhall_protocol::limits::HANDED_RECORDS_MAX;
use guildhall_protocol::verify::{Lie, Verifier};
use guildhall_protocol::{Frame, Refusal, Request, Staples, Status, Wanted, decode_with_additions};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::error::{Fault, Incident};
use crate::group::Group;
use crate::question::{Question, Routing, Setback};
use crate::router::{Event, Id, News, Way};

/// When the question is given up. The bytes of a long reply put that off, so it is asked each time.
type Deadline<'a> = &'a (dyn Fn() -> Option<Instant> + Sync);

pub(crate) struct Attempt<'a> {
    group: &'a Group,
    pub way: Way,
    /// `None` for an errand.
    pub request: Option<Id>,
    pub signs: Mutex<Signs>,
    cut_off: Notify,
}

/// What is known of the calls so far.
#[derive(Clone, Default)]
pub(crate) struct Signs {
    pub link: Option<Arc<Link>>,
    /// `None` for an errand.
    routing: Option<Routing>,
    pub may_have_arrived: bool,
    /// Whether just one copy was sent, which has been answered.
    pub is_sole: bool,
    pub has_spoken: bool,
    /// The home last sent the request on for a full link, and not for being cut off.
    pub is_congested: bool,
    /// Of long replies.
    pub bytes_heard: u64,
    /// What is amiss with the call under way, if anything.
    pub doubt: Option<Fault>,
    /// Why the last call failed.
    pub failure: Option<Incident>,
}

impl<'a> Attempt<'a> {
    pub fn new(group: &'a Group, way: Way, request: Option<Id>) -> Self {
        Self { group, way, request, signs: Mutex::default(), cut_off: Notify::new() }
    }

    pub fn note(&self, link: &Link, fault: Fault) {
        self.group.note_incident(link.server(), &fault);
        let signs = &mut *self.signs.lock();
        (signs.doubt, signs.failure) = (None, Some(Incident { server: link.server(), fault }));
    }

    /// Notes what is amiss with a call that is given up.
    pub fn note_doubt(&self) {
        let Signs { link, doubt, .. } = self.signs.lock().clone();
        link.zip(doubt).into_iter().for_each(|(link, fault)| self.note(&link, fault));
    }

    /// Follows the authority's corrections and redirects, but tries nothing twice.
    pub async fn run<Q: Question>(
        &self,
        question: &Mutex<&mut Q>,
        deadline: Deadline<'_>,
    ) -> Result<(Q::Answer, Arc<Link>, Reply), Setback> {
        loop {
            match self.ask(question, deadline).await {
                Err(Setback::Again) => {}
                outcome => return outcome,
            }
        }
    }

    async fn ask<Q: Question>(
        &self,
        question: &Mutex<&mut Q>,
        deadline: Deadline<'_>,
    ) -> Result<(Q::Answer, Arc<Link>, Reply), Setback> {
        let (group, client) = (self.group, self.group.client());
        let (asked, link) = match (self.way, client.home()) {
            (Way::Home, Some(home)) => (group.finder().directory.tenure(), home.clone()),
            _ => {
                let (tenure, link) = group.location().ok_or(Fault::Behind)?;
                client.dispatcher().go_direct(group.route(), &link);
                (tenure.number, link)
            }
        };
        let is_direct = self.way == Way::Direct;
        let record = || group.finder().directory.record_of(asked);
        let (bound_to, breaks) = (record(), group.reader().breaks);
        let (request, sent) =
            question.lock().request(group, asked, (!is_direct).then(|| link.server()))?;
        // A request that is signed for one tenure must not go to the server of its rival.
        if is_direct && group.location().is_none_or(|now| !Arc::ptr_eq(&now.1, &link)) {
            return Err(Setback::Again);
        }
        let routing = question.lock().routing();
        let wanted = self.request.map(|_| group.wanted(self.way, routing)).unwrap_or_default();
        let body = self.encode(request, wanted, deadline())?;
        let is_history = matches!(routing, Routing::History | Routing::Gap);
        let lane = if is_history { Lane::History } else { Lane::Live };
        let hedge = match self.request {
            None => Hedge::Never,
            Some(_) if is_direct && client.home().is_some() => Hedge::Silent,
            // All the readers of a dead home make this one.
            Some(_) if routing == Routing::Test => Hedge::Silent,
            Some(_) => Hedge::Late,
        };
        group.count_attempt();
        self.signs.lock().routing = self.request.map(|_| routing);
        self.ask_sources();
        let had_arrived = {
            let mut signs = self.signs.lock();
            (signs.link, signs.doubt, signs.is_sole) = (Some(link.clone()), None, false);
            std::mem::replace(&mut signs.may_have_arrived, true)
        };
        let called = tokio::select! {
            biased;
            () = self.cut_off.notified() => return Err(Fault::CutOff.into()),
            called = link.call_with((Route::Client, lane, body), hedge, self) => called,
        };
        self.signs.lock().may_have_arrived =
            had_arrived || !called.as_ref().is_err_and(CallError::is_unsent);
        let (bytes, reply) = called.map_err(Fault::from)?;
        self.signs.lock().is_sole = !had_arrived && reply.is_sole;
        link.close(Some(reply.replica));
        let (frame, staples) = group.decode_stapled(&bytes)?;
        if let Frame::Chain(part) = &frame {
            group.learn(part, &link)?;
        }
        // A redirect is no answer, and shows a later tenure by itself.
        if self.request.is_some() && frame.statement().is_some() {
            group.take_staples(&link, self.way, routing, staples);
            group.corroborate(self.way, routing, deadline()).await;
        }
        if is_direct && self.request.is_some() {
            client.dispatcher().until_home_is_heard(group.route()).await;
        }
        // Whatever an ended tenure says is dropped, so that a client never goes back to it.
        let tenure = group.finder().directory.tenure();
        if tenure > asked && frame.statement().is_none_or(|it| it.value.tenure < tenure)
            || bound_to.is_some() && bound_to != record()
            || breaks != group.reader().breaks
        {
            if question.lock().has_tail() && matches!(frame, Frame::Snapshot { .. }) {
                link.close_only(reply.replica);
            }
            return Err(Setback::Again);
        }
        let chain = group.finder().directory.usable().cloned().ok_or(Fault::Behind)?;
        let verifier = Verifier { chain: &chain, authors: &*client.options().authors };
        let answer = question.lock().check(group, verifier, sent, frame)?;
        if !is_direct {
            group.finder().known_to_home = Some(chain.current().record);
        }
        Ok((answer, link, reply))
    }

    /// A client that takes no vouches need not wait for the answer to know whom it must ask.
    fn ask_sources(&self) {
        let routing = self.signs.lock().routing;
        if let Some(routing) = routing.filter(|_| !self.group.client().options().vouches) {
            self.group.ask_sources(self.way, routing);
        }
    }

    /// Nothing excuses a spot check, which is how a home that holds commits back is found out.
    fn is_excused_by(&self, word: guildhall_protocol::Overload) -> bool {
        let (group, routing) = (self.group, self.signs.lock().routing);
        let authors = &*group.client().options().authors;
        let holds = |chain| Verifier { chain, authors }.is_overloaded(word, group.guess_time());
        routing.is_some_and(|it| !matches!(it, Routing::Check { .. }))
            && group.chain().as_deref().is_some_and(holds)
    }

    fn tell(&self, news: News) {
        let Some(request) = self.request else { return };
        self.group.tell_router(Event::Call { request, way: self.way, news });
    }

    /// Tells a home how long the user will wait, and hands it the chain if it may lack that.
    fn encode(
        &self,
        mut request: Request,
        mut wanted: Wanted,
        deadline: Option<Instant>,
    ) -> Result<Bytes, Setback> {
        if let Request::ViaHome { time_left_ms, chain: handed, .. } = &mut request {
            let left = deadline.map(|at| at.saturating_duration_since(Instant::now()).as_millis());
            *time_left_ms = left.and_then(|left| left.try_into().ok()).unwrap_or(u32::MAX);
            let finder = self.group.finder();
            let chain = finder.directory.usable().filter(|chain| {
                chain.records().len() <= HANDED_RECORDS_MAX
                    && finder.known_to_home != Some(chain.current().record)
            });
            *handed = chain.map(|chain| chain.part(0, finder.directory.card.clone()));
        }
        loop {
            let body = wanted.added_to(request.to_bytes());
            match &mut request {
                _ if body.len() <= Route::Client.request_bytes_max() => return Ok(body),
                Request::ViaHome { chain: chain @ Some(_), .. } => *chain = None,
                _ if wanted != Wanted::default() => wanted = Wanted::default(),
                _ => return Err(Setback::Final(Refusal::TooLarge.into())),
            }
        }
    }
}

impl Observer for Attempt<'_> {
    fn is_interim(&self, replica: usize, bytes: &Bytes) -> bool {
        let (group, is_direct) = (self.group, self.way == Way::Direct);
        if is_direct {
            self.signs.lock().has_spoken = true;
            return Frame::is_status(bytes);
        }
        let may_be = Frame::is_status(bytes) || Frame::is_chain(bytes);
        let mut fault = None;
        let is_interim = match may_be.then(|| decode_frame(bytes)) {
            // A false one is taken for the answer, which then fails the same check.
            Some(Ok(Frame::Chain(part))) => group.learn(&part, group.client().home()).is_ok(),
            Some(Ok(Frame::Status(status))) => {
                fault = status.is_down().then_some(Fault::UpstreamDown);
                match status {
                    Status::Check(wanted) => group.challenged(wanted, replica),
                    Status::CutOff | Status::Congested => {
                        self.signs.lock().is_congested = status == Status::Congested;
                        self.cut_off.notify_waiters();
                    }
                    Status::Overloaded(word) if self.is_excused_by(word) => {
                        self.tell(News::Overloaded);
                    }
                    Status::UpstreamDown if self.signs.lock().doubt != fault => {
                        self.tell(News::Down)
                    }
                    _ => {}
                }
                true
            }
            _ => false,
        };
        if is_interim {
            group.finder().counts.received_bytes += bytes.len() as u64;
        }
        if is_interim && Frame::is_chain(bytes) {
            self.ask_sources();
        }
        let mut signs = self.signs.lock();
        (signs.has_spoken, signs.doubt) = (true, fault);
        group.client().dispatcher().heard_home(group.route());
        is_interim
    }

    fn in_line(&self) {
        if self.way == Way::Direct {
            self.tell(News::Overloaded);
        }
    }

    fn silent(&self) {
        self.signs.lock().doubt = Some(Fault::Silent);
        self.tell(News::Silent);
    }

    fn heard(&self, bytes: u64) {
        self.signs.lock().doubt.take_if(|fault| *fault == Fault::Silent);
        self.signs.lock().bytes_heard += bytes;
        self.group.finder().bytes_heard += bytes;
        self.tell(News::Heard(bytes));
    }
}

impl Group {
    /// The frame that answered a call, unless it is a problem.
    pub(crate) fn decode(&self, bytes: &[u8]) -> Result<Frame, Fault> {
        self.decode_stapled(bytes).map(|(frame, _)| frame)
    }

    fn decode_stapled(&self, bytes: &[u8]) -> Result<(Frame, Staples), Fault> {
        self.finder().counts.received_bytes += bytes.len() as u64;
        match decode_with_additions(bytes.get(4..).unwrap_or_default()).map_err(Lie::from)? {
            (Frame::Problem(problem), _) => Err(problem.into()),
            (frame, _) if frame.is_later() => Err(Fault::LaterFrame),
            (frame, additions) => Ok((frame, Staples::among(additions))),
        }
    }

    /// Acts on what `fault` says of the authority's server and addresses.
    pub(crate) fn direct_call_failed(&self, link: &Arc<Link>, fault: &Fault, is_new: bool) {
        if fault.is_behind() {
            link.avoid(link.replica());
            if is_new {
                tokio::spawn(self.clone().witness(link.clone(), None));
            }
        } else if !fault.is_passing() && matches!(fault, Fault::Call(_)) {
            self.try_other_addresses(link);
        }
    }
}
