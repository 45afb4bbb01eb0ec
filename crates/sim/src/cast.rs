//! The servers, users and groups of a run, and how they are set up.

use std::sync::Arc;
use std::time::Duration;

use guildhall_client::{
    Client, Environment, Error, Group, GroupState, Options, SharedAuthorCheck, View,
};
use guildhall_protocol::verify::AuthorCheck;
use guildhall_protocol::{
    Addressed, Content, GroupId, Hint, InviteLink, Policy, Profile, PublicKey, Role, SecretKey,
    StreamId,
};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::dishonest::Adversary;
use crate::fronts::FrontHost;
use crate::operator::Operator;
use crate::{Stage, faults, wire};

/// The first users are keepers. They make every stream, and one of them stays in it, so at the end all
/// history can be read through a client.
pub const KEEPERS: usize = 2;
pub const FOR_GOOD: Duration = Duration::from_secs(1 << 20);
pub const NO_TAIL: View = View { first_screen: 20, streams: None, tail: None };

pub struct Cast {
    pub stage: Arc<Stage>,
    /// The authorities, then the home.
    pub operators: Vec<Arc<Operator>>,
    pub fronts: Vec<FrontHost>,
    pub adversary: Arc<Adversary>,
    pub users: Vec<User>,
    pub groups: Vec<Guild>,
    /// Nothing is mended before this, so that some outages outlast the servers' patience.
    pub siege_until: Mutex<Instant>,
    /// Joins once the faults are over.
    pub newcomer: SecretKey,
    authors: Arc<dyn AuthorCheck>,
}

pub struct User {
    pub address: String,
    pub key: SecretKey,
    pub client: Client,
}

/// A group, with what its members tell each other outside it.
pub struct Guild {
    pub id: GroupId,
    /// Made at the founding, so its hints go stale.
    pub link: InviteLink,
    /// The first chain, and where its server was.
    pub at_founding: GroupState,
    /// Each user's handle for actions. Tails have handles of their own.
    pub handles: Vec<Group>,
    /// Every stream that may exist, the group-wide one first, with the keeper who made it.
    pub streams: Mutex<Vec<(StreamId, usize)>>,
    pub circle_links: Mutex<Vec<InviteLink>>,
}

impl Cast {
    /// Starts the servers.
    pub fn new(stage: &Arc<Stage>) -> Self {
        let names = ["ash", "birch", "cedar"].into_iter().take(stage.plan.authorities);
        let shapes = names.map(|name| (name, 3)).chain([("home", 1)]);
        let adversary = Adversary::new(stage);
        let operators = shapes.enumerate().map(|(index, (name, replicas))| {
            let is_dishonest = stage.plan.dishonesty.servers.contains(&index);
            Operator::new(stage, name, replicas, is_dishonest.then_some(&adversary))
        });
        let operators = Vec::from_iter(operators);
        let cast = Self {
            stage: stage.clone(),
            fronts: FrontHost::all(stage, &operators),
            operators,
            adversary,
            users: Vec::new(),
            groups: Vec::new(),
            newcomer: stage.dice.key(),
            siege_until: Mutex::new(Instant::now()),
            authors: Arc::new(SharedAuthorCheck::new(1 << 14)),
        };
        faults::mend(&cast);
        cast
    }

    /// Registers the users and founds the groups. No server has failed yet.
    pub async fn populate(&mut self) -> Result<(), Error> {
        let stage = self.stage.clone();
        for index in 0..stage.plan.users {
            let user = self.new_user(&format!("user{index}"), stage.dice.key()).await?;
            self.users.push(user);
        }
        for _ in 0..stage.plan.groups {
            let guild = self.found().await?;
            self.groups.push(guild);
        }
        Ok(())
    }

    pub async fn new_user(&self, address: &str, key: SecretKey) -> Result<User, Error> {
        let dice = &self.stage.dice;
        let home = self.operators.get(dice.index(self.operators.len() + 2).saturating_sub(1));
        let home =
            home.map(|home| self.hint_for_users(if dice.one_in(3) { self.home() } else { home }));
        self.stage.world.node(address).set_clock_offset(faults::user_clock_offset_s(&self.stage));
        let client = self.client(address, &key, home.clone(), None);
        tracing::info!(
            "{address} is {:.6}, at home {:?}",
            key.public(),
            home.as_ref().map(|home| &home.addresses[0])
        );
        if home.is_some() {
            client.register(address).await?;
        }
        Ok(User { address: address.into(), key, client })
    }

