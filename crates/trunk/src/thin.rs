//! Leaves out of an answer what its home has, and puts that back at the home.
//!
//! The authority decides the whole answer first, so floors and purges are applied as for any
//! reader. A slot that is withheld now is always sent.

mod messages;

use std::collections::BTreeMap;
use std::sync::Arc;

use guildhall_protocol::limits::{FRAME_BYTES_MAX, SNAPSHOT_STREAMS_MAX};
use guildhall_protocol::{
    Hash, Opening, Page, Positions, Settings, Signed, Slot, Slots, Span, Statement, StreamId,
    StreamSnapshot, Tag, bounded, hash,
};
use serde::{Deserialize, Serialize};

pub use self::messages::Messages;
use self::messages::{HeldMessages, LeftOut};
use crate::Dictionary;

/// An answer waits for at most so many slots of a stream that are still on their way. A trunk
/// with more has a backlog, and it is quicker to send a screen again. The count includes all that
/// was sent while the request was under way, so it must be far more than a slow join sees of a rush.
/// Otherwise answers grow just when the link is full.
const AWAITED_SLOTS_MAX: u64 = 1024;

/// What a home has of one stream.
#[derive(Clone, Debug, Default)]
pub struct Kept {
    /// Runs of slots, ascending, each with its positions.
    pub runs: Vec<(Positions, Slots)>,
    /// In place of those, for a window of messages.
    pub messages: Messages,
    /// The settings last seen, and their digest.
    pub settings: Option<(Hash, Arc<Settings>)>,
    /// The seal last seen, without its closing, which changes as the stream grows.
    pub seal: Option<(Opening, Slots)>,
}

impl Kept {
    /// Whether it spares an answer nothing.
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty() && self.settings.is_none() && self.messages.held().is_empty()
    }

    /// How the home names it.
    pub fn held(&self, is_flowing: bool) -> HeldStream {
        HeldStream {
            runs: self.runs.iter().map(|(positions, _)| positions.clone()).collect(),
            messages: self.messages.held().clone(),
            is_flowing,
            settings: self.settings.as_ref().map(|(digest, _)| *digest),
            seal: self.seal.as_ref().map(|(opening, _)| opening.position),
        }
    }
}

/// What a home says that it has, when it passes on an open or a read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Held {
    /// The trunk on which it will follow the answer's streams.
    pub trunk: Option<u64>,
    /// For some of the streams that the request names.
    pub streams: BTreeMap<StreamId, HeldStream>,
    /// The digest of what was last stapled to an open that wanted the same.
    pub staples: Option<Hash>,
    /// The home has no room for a large snapshot, so its pages are to stop short.
    pub wants_short: bool,
}

/// See [`Kept`].
#[allow(missing_docs)]
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldStream {
    pub runs: Vec<Positions>,
    pub messages: HeldMessages,
    /// The home will also have all that the trunk sends of the stream.
    pub is_flowing: bool,
    pub settings: Option<Hash>,
    pub seal: Option<u64>,
}

impl HeldStream {
    /// The runs, if each that lies within a page is sure to become one gap. Otherwise none.
    pub fn whole_runs(&self) -> &[Positions] {
        let are_apart = self.runs.is_sorted_by(|left, right| left.end <= right.start);
        if are_apart && self.runs.iter().all(|run| !run.is_empty()) { &self.runs } else { &[] }
    }
}

impl Held {
    /// Adds what follows the runs and has been `sent` already, unless the trunk has a backlog.
    pub fn add_sent(&mut self, sent: impl Fn(StreamId) -> Option<Positions>) {
        let on_its_way = |(stream, held): (&StreamId, &HeldStream)| {
            let (end, sent) = (held.runs.last().filter(|_| held.is_flowing)?.end, sent(*stream)?);
            sent.contains(&end).then_some(end..sent.end)
        };
        let awaited = Vec::from_iter(self.streams.iter().map(on_its_way));
        if awaited.iter().flatten().all(|run| run.end - run.start <= AWAITED_SLOTS_MAX) {
            self.streams.values_mut().zip(awaited).for_each(|(held, run)| held.runs.extend(run));
        }
    }
}

