//! A handoff as the incoming server decides it.

use std::sync::Arc;

use guildhall_protocol::{Class, Content, Handoff, PublicKey, Record, Role, SecretKey, Time};

use super::group::RosterChange;
use super::{
    Changes, Charge, Checked, Group, Incoming, Known, Outcome, Phase, TargetStep, TenureId, Then,
    View,
};
use crate::history::{Links, Stream};

/// Imports wait while this many blocks are only in memory: about 128 MiB of small messages.
const UNSAVED_BLOCKS_MAX: usize = 8192;

impl View {
    /// Whether the tenure began here. Once it has been handed on and erased, only the chain shows it.
    pub fn has_activated(&self, id: TenureId) -> bool {
        match self.groups.get(&id) {
            Some(held) => held.charge.incoming().is_none(),
            None => self.directory.get(&id.group).is_some_and(|known| known.tenure() > id),
        }
    }

    /// `None` if the step is not for the attempt that this server holds.
    pub(super) fn target_step(
        &mut self,
        id: TenureId,
        attempt: u64,
        step: TargetStep,
        changes: &mut Changes,
    ) -> Option<Outcome> {
        if let TargetStep::Accept { known, key, incoming } = step {
            return self.accept(id, attempt, (known, key, incoming), changes);
        }
        let held = self.groups.get(&id).filter(|held| held.charge.arrival == attempt)?;
        let incoming = held.charge.incoming()?.clone();
        match step {
            TargetStep::Discard { even_ready } if even_ready || incoming.ready.is_none() => {
                self.erase(id, changes);
                Some(Outcome::Done)
            }
            TargetStep::ImportUnlinked { runs, then } => {
                let checked = |(run, cited)| Checked { run, links: Links::default(), cited };
                let runs = runs.into_iter().map(checked).collect();
                self.target_step(id, attempt, TargetStep::Import { runs, then }, changes)
            }
            TargetStep::Import { runs, then } => {
                // Nothing is kept of a command that fails, so a ready copy cannot be spoiled.
                let mut group = (**held).clone();
                for run in &runs {
                    let imported = group.import(run, self.time, &mut self.erasures)?;
                    if !imported {
                        return Some(self.reject(id, &incoming, changes));
                    }
                }
                self.finish_import(group, incoming, then, changes)
            }
            _ => None,
        }
    }

    fn accept(
        &mut self,
        id: TenureId,
        attempt: u64,
        (known, key, incoming): (Known, SecretKey, Incoming),
        changes: &mut Changes,
    ) -> Option<Outcome> {
        let later = self.offers.get(&id.group).is_none_or(|latest| *latest < (id.number, attempt));
        // An offer of a tenure that is already in the chain, or from another chain, is ignored.
        let extends = |ours: &Arc<Known>| known.chain.records().starts_with(ours.chain.records());
        if !later || !self.directory.get(&id.group).is_none_or(extends) {
            return None;
        }
        let held = self.groups.range(TenureId { number: 0, ..id }..=id);
        let superseded =
            held.filter(|(_, held)| held.charge.incoming().is_some()).map(|(id, _)| *id);
        superseded.collect::<Vec<_>>().into_iter().for_each(|id| self.erase(id, changes));
        self.offers.insert(id.group, (id.number, attempt));
        let charge = Charge::new(id, attempt, known.chain.clone(), key, Phase::Incoming(incoming));
        self.groups.insert(id, Arc::new(Group::new(charge)));
        changes.phases.insert(id);
        // The directory is public, and would show that a copy has begun. But a tenure that a
        // restored server still believes in must stand down.
        let mut earlier = self.groups.range(TenureId { number: 0, ..id }..id);
        Some(if earlier.next().is_some() { self.learn(known, changes) } else { Outcome::Done })
    }

    /// A copy that does not verify is dropped, unless the source may already rely on it.
    fn reject(&mut self, id: TenureId, incoming: &Incoming, changes: &mut Changes) -> Outcome {
        if incoming.ready.is_none() {
            self.erase(id, changes);
        }
        Outcome::Rejected
    }

