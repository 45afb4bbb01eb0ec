//! One user: their key, their home, and their links to servers.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use guildhall_flow::backoff_limit;
use guildhall_host::{Clock, Host, Net, Random};
use guildhall_link::{Link, Reliance};
use guildhall_protocol::verify::{AuthorCheck, CheckAll};
use guildhall_protocol::{
    Addressed, Card, Charter, GroupId, Hint, HomeProof, Keyring, Profile, PublicKey, SecretKey,
    Signed,
};
use parking_lot::{Mutex, MutexGuard};
use tokio::time::{Sleep, sleep};

use crate::dispatcher::Dispatcher;
use crate::error::Error;
use crate::join_log::JoinLog;

/// Links that a client remembers the health of.
const LINKS_MAX: usize = 256;
const PAUSE_MAX: Duration = Duration::from_secs(30);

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
    /// Those that the user has left, and that have not been [told](Client::tell_former_homes) so.
    pub former_homes: Vec<Hint>,
    /// The user may have groups that this device lacks, and that no home of theirs lists any more, as
    /// after a recovery with no home. A vault that it begins is then not taken for whole.
    pub may_lack_groups: bool,
    /// No device of the user's has had a home before. Without this, a vault is not taken for whole if it
    /// is begun at a home that has been restored, or has closed an account of theirs.
    pub is_first_home: bool,
    /// Never go through the home.
    pub direct: bool,
    /// The name shown in the groups that the user founds or joins.
    pub name: String,
    /// How authors' signatures are checked. An audit checks them all in any case.
    pub authors: Arc<dyn AuthorCheck>,
    /// How long a request keeps trying while servers are busy, recovering or silent. Time in which
    /// its answer is arriving adds up to as much again.
    pub time_limit: Duration,
    /// How long it keeps trying while every server that could help refuses connections or lies.
    pub outage_limit: Duration,
    /// An open tail gets a spot check after this long, and at random up to as long again. While a home on
    /// another server says that all is well, it is cut to a quarter, but not below 10 s.
    pub spot_check_after: Duration,
    /// Take a hint's vouch of the last 10 s, which comes with the answer, in place of asking it. Off,
    /// a former authority can fool a newcomer for about one second after a handoff and not for ten,
    /// and a join waits for a handshake with each hint (`journal/decisions/stapled-vouches.md`).
    pub vouches: bool,
    /// Where joins are kept until they have a verdict. The default is in memory. An application that
    /// may join, end, and then join and leave within two minutes gives one that outlasts it.
    pub joins: Arc<dyn JoinLog>,
    /// [Protect](crate::Group::protect_ownership) each group that the user owns. Turn it off only while
    /// they have not saved their phrase, since they could then do nothing as its owner without it.
    pub protects_ownership: bool,
    /// Has the outbox [list](crate::Group::lost) the items that a loss took. Turned off, it repeats them all.
    /// That may bring back a purged text or undo a later decision, since the loss may have taken those too.
    pub asks_before_repeating: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            home: None,
            former_homes: Vec::new(),
            may_lack_groups: false,
            is_first_home: false,
            direct: false,
            name: String::new(),
            authors: Arc::new(CheckAll),
            time_limit: Duration::from_secs(20),
            outage_limit: Duration::from_secs(2),
            spot_check_after: Duration::from_secs(60),
            vouches: true,
            joins: Arc::new(()),
            protects_ownership: true,
            asks_before_repeating: true,
        }
    }
}

/// One user. Clones share their connections.
#[derive(Clone)]
pub struct Client(Arc<Shared>);

struct Shared {
    keyring: Keyring,
    environment: Environment,
    options: Options,
    home: Option<Arc<Link>>,
    links: Mutex<Vec<Arc<Link>>>,
    dispatcher: Arc<Dispatcher>,
    unfounded: Mutex<Unfounded>,
    replacing: OnceLock<Replacing>,
    /// The newest card that any group has had of each server.
    cards: Mutex<BTreeMap<PublicKey, Box<Signed<Card>>>>,
}

/// What was known when a client's key was chosen.
pub(crate) struct Replacing {
    /// The user has said that no group is missing.
    pub is_all_listed: bool,
    /// Why the key may not reach every group.
    pub doubt: Option<Error>,
    /// The groups that did not say which key they had.
    pub silent: Vec<(GroupId, Error)>,
}

/// The charters of foundings that did not finish, by server, name and whether history is full.
type Unfounded = BTreeMap<(PublicKey, String, bool), Signed<Charter>>;

