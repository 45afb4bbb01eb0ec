//! Channels: who writes and reads them, and what they outlast.

mod bots;
mod counts;
mod lasting;
mod lies;
mod outboxes;
mod processes;
mod reading;
mod rights;

use guildhall_client::{Error, Session, View};
use guildhall_protocol::{Policy, Refusal, StreamId};

use crate::harness::*;

impl Scene {
    async fn channel(&self, history: Policy) -> StreamId {
        self.owner.create_channel("news", history).await.unwrap()
    }

    /// Joins while following `channels`, and reads the first screens.
    async fn join_following(&self, user: &User, channels: &[StreamId]) -> Session {
        channels.iter().for_each(|channel| user.group.follow(*channel).unwrap());
        let mut session = user.group.join(&self.link, &View::default()).await.unwrap();
        catch_up(&mut session).await;
        session
    }

    async fn post(&self, channel: StreamId, body: &str) -> u64 {
        self.owner.send_text(channel, body).await.unwrap().position()
    }
}

async fn refusal_of(user: &User, channel: StreamId) -> Option<Refusal> {
    user.group.send_text(channel, "hello").await.err().map(|error| match error {
        Error::Refused(refusal) => refusal,
        Error::NotMember => Refusal::NotMember,
        error => panic!("{error}"),
    })
}

async fn read_texts(user: &User, channel: StreamId) -> Vec<String> {
    texts(&history(&user.group, channel).await)
}
