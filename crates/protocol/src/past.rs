//! Some ids of a head's history, proven with none of their content.

use serde::{Deserialize, Serialize};

use crate::limits::PAGE_SLOTS_MAX;
use crate::tree::Frontier;
use crate::{CommitId, GroupId, Hash, Head, Header, Page, StreamId, StreamSnapshot, Tip, bounded};

/// Consecutive ids in the tree that ends with `header`'s own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Past {
    /// Opens the head's id.
    pub header: Header,
    /// Open the header's tree root.
    pub peaks: Vec<Hash>,
    /// The position of the first id.
    pub start: u64,
    /// The peaks of the tree before it.
    pub before: Vec<Hash>,
    /// The ids.
    #[serde(deserialize_with = "bounded::list::<{ PAGE_SLOTS_MAX as usize }, _, _>")]
    pub ids: Vec<CommitId>,
    /// The closing after them.
    pub closing: Vec<Hash>,
}

impl Past {
    /// What an unverified `part` of a snapshot says of its stream's past: by its proof of descent,
    /// and by its page.
    pub fn shown_in(group: GroupId, stream: StreamId, part: &StreamSnapshot) -> Vec<Self> {
        let page = part.page.as_ref().and_then(|page| Self::of_page(group, stream, page));
        let head = part.head.as_ref().map(|head| (head.header, head.peaks.clone()));
        let Some((header, peaks)) = head.or(page.clone().map(|it| (it.header, it.peaks))) else {
            return Vec::new();
        };
        let known = part.known.clone().map(|known| Self {
            header,
            peaks: peaks.clone(),
            start: known.header.position,
            before: known.peaks,
            ids: vec![known.header.id()],
            closing: known.closing,
        });
        known.into_iter().chain(page.map(|page| Self { header, peaks, ..page })).collect()
    }

    /// Of the slots after its last skip, as if they ended with the head.
    fn of_page(group: GroupId, stream: StreamId, Page { span, skips, .. }: &Page) -> Option<Self> {
        let (mut tip, mut past) = (Tip::open(group, stream, &span.opening).ok()?, None);
        (span.slots.count() <= PAGE_SLOTS_MAX.into()).then_some(())?;
        for run in span.runs(skips) {
            let ((slots, skip), start, before) = (run.ok()?, tip.size(), tip.tree().peaks());
            let (mut ids, mut last) = (Vec::new(), None);
            for slot in slots.iter() {
                let peaks = tip.tree().peaks();
                last = Some((tip.append(&slot.ok()?).ok()?.0, peaks));
                ids.push(tip.previous());
            }
            let (header, peaks) = last?;
            past = Some(Self { header, peaks, start, before, ids, closing: Vec::new() });
            skip.map(|skip| tip.skip(&skip)).transpose().ok()?;
        }
        Some(Self { closing: span.closing.clone(), ..past? })
    }

    /// Whether the header's tree has the ids there.
    pub(crate) fn holds(&self) -> bool {
        let tree = Frontier::from_peaks(self.header.position, &self.peaks);
        let tree = tree.filter(|tree| tree.root() == self.header.tree);
        tree.zip(Frontier::from_peaks(self.start, &self.before)).is_some_and(
            |(mut tree, mut prefix)| {
                tree.push(self.header.id());
                self.ids.iter().for_each(|id| prefix.push(*id));
                tree.descends_from(prefix, &self.closing)
            },
        )
    }

    /// Whether it has another id at `head`'s position.
    pub fn contradicts(&self, head: &Head) -> bool {
        let index = head.position.checked_sub(self.start).and_then(|it| usize::try_from(it).ok());
        let id = index.and_then(|index| self.ids.get(index));
        head.stream == self.header.stream && id.is_some_and(|id| *id != head.id)
    }
}
