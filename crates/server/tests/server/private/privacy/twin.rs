//! One run of a pair. Keys, salts and the second in which each step falls are the same in both
//! runs, so their responses can be compared with nothing masked.

use std::sync::Arc;

use futures::StreamExt;
use guildhall_host::{Handler, Reply};
use guildhall_protocol::limits::IDLE_STATUS_PERIOD;
use guildhall_protocol::{
    Addressed, ChannelChange, Content, Entry, Frame, InviteTerms, Keyring, Policy, Profile,
    Request, Role, SecretKey, Setting, StreamId, Verdict, decode_message, encode,
};
use guildhall_server::Server;
use guildhall_testhost::{Image, START_UNIX_SECONDS, World};
use parking_lot::Mutex;

use crate::harness::*;

pub const INSIDERS: usize = 3;
/// The insider who has a home.
pub const LODGER: usize = INSIDERS - 1;
/// None of them is in a hidden circle, though the first three once were.
pub const OBSERVERS: [&str; 5] = ["outsider", "moderator", "removed", "owner", "stranger"];
/// The circle that the observers have left. It exists in both runs.
const FORMER: usize = 0;
/// The circle that the outsider and the moderator share with the insiders.
pub const SHARED: usize = usize::MAX;
/// The seconds that a restore is given.
const RESTORE_S: u64 = 20;

/// What was asked, and the bytes that came back.
pub type Transcript = Vec<(String, Vec<u8>)>;

/// What happens in both runs, most of it to an insider.
#[derive(Clone, Debug)]
pub enum Visible {
    Post(usize),
    Kick(usize),
    Leave(usize),
    Rejoin(usize),
    /// Three newcomers join, whom a light tail skips.
    Crowd(usize),
    Nothing,
    /// They show the certificate of their next key.
    ReplaceKey(usize),
    Purge,
    HandOff,
    BackUp,
    /// The first server goes on from its backup.
    Lose,
    /// The second server becomes the standby.
    NameStandby,
    Rescue,
    /// The moderator makes one. From then on posts go there too, and every tail follows it.
    Channel,
    /// The owner allows previews, and times the outsider and an insider out.
    Door(usize),
}

/// What a circle's creator does in it, having created it if need be.
#[derive(Clone, Debug)]
pub struct Hidden {
    pub circle: usize,
    pub act: Act,
}

#[derive(Clone, Debug)]
pub enum Act {
    Post(usize),
    Add(usize),
    Kick(usize),
    BanObservers,
    DeadInvite,
    Purge,
    ExpireQuickly,
    /// Sets rules, and pauses an invite that the observers hold.
    Lock,
}

pub struct Twin {
    pub scene: Scene,
    pub second: Site,
    pub home: Site,
    /// The home of the neighbour, who is in no circle, and of an insider.
    pub mixed_home: Site,
    /// For all that is the same in both runs.
    pub wire: Wire,
    /// For hidden circles, so that the other's salts do not count their entries.
    secret: Wire,
    /// An entry that the outsider saw committed before leaving the circle.
    pub keepsake: Option<Addressed>,
    pub channel: Option<StreamId>,
    pub transcript: Arc<Mutex<Transcript>>,
    backup: Vec<Image>,
    has_moved: bool,
    began: Instant,
    /// How finely the times of frames are compared.
    grain_ms: u128,
}

pub fn insider(number: usize) -> SecretKey {
    key_of(&format!("insider-{}", number % INSIDERS))
}

