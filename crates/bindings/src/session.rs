//! Following a group.
//!
//! A call can be cancelled just as it returns. So `next` gives the same item until it is confirmed,
//! and neither that nor a crash loses one.

use std::sync::Arc;

use guildhall_client as client;
use guildhall_protocol::TailMode;
use tokio::sync::Mutex;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio_util::sync::CancellationToken;

use crate::commits::{Commit, Span, StreamState, commits};
use crate::error::Result;
use crate::group::{Group, stream_id};
use crate::runtime::{enter, run};

/// Which commits a session delivers as they are made.
#[derive(uniffi::Enum)]
pub enum Tail {
    /// Every commit.
    Full,
    /// Messages, purges and settings, for a chat window.
    Messages,
    /// Only how far each stream has got.
    Heads,
    /// The session ends once it has caught up.
    Off,
}

/// What a session shows.
#[derive(uniffi::Record)]
pub struct View {
    pub tail: Tail,
    /// How many of the newest commits or messages begin a stream that has not been read.
    #[uniffi(default = 50)]
    pub first_screen: u32,
}

impl From<View> for client::View {
    fn from(View { tail, first_screen }: View) -> Self {
        let tail = match tail {
            Tail::Full => Some(TailMode::Full),
            Tail::Messages => Some(TailMode::Messages),
            Tail::Heads => Some(TailMode::Heads),
            Tail::Off => None,
        };
        Self { first_screen, tail, ..Self::default() }
    }
}

/// What a session yields. "Events" in the libraries' reference explains each.
#[derive(Clone, uniffi::Enum)]
pub enum Event {
    Snapshot { streams: Vec<StreamState> },
    Commits { stream: String, head: u64, commits: Vec<Commit>, notices: Vec<Commit> },
    Newest { stream: String, commits: Vec<Commit> },
    CaughtUp,
    StreamAdded { stream: String },
    StreamRemoved { stream: String },
    Lost { stream: String, positions: Span, is_certain: bool },
    Handoff { server: String },
    Reachable { is_reachable: bool },
    Offers,
    Channels,
}

impl Event {
    fn of(event: client::Event, session: &client::Session) -> Self {
        use client::Event::*;
        match event {
            Snapshot(it) => {
                Self::Snapshot { streams: it.streams().iter().map(Into::into).collect() }
            }
            Commits { stream, head, commits: all, notices, .. } => Self::Commits {
                stream: stream.to_string(),
                head: head.position,
                commits: commits(&all),
                notices: commits(&notices),
            },
            Newest { stream, commits: all } => {
                Self::Newest { stream: stream.to_string(), commits: commits(&all) }
            }
            CaughtUp => Self::CaughtUp,
            StreamAdded(stream) => Self::StreamAdded { stream: stream.to_string() },
            StreamRemoved(stream) => Self::StreamRemoved { stream: stream.to_string() },
            Lost { stream, positions } => Self::Lost {
                stream: stream.to_string(),
                positions: positions.into(),
                is_certain: session.is_loss_certain(stream),
            },
            Handoff(tenure) => Self::Handoff { server: tenure.server.to_string() },
            Reachable(is_reachable) => Self::Reachable { is_reachable },
            Offers => Self::Offers,
            Channels => Self::Channels,
        }
    }
}

/// A source of items, and the one that has been given and not confirmed.
struct Feed<Source, Item> {
    state: Mutex<(Option<Source>, Option<Item>)>,
    stopped: CancellationToken,
}

impl<Source, Item: Clone> Feed<Source, Item> {
    fn new(source: Source) -> Self {
        Self { state: Mutex::new((Some(source), None)), stopped: CancellationToken::new() }
    }

    async fn next(
        &self,
        take: impl AsyncFnOnce(&mut Source) -> std::result::Result<Option<Item>, client::Error>,
    ) -> Result<Option<Item>> {
        let (Some(source), given) = &mut *self.state.lock().await else { return Ok(None) };
        if given.is_none() {
            *given = self.stopped.run_until_cancelled(take(source)).await.unwrap_or(Ok(None))?;
        }
        Ok(given.clone())
    }

    async fn stop(&self) {
        self.stopped.cancel();
        *self.state.lock().await = (None, None);
    }
}

/// What the application asks of a session, which a `next` may be waiting on.
type Change = Box<dyn FnOnce(&mut client::Session) + Send>;

struct Source(client::Session, UnboundedReceiver<Change>);

