//! The right behind each purge, each expiry and the reader's floor.

use std::collections::BTreeSet;

use super::{Commit, Lie, Verifier, ensure};
use crate::{Claim, Content, Due, Entry, Record, Right, StreamId};

fn has(held: &BTreeSet<Right>, right: Right) -> bool {
    let Right::Eraser(user) = right else { return held.contains(&right) };
    has(held, Right::Owner(user))
        || has(held, Right::Moderator(user)) && has(held, Right::Unguarded)
}

impl Verifier<'_> {
    /// Checks that `warrants` give every right that is `due` with `commits`, and adds their
    /// signatures to `claims`.
    pub(super) fn warrant<'a>(
        &self,
        (stream, due): (StreamId, Due),
        commits: impl IntoIterator<Item = &'a Commit>,
        warrants: &[Entry],
        claims: &mut Vec<Claim>,
    ) -> Result<(), Lie> {
        let needed = due.rights(commits.into_iter().filter_map(Commit::entry));
        if needed.is_empty() && warrants.is_empty() {
            return Ok(());
        }
        let (group, founder) = (self.chain.group(), self.chain.charter().owner);
        let later = self.chain.records().iter().filter_map(|record| match record {
            Record::Owner { change, .. } => Some(change.value.owner),
            _ => None,
        });
        let owners = later.chain([founder]).filter(|_| !due.is_circle);
        let mut held =
            BTreeSet::from_iter(owners.flat_map(|it| [Right::Owner(it), Right::Moderator(it)]));
        held.extend(self.chain.marked_policy(stream).is_none().then_some(Right::Unguarded));
        let tenures = BTreeSet::from_iter(self.chain.tenures().iter().map(|it| it.key));
        for entry in warrants {
            let is_allowed = match entry.content {
                Content::Create { .. } if due.is_circle => entry.circle(group) == stream,
                Content::Create { .. } => entry.author == founder,
                // The tenure names a circle's heir, and nothing that a reader is shown can belie that.
                Content::PassOwnership { .. }
                    if due.is_circle && tenures.contains(&entry.author) =>
                {
                    true
                }
                _ => entry.needs().is_some_and(|right| has(&held, right)),
            };
            let grants = entry.grants();
            ensure(is_allowed && !grants.is_empty(), Lie::Warrant)?;
            held.extend(grants);
            claims.extend(entry.author_claims(&entry.hashes(group, stream)));
        }
        #[cfg(feature = "planted")]
        if super::planted::has(super::planted::Fault::NoWarrants) {
            return Ok(());
        }
        ensure(needed.iter().all(|right| has(&held, *right)), Lie::Warrant)
    }
}
