//! Arbitrary bytes from another server or replica, put to real servers. `fuzz/` runs this too.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use guildhall_host::{Handler, Incoming, Response, Route};
use guildhall_protocol::{
    Card, Chain, Frame, Hash, Hint, Operation, Order, Policy, Request, Signed, Slots, Succession,
    Tip,
};
use guildhall_server::peers::{
    Assembly, Heard, NextStep, PeerFrame, PeerRequest, ReplicaRequest, Run, TenureId, Wanted,
};
use parking_lot::Mutex;

use super::*;

type Answer = Box<dyn Fn(PeerRequest) -> Option<Bytes> + Send>;

/// A server that gives whatever answer it is told to, or none.
pub struct Mock {
    pub hint: Hint,
    answer: Mutex<Answer>,
    assemblies: Mutex<BTreeMap<u64, Assembly>>,
}

impl Mock {
    pub fn start(scene: &Scene, key: &str, address: &str) -> Arc<Self> {
        let hint = Hint { server: key_of(key).public(), addresses: vec![address.into()] };
        let mock = Arc::new(Self {
            hint,
            answer: Mutex::new(Box::new(|_| None)),
            assemblies: <_>::default(),
        });
        let node = scene.world.node(address);
        node.start(Some(mock.hint.server.0));
        node.serve(mock.clone());
        mock
    }

    pub fn answer(&self, answer: impl Fn(PeerRequest) -> Option<Bytes> + Send + 'static) {
        *self.answer.lock() = Box::new(answer);
    }
}

impl Handler for Mock {
    fn handle(self: Arc<Self>, request: Incoming) -> Response {
        if request.route == Route::Client
            && matches!(Request::from_bytes(&request.body), Ok(Request::Mandate(_)))
        {
            return stream::iter([Frame::Done.to_bytes()]).boxed();
        }
        let answer = |body: &[u8]| {
            let answer = PeerRequest::from_bytes(body).ok().and_then(&*self.answer.lock());
            answer.map_or(stream::pending().boxed(), |frame| stream::iter([frame]).boxed())
        };
        let Ok(PeerRequest::Fragment { fragment, .. }) = PeerRequest::from_bytes(&request.body)
        else {
            return answer(&request.body);
        };
        let whole = self.assemblies.lock().entry(fragment.request).or_default().add(fragment);
        let rest = whole.unwrap().map(|body| answer(&body));
        stream::iter([PeerFrame::Received.to_bytes()]).chain(stream::iter(rest).flatten()).boxed()
    }
}

/// How the server "mock" accepts `order`: with the key of "tenure", holding nothing.
pub fn acceptance(order: Signed<Order>) -> PeerFrame {
    let (key, hint) = (key_of("mock"), config("mock", 1).hint());
    PeerFrame::Accepted {
        succession: key.sign(Succession { order, key: key_of("tenure").public() }),
        card: key.sign(Card {
            hint,
            serial: 1,
            name: "mock".into(),
            web: None,
            extensions: <_>::default(),
        }),
        sizes: Vec::new(),
        is_whole: false,
    }
}

/// A group's authority, a server that takes copies of the group, and mocks of their counterparts.
pub struct Peers {
    scene: Scene,
    chain: Arc<Chain>,
    second: Site,
    source: Arc<Mock>,
    target: Arc<Mock>,
    /// They call as the authority, and as a home that has a member.
    wires: [Wire; 2],
    member: User,
    attempt: u64,
}

impl Peers {
    pub async fn new() -> Self {
        let scene = Scene::new(Policy::Full).await;
        let (second, home) = (scene.site("second").await, scene.home("home").await);
        let member = scene.resident(&home).await;
        scene.join(&member).await;
        scene.chatter(66).await;
        let [source, target] = [("first", "source:0"), ("mock", "mock:0")]
            .map(|(key, address)| Mock::start(&scene, key, address));
        let mut wires = [scene.first.key(), home.key()].map(|key| scene.wire(Some(key)));
        wires[1].via = Some(home.key());
        let chain = scene.owner.chain().unwrap();
        Self { scene, chain, second, source, target, wires, member, attempt: 0 }
    }

    fn order(&self, to: &Hint) -> Signed<Order> {
        key_of("owner").sign(self.chain.order(to.server))
    }

    fn offer(&self) -> Bytes {
        let (records, source) = (self.chain.records().to_vec(), self.source.hint.clone());
        let order = self.order(&self.second.hint());
        PeerRequest::Offer { attempt: self.attempt, records, order, source }.to_bytes()
    }

