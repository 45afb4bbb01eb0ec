//! Reading a group, and the writes that cannot wait in an outbox.

use std::sync::Arc;
use std::time::Duration;

use guildhall_client::{self as client, Direction, Error};
use guildhall_protocol::{Rule, StreamId};

use crate::client::History;
use crate::commits::{Commit, Content, Member, Span, StreamState, commits};
use crate::door::link_of;
use crate::error::{Result, invalid, parse};
use crate::outbox::Outbox;
use crate::runtime::{enter, run};
use crate::session::{Session, Texts, View};

/// What one user has verified of one group.
#[derive(uniffi::Object)]
pub struct Group(pub(crate) client::Group);

/// A part of a stream's history.
#[derive(uniffi::Record)]
pub struct Page {
    /// Ascending. Empty once nothing readable is left.
    pub commits: Vec<Commit>,
    /// What to ask for next.
    pub left: Span,
}

/// A stream that every member can read.
#[derive(uniffi::Record)]
pub struct Channel {
    pub id: String,
    pub name: String,
    pub is_archived: bool,
}

/// Someone who is silenced.
#[derive(uniffi::Record)]
pub struct Timeout {
    pub user: String,
    /// In seconds since 1970.
    pub until: u32,
}

/// A place in a circle, which the user can accept or decline.
#[derive(uniffi::Record)]
pub struct CircleOffer {
    pub circle: String,
    pub name: String,
    pub maker: String,
}

/// One of the user's own commits that a declared loss has taken.
#[derive(uniffi::Record)]
pub struct LostWrite {
    pub stream: String,
    pub position: u64,
    pub content: Content,
    /// If not, it may be saved.
    pub is_certain: bool,
    pub entry_id: String,
}

impl From<&client::Lost> for LostWrite {
    fn from(lost: &client::Lost) -> Self {
        let entry = &lost.addressed.entry;
        Self {
            stream: lost.addressed.stream.to_string(),
            position: lost.position,
            content: (&entry.content).into(),
            is_certain: lost.is_certain,
            entry_id: guildhall_protocol::Entry::author_hash(entry.author, entry.salt_hash())
                .to_string(),
        }
    }
}

pub fn stream_id(text: &str) -> Result<StreamId> {
    parse("stream", text)
}

impl Group {
    pub fn new(group: client::Group) -> Arc<Self> {
        Arc::new(Self(group))
    }

    async fn call<T: Send + 'static, Work>(
        &self,
        work: impl FnOnce(client::Group) -> Work,
    ) -> Result<T>
    where
        Work: Future<Output = std::result::Result<T, Error>> + Send + 'static,
    {
        Ok(run(work(self.0.clone())).await??)
    }

    /// Nothing if it has been repeated or dismissed, as the library does by itself with a purge.
    fn find_lost(&self, entry_id: &str) -> Result<Option<client::Lost>> {
        let id: guildhall_protocol::Hash = parse("entry id", entry_id)?;
        let is_it = |it: &client::Lost| LostWrite::from(it).entry_id == id.to_string();
        Ok(self.0.lost().into_iter().find(is_it))
    }
}

#[uniffi::export]
impl Group {
    /// The group's id, which is also that of its group-wide stream.
    pub fn id(&self) -> String {
        self.0.id().to_string()
    }

    /// Starts a session, from where each stream was left.
    pub async fn resume(&self, view: View) -> Result<Arc<Session>> {
        self.call(|group| async move { group.resume(&view.into()).await.map(Session::new) }).await
    }

    /// The same, for only the text messages. A channel that is newly followed begins at the user's join.
    /// `in_all_channels` follows every channel, also those that are made later.
    #[uniffi::method(default(in_all_channels = false))]
    pub async fn texts(&self, in_all_channels: bool) -> Result<Arc<Texts>> {
        self.call(|group| async move {
            group.resume(&<_>::default()).await.map(|it| Texts::new(it, in_all_channels))
        })
        .await
    }

