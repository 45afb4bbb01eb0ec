//! What each stream holds at the start, and which messages expire.

use std::ops::Range;

use rand::{Rng, RngCore};

use super::random::{message_size, round_fairly, zipf_index};
use super::{Plan, Sequence, StreamKind, StreamNumber, UserNumber, derive, sequence};
use crate::scenario::Layout;

/// How many state values each stream has.
pub const STATE_KEYS: u8 = 64;
/// The length of the tag that marks a stream's messages and name.
pub const TAG_BYTES: usize = 16;
const RUN_SLOTS_MAX: f64 = 5_000.0;

/// One commit of a starting history, after the stream's creation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Join(UserNumber),
    Message(UserNumber),
    Set(UserNumber),
    /// The end of a tenure.
    Seal,
}

/// What an author writes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Content {
    Message(Vec<u8>),
    State { key: u8, value: [u8; 8] },
}

impl Plan {
    /// A stream's starting history, with joins and seals spread evenly through it.
    pub fn history(&self, stream: StreamNumber) -> Vec<Step> {
        let plan = self.stream(stream);
        let state_share = self.spec(plan.group).history.state_share;
        let random = &mut sequence(self.seed, "history", stream.into());
        let joins = plan.members.len() as u64 - 1;
        let total = plan.history_commits + joins;
        let (is_channel, authors) = (plan.kind == StreamKind::Channel, self.authors(stream));
        let tenures = if is_channel { 1 } else { self.group(plan.group).tenures.len() as u64 };
        let mut steps = Vec::with_capacity((total + tenures) as usize);
        let (mut joined, mut sealed) = (0, 0);
        for index in 0..=total {
            while sealed + 1 < tenures && index * tenures >= (sealed + 1) * total {
                steps.push(Step::Seal);
                sealed += 1;
            }
            if joined < joins && index * joins >= joined * total {
                joined += 1;
                steps.push(Step::Join(plan.members[joined as usize]));
            } else if index < total {
                let present = if is_channel { authors.len() } else { joined as usize + 1 };
                let author = authors[zipf_index(random, present, 1.0)];
                let sets = random.random_bool(state_share);
                steps.push(if sets { Step::Set(author) } else { Step::Message(author) });
            }
        }
        steps
    }

    /// Bytes that open each of a stream's messages, so that a leak can be found in raw responses.
    pub fn content_tag(&self, stream: StreamNumber) -> [u8; TAG_BYTES] {
        let bytes = derive(self.seed, "content tag", stream.into());
        std::array::from_fn(|index| bytes[index])
    }

    /// A stream's name: as unlikely to turn up by chance as its tag.
    pub fn stream_name(&self, stream: StreamNumber) -> String {
        hex::encode(&derive(self.seed, "name", stream.into())[..TAG_BYTES / 2])
    }

    /// Draws a message or a state change.
    pub fn content(&self, random: &mut Sequence, stream: StreamNumber, sets: bool) -> Content {
        if sets {
            return Content::State {
                key: random.random_range(0..STATE_KEYS),
                value: random.random(),
            };
        }
        let sizes = self.spec(self.stream(stream).group).message_bytes;
        let mut bytes = vec![0; message_size(random, sizes)];
        random.fill_bytes(&mut bytes);
        if let Some(start) = bytes.first_chunk_mut() {
            *start = self.content_tag(stream);
        }
        Content::Message(bytes)
    }
}

/// Chooses `share` of `messages`, which are positions in order. A range may also span slots that
/// are not in `messages`.
pub fn expire(
    random: &mut Sequence,
    messages: &[u64],
    share: f64,
    layout: Layout,
) -> Vec<Range<u64>> {
    let total = messages.len();
    let mut wanted = round_fairly(random, total as f64 * share).min(total);
    let mut chosen = vec![false; total];
    match layout {
        Layout::Oldest => chosen[..wanted].fill(true),
        Layout::Newest => chosen[total - wanted..].fill(true),
        Layout::Scattered => {
            let indexes = rand::seq::index::sample(random, total, wanted);
            indexes.into_iter().for_each(|index| chosen[index] = true);
        }
        Layout::Runs => {
            while wanted > 0 {
                let length = (RUN_SLOTS_MAX.powf(random.random()).round() as usize).min(wanted);
                let start = random.random_range(0..total);
                let free = (start..total).chain(0..start).filter(|index| !chosen[*index]);
                Vec::from_iter(free.take(length)).iter().for_each(|index| chosen[*index] = true);
                wanted -= length;
            }
        }
    }
    let mut ranges = Vec::new();
    let mut index = 0;
    for run in chosen.chunk_by(|left, right| left == right) {
        if run[0] {
            ranges.push(messages[index]..messages[index + run.len() - 1] + 1);
        }
        index += run.len();
    }
    ranges
}
