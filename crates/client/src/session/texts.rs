//! Chat messages, for an application that wants nothing else.

use std::collections::VecDeque;

use guildhall_protocol::verify::Commit;
use guildhall_protocol::{Content, Hash, PublicKey, Refusal, StreamId};
use serde::{Deserialize, Serialize};

use crate::{Error, Event, Session};

/// A message of type `text/plain`.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Text {
    /// Its header's author hash. A message keeps that if it is sent again after a loss, so it suits as
    /// the start of the outbox ids of its answers.
    pub id: Hash,
    pub stream: StreamId,
    pub position: u64,
    pub author: PublicKey,
    /// Bytes that are no UTF-8 have become U+FFFD.
    pub text: String,
}

impl Text {
    /// `None` for any other commit, and for one that is withheld.
    pub fn of(commit: &Commit) -> Option<Self> {
        let entry = commit.entry()?;
        let Content::Message { content_type, body } = &entry.content else { return None };
        (content_type == "text/plain").then(|| Self {
            id: commit.header().author,
            stream: commit.header().stream,
            position: commit.position(),
            author: entry.author,
            text: String::from_utf8_lossy(body).into(),
        })
    }
}

/// A session's text messages. Each counts as delivered once the next is asked for, and the group's
/// [`Store`](crate::Store) is kept up to date. So after a crash the last few come again, and none is missed.
/// A channel that is newly [followed](crate::Group::follow) begins at the user's join.
pub struct Texts {
    session: Session,
    /// Those of the event that is not confirmed yet.
    left: Option<VecDeque<Text>>,
    /// Whether the last snapshot's new channels have been set to begin at the join.
    are_channels_begun: bool,
    is_in_all_channels: bool,
    /// Whether the channels have been listed since their last change.
    are_channels_listed: bool,
}

impl Session {
    /// Only the text messages, in place of the events.
    pub fn texts(self) -> Texts {
        Texts {
            session: self,
            left: None,
            are_channels_begun: false,
            is_in_all_channels: false,
            are_channels_listed: false,
        }
    }
}

impl Texts {
    /// Has the group follow every channel, also those that are made later.
    pub fn in_all_channels(self) -> Self {
        Self { is_in_all_channels: true, ..self }
    }

    /// As [`Session::next`], but it waits through any outage.
    pub async fn next(&mut self) -> Result<Option<Text>, Error> {
        let (group, mut failures) = (self.session.group().clone(), 0);
        loop {
            if let Some(text) = self.left.as_mut().and_then(VecDeque::pop_front) {
                self.session.confirm_before(text.position);
                return Ok(Some(text));
            } else if self.left.take().is_some() {
                self.session.confirm();
                group.persist_aside().await?;
            }
            match self.take().await {
                Ok(Some(Event::Commits { commits, .. })) => {
                    self.left = Some(commits.iter().filter_map(Text::of).collect());
                }
                Ok(Some(_)) => self.session.confirm(),
                Ok(None) => return Ok(None),
                Err(error) if error.is_passing() || matches!(error, Error::Stopped { .. }) => {
                    failures += 1;
                    group.client().pause(failures).await;
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Has the last text count as delivered now, for an application that may persist and stop before it
    /// asks for the next.
    pub fn confirm(&mut self) {
        if let Some(left) = &self.left {
            self.session.confirm_before(left.front().map_or(u64::MAX, |next| next.position));
        }
    }

    async fn take(&mut self) -> Result<Option<Event>, Error> {
        match self.tend_channels().await {
            // The user is out of the group, which the session will tell.
            Err(Error::Refused(Refusal::NoAccess) | Error::NotMember) => {}
            tended => tended?,
        }
        let event = self.session.take().await?;
        self.are_channels_begun &= !matches!(event, Some(Event::Snapshot(_)));
        self.are_channels_listed &= !matches!(event, Some(Event::Channels));
        Ok(event)
    }

    async fn tend_channels(&mut self) -> Result<(), Error> {
        if !self.are_channels_begun {
            self.session.begin_channels_at_join().await?;
            self.are_channels_begun = true;
        }
        if self.is_in_all_channels && !self.are_channels_listed {
            let group = self.session.group().clone();
            group.follow_all(group.channels().await?.into_iter().map(|(id, _)| id))?;
            self.are_channels_listed = true;
        }
        self.session.take_followed();
        Ok(())
    }
}
