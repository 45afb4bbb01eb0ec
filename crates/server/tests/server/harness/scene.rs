//! A group on one server, and people to put in it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use guildhall_client::{Client, Environment, Group, Options, Session, View};
use guildhall_protocol::{
    Chain, Content, Frame, HandoffOutcome, InviteLink, Mandate, Operation, Policy, PublicKey,
    Request, SecretKey, StreamId, Terms, Verdict,
};
use guildhall_server::Config;
use guildhall_testhost::{Node, World};

use super::{HOUR, Site, Tap, Wire, catch_up, config, key_of, ms};

pub struct Scene {
    pub world: World,
    /// The server that the group was founded on.
    pub first: Site,
    /// The group, as its owner knows it.
    pub owner: Group,
    pub stream: StreamId,
    /// Made in the first tenure.
    pub link: InviteLink,
    names: AtomicU32,
}

pub struct User {
    pub key: SecretKey,
    pub id: PublicKey,
    pub group: Group,
    pub tap: Arc<Tap>,
    pub node: Node,
}

fn client(node: &Node, key: SecretKey, options: Options) -> (Client, Arc<Tap>) {
    let host = node.start(None);
    let tap = Arc::new(Tap::new(host.net.clone()));
    (Client::new(key, Environment { net: tap.clone(), ..Environment::from(&host) }, options), tap)
}

pub fn text(body: &str) -> Content {
    Content::Message { content_type: "text/plain".into(), body: body.as_bytes().to_vec().into() }
}

impl Scene {
    pub async fn new(history: Policy) -> Self {
        Self::seeded(1, history).await
    }

    pub async fn seeded(seed: u64, history: Policy) -> Self {
        Self::configured(seed, config("first", 3), history).await
    }

    pub async fn configured(seed: u64, config: Config, history: Policy) -> Self {
        let world = World::new(seed);
        world.set_delay(ms(1), ms(2));
        let first = Site::new(&world, config, false).await;
        Self::on(world, first, history).await
    }

    /// At a server that names a witness of one process, which is returned too.
    pub async fn witnessed() -> (Self, Site) {
        let world = World::new(1);
        world.set_delay(ms(1), ms(2));
        let witness = Site::new(&world, config("witness", 1), false).await;
        let named = Config { witness: Some(witness.hint()), ..config("first", 3) };
        let first = Site::new(&world, named, false).await;
        (Self::on(world, first, Policy::Full).await, witness)
    }

    pub async fn on(world: World, first: Site, history: Policy) -> Self {
        let (founder, _) = client(&world.node("owner:0"), key_of("owner"), Options::default());
        let owner = founder.found(&first.hint(), "Guild", history).await.unwrap();
        let stream = owner.id().stream();
        let link = owner.invite(&[stream], HOUR, None).await.unwrap();
        Self { world, first, owner, stream, link, names: 0.into() }
    }

    /// Another server that can govern.
    pub async fn site(&self, name: &str) -> Site {
        self.site_with(config(name, 3)).await
    }

    /// A server of one process.
    pub async fn home(&self, name: &str) -> Site {
        self.site_with(config(name, 1)).await
    }

    pub async fn site_with(&self, config: Config) -> Site {
        Site::new(&self.world, config, false).await
    }

    /// Hands the group to a new server.
    pub async fn hand_off(&self, name: &str) -> Site {
        let site = self.site(name).await;
        self.owner.hand_off(&site.hint()).await.unwrap();
        site
    }

    fn name(&self) -> String {
        format!("user-{}", self.names.fetch_add(1, Ordering::Relaxed))
    }

    /// A fresh installation for `key`, which knows only the link.
    pub fn device(&self, key: &SecretKey, options: Options) -> User {
        let node = self.world.node(&format!("{}:0", self.name()));
        let (client, tap) = client(&node, key.clone(), options);
        User { key: key.clone(), id: key.public(), group: client.invited(&self.link), tap, node }
    }

    /// Someone with no home, who has not joined.
    pub fn user(&self) -> User {
        self.device(&key_of(&self.name()), Options::default())
    }

    /// Someone registered at `home`, who has not joined.
    pub async fn resident(&self, home: &Site) -> User {
        self.settle_at(&key_of(&self.name()), home).await
    }

