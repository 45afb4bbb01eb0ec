//! What users do. They act on what they last saw, so many actions are rightly refused.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use guildhall_client::{Error, Group, GroupState};
use guildhall_protocol::limits::{ENTRIES_MAX, MESSAGE_BYTES_MAX};
use guildhall_protocol::{
    Addressed, Content, Entry, Index, Positions, Profile, Refusal, Role, Setting, StreamId, Window,
};

use crate::cast::{FOR_GOOD, Guild, KEEPERS, NO_TAIL};
use crate::marker::Marker;
use crate::record::Seen;
use crate::{Cast, Rule};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Send,
    /// Enough messages at once to fill blocks, and at times a handoff's requests.
    Flood,
    /// Writes to two streams in turn while another user takes snapshots.
    Zigzag,
    Resend,
    Snapshot,
    /// A snapshot on a device that has been off since the founding.
    WakeUp,
    Page,
    Roster,
    Retract,
    Leave,
    JoinCircle,
    ChangeProfile,
    /// Asks for a preview, or joins by a pass. Only in runs with the front door.
    Knock,
    // The rest are for keepers.
    CreateCircle,
    InviteToCircle,
    Add,
    Kick,
    Ban,
    Unban,
    SetRole,
    Set,
    Retention,
    Purge,
    PassOwnership,
    /// Half of all `Set`s. Sets a rule, or revokes, pauses or rates a link's first invite.
    Moderate,
    /// Creates, renames or archives one. Only in runs with channels.
    Channel,
    /// Allows previews, keeps an invite, or times someone out. Only in runs with the front door.
    Door,
}

pub const ACTIONS: &[(Action, u64)] = {
    use Action::*;
    &[
        (Send, 20),
        (Flood, 2),
        (Zigzag, 1),
        (Resend, 4),
        (Snapshot, 6),
        (WakeUp, 4),
        (Page, 8),
        (Roster, 1),
        (Retract, 2),
        (Leave, 2),
        (JoinCircle, 3),
        (ChangeProfile, 1),
        (CreateCircle, 2),
        (InviteToCircle, 2),
        (Add, 6),
        (Kick, 3),
        (Ban, 1),
        (Unban, 2),
        (SetRole, 1),
        (Set, 4),
        (Retention, 1),
        (Purge, 3),
        (PassOwnership, 1),
    ]
};

/// One user in one group.
pub struct Actor<'a> {
    cast: &'a Cast,
    guild: &'a Guild,
    user: usize,
    handle: &'a Group,
    /// The streams of the last snapshot, each with the size last seen.
    streams: Vec<(StreamId, u64)>,
    /// The user's own committed messages.
    posted: Vec<(StreamId, u64, Entry)>,
}

pub async fn run(cast: Arc<Cast>, group: usize, user: usize) {
    let (mut actor, stage) = (Actor::new(&cast, group, user), &cast.stage);
    loop {
        stage.dice.pause(0..stage.plan.action_gap_ms).await;
        let action = stage.dice.weighted(&stage.plan.actions);
        let is_for_keepers = action as u8 >= Action::CreateCircle as u8;
        // Keepers act for everyone who draws one of their actions, which keeps those common.
        let result = match is_for_keepers && user >= KEEPERS {
            true => Actor::new(&cast, group, user % KEEPERS).act(action).await,
            false => actor.act(action).await,
        };
        if result.is_ok() {
            stage.record.count(&format!("action: {action:?}"));
            if matches!(action, Action::Leave) && user < KEEPERS {
                stage.record.count("action: Leave, by a keeper");
            }
        }
    }
}

/// Gives each group messages and a purge, which brings a checkpoint within 10 s and a trim 5 s later.
pub async fn write_past(cast: &Cast) -> Result<(), Error> {
    let count @ 1.. = cast.stage.plan.past_messages else { return Ok(()) };
    for (group, guild) in cast.groups.iter().enumerate() {
        let (mut actor, stream) = (Actor::new(cast, group, 0), guild.id.stream());
        for sent in (0..count).step_by(ENTRIES_MAX) {
            actor.send(stream, ENTRIES_MAX.min(count - sent), 0).await?;
        }
        actor.write(Action::Retract, stream).await?;
    }
    tokio::time::sleep(crate::dice::ms(16_500)).await;
    Ok(())
}