    /// A new process at `address`. With `only`, it reaches that one replica and nothing else.
    pub fn client(
        &self,
        address: &str,
        key: &SecretKey,
        home: Option<Hint>,
        only: Option<&str>,
    ) -> Client {
        home.iter().for_each(|home| self.adversary.note_home(key.public(), home.server));
        let host = self.stage.world.node(address).start(None);
        let environment = Environment::from(&wire::tap(&self.stage, address, host, only));
        let options = Options {
            home,
            name: address.into(),
            authors: self.authors.clone(),
            asks_before_repeating: false,
            spot_check_after: self.stage.plan.spot_check_after,
            ..Options::default()
        };
        Client::new(key.clone(), environment, options)
    }

    async fn found(&self) -> Result<Guild, Error> {
        let Stage { dice, plan, .. } = &*self.stage;
        let server = self.operators[dice.index(plan.authorities)].hint();
        let founder = self.users[0].client.found(&server, "guild", self.policy()).await?;
        let (id, stream) = (founder.id(), founder.id().stream());
        tracing::info!("group {id:.6} is founded at {}", server.addresses[0]);
        let link = founder.invite(&[stream], FOR_GOOD, None).await?;
        let chain = founder.chain().expect("it was just founded");
        let at_founding = GroupState::from_chain((*chain).clone(), &link.hints);
        let others = self.users[1..].iter().map(|user| user.client.invited(&link));
        let handles: Vec<_> = [founder].into_iter().chain(others).collect();
        for handle in &handles[1..KEEPERS + dice.index(plan.users - KEEPERS + 1)] {
            handle.join(&link, &NO_TAIL).await?;
        }
        handles[0].set_role(stream, handles[1].client().user(), Role::Moderator).await?;
        let streams = Mutex::new(vec![(stream, 0)]);
        let guild =
            Guild { id, link, at_founding, handles, streams, circle_links: Mutex::default() };
        for _ in 0..plan.circles {
            let keeper = dice.index(KEEPERS);
            let (circle, handle) =
                (self.sign_circle(&guild, keeper).await?, &guild.handles[keeper]);
            let guest = &guild.handles[dice.index(guild.handles.len())];
            let (stream, user) = (circle.stream, guest.client().user());
            let offer = handle.sign(stream, Content::Offer { user }).await?;
            handle.submit(vec![circle, offer]).await?;
            let accept = guest.sign(stream, Content::Accept).await?;
            guest.submit(vec![accept]).await?;
        }
        for _ in 0..if plan.has_channels { crate::channels::AT_FIRST } else { 0 } {
            guild.handles[0]
                .submit(vec![self.sign_channel(&guild, &guild.handles[0]).await?])
                .await?;
        }
        self.open_door(&guild).await?;
        guild.handles.iter().for_each(|handle| self.follow_some(&guild, handle));
        Ok(guild)
    }

    /// The entry that creates a circle, which from now on may exist.
    pub async fn sign_circle(&self, guild: &Guild, keeper: usize) -> Result<Addressed, Error> {
        let content = Content::Create {
            name: "circle".into(),
            history: self.policy(),
            profile: Profile::default(),
        };
        let entry = guild.handles[keeper].sign(StreamId::ZERO, content).await?.entry;
        let stream = entry.circle(guild.id);
        guild.streams.lock().push((stream, keeper));
        Ok(Addressed { stream, entry })
    }

    pub fn policy(&self) -> Policy {
        self.stage.dice.pick(&[Policy::SinceJoin, Policy::Full])
    }

    pub fn home(&self) -> &Arc<Operator> {
        &self.operators[self.stage.plan.authorities]
    }

    pub fn operator(&self, server: PublicKey) -> &Arc<Operator> {
        let found = self.operators.iter().find(|operator| operator.hint().server == server);
        found.expect("only these servers exist")
    }

    pub fn replicas(&self) -> impl Iterator<Item = (&Arc<Operator>, usize)> {
        self.operators
            .iter()
            .flat_map(|operator| operator.replicas().map(move |replica| (operator, replica)))
    }

    /// The handle of the keeper who owns the group, by the longest chain that a keeper knows.
    pub fn owner(&self, group: usize) -> Option<Group> {
        let keepers = &self.groups[group].handles[..KEEPERS];
        let chain =
            keepers.iter().filter_map(Group::chain).max_by_key(|chain| chain.records().len())?;
        keepers.iter().find(|handle| handle.client().user() == chain.owner()).cloned()
    }
}
