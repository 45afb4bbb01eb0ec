//! The rival branches that are filed with a chain, and the tenures that they stop.

use std::sync::Arc;

use guildhall_protocol::limits::{CHAIN_RECORDS_MAX, RIVALS_MAX};
use guildhall_protocol::{Chain, Contest, GroupId, Hash, PublicKey};

use crate::format::Rule;
use crate::{Changes, Halt, Known, Outcome, Phase, TenureId, TenureState, View};

impl Known {
    /// What this and `other` add up to, if that is more than this.
    pub fn improved_by(&self, other: &Self) -> Option<Self> {
        let shown = || other.branches().chain(&self.rivals);
        let moved = shown().fold(None, |moved: Option<Self>, branch| {
            moved.as_ref().unwrap_or(self).moved_by(branch).or(moved)
        });
        let rivals = rivals_of(&moved.as_ref().unwrap_or(self).chain, shown());
        let names = |it: &Self| (it.chain.last(), it.card.as_ref().map(|card| card.value.serial));
        if moved.is_none() && rivals.iter().map(names).eq(self.rivals.iter().map(names)) {
            return None;
        }
        let moved = moved.unwrap_or_else(|| self.clone());
        let filed = self.branches().map(|it| &it.chain).chain(&self.beaten);
        let beaten = filed.filter(|it| moved.has_beaten(it)).take(RIVALS_MAX).cloned().collect();
        Some(Self { rivals, beaten, ..moved })
    }

    /// The beaten branch that a newcomer needs, to see that the chain has won against a link's `record`.
    pub fn beaten_with(&self, record: Hash) -> Option<&Arc<Chain>> {
        self.beaten.iter().find(|it| it.has(record)).filter(|_| !self.chain.goes_on_from(record))
    }

    /// The beaten branch on which `server` is likeliest to have had a copy.
    pub fn beaten_at(&self, server: PublicKey) -> Option<&Arc<Chain>> {
        let is_its = |it: &&Arc<Chain>| {
            it.current().server == server || it.provisions().standby == Some(server)
        };
        self.beaten.iter().find(is_its).or(self.beaten.first())
    }

    /// With `branch` as the latest of the beaten ones, if it is one, and new.
    pub(crate) fn with_beaten(&self, branch: &Arc<Chain>) -> Option<Self> {
        (self.has_beaten(branch) && !self.beaten.contains(branch)).then(|| {
            let beaten = [branch].into_iter().chain(&self.beaten).take(RIVALS_MAX);
            Self { beaten: beaten.cloned().collect(), ..self.clone() }
        })
    }

    fn has_beaten(&self, branch: &Chain) -> bool {
        self.chain.contest(branch) == Contest::Loses
    }

    /// This one, and then its rivals.
    pub fn branches(&self) -> impl Iterator<Item = &Self> {
        [self].into_iter().chain(&self.rivals)
    }

    /// How many all its branches have.
    pub fn records(&self) -> usize {
        self.branches().map(|it| &it.chain).chain(&self.beaten).map(|it| it.records().len()).sum()
    }

    /// Whether no server may serve the chain until its owner settles it.
    pub fn is_disputed(&self) -> bool {
        self.rivals.iter().any(|rival| self.chain.yields_to(&rival.chain))
    }
}

/// The ends of those `branches` that are undecided rivals of `chain`. The ones that stop it come first,
/// so no number of others can hide them.
fn rivals_of<'a>(chain: &Chain, branches: impl Iterator<Item = &'a Known>) -> Vec<Known> {
    let is_undecided = |one: &Chain, other: &Chain| one.contest(other) == Contest::Undecided;
    let mut rivals = Vec::<Known>::new();
    for branch in branches.filter(|it| is_undecided(chain, &it.chain)) {
        let same = rivals.extract_if(.., |it| !is_undecided(&it.chain, &branch.chain));
        let Known { chain, card, .. } =
            same.fold(branch.clone(), |best, it| best.moved_by(&it).unwrap_or(best));
        rivals.push(Known { card, ..chain.into() });
    }
    rivals.sort_by_cached_key(|it| (!chain.yields_to(&it.chain), it.chain.last()));
    rivals.truncate(RIVALS_MAX);
    rivals
}

