//! Every kind of request on the client and server routes, from everyone who is outside.

use bytes::Bytes;
use guildhall_host::Route;
use guildhall_protocol::{
    Admission, Charter, Content, Frame, Hash, InviteTerms, Lookup, Open, Operation, Profile,
    RECORD_VERSION, Registration, Request, Role, SecretKey, Setting, StreamId, TailMode, Verdict,
    Wanted, decode_message,
};
use guildhall_trunk::Change;

use super::twin::{LODGER, OBSERVERS, SHARED, Twin, insider};
use crate::harness::*;

/// What an outsider might try to write to a circle.
fn attempts(wire: &Wire, user: &SecretKey, circle: StreamId) -> Vec<Content> {
    let (own, inside, invite) = (user.public(), insider(1).public(), key_of("dead invite"));
    let named = Profile { name: "misplaced".into(), home: None };
    vec![
        Content::join(wire.group, circle, &invite, own, Profile::default()),
        Content::join(wire.group, circle, &invite, own, named.clone()),
        Content::Create { name: "mine".into(), history: <_>::default(), profile: <_>::default() },
        text("knock"),
        Content::Leave,
        Content::Add { user: own },
        Content::Offer { user: own },
        Content::Offer { user: inside },
        Content::Accept,
        Content::Decline,
        Content::Upgrade,
        Content::Kick { user: inside },
        Content::Ban { user: inside },
        Content::Unban { user: own },
        Content::SetRole { user: inside, role: Role::Member },
        Content::SetProfile(named),
        Content::Set(Setting::KeysOpen(true)),
        Content::Invite { key: own, terms: InviteTerms { expires: 1, uses: None } },
        guildhall_protocol::Rule::Heir(Some(inside)).into(),
        Content::PauseInvite { key: invite.public(), is_paused: false },
        Content::Revoke { key: invite.public() },
        Content::Retract { position: 1, salt_hash: Hash::ZERO },
        Content::Purge { ranges: vec![0..1, 5..50] },
        Content::PassOwnership { user: inside, record: None },
        Content::Removal { user: inside },
        Content::Timeout { user: inside, for_s: 60 },
        Content::KeepInvite { key: invite.public(), is_lasting: true },
        guildhall_protocol::Rule::Previewed(true).into(),
    ]
}

impl Twin {
    pub async fn record(&self, label: &str, at: At<'_>, wire: &Wire, request: &Request) -> Frame {
        let witnesses = vec![self.home.key(), self.mixed_home.key()];
        let body = Wanted { witnesses, held: Some((0, 0)) }.added_to(request.to_bytes());
        let bytes = self.record_raw(label, at, wire, Route::Client, body).await;
        let mut answer = &bytes[..];
        while Frame::is_status(answer) {
            answer = &answer[6..];
        }
        decode_message(&answer[4..]).unwrap()
    }

    async fn record_raw(
        &self,
        label: &str,
        at: At<'_>,
        wire: &Wire,
        route: Route,
        body: Bytes,
    ) -> Vec<u8> {
        let mut reply = wire.send(at, route, body).await.unwrap();
        let (bytes, ended) = drain(&mut reply, ms(500)).await;
        assert!(ended && !bytes.is_empty(), "{label}");
        let label = format!("{label}, at {} at {}", at.0.config.name, wire.now());
        self.transcript.lock().push((label, bytes.clone()));
        bytes
    }

    /// An order that follows the genesis.
    pub fn order(&self, signer: &SecretKey, target: &Site) -> Request {
        let order = signer.sign(self.scene.owner.chain().unwrap().order(target.key()));
        self.wire.ask(signer, Operation::HandOff { order, target: target.hint(), attempt: Some(1) })
    }

    fn wire_as(&self, server: Option<&Site>, via: Option<&Site>) -> Wire {
        let mut wire = self.scene.wire(server.map(Site::key));
        (wire.tenure, wire.via) = (self.wire.tenure, via.map(Site::key));
        wire
    }

    /// Circles that are hidden in some runs and absent in others, then one that is never made.
    fn unseen(&self) -> Vec<StreamId> {
        [0, 1, 2, 3, 1000].map(|circle| self.creation(circle).stream).to_vec()
    }

    fn tail(&self, mode: TailMode) -> Operation {
        let channels = self.channel.map(|channel| (channel, mode)).into_iter().collect();
        Operation::Open(Open { tail: Some(mode), channels, ..Open::default() })
    }

