//! The stream that a command is about, and the circles and people that can be named from there.

use std::convert::Infallible;
use std::str::FromStr;

use guildhall_client::Group;
use guildhall_protocol::limits::LISTING_ROWS_MAX;
use guildhall_protocol::verify::{Rows, VerifiedSnapshot, VerifiedStream};
use guildhall_protocol::{
    Channel, Entry, Hash, Index, MapName, Profile, PublicKey, StreamId, Time, Window,
};

use crate::failure::{Failure, Outcome};
use crate::names::{Search, short};
use crate::output::{Output, quoted};

/// `GROUP` for the group-wide stream, `GROUP/CHANNEL` or `GROUP/CIRCLE`.
#[derive(Clone)]
pub struct Place {
    pub group: String,
    pub circle: Option<String>,
}

impl FromStr for Place {
    type Err = Infallible;

    fn from_str(text: &str) -> Result<Self, Infallible> {
        let (group, circle) = text.split_once('/').map_or((text, None), |(a, b)| (a, Some(b)));
        Ok(Self { group: group.into(), circle: circle.map(Into::into) })
    }
}

/// A group with a current snapshot, and the stream that a command is about.
pub struct Visit {
    pub group: Group,
    pub snapshot: VerifiedSnapshot,
    pub stream: StreamId,
    /// Its row and its state, if it is a channel.
    pub channel: Option<(Channel, VerifiedStream)>,
}

/// The streams of `snapshot` that have members of their own, the group-wide one first.
pub fn own_streams(snapshot: &VerifiedSnapshot) -> impl Iterator<Item = &VerifiedStream> + Clone {
    snapshot.streams().iter().filter(|stream| !stream.id().is_channel())
}

/// The row of a map that an argument means.
pub struct Found {
    pub key: PublicKey,
    /// A member's name, unless they have none or were named by their whole key.
    pub name: Option<String>,
}

/// Fails unless `wanted`, which was looked up among saved names, still means the snapshot's group.
pub fn check_name(wanted: &str, snapshot: &VerifiedSnapshot) -> Outcome {
    let wide = &snapshot.streams()[0];
    let (mut search, name) = (Search::new("group", wanted), &wide.settings().name);
    search.offer(wide.id(), name);
    search.finish("group list").map(drop).map_err(|_| {
        let (id, old, new) = (short(wide.id()), quoted(wanted), quoted(name));
        Failure::usage(format_args!("group {id} is no longer named {old}, but {new}"))
            .next("give the id of the one you mean, from `guildhall group list`")
    })
}

/// As [`check_name`], by a snapshot that is held to no saved head. An id needs none.
pub async fn confirm_name(wanted: &str, group: &Group) -> Outcome {
    let mut by_id = Search::new("group", wanted);
    by_id.offer(group.id(), "");
    if by_id.finish("group list").is_ok() {
        return Ok(());
    }
    let reader = group.client().restore(group.state().without_heads());
    check_name(wanted, &reader.snapshot().await?)
}

impl Visit {
    /// The stream's state.
    pub fn state(&self) -> &VerifiedStream {
        let channel = self.channel.as_ref().map(|(_, state)| state);
        channel
            .or(self.snapshot.stream(self.stream))
            .expect("the stream was found in this snapshot")
    }

    /// The user's circles.
    pub fn circles(&self) -> impl Iterator<Item = &VerifiedStream> {
        own_streams(&self.snapshot).skip(1)
    }

    /// The group's channels. It asks only if there are any.
    pub async fn channels(&self) -> Outcome<Vec<(StreamId, Channel)>> {
        match self.snapshot.streams()[0].tip().roots().channels {
            Hash::ZERO => Ok(Vec::new()),
            _ => Ok(self.group.channels().await?),
        }
    }

