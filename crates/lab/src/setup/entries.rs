//! The entries of one stream's starting history. They follow from the plan alone.

use std::ops::Range;

use guildhall_protocol::limits::PURGE_RANGES_MAX;
use guildhall_protocol::{
    ChannelChange, Content, Entry, GroupId, InviteTerms, Profile, SecretKey, Setting, Signature,
    StreamId, Time,
};
use rand::Rng;
use rayon::prelude::*;

use super::{HISTORY_S, Origin};
use crate::plan::{Sequence, Step, StreamKind, StreamNumber, UserNumber, expire, pair, sequence};
use crate::record::StartingStream;
use crate::translate;

/// Steps signed by one task.
const PIECE_STEPS: usize = 256;
/// Steps signed ahead of their use.
const CHUNK_STEPS: usize = PIECE_STEPS * 64;

/// What the entries of the steps are wanted for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Use {
    Commit,
    /// Only for what they do. Signatures that show nothing of that are left out.
    Account,
}

/// One stream's history: its prelude, an entry for each step, and its close.
pub struct Entries<'a> {
    pub origin: Origin<'a>,
    pub stream: StreamNumber,
    pub group: GroupId,
    pub id: StreamId,
    pub prelude: Vec<Entry>,
    pub steps: Vec<Step>,
    /// The purges, and then the creations of the channels that the stream lists.
    pub close: Vec<Entry>,
    /// What clients need to know: the length, the messages and which of them have expired.
    pub outline: StartingStream,
}

impl<'a> Entries<'a> {
    pub fn new(origin: Origin<'a>, group: GroupId, stream: StreamNumber) -> Self {
        let (prelude, close, outline) = Default::default();
        let (id, steps) = (group.stream(), origin.plan.history(stream));
        let mut this = Self { origin, stream, group, id, prelude, steps, close, outline };
        let random = &mut sequence(origin.plan.seed, "prelude", stream.into());
        let owner = &origin.keys.derive(this.owner());
        this.begin(random, owner);
        this.end(random, owner);
        this
    }

    pub fn owner(&self) -> UserNumber {
        self.origin.plan.stream(self.stream).members[0]
    }

    fn kind(&self) -> StreamKind {
        self.origin.plan.stream(self.stream).kind
    }

    fn begin(&mut self, random: &mut Sequence, owner: &SecretKey) {
        let (Origin { plan, keys, .. }, began) = (self.origin, self.time(0));
        let planned = plan.stream(self.stream);
        let history = translate::policy(planned.full_history);
        let mut contents = vec![Content::Set(Setting::KeysOpen(true))];
        let first = if planned.kind == StreamKind::Channel {
            self.id = self.listing(owner, self.stream).channel(self.group).expect("it creates one");
            let authority = keys.tenure(planned.group, self.first_tenure());
            self.sign(random, &authority, began, Content::BeginChannel(history))
        } else {
            let terms = InviteTerms { expires: Time::MAX, uses: None };
            contents.push(Content::Invite { key: keys.invite(self.stream).public(), terms });
            let (name, profile) = (plan.stream_name(self.stream), self.profile(self.owner()));
            let is_circle = planned.kind != StreamKind::Groupwide;
            self.id = if is_circle { StreamId::ZERO } else { self.id };
            let create =
                self.sign(random, owner, began, Content::Create { name, history, profile });
            self.id = if is_circle { create.circle(self.group) } else { self.id };
            create
        };
        let rest = contents.into_iter().map(|content| self.sign(random, owner, began, content));
        self.prelude = [first].into_iter().chain(rest).collect();
    }

    fn end(&mut self, random: &mut Sequence, owner: &SecretKey) {
        let Origin { plan, epoch, .. } = self.origin;
        let slots = (self.prelude.len() as u64..).zip(&self.steps);
        let messages = slots.filter(|(_, step)| matches!(step, Step::Message(_)));
        let messages = Vec::from_iter(messages.map(|(position, _)| position));
        let history = plan.spec(plan.stream(self.stream).group).history;
        let ranges = expire(random, &messages, history.expired_share, history.expired_layout);
        let outline = &mut self.outline;
        messages.iter().for_each(|position| outline.messages.insert(*position));
        let expired = ranges.iter().cloned().flatten().filter(|at| outline.messages.contains(*at));
        expired.for_each(|at| outline.expired.insert(at));
        let purges = ranges.chunks(PURGE_RANGES_MAX).map(|it| Content::Purge { ranges: it.into() });
        let purges = purges.map(|purge| self.sign(random, owner, epoch, purge));
        self.close = purges.chain(self.listed().map(|it| self.listing(owner, it))).collect();
        self.outline.length = (self.prelude.len() + self.steps.len() + self.close.len()) as u64;
    }

