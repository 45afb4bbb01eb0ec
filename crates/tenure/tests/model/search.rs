//! A breadth-first search of every state that a model can reach.

use std::collections::{HashSet, VecDeque};
use std::fmt::Debug;
use std::hash::{DefaultHasher, Hash, Hasher};

pub trait Model: Clone + Hash {
    type Step: Clone + Debug;

    /// Each step that can be taken, with the state after it.
    fn steps(&self) -> Vec<(Self::Step, Self)>;

    /// Which promise is broken here.
    fn fault(&self) -> Option<&'static str>;
}

/// Shows each state to `visit`. Returns how many there are, or a shortest way to a fault.
pub fn search<M: Model>(start: M, mut visit: impl FnMut(&M)) -> Result<usize, String> {
    let fingerprint = |state: &M| {
        let mut hasher = DefaultHasher::new();
        state.hash(&mut hasher);
        hasher.finish()
    };
    let mut seen = HashSet::from([fingerprint(&start)]);
    // Each step, with the index of the one before it.
    let mut trail = Vec::<(M::Step, Option<usize>)>::new();
    let mut queue = VecDeque::from([(start, None)]);
    while let Some((state, last)) = queue.pop_front() {
        if let Some(fault) = state.fault() {
            let indexes = std::iter::successors(last, |index: &usize| trail[*index].1);
            let mut steps = Vec::from_iter(indexes.map(|index| &trail[index].0));
            steps.reverse();
            return Err(format!("{fault}, after {steps:?}"));
        }
        visit(&state);
        for (step, after) in state.steps() {
            if seen.insert(fingerprint(&after)) {
                queue.push_back((after, Some(trail.len())));
                trail.push((step, last));
            }
        }
    }
    Ok(seen.len())
}