    pub async fn open_tails(&self) {
        let (authority, stream) = ((self.authority(), 1), self.scene.stream);
        let modes = [TailMode::Full, TailMode::Messages, TailMode::Heads].into_iter().cycle();
        for (name, mode) in OBSERVERS.into_iter().zip(modes) {
            let request = self.wire.ask(&key_of(name), self.tail(mode));
            self.record_tail(name, self.wire.begin(authority, &request).await);
        }
        let (outsider, via_home) = (key_of("outsider"), self.wire_as(None, Some(&self.home)));
        let request = via_home.ask(&outsider, self.tail(TailMode::Full));
        self.record_tail("a tail via the home", via_home.begin((&self.home, 0), &request).await);
        self.open_tails_at_the_mixed_home().await;
        let home = self.wire_as(Some(&self.home), None);
        // It also claims people who never chose it, and follows circles that it has nobody in.
        let readers =
            [outsider, insider(0), insider(1)].map(|user| Change::AddReader(user.public()));
        let streams = self.unseen().into_iter().chain([stream]).chain(self.channel);
        let follows = streams.map(|stream| Change::Follow { stream, from: 0, is_light: false });
        self.record_tail(
            "the home",
            home.trunk(authority, 1, readers.into_iter().chain(follows)).await,
        );
    }

    /// The insider makes the home follow hidden circles, and cache their pages.
    async fn open_tails_at_the_mixed_home(&self) {
        let (at, wire) = ((&self.mixed_home, 0), self.wire_as(None, Some(&self.mixed_home)));
        let follow = |user| wire.ask(&user, self.tail(TailMode::Full));
        let mut hidden = wire.begin(at, &follow(insider(LODGER))).await;
        tokio::spawn(async move { drain(&mut hidden, HOUR).await });
        for circle in self.unseen() {
            wire.call(at, &wire.ask(&insider(LODGER), Operation::Read(whole(circle)))).await;
        }
        self.record_tail("the neighbour", wire.begin(at, &follow(key_of("neighbour"))).await);
        for mode in [TailMode::Messages, TailMode::Heads] {
            let request = wire.ask(&key_of("neighbour"), self.tail(mode));
            self.record_tail(&format!("the neighbour's {mode:?}"), wire.begin(at, &request).await);
        }
    }

    pub async fn probe(&self, replica: usize) {
        let at = (self.authority(), replica);
        for name in OBSERVERS {
            self.probe_streams(name, at, &self.wire_as(None, None)).await;
            self.probe_the_rest(name, at).await;
        }
        self.probe_streams("outsider", (&self.home, 0), &self.wire_as(None, Some(&self.home)))
            .await;
        let beside_insider = self.wire_as(None, Some(&self.mixed_home));
        self.probe_streams("neighbour", (&self.mixed_home, 0), &beside_insider).await;
        for witness in [&self.home, &self.mixed_home] {
            let servers = vec![self.authority().key()];
            let poll = Request::Vouch { servers, root: Hash::ZERO, tick: None };
            self.record("a poll", (witness, 0), &self.wire, &poll).await;
        }
        self.probe_as_home(at).await;
        self.probe_the_standby(replica).await;
        self.probe_the_cursor().await;
        let mut stale = self.scene.wire(None);
        stale.tenure = 0;
        let request = stale.ask(&key_of("outsider"), open(Vec::new(), None));
        self.record("the first tenure", (&self.scene.first, replica), &stale, &request).await;
        let replay = self.wire.submit(self.keepsake.clone().into_iter().collect());
        self.record("an old entry of a circle that was left", at, &self.wire, &replay).await;
    }

    /// Comes right after the hidden writes, since other probes write too.
    pub async fn ask_for_the_lag(&self) {
        let chain = self.scene.owner.chain().unwrap();
        let Some(server) = chain.provisions().standby else { return };
        let (group, chain) = (chain.group(), chain.part(0, None));
        let word = key_of("owner").sign(guildhall_protocol::Endorsement { server, group, chain });
        let request = Request::Lag { clock: 0, word, cosignature: None };
        self.record("the lag", (&self.second, 0), &self.wire, &request).await;
    }

    async fn probe_the_standby(&self, replica: usize) {
        let (chain, outsider) = (self.scene.owner.chain().unwrap(), key_of("outsider"));
        let Some(server) = chain.provisions().standby else { return };
        let (group, part, mut wire) =
            (chain.group(), chain.part(0, None), self.wire_as(None, None));
        wire.tenure += 1;
        let mut requests = vec![
            Request::Chain { group, known: 0, last: None },
            reopening(
                part.clone(),
                outsider.sign(chain.loss_order(server)),
                guildhall_protocol::CopyChoice::Named,
            ),
            Request::Lag {
                clock: 0,
                word: outsider.sign(guildhall_protocol::Endorsement { server, group, chain: part }),
                cosignature: None,
            },
        ];
        let streams = self.unseen().into_iter().chain([self.scene.stream]);
        requests.extend(streams.map(|stream| wire.ask(&outsider, Operation::Read(whole(stream)))));
        for request in requests {
            self.record("the standby", (&self.second, replica), &wire, &request).await;
        }
    }

