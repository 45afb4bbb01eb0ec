//! Gets the word of each source that [the rule](Occasion::due) names before an answer is believed:
//! from the vouches that come with it, or else by asking.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use guildhall_flow::CALL_LIMIT;
use guildhall_link::{Hedge, Link};
use guildhall_protocol::limits::WANTED_VOUCHES_MAX;
use guildhall_protocol::{Claim, PublicKey, Staple, Staples, Time, Wanted};
use tokio::time::{Instant, timeout};

use crate::dispatcher::millis;
use crate::group::Finder;
use crate::question::Routing;
use crate::router::{Due, Occasion, Purpose, Standing, Way, age_of_vouch};
use crate::state::time::Moment;
use crate::{Client, Fault, Group, Silence};

/// How long an answer waits for sources that have yet to speak.
const PATIENCE: Duration = Duration::from_secs(1);

const WANTED: [Due; 3] = [Due::Soon, Due::One, Due::Now];

impl Routing {
    /// `None` for an order, whose answer is the chain itself.
    fn purpose(self) -> Option<Purpose> {
        match self {
            Self::Live | Self::Direct => Some(Purpose::Live),
            Self::Routine | Self::Test | Self::Reopen | Self::Gap | Self::History => {
                Some(Purpose::Upkeep)
            }
            Self::Check { is_first: true, .. } => Some(Purpose::FirstCheck),
            Self::Check { is_first: false, .. } => Some(Purpose::Check),
            Self::Order | Self::Patient => None,
        }
    }
}

impl Finder {
    /// The sources whose word is `due`, for an answer that comes by `way`.
    fn sources_due(
        &mut self,
        client: &Client,
        (way, routing): (Way, Routing),
        due: &[Due],
    ) -> Vec<Arc<Link>> {
        let Some(purpose) = routing.purpose() else { return Vec::new() };
        let (clock, home) = (client.clock(), client.home().map(|home| home.server()));
        let mut links = Vec::from_iter(self.directory.sources().map(|it| client.link(it)));
        links.retain(|link| Some(link.server()) != home);
        links.extend(client.home().cloned());
        self.sources.keep_only(&links);
        let answered_ago = self.sources.answered.map(|at| millis(at.elapsed(&*clock)));
        let occasion = Occasion { purpose, is_relayed: self.is_relayed(client, way), answered_ago };
        let tenures = self.directory.usable().map_or(&[][..], |chain| chain.tenures());
        // A request for the chain itself wants the home's word too, if it does not go there.
        let wants_home = (way, routing) == (Way::Direct, Routing::Direct);
        links.retain(|link| {
            let standing = match tenures.iter().rev().position(|it| it.server == link.server()) {
                Some(0) => Standing::Authority,
                _ if Some(link.server()) == home && !wants_home => Standing::Home,
                Some(_) => Standing::Former,
                None => Standing::Other,
            };
            due.contains(&occasion.due(self.sources.source(link, standing, &*clock)))
        });
        links
    }

    /// Whether a home on another server carries what goes by `way`.
    pub fn is_relayed(&self, client: &Client, way: Way) -> bool {
        let authority = self.directory.chain.as_ref().map(|chain| chain.current().server);
        way == Way::Home && client.home().is_some_and(|home| Some(home.server()) != authority)
    }
}

impl Group {
    /// The hints that answers have waited for in vain. [`Group::state`] does not have them.
    pub fn silences(&self) -> BTreeMap<PublicKey, Silence> {
        self.finder().sources.silences.clone()
    }

    /// Puts back what [`Group::silences`] gave, which spares this run's first answer that wait.
    pub fn restore_silences(&self, silences: BTreeMap<PublicKey, Silence>) {
        self.finder().sources.silences = silences;
    }

