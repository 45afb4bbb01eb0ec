//! One user's client in one group.

use std::sync::Arc;

use guildhall_client::{Client, Environment, Error, Fault, Group, GroupState, Options};
use guildhall_host::{Net, SystemClock, SystemRandom};
use guildhall_judge::Rule;
use guildhall_net::{HttpNet, NetOptions};
use guildhall_protocol::verify::{AuthorCheck, CheckAll, Commit};

use super::World;
use super::authors::SampledCheck;
use super::settling::Settling;
use super::tap::{Seen, SocketTap, Tap};
use crate::keys::Keys;
use crate::plan::{GroupNumber, MILLISECOND, Micros, StreamNumber, UserNumber};
use crate::record::{Complaint, RunBuilder, Sighting};
use crate::scenario::RouteChoice;
use crate::translate;

/// The pause before a user repeats a call that their client gave up.
pub const RETRY_AFTER: Micros = 100 * MILLISECOND;

/// How a client goes about its work.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Style {
    /// Shares its checks of authors' signatures.
    Shared,
    /// The same, and its connections to its home.
    Cheap,
    /// Shares nothing.
    Cold,
    /// Checks one author's signature in a hundred.
    Pager,
    /// The lab on its own behalf: as a pager, but never slow and never through a home.
    Operator,
}

/// A client whose reads are watched. Dropping it records what it has to complain of.
pub struct Member {
    pub world: Arc<World>,
    pub user: UserNumber,
    pub number: GroupNumber,
    pub group: Group,
    pub seen: Arc<Seen>,
    /// The latest tenure that it has verified a snapshot or a chain of.
    pub tenure_known: u32,
    /// How far it had got in each stream when it last left that.
    pub left: super::watcher::Cursors,
}

impl World {
    pub fn client(&self, user: UserNumber, style: Style, net: Arc<dyn Net>) -> Client {
        let authors: Arc<dyn AuthorCheck> = match style {
            Style::Shared | Style::Cheap => self.shared_check.clone(),
            Style::Cold => Arc::new(CheckAll),
            Style::Pager | Style::Operator => Arc::new(SampledCheck::default()),
        };
        let options = Options {
            home: Some(self.home_hint(user)),
            direct: style == Style::Operator
                || self.plan.scenario.clients.route == RouteChoice::Direct,
            name: Keys::handle(user),
            authors,
            vouches: !self.plan.scenario.clients.ask_hints,
            ..Options::default()
        };
        let environment =
            Environment { net, clock: Arc::new(SystemClock), random: Arc::new(SystemRandom) };
        Client::new(self.keys.user(user), environment, options)
    }

    /// What a member who is up to date has stored of a group, heads aside.
    pub fn current_state(&self, group: GroupNumber) -> GroupState {
        let governance = self.governance(group);
        let hints = self.link_hints(group, governance.authority());
        GroupState::from_chain((*governance.chain).clone(), &hints)
    }

    /// Repeats a call for as long as it fails for a reason that may pass.
    pub async fn retrying<T, F: Future<Output = Result<T, Error>>>(
        &self,
        mut call: impl FnMut() -> F,
    ) -> Result<T, Error> {
        loop {
            match call().await {
                Err(error) if error.is_passing() => self.pause().await,
                result => return result,
            }
        }
    }

    /// Waits as a user does before they try again.
    pub async fn pause(&self) {
        self.clock.sleep_until(self.clock.now() + RETRY_AFTER).await;
    }

    /// Records each lie of a real server that `group` has come across.
    pub fn take_complaints(&self, reader: UserNumber, number: GroupNumber, group: &Group) {
        for incident in group.take_incidents() {
            if let Fault::Lied(lie) = incident.fault {
                self.complain(reader, number, &Error::Lied { server: incident.server, lie });
            }
        }
    }

    /// Records `error` if it shows a real server to be wrong.
    pub fn complain(&self, reader: UserNumber, group: GroupNumber, error: &Error) {
        let (rule, text) = match error {
            Error::Lied { server, lie } => match self.keys.server_number(server) {
                Some(server) => (translate::rule(lie), format!("server:{}: {lie}", server + 1)),
                None => return,
            },
            Error::Forked(_) => (Rule::OneHistory, error.to_string()),
            _ => return,
        };
        let at = self.clock.now();
        self.recorder.part().answers.complaints.push(Complaint { rule, reader, group, at, text });
    }

    pub fn push_commits(&self, run: &mut RunBuilder, stream: StreamNumber, commits: &[Commit]) {
        let starting = self.starting_stream(stream);
        self.note_claims(stream, commits.iter().map(|commit| (commit.position(), commit.id())));
        commits.iter().for_each(|commit| run.push_commit(starting, commit));
    }
}

impl Member {
    /// A new client with connections of its own. `open` gives it what it knows of the group.
    pub fn new(
        world: &Arc<World>,
        (user, number): (UserNumber, GroupNumber),
        style: Style,
        open: impl FnOnce(&Client) -> Group,
    ) -> Self {
        let seen = Arc::<Seen>::default();
        let home = world.plan.federation.home(user);
        let dial = world.network.dialer(home, (style != Style::Operator).then_some(user));
        let dial = Arc::new(SocketTap { world: world.clone(), dial, seen: seen.clone() });
        let dial = Arc::new(Settling { dial, settled: seen.settled.clone() });
        let net = HttpNet::new(NetOptions { dial: Some(dial), ..NetOptions::user() });
        Self::over((Arc::new(net), seen), world, (user, number), style, open)
    }

    /// The lab in an owner's name, on connections that it shares with others.
    pub fn operator(world: &Arc<World>, who: (UserNumber, GroupNumber), net: Arc<HttpNet>) -> Self {
        let open = |client: &Client| client.restore(world.current_state(who.1));
        Self::over((net, Arc::default()), world, who, Style::Operator, open)
    }

    fn over(
        (net, seen): (Arc<HttpNet>, Arc<Seen>),
        world: &Arc<World>,
        (user, number): (UserNumber, GroupNumber),
        style: Style,
        open: impl FnOnce(&Client) -> Group,
    ) -> Self {
        let shared = (style == Style::Cheap).then(|| world.shared_nets.next(world, user));
        let tap = Tap { world: world.clone(), net, shared, seen: seen.clone() };
        let group = open(&world.client(user, style, Arc::new(tap)));
        for channel in world.plan.followed(user, number) {
            group.follow(world.stream_id(channel)).expect("it is a channel");
        }
        let tenure_known = group.chain().map_or(0, |chain| chain.current().number);
        Self { world: world.clone(), user, number, group, seen, tenure_known, left: <_>::default() }
    }

    /// A member who knows the group's present chain.
    pub fn up_to_date(world: &Arc<World>, who: (UserNumber, GroupNumber), style: Style) -> Self {
        Self::new(world, who, style, |client| client.restore(world.current_state(who.1)))
    }

    pub fn complain(&self, error: &Error) {
        self.world.complain(self.user, self.number, error);
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        let (world, reader, group) = (&self.world, self.user, self.number);
        world.take_complaints(reader, group, &self.group);
        for (seen, are_offers) in [(&self.seen.circles, false), (&self.seen.offers, true)] {
            let (at, circles) = (world.clock.now(), std::mem::take(&mut *seen.lock()));
            if !(are_offers && circles.is_empty()) {
                let sighting = Sighting { reader, group, at, circles, are_offers };
                world.recorder.part().answers.sightings.push(sighting);
            }
        }
    }
}
