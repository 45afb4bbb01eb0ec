//! Every key of a run, derived from its seed.

use guildhall_judge::translate::{self, Numbering};
use guildhall_protocol::{
    Chain, Charter, Genesis, Handoff, Profile, PublicKey, RECORD_VERSION, Record, SecretKey,
    Succession,
};
use parking_lot::RwLock;
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::plan::{GroupNumber, Plan, ServerNumber, StreamNumber, UserNumber, derive, pair};
use crate::record::{self, Key, Names, long_digest};

const SHARDS: usize = 256;

/// The keys of users, servers, past tenures and invites. A user's takes some 15 µs to derive, so a
/// process derives only those that it needs.
pub struct Keys {
    seed: u64,
    pub servers: Vec<SecretKey>,
    secrets: Memo<SecretKey>,
    invites: Memo<SecretKey>,
    publics: Memo<PublicKey>,
    /// Of the users in `publics`, by their keys' digests.
    numbers: Memo<UserNumber>,
}

/// Values that are worked out once, for many threads.
struct Memo<T>(Vec<RwLock<FxHashMap<u64, T>>>);

impl<T: Clone> Memo<T> {
    fn new() -> Self {
        Self((0..SHARDS).map(|_| RwLock::default()).collect())
    }

    fn get(&self, key: u64) -> Option<T> {
        self.0[key as usize % SHARDS].read().get(&key).cloned()
    }

    fn get_or_make(&self, key: u64, make: impl FnOnce() -> T) -> T {
        self.get(key).unwrap_or_else(|| {
            let value = make();
            self.0[key as usize % SHARDS].write().entry(key).or_insert(value).clone()
        })
    }
}

/// Tells the checker who the plan's users are.
#[derive(Clone, Copy)]
pub struct Users<'a>(pub &'a Plan, pub &'a Keys);

impl Names for Users<'_> {
    fn key(&self, user: UserNumber) -> Key {
        self.1.public(user).0
    }

    fn usual_profile(&self, user: UserNumber) -> record::Profile {
        let is_planned = user < self.0.federation.users();
        let profile = is_planned.then(|| self.1.profile(self.0, user));
        translate::profile(&profile.unwrap_or_default())
    }
}

impl Numbering for Users<'_> {
    fn number(&mut self, key: &PublicKey) -> UserNumber {
        self.1.user_number(key)
    }
}

/// The key that a run uses for one purpose.
pub fn secret(seed: u64, purpose: &str, index: u64) -> SecretKey {
    SecretKey::from_seed(derive(seed, purpose, index))
}

/// 16 bytes of salt for one purpose.
pub fn salt(seed: u64, purpose: &str, index: u64) -> [u8; 16] {
    let bytes = derive(seed, purpose, index);
    std::array::from_fn(|index| bytes[index])
}

impl Keys {
    pub fn new(plan: &Plan) -> Self {
        let seed = plan.seed;
        let servers = 0..plan.federation.servers.len() as u64;
        Self {
            seed,
            servers: servers.map(|server| secret(seed, "server", server)).collect(),
            secrets: Memo::new(),
            invites: Memo::new(),
            publics: Memo::new(),
            numbers: Memo::new(),
        }
    }

    /// A user's key, for one use. Nothing of it is kept.
    pub fn derive(&self, user: UserNumber) -> SecretKey {
        secret(self.seed, "user", user.into())
    }

    pub fn user(&self, user: UserNumber) -> SecretKey {
        self.secrets.get_or_make(user.into(), || self.introduce(user))
    }

    pub fn public(&self, user: UserNumber) -> PublicKey {
        self.publics.get(user.into()).unwrap_or_else(|| self.introduce(user).public())
    }

    /// A user's key, of which the public half is kept.
    pub fn introduce(&self, user: UserNumber) -> SecretKey {
        let key = self.derive(user);
        self.numbers.get_or_make(long_digest(&key.public().0), || user);
        self.publics.get_or_make(user.into(), || key.public());
        key
    }

    /// Has [`Self::user_number`] know these users.
    pub fn expect(&self, users: impl Iterator<Item = UserNumber>) {
        FxHashSet::from_iter(users).into_par_iter().for_each(|user| _ = self.public(user));
    }

    /// The name under which a user is registered.
    pub fn handle(user: UserNumber) -> String {
        format!("u{user}")
    }

    /// What a user says of themselves when they join a group.
    pub fn profile(&self, plan: &Plan, user: UserNumber) -> Profile {
        let home = self.servers[plan.federation.home(user)].public();
        Profile { name: Self::handle(user), home: Some(home) }
    }

    /// A key that was neither used nor expected here gets a number that is no user's.
    pub fn user_number(&self, key: &PublicKey) -> UserNumber {
        self.numbers.get(long_digest(&key.0)).unwrap_or(UserNumber::MAX)
    }

    pub fn server_number(&self, key: &PublicKey) -> Option<ServerNumber> {
        self.servers.iter().position(|server| server.public() == *key)
    }

    /// A stream's one invite, which never runs out.
    pub fn invite(&self, stream: StreamNumber) -> SecretKey {
        self.invites.get_or_make(stream.into(), || secret(self.seed, "invite", stream.into()))
    }

    /// The key of a tenure that began before the run.
    pub fn tenure(&self, group: GroupNumber, tenure: u32) -> SecretKey {
        secret(self.seed, "tenure", pair(group, tenure))
    }

    /// A group's chain at the end of setup.
    pub fn chain(&self, plan: &Plan, group: GroupNumber) -> anyhow::Result<Chain> {
        let owner = self.derive(plan.members(group)[0]);
        let servers = &plan.group(group).tenures;
        let founder = &self.servers[servers[0]];
        let salt = salt(self.seed, "charter", group.into());
        let charter = Charter {
            version: RECORD_VERSION,
            owner: owner.public(),
            server: founder.public(),
            salt,
        };
        let genesis = Genesis::sign(owner.sign(charter), self.tenure(group, 0).public(), founder);
        let mut chain = Chain::found(genesis)?;
        for (tenure, server) in (1..).zip(&servers[1..]) {
            let server = &self.servers[*server];
            let order = owner.sign(chain.order(server.public()));
            let succession =
                server.sign(Succession { order, key: self.tenure(group, tenure).public() });
            let handoff = Handoff::release(succession, &self.tenure(group, tenure - 1));
            chain = chain.appended(&[Record::Handoff(handoff)])?;
        }
        Ok(chain)
    }
}
