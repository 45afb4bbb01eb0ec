//! Who is doing what in each group, for the blocks that pick their members by `who`.

use indexmap::IndexSet;
use parking_lot::{Mutex, MutexGuard};
use rand::Rng;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::mpsc;

use crate::plan::{GroupNumber, Plan, PlannedReconnect, Sequence, Share, StreamNumber, UserNumber};
use crate::scenario::Who;

/// A pick looks at no more members than this before it gives up for now.
const CANDIDATES_MAX: usize = 20_000;

/// One group's members, as far as this machine plays them.
#[derive(Default)]
pub struct Crowd {
    /// Those who are online for the whole run.
    pub residents: IndexSet<UserNumber>,
    /// Everyone with an open tail, and how to send them away.
    pub online: indexmap::IndexMap<UserNumber, mpsc::Sender<PlannedReconnect>>,
    pub paging: Vec<UserNumber>,
    pub mid_join: IndexSet<UserNumber>,
    /// Those who joined in the run, with the index of their block.
    pub joined: Vec<(UserNumber, u32)>,
    /// Removed from the group, or about to be.
    pub gone: FxHashSet<UserNumber>,
    /// A reconnect has them.
    pub away: FxHashSet<UserNumber>,
    /// The group needs them to moderate, so churn spares them.
    pub owners: FxHashSet<UserNumber>,
    pub circles: FxHashMap<UserNumber, Vec<StreamNumber>>,
}

/// The crowd of each group that concerns this process.
pub struct Crowds(Vec<Option<Box<Mutex<Crowd>>>>);

impl Crowds {
    pub fn new(plan: &Plan, concerns: impl Iterator<Item = bool>) -> Self {
        let crowd = |group: &crate::plan::GroupPlan| {
            let mut crowd =
                Crowd { residents: group.online.iter().copied().collect(), ..Crowd::default() };
            crowd.owners.extend(group.hidden_owners());
            crowd.owners.insert(plan.stream(group.groupwide).members[0]);
            for circle in group.circles.clone().chain(group.hidden.clone()) {
                let members = &plan.stream(circle).members;
                crowd.owners.insert(members[0]);
                members
                    .iter()
                    .for_each(|user| crowd.circles.entry(*user).or_default().push(circle));
            }
            Box::new(Mutex::new(crowd))
        };
        Self(plan.groups.iter().zip(concerns).map(|(group, is)| is.then(|| crowd(group))).collect())
    }

    pub fn of(&self, group: GroupNumber) -> MutexGuard<'_, Crowd> {
        self.0[group as usize].as_ref().expect("the share says which groups concern it").lock()
    }
}

/// What a pick is for.
#[derive(Clone, Copy)]
pub struct Wanted<'a> {
    pub plan: &'a Plan,
    pub share: Share,
    pub group: GroupNumber,
    pub who: &'a Who,
}

impl Crowd {
    pub fn circles_of(&self, user: UserNumber) -> &[StreamNumber] {
        self.circles.get(&user).map_or(&[], Vec::as_slice)
    }

    /// A member who fits `who`, and what `accept` makes of them.
    pub fn pick<T>(
        &self,
        wanted: Wanted,
        random: &mut Sequence,
        mut accept: impl FnMut(UserNumber, &mut Sequence) -> Option<T>,
    ) -> Option<(UserNumber, T)> {
        let Wanted { plan, share, group, who } = wanted;
        let members = plan.members(group);
        let anyone = |index: usize| match index.checked_sub(members.len()) {
            None => Some(members[index]),
            Some(index) => Some(self.joined[index].0),
        };
        let mut among = |count: usize, at: &dyn Fn(usize) -> Option<UserNumber>| {
            let start = random.random_range(0..count.max(1));
            let users = (start..count).chain(0..start).take(CANDIDATES_MAX).filter_map(at);
            let mut users =
                users.filter(|user| share.has_user(plan, *user) && !self.gone.contains(user));
            users.find_map(|user| Some((user, accept(user, random)?)))
        };
        let everyone = members.len() + self.joined.len();
        let online = |index| self.online.get_index(index).map(|(user, _)| *user);
        let is_slow = |user: &UserNumber| plan.slowness(*user).is_some();
        let is_offline = |user: &UserNumber| {
            !self.residents.contains(user)
                && (plan.scenario.twin.is_some() || !self.online.contains_key(user))
        };
        match who {
            Who::Any => among(everyone, &anyone),
            Who::Offline => among(everyone, &|index| anyone(index).filter(is_offline)),
            Who::Online => among(self.residents.len(), &|index| Some(self.residents[index]))
                .or_else(|| among(self.online.len(), &online)),
            Who::Slow => among(self.online.len(), &|index| online(index).filter(is_slow))
                .or_else(|| among(everyone, &|index| anyone(index).filter(is_slow))),
            Who::Paging => among(self.paging.len(), &|index| Some(self.paging[index])),
            Who::MidJoin => among(self.mid_join.len(), &|index| Some(self.mid_join[index])),
            Who::Hidden => {
                let pool = &plan.group(group).pool;
                among(pool.len(), &|index| Some(pool[index]))
            }
            Who::Joins(label) => {
                let blocks = 0..plan.scenario.joins.len();
                let labelled =
                    Vec::from_iter(blocks.map(|block| plan.scenario.join_label(block) == *label));
                let joiner = |index: usize| {
                    let (user, block) = self.joined[index];
                    labelled[block as usize].then_some(user)
                };
                among(self.joined.len(), &joiner)
            }
        }
    }
}