    pub async fn settle_at(&self, key: &SecretKey, home: &Site) -> User {
        let user = self.device(key, Options { home: Some(home.hint()), ..Options::default() });
        user.group.client().register(&format!("{:.12}", user.id)).await.unwrap();
        user
    }

    /// Joins, and reads the first screen.
    pub async fn join(&self, user: &User) -> Session {
        let mut session = user.group.join(&self.link, &View::default()).await.unwrap();
        catch_up(&mut session).await;
        session
    }

    /// Someone with no home who has joined, and has no tail open.
    pub async fn member(&self) -> User {
        let user = self.user();
        self.join(&user).await;
        user
    }

    /// A circle of the owner's, with `members` added.
    pub async fn circle(&self, members: &[&User]) -> StreamId {
        let circle = self.owner.create_circle("circle", Policy::SinceJoin).await.unwrap();
        for member in members {
            self.admit(circle, member).await;
        }
        circle
    }

    /// The owner offers `member` a place, which they accept. Returns the position of that.
    pub async fn admit(&self, circle: StreamId, member: &User) -> u64 {
        self.owner.add(circle, member.id).await.unwrap();
        member.group.accept(circle).await.unwrap().position()
    }

    /// The owner says one thing in the group-wide stream. Returns its position.
    pub async fn say(&self, body: &str) -> u64 {
        self.owner.send_text(self.stream, body).await.unwrap().position()
    }

    /// The owner says `body` `count` times. Returns the last position.
    pub async fn repeat(&self, stream: StreamId, body: &str, count: usize) -> u64 {
        let (mut last, mut left) = (0, count);
        while left > 0 {
            let mut entries = Vec::new();
            for _ in 0..left.min(256).min((512 << 10) / body.len()) {
                entries.push(self.owner.sign(stream, text(body)).await.unwrap());
            }
            left -= entries.len();
            let verdicts = self.owner.submit(entries).await.unwrap();
            last = verdicts.results().last().unwrap().unwrap().position();
        }
        last
    }

    pub async fn chatter(&self, count: usize) -> u64 {
        self.repeat(self.stream, "chatter", count).await
    }

    /// A caller that builds its own requests. With a key, it calls as that server.
    pub fn wire(&self, server: Option<PublicKey>) -> Wire {
        let node = self.world.node(&format!("{}:0", self.name()));
        let mut wire = Wire::new(node.start(server.map(|key| key.0)), self.owner.id());
        (wire.is_server, wire.reader) = (server.is_some(), Some(self.owner.clone()));
        wire
    }

    /// The key "owner" lets `target` take `attempt` after `chain`, whatever the copy holds.
    pub async fn mandate(&self, chain: &Chain, target: &Site, attempt: u64) {
        let (server, group, records) = (target.key(), chain.group(), chain.records().to_vec());
        let mandate = Mandate { server, group, records, attempt, terms: Some(Terms::default()) };
        let request = Request::Mandate(key_of("owner").sign(mandate));
        assert_eq!(self.wire(None).call((target, 0), &request).await, Frame::Done);
    }

    /// Has the first server make `attempt`, and says nothing to the target. Returns why it failed, if it did.
    pub async fn bare_order(&self, target: &Site, attempt: u64) -> Option<HandoffOutcome> {
        let (wire, owner) = (self.wire(None), key_of("owner"));
        let order = owner.sign(self.owner.chain().unwrap().order(target.key()));
        let order = Operation::HandOff { order, target: target.hint(), attempt: Some(attempt) };
        let answer = wire.call((&self.first, 0), &wire.ask(&owner, order)).await;
        answer.statement().map(|statement| match statement.value.verdicts[..] {
            [Verdict::Handoff(outcome)] => outcome,
            _ => panic!("{answer:?}"),
        })
    }

    /// Replays all of the group-wide stream, and returns how many slots are withheld.
    pub async fn audit(&self) -> u64 {
        self.owner.audit(self.stream, 1, |_| {}).await.unwrap().progress.withheld
    }

    /// The owner's view of the group through one replica alone.
    pub fn through(&self, site: &Site, replica: usize) -> Group {
        let owner = self.device(&key_of("owner"), Options::default());
        let others = site.replicas().filter(|&other| other != replica);
        others.for_each(|other| self.world.cut(owner.node.address(), site.node(other).address()));
        owner.group.add_hint(site.hint());
        owner.group
    }
}
