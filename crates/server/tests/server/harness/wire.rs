//! Requests built by hand, and responses as raw bytes.

use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use futures::StreamExt;
use guildhall_host::{Call, Frames, Host, Lane, NetError, Reply, Route};
use guildhall_protocol::limits::FRAME_BYTES_MAX;
use guildhall_protocol::{
    Addressed, Ask, Card, Chain, Content, Entry, Frame, GroupId, Hash, Hint, MapName, Open,
    Operation, Order, Problem, PublicKey, Refusal, Relayed, Request, SecretKey, Signed, StreamId,
    Submit, TailMode, Time, Verdict, Want, Window, decode_message, encode_versioned,
};
use guildhall_server::peers::{NextStep, PeerRequest, TenureId};
use guildhall_trunk::{Change, Down, Held, HeldStream, Up};

use super::{Duration, Instant, Site};

const SECRET: [u8; 16] = [0; 16];

/// One replica of a server.
pub type At<'a> = (&'a Site, usize);

/// What it sends depends only on the time and on how many entries it has signed.
pub struct Wire {
    host: Host,
    pub group: GroupId,
    pub tenure: u32,
    /// The home that its asks name.
    pub via: Option<PublicKey>,
    /// Whether it sends asks as a home does, without their secret.
    pub is_server: bool,
    /// What it passes requests on with, as a home.
    pub card: Option<Signed<Card>>,
    /// Whose chain says which record began `tenure`.
    pub reader: Option<guildhall_client::Group>,
    salts: AtomicU64,
}

pub fn whole(stream: StreamId) -> Want {
    Want { stream, known: Some(0), window: Window::From { start: 0, count: 4096 } }
}

/// The same slots as a first screen, which a snapshot carries up to a full page of.
pub fn whole_screen(stream: StreamId) -> Want {
    Want { window: Window::newest(4096), ..whole(stream) }
}

pub fn open(wants: Vec<Want>, tail: Option<TailMode>) -> Operation {
    Operation::Open(Open { wants, tail, ..Open::default() })
}

/// Every way to read `stream` that does not go on as a tail.
pub fn every_read(stream: StreamId) -> Vec<Operation> {
    let list = |map| Operation::List { stream, map, from: Hash::ZERO, rows: 100 };
    let newest = Want { stream, known: None, window: Window::newest(3) };
    let messages = Want { window: Window::newest_messages(50), ..newest };
    let reads = [whole(stream), newest].map(Operation::Read);
    let lists = [MapName::Roster, MapName::Bans, MapName::Invites, MapName::Timeouts].map(list);
    let others =
        [open(vec![whole(stream)], None), Operation::Seal { stream, tenure: 0, shown: None }];
    reads
        .into_iter()
        .chain(lists)
        .chain(others)
        .chain([Operation::Own { stream, from: 0 }])
        .chain([
            Operation::Read(messages),
            Operation::Members { want: newest, users: vec![PublicKey::ZERO] },
        ])
        .collect()
}

impl Wire {
    pub fn new(host: Host, group: GroupId) -> Self {
        Self {
            host,
            group,
            tenure: 0,
            via: None,
            is_server: false,
            card: None,
            reader: None,
            salts: 0.into(),
        }
    }

    pub fn now(&self) -> Time {
        self.host.clock.wall().as_secs() as Time
    }

    pub fn entry(&self, author: &SecretKey, stream: StreamId, content: Content) -> Addressed {
        self.entry_until(author, stream, content, self.now() + 120)
    }

    pub fn entry_until(
        &self,
        author: &SecretKey,
        stream: StreamId,
        content: Content,
        deadline: Time,
    ) -> Addressed {
        let salt = u128::from(self.salts.fetch_add(1, Ordering::Relaxed)).to_le_bytes();
        Addressed {
            stream,
            entry: Entry::sign(author, self.group, stream, salt, deadline, content),
        }
    }

    pub fn submit(&self, entries: Vec<Addressed>) -> Request {
        let submit = Submit {
            sealed: None,
            group: self.group,
            tenure: self.tenure,
            record: None,
            nonce: [0; 16],
            entries,
            home: None,
            proof: None,
            extensions: <_>::default(),
        };
        match self.via.filter(|_| !self.is_server) {
            Some(home) => {
                Request::via_home(&super::key_of("anyone"), home, Relayed::Submit(submit))
            }
            None => Request::Submit(submit),
        }
    }