    /// The user's streams at one cut, the group-wide one first.
    pub async fn streams(&self) -> Result<Vec<StreamState>> {
        let snapshot = self.call(|group| async move { group.snapshot().await }).await?;
        Ok(snapshot.streams().iter().map(Into::into).collect())
    }

    /// Up to `count` commits from one end of `span`. With `only_messages`, it counts messages, and
    /// skips members' comings and goings with proof.
    #[uniffi::method(default(backwards = false, only_messages = false))]
    pub async fn page(
        &self,
        stream: &str,
        span: Span,
        count: u32,
        backwards: bool,
        only_messages: bool,
    ) -> Result<Page> {
        let direction = if backwards { Direction::Backwards } else { Direction::Forwards };
        let pages = self.0.pages(stream_id(stream)?, span.into(), direction, count);
        let mut pages = if only_messages { pages.of_messages() } else { pages };
        run(async move {
            let page = pages.next().await?.unwrap_or_default();
            Ok(Page { commits: commits(&page), left: pages.left().into() })
        })
        .await?
    }

    /// A user's row in a stream, if they are in it.
    pub async fn member(&self, stream: &str, user: &str) -> Result<Option<Member>> {
        let (stream, user) = (stream_id(stream)?, parse("user", user)?);
        let row = self.call(|group| async move { group.member(stream, user).await }).await?;
        Ok(row.as_ref().map(Into::into))
    }

    /// Makes a link to the group, and to any `circles`.
    #[uniffi::method(default(circles = [], valid_s = 604800, uses = None))]
    pub async fn invite(
        &self,
        circles: Vec<String>,
        valid_s: u32,
        uses: Option<u32>,
    ) -> Result<String> {
        let streams = [self.id()].into_iter().chain(circles).map(|it| stream_id(&it));
        let (streams, valid) =
            (streams.collect::<Result<Vec<_>>>()?, Duration::from_secs(valid_s.into()));
        let link = self.call(|group| async move { group.invite(&streams, valid, uses).await });
        Ok(link.await?.to_string())
    }

    /// For the owner: makes a link to the group that outlasts a change of their key, and of the owner.
    #[uniffi::method(default(valid_s = 4294967295, uses = None))]
    pub async fn lasting_invite(&self, valid_s: u32, uses: Option<u32>) -> Result<String> {
        let valid = Duration::from_secs(valid_s.into());
        let link = self.call(|group| async move { group.lasting_invite(valid, uses).await });
        Ok(link.await?.to_string())
    }

    /// For a moderator: has a link, and every pass that was made from it, admit nobody.
    pub async fn revoke(&self, link: &str) -> Result<()> {
        let first = link_of(link)?.doors().into_iter().next();
        let (stream, key) = first.ok_or_else(|| invalid("invite link", "it holds no invite"))?;
        self.call(|group| async move { group.revoke(stream, key).await.map(drop) }).await
    }

    /// For the owner: whether a link shows the group's name, topic and size before a join.
    pub async fn allow_preview(&self, is_allowed: bool) -> Result<()> {
        let (stream, rule) = (self.0.id().stream(), Rule::Previewed(is_allowed));
        self.call(|group| async move { group.write(stream, rule.into()).await.map(drop) }).await
    }

    /// For a moderator: silences someone in all the group's streams, for up to 30 days. 0 lifts that.
    pub async fn time_out(&self, user: &str, for_s: u32) -> Result<()> {
        let (user, length) = (parse("user", user)?, Duration::from_secs(for_s.into()));
        self.call(|group| async move { group.time_out(user, length).await.map(drop) }).await
    }

    /// When a user's timeout ends, in seconds since 1970, if one is running.
    pub async fn timeout_of(&self, user: &str) -> Result<Option<u32>> {
        let user = parse("user", user)?;
        self.call(|group| async move { group.timeout_of(user).await }).await
    }

    /// The timeouts that are running. The one that ends first comes first.
    pub async fn timeouts(&self) -> Result<Vec<Timeout>> {
        let all = self.call(|group| async move { group.timeouts().await }).await?;
        Ok(all.into_iter().map(|(user, until)| Timeout { user: user.to_string(), until }).collect())
    }