    async fn probe_streams(&self, name: &str, at: At<'_>, wire: &Wire) {
        let user = key_of(name);
        for stream in [self.scene.stream, self.creation(SHARED).stream] {
            for read in every_read(stream) {
                self.record(&format!("{name}: {read:?}"), at, wire, &wire.ask(&user, read)).await;
            }
        }
        let mut answers = Vec::new();
        for circle in self.unseen() {
            let sign = |content| wire.entry(&user, circle, content);
            let entries: Vec<_> = attempts(wire, &user, circle).into_iter().map(sign).collect();
            let door = (wire.group, circle, user.public());
            let pass = Admission::sign(&key_of("dead invite"), door, Some(wire.now() + 3600));
            let mut by_pass = sign(pass.join(Profile::default()));
            by_pass.entry.annex.pass = pass.pass;
            by_pass.entry = by_pass.entry.signed(&user, wire.group, circle);
            let join = Open {
                joins: [&entries[..2], &[by_pass]].concat(),
                wants: vec![whole(circle)],
                ..Open::default()
            };
            let asks = every_read(circle).into_iter().chain([Operation::Open(join)]);
            let requests = asks.map(|ask| wire.ask(&user, ask)).chain([wire.submit(entries)]);
            let mut answer = Vec::new();
            for (index, request) in requests.enumerate() {
                let label = format!("{name}: request {index} about {circle:?}");
                let frame = self.record(&label, at, wire, &request).await;
                assert!(verdicts(&frame).iter().all(|it| matches!(it, Verdict::Refused(_))));
                answer.push((verdicts(&frame).to_vec(), frame.to_bytes().len()));
            }
            answers.push(answer);
        }
        assert!(answers.iter().all(|answer| *answer == answers[0]), "hidden differs from absent");
    }

    async fn probe_the_rest(&self, name: &str, at: At<'_>) {
        let (key, wire, group) = (key_of(name), &self.wire, self.wire.group);
        let (user, server) = (key.public(), at.0.key());
        let snapshot = wire.call(at, &wire.ask(&key, open(Vec::new(), None))).await;
        let Frame::Snapshot { statement, .. } = snapshot else { panic!("{snapshot:?}") };
        let chain = self.scene.owner.chain().unwrap();
        let lookup = Lookup {
            user,
            home: server,
            group,
            known: 0,
            tenure: 0,
            last: None,
            hints: Vec::new(),
            certificate: None,
        };
        let stale = key.sign(guildhall_protocol::Order { tenure: 9, ..chain.order(server) });
        let requests = [
            Request::Chain { group, known: 0, last: None },
            Request::Lookup(key.sign(lookup)),
            Request::Register(key.sign(Registration {
                place: 0,
                user,
                home: server,
                handle: name.into(),
                certificate: None,
            })),
            Request::Found(key.sign(Charter {
                version: RECORD_VERSION,
                owner: user,
                server,
                salt: [0; 16],
            })),
            Request::Compare { group, chain: Some(chain.part(0, None)) },
            Request::Witness { group, chain: chain.part(0, None), statement: Some(statement) },
            wire.ask(&key, Operation::Offers { after: StreamId::ZERO }),
            wire.ask(&key, Operation::Homes),
            wire.ask(&key, Operation::Preview(self.scene.link.admissions(user).unwrap()[0].1)),
            wire.ask(&key, Operation::check(&[])),
            wire.ask(
                &key,
                Operation::HandOff { order: stale, target: at.0.hint(), attempt: Some(1) },
            ),
        ];
        for (index, request) in requests.iter().enumerate() {
            self.record(&format!("{name}: errand {index}"), at, wire, request).await;
        }
    }

    /// The outsider's home passes an open to the replica that has its trunk, and claims the start
    /// of every stream. So the answer shows how far that trunk has got, and starts more on it.
    async fn probe_the_cursor(&self) {
        let streams = [self.scene.stream, self.creation(SHARED).stream];
        let wants = self.unseen().into_iter().chain(streams).map(whole).collect();
        let wire = self.wire_as(Some(&self.home), Some(&self.home));
        let body = wire.pass(&wire.ask(&key_of("outsider"), open(wants, Some(TailMode::Full))));
        let (label, at) = ("the home: an open", (self.authority(), 1));
        self.record_raw(label, at, &wire, Route::Trunk, body).await;
    }

    /// The outsider's home asks for its own member, and for people who never chose it.
    async fn probe_as_home(&self, at: At<'_>) {
        let wire = self.wire_as(Some(&self.home), None);
        let users = [key_of("outsider"), key_of("removed"), insider(0), insider(1)];
        let users = users.map(|user| user.public());
        let chain = self.scene.owner.chain().unwrap();
        let order = key_of("owner").sign(chain.order(at.0.key()));
        let steps = wire.handoff_steps(&chain, order, self.home.hint());
        let mut bodies = Vec::new();
        let via_home = self.wire_as(None, Some(&self.home));
        for stream in self.unseen().into_iter().chain([self.scene.stream]) {
            bodies.extend(users.map(|user| wire.backfill(stream, user, 0)));
            let read = via_home.ask(&key_of("outsider"), Operation::Read(whole(stream)));
            bodies.push(wire.pass(&Request::Ask(read.ask().unwrap().clone())));
        }
        let steps = steps.into_iter().map(|body| (Route::Server, body));
        let bodies = steps.chain(bodies.into_iter().map(|body| (Route::Trunk, body)));
        for (index, (route, body)) in bodies.enumerate() {
            self.record_raw(&format!("the home: request {index}"), at, &wire, route, body).await;
        }
    }
}