    /// Turns to the one channel or circle that `wanted` names.
    pub async fn enter(&mut self, wanted: &str) -> Outcome {
        let channels = self.channels().await?;
        if channels.is_empty() {
            return self.find_circle(wanted).map(|circle| self.stream = circle);
        }
        let mut search = Search::new("channel or circle", wanted);
        self.circles().for_each(|circle| search.offer(circle.id(), &circle.settings().name));
        channels.iter().for_each(|(id, row)| search.offer(*id, &row.name));
        self.stream = search.finish("channel list GROUP` or `guildhall circle list GROUP")?;
        if let Some((id, row)) = channels.into_iter().find(|(id, _)| *id == self.stream) {
            self.channel = Some((row, self.group.read(id, Window::NONE).await?.stream));
        }
        Ok(())
    }

    pub fn find_circle(&self, wanted: &str) -> Outcome<StreamId> {
        let mut search = Search::new("circle", wanted);
        self.circles().for_each(|circle| search.offer(circle.id(), &circle.settings().name));
        search.finish("circle list GROUP")
    }

    /// A whole key, or the one member of the group with this name or key prefix.
    pub async fn find_user(&self, wanted: &str) -> Outcome<Found> {
        self.find("member", wanted, self.group.id().stream(), MapName::Roster, "roster GROUP").await
    }

    /// The one user, present or former, who has ever gone by `wanted`. A member must not be taken
    /// for one who used their name and left.
    pub async fn find_user_or_former(&self, wanted: &str) -> Outcome<Found> {
        if let Ok(key) = wanted.parse() {
            return Ok(Found { key, name: None });
        }
        let (mut search, wide) = (Search::new("user", wanted), self.group.id().stream());
        self.search_map(&mut search, wide, MapName::Roster).await?;
        let offer = |entry: &Entry| {
            let mut profile = Profile::default();
            profile.take_on(&entry.content);
            if !entry.content.is_by_authority() {
                search.offer(entry.author, &profile.name);
            }
        };
        self.group.scan_changes(wide, offer).await?;
        found(search, "history GROUP")
    }

    /// Says so if commits from the time `since` on may lie below the user's floor.
    pub fn warn_of_floor(&self, output: Output, since: Time) {
        let (member, floor) = (self.state().member(), self.state().readable().start);
        if self.state().indexes().start > Index(0) && since <= member.joined_at {
            output.warn(format_args!(
                "your history starts at position {floor}, and nothing before that is looked at"
            ));
        }
    }

    /// A whole key, or the one row of a map that `wanted` names.
    pub async fn find(
        &self,
        kind: &'static str,
        wanted: &str,
        stream: StreamId,
        map: MapName,
        list: &str,
    ) -> Outcome<Found> {
        if let Ok(key) = wanted.parse() {
            return Ok(Found { key, name: None });
        }
        let mut search = Search::new(kind, wanted);
        self.search_map(&mut search, stream, map).await?;
        found(search, list)
    }

    async fn search_map(
        &self,
        search: &mut Search<'_, PublicKey>,
        stream: StreamId,
        map: MapName,
    ) -> Outcome {
        let mut pages = self.group.list(stream, map, LISTING_ROWS_MAX);
        while let Some(page) = pages.next().await? {
            match page.rows() {
                Rows::Roster(rows) => {
                    rows.iter().for_each(|(key, row)| search.offer(*key, &row.profile.name))
                }
                Rows::Bans(rows) => rows.iter().for_each(|(key, _)| search.offer(*key, "")),
                Rows::Invites(rows) => rows.iter().for_each(|(key, _)| search.offer(*key, "")),
                Rows::Timeouts(rows) => rows.iter().for_each(|(key, _)| search.offer(*key, "")),
                Rows::Channels(_) => {}
            }
        }
        Ok(())
    }
}

fn found(search: Search<'_, PublicKey>, list: &str) -> Outcome<Found> {
    let (key, name) = search.finish_with_name(list)?;
    Ok(Found { key, name: Some(name).filter(|name| !name.is_empty()) })
}