impl<'a> Actor<'a> {
    pub fn new(cast: &'a Cast, group: usize, user: usize) -> Self {
        let guild = &cast.groups[group];
        let own = guild.streams.lock().clone().into_iter().filter(|(_, keeper)| *keeper == user);
        let streams = [guild.id.stream()].into_iter().chain(own.map(|(stream, _)| stream));
        let streams = streams.map(|stream| (stream, 0)).collect();
        let handle = &guild.handles[user];
        Self { cast, guild, user, handle, streams, posted: Vec::new() }
    }

    async fn act(&mut self, action: Action) -> Result<(), Error> {
        let (dice, handle) = (&self.cast.stage.dice, self.handle);
        let (stream, size) = match dice.index(8) {
            0 => (dice.pick(&self.guild.streams.lock()).0, 0),
            1 | 2 => self.streams[0],
            _ => dice.pick(&self.streams),
        };
        let result = match action {
            Action::Send => self.send(stream, 1, 0).await,
            Action::Flood if dice.one_in(16) => self.send(stream, 30, 24 << 10).await,
            Action::Flood => self.send(stream, 20 + dice.index(80), 0).await,
            Action::Zigzag => self.zigzag(stream).await,
            Action::Resend => self.resend().await,
            Action::Snapshot => self.snapshot().await.map(drop),
            Action::WakeUp => {
                let handle = &self.sleeper();
                let mut device = Actor { handle, streams: Vec::new(), posted: Vec::new(), ..*self };
                self.cast.stage.vet(handle, device.snapshot().await.map(drop))
            }
            Action::Page => self.page(stream, size).await,
            Action::Roster => self.roster(stream).await,
            Action::Add => self.add(stream).await,
            Action::JoinCircle => self.join_circle().await,
            Action::CreateCircle => self.create_circle().await,
            Action::Knock => self.cast.knock(self.guild, self.user).await,
            Action::Door => self.write(action, self.guild.id.stream()).await,
            Action::Channel => {
                self.submit(vec![self.cast.sign_channel(self.guild, handle).await?]).await
            }
            Action::InviteToCircle => {
                let mut streams = vec![dice.pick(&[stream, self.guild.id.stream()]), stream];
                streams.dedup();
                let link =
                    handle.invite(&streams, FOR_GOOD, dice.pick(&[None, Some(1), Some(2)])).await;
                link.map(|link| self.guild.circle_links.lock().push(link))
            }
            Action::PassOwnership => {
                let heir = self.cast.users[(self.user + 1) % KEEPERS].client.user();
                handle.pass_ownership(self.guild.id.stream(), heir).await.map(drop)
            }
            Action::Leave if self.user < KEEPERS => self.bequeath().await,
            Action::Retract if dice.one_in(8) => self.retract_some(stream).await,
            Action::Set if dice.one_in(16) => self.lock_down().await,
            Action::Set if dice.one_in(2) => self.write(Action::Moderate, stream).await,
            _ => self.write(action, stream).await,
        };
        self.cast.stage.vet(handle, result)
    }

    /// A device of this user's that has slept since the founding.
    fn sleeper(&self) -> Group {
        let device = self.handle.client().restore(self.guild.at_founding.clone());
        if !self.cast.stage.plan.wakes_alone {
            return device;
        }
        let chain = (*device.chain().expect("it was stored with one")).clone();
        let mut hints = self.guild.link.hints.clone();
        hints.retain(|hint| hint.server == chain.current().server);
        let address = format!("sleeper{}-{:.6}", self.user, self.guild.id);
        let client = self.cast.client(&address, &self.cast.users[self.user].key, None, None);
        client.restore(GroupState::from_chain(chain, &hints))
    }