    fn finish_import(
        &mut self,
        mut group: Group,
        incoming: Incoming,
        then: Then,
        changes: &mut Changes,
    ) -> Option<Outcome> {
        let id = group.id();
        let fits = match &then {
            Then::Wait => true,
            Then::Ready(heads) => {
                incoming.ready.map_or_else(|| group.is_whole(heads), |ready| ready == *heads)
            }
            Then::Activate(handoff) => group.activate(handoff, &incoming),
        };
        if !fits {
            return Some(self.reject(id, &incoming, changes));
        }
        let chain = group.charge.chain.clone();
        self.groups.insert(id, Arc::new(group));
        match then {
            Then::Wait => Some(Outcome::Done),
            Then::Ready(heads) => self.set_phase(
                id,
                Phase::Incoming(Incoming { ready: Some(heads), ..incoming }),
                changes,
            ),
            Then::Activate(_) => {
                self.set_phase(id, Phase::Serving, changes);
                Some(self.learn(Known { chain, card: None }, changes))
            }
        }
    }
}

impl Charge {
    /// The server of a tenure in the chain, or of this one while it is incoming.
    fn server_of(&self, tenure: u32) -> Option<PublicKey> {
        match self.incoming().filter(|_| tenure == self.id.number) {
            Some(incoming) => Some(incoming.succession.value.order.value.server),
            None => Some(self.chain.tenure(tenure)?.server),
        }
    }
}

impl Group {
    /// Whether this is an incoming copy that takes no more until a checkpoint has stored its blocks.
    pub fn awaits_checkpoint(&self) -> bool {
        let unsaved = self.streams.values().map(|stream| stream.unsaved_blocks());
        self.charge.incoming().is_some() && unsaved.sum::<usize>() >= UNSAVED_BLOCKS_MAX
    }

    /// Appends what is new of `run`. `None` if it would leave a gap, and `false` if it is wrong.
    fn import(
        &mut self,
        Checked { run, links, cited }: &Checked,
        now: Time,
        erasures: &mut u64,
    ) -> Option<bool> {
        let charge = self.charge.clone();
        let size = self.streams.get(&run.stream).map_or(0, |stream| stream.size());
        let slots = run.slots.slice(size.checked_sub(run.start)?, u64::MAX);
        // Slots that come again may have been purged since they first came.
        *erasures += u64::from(run.start < size);
        if slots.0.is_empty() {
            return Some(true);
        }
        let new = || {
            Arc::new(Stream::new(charge.space(run.stream), charge.id.group, run.stream, run.born))
        };
        let stream = Arc::make_mut(self.streams.entry(run.stream).or_insert_with(new));
        let (mut roster, mut tenure, mut seals_fit) = (Vec::new(), stream.tip().tenure(), true);
        let imported = stream.import(&charge.chain, (&slots, links), cited, now, |entry| {
            roster.extend(RosterChange::of(entry));
            if let Content::Seal { server, .. } = entry.content {
                tenure = tenure.saturating_add(1);
                seals_fit &= charge.server_of(tenure) == Some(server);
            }
        });
        if let Err(error) = &imported {
            tracing::warn!(group = %charge.id.group, %error, "a handoff's copy does not verify");
        }
        *erasures += u64::from(stream.has_purges());
        for change in roster {
            self.index(run.stream, change);
            self.note_standing(change.user);
        }
        Some(imported.is_ok() && seals_fit)
    }

    /// Whether the copy ends at `heads`, in the outgoing tenure, with every withheld slot justified,
    /// and keeps the rules that span streams, which no fold sees.
    fn is_whole(&self, heads: &guildhall_protocol::Hash) -> bool {
        let whole = |stream: &Arc<Stream>| {
            stream.is_settled() && stream.tip().tenure() + 1 == self.id().number
        };
        self.member(&self.charge.chain.owner()).is_some_and(|owner| owner.role == Role::Owner)
            && !self.has_outsiders()
            && self.heads_digest() == *heads
            && self.streams.values().all(whole)
    }

    /// Takes the record, if it names this tenure's key and every stream is sealed at the head that
    /// was found whole.
    fn activate(&mut self, handoff: &Handoff, incoming: &Incoming) -> bool {
        let number = self.id().number;
        let sealed = |stream: &Arc<Stream>| {
            stream.head().class == Class::Seal && stream.tip().tenure() == number
        };
        let chain = (*self.charge.chain).clone().appended(&[Record::Handoff(handoff.clone())]);
        match chain {
            Ok(chain)
                if handoff.succession == incoming.succession
                    && incoming.ready == Some(self.digest_of(|stream| stream.head().previous))
                    && self.streams.values().all(sealed) =>
            {
                Arc::make_mut(&mut self.charge).chain = Arc::new(chain);
                true
            }
            _ => false,
        }
    }
}