    /// Valid inputs of [`Self::request`].
    pub async fn requests(&self) -> Vec<Vec<u8>> {
        let (tenure, stream, home) =
            (TenureId::current(&self.chain), self.scene.stream, &self.wires[1]);
        let commits = history(&self.scene.owner, stream).await;
        let copy = |count, then| {
            let slots = Slots::from_iter(commits.iter().take(count).map(|commit| commit.slot()));
            let opening = Tip::start(tenure.group, stream, 0).opening();
            let runs = vec![(Run { stream, born: 0, start: 0, slots }, Some(opening))];
            PeerRequest::Copy {
                tenure: tenure.next(),
                attempt: 0,
                refusals: Vec::new(),
                runs,
                then,
            }
            .to_bytes()
        };
        let settled = PeerRequest::Settled { tenure }.to_bytes();
        let to_target =
            [self.offer(), copy(3, NextStep::Ready(Hash::ZERO)), copy(65, NextStep::Wait), settled];
        let to_authority = [
            home.backfill(stream, self.member.id, 5),
            home.changes(1, [guildhall_trunk::Change::AddReader(self.member.id)]),
            home.pass(&home.ask(&self.member.key, Operation::Read(whole(stream)))),
        ];
        let to_source = [PeerRequest::Fate { tenure: tenure.next(), attempt: 1 }.to_bytes()];
        let to_replica = [
            ReplicaRequest::Read { tenure, stream, wanted: Wanted::Slots(1..68), cut: None },
            ReplicaRequest::Block { tenure, stream, index: 0 },
            ReplicaRequest::Holds { tenure },
            ReplicaRequest::Digests { log: 0 },
        ];
        let to_replica = to_replica.map(|request| guildhall_protocol::encode_versioned(&request));
        let kinds: [&[Bytes]; 4] = [&to_target, &to_authority, &to_replica, &to_source];
        let inputs = [0, 1, 2, 4].into_iter().zip(kinds).flat_map(|(kind, bodies)| {
            bodies.iter().map(move |body| [&[kind], &body[..]].concat())
        });
        inputs.collect()
    }

    /// The first byte picks who gets the rest. It must be answered, and stop no replica.
    pub async fn request(&mut self, input: &[u8]) {
        let Some((kind, body)) = input.split_first() else { return };
        let (mut body, replica) = (Bytes::copy_from_slice(body), usize::from(kind / 3 % 3));
        let (wire, site, route) = match kind % 3 {
            0 => (0, &self.second, Route::Server),
            1 if kind % 2 == 1 => (1, &self.scene.first, Route::Trunk),
            1 => (1, &self.scene.first, Route::Server),
            _ => (0, &self.scene.first, Route::Replica),
        };
        if route != Route::Replica
            && let Ok(mut request) = PeerRequest::from_bytes(&body)
        {
            // Each is for a fresh copy, since a bad one ends its attempt.
            if let PeerRequest::Offer { attempt, .. } | PeerRequest::Copy { attempt, .. } =
                &mut request
            {
                self.attempt += 2;
                for attempt in [self.attempt, self.attempt + 1] {
                    self.scene.mandate(&self.chain, &self.second, attempt).await;
                }
                self.wires[0].raw((&self.second, replica), route, self.offer()).await;
                *attempt = self.attempt + *attempt % 2;
                body = request.to_bytes();
            }
        }
        let answer = timeout(seconds(15), self.wires[wire].raw((site, replica), route, body)).await;
        let answer = answer.expect("an answer");
        assert!(
            Heard::from_prefixed(&answer).is_some()
                || guildhall_trunk::Down::from_prefixed(&answer).is_some()
        );
        self.assert_serving();
    }

    /// Valid inputs of [`Self::frame`].
    pub fn frames(&self) -> Vec<Vec<u8>> {
        let (heads, key) = (Hash::ZERO, key_of("tenure"));
        let frames = [
            (0, acceptance(self.order(&self.target.hint)).to_bytes()),
            (1, PeerFrame::Yes.to_bytes()),
            (1, PeerFrame::Ready { heads, signature: key.sign_digest(&heads) }.to_bytes()),
            (2, PeerFrame::No.to_bytes()),
            (2, Frame::Chain(self.chain.part(0, None)).to_bytes()),
        ];
        frames.map(|(kind, frame)| [&[kind], &frame[4..]].concat()).into()
    }

    /// The first byte picks what the rest answers: an offer, a copy or a question about an attempt.
    /// The group must stay with its authority, and take writes.
    pub async fn frame(&mut self, input: &[u8]) {
        let Some((&kind, body)) = input.split_first() else { return };
        let frame = Bytes::from([&(body.len() as u32).to_le_bytes(), body].concat());
        match Heard::from_prefixed(&frame) {
            // A frame has one encoding, which additions may follow.
            Some(Heard::Peer(heard)) => assert!(body.starts_with(&heard.to_bytes()[4..])),
            Some(Heard::Client(_)) => {}
            None => return,
        }
        if kind % 3 == 2 {
            self.attempt += 2;
            self.source.answer(move |_| Some(frame.clone()));
            self.scene.mandate(&self.chain, &self.second, self.attempt).await;
            self.wires[0].raw((&self.second, 0), Route::Server, self.offer()).await;
            sleep(ms(1100)).await;
        } else {
            self.target.answer(move |request| match request {
                PeerRequest::Offer { order, .. } if kind % 3 == 1 => {
                    Some(acceptance(order).to_bytes())
                }
                _ => Some(frame.clone()),
            });
            assert!(self.scene.owner.hand_off(&self.target.hint).await.is_err());
            within(seconds(60), "an abort", || !self.scene.first.is_in_phase("")).await;
            self.scene.say("still here").await;
        }
        self.assert_serving();
    }

    fn assert_serving(&self) {
        let mut statuses = [&self.scene.first, &self.second].into_iter().flat_map(Site::statuses);
        assert!(statuses.all(|status| status.serving));
    }
}
