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
        let (wide, own) = due.parts(warrants);
        let of_group = match wide {
            [] if !due.is_channel => BTreeSet::new(),
            _ => self.rights_given(self.chain.group().stream(), wide, &BTreeSet::new(), claims)?,
        };
        let held = self.rights_given(stream, own, &of_group, claims)?;
        #[cfg(feature = "planted")]
        if super::planted::has(super::planted::Fault::NoWarrants) {
            return Ok(());
        }
        ensure(needed.iter().all(|right| has(&held, *right)), Lie::Warrant)
    }

    /// The rights that the chain and `entries` give in `stream`, beside those `of_group`.
    fn rights_given(
        &self,
        stream: StreamId,
        entries: &[Entry],
        of_group: &BTreeSet<Right>,
        claims: &mut Vec<Claim>,
    ) -> Result<BTreeSet<Right>, Lie> {
        let (group, founder) = (self.chain.group(), self.chain.charter().owner);
        let due = Due::in_tail(group, stream);
        let later = self.chain.records().iter().filter_map(|record| match record {
            Record::Owner { change, .. } => Some(change.value.owner),
            _ => None,
        });
        // A loss may bring its owner from another branch.
        let first = self.chain.tenures().iter().map(|it| it.owner);
        let owners = later.chain(first).filter(|_| !due.is_circle);
        let mut held =
            BTreeSet::from_iter(owners.flat_map(|it| [Right::Owner(it), Right::Moderator(it)]));
        match due.is_channel {
            true => held.extend(of_group),
            false => {
                held.extend(self.chain.marked_policy(stream).is_none().then_some(Right::Unguarded))
            }
        }
        let tenures = BTreeSet::from_iter(self.chain.tenures().iter().map(|it| it.key));
        // Once an owner has gone, that stays so.
        let mut is_vacated = false;
        for entry in entries {
            let is_allowed = match (&entry.content, entry.ground()) {
                (_, Some((_, needed))) => needed.is_none_or(|right| has(&held, right)),
                (Content::Create { .. }, _) if due.is_circle => entry.circle(group) == stream,
                (Content::Create { .. }, _) => entry.author == founder,
                _ if entry.needs().is_some_and(|right| has(&held, right)) => true,
                (&Content::PassOwnership { user, .. }, _) => {
                    let is_let_in =
                        has(&held, Right::Invited(user)) || has(&held, Right::Joined(user));
                    due.is_circle
                        && tenures.contains(&entry.author)
                        && (!due.for_heirs || is_vacated && is_let_in)
                }
                _ => false,
            };
            let mut given = entry.grants();
            given.extend(entry.ground().map(|(ground, _)| ground));
            ensure(is_allowed && !given.is_empty(), Lie::Warrant)?;
            held.extend(&given);
            is_vacated |= given.iter().any(|right| {
                let (Right::Owner(user) | Right::Gone(user)) = *right else { return false };
                has(&held, Right::Owner(user))
                    && [&held, of_group].iter().any(|it| has(it, Right::Gone(user)))
            });
            let hashes = entry.hashes(group, stream);
            match entry.content {
                Content::Join { .. } => claims.extend(entry.claims(group, stream, &hashes)),
                _ => claims.extend(entry.author_claims(&hashes)),
            }
        }
        Ok(held)
    }
}