    pub fn ask(&self, user: &SecretKey, operation: Operation) -> Request {
        let Self { group, tenure, via, .. } = *self;
        let (nonce, expires) = (Ask::nonce_of(&SECRET), self.now() + 120);
        let ask = Ask {
            group,
            tenure,
            record: self.record(),
            user: user.public(),
            via,
            nonce,
            expires,
            operation,
            certificate: None,
            extensions: <_>::default(),
        };
        match self.is_server {
            true => Request::Ask(user.sign(ask)),
            false => Request::for_ask(user, user.sign(ask), SECRET),
        }
    }

    /// A direct ask that is made for the certificate of `keys`.
    pub fn present(&self, keys: &guildhall_protocol::Keyring) -> Request {
        let ask = self.ask(keys.first(), Operation::Heads).ask().expect("it is one").value.clone();
        Request::Ask(keys.signing().sign(Ask { certificate: keys.credential(), ..ask }))
    }

    /// That of a tenure which the reader does not know of is made up.
    fn record(&self) -> Option<Hash> {
        let chain =
            self.reader.as_ref().filter(|it| it.id() == self.group).and_then(|it| it.chain());
        let record = chain.and_then(|chain| Some(chain.tenure(self.tenure)?.record));
        self.via.is_none().then(|| record.unwrap_or(Hash(self.group.0)))
    }

    fn id(&self) -> TenureId {
        TenureId { group: self.group, number: self.tenure }
    }

    pub fn backfill(&self, stream: StreamId, user: PublicKey, from: u64) -> Bytes {
        encode_versioned(&Up::Backfill {
            group: self.group,
            tenure: self.tenure,
            stream,
            user,
            from,
            is_light: false,
        })
    }

    /// Passes `request` on as a home that claims to hold the start of the stream.
    pub fn pass(&self, request: &Request) -> Bytes {
        let held = HeldStream { runs: vec![0..2, 2..4], is_flowing: true, ..HeldStream::default() };
        let streams = match request.ask().map(|ask| &ask.value.operation) {
            Some(Operation::Read(want)) => vec![want.stream],
            Some(Operation::Open(open)) => open.wants.iter().map(|want| want.stream).collect(),
            _ => Vec::new(),
        };
        let streams = streams.into_iter().map(|stream| (stream, held.clone())).collect();
        let (request, held) =
            (passed(request), Some(Held { trunk: Some(1), streams, ..Held::default() }));
        encode_versioned(&Up::Pass {
            tenure: self.tenure,
            record: None,
            time_left_ms: u32::MAX,
            request,
            held,
            opening: None,
            more: Vec::new(),
            card: None,
        })
    }

    pub fn changes(&self, trunk: u64, changes: impl IntoIterator<Item = Change>) -> Bytes {
        let changes = changes.into_iter().map(|change| (self.group, self.tenure, change)).collect();
        thread_local!(static SERIAL: std::cell::Cell<u64> = const { std::cell::Cell::new(0) });
        let serial = SERIAL.replace(SERIAL.get() + 1);
        encode_versioned(&Up::Change { trunk, serial, changes })
    }

    /// Opens a trunk as a home, and makes `changes` to it. Returns what follows its first frame.
    pub async fn trunk(
        &self,
        at: At<'_>,
        trunk: u64,
        changes: impl IntoIterator<Item = Change>,
    ) -> Reply {
        let mut reply = self
            .send(
                at,
                Route::Trunk,
                encode_versioned(&Up::Open { trunk, card: None, seen: Vec::new() }),
            )
            .await
            .unwrap();
        let first = reply.next().await.unwrap().unwrap();
        assert!(matches!(Down::from_prefixed(&first), Some(Down::Accepted(_))));
        self.change(at, trunk, changes).await;
        reply
    }

    pub async fn change(&self, at: At<'_>, trunk: u64, changes: impl IntoIterator<Item = Change>) {
        let answer = self.raw(at, Route::Trunk, self.changes(trunk, changes)).await;
        assert_eq!(Down::from_prefixed(&answer), Some(Down::Done));
    }