    /// What a request that goes by `way` would have stapled to its answer.
    pub(crate) fn wanted(&self, way: Way, routing: Routing) -> Wanted {
        let due: &[_] = if self.client().options().vouches { &WANTED } else { &[] };
        let sources = self.finder().sources_due(self.client(), (way, routing), due);
        let witnesses = sources.iter().map(|it| it.server()).take(WANTED_VOUCHES_MAX).collect();
        let directory = &self.finder().directory;
        let serial = directory.card.as_ref().map_or(0, |card| card.value.serial);
        Wanted { witnesses, held: (way == Way::Direct).then(|| (directory.records(), serial)) }
    }

    /// Counts each vouch that is wanted and fresh as a question that its witness answered at its time.
    /// Anyone on the way can spoil or drop them, so a bad one only costs the questions.
    pub(crate) fn take_staples(
        &self,
        link: &Arc<Link>,
        way: Way,
        routing: Routing,
        staples: Staples,
    ) {
        if let Some(part) = staples.chain.filter(|_| way == Way::Direct) {
            let _ = self.learn(&part, link);
        }
        let (options, clock) = (self.client().options(), self.client().clock());
        let is_any = options.vouches && !staples.vouches.is_empty();
        let Some(chain) = self.chain().filter(|_| is_any) else { return };
        let vouched = |source: Arc<Link>| {
            let is_its = |staple: &&Staple| staple.witness == source.server();
            let staple = staples.vouches.iter().find(is_its)?;
            let age =
                Duration::from_millis(age_of_vouch(staple.time, clock.wall().as_millis() as u64)?);
            let last = self.finder().sources.of(&source).map(|it| it.at.elapsed(&*clock));
            let at = Moment::ago(&*clock, age).filter(|_| last.is_none_or(|last| age < last))?;
            Some(((source, at), staple.claim(&chain)?))
        };
        let sources = self.finder().sources_due(self.client(), (way, routing), &WANTED);
        let (heard, claims): (Vec<_>, Vec<_>) = sources.into_iter().filter_map(vouched).unzip();
        if !claims.is_empty() && Claim::all_hold(&claims) {
            let known = &mut self.finder().sources;
            heard.iter().for_each(|(source, at)| known.note(source, *at, Ok(())));
            known.has_taken_vouch = true;
        }
    }

    /// Asks each source whose word is too old for an answer that comes by `way`.
    pub(crate) fn ask_sources(&self, way: Way, routing: Routing) {
        // Without a chain it is not known who need not be asked.
        let finder = &mut *self.finder();
        if finder.directory.usable().is_none() {
            return;
        }
        let mut due = |due| finder.sources_due(self.client(), (way, routing), &[due]);
        let (mut sources, mut drawn) = (due(Due::Now), due(Due::One));
        if !drawn.is_empty() {
            sources
                .push(drawn.swap_remove(self.client().random().below(drawn.len() as u64) as usize));
        }
        for source in sources {
            let question = tokio::spawn(self.clone().question(source.clone(), routing));
            let end = question.map(drop).boxed().shared();
            finder.sources.begin(source, end, &*self.client().clock());
        }
    }

    /// Returns once no source is likely to show that an answer is a former authority's. The wait
    /// leaves half of the time until `deadline`.
    pub(crate) async fn corroborate(&self, way: Way, routing: Routing, deadline: Option<Instant>) {
        self.ask_sources(way, routing);
        let ends = self.finder().sources.awaited();
        let left = deadline.map_or(PATIENCE, |at| at.duration_since(Instant::now()) / 2);
        let is_late = timeout(PATIENCE.min(left), join_all(ends.clone())).await.is_err();
        let (clock, known) = (self.client().clock(), &mut self.finder().sources);
        if is_late {
            known.give_up(&ends, clock.wall().as_secs() as Time);
        }
        known.answered = Some(Moment::now(&*clock));
    }

    /// Only a session's checks report a source that merely fails, since writes may be frequent.
    async fn question(self, source: Arc<Link>, routing: Routing) {
        let outcome = self.consult(&source, Hedge::Late, Instant::now() + CALL_LIMIT).await;
        if let Err(fault) = &outcome
            && (matches!(fault, Fault::Lied(_)) || matches!(routing, Routing::Check { .. }))
        {
            self.note_incident(source.server(), fault);
        }
    }
}
