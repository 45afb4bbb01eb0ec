//! Writes that land once, after any time offline and any crash.

use std::sync::Arc;

use guildhall_client::{self as client, Status};

use crate::client::History;
use crate::commits::Content;
use crate::error::Result;
use crate::group::stream_id;
use crate::runtime::run;

/// What has become of an item. "Outbox" in the libraries' reference explains the failures.
#[derive(uniffi::Enum)]
pub enum ItemStatus {
    Waiting,
    Sent {
        position: u64,
    },
    Refused {
        reason: String,
    },
    /// It may be saved, so a retry may double it.
    Unknown,
    Lost,
    Discarded,
}

/// One item of an outbox.
#[derive(uniffi::Record)]
pub struct Item {
    pub id: String,
    pub stream: String,
    pub status: ItemStatus,
    /// That of its commit, by which a chat window finds that.
    pub entry_id: String,
    /// Absent once it has been purged or forgotten.
    pub content: Option<Content>,
}

impl From<Arc<client::Outgoing>> for Item {
    fn from(item: Arc<client::Outgoing>) -> Self {
        let status = match item.status {
            Status::Waiting => ItemStatus::Waiting,
            Status::Sent { position, .. } => ItemStatus::Sent { position },
            Status::Refused(refusal) => ItemStatus::Refused { reason: refusal.to_string() },
            Status::OverQuota(quota) => ItemStatus::Refused { reason: quota.to_string() },
            Status::Unknown => ItemStatus::Unknown,
            Status::Lost => ItemStatus::Lost,
            Status::Discarded => ItemStatus::Discarded,
        };
        let (stream, entry_id) = (item.stream.to_string(), item.author_hash.to_string());
        Self {
            id: item.id.clone(),
            stream,
            status,
            entry_id,
            content: item.content().map(Into::into),
        }
    }
}

/// Lands each item once, and those of one stream in order. The application chooses each id.
#[derive(uniffi::Object)]
pub struct Outbox(client::Outbox);

impl Outbox {
    pub fn new(outbox: client::Outbox) -> Arc<Self> {
        Arc::new(Self(outbox))
    }
}

#[uniffi::export]
impl Outbox {
    /// Returns once it is stored, which needs no server. One of the last 1,024 ids adds nothing.
    pub async fn add(&self, id: String, stream: &str, content: Content) -> Result<()> {
        let (outbox, stream, content) = (self.0.clone(), stream_id(stream)?, content.try_into()?);
        Ok(run(async move { outbox.add(&id, stream, content).await }).await??)
    }

    pub async fn add_text(&self, id: String, stream: &str, text: String) -> Result<()> {
        self.add(id, stream, Content::Text { text }).await
    }

    /// Creates one circle for `id`, however often this is called, and waits for its stream.
    pub async fn create_circle(
        &self,
        id: String,
        name: String,
        history: History,
    ) -> Result<String> {
        let outbox = self.0.clone();
        Ok(run(async move { outbox.create_circle(&id, &name, history.into()).await })
            .await??
            .to_string())
    }

    /// Waits until the item is sent, through any outage, or fails as `NotSent`.
    pub async fn landed(&self, id: String) -> Result<Item> {
        let outbox = self.0.clone();
        Ok(run(async move { outbox.landed(&id).await }).await??.into())
    }

    /// All but the discarded ones, oldest first.
    pub fn items(&self) -> Vec<Item> {
        self.0.items().into_iter().map(Into::into).collect()
    }

    /// Has a failed item wait again.
    pub async fn retry(&self, id: String) -> Result<()> {
        let outbox = self.0.clone();
        Ok(run(async move { outbox.retry(&id).await }).await??)
    }

    /// Stops sending an item. If it has left already, it may land for two minutes more.
    pub async fn discard(&self, id: String) -> Result<()> {
        let outbox = self.0.clone();
        Ok(run(async move { outbox.discard(&id).await }).await??)
    }
}
