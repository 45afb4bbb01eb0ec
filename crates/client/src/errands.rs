//! The calls that the router makes for itself, on behalf of one group.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, Fuse};
use futures::{FutureExt, StreamExt};
use guildhall_host::{Lane, Route};
use guildhall_link::{Hedge, Link};
use guildhall_protocol::verify::Lie;
use guildhall_protocol::{ChainPart, Contest, Frame, Request};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use crate::ask::TimeProbe;
use crate::attempt::Attempt;
use crate::error::{Fault, Incident};
use crate::group::Group;
use crate::question::{Routing, Setback};
use crate::router::{Decision, Event, Ms, Outcome, Way};
use crate::state::time::Moment;

/// The home soon asks another user, and until then each holds a connection to a silent authority.
const VOUCH_LIMIT: Duration = Duration::from_secs(2);

/// A link that is needed for one call, however that ends.
struct Borrowed<'a>(&'a Group, &'a Arc<Link>);

impl Drop for Borrowed<'_> {
    fn drop(&mut self) {
        self.0.client().dispatcher().release(self.1);
    }
}

fn outcome_of(fault: &Fault) -> Outcome {
    match fault {
        Fault::Silent => Outcome::Silent,
        _ if fault.is_passing() || *fault == Fault::UpstreamDown => Outcome::Waiting,
        _ => Outcome::Failed,
    }
}

impl Group {
    /// Makes sure that a task carries out the router's errands, for as long as the group is used.
    pub(crate) fn run_errands(&self) {
        let Some(mut inbox) = self.client().dispatcher().inbox(self.route()) else { return };
        let group = self.downgrade();
        tokio::spawn(async move {
            let [mut errand, mut check, mut vouch]: [Fuse<BoxFuture<()>>; 3] =
                std::array::from_fn(|_| Fuse::terminated());
            loop {
                // Decisions first: an errand that is called off must not dial after its hang-up.
                let decision = futures::select_biased! {
                    decision = inbox.next() => decision,
                    () = errand => continue,
                    () = check => continue,
                    () = vouch => continue,
                };
                let (Some(decision), Some(group)) = (decision, group.upgrade()) else { return };
                let slot = match decision {
                    Decision::Check { .. } => &mut check,
                    Decision::Vouch => &mut vouch,
                    _ => &mut errand,
                };
                *slot = group.run_errand(decision).boxed().fuse();
            }
        });
    }

    async fn run_errand(self, decision: Decision) {
        let after = |limit: Ms| Instant::now() + Duration::from_millis(limit);
        // The home is kept waiting, and may be unable to carry what the authority lacks.
        if matches!(decision, Decision::Probe { .. } | Decision::Vouch) {
            self.carry_if_unserved();
        }
        let event = match decision {
            Decision::Probe { limit } => {
                Event::Probed { outcome: self.try_way(Way::Direct, after(limit)).await }
            }
            Decision::Check { limit } => {
                Event::Checked { outcome: self.try_way(Way::Home, after(limit)).await }
            }
            Decision::Search { source, limit, line_limit } => {
                self.search(source as usize, [limit, line_limit].map(after)).await
            }
            Decision::Vouch => return drop(timeout(VOUCH_LIMIT, self.vouch()).await),
            _ => return,
        };
        self.tell_router(event);
    }

    pub(crate) async fn try_way(&self, way: Way, deadline: Instant) -> Outcome {
        let attempt = Attempt::new(self, way, None);
        let probe = &mut TimeProbe(Routing::Routine);
        let outcome = timeout_at(deadline, attempt.run(&probe.into(), &|| Some(deadline))).await;
        let signs = attempt.signs.into_inner();
        let Some(link) = signs.link else { return Outcome::Failed };
        let (outcome, fault) = match outcome {
            Ok(Ok(_)) => (Outcome::Answered, None),
            Ok(Err(Setback::Fault(fault))) => (outcome_of(&fault), Some(fault)),
            Ok(Err(_)) => (Outcome::Failed, None),
            Err(_) if signs.has_spoken || link.is_in_line(Lane::Live) => {
                (Outcome::Waiting, signs.doubt)
            }
            Err(_) => {
                link.avoid(link.replica());
                (Outcome::Silent, Some(Fault::Silent))
            }
        };
        link.close(Some(link.replica()));
        if let (Way::Direct, Some(fault)) = (way, &fault) {
            self.direct_call_failed(&link, fault, true);
        }
        let incident = fault.map(|fault| Incident { server: link.server(), fault });
        *self.finder().reports.of(way) = incident;
        outcome
    }

    /// Every server that may know of a later authority, the home last.
    pub(crate) fn sources(&self) -> Vec<Arc<Link>> {
        let (client, authority) = (self.client(), self.location().map(|(_, link)| link));
        let mut links = Vec::from_iter(self.finder().directory.sources().map(|it| client.link(it)));
        links.retain(|link| !client.is_home(link));
        links.extend(client.home().cloned());
        links.retain(|link| authority.as_ref().is_none_or(|it| !Arc::ptr_eq(it, link)));
        links
    }