pub async fn transcript(
    steps: &[Visible],
    hidden: &[Vec<Hidden>],
    wrap: fn(Arc<Server>) -> Arc<dyn Handler>,
) -> Transcript {
    let mut twin = Twin::new().await;
    // How long a copy or a restore takes is a known timing channel.
    if steps.iter().any(|step| matches!(step, Visible::HandOff | Visible::Lose)) {
        twin.grain_ms = 1000;
    }
    for replica in twin.scene.first.replicas() {
        twin.scene.first.node(replica).serve(wrap(twin.scene.first.server(replica)));
    }
    twin.at(10).await;
    twin.populate().await;
    let mut second = 15;
    for (step, hidden) in steps.iter().zip(hidden) {
        twin.at(second).await;
        twin.hide(hidden).await;
        twin.at(second + 1).await;
        twin.ask_for_the_lag().await;
        twin.open_tails().await;
        twin.at(second + 2).await;
        twin.show(step).await;
        second += if matches!(step, Visible::Lose) { RESTORE_S } else { 0 };
        twin.at(second + 3).await;
        twin.probe(second as usize % 3).await;
        second += 4;
    }
    // Every tail stays for its idle statuses.
    twin.at(second + 4 + IDLE_STATUS_PERIOD.as_secs()).await;
    twin.transcript.lock().clone()
}

impl Twin {
    async fn new() -> Self {
        let (began, world) = (Instant::now(), World::new(1));
        let site = async |name, replicas| {
            // Each replica has its own ticks, so the home must not get to choose.
            let mut config = config(name, replicas);
            config.addresses = vec![config.replicas[replicas / 2].clone()];
            Site::new(&world, config, true).await
        };
        let (first, second, home, mixed_home) =
            tokio::join!(site("first", 3), site("second", 3), site("home", 1), site("mixed", 1));
        let scene = Scene::on(world.clone(), first, Policy::Full).await;
        let (wire, secret) = (scene.wire(None), scene.wire(None));
        Self {
            scene,
            second,
            home,
            mixed_home,
            wire,
            secret,
            keepsake: None,
            channel: None,
            transcript: <_>::default(),
            backup: Vec::new(),
            has_moved: false,
            began,
            grain_ms: 200,
        }
    }

    async fn at(&self, second: u64) {
        let due = self.began + seconds(second) + ms(200);
        assert!(Instant::now() < due, "a step overran its second");
        tokio::time::sleep_until(due).await;
    }

    pub fn authority(&self) -> &Site {
        if self.has_moved { &self.second } else { &self.scene.first }
    }

    /// The entry that creates a circle, which names it whether or not it is ever submitted.
    pub fn creation(&self, circle: usize) -> Addressed {
        let (name, profile) = (format!("circle {circle}"), Profile::default());
        let content = Content::Create { name, history: Policy::Full, profile };
        let lifetime_s = if circle == FORMER { 10 } else { 290 };
        let (group, deadline) = (self.wire.group, START_UNIX_SECONDS as u32 + lifetime_s);
        let entry =
            Entry::sign(&insider(circle), group, StreamId::ZERO, [0; 16], deadline, content);
        Addressed { stream: entry.circle(group), entry }
    }

    fn join(&self, user: &SecretKey, profile: Profile) -> Addressed {
        let (stream, invite) = &self.scene.link.invites[0];
        let content = Content::join(self.wire.group, *stream, invite, user.public(), profile);
        self.wire.entry(user, *stream, content)
    }

