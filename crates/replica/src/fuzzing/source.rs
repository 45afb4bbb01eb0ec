//! A handoff's source that commits whatever each stream's own fold allows, signed or not.

use std::collections::BTreeMap;
use std::sync::Arc;

use guildhall_copy::Part;
use guildhall_machine::history::{BLOCK_SLOTS, Stream};
use guildhall_machine::{Group, NextStep, Phase, Run, TenureId, TenureState};
use guildhall_protocol::{
    Addressed, Chain, Content, Entry, GroupId, Handoff, Hash, InviteTerms, Policy, Positions,
    Profile, Signed, Slot, Slots, StreamId, Succession, Time,
};

use crate::fixture::*;

/// The target's time, and at first the source's.
pub const NOW: Time = 1_000_000;
/// The key of the tenure that the target begins.
pub const SUCCESSOR: u8 = 10;

#[derive(Clone)]
pub struct Source {
    pub chain: Arc<Chain>,
    pub time: Time,
    /// The format of the streams that it creates.
    pub format: u8,
    /// Each stream, with its slots as they were committed.
    pub streams: BTreeMap<StreamId, (Stream, Vec<Slot>)>,
    salts: u128,
}

pub fn text(body: &str) -> Content {
    Content::Message { content_type: "text/plain".into(), body: body.to_owned().into() }
}

impl Source {
    /// A group whose owner has invited the guest.
    pub fn new(time: Time, format: u8) -> Self {
        let mut source = Self { chain: chain(), time, format, streams: BTreeMap::new(), salts: 0 };
        let group_wide = source.group().stream();
        let create = source.sign(group_wide, OWNER, Self::creation());
        source.push(create);
        source.invite(group_wide, OWNER);
        source.join(group_wide, GUEST);
        source
    }

    pub fn group(&self) -> GroupId {
        self.chain.group()
    }

    pub fn creation() -> Content {
        Content::Create {
            name: "stream".into(),
            history: Policy::Full,
            profile: Profile::default(),
        }
    }

    pub fn sign(&mut self, stream: StreamId, who: u8, content: Content) -> Addressed {
        self.salts += 1;
        let (salt, deadline) = (self.salts.to_le_bytes(), self.time + 100);
        let held = self.streams.get(&stream).map(|(held, _)| held.state().settings.format);
        let format = held.unwrap_or(self.format) + u8::from(content == Content::Upgrade);
        let entry =
            Entry::sign_in(format, &key(who), self.group(), stream, salt, deadline, content);
        Addressed { stream, entry }
    }

    /// Whether the fold, which checks no signature, takes the entry.
    pub fn push(&mut self, Addressed { stream: id, entry }: Addressed) -> bool {
        let group = self.group();
        let new = || (Stream::new([0; 16], group, id, 0), Vec::new());
        let (stream, slots) = self.streams.entry(id).or_insert_with(new);
        let cited = entry.content.cited().and_then(|at| Some(slots.get(at as usize)?.facts()));
        let (hashes, before) = (entry.hashes(group, id), *stream.tip().roots());
        let Ok(header) = stream.commit(&self.chain, entry.clone(), &hashes, self.time, cited)
        else {
            self.streams.retain(|_, (_, slots)| !slots.is_empty());
            return false;
        };
        let changes = stream.tip().roots().changes_from(&before);
        slots.push(Slot::Full { time: header.time, entry, changes });
        true
    }

    pub fn commit(&mut self, stream: StreamId, who: u8, content: Content) -> bool {
        let addressed = self.sign(stream, who, content);
        self.push(addressed)
    }

    pub fn circle(&mut self, who: u8) -> StreamId {
        let entry = self.sign(StreamId::ZERO, who, Self::creation()).entry;
        let stream = entry.circle(self.group());
        self.push(Addressed { stream, entry });
        stream
    }

    pub fn invite(&mut self, stream: StreamId, who: u8) -> bool {
        let terms = InviteTerms { expires: Time::MAX, uses: None };
        self.commit(stream, who, Content::Invite { key: key(INVITE).public(), terms })
    }

    pub fn join(&mut self, stream: StreamId, who: u8) -> bool {
        let (joiner, profile) = (key(who).public(), Profile::default());
        self.commit(stream, who, Content::join(self.group(), stream, &key(INVITE), joiner, profile))
    }

    /// The retraction by `who` of what this source holds at `position`.
    pub fn retract(&mut self, stream: StreamId, who: u8, position: u64) -> bool {
        let entry = self.slots(stream).get(position as usize).and_then(Slot::entry);
        let Some(salt_hash) = entry.map(Entry::salt_hash) else { return false };
        self.commit(stream, who, Content::Retract { position, salt_hash })
    }

    /// Seals every stream in the name of the server `named`.
    pub fn seal(&mut self, named: u8) {
        for (id, (stream, _)) in self.streams.clone() {
            let (position, previous) = (stream.size(), stream.tip().previous());
            let server = key(named).public();
            self.commit(id, TENURE, Content::Seal { position, previous, server });
        }
    }

    pub fn slots(&self, stream: StreamId) -> &[Slot] {
        self.streams.get(&stream).map_or(&[], |(_, slots)| slots)
    }

    /// Those of `positions` that exist, with the opening of their first whole block.
    pub fn part(&self, stream: StreamId, positions: Positions) -> Part {
        let (all, start) = (self.slots(stream), positions.start);
        let slots = all.iter().take(positions.end as usize).skip(start as usize);
        let first = start.next_multiple_of(BLOCK_SLOTS) as usize;
        let opening = (first + BLOCK_SLOTS as usize <= all.len()).then(|| {
            let mut tip = guildhall_protocol::Tip::start(self.group(), stream, 0);
            all[..first].iter().for_each(|slot| _ = tip.append(slot));
            tip.opening()
        });
        (Run { stream, born: 0, start, slots: Slots::from_iter(slots) }, opening)
    }

    /// Every stream from its start.
    pub fn parts(&self) -> Vec<Part> {
        self.streams.keys().map(|id| self.part(*id, 0..u64::MAX)).collect()
    }

    pub fn succession(&self) -> Signed<Succession> {
        let order = key(OWNER).sign(self.chain.order(key(SERVER).public()));
        key(SERVER).sign(Succession { order, key: key(SUCCESSOR).public() })
    }

    pub fn promise(&self) -> NextStep {
        NextStep::Promise(self.heads())
    }

    pub fn ready(&self) -> NextStep {
        NextStep::Ready(self.heads())
    }

    fn heads(&self) -> Hash {
        let id = TenureId::current(&self.chain);
        let tenure = TenureState::new(id, 0, self.chain.clone(), key(TENURE), Phase::Serving);
        let streams = self.streams.iter().map(|(id, (stream, _))| (*id, Arc::new(stream.clone())));
        Group::with_streams(Arc::new(tenure), streams.collect()).heads_digest()
    }

    pub fn release(&self) -> NextStep {
        NextStep::Activate(Handoff::release(self.succession(), &key(TENURE)))
    }
}