async fn take(
    Source(session, changes): &mut Source,
) -> std::result::Result<Option<Event>, client::Error> {
    loop {
        tokio::select! {
            biased;
            Some(change) = changes.recv() => change(session),
            event = session.take() => return Ok(event?.map(|event| Event::of(event, session))),
        }
    }
}

/// A snapshot, and then every commit once and in order, across reconnects and handoffs.
#[derive(uniffi::Object)]
pub struct Session {
    group: Arc<Group>,
    feed: Feed<Source, Event>,
    changes: UnboundedSender<Change>,
}

impl Session {
    pub fn new(session: client::Session) -> Arc<Self> {
        let (group, (changes, asked)) = (Group::new(session.group().clone()), unbounded_channel());
        Arc::new(Self { group, feed: Feed::new(Source(session, asked)), changes })
    }

    /// A session that has stopped needs none.
    fn change(&self, change: impl FnOnce(&mut client::Session) + Send + 'static) {
        let _ = self.changes.send(Box::new(change));
    }
}

#[uniffi::export]
impl Session {
    pub fn group(&self) -> Arc<Group> {
        self.group.clone()
    }

    /// The first event that is not confirmed, or nothing once the session has ended. After an error,
    /// calling again tries again with no gap.
    pub async fn next(self: Arc<Self>) -> Result<Option<Event>> {
        run(async move { self.feed.next(take).await }).await?
    }

    /// Notes that the event is handled. From the group's next `persist` on, no later run repeats it.
    pub async fn confirm(&self) {
        if let (Some(Source(session, _)), given @ Some(_)) = &mut *self.feed.state.lock().await {
            let _inside = enter();
            *given = None;
            session.confirm();
        }
    }

    /// Call it when the device wakes or changes networks.
    pub fn reconnect(&self) {
        self.change(client::Session::reconnect);
    }

    /// Adds a channel to this session and later ones. A snapshot and its first screen follow.
    #[uniffi::method(default(first_screen = 50))]
    pub fn follow(&self, channel: &str, first_screen: u32) -> Result<()> {
        let channel = stream_id(channel)?;
        // That makes the only checks.
        self.group.0.follow(channel)?;
        self.change(move |session| _ = session.follow(channel, None, first_screen));
        Ok(())
    }

    pub fn unfollow(&self, channel: &str) -> Result<()> {
        let channel = stream_id(channel)?;
        // So that a `persist` before the next event has it.
        self.group.0.unfollow(channel);
        self.change(move |session| session.unfollow(channel));
        Ok(())
    }

    /// Closes the tail, and ends any `next` that waits.
    pub async fn stop(self: Arc<Self>) {
        let _ = run(async move { self.feed.stop().await }).await;
    }
}

/// A message of type `text/plain`.
#[derive(Clone, uniffi::Record)]
pub struct TextMessage {
    /// As a commit's. It suits as the start of the outbox ids of its answers.
    pub entry_id: String,
    pub stream: String,
    pub position: u64,
    pub author: String,
    pub text: String,
}

impl From<client::Text> for TextMessage {
    fn from(client::Text { id, stream, position, author, text }: client::Text) -> Self {
        let (entry_id, stream, author) = (id.to_string(), stream.to_string(), author.to_string());
        Self { entry_id, stream, position, author, text }
    }
}

/// Only the text messages, for a bot. It waits through any outage, and persists the group itself.
/// After a crash the last few come again, and none is missed.
#[derive(uniffi::Object)]
pub struct Texts(Feed<client::Texts, TextMessage>);

impl Texts {
    pub fn new(session: client::Session, in_all_channels: bool) -> Arc<Self> {
        let texts = session.texts();
        Arc::new(Self(Feed::new(if in_all_channels { texts.in_all_channels() } else { texts })))
    }
}

#[uniffi::export]
impl Texts {
    /// The first message that is not confirmed, or nothing once the user is out of the group.
    pub async fn next(self: Arc<Self>) -> Result<Option<TextMessage>> {
        let take = async |texts: &mut client::Texts| Ok(texts.next().await?.map(Into::into));
        run(async move { self.0.next(take).await }).await?
    }

    /// Notes that the message is handled. From the group's next `persist` on, no later run repeats it.
    pub async fn confirm(&self) {
        if let (Some(texts), given @ Some(_)) = &mut *self.0.state.lock().await {
            *given = None;
            texts.confirm();
        }
    }

    /// Closes the tail, and ends any `next` that waits.
    pub async fn stop(self: Arc<Self>) {
        let _ = run(async move { self.0.stop().await }).await;
    }
}