    async fn populate(&mut self) {
        let [outsider, moderator, removed, owner, _] = OBSERVERS.map(key_of);
        self.scene.settle_at(&outsider, &self.home).await.group.time().await.unwrap();
        let (wire, stream) = (&self.wire, self.scene.stream);
        for user in [key_of("neighbour"), insider(LODGER)] {
            self.scene.settle_at(&user, &self.mixed_home).await.group.time().await.unwrap();
        }
        let lodgers = [key_of("neighbour"), insider(LODGER)].map(|user| (user, &self.mixed_home));
        for (user, home) in [(outsider.clone(), &self.home)].into_iter().chain(lodgers) {
            let profile = Profile { name: String::new(), home: Some(home.key()) };
            let Request::Submit(mut submit) = wire.submit(vec![self.join(&user, profile)]) else {
                unreachable!("it names no home to go through")
            };
            submit.home = Some(home.hint());
            let frame = wire.call((self.authority(), 0), &Request::Submit(submit)).await;
            assert!(matches!(verdicts(&frame), [Verdict::Committed(_)]), "{frame:?}");
        }
        let mut entries = Vec::new();
        let others = (0..LODGER).map(insider).chain([moderator.clone(), removed.clone()]);
        entries.extend(others.map(|user| self.join(&user, Profile::default())));
        let promotion = Content::SetRole { user: moderator.public(), role: Role::Moderator };
        entries.push(wire.entry(&owner, stream, promotion));

        let brief =
            |circle, id, content| wire.entry_until(&insider(circle), id, content, wire.now());
        let [former, shared] = [FORMER, SHARED].map(|circle| self.creation(circle).stream);
        for (circle, id) in [(FORMER, former), (SHARED, shared)] {
            let add = |user: &SecretKey| {
                let offer = brief(circle, id, Content::Offer { user: user.public() });
                [offer, wire.entry_until(user, id, Content::Accept, wire.now())]
            };
            let added = [&outsider, &moderator, &removed, &insider(circle % INSIDERS + 1)].map(add);
            entries.extend([self.creation(circle)].into_iter().chain(added.into_iter().flatten()));
        }
        let keepsake = brief(FORMER, former, text("bye"));
        entries.push(keepsake.clone());
        entries
            .extend([&outsider, &moderator].map(|user| wire.entry(user, former, Content::Leave)));
        entries.push(wire.entry(&owner, stream, Content::Kick { user: removed.public() }));
        let frame = wire.call((self.authority(), 0), &wire.submit(entries)).await;
        assert!(verdicts(&frame).iter().all(|it| matches!(it, Verdict::Committed(_))), "{frame:?}");
        self.keepsake = Some(keepsake);
    }

    async fn hide(&self, hidden: &[Hidden]) {
        let mut entries = Vec::new();
        for Hidden { circle, act } in hidden {
            let key = key_of("dead invite").public();
            let contents = match *act {
                Act::Post(count) => vec![text("hidden"); count],
                Act::Add(user) => vec![Content::Offer { user: insider(user).public() }],
                Act::Kick(user) => vec![Content::Kick { user: insider(user).public() }],
                Act::BanObservers => {
                    OBSERVERS.map(|name| Content::Ban { user: key_of(name).public() }).to_vec()
                }
                Act::DeadInvite => {
                    vec![Content::Invite { key, terms: InviteTerms { expires: 1, uses: None } }]
                }
                Act::Lock => vec![
                    Content::Invite { key, terms: InviteTerms { expires: u32::MAX, uses: None } },
                    Content::PauseInvite { key, is_paused: true },
                    guildhall_protocol::Rule::ReadOnly(true).into(),
                    guildhall_protocol::Rule::SlowS(60).into(),
                ],
                Act::Purge => vec![text("oops"), Content::Purge { ranges: vec![0..1, 1..2] }],
                Act::ExpireQuickly => vec![Content::Set(Setting::RetentionS(Some(1)))],
            };
            let (creation, author) = (self.creation(*circle), insider(*circle));
            let sign = |content| self.secret.entry(&author, creation.stream, content);
            entries.extend([creation.clone()].into_iter().chain(contents.into_iter().map(sign)));
            if let Act::Add(user) = *act {
                entries.push(self.secret.entry(&insider(user), creation.stream, Content::Accept));
            }
        }
        for entries in entries.chunks(256) {
            let request = self.wire.submit(entries.to_vec());
            let frame = self.secret.call((self.authority(), 0), &request).await;
            assert_eq!(verdicts(&frame).len(), entries.len());
        }
    }

