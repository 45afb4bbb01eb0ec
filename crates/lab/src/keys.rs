//! Every key of a run, derived from its seed.

use std::sync::OnceLock;

use guildhall_judge::translate::{self, Numbering};
use guildhall_protocol::{
    Chain, Charter, Genesis, Handoff, Profile, PublicKey, RECORD_VERSION, Record, SecretKey,
    Succession,
};
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::plan::{GroupNumber, Plan, ServerNumber, StreamNumber, UserNumber, derive, pair};
use crate::record::{self, Key, Names, long_digest};

/// The keys of users, servers, past tenures and invites.
pub struct Keys {
    seed: u64,
    pub servers: Vec<SecretKey>,
    secrets: Vec<OnceLock<Box<SecretKey>>>,
    invites: Vec<OnceLock<SecretKey>>,
    /// Of the plan's actors. Deriving every user's key would take one core most of a minute.
    numbers: FxHashMap<u64, UserNumber>,
    publics: FxHashMap<UserNumber, PublicKey>,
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

fn user_key(seed: u64, user: UserNumber) -> SecretKey {
    secret(seed, "user", user.into())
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
        let actors = FxHashSet::from_iter(plan.actors()).into_par_iter();
        let publics: FxHashMap<_, _> =
            actors.map(|user| (user, user_key(seed, user).public())).collect();
        Self {
            seed,
            servers: servers.map(|server| secret(seed, "server", server)).collect(),
            secrets: (0..plan.federation.users()).map(|_| OnceLock::new()).collect(),
            invites: plan.streams.iter().map(|_| OnceLock::new()).collect(),
            numbers: publics.iter().map(|(user, key)| (long_digest(&key.0), *user)).collect(),
            publics,
        }
    }

    pub fn user(&self, user: UserNumber) -> &SecretKey {
        self.secrets[user as usize].get_or_init(|| Box::new(user_key(self.seed, user)))
    }

    pub fn public(&self, user: UserNumber) -> PublicKey {
        self.publics.get(&user).copied().unwrap_or_else(|| user_key(self.seed, user).public())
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

    /// A key that is no actor's gets a number that is no user's.
    pub fn user_number(&self, key: &PublicKey) -> UserNumber {
        self.numbers.get(&long_digest(&key.0)).copied().unwrap_or(UserNumber::MAX)
    }

    pub fn server_number(&self, key: &PublicKey) -> Option<ServerNumber> {
        self.servers.iter().position(|server| server.public() == *key)
    }

    /// A stream's one invite, which never runs out.
    pub fn invite(&self, stream: StreamNumber) -> &SecretKey {
        self.invites[stream as usize].get_or_init(|| secret(self.seed, "invite", stream.into()))
    }

    /// The key of a tenure that began before the run.
    pub fn tenure(&self, group: GroupNumber, tenure: u32) -> SecretKey {
        secret(self.seed, "tenure", pair(group, tenure))
    }

    /// A group's chain at the end of setup.
    pub fn chain(&self, plan: &Plan, group: GroupNumber) -> anyhow::Result<Chain> {
        let owner = self.user(plan.members(group)[0]);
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
