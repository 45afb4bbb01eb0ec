//! Writes one stream's starting history through the product's fold.

use std::ops::Range;

use anyhow::Context;
use guildhall_protocol::limits::PURGE_RANGES_MAX;
use guildhall_protocol::{
    ChannelChange, Content, Entry, GroupId, Head, InviteTerms, Profile, SecretKey, Setting,
    StreamId, Time,
};
use guildhall_server::seed::{GroupSeed, StreamSeed};
use rand::Rng;
use rayon::prelude::*;

use super::{HISTORY_S, Seeded, Setup};
use crate::keys::Users;
use crate::plan::{Sequence, Step, StreamKind, StreamNumber, UserNumber, expire, pair, sequence};
use crate::record::{StartingStream, digest};
use crate::translate;

/// Steps signed by one task.
const PIECE_STEPS: usize = 256;
/// Steps signed ahead of the fold.
const CHUNK_STEPS: usize = PIECE_STEPS * 64;

/// Signs the entries of one stream.
struct Signer<'a> {
    setup: &'a Setup<'a>,
    stream: StreamNumber,
    group: GroupId,
    id: StreamId,
    steps: &'a [Step],
}

/// Commits them, and keeps the generator's own account.
struct Folder<'a> {
    setup: &'a Setup<'a>,
    seed: StreamSeed,
    account: StartingStream,
    /// Position and size of each message.
    messages: Vec<(u64, u16)>,
}

/// The group-wide entry that creates a channel.
fn listing(setup: &Setup, group: GroupId, channel: StreamNumber) -> Entry {
    let (plan, salt) =
        (setup.plan.stream(channel), sequence(setup.plan.seed, "listing", channel.into()).random());
    let (name, history) = (setup.plan.stream_name(channel), translate::policy(plan.full_history));
    let (owner, create) =
        (setup.keys.user(plan.members[0]), ChannelChange::Create { name, history });
    Entry::sign(owner, group, group.stream(), salt, setup.epoch, create.into())
}

/// The channels that a stream lists at its end.
fn listed(setup: &Setup, stream: StreamNumber) -> Range<StreamNumber> {
    let group = setup.plan.group(setup.plan.stream(stream).group);
    if stream == group.groupwide { group.channels.clone() } else { 0..0 }
}

/// A stream's signer and its first entries.
fn begin<'a>(
    setup: &'a Setup,
    (group, stream): (GroupId, StreamNumber),
    steps: &'a [Step],
) -> (Signer<'a>, Sequence, Vec<Entry>) {
    let plan = setup.plan.stream(stream);
    let mut signer = Signer { setup, stream, group, id: group.stream(), steps };
    let mut random = sequence(setup.plan.seed, "prelude", stream.into());
    let (owner, began) = (setup.keys.user(plan.members[0]), signer.time(0));
    if plan.kind == StreamKind::Channel {
        signer.id = listing(setup, group, stream).channel(group).expect("it creates one");
        let authority = setup.keys.tenure(plan.group, signer.first_tenure());
        let begin = Content::BeginChannel(translate::policy(plan.full_history));
        let entries = [(&authority, begin), (owner, Content::Set(Setting::KeysOpen(true)))];
        let entries = entries.map(|(key, content)| signer.sign(&mut random, key, began, content));
        return (signer, random, entries.into());
    }
    let (name, history) = (setup.plan.stream_name(stream), translate::policy(plan.full_history));
    let create = Content::Create { name, history, profile: signer.profile(plan.members[0]) };
    if plan.kind != StreamKind::Groupwide {
        signer.id = StreamId::ZERO;
    }
    let mut entries = vec![signer.sign(&mut random, owner, began, create)];
    if plan.kind != StreamKind::Groupwide {
        signer.id = entries[0].circle(group);
    }
    let terms = InviteTerms { expires: Time::MAX, uses: None };
    let invite = Content::Invite { key: setup.keys.invite(stream).public(), terms };
    for content in [Content::Set(Setting::KeysOpen(true)), invite] {
        entries.push(signer.sign(&mut random, owner, began, content));
    }
    (signer, random, entries)
}

