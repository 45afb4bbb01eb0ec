//! A front's copy of its server's chains and accounts. No I/O and no clock.
//!
//! It is whole, so that no join waits for a lookup at a replica.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use guildhall_machine::Known;
use guildhall_protocol::{Card, GroupId, KeyChange, PublicKey, Signed};
use guildhall_replica::Unfiled;

use super::message::Update;

pub(super) struct Mirror {
    /// The server's own, once a replica has sent the whole directory.
    pub card: Option<Signed<Card>>,
    pub introductions_max: u32,
    filed: BTreeMap<GroupId, Arc<Known>>,
    /// Each improves on the filed one.
    unfiled: Unfiled,
    unfiled_limit_bytes: u64,
    accounts: HashSet<PublicKey>,
    /// Those of a new watch, which replace the others once it is whole. A restore may have lost some.
    arriving: Option<HashSet<PublicKey>>,
    key_changes: BTreeMap<PublicKey, KeyChange>,
}

impl Mirror {
    pub fn new(memory_bytes: u64) -> Self {
        let (card, introductions_max, filed, unfiled, accounts, arriving) = Default::default();
        let unfiled_limit_bytes = memory_bytes / 64;
        let key_changes = BTreeMap::new();
        Self {
            card,
            introductions_max,
            filed,
            unfiled,
            unfiled_limit_bytes,
            accounts,
            arriving,
            key_changes,
        }
    }

    pub fn known(&self, group: GroupId) -> Option<&Arc<Known>> {
        self.unfiled.get(group).or_else(|| self.filed.get(&group))
    }

    pub fn has_account(&self, user: &PublicKey) -> bool {
        self.accounts.contains(user) || self.arriving.as_ref().is_some_and(|it| it.contains(user))
    }

    pub fn key_change(&self, user: &PublicKey) -> Option<KeyChange> {
        self.key_changes.get(user).copied()
    }

    pub fn begin_watch(&mut self) {
        self.arriving = Some(HashSet::new());
    }

    /// Takes a verified chain. Returns what is known now, if that is more than before.
    pub fn learn(&mut self, shown: &Known) -> Option<Arc<Known>> {
        let better = Arc::new(match self.known(shown.chain.group()) {
            Some(ours) => ours.improved_by(shown)?,
            None => shown.clone(),
        });
        self.unfiled.insert(better.clone(), true, self.unfiled_limit_bytes);
        Some(better)
    }

    /// Returns the groups whose chain or card may have changed.
    pub fn apply(&mut self, update: Update) -> Vec<GroupId> {
        match update {
            Update::Heartbeat | Update::Known(None) => {}
            Update::Filed(chains) => return chains.into_iter().map(|it| self.file(it)).collect(),
            Update::Known(Some(known)) => {
                return Vec::from_iter(self.learn(&known).map(|it| it.chain.group()));
            }
            Update::Accounts(users) => {
                self.arriving.as_mut().unwrap_or(&mut self.accounts).extend(users);
            }
            Update::Unregistered(users) => {
                for known in [&mut self.accounts].into_iter().chain(&mut self.arriving) {
                    users.iter().for_each(|user| _ = known.remove(user));
                }
            }
            Update::KeyChanges(changes) => {
                for (user, change) in changes {
                    self.key_changes.remove(&user);
                    self.key_changes.extend(change.map(|it| (user, it)));
                }
            }
            Update::Whole { card, introductions_max, .. } => {
                (self.card, self.introductions_max) = (Some(*card), introductions_max);
                self.arriving.take().into_iter().for_each(|whole| self.accounts = whole);
            }
        }
        Vec::new()
    }

    /// Of two branches that neither wins, the log's choice stands.
    fn file(&mut self, filed: Arc<Known>) -> GroupId {
        let group = filed.chain.group();
        let earlier = self.known(group).cloned();
        self.unfiled.remove_if(group, |_| true);
        self.filed.insert(group, filed);
        earlier.and_then(|earlier| self.learn(&earlier));
        group
    }
}

#[cfg(test)]
mod tests {
    use guildhall_machine::fixture::{SERVER, chain, key};
    use guildhall_protocol::Hint;

    use super::*;

    fn card(serial: u64) -> Signed<Card> {
        let hint = Hint { server: key(SERVER).public(), addresses: vec![format!("host:{serial}")] };
        key(SERVER).sign(Card {
            hint,
            serial,
            name: "server".into(),
            web: None,
            extensions: <_>::default(),
        })
    }

    #[test]
    fn a_replica_that_lags_takes_nothing_back_that_the_front_has_learned() {
        let (mut mirror, group) = (Mirror::new(1 << 30), chain().group());
        let with_card = |serial| Arc::new(Known::new(chain(), Some(card(serial))));
        assert!(mirror.learn(&with_card(2)).is_some() && mirror.learn(&with_card(2)).is_none());
        for (filed, kept) in [(1, 2), (3, 3), (2, 3)] {
            assert_eq!(mirror.apply(Update::Filed(vec![with_card(filed)])), [group]);
            assert_eq!(mirror.known(group).unwrap().card, Some(card(kept)));
        }
    }

    #[test]
    fn accounts_are_replaced_only_by_a_watch_that_is_whole() {
        let (mut mirror, [lost, kept]) = (Mirror::new(1 << 30), [1, 2].map(|it| key(it).public()));
        mirror.apply(Update::Accounts(vec![lost]));
        mirror.begin_watch();
        mirror.apply(Update::Accounts(vec![kept]));
        assert!(mirror.has_account(&lost) && mirror.has_account(&kept));
        mirror.apply(Update::Whole {
            card: card(0).into(),
            introductions_max: 1,
            replicas: <_>::default(),
        });
        assert!(!mirror.has_account(&lost) && mirror.has_account(&kept));
        mirror.apply(Update::Unregistered(vec![kept]));
        assert!(!mirror.has_account(&kept));
    }

    #[test]
    fn an_account_that_is_closed_while_a_watch_lists_them_stays_closed() {
        let (mut mirror, closed) = (Mirror::new(1 << 30), key(1).public());
        mirror.begin_watch();
        mirror.apply(Update::Accounts(vec![closed]));
        mirror.apply(Update::Unregistered(vec![closed]));
        mirror.apply(Update::Whole {
            card: card(0).into(),
            introductions_max: 1,
            replicas: <_>::default(),
        });
        assert!(!mirror.has_account(&closed));
    }
}
