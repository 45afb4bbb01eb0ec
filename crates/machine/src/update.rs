//! A view described to a backup, which may hold an earlier one. Between two views of one replica it
//! costs what has changed, at both ends.

use std::sync::Arc;

use guildhall_protocol::encode;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::history::Stream;
use crate::{Group, Leases, Manifest, Orders, TenureId, View, diff};

#[derive(Serialize, Deserialize)]
pub struct Update {
    /// Of the groups, chains, offers and accounts it has only those that have changed, unless it is whole.
    pub manifest: Manifest,
    /// The tenures that have gone. `None` if the manifest is whole.
    erased: Option<Vec<TenureId>>,
}

/// A restored server could not go on with a copy that it had not promised to keep.
fn is_kept(group: &Group) -> bool {
    !group.is_unfinished_copy()
}

/// The rows of `new` that `old` lacks or has otherwise, if `new` has every key of `old`.
fn changed<K: Ord + Clone, V: Clone + PartialEq>(
    old: &OrdMap<K, V>,
    new: &OrdMap<K, V>,
) -> Option<OrdMap<K, V>> {
    diff(old, new).map(|(key, _, new)| Some((key.clone(), new?.clone()))).collect()
}

impl Update {
    /// From `old` to `new`. `describe` makes the manifest of a view, or of a part of one.
    pub fn new(old: Option<&View>, new: &View, describe: impl FnOnce(&View) -> Manifest) -> Self {
        let (ticks, waypoints) = (new.ticks.for_backup().into(), Default::default());
        let new = &View { ticks, waypoints, leases: new.leases.for_backup(), ..new.clone() };
        match old.and_then(|old| Self::changes(old, new)) {
            Some((part, erased)) => Self { manifest: describe(&part), erased: Some(erased) },
            None => {
                let groups = new.groups.clone().into_iter().filter(|(_, it)| is_kept(it)).collect();
                Self { manifest: describe(&View { groups, ..new.clone() }), erased: None }
            }
        }
    }

    fn changes(old: &View, new: &View) -> Option<(View, Vec<TenureId>)> {
        let (mut groups, mut erased) = (OrdMap::new(), Vec::new());
        for (id, _, group) in diff(&old.groups, &new.groups) {
            match group.filter(|it| is_kept(it)) {
                Some(group) => _ = groups.insert(*id, group.clone()),
                None => erased.push(*id),
            }
        }
        let closures = Some(new.vaults.closures).filter(|it| *it == old.vaults.closures)?;
        let part = View {
            added: crate::added::changes(&old.added, &new.added),
            groups,
            directory: changed(&old.directory, &new.directory)?.into(),
            offers: changed(&old.offers, &new.offers)?,
            accounts: Arc::new(changed(old.accounts.handles(), new.accounts.handles())?.into()),
            vaults: (changed(old.vaults.rows(), new.vaults.rows())?, closures).into(),
            leases: Leases {
                holders: changed(&old.leases.holders, &new.leases.holders)?,
                orders: changed(&old.leases.orders, &new.leases.orders)?,
                ..Leases::default()
            },
            key_rows: changed(&old.key_rows, &new.key_rows)?,
            rulings: changed(&old.rulings, &new.rulings)?,
            orders: Orders { last: changed(&old.orders.last, &new.orders.last)?, ..new.orders },
            ..new.clone()
        };
        Some((part, erased))
    }

    pub fn is_whole(&self) -> bool {
        self.erased.is_none()
    }

    /// The new view, given the old one and each of the manifest's streams in order. It shares with
    /// `old` whatever is the same, so a checkpoint writes only the rest.
    pub fn apply(self, old: &View, mut streams: Vec<Stream>) -> View {
        let Manifest { outline, accounts, meters, owed, awaited_names, .. } = self.manifest;
        for (stream, (owed, names)) in streams.iter_mut().zip(owed.iter().zip(&awaited_names)) {
            stream.follow_owed(owed, names);
        }
        streams.iter_mut().zip(meters).for_each(|(stream, meters)| stream.set_meters(meters));
        let (mut part, mut kept) = (outline.filled(accounts, streams), old.clone());
        let Some(erased) = self.erased else { return part.sharing(old) };
        part.added = crate::added::changed(old.added.clone(), &part.added);
        erased.iter().for_each(|id| _ = kept.groups.remove(id));
        kept.groups.extend(part.groups.clone());
        part.directory.iter().for_each(|(group, it)| kept.directory.insert(*group, it.clone()));
        kept.offers.extend(part.offers.clone());
        for (handle, user) in part.accounts.handles() {
            Arc::make_mut(&mut kept.accounts).insert(*user, handle.clone());
        }
        part.vaults.rows().values().for_each(|vault| kept.vaults.insert(vault.clone()));
        kept.leases.holders.extend(part.leases.holders.clone());
        kept.leases.orders.extend(part.leases.orders.clone());
        kept.key_rows.extend(part.key_rows.clone());
        kept.rulings.extend(part.rulings.clone());
        kept.orders.last.extend(part.orders.last.clone());
        let orders = Orders { last: kept.orders.last, ..part.orders };
        let View { groups, directory, offers, accounts, vaults, key_rows, rulings, leases, .. } =
            kept;
        View {
            groups,
            directory,
            offers,
            accounts,
            vaults,
            key_rows,
            rulings,
            orders,
            leases,
            ..part
        }
    }
}

impl View {
    /// Names something of `old`, an earlier view of the same log, that this one has lost. A group, a
    /// circle or an account that is lost leaves no shorter stream behind, and would pass for erased.
    pub fn first_loss_since(&self, old: &Self) -> Option<String> {
        let mut groups = diff(&old.groups, &self.groups).filter_map(|(_, old, _)| old);
        let accounts = diff(old.accounts.handles(), self.accounts.handles());
        let closed = self.vaults.closures.saturating_sub(old.vaults.closures) as usize;
        let [ours, theirs] = [self, old].map(|view| view.lineage.begun(&view.groups));
        match groups.find(|old| !old.tenure.is_copy() && self.has_lost(old)) {
            Some(group) => Some(format!("commits of group {}", group.id().group)),
            None if accounts.filter_map(|(_, old, _)| old).count() > closed => {
                Some("an account".into())
            }
            None => (!ours.descends_from(&theirs)).then(|| "writes that the backup has".into()),
        }
    }

    /// Whether the tenure of `old` is gone, with no later one and no other branch in its place. A
    /// founding with no commit lapses.
    fn has_lost(&self, old: &Group) -> bool {
        let (id, chain) = (old.id(), &old.tenure.chain);
        !self.groups.contains_key(&id)
            && old.group_wide().is_some()
            && self.check_undeleted(id).is_ok()
            && self
                .directory
                .get(&id.group)
                .is_none_or(|known| known.tenure() <= id && chain.has(known.chain.current().record))
    }

    /// This view, with the groups and chains of `old` in place of those that equal them.
    fn sharing(mut self, old: &Self) -> Self {
        let described = |group: &Arc<Group>| {
            let groups = OrdMap::unit(group.id(), group.clone());
            encode(&Manifest::of(&Self { groups, ..Self::default() }))
        };
        for (id, group) in &old.groups {
            if self.groups.get(id).is_some_and(|new| described(new) == described(group)) {
                self.groups.insert(*id, group.clone());
            }
        }
        for (id, known) in old.directory.iter() {
            if self.directory.get(id).is_some_and(|new| encode(new) == encode(known)) {
                self.directory.insert(*id, known.clone());
            }
        }
        self
    }
}