/// What clients need to know of a stream that another machine builds: its id, its length and
/// which slots have expired. None of that depends on signing its history.
pub(super) fn outline(setup: &Setup, group: GroupId, stream: StreamNumber) -> Seeded {
    let steps = setup.plan.history(stream);
    let (signer, mut random, first) = begin(setup, (group, stream), &steps);
    let slots = (first.len() as u64..).zip(&steps);
    let messages = slots.filter(|(_, step)| matches!(step, Step::Message(_)));
    let messages = Vec::from_iter(messages.map(|(position, _)| position));
    let mut account = StartingStream::default();
    messages.iter().for_each(|position| account.messages.insert(*position));
    let purges = signer.expire(&mut random, &messages, &mut account).len();
    account.length = (first.len() + steps.len() + purges + listed(setup, stream).len()) as u64;
    Seeded { id: signer.id, head: None, account }
}

pub(super) fn write(
    setup: &Setup,
    group: (GroupId, &GroupSeed),
    stream: StreamNumber,
) -> anyhow::Result<Seeded> {
    let steps = setup.plan.history(stream);
    let (signer, mut random, first) = begin(setup, (group.0, stream), &steps);
    let mut folder = Folder::new(setup, group.1.stream(signer.id, signer.first_tenure()));
    first.into_iter().try_for_each(|entry| folder.commit(entry, signer.time(0)))?;
    let mut signed = signer.chunk(0);
    for start in (0..steps.len()).step_by(CHUNK_STEPS) {
        let fold = || folder.commit_chunk(&signer, start, signed);
        let (folded, next) = rayon::join(fold, || signer.chunk(start + CHUNK_STEPS));
        signed = folded.map(|()| next)?;
    }
    folder.expire(&signer, &mut random)?;
    for channel in listed(setup, stream) {
        folder.commit(listing(setup, group.0, channel), setup.epoch)?;
    }
    folder.finish(signer.id)
}

impl Signer<'_> {
    fn is_channel(&self) -> bool {
        self.setup.plan.stream(self.stream).kind == StreamKind::Channel
    }

    fn first_tenure(&self) -> u32 {
        let group = self.setup.plan.group(self.setup.plan.stream(self.stream).group);
        if self.is_channel() { group.tenures.len() as u32 - 1 } else { 0 }
    }

    fn time(&self, step: usize) -> Time {
        if self.is_channel() {
            return self.setup.epoch;
        }
        let elapsed = u64::from(HISTORY_S) * step as u64 / self.steps.len().max(1) as u64;
        self.setup.epoch - HISTORY_S + elapsed as Time
    }

    fn profile(&self, user: UserNumber) -> Profile {
        match self.setup.plan.stream(self.stream).kind {
            StreamKind::Groupwide => self.setup.keys.profile(self.setup.plan, user),
            _ => Profile::default(),
        }
    }

    fn sign(&self, random: &mut Sequence, key: &SecretKey, time: Time, content: Content) -> Entry {
        Entry::sign(key, self.group, self.id, random.random(), time, content)
    }

    /// Marks some of `messages` as expired, and returns the purges that make them so.
    fn expire(
        &self,
        random: &mut Sequence,
        messages: &[u64],
        account: &mut StartingStream,
    ) -> Vec<Content> {
        let plan = self.setup.plan;
        let history = plan.spec(plan.stream(self.stream).group).history;
        let ranges = expire(random, messages, history.expired_share, history.expired_layout);
        let expired = ranges.iter().cloned().flatten().filter(|at| account.messages.contains(*at));
        expired.for_each(|at| account.expired.insert(at));
        ranges.chunks(PURGE_RANGES_MAX).map(|some| Content::Purge { ranges: some.into() }).collect()
    }

    /// The entries from step `start` on. A seal names its place, so it is signed when it gets there.
    fn chunk(&self, start: usize) -> Vec<Vec<Option<Entry>>> {
        let Setup { plan, keys, .. } = self.setup;
        let piece = |first: usize| {
            let random = &mut sequence(plan.seed, "entries", pair(self.stream, first as u32));
            let entry = |index: usize| {
                let (user, content) = match self.steps[index] {
                    Step::Seal => return None,
                    Step::Join(user) => {
                        let (invite, key) = (keys.invite(self.stream), keys.public(user));
                        (user, Content::join(self.group, self.id, invite, key, self.profile(user)))
                    }
                    step @ (Step::Message(user) | Step::Set(user)) => {
                        let sets = step == Step::Set(user);
                        (user, translate::content(plan.content(random, self.stream, sets)))
                    }
                };
                Some(self.sign(random, keys.user(user), self.time(index), content))
            };
            (first..self.steps.len().min(first + PIECE_STEPS)).map(entry).collect()
        };
        let end = self.steps.len().min(start + CHUNK_STEPS);
        (start..end.max(start)).into_par_iter().step_by(PIECE_STEPS).map(piece).collect()
    }
}

