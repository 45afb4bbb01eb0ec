//! Joining and resuming.

use std::collections::BTreeMap;

use guildhall_protocol::limits::ENTRIES_MAX;
use guildhall_protocol::verify::{VerifiedPreview, VerifiedSnapshot};
use guildhall_protocol::{Admission, InviteLink, Operation, Refusal, StreamId, TailMode, Window};

use crate::query::Query;
use crate::question::Routing;
use crate::read::open::Opener;
use crate::session::delivery::Delivery;
use crate::{Client, Error, Group, Selection, Session};

/// What a session shows.
#[derive(Clone, Debug)]
pub struct View {
    /// How many of the newest readable commits make a first screen. For a light tail, how many messages.
    pub first_screen: u32,
    /// The streams that get one. `None` is the group-wide stream, those being joined, and the
    /// [followed](Group::follow) channels.
    pub streams: Option<Vec<StreamId>>,
    /// How all the user's streams are followed. With `None` the session ends once caught up.
    pub tail: Option<TailMode>,
}

impl Default for View {
    fn default() -> Self {
        Self { first_screen: 50, streams: None, tail: Some(TailMode::Full) }
    }
}

impl Client {
    /// Joins by `link`. See [`Group::join`].
    pub async fn join(&self, link: &InviteLink, view: &View) -> Result<Session, Error> {
        self.invited(link).join(link, view).await
    }

    /// The name, the topic and the size of the group that `link` leads to, proven. It joins nothing, and
    /// stores nothing. It is refused as a join would be, or with [`Refusal::NoPreview`] if the link works
    /// and the owner shows nothing. The authority learns who has asked.
    pub async fn preview(&self, link: &InviteLink) -> Result<VerifiedPreview, Error> {
        let admissions = link.admissions(self.user())?;
        let wide = admissions.into_iter().find(|(stream, _)| *stream == link.group.stream());
        let operation = Operation::Preview(wide.ok_or(Error::InviteInvalid)?.1);
        let group = self.invited(link);
        group.follow_link(link).await?;
        let mut query = Query::new(operation, Routing::Live, |verifier, ask, signed| {
            verifier.preview(ask, signed)
        });
        group.exchange(&mut query).await
    }
}

impl Group {
    /// Joins by `link`, and returns with verified state, the first screens and an open tail.
    ///
    /// No tenure older than the link's is accepted, whatever is stored. Joining again is harmless.
    /// It never changes a member's home, even if the client has another: see [`Group::set_home`].
    /// If the link names a rival branch of the chain, the client changes to it. One that gives up
    /// heads of its own branch by that fails once, with [`Error::Forked`].
    /// The call fails if the user is then in none of the link's streams. Otherwise a refused circle
    /// shows in the snapshot's [refusals](VerifiedSnapshot::refusals).
    pub async fn join(&self, link: &InviteLink, view: &View) -> Result<Session, Error> {
        self.join_for(link, view, None).await
    }

    /// [`Group::join`] with a link, or else [`Group::resume`], for a selection. It returns with the
    /// snapshot, and what that lacks of a full tail's first screens is read like a gap.
    pub async fn select(
        &self,
        link: Option<&InviteLink>,
        view: &View,
        selection: Selection,
    ) -> Result<Session, Error> {
        match link {
            Some(link) => self.join_for(link, view, Some(selection)).await,
            None => self.start(view, Some(selection), Vec::new()).await,
        }
    }

    async fn join_for(
        &self,
        link: &InviteLink,
        view: &View,
        selection: Option<Selection>,
    ) -> Result<Session, Error> {
        if link.group != self.id() {
            return Err(Error::InviteInvalid);
        }
        let admissions = link.admissions(self.client().user())?;
        self.follow_link(link).await?;
        Box::pin(self.end_late_leaves(link)).await?;
        self.start(view, selection, admissions).await
    }

    /// Starts a session as a member. Streams that were read before continue from where they were
    /// left, under heads proven to descend from those verified then.
    ///
    /// A user who is out of the group gets [`Error::NotMember`]. If they have yet to be told of a
    /// loss, they first get one session with no streams, which tells it and ends.
    pub async fn resume(&self, view: &View) -> Result<Session, Error> {
        self.start(view, None, Vec::new()).await
    }

    /// The current state of all the user's streams, with no commits. If it shows a loss, the user's
    /// purges and retractions are repeated before it returns.
    pub async fn snapshot(&self) -> Result<VerifiedSnapshot, Error> {
        let (snapshot, _) = Opener::bare().snapshot(self).await?;
        if self.has_met_loss() {
            self.review_erasures(&snapshot).await;
        }
        self.hasten_outbox();
        if snapshot.streams().is_empty() { Err(Error::NotMember) } else { Ok(snapshot) }
    }

    /// Takes a snapshot, which hides the heads and receipts of each stream that it lacks.
    pub(crate) async fn hide_streams_left(&self) -> Result<(), Error> {
        self.exchange(&mut Opener::bare()).await.map(drop)
    }

    async fn start(
        &self,
        view: &View,
        selection: Option<Selection>,
        invites: Vec<(StreamId, Admission)>,
    ) -> Result<Session, Error> {
        if invites.len() > ENTRIES_MAX {
            return Err(Refusal::TooLarge.into());
        }
        let (has_whole_screens, selection) = (selection.is_none(), selection.unwrap_or_default());
        let untailed = if selection.skips_movements { TailMode::Messages } else { TailMode::Full };
        let (mode, pace) = (view.tail.unwrap_or(untailed), self.client().pace());
        let delivery = Delivery::new(self.clone(), mode, selection);
        let index_of = |id, next| self.reader().losses.jumps(id).index_of(next);
        let mut opener =
            Opener::resuming(index_of, &delivery.starts(), (&delivery.modes, view.tail), pace);
        let joined = invites.iter().map(|(stream, _)| *stream);
        let usual = || joined.chain([self.id().stream()]).chain(self.followed()).collect();
        let screen = |stream| match delivery.modes.of(stream) {
            TailMode::Full => (stream, Window::newest(view.first_screen)),
            _ => (stream, Window::newest_messages(view.first_screen)),
        };
        let screens = view.streams.clone().unwrap_or_else(usual).into_iter().map(screen).collect();
        for (&stream, &window) in BTreeMap::iter(&screens).filter(|it| delivery.reads(*it.0)) {
            opener.windows.entry(stream).or_insert(window);
        }
        opener.has_whole_screens = has_whole_screens;
        opener.invites = invites;
        let opened = opener.run(self.clone()).await?;
        let has_news = || self.chain().is_some_and(|chain| delivery.has_untold_loss(&chain));
        if opened.snapshot.streams().is_empty() && !has_news() {
            return Err(Error::NotMember);
        }
        let session = Session::new(self.clone(), view.tail, delivery, opened, &screens);
        // A store that fails need not stop the reading, and the next save tells of it.
        let _ = self.persist_first_places().await;
        Ok(session)
    }
}