impl Client {
    /// A client for the user with these `keys`, which may be one [`SecretKey`]. It opens nothing yet.
    pub fn new(keys: impl Into<Keyring>, environment: Environment, options: Options) -> Self {
        let Environment { net, random, .. } = &environment;
        let link = |home| Link::new(home, net.clone(), random.clone()).on_budget(Reliance::Sole);
        let home = options.home.as_ref().map(link).map(Arc::new);
        let used = home.clone().filter(|_| !options.direct);
        let dispatcher = Arc::new(Dispatcher::new(used, random.clone(), options.outage_limit));
        Self(Arc::new(Shared {
            keyring: keys.into(),
            environment,
            options,
            home,
            links: Mutex::default(),
            dispatcher,
            unfounded: Mutex::default(),
            replacing: OnceLock::new(),
            cards: Mutex::default(),
        }))
    }

    /// The user.
    pub fn user(&self) -> PublicKey {
        self.0.keyring.user()
    }

    /// The keys that it was made with.
    pub fn keyring(&self) -> &Keyring {
        &self.0.keyring
    }

    /// Another client like this one, with other keys.
    pub fn with_keys(&self, keyring: Keyring) -> Self {
        Self::new(keyring, self.0.environment.clone(), self.options().clone())
    }

    /// Another client like this one, with other options, such as a new home.
    pub fn with_options(&self, options: Options) -> Self {
        Self::new(self.keyring().clone(), self.0.environment.clone(), options)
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

    /// The home's addresses, if one of `entries` names it and it does not carry them itself.
    pub(crate) fn home_to_bring(
        &self,
        entries: &[Addressed],
        via: Option<PublicKey>,
    ) -> Option<Hint> {
        let home = self.options().home.as_ref().filter(|_| via.is_none())?;
        let is_named = entries.iter().any(|it| it.entry.content.named_home() == Some(home.server));
        is_named.then(|| home.clone())
    }

    /// What the user's id needs, if one of `entries` sets their home in `group`.
    pub(crate) fn proof_to_bring(
        &self,
        group: GroupId,
        entries: &[Addressed],
    ) -> Result<Option<Box<HomeProof>>, Error> {
        let wide = entries.iter().filter(|it| it.stream == group.stream()).map(|it| &it.entry);
        let mut own = wide.filter(|it| it.author == self.user() && it.content.sets_home());
        let Some(entry) = own.next_back() else { return Ok(None) };
        let home = self.options().home.as_ref().filter(|_| entry.content.named_home().is_some());
        Ok(self.keyring().home_proof(home, group)?)
    }

    pub(crate) fn key(&self) -> &SecretKey {
        self.0.keyring.signing()
    }

    pub(crate) fn cards(&self) -> MutexGuard<'_, BTreeMap<PublicKey, Box<Signed<Card>>>> {
        self.0.cards.lock()
    }

    pub(crate) fn unfounded(&self) -> MutexGuard<'_, Unfounded> {
        self.0.unfounded.lock()
    }

    /// Set if [`Self::replacement`] has made this client.
    pub(crate) fn replacing(&self) -> &OnceLock<Replacing> {
        &self.0.replacing
    }

    pub(crate) fn random(&self) -> &(dyn Random + 'static) {
        &*self.0.environment.random
    }

    pub(crate) fn forget_connections(&self) {
        self.0.environment.net.forget_connections();
        self.0.home.iter().chain(&*self.0.links.lock()).for_each(|link| link.refill_budget());
    }

    pub(crate) fn clock(&self) -> Arc<dyn Clock> {
        self.0.environment.clock.clone()
    }

    pub(crate) fn dispatcher(&self) -> &Arc<Dispatcher> {
        &self.0.dispatcher
    }

    /// The home, whether or not requests go through it.
    pub(crate) fn account(&self) -> Option<&Arc<Link>> {
        self.0.home.as_ref()
    }

    pub(crate) fn is_home(&self, link: &Arc<Link>) -> bool {
        self.home().is_some_and(|home| Arc::ptr_eq(home, link))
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
        // One that is in use stays, as the link to a group's authority always is.
        if links.len() >= LINKS_MAX
            && let Some(unused) = links.iter().position(|link| Arc::strong_count(link) == 1)
        {
            links.remove(unused);
        }
        let Environment { net, random, .. } = &self.0.environment;
        let reliance = if self.home().is_some() { Reliance::Spare } else { Reliance::Sole };
        let link = Arc::new(Link::new(hint, net.clone(), random.clone()).on_budget(reliance));
        links.push(link.clone());
        link
    }

    /// The bytes a second that the user's own link has shown, if it is slow enough to tell.
    pub(crate) fn pace(&self) -> Option<u64> {
        self.0.home.iter().chain(&*self.0.links.lock()).filter_map(|link| link.pace()).min()
    }

    /// The wait of work that is tried without end, after `failures` in a row.
    pub(crate) fn pause(&self, failures: u32) -> Sleep {
        sleep(if failures == 0 {
            Duration::ZERO
        } else {
            self.jitter(backoff_limit(failures, PAUSE_MAX))
        })
    }

    /// A random time up to `most`.
    pub(crate) fn jitter(&self, most: Duration) -> Duration {
        Duration::from_micros(self.random().below(most.as_micros() as u64))
    }
}