impl TenureState {
    /// Why it must stop once `known` is filed, if it must.
    pub(crate) fn halt_for(&self, known: &Known) -> Option<Halt> {
        let is_outdone = || self.chain.contest(&known.chain).is_better();
        match &self.phase {
            // A target that never heard of the release may have begun that tenure by a loss.
            Phase::Released { attempt, .. } if !self.governs() => {
                let next = known.chain.tenure(self.id.next().number).map(|it| it.server);
                let has_left = self.chain.fork(&known.chain).is_some();
                (has_left && next != Some(attempt.target.server)).then_some(Halt::LongerChain)
            }
            Phase::Halted(Halt::Disputed) => is_outdone().then_some(Halt::LongerChain),
            _ if !self.governs() => None,
            _ if is_outdone() => Some(Halt::LongerChain),
            _ => {
                known.branches().any(|it| self.chain.yields_to(&it.chain)).then_some(Halt::Disputed)
            }
        }
    }
}

impl View {
    pub(crate) fn drop_rival(&mut self, group: GroupId, last: Hash) -> Option<Outcome> {
        let mut known = Known::clone(self.directory.get(&group)?);
        known.rivals.retain(|rival| rival.chain.last() != last);
        self.directory.insert(group, known.into());
        Some(Outcome::Done)
    }

    /// The branch that `known` takes the place of may have had more tenures. An offer that was taken
    /// there must not bar the next handoff here.
    pub(crate) fn forget_offers_on_left_branch(&mut self, known: &Known) {
        let TenureId { group, number } = known.tenure();
        let left = self.directory.get(&group).filter(|it| it.chain.fork(&known.chain).is_some());
        let Some(last) = left.map(|it| it.tenure().number) else { return };
        if self.offers.get(&group).is_some_and(|(offered, _)| (number + 1..=last).contains(offered))
        {
            self.offers.insert(group, (number, u64::MAX));
        }
    }

    /// Stops the tenures that must not go on beside `known`.
    pub(crate) fn halt_outdone(&mut self, known: &Known, changes: &mut Changes) {
        let group = known.chain.group();
        let halt_of = |held: &TenureState| match self.rules().has(Rule::Disputes) {
            true => held.halt_for(known),
            false => (held.governs() && held.chain.contest(&known.chain).is_better())
                .then_some(Halt::LongerChain),
        };
        let halts = self.held(group).filter_map(|it| Some((it.id(), halt_of(&it.tenure)?)));
        for (id, halt) in Vec::from_iter(halts) {
            let why = match halt {
                Halt::Disputed => "stopping the group: its owner must settle a rival branch",
                _ => "standing down: this server's data is older than the group's chain",
            };
            tracing::error!(%group, "{why}");
            self.set_phase(id, Phase::Halted(halt), changes);
        }
        if self.rules().has(Rule::Disputes) {
            self.make_way_for(known, changes);
        }
    }

    /// Gives each stopped tenure of a beaten branch a number that `known` can never come to.
    pub(super) fn make_way_for(&mut self, known: &Known, changes: &mut Changes) {
        let (last, group) = (known.tenure(), known.chain.group());
        let is_in_the_way = |held: &TenureState| {
            (last.number + 1..=CHAIN_RECORDS_MAX as u32).contains(&held.id.number)
                && matches!(held.phase, Phase::Halted(_))
                && !held.is_copy()
                && held.chain.contest(&known.chain) == Contest::Wins
        };
        let tenures = self.held(group).map(|it| it.tenure.clone());
        for tenure in Vec::from_iter(tenures.filter(|it| is_in_the_way(it))) {
            let id = self.id_out_of_the_way(tenure.id);
            self.rename(tenure.id, TenureState { id, ..TenureState::clone(&tenure) }, changes);
        }
    }

    /// A free id in the group of `id`, with a number that no chain can come to.
    pub(super) fn id_out_of_the_way(&self, id: TenureId) -> TenureId {
        let mut ids = (0..id.spare().number).rev().map(|number| TenureId { number, ..id });
        ids.find(|id| !self.groups.contains_key(id)).expect("few tenures are held")
    }
}