    async fn search(&self, index: usize, deadlines: [Instant; 2]) -> Event {
        let sources = self.sources();
        let is_last = index + 1 >= sources.len();
        if index == 0 {
            let finder = &mut *self.finder();
            finder.reports.sources.clear();
            finder.shown.clear();
        }
        let Some(source) = sources.get(index) else {
            return Event::Searched { outcome: Outcome::Failed, is_last };
        };
        let outcome = match self.consult_in_line(source, self.hedge(), deadlines).await {
            Ok(records) => {
                self.finder().shown.push((source.clone(), records));
                self.correct_sources();
                self.finder().directory.usable().map(drop).ok_or(Fault::Behind)
            }
            Err(fault) => Err(fault),
        };
        let Err(fault) = outcome else {
            return Event::Searched { outcome: Outcome::Answered, is_last };
        };
        let outcome = outcome_of(&fault);
        self.note_incident(source.server(), &fault);
        self.finder().reports.sources.push(Incident { server: source.server(), fault });
        Event::Searched { outcome, is_last }
    }

    /// Learns what `source` has of the chain, and returns how many records that is.
    pub(crate) async fn consult(
        &self,
        source: &Arc<Link>,
        hedge: Hedge,
        deadline: Instant,
    ) -> Result<u32, Fault> {
        self.consult_in_line(source, hedge, [deadline; 2]).await
    }

    /// The same, with a later deadline for a source that has the user in line.
    async fn consult_in_line(
        &self,
        source: &Arc<Link>,
        hedge: Hedge,
        [deadline, in_line]: [Instant; 2],
    ) -> Result<u32, Fault> {
        let borrowed = Borrowed(self, source);
        let began = Moment::now(&*self.client().clock());
        let signs = source.signs();
        let overdue = async {
            sleep_until(deadline).await;
            if source.is_busy(Lane::Live) {
                sleep_until(in_line).await;
            }
        };
        let part = tokio::select! {
            biased;
            part = self.ask_chain(source, hedge) => part,
            () = overdue => Err(Fault::Silent),
        };
        // A loss may have been declared with no word of this client's branch, which its owner could
        // then not settle. Any other rival is a liar's, and showing it would stop an honest server.
        let is_rival = |part| {
            let ours = self.chain()?;
            let theirs = ours.rival(part)?;
            let mut tenures = theirs.tenures().iter();
            let has_own_loss = tenures.any(|it| it.copied.is_some() && !ours.has(it.record));
            Some(has_own_loss && ours.contest(&theirs) == Contest::Undecided)
        };
        if part.as_ref().ok().and_then(is_rival) == Some(true) {
            self.clone().witness(source.clone(), None).await;
        }
        let learned = part.and_then(|part| self.learn(&part, source).map(|()| part));
        let is_silent = matches!(learned, Err(Fault::Silent));
        self.finder().sources.note(source, began, learned.as_ref().map(drop));
        // Only a new connection tells a dead handshake from a frozen server.
        if is_silent && source.signs() == signs && !source.is_in_line(Lane::Live) {
            source.avoid(source.replica());
            source.close_only(source.replica());
        }
        // The next round goes on with the other handshakes that this one began. A crowd that dialled
        // anew would keep a busy server late.
        if is_silent && self.location().is_none() && self.client().home().is_none() {
            self.client().dispatcher().go_direct(self.route(), source);
        }
        let part = learned?;
        // The request that waits for this will go by the same connection.
        if self.location().is_some_and(|(_, link)| Arc::ptr_eq(&link, source)) {
            self.client().dispatcher().go_direct(self.route(), source);
        }
        drop(borrowed);
        Ok(part.skipped.saturating_add(part.records.len() as u32))
    }

    /// For a source that all the users of a home may be calling at once.
    pub(crate) fn hedge(&self) -> Hedge {
        if self.client().home().is_some() { Hedge::Silent } else { Hedge::Late }
    }

    /// The chain that `source` has, still unverified. Only the home gets a signed request, which
    /// lets it ask others.
    pub(crate) async fn ask_chain(
        &self,
        source: &Arc<Link>,
        hedge: Hedge,
    ) -> Result<ChainPart, Fault> {
        let client = self.client();
        let request = match client.is_home(source) {
            true => Request::Lookup(self.lookup(source.server())),
            false => self.finder().directory.request(self.id()),
        };
        self.finder().counts.round_trips += 1;
        let call = (Route::Client, Lane::Live, request.to_bytes());
        match self.decode(&source.call_with(call, hedge, &()).await?.0)? {
            Frame::Chain(part) => Ok(part),
            _ => Err(Lie::Shape.into()),
        }
    }

    /// Shows the chain to each source of this round that still takes itself for the authority.
    fn correct_sources(&self) {
        let Some(chain) = self.chain() else { return };
        let is_mistaken = |(link, records): &mut (Arc<Link>, u32)| {
            let believed = chain.tenures().iter().rfind(|tenure| tenure.records <= *records);
            believed.is_some_and(|it| it != chain.current() && it.server == link.server())
        };
        let mistaken = Vec::from_iter(self.finder().shown.extract_if(.., is_mistaken));
        for (link, _) in mistaken {
            tokio::spawn(self.clone().witness(link, None));
        }
    }

    /// Brings the home the authority's signature, which shows it that it alone is cut off.
    async fn vouch(&self) -> Option<()> {
        let (wanted, replica) = self.finder().challenge.take()?;
        let (_, link) = self.location().filter(|(_, link)| link.server() == wanted.server)?;
        let borrowed = Borrowed(self, &link);
        let call = |request: Request| (Route::Client, Lane::Live, request.to_bytes());
        let attested = link.call_with(call(Request::Attest(wanted.nonce)), Hedge::Never, &()).await;
        drop(borrowed);
        let Frame::Attested(signed) = self.decode(&attested.ok()?.0).ok()? else { return None };
        let home = self.client().home()?.only(replica);
        home.call_with(call(Request::Reached(signed)), Hedge::Never, &()).await.ok().map(drop)
    }
}
