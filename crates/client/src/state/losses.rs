//! What a client keeps so that it can follow a declared loss: how each stream is numbered, and the
//! heads from before the loss.

use std::collections::BTreeMap;
use std::sync::Arc;

use guildhall_protocol::{Chain, Hash, Head, Jumps, Numbering, Signed, Statement, StreamId};
use serde::{Deserialize, Serialize};

use crate::state::heads::{Heads, SignedHead};
use crate::state::trail::{self, Trails};

/// The most heads that are kept aside. The oldest make way.
const ASIDE_MAX: usize = 4096;

/// Where a commit was. A position alone does not tell branches with one loss number apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Place {
    /// The record that began its tenure.
    pub record: Hash,
    pub position: u64,
}

impl Place {
    pub fn is_in(self, chain: &Chain, numbering: &Numbering) -> bool {
        chain.has(self.record) && numbering.has(self.position)
    }
}

pub(crate) type Aside = (Place, Head, Arc<Signed<Statement>>);

/// See the module.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Losses {
    /// As each stream's last snapshot or tail had it, unless that is plain.
    pub numberings: BTreeMap<StreamId, Numbering>,
    /// Those of the streams that have been read.
    #[serde(default)]
    pub trails: Trails,
    /// Heads that a loss may have taken. Each binds again once a snapshot shows that it did not, so
    /// one that is lost stays, in case its branch wins after all.
    pub aside: Vec<Aside>,
}

impl Losses {
    pub fn numbering(&self, stream: StreamId) -> Numbering {
        self.numberings.get(&stream).cloned().unwrap_or_default()
    }

    pub fn renumber(&mut self, stream: StreamId, new: Numbering) {
        match new.is_plain() {
            true => self.numberings.remove(&stream),
            false => self.numberings.insert(stream, new),
        };
    }

    /// Those that are known. There may be later ones.
    pub fn jumps(&self, stream: StreamId) -> &Jumps {
        self.numberings.get(&stream).map_or(Jumps::NONE, Numbering::jumps)
    }

    /// Takes `heads` out of use, if the change from `old` to `new` brings a loss or leaves a branch
    /// that has one. Returns whether it does.
    pub fn set_aside(&mut self, old: &Chain, new: &Chain, heads: &mut Heads) -> bool {
        let is_lossless = new.current().loss == 0 && old.current().loss == 0;
        if is_lossless || new.continues(old.current().record) {
            return false;
        }
        let heads = std::mem::take(heads);
        for SignedHead { head, statement } in heads.all().cloned() {
            let Some(tenure) = old.tenure(statement.value.tenure) else { continue };
            // Only a proven head is sure to be of the history that the numbering is of. Any other
            // that follows a jump, and is no receipt, lies in that jump's hole, and so never binds again.
            let position = match heads.proven.get(&head.stream).is_some_and(|it| it.head == head) {
                true => self.jumps(head.stream).position(tenure, head.position),
                false => tenure
                    .first_position()
                    .saturating_add(head.position)
                    .saturating_add(statement.value.offset_of(&head)),
            };
            self.aside.push((Place { record: tenure.record, position }, head, statement));
        }
        self.aside.drain(..self.aside.len().saturating_sub(ASIDE_MAX));
        true
    }

    /// Where cursors that were kept beside these numberings must go back to, beside those of `later`.
    pub fn rewinds_for(&self, later: &Self) -> Vec<(StreamId, u64)> {
        let all = self.numberings.iter();
        all.filter_map(|(&id, old)| Some((id, later.numbering(id).brought_back(old)?))).collect()
    }

    /// Takes what `other` has changed since `base`, but no numbering in place of one under `chain`.
    pub fn merge(&mut self, other: &Self, base: &Self, chain: Option<&Chain>) {
        let is_new = |it: &(Place, Head, _)| {
            self.aside.iter().chain(&base.aside).all(|old| (old.0, old.1) != (it.0, it.1))
        };
        self.aside.extend(Vec::from_iter(other.aside.iter().filter(|it| is_new(it)).cloned()));
        for (&id, theirs) in &other.numberings {
            let ours = self.numbering(id);
            let is_latest = chain.is_some_and(|it| ours.is_under(it.current()));
            if *theirs != base.numbering(id) && (theirs.continues(&ours) || !is_latest) {
                self.numberings.insert(id, theirs.clone());
            }
        }
        trail::merge(&mut self.trails, &other.trails);
    }
}