    async fn show(&mut self, step: &Visible) {
        let (wire, stream, moderator) = (&self.wire, self.scene.stream, key_of("moderator"));
        let entries = match *step {
            Visible::Post(user) => [stream, self.creation(SHARED).stream]
                .into_iter()
                .chain(self.channel)
                .map(|stream| wire.entry(&insider(user), stream, text("hello")))
                .collect(),
            Visible::Channel => {
                let change =
                    ChannelChange::Create { name: "news".into(), history: Policy::SinceJoin };
                let creation = wire.entry(&moderator, stream, change.into());
                self.channel = creation.entry.channel(wire.group);
                vec![creation]
            }
            Visible::Door(user) => {
                let silence = |user: SecretKey| Content::Timeout { user: user.public(), for_s: 6 };
                let previewed = guildhall_protocol::Rule::Previewed(true).into();
                let contents = [previewed, silence(key_of("outsider")), silence(insider(user))];
                contents.map(|it| wire.entry(&key_of("owner"), stream, it)).into()
            }
            Visible::Kick(user) => {
                vec![wire.entry(&moderator, stream, Content::Kick { user: insider(user).public() })]
            }
            Visible::Leave(user) => vec![wire.entry(&insider(user), stream, Content::Leave)],
            Visible::Rejoin(user) => vec![self.join(&insider(user), Profile::default())],
            Visible::Crowd(number) => {
                let newcomer = |it| key_of(&format!("newcomer-{number}-{it}"));
                (0..3).map(|it| self.join(&newcomer(it), Profile::default())).collect()
            }
            Visible::Nothing => return,
            Visible::Purge => {
                let last = wire.entry(&moderator, stream, text("spam"));
                vec![
                    last,
                    wire.entry(&moderator, stream, Content::Purge { ranges: vec![0..1, 1..11] }),
                ]
            }
            Visible::HandOff => {
                let order = self.order(&key_of("owner"), &self.second);
                self.scene.mandate(&self.scene.owner.chain().unwrap(), &self.second, 1).await;
                self.record("the handoff", (self.authority(), 0), wire, &order).await;
                self.scene.owner.locate().await.unwrap();
                (self.wire.tenure, self.has_moved) = (1, true);
                return;
            }
            Visible::ReplaceKey(user) => {
                let keys = Keyring::from(insider(user)).with_recovery([1; 16]).unwrap();
                let request = wire.present(&keys.replacement(0).unwrap());
                // Its answer is an insider's, so it is not compared.
                let frame = wire.call((self.authority(), 0), &request).await;
                assert!(matches!(frame, Frame::Verdicts(_)), "{frame:?}");
                // Whoever has the old key is an outsider now.
                let circles = [FORMER, 1, 2, 3, SHARED].map(|circle| self.creation(circle).stream);
                let knocks =
                    |id| [text("mine"), Content::Accept].map(|it| wire.entry(keys.first(), id, it));
                circles.into_iter().flat_map(knocks).collect()
            }
            Visible::NameStandby => {
                return self.scene.owner.set_standby(Some(&self.second.hint())).await.unwrap();
            }
            Visible::Rescue => {
                self.scene.owner.rescue(None).await.unwrap();
                (self.wire.tenure, self.has_moved) = (1, true);
                return;
            }
            Visible::BackUp => return self.backup = vec![self.scene.first.back_up().remove(0); 3],
            Visible::Lose => {
                let second = self.began.elapsed().as_secs();
                self.scene.first.restore(&self.backup).await;
                self.at(second + RESTORE_S).await;
                self.scene.first.server(0).reopen(false).await.unwrap();
                self.wire.tenure = self.scene.owner.locate().await.unwrap().current().number;
                return;
            }
        };
        self.record(&format!("{step:?}"), (self.authority(), 0), wire, &wire.submit(entries)).await;
    }

    /// Keeps reading `reply`, and notes when each frame arrives. Within one grain of time,
    /// which stream's frames come first is up to the scheduler.
    pub fn record_tail(&self, label: &str, mut reply: Reply) {
        let (transcript, began, grain_ms) = (self.transcript.clone(), self.began, self.grain_ms);
        let row = transcript.lock().len();
        transcript
            .lock()
            .push((format!("{label}, from second {}", began.elapsed().as_secs()), Vec::new()));
        tokio::spawn(async move {
            let mut frames = std::collections::BTreeMap::<_, Vec<u8>>::new();
            while let Some(Ok(frame)) = reply.next().await {
                let stream = match decode_message(&frame[4..]) {
                    Ok(Frame::Tail(tail)) => Some(tail.statement.value.heads[0].stream),
                    _ => None,
                };
                frames
                    .entry((began.elapsed().as_millis() / grain_ms, stream))
                    .or_default()
                    .extend(frame);
                transcript.lock()[row].1 = encode(&frames);
            }
        });
    }
}