    /// Each request that the two sides of a handoff make, about this tenure and the next.
    pub fn handoff_steps(&self, chain: &Chain, order: Signed<Order>, source: Hint) -> Vec<Bytes> {
        let (attempt, records) = (1, chain.records().to_vec());
        let steps = [self.id(), self.id().next()].into_iter().flat_map(|tenure| {
            [
                PeerRequest::Copy {
                    tenure,
                    attempt,
                    refusals: Vec::new(),
                    runs: Vec::new(),
                    then: NextStep::Wait,
                },
                PeerRequest::Settled { tenure },
                PeerRequest::Fate { tenure, attempt },
            ]
        });
        let offer = PeerRequest::Offer { attempt, records, order, source };
        steps.chain([offer]).map(|step| step.to_bytes()).collect()
    }

    pub async fn send(&self, at: At<'_>, route: Route, body: Bytes) -> Result<Reply, NetError> {
        let (server, address) = (at.0.key().0, at.0.config.replicas[at.1].as_str().into());
        self.host.net.call(Call { server, address, lane: Lane::Live, route, body }).await
    }

    /// The first frame of the response that is no status, with its prefix.
    pub async fn raw(&self, at: At<'_>, route: Route, body: Bytes) -> Bytes {
        let mut frames = Frames::new(self.send(at, route, body).await.unwrap(), FRAME_BYTES_MAX);
        loop {
            let frame = frames.next_prefixed().await.unwrap().expect("a frame");
            if !Frame::is_status(&frame) {
                return frame;
            }
        }
    }

    pub async fn call(&self, at: At<'_>, request: &Request) -> Frame {
        let frame = match self.is_server && request.awaited_group().is_some() {
            true => {
                let up = Up::Pass {
                    tenure: self.tenure,
                    record: None,
                    time_left_ms: u32::MAX,
                    request: passed(request),
                    held: None,
                    opening: None,
                    more: Vec::new(),
                    card: self.card.clone().map(Box::new),
                };
                self.raw(at, Route::Trunk, encode_versioned(&up)).await
            }
            false => self.raw(at, Route::Client, request.to_bytes()).await,
        };
        decode_message(&frame[4..]).unwrap()
    }

    /// Sends a request, and leaves its response unread.
    pub async fn begin(&self, at: At<'_>, request: &Request) -> Reply {
        self.send(at, Route::Client, request.to_bytes()).await.unwrap()
    }
}

/// What arrives before the reply ends or only repeats `Idle` for `patience`, and whether it ended.
pub async fn drain(reply: &mut Reply, patience: Duration) -> (Vec<u8>, bool) {
    let (mut bytes, mut news_at) = (Vec::new(), Instant::now());
    let idle = Frame::Status(guildhall_protocol::Status::Idle).to_bytes();
    while let Ok(chunk) = tokio::time::timeout_at(news_at + patience, reply.next()).await {
        let Some(Ok(chunk)) = chunk else { return (bytes, true) };
        if chunk != idle || !bytes.ends_with(&idle) {
            news_at = Instant::now();
        }
        bytes.extend(chunk);
    }
    (bytes, false)
}

pub fn verdicts(frame: &Frame) -> &[Verdict] {
    match frame {
        Frame::Verdicts(statement) | Frame::Snapshot { statement, .. } => {
            Verdict::split_offsets(&statement.value.verdicts).0
        }
        _ => panic!("no verdicts in {frame:?}"),
    }
}

pub fn refusal(frame: &Frame) -> Option<Refusal> {
    match verdicts(frame) {
        [Verdict::Refused(refusal)] => Some(*refusal),
        _ => None,
    }
}

pub fn is_bad_request(frame: &Frame) -> bool {
    matches!(frame, Frame::Problem(Problem::BadRequest(_)))
}

pub fn is_busy(frame: &Frame) -> bool {
    matches!(frame, Frame::Problem(Problem::Busy { retry_after_ms: 1.. }))
}

/// A request as a home passes it on.
pub fn passed(request: &Request) -> std::sync::Arc<guildhall_trunk::Passed> {
    std::sync::Arc::new(request.clone().into())
}