    /// The channels that the stream lists at its end.
    fn listed(&self) -> Range<StreamNumber> {
        let plan = self.origin.plan;
        let group = plan.group(plan.stream(self.stream).group);
        if self.stream == group.groupwide { group.channels.clone() } else { 0..0 }
    }

    /// The group-wide entry that creates a channel.
    fn listing(&self, owner: &SecretKey, channel: StreamNumber) -> Entry {
        let Origin { plan, epoch, .. } = self.origin;
        let salt = sequence(plan.seed, "listing", channel.into()).random();
        let history = translate::policy(plan.stream(channel).full_history);
        let create = ChannelChange::Create { name: plan.stream_name(channel), history };
        Entry::sign(owner, self.group, self.group.stream(), salt, epoch, create.into())
    }

    pub fn first_tenure(&self) -> u32 {
        let plan = self.origin.plan;
        let tenures = plan.group(plan.stream(self.stream).group).tenures.len() as u32;
        if self.kind() == StreamKind::Channel { tenures - 1 } else { 0 }
    }

    fn time(&self, step: usize) -> Time {
        if self.kind() == StreamKind::Channel {
            return self.origin.epoch;
        }
        let elapsed = u64::from(HISTORY_S) * step as u64 / self.steps.len().max(1) as u64;
        self.origin.epoch - HISTORY_S + elapsed as Time
    }

    fn profile(&self, user: UserNumber) -> Profile {
        match self.kind() {
            StreamKind::Groupwide => self.origin.keys.profile(self.origin.plan, user),
            _ => Profile::default(),
        }
    }

    pub fn sign(
        &self,
        random: &mut Sequence,
        key: &SecretKey,
        time: Time,
        content: Content,
    ) -> Entry {
        Entry::sign(key, self.group, self.id, random.random(), time, content)
    }

    /// Hands `take` each entry in order, with its author and its time. A seal names its place, so
    /// it comes as `None`.
    pub fn each(
        &self,
        wanted: Use,
        mut take: impl FnMut(Option<(UserNumber, Entry)>, Time) -> anyhow::Result<()> + Send,
    ) -> anyhow::Result<()> {
        let owners = |entry: &Entry| Some((self.owner(), entry.clone()));
        self.prelude.iter().try_for_each(|entry| take(owners(entry), self.time(0)))?;
        let mut signed = self.chunk(wanted, 0);
        for start in (0..self.steps.len()).step_by(CHUNK_STEPS) {
            let mut entries = (start..).zip(signed.into_iter().flatten());
            let take_all = || entries.try_for_each(|(step, entry)| take(entry, self.time(step)));
            let (taken, next) = rayon::join(take_all, || self.chunk(wanted, start + CHUNK_STEPS));
            signed = taken.map(|()| next)?;
        }
        self.close.iter().try_for_each(|entry| take(owners(entry), self.origin.epoch))
    }

    /// The entries from step `start` on.
    fn chunk(&self, wanted: Use, start: usize) -> Vec<Vec<Option<(UserNumber, Entry)>>> {
        let piece = |first: usize| {
            let (seed, end) = (self.origin.plan.seed, self.steps.len().min(first + PIECE_STEPS));
            let random = &mut sequence(seed, "entries", pair(self.stream, first as u32));
            let invite = self.origin.keys.invite(self.stream);
            (first..end).map(|step| self.entry(wanted, (random, &invite), step)).collect()
        };
        let end = self.steps.len().min(start + CHUNK_STEPS);
        (start..end.max(start)).into_par_iter().step_by(PIECE_STEPS).map(piece).collect()
    }

    fn entry(
        &self,
        wanted: Use,
        (random, invite): (&mut Sequence, &SecretKey),
        step: usize,
    ) -> Option<(UserNumber, Entry)> {
        let (Origin { plan, keys, .. }, time) = (self.origin, self.time(step));
        match (self.steps[step], wanted) {
            (Step::Seal, _) => None,
            (Step::Join(user), Use::Commit) => {
                let (key, profile) = (keys.derive(user), self.profile(user));
                let join = Content::join(self.group, self.id, invite, key.public(), profile);
                Some((user, self.sign(random, &key, time, join)))
            }
            // Signing salts the name.
            (Step::Join(user), Use::Account) => {
                let (invite, profile) = (invite.public(), self.profile(user));
                let join = Content::Join { invite, proof: Signature::ZERO, profile };
                Some((user, self.sign(random, &keys.introduce(user), time, join)))
            }
            (step @ (Step::Message(user) | Step::Set(user)), _) => {
                let content = plan.content(random, self.stream, step == Step::Set(user));
                let content = translate::content(content);
                let entry = match wanted {
                    Use::Commit => self.sign(random, &keys.user(user), time, content),
                    Use::Account => Entry::unsigned(invite, random.random(), time, content),
                };
                Some((user, entry))
            }
        }
    }
}
