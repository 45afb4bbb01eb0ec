//! One user: their key, their home, and their links to servers.

use std::sync::Arc;
use std::time::Duration;

use guildhall_flow::{WAIT_LIMIT, backoff};
use guildhall_host::{Clock, Host, Lane, Net, Random, Route};
use guildhall_link::decode_frame;
use guildhall_protocol::verify::{AuthorCheck, CheckAll, Lie};
use guildhall_protocol::{
    Chain, Charter, Content, Frame, GroupId, Hint, InviteLink, Policy, Problem, Profile, PublicKey,
    RECORD_VERSION, Record, Registration, Request, SecretKey,
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::{Error, Fault, Group, GroupState, Incident, Link, Session, View};

/// Links that a client remembers the health of.
const LINKS_MAX: usize = 256;

/// What a client needs of its machine.
#[allow(missing_docs)]
#[derive(Clone)]
pub struct Environment {
    pub net: Arc<dyn Net>,
    /// Only a first guess at the authority's time.
    pub clock: Arc<dyn Clock>,
    pub random: Arc<dyn Random>,
}

impl From<&Host> for Environment {
    fn from(host: &Host) -> Self {
        Self { net: host.net.clone(), clock: host.clock.clone(), random: host.random.clone() }
    }
}

/// How a client behaves.
#[derive(Clone)]
pub struct Options {
    /// The user's home. Requests go through it for as long as it works.
    pub home: Option<Hint>,
    /// Never go through the home.
    pub direct: bool,
    /// The name shown in the groups that the user founds or joins.
    pub name: String,
    /// How authors' signatures are checked. An audit checks them all in any case.
    pub authors: Arc<dyn AuthorCheck>,
    /// How long a request keeps trying while servers are busy, recovering or silent.
    pub time_limit: Duration,
    /// How long it keeps trying while every server that could help refuses connections or lies.
    pub outage_limit: Duration,
    /// An open tail gets a spot check after this long, and at random up to as long again.
    pub spot_check_after: Duration,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            home: None,
            direct: false,
            name: String::new(),
            authors: Arc::new(CheckAll),
            time_limit: Duration::from_secs(20),
            outage_limit: Duration::from_secs(2),
            spot_check_after: Duration::from_secs(60),
        }
    }
}

/// One user. Clones share their connections.
#[derive(Clone)]
pub struct Client(Arc<Shared>);

struct Shared {
    key: SecretKey,
    environment: Environment,
    options: Options,
    home: Option<Arc<Link>>,
    links: Mutex<Vec<Arc<Link>>>,
}

impl Client {
    /// A client for the user with `key`. It opens nothing yet.
    pub fn new(key: SecretKey, environment: Environment, options: Options) -> Self {
        let Environment { net, random, .. } = &environment;
        let link = |home| Link::new(home, net.clone(), random.clone());
        let home = options.home.as_ref().map(link).map(Arc::new);
        Self(Arc::new(Shared { key, environment, options, home, links: Mutex::default() }))
    }

    /// The user.
    pub fn user(&self) -> PublicKey {
        self.0.key.public()
    }

    /// The options that it was made with.
    pub fn options(&self) -> &Options {
        &self.0.options
    }

    /// What the user says about themselves when they found or join a group.
    pub fn profile(&self) -> Profile {
        let Options { name, home, .. } = self.options();
        Profile { name: name.clone(), home: home.as_ref().map(|home| home.server) }
    }

    /// Claims `handle` at the user's home.
    pub async fn register(&self, handle: &str) -> Result<(), Error> {
        let link = self.0.home.as_ref().ok_or(Error::NoHome)?;
        let (user, home) = (self.user(), link.server());
        let registration = self.0.key.sign(Registration { user, home, handle: handle.into() });
        match self.call(link, &Request::Register(registration)).await? {
            Frame::Done => Ok(()),
            _ => Err(Error::Lied { server: home, lie: Lie::Shape }),
        }
    }

    /// Founds a group that `server` governs and the user owns.
    pub async fn found(&self, server: &Hint, name: &str, history: Policy) -> Result<Group, Error> {
        let content = Content::Create { name: name.into(), history, profile: self.profile() };
        content.check_size()?;
        let (owner, salt) = (self.user(), self.random().bytes());
        let charter = Charter { version: RECORD_VERSION, owner, server: server.server, salt };
        let charter = self.0.key.sign(charter);
        let link = self.link(server);
        let lied = |lie| Error::Lied { server: server.server, lie };
        let Frame::Chain(part) = self.call(&link, &Request::Found(charter.clone())).await? else {
            return Err(lied(Lie::Shape));
        };
        let chain = match &part.records[..] {
            [Record::Genesis(genesis)] if genesis.charter == charter => {
                Chain::found(genesis.clone()).map_err(|error| lied(error.into()))?
            }
            _ => return Err(lied(Lie::OtherRequest)),
        };
        let group = self.group(chain.group(), std::slice::from_ref(server));
        group.learn(&part, &link).map_err(|fault| Incident { server: server.server, fault })?;
        group.write(group.id().stream(), content).await?;
        Ok(group)
    }