    /// The actions that are one entry.
    async fn write(&mut self, action: Action, mut stream: StreamId) -> Result<(), Error> {
        let (dice, users) = (&self.cast.stage.dice, &self.cast.users);
        let user = users[KEEPERS + dice.index(users.len() - KEEPERS)].client.user();
        let content = match action {
            Action::Retract if !self.posted.is_empty() => {
                let (place, position, entry) = dice.pick(&self.posted);
                stream = place;
                Content::Retract { position, salt_hash: entry.salt_hash() }
            }
            Action::Leave if self.user >= KEEPERS => Content::Leave,
            Action::ChangeProfile => {
                stream = self.guild.id.stream();
                let home = self.handle.client().profile().home.filter(|_| dice.one_in(2));
                match dice.within(0..100) {
                    ..30 => Content::SetHome(home),
                    name @ ..60 => Content::SetName(name.to_string()),
                    name => Content::SetProfile(Profile { name: name.to_string(), home }),
                }
            }
            Action::Door => self.cast.door_change(self.guild),
            Action::Kick => Content::Kick { user },
            Action::Ban => Content::Ban { user },
            Action::Unban => Content::Unban { user },
            Action::SetRole => {
                Content::SetRole { user, role: dice.pick(&[Role::Member, Role::Moderator]) }
            }
            Action::Set => Content::Set(self.setting()),
            Action::Moderate if dice.one_in(3) && !self.guild.circle_links.lock().is_empty() => {
                let (circle, invite) = dice.pick(&self.guild.circle_links.lock()).invites.remove(0);
                let (key, is_on) = (invite.public(), dice.one_in(2));
                stream = circle;
                dice.pick(&[
                    Content::Revoke { key },
                    Content::PauseInvite { key, is_paused: is_on },
                    Content::RateInvite { key, per_minute: is_on.then_some(1) },
                ])
            }
            Action::Moderate => {
                use guildhall_protocol::Rule::*;
                let switch = dice.pick(&[ReadOnly, NoCircles, Guarded])(dice.one_in(2));
                dice.pick(&[switch, SlowS(dice.pick(&[0, 2, 30])), Heir(Some(user))]).into()
            }
            Action::Retention => {
                Content::Set(Setting::RetentionS(dice.pick(&[None, Some(2), Some(6)])))
            }
            Action::Purge => {
                let shown = self.handle.read(stream, Window::NONE).await?.stream;
                let (numbering, ranges) = (shown.numbering(), self.ranges(shown.tip().size()));
                let at = |index| numbering.position(Index(index));
                let place = |it: &Positions| numbering.survivors(at(it.start)..at(it.end));
                Content::Purge { ranges: ranges.iter().flat_map(place).collect() }
            }
            _ => return Err(Refusal::NoSuchTarget.into()),
        };
        let entry = self.handle.sign(stream, content).await?;
        self.submit(vec![entry]).await
    }

    /// Long enough for commits that are dated within it.
    async fn lock_down(&mut self) -> Result<(), Error> {
        self.set_locked(true).await?;
        self.cast.stage.dice.pause(1500..3000).await;
        self.set_locked(false).await
    }

    async fn set_locked(&mut self, is_on: bool) -> Result<(), Error> {
        let content = guildhall_protocol::Rule::Locked(is_on).into();
        self.submit(vec![self.handle.sign(self.guild.id.stream(), content).await?]).await
    }

    /// Ends a lockdown whose moderator did not get to.
    pub async fn lift_lockdown(&mut self) -> Result<(), Error> {
        let wide = self.handle.read(self.guild.id.stream(), Window::NONE).await?.stream;
        if wide.settings().rules.locked { self.set_locked(false).await } else { Ok(()) }
    }

    /// Offers anyone a place. Most answer one of their offers at once, and most of those accept.
    async fn add(&mut self, stream: StreamId) -> Result<(), Error> {
        let dice = &self.cast.stage.dice;
        let user = dice.index(self.guild.handles.len());
        let handle = &self.guild.handles[user];
        let offer =
            self.handle.sign(stream, Content::Offer { user: handle.client().user() }).await?;
        self.submit(vec![offer]).await?;
        let mut guest = Self { user, handle, streams: Vec::new(), posted: Vec::new(), ..*self };
        let answered = async {
            let offers = handle.offers().await?;
            let Some(offer) =
                offers.get(dice.index(offers.len().max(1))).filter(|_| !dice.one_in(8))
            else {
                return Ok(());
            };
            let answer = if dice.one_in(8) { Content::Decline } else { Content::Accept };
            guest.submit(vec![handle.sign(offer.circle, answer).await?]).await
        };
        // A failure is the guest's, and is judged by their route.
        let _ = self.cast.stage.vet(handle, answered.await);
        Ok(())
    }

    /// Makes a circle and leaves it, once the other keeper can read all of it and write there for good.
    async fn bequeath(&mut self) -> Result<(), Error> {
        let (user, creation) =
            ((self.user + 1) % KEEPERS, self.cast.sign_circle(self.guild, self.user).await?);
        let (circle, handle) = (creation.stream, &self.guild.handles[user]);
        let heir = handle.client().user();
        self.submit(vec![creation]).await?;
        self.submit(vec![self.handle.sign(circle, Content::Offer { user: heir }).await?]).await?;
        let mut guest = Self { user, handle, streams: Vec::new(), posted: Vec::new(), ..*self };
        let entered =
            async { guest.submit(vec![handle.sign(circle, Content::Accept).await?]).await };
        // A failure is the heir's, and is judged by their route.
        let _ = self.cast.stage.vet(handle, entered.await);
        let promotion = Content::SetRole { user: heir, role: Role::Moderator };
        self.submit(vec![self.handle.sign(circle, promotion).await?]).await?;
        let row = self.handle.member(circle, heir).await?;
        row.filter(|it| it.floor == 0 && it.role == Role::Moderator)
            .ok_or(Refusal::NoSuchTarget)?;
        self.guild.streams.lock().iter_mut().filter(|it| it.0 == circle).for_each(|it| it.1 = user);
        self.submit(vec![self.handle.sign(circle, Content::Leave).await?]).await
    }

