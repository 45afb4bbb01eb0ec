//! The steps that follow an import in a handoff: the promise, readiness and activation.

use std::sync::Arc;

use guildhall_protocol::{Chain, Class, Handoff, Record, Role};

use super::Fault;
use crate::format::Rule;
use crate::history::Stream;
use crate::{Awaited, Changes, Group, Incoming, Keeper, Known, NextStep, Outcome, Phase, View};

impl View {
    fn has_loss_after(&self, chain: &Chain) -> bool {
        self.directory.get(&chain.group()).is_some_and(|known| {
            known.chain.current().loss > chain.current().loss && known.chain.has(chain.last())
        })
    }

    pub(super) fn finish_import(
        &mut self,
        mut group: Group,
        incoming: Incoming,
        then: NextStep,
        changes: &mut Changes,
    ) -> Option<Outcome> {
        let id = group.id();
        // Release 0.3.0 could send them first, and had released the group by then.
        let allows_seals = incoming.is_promised() && self.rules().has(Rule::EarlySeals);
        let fits = match &then {
            NextStep::Wait | NextStep::UntimedCut { .. } | NextStep::Cut { .. } => true,
            NextStep::Ready(heads) => incoming
                .final_heads()
                .map_or_else(|| group.is_whole(heads, allows_seals), |ready| ready == *heads),
            // Writes go on, so a request that comes late or twice may find the copy further on.
            NextStep::Promise(heads)
                if incoming.final_heads().is_some() || group.heads_digest() != *heads =>
            {
                return None;
            }
            NextStep::Promise(heads) => group.is_whole(heads, false),
            // The tenure has ended before it began, so the copy can go on only by a further loss.
            NextStep::Activate(_) if self.has_loss_after(&group.tenure.chain) => return None,
            NextStep::Activate(handoff) => group.activate(handoff, &incoming),
        };
        if !fits {
            return Some(self.reject(group, Fault::Unfinished, changes));
        }
        if matches!(then, NextStep::Promise(_) | NextStep::Ready(_))
            && self.has_more_in_spare(&group)
        {
            return Some(self.reject(group, Fault::Spare, changes));
        }
        if !matches!(then, NextStep::Wait | NextStep::Cut { .. }) && incoming.ready.is_none() {
            if group.lacks_awaited() {
                // The runs are taken without the step. The source's next request is newer than the demands.
                if std::mem::take(&mut Arc::make_mut(&mut group.tenure).awaited.has_grown) {
                    self.groups.insert(id, Arc::new(group));
                    return Some(Outcome::Done);
                }
                return Some(self.reject(group, Fault::Incomplete, changes));
            }
            // The owner may yet enter a circle, and the remainder must not be refused for that.
            let awaited = &mut Arc::make_mut(&mut group.tenure).awaited;
            *awaited = Awaited { homes: std::mem::take(&mut awaited.homes), ..Awaited::default() };
        }
        if matches!(then, NextStep::Activate(_)) && self.rules().has(Rule::Dating) {
            Arc::make_mut(&mut group.tenure).awaited = Awaited::default();
            let sealed = group.group_wide().map_or(self.time, |stream| stream.tip().time());
            Arc::make_mut(&mut group.tenure).dating.begin(self.time, sealed);
        }
        if matches!(then, NextStep::Activate(_)) && self.rules().has(Rule::Ancestry) {
            let source = Keeper { tenure: id.number - 1, hint: incoming.source.clone() };
            Arc::make_mut(&mut group.tenure).ancestry.add_keeper(source);
        }
        let chain = group.tenure.chain.clone();
        self.groups.insert(id, Arc::new(group));
        match then {
            NextStep::Wait | NextStep::UntimedCut { .. } | NextStep::Cut { .. } => {
                Some(Outcome::Done)
            }
            NextStep::Ready(heads) => self.set_phase(
                id,
                Phase::Incoming(Incoming { ready: Some(heads), ..incoming }),
                changes,
            ),
            NextStep::Promise(_) => {
                let incoming = Incoming { ready: Some(Incoming::PROMISED), ..incoming };
                self.set_phase(id, Phase::Incoming(incoming), changes)
            }
            NextStep::Activate(_) => {
                self.set_phase(id, Phase::Serving, changes);
                self.stop_following(id, changes);
                self.drop_deposits(id);
                self.renew_jumps(id);
                changes.homes.insert(id);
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
                let known = Known::from(chain);
                if is_fork {
                    let fork = Known::clone(&self.directory[&id.group]);
                    self.directory.insert(id.group, Arc::new(known.clone()));
                    if self.rules().has(Rule::Disputes) {
                        self.learn(fork, changes);
                    }
                }
                Some(self.learn(known, changes))
            }
        }
    }
}

impl Group {
    /// Whether the copy ends at `heads`, in the outgoing tenure, with every withheld slot justified,
    /// and keeps the rules that span streams, which no fold sees.
    pub(crate) fn is_whole(&self, heads: &guildhall_protocol::Hash, allows_seals: bool) -> bool {
        let number = self.id().number;
        let is_sealed = |it: &Stream| {
            allows_seals && it.head().class == Class::Seal && it.tip().tenure() == number
        };
        let end =
            |it: &Stream| if is_sealed(it) { it.head().previous } else { it.tip().previous() };
        let whole = |stream: &Arc<Stream>| {
            stream.is_settled() && (stream.tip().tenure() + 1 == number || is_sealed(stream))
        };
        self.member(&self.tenure.chain.owner()).is_some_and(|owner| owner.role == Role::Owner)
            && !self.has_outsiders()
            && self.missing_channels().next().is_none()
            && self.digest_of(end) == *heads
            && self.streams.values().all(whole)
    }

    /// Takes the record, if it names this tenure's key and every stream is sealed at the head that
    /// was found whole.
    fn activate(&mut self, handoff: &Handoff, incoming: &Incoming) -> bool {
        let number = self.id().number;
        let sealed = |stream: &Arc<Stream>| {
            stream.head().class == Class::Seal && stream.tip().tenure() == number
        };
        let chain = (*self.tenure.chain).clone().appended(&[Record::Handoff(handoff.clone())]);
        match chain {
            Ok(chain)
                if handoff.succession == incoming.succession
                    && self.sealed == self.streams.len()
                    && incoming.final_heads() == Some(self.unsealed_heads_digest())
                    && self.streams.values().all(sealed) =>
            {
                Arc::make_mut(&mut self.tenure).chain = Arc::new(chain);
                self.cease_to_be_copy();
                true
            }
            _ => false,
        }
    }
}