impl<'a> Folder<'a> {
    fn new(setup: &'a Setup<'a>, seed: StreamSeed) -> Self {
        Self { setup, seed, account: StartingStream::default(), messages: Vec::new() }
    }

    fn commit(&mut self, entry: Entry, time: Time) -> anyhow::Result<()> {
        let (position, account) = (self.account.length, &mut self.account);
        let Setup { plan, keys, .. } = *self.setup;
        let fact = guildhall_judge::translate::fact(
            &mut Users(plan, keys),
            self.seed.tip().stream(),
            Some(&entry),
        );
        if let Content::Message { body, .. } = &entry.content {
            self.messages.push((position, body.len() as u16));
        }
        self.seed.commit(entry, time).with_context(|| format!("position {position}"))?;
        account.push(digest(&self.seed.tip().previous().0), self.seed.tip().time(), fact);
        Ok(())
    }

    fn commit_chunk(
        &mut self,
        signer: &Signer,
        start: usize,
        entries: Vec<Vec<Option<Entry>>>,
    ) -> anyhow::Result<()> {
        for (step, entry) in (start..).zip(entries.into_iter().flatten()) {
            let entry = entry.unwrap_or_else(|| self.seal(signer, step));
            self.commit(entry, signer.time(step))?;
        }
        Ok(())
    }

    fn seal(&self, signer: &Signer, step: usize) -> Entry {
        let Setup { plan, keys, .. } = self.setup;
        let (group, tip) = (plan.stream(signer.stream).group, self.seed.tip());
        let server = keys.servers[plan.group(group).tenures[tip.tenure() as usize + 1]].public();
        let seal = Content::Seal { position: tip.size(), previous: tip.previous(), server };
        let random = &mut sequence(plan.seed, "seal", pair(signer.stream, tip.tenure()));
        signer.sign(random, &keys.tenure(group, tip.tenure()), signer.time(step), seal)
    }

    fn expire(&mut self, signer: &Signer, random: &mut Sequence) -> anyhow::Result<()> {
        let Setup { plan, keys, epoch, .. } = *self.setup;
        let stream = plan.stream(signer.stream);
        let positions = Vec::from_iter(self.messages.iter().map(|message| message.0));
        for purge in signer.expire(random, &positions, &mut self.account) {
            self.commit(signer.sign(random, keys.user(stream.members[0]), epoch, purge), epoch)?;
        }
        let expired = &self.account.expired;
        let kept = self.messages.iter().filter(|message| !expired.contains(message.0));
        self.account.message_bytes = kept.map(|message| u64::from(message.1)).sum();
        Ok(())
    }

    fn finish(self, id: StreamId) -> anyhow::Result<Seeded> {
        let tip = self.seed.tip();
        let head = Some(Head { stream: id, position: tip.size() - 1, id: tip.previous() });
        self.seed.finish()?;
        Ok(Seeded { id, head, account: self.account })
    }
}