    /// Acts as the user of `handle`, who need not be of the cast.
    pub fn on(self, handle: &'a Group) -> Self {
        Self { handle, ..self }
    }

    /// Retracts some of the texts that the authority says are the user's, from any of their stays.
    async fn retract_some(&mut self, stream: StreamId) -> Result<(), Error> {
        let shown = self.handle.read(stream, Window::NONE).await?.stream;
        let from = self.cast.stage.dice.within(0..shown.indexes().end.0);
        for content in self.handle.retractions(&shown, from).await?.into_iter().take(3) {
            self.submit(vec![self.handle.sign(stream, content).await?]).await?;
        }
        Ok(())
    }

    fn setting(&self) -> Setting {
        let dice = &self.cast.stage.dice;
        let text = dice.within(0..4).to_string();
        match dice.index(5) {
            0 => Setting::Name(text),
            1 => Setting::Topic(text),
            2 => Setting::Key { name: text, value: dice.one_in(2).then(|| "value".into()) },
            _ => Setting::History(self.cast.policy()),
        }
    }

    fn ranges(&self, size: u64) -> Vec<Positions> {
        let dice = &self.cast.stage.dice;
        if dice.one_in(3) {
            // Positions by themselves also take the names that are in use.
            return (0..size).filter(|_| dice.one_in(3)).take(64).map(|at| at..at + 1).collect();
        }
        let mut ends: Vec<_> = (0..4).map(|_| dice.within(0..size + 1)).collect();
        ends.sort_unstable();
        ends.chunks(2).map(|pair| pair[0]..pair[1]).filter(|range| !range.is_empty()).collect()
    }

    pub async fn send(
        &mut self,
        stream: StreamId,
        count: usize,
        padding_bytes: usize,
    ) -> Result<(), Error> {
        let (stage, mut entries) = (&self.cast.stage, Vec::new());
        for _ in 0..count {
            let marker = Marker(stage.dice.within(0..u64::MAX));
            let content =
                Content::Message { content_type: "text".into(), body: marker.body(padding_bytes) };
            let signed = self.handle.sign(stream, content).await?;
            stage
                .record
                .notes()
                .markers
                .insert(signed.entry.hashes(self.guild.id, stream).entry, marker);
            entries.push(signed);
        }
        self.submit(entries).await
    }

    /// Many circles at once, and more of the largest messages than a promise covers.
    pub async fn surge(&mut self) -> Result<(), Error> {
        let mut circles = Vec::new();
        for _ in 0..self.cast.stage.dice.weighted(&[(12, 15), (ENTRIES_MAX, 1)]) {
            circles.push(self.cast.sign_circle(self.guild, self.user).await?);
        }
        let mut other = Self { streams: Vec::new(), posted: Vec::new(), ..*self };
        let messages = other.send(self.guild.id.stream(), 8, MESSAGE_BYTES_MAX - 16);
        let (made, sent) = futures::future::join(self.submit(circles), messages).await;
        self.cast.stage.vet(self.handle, made.and(sent))
    }

    async fn submit(&mut self, entries: Vec<Addressed>) -> Result<(), Error> {
        let record = &self.cast.stage.record;
        record.notes().entries.push((self.guild.id, entries[0].clone()));
        let verdicts = record.submit(self.handle, &entries).await?;
        if matches!(verdicts.results()[0], Err(Refusal::TimedOut(_))) {
            record.count("door: a timeout refuses a write");
        }
        for (Addressed { stream, entry }, result) in entries.into_iter().zip(verdicts.results()) {
            if let (Ok(receipt), Content::Message { .. }) = (result, &entry.content)
                && entry.author == self.handle.client().user()
            {
                self.posted.push((stream, receipt.position(), entry));
            }
        }
        Ok(verdicts.results()[0].map(drop)?)
    }

