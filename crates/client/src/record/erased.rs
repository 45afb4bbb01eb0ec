//! The texts that the user has purged or retracted lately. After a loss one can be at another
//! position: its author has repeated it, or a later copy has its first. Its author hash stays the same.

use std::collections::{BTreeMap, BTreeSet};

use guildhall_protocol::verify::Commit;
use guildhall_protocol::{Content, Entry, Hash, Numbering, PublicKey, StreamId, Time};
use serde::{Deserialize, Serialize};

/// For how long after its erasure a text is known again.
const WATCH_S: Time = 7 * 24 * 3600;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Erased {
    streams: BTreeMap<StreamId, Watch>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Watch {
    /// By author hash.
    texts: BTreeMap<Hash, Text>,
    /// The stream's at the last search, or else at the first erasure.
    numbering: Numbering,
    /// Where that search ended.
    next: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Text {
    erased_at: Time,
    position: u64,
}

impl Erased {
    pub const TEXTS_MAX: usize = 1024;

    /// Takes the author hashes and positions of texts that were erased in `stream` just `now`.
    pub fn add(
        &mut self,
        (stream, numbering): (StreamId, Numbering),
        texts: impl IntoIterator<Item = (Hash, u64)>,
        now: Time,
    ) {
        let watch = self.streams.entry(stream).or_insert(Watch { numbering, ..Watch::default() });
        for (author_hash, position) in texts {
            watch.texts.entry(author_hash).or_insert(Text { erased_at: now, position });
        }
        self.trim(now);
    }

    /// What erases `commit`, if it shows one of the texts at a new position.
    pub fn erasure_of(&self, user: PublicKey, commit: &Commit) -> Option<Content> {
        let (header, position) = (commit.header(), commit.position());
        let text = self.streams.get(&header.stream)?.texts.get(&header.author)?;
        let entry = commit.entry().filter(|it| text.position != position && has_text(it))?;
        Some(match entry.author == user {
            true => Content::Retract { position, salt_hash: entry.salt_hash() },
            false => Content::Purge { ranges: Vec::from_iter(Some(position..position + 1)) },
        })
    }

    pub fn streams(&self) -> impl Iterator<Item = StreamId> {
        self.streams.keys().copied()
    }

    /// From where `stream` must be searched, if a loss has taken the place of one of its texts.
    pub fn search_start(&self, stream: StreamId, numbering: &Numbering) -> Option<u64> {
        let watch = self.streams.get(&stream)?;
        let positions = watch.texts.values().map(|it| it.position);
        let first_lost = positions.filter(|it| !numbering.has(*it)).min()?;
        let parting = watch.numbering.parting(numbering).map(|index| numbering.position(index));
        Some(parting.into_iter().chain(watch.next).min().unwrap_or(first_lost))
    }

    pub fn note_search(&mut self, stream: StreamId, numbering: &Numbering, next: u64) {
        if let Some(watch) = self.streams.get_mut(&stream) {
            (watch.numbering, watch.next) = (numbering.clone(), Some(next));
        }
    }

    /// Takes on what another process has noted.
    pub fn merge(&mut self, other: &Self) {
        for (stream, theirs) in &other.streams {
            let ours = self.streams.entry(*stream).or_insert_with(|| theirs.clone());
            ours.texts.extend(&theirs.texts);
            if ours.numbering == theirs.numbering {
                ours.next = ours.next.max(theirs.next);
            }
        }
        self.trim(0);
    }

    /// The oldest make way.
    pub fn trim(&mut self, now: Time) {
        let all =
            BTreeSet::from_iter(self.streams.values().flat_map(|it| it.texts.values().copied()));
        let (last_out, now) = (
            all.iter().nth_back(Self::TEXTS_MAX),
            all.last().map_or(now, |it| now.max(it.erased_at)),
        );
        self.streams.retain(|_, watch| {
            watch.texts.retain(|_, it| Some(&*it) > last_out && now - it.erased_at <= WATCH_S);
            !watch.texts.is_empty()
        });
    }
}

fn has_text(entry: &Entry) -> bool {
    matches!(entry.content, Content::Message { .. })
        || entry.stripped().is_some() && !entry.is_stripped()
}