    /// All the group's channels, in the order of their creation.
    pub async fn channels(&self) -> Result<Vec<Channel>> {
        let all = self.call(|group| async move { group.channels().await }).await?;
        let plain = |(id, it): (StreamId, guildhall_protocol::Channel)| Channel {
            id: id.to_string(),
            name: it.name,
            is_archived: it.is_archived,
        };
        Ok(all.into_iter().map(plain).collect())
    }

    /// For a moderator. Returns its id.
    pub async fn create_channel(&self, name: String, history: History) -> Result<String> {
        let made =
            self.call(|group| async move { group.create_channel(&name, history.into()).await });
        Ok(made.await?.to_string())
    }

    /// Has later sessions include a channel, and `texts` from its next event on. Any can be paged and written without this.
    pub fn follow(&self, channel: &str) -> Result<()> {
        Ok(self.0.follow(stream_id(channel)?)?)
    }

    pub async fn offers(&self) -> Result<Vec<CircleOffer>> {
        let offers = self.call(|group| async move { group.offers().await }).await?;
        let plain = |it: guildhall_protocol::Offer| CircleOffer {
            circle: it.circle.to_string(),
            name: it.name,
            maker: it.maker.to_string(),
        };
        Ok(offers.into_iter().map(plain).collect())
    }

    pub async fn accept(&self, circle: &str) -> Result<()> {
        let circle = stream_id(circle)?;
        self.call(|group| async move { group.accept(circle).await.map(drop) }).await
    }

    pub async fn decline(&self, circle: &str) -> Result<()> {
        let circle = stream_id(circle)?;
        self.call(|group| async move { group.decline(circle).await.map(drop) }).await
    }

    /// Leaves a circle, or with the group's id the whole group.
    pub async fn leave(&self, stream: &str) -> Result<()> {
        let stream = stream_id(stream)?;
        self.call(|group| async move { group.leave(stream).await.map(drop) }).await
    }

    /// Takes back one of the user's own messages.
    pub async fn retract(&self, stream: &str, position: u64) -> Result<()> {
        let stream = stream_id(stream)?;
        self.call(|group| async move { group.retract(stream, position).await.map(drop) }).await
    }

    /// For a moderator: takes away the messages in ascending, disjoint spans.
    pub async fn purge(&self, stream: &str, spans: Vec<Span>) -> Result<()> {
        let (stream, ranges) = (stream_id(stream)?, spans.into_iter().map(Into::into).collect());
        self.call(|group| async move { group.purge(stream, ranges).await.map(drop) }).await
    }

    /// Where messages and most other writes go.
    pub fn outbox(&self) -> Result<Arc<Outbox>> {
        let _inside = enter()?;
        Ok(Outbox::new(self.0.outbox()))
    }

    /// Those of the user's writes that a declared loss has taken. `repeat_lost` or `dismiss_lost` each.
    pub fn lost(&self) -> Vec<LostWrite> {
        self.0.lost().iter().map(Into::into).collect()
    }

    /// It does nothing for a write that is no longer listed.
    pub async fn repeat_lost(&self, entry_id: &str) -> Result<()> {
        let Some(lost) = self.find_lost(entry_id)? else { return Ok(()) };
        self.call(|group| async move { group.repeat(&lost).await.map(drop) }).await
    }

    pub fn dismiss_lost(&self, entry_id: &str) -> Result<()> {
        let _inside = enter()?;
        self.find_lost(entry_id).map(|lost| lost.iter().for_each(|it| self.0.dismiss(it)))
    }

    /// Saves how far events are confirmed, merged with whatever other processes have saved.
    pub async fn persist(&self) -> Result<()> {
        self.call(|group| async move { tokio::task::block_in_place(|| group.persist()) }).await
    }
}

/// Whether `stream` is the id of a channel.
#[uniffi::export]
pub fn is_channel(stream: &str) -> Result<bool> {
    Ok(stream_id(stream)?.is_channel())
}