    /// A group known only by its id, and by servers that may know more. Nothing is sent yet.
    pub fn group(&self, id: GroupId, hints: &[Hint]) -> Group {
        self.restore(GroupState::new(id, 0, hints))
    }

    /// The group that `link` invites to. Nothing is sent yet.
    pub fn invited(&self, link: &InviteLink) -> Group {
        let group = self.restore(GroupState::new(link.group, link.tenure, &link.hints));
        group.want(link);
        group
    }

    /// A group as [`Group::state`] left it. Nothing is sent yet.
    pub fn restore(&self, state: GroupState) -> Group {
        Group::new(self.clone(), state)
    }

    /// Joins by `link`. See [`Group::join`].
    pub async fn join(&self, link: &InviteLink, view: &View) -> Result<Session, Error> {
        self.invited(link).join(link, view).await
    }

    pub(crate) fn key(&self) -> &SecretKey {
        &self.0.key
    }

    pub(crate) fn random(&self) -> &(dyn Random + 'static) {
        &*self.0.environment.random
    }

    pub(crate) fn forget_connections(&self) {
        self.0.environment.net.forget_connections();
    }

    pub(crate) fn clock(&self) -> &dyn Clock {
        &*self.0.environment.clock
    }

    /// The home, if requests may go through it.
    pub(crate) fn home(&self) -> Option<&Arc<Link>> {
        self.0.home.as_ref().filter(|_| !self.options().direct)
    }

    /// The one link to `hint`, so that all requests stay with a replica that works.
    pub(crate) fn link(&self, hint: &Hint) -> Arc<Link> {
        let mut links = self.0.links.lock();
        if let Some(link) = self.0.home.iter().chain(&*links).find(|link| link.is_to(hint)) {
            return link.clone();
        }
        if links.len() == LINKS_MAX {
            links.remove(0);
        }
        let Environment { net, random, .. } = &self.0.environment;
        let link = Arc::new(Link::new(hint, net.clone(), random.clone()));
        links.push(link.clone());
        link
    }

    /// A random time up to `most`.
    pub(crate) fn jitter(&self, most: Duration) -> Duration {
        Duration::from_micros(self.random().below(most.as_micros() as u64))
    }

    /// The wait before another try, after so many `failures` in a row.
    pub(crate) fn pause(&self, fault: &Fault, failures: u32) -> Duration {
        // A request must get a few tries within its time limit, however long the outage.
        let most = WAIT_LIMIT.min(self.options().time_limit / 2);
        let asked = match *fault {
            Fault::Problem(Problem::Busy { retry_after_ms }) => retry_after_ms.into(),
            _ => 0,
        };
        let random = u64::from_le_bytes(self.random().bytes());
        Duration::from_millis(asked).min(WAIT_LIMIT) + backoff(failures, most, random)
    }

    /// Sends a request that only one server can answer.
    async fn call(&self, link: &Link, request: &Request) -> Result<Frame, Error> {
        let Options { time_limit, outage_limit, .. } = *self.options();
        let (began, body) = (Instant::now(), request.to_bytes());
        let mut failures = 0;
        loop {
            let left = time_limit.saturating_sub(began.elapsed());
            let call = link.call(Route::Client, Lane::Live, body.clone());
            let fault = match timeout(left, call).await {
                Ok(Ok((frame, _))) => match decode_frame(&frame) {
                    Ok(Frame::Problem(problem)) => problem.into(),
                    Ok(frame) => return Ok(frame),
                    Err(error) => Fault::Lied(error.into()),
                },
                Ok(Err(error)) => error.into(),
                Err(_) => Fault::Silent,
            };
            let limit = match fault {
                _ if fault.is_passing() => time_limit,
                Fault::Call(_) => outage_limit.min(time_limit),
                _ => Duration::ZERO,
            };
            failures += 1;
            let pause = self.pause(&fault, failures);
            if began.elapsed() + pause >= limit {
                return Err(Incident { server: link.server(), fault }.into());
            }
            sleep(pause).await;
        }
    }
}