/// A snapshot, without what its home holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Thin {
    statement: Signed<Statement>,
    /// One for each head. Their pages' slots are packed with one new [`Dictionary`].
    #[serde(deserialize_with = "bounded::list::<SNAPSHOT_STREAMS_MAX, _, _>")]
    parts: Vec<(StreamSnapshot, Gaps)>,
    /// Of all that is left out. What a home kept may have come from an earlier tenure that lied.
    digest: Hash,
}

/// What is left out of one part.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Gaps {
    /// Ascending, and each within one run.
    slots: Vec<Positions>,
    messages: Option<LeftOut>,
    settings: bool,
    /// The seal is left out but for this, its closing.
    seal: Option<Vec<Hash>>,
}

/// The contents of one part's [`Gaps`].
#[derive(Default, Serialize)]
struct Omitted {
    slots: Vec<Hash>,
    settings: Option<Hash>,
    seal: Option<(Opening, Slots)>,
}

impl Thin {
    /// The authority's part. `settings` are the digests of the parts' settings.
    pub fn new(
        statement: Signed<Statement>,
        (parts, settings): (Vec<StreamSnapshot>, &[Hash]),
        held: &Held,
    ) -> Self {
        Self::with_blanks(statement, (parts, settings), held, &BTreeMap::new())
    }

    /// As [`Self::new`], for a page in which some [whole runs](HeldStream::whole_runs) are blank.
    /// `blanks` has the digest of each, by its first position.
    pub fn with_blanks(
        statement: Signed<Statement>,
        (parts, settings): (Vec<StreamSnapshot>, &[Hash]),
        held: &Held,
        blanks: &BTreeMap<u64, Hash>,
    ) -> Self {
        let (mut dictionary, nothing) = (Dictionary::default(), HeldStream::default());
        let thin = |(mut part, (stream, settings)): (StreamSnapshot, (&StreamId, &Hash))| {
            let held = held.streams.get(stream).unwrap_or(&nothing);
            let (mut gaps, mut omitted) = (Gaps::default(), Omitted::default());
            if let Some(page) = &mut part.page {
                let digest = |(gap, slots): (Positions, Slots)| {
                    let digest = blanks.get(&gap.start).copied().unwrap_or_else(|| slots.digest());
                    (gap, digest)
                };
                if !held.messages.is_empty() {
                    omitted.slots = vec![messages::digest(page)];
                    gaps.messages = Some(held.messages.cut(page));
                } else if page.skips.0.is_empty() {
                    (gaps.slots, omitted.slots) =
                        cut(&mut page.span, &held.runs).map(digest).unzip();
                }
                dictionary.pack_slots(&mut page.span.slots);
            }
            omitted.settings = held.settings.filter(|digest| digest == settings);
            if omitted.settings.is_some() {
                (part.settings, gaps.settings) = (Arc::default(), true);
            }
            if let Some(seal) = part.seal.take_if(|it| Some(it.opening.position) == held.seal) {
                (gaps.seal, omitted.seal) = (Some(seal.closing), Some((seal.opening, seal.slots)));
            }
            ((part, gaps), omitted)
        };
        let streams = statement.value.heads.iter().map(|head| &head.stream).zip(settings);
        let (parts, omitted): (_, Vec<_>) = parts.into_iter().zip(streams).map(thin).unzip();
        Self { statement, parts, digest: hash(Tag::Server, &omitted) }
    }

    /// A little more than it usually takes when encoded.
    pub(crate) fn size_hint(&self) -> usize {
        let pages = self.parts.iter().filter_map(|(part, _)| part.page.as_ref());
        (4 << 10) * self.parts.len() + pages.map(Page::weight).sum::<usize>()
    }

    /// Each stream that lacks slots, and the positions of those.
    pub fn gaps(&self) -> impl Iterator<Item = (StreamId, &[Positions])> {
        let parts = self.statement.value.heads.iter().zip(&self.parts);
        parts.map(|(head, (_, gaps))| (head.stream, &gaps.slots[..])).filter(|it| !it.1.is_empty())
    }