    /// Submits anyone's earlier entry again.
    pub async fn resend(&mut self) -> Result<(), Error> {
        let stage = &self.cast.stage;
        let earlier = {
            let entries = &stage.record.notes().entries;
            entries
                .get(stage.dice.index(entries.len()))
                .filter(|(group, _)| *group == self.guild.id)
                .cloned()
        };
        self.submit(vec![earlier.ok_or(Refusal::NoSuchTarget)?.1]).await
    }

    async fn zigzag(&mut self, stream: StreamId) -> Result<(), Error> {
        let mut watcher = Self { streams: self.streams.clone(), posted: Vec::new(), ..*self };
        // The first and the last stream of a snapshot are those that a tear would set furthest apart.
        let last = watcher.snapshot().await?.last().map_or(stream, |(last, _)| *last);
        let (streams, is_done) = ([self.guild.id.stream(), last], AtomicBool::new(false));
        let write = async {
            for turn in 0..6 {
                self.send(streams[turn % 2], 1, 0).await?;
            }
            is_done.store(true, Ordering::Relaxed);
            Ok(())
        };
        let watch = async {
            while !is_done.load(Ordering::Relaxed) {
                watcher.snapshot().await?;
            }
            Ok(())
        };
        futures::future::try_join(write, watch).await.map(drop)
    }

    /// Returns the user's streams with their sizes.
    pub async fn snapshot(&mut self) -> Result<Vec<(StreamId, u64)>, Error> {
        let record = &self.cast.stage.record;
        let began = record.tick();
        let streams = match self.handle.snapshot().await {
            Err(Error::NotMember) => Vec::new(),
            snapshot => snapshot?.streams().to_vec(),
        };
        let sizes: Vec<_> =
            streams.iter().map(|stream| (stream.id(), stream.tip().size())).collect();
        record.see(self.handle, began, Seen::Snapshot(streams));
        if !sizes.is_empty() {
            self.streams = sizes.clone();
        }
        Ok(sizes)
    }

    async fn page(&self, stream: StreamId, size: u64) -> Result<(), Error> {
        let dice = &self.cast.stage.dice;
        let (index, count) = (dice.within(0..size + 20), dice.pick(&[1, 10, 100]));
        let position = self.cast.stage.record.numbering(stream).position(Index(index));
        let windows = [
            Window::From { start: position, count },
            Window::Before { end: position, count },
            Window::newest(count),
            Window::MessagesFrom { start: position, end: u64::MAX, count },
            Window::MessagesBefore { start: 0, end: position, count },
        ];
        read(self.cast, self.handle, stream, dice.pick(&windows)).await.map(drop)
    }

    async fn roster(&self, stream: StreamId) -> Result<(), Error> {
        let began = self.cast.stage.record.tick();
        let roster = self.handle.roster(stream).await?;
        let (head, members) = crate::record::by_index(self.handle, &roster).await?;
        self.cast.stage.record.see(self.handle, began, Seen::Roster { head, members });
        Ok(())
    }

    async fn create_circle(&mut self) -> Result<(), Error> {
        let entry = self.cast.sign_circle(self.guild, self.user).await?;
        let result = self.submit(vec![entry]).await;
        if let Err(Error::Refused(Refusal::NoAccess)) = result {
            let detail = format!("user{}, a member, was refused a new circle", self.user);
            self.cast.stage.record.violate(Rule::Current, detail);
        }
        result
    }

    async fn join_circle(&self) -> Result<(), Error> {
        let (links, stage) = (self.guild.circle_links.lock().clone(), &self.cast.stage);
        let link = links.get(stage.dice.index(links.len())).ok_or(Error::InviteInvalid)?;
        let began = stage.record.tick();
        let session = self.handle.join(link, &NO_TAIL).await?;
        stage.record.see(self.handle, began, Seen::Snapshot(session.snapshot().streams().to_vec()));
        Ok(())
    }
}

/// Reads a page and records it.
pub async fn read(
    cast: &Cast,
    handle: &Group,
    stream: StreamId,
    window: Window,
) -> Result<guildhall_client::Reading, Error> {
    let record = &cast.stage.record;
    let began = record.tick();
    let result = handle.read(stream, window).await;
    match &result {
        Ok(reading) => {
            let (stream, commits) = (reading.stream.clone(), reading.page.clone());
            record.see(handle, began, Seen::Page { stream, window, commits });
        }
        Err(Error::Refused(Refusal::NoAccess)) => record.see(handle, began, Seen::NoAccess(stream)),
        Err(_) => {}
    }
    result
}
