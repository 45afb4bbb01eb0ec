//! A handoff as the incoming server decides it.

use std::sync::Arc;

use guildhall_protocol::{
    Chain, Class, Content, Handoff, PublicKey, Record, Role, SecretKey, Slots, Time,
};

use super::group::RosterChange;
use super::{
    Changes, Charge, Checked, Group, Incoming, Known, Outcome, Phase, Run, TargetStep, TenureId,
    Then, View,
};
use crate::history::Stream;

/// Imports wait while this many blocks are only in memory: about 128 MiB of small messages.
const UNSAVED_BLOCKS_MAX: usize = 8192;

/// Why a copy is refused in its turn.
#[derive(Debug, thiserror::Error)]
enum Fault {
    #[error(transparent)]
    Import(Box<dyn std::error::Error>),
    #[error("a seal does not name the server that follows it")]
    Seal,
    #[error("something other than a seal follows the heads that were ready")]
    Late,
    #[error("the streams do not end where the source says, or disagree with each other")]
    Unfinished,
}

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
            TargetStep::Import { runs, then } => {
                // Only this clone is changed, so a command that fails leaves nothing.
                let (mut group, strict) = ((**held).clone(), !self.replays_format1);
                for checked in &runs {
                    let Run { stream, start, slots, .. } = &checked.run;
                    let size = group.streams.get(stream).map_or(0, |held| held.size());
                    let new = slots.slice(size.checked_sub(*start)?, u64::MAX);
                    // Slots that come again may have been purged since they first came.
                    self.erasures += u64::from(*start < size);
                    if new.0.is_empty() {
                        continue;
                    }
                    // Another run got in first, so this one's facts may be of slots that are not held.
                    if strict && *start < size {
                        return None;
                    }
                    let imported = group.import(checked, &new, self.time, &mut self.erasures);
                    let is_sealing = || {
                        let head = group.streams[stream].head();
                        (head.class, head.position) == (Class::Seal, size)
                    };
                    let fault = imported.err().or_else(|| {
                        (strict && incoming.ready.is_some() && !is_sealing()).then_some(Fault::Late)
                    });
                    if let Some(fault) = fault {
                        return Some(self.reject(group, fault, changes));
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
        let extends = |ours: &Chain| known.chain.records().starts_with(ours.records());
        let is_ours = self.directory.get(&id.group).is_none_or(|ours| extends(&ours.chain));
        let held = self.groups.range(TenureId { number: 0, ..id }..=id);
        let copies = held.filter_map(|(_, held)| Some((&held.charge, held.charge.incoming()?)));
        let copies: Vec<_> = copies.collect();
        // The source of a ready copy may have released it. Only that source's chain can say not.
        let may_go = |(charge, copy): (&Arc<Charge>, &Incoming)| {
            copy.ready.is_none() || extends(&charge.chain)
        };
        if !later || !is_ours || self.has_activated(id) || !copies.iter().copied().all(may_go) {
            return None;
        }
        let superseded: Vec<_> = copies.iter().map(|(charge, _)| charge.id).collect();
        superseded.into_iter().for_each(|id| self.erase(id, changes));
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
    fn reject(&mut self, failed: Group, fault: Fault, changes: &mut Changes) -> Outcome {
        tracing::warn!(group = %failed.id().group, %fault, "a handoff's copy does not verify");
        #[cfg(feature = "planted")]
        crate::planted::leak_retries(self, &failed);
        if failed.charge.incoming().is_some_and(|incoming| incoming.ready.is_none()) {
            self.erase(failed.id(), changes);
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
            return Some(self.reject(group, Fault::Unfinished, changes));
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
                // A fork that was filed during the copy must not speak for a tenure served here.
                let is_fork = |filed: &Arc<Known>| {
                    filed
                        .chain
                        .records()
                        .iter()
                        .zip(chain.records())
                        .any(|(one, other)| one != other)
                };
                let is_fork = self.directory.get(&id.group).is_some_and(is_fork);
                let known = Known { chain, card: None };
                if is_fork {
                    self.directory.insert(id.group, Arc::new(known.clone()));
                }
                Some(self.learn(known, changes))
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

    /// Appends `slots`, which are what is new of a run. After an error the group must be dropped.
    fn import(
        &mut self,
        Checked { run, links, cited }: &Checked,
        slots: &Slots,
        now: Time,
        erasures: &mut u64,
    ) -> Result<(), Fault> {
        let charge = self.charge.clone();
        let new = || {
            Arc::new(Stream::new(charge.space(run.stream), charge.id.group, run.stream, run.born))
        };
        let stream = Arc::make_mut(self.streams.entry(run.stream).or_insert_with(new));
        let (mut roster, mut tenure, mut seals_fit) = (Vec::new(), stream.tip().tenure(), true);
        stream
            .import(&charge.chain, (slots, links), cited, now, |entry| {
                roster.extend(RosterChange::of(entry));
                if let Content::Seal { server, .. } = entry.content {
                    tenure = tenure.saturating_add(1);
                    seals_fit &= charge.server_of(tenure) == Some(server);
                }
            })
            .map_err(|error| Fault::Import(error.into()))?;
        *erasures += u64::from(stream.has_purges());
        for change in roster {
            self.index(run.stream, change);
            self.note_standing(change.user);
        }
        seals_fit.then_some(()).ok_or(Fault::Seal)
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