    /// The home's part. `None` unless `kept` gives exactly what was left out.
    pub fn fill(
        self,
        mut kept: BTreeMap<StreamId, Kept>,
    ) -> Option<(Signed<Statement>, Vec<StreamSnapshot>)> {
        let heads = &self.statement.value.heads;
        (heads.len() == self.parts.len()).then_some(())?;
        let (mut dictionary, mut room) = (Dictionary::default(), FRAME_BYTES_MAX);
        let fill = |((mut part, gaps), stream): ((StreamSnapshot, Gaps), &StreamId)| {
            let (kept, mut omitted) = (kept.remove(stream).unwrap_or_default(), Omitted::default());
            if let Some(page) = &mut part.page {
                dictionary.unpack_slots(&mut page.span.slots, &mut room)?;
                omitted.slots = splice(&mut page.span, &gaps.slots, &kept.runs)?;
                if let Some(left_out) = &gaps.messages {
                    kept.messages.splice(page, left_out)?;
                    omitted.slots = vec![messages::digest(page)];
                }
            }
            if gaps.settings {
                let (digest, settings) = kept.settings?;
                (omitted.settings, part.settings) = (Some(digest), settings);
            }
            if let Some(closing) = gaps.seal {
                let (opening, slots) = omitted.seal.insert(kept.seal?).clone();
                part.seal = Some(Span { opening, slots, closing });
            }
            Some((part, omitted))
        };
        let parts = self.parts.into_iter().zip(heads.iter().map(|head| &head.stream));
        let (parts, omitted): (_, Vec<_>) = parts.map(fill).collect::<Option<_>>()?;
        (hash(Tag::Server, &omitted) == self.digest).then_some((self.statement, parts))
    }
}

/// Takes out of `span` what `runs` cover, unless it is now withheld. Returns the positions and the
/// slots of each gap, in order. No gap spans two runs.
fn cut(span: &mut Span, runs: &[Positions]) -> impl Iterator<Item = (Positions, Slots)> + use<> {
    let (mut runs, mut gaps) = (runs.iter().peekable(), Vec::<(Positions, _)>::new());
    let mut end = 0;
    for (position, slot) in (span.opening.position..).zip(span.slots.encoded()) {
        let bytes = end..end + slot.len() + 2;
        end = bytes.end;
        while runs.next_if(|run| run.end <= position).is_some() {}
        let run = runs.peek().filter(|run| run.contains(&position));
        match (run.filter(|_| Slot::purge_of(slot).is_none()), gaps.last_mut()) {
            (None, _) => {}
            (Some(run), Some((gap, taken))) if gap.end == position && position > run.start => {
                *taken = std::ops::Range { end, ..*taken };
                gap.end += 1;
            }
            (Some(_), _) => gaps.push((position..position + 1, bytes)),
        }
    }
    let whole = span.slots.0.clone();
    if !gaps.is_empty() {
        let starts = [0].into_iter().chain(gaps.iter().map(|(_, bytes)| bytes.end));
        let ends = gaps.iter().map(|(_, bytes)| bytes.start).chain([whole.len()]);
        let rest = Vec::from_iter(starts.zip(ends).map(|(start, end)| &whole[start..end]));
        span.slots = Slots(rest.concat().into());
    }
    gaps.into_iter().map(move |(gap, bytes)| (gap, Slots(whole.slice(bytes))))
}

/// Undoes [`cut`], and returns the digest of each gap. `None` if one is not within a run.
fn splice(span: &mut Span, gaps: &[Positions], runs: &[(Positions, Slots)]) -> Option<Vec<Hash>> {
    let (mut parts, mut position, mut sent) =
        (Vec::new(), span.opening.position, span.slots.clone());
    let fill = |gap: &Positions| {
        let count = gap.end.checked_sub(gap.start).filter(|count| *count > 0)?;
        let (run, slots) = runs.iter().find(|it| it.0.start <= gap.start && gap.end <= it.0.end)?;
        let before = sent.slice(0, gap.start.checked_sub(position)?);
        let held =
            if gap == run { slots.clone() } else { slots.slice(gap.start - run.start, count) };
        sent = Slots(sent.0.slice(before.0.len()..));
        parts.extend([before.0, held.0.clone()]);
        position = gap.end;
        Some(held.digest())
    };
    let filled = gaps.iter().map(fill).collect::<Option<Vec<_>>>()?;
    if !filled.is_empty() {
        parts.push(sent.0);
        span.slots = Slots(parts.concat().into());
    }
    Some(filled)
}

#[cfg(test)]
mod tests;
