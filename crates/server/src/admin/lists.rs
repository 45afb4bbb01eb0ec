//! Finds and lists groups, accounts and tokens. Nothing is indexed for this, so a page looks at every row.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use guildhall_machine::{Group, Ruling, Subject, View};
use guildhall_protocol::{GroupId, Hash, PublicKey, encode};
use guildhall_replica::Replica;

use super::{AccountRow, AdminError, Done, GroupRow, Page, Paging, TokenRow};
use crate::GroupStatus;

/// Fewer digits of an id are too likely a slip.
const PREFIX_DIGITS_MIN: usize = 4;

/// A view of each log.
pub(super) struct Census {
    pub replica: Arc<Replica>,
    pub views: Vec<Arc<View>>,
}

pub(super) fn name_of(group: &Group) -> &str {
    group.group_wide().map_or("", |stream| &stream.state().settings.name)
}

fn begins(id: impl ToString, wanted: &str) -> bool {
    wanted.len() >= PREFIX_DIGITS_MIN && id.to_string().starts_with(&wanted.to_ascii_lowercase())
}

fn only<T: Ord>(kind: &'static str, wanted: &str, found: impl Iterator<Item = T>) -> Done<T> {
    let mut found = BTreeSet::from_iter(found);
    let first = found.pop_first().ok_or_else(|| AdminError::NoSuch(kind, wanted.into()))?;
    found.is_empty().then_some(first).ok_or_else(|| AdminError::Ambiguous(kind, wanted.into()))
}

impl Census {
    fn view(&self, group: GroupId) -> &View {
        &self.views[self.replica.config.log_of(group)]
    }

    /// Of a group's tenures here, the one that governs, or else the last.
    pub fn held(&self, group: GroupId) -> Option<&Arc<Group>> {
        self.view(group).held(group).max_by_key(|it| it.tenure.governs())
    }

    /// Those that are here or have a ruling.
    pub fn group_ids(&self) -> BTreeSet<GroupId> {
        let held = self.views.iter().flat_map(|view| view.groups.keys()).map(|id| id.group);
        let ruled = self.views.iter().flat_map(|view| view.rulings.keys());
        let ruled = ruled.filter_map(|subject| match subject {
            Subject::BlockedGroup(group) => Some(*group),
            Subject::Deleted(tenure) => Some(tenure.group),
            _ => None,
        });
        held.chain(ruled).collect()
    }

    /// A whole id comes first, since anyone can take it for a name.
    pub fn find_group(&self, wanted: &str) -> Done<GroupId> {
        let fits = |id: &GroupId| {
            begins(id, wanted) || self.held(*id).is_some_and(|it| name_of(it) == wanted)
        };
        wanted.parse().or_else(|_| only("group", wanted, self.group_ids().into_iter().filter(fits)))
    }

    /// Likewise, a key comes before a handle.
    pub fn find_user(&self, wanted: &str) -> Done<PublicKey> {
        let by_handle = || self.views[0].accounts.handles().get(wanted.trim()).copied();
        wanted
            .parse()
            .ok()
            .or_else(by_handle)
            .ok_or_else(|| AdminError::NoSuch("account", wanted.into()))
    }

    pub fn find_token(&self, wanted: &str) -> Done<Hash> {
        only("token", wanted, self.all_tokens().map(|(id, _)| id).filter(|id| begins(id, wanted)))
    }

    /// Those of `users` that have an account.
    pub fn handles(
        &self,
        users: impl IntoIterator<Item = PublicKey>,
    ) -> BTreeMap<PublicKey, String> {
        let (users, all) = (BTreeSet::from_iter(users), self.views[0].accounts.handles().iter());
        all.filter(|(_, user)| users.contains(user))
            .map(|(handle, user)| (*user, handle.clone()))
            .collect()
    }

    fn bytes(&self, group: GroupId) -> u64 {
        let archive = &self.replica.shard(group).state.archive;
        self.view(group).held(group).map(|it| it.size_bytes(archive)).sum()
    }

    fn owner(&self, group: GroupId) -> Option<PublicKey> {
        let of_copy = || self.held(group).map(|it| it.tenure.chain.owner());
        self.view(group).directory.get(&group).map(|known| known.chain.owner()).or_else(of_copy)
    }

    pub fn groups(&self, member: Option<PublicKey>, paging: Paging) -> Page<GroupRow> {
        let is_listed = |id: &GroupId| {
            member.is_none_or(|user| self.held(*id).is_some_and(|it| it.member(&user).is_some()))
        };
        let all = self.group_ids().into_iter().filter(is_listed);
        paging.page(all.map(|id| (self.bytes(id), id.0, id))).described(|ids| self.group_rows(ids))
    }

    pub fn group_rows(&self, ids: Vec<GroupId>) -> Vec<GroupRow> {
        let handles = self.handles(ids.iter().filter_map(|id| self.owner(*id)));
        let row = |group| {
            let (view, held, owner) = (self.view(group), self.held(group), self.owner(group));
            let block = view.rulings.get(&Subject::BlockedGroup(group));
            let footprint = self.replica.shard(group).state.footprint();
            let last = view.directory.get(&group).map(|known| known.tenure());
            let state = match held.map(GroupStatus::of) {
                Some(Some(status)) => status.phase,
                Some(None) => "serving".into(),
                None if last.is_some_and(|it| view.check_undeleted(it).is_err()) => {
                    "deleted".into()
                }
                None => "not here".into(),
            };
            let roster = held.and_then(|it| it.group_wide()).map(|it| &it.state().roster);
            GroupRow {
                group,
                name: held.map_or("", |it| name_of(it)).into(),
                state,
                owner,
                owner_handle: owner.and_then(|owner| handles.get(&owner).cloned()),
                members: roster.map_or(0, |roster| roster.len()),
                circles: held.map_or(0, |it| {
                    it.streams.keys().filter(|it| !it.is_channel()).count().saturating_sub(1) as u64
                }),
                bytes: self.bytes(group),
                memory_bytes: view.held(group).map(|it| footprint.of_group(it.id())).sum(),
                blocked_since: block.map(|it| it.since),
                reason: block.map(|it| it.note.clone()),
            }
        };
        ids.into_iter().map(row).collect()
    }

    /// How many groups each owner has here, and their bytes.
    fn owners(&self) -> BTreeMap<PublicKey, (u64, u64)> {
        let mut owners = BTreeMap::<_, (u64, u64)>::new();
        for group in self.group_ids() {
            if let Some(owner) = self.held(group).and(self.owner(group)) {
                let (count, bytes) = owners.entry(owner).or_default();
                (*count, *bytes) = (*count + 1, *bytes + self.bytes(group));
            }
        }
        owners
    }

    pub fn accounts(&self, only_ruled: bool, paging: Paging) -> Page<AccountRow> {
        let (first, owners) = (&self.views[0], self.owners());
        let ruled = first.rulings.keys().filter_map(|subject| match subject {
            Subject::BlockedUser(user) | Subject::Exempt(user) => Some(user),
            _ => None,
        });
        let notable = BTreeSet::from_iter(ruled.chain(owners.keys().filter(|_| !only_ruled)));
        let others =
            first.accounts.handles().values().filter(|it| !only_ruled && !notable.contains(it));
        let rank = |user: &PublicKey| (owners.get(user).map_or(0, |it| it.1), user.0, *user);
        let page = paging.page(notable.iter().copied().chain(others).map(rank));
        page.described(|users| self.account_rows(users))
    }

    pub fn account_rows(&self, users: Vec<PublicKey>) -> Vec<AccountRow> {
        let (first, owners, handles) = (&self.views[0], self.owners(), self.handles(users.clone()));
        let row = |user| {
            let (owned_groups, owned_bytes) = owners.get(&user).copied().unwrap_or_default();
            let block = first.rulings.get(&Subject::BlockedUser(user));
            AccountRow {
                user,
                handle: handles.get(&user).cloned(),
                owned_groups,
                owned_bytes,
                vault_bytes: first.vaults.rows().get(&user).map_or(0, |it| encode(it).len() as u64),
                exempt: first.rulings.contains_key(&Subject::Exempt(user)),
                blocked_since: block.map(|it| it.since),
                reason: block.map(|it| it.note.clone()),
            }
        };
        users.into_iter().map(row).collect()
    }

    fn all_tokens(&self) -> impl Iterator<Item = (Hash, &Ruling)> {
        self.views[0].rulings.iter().filter_map(|(subject, ruling)| match subject {
            Subject::Token(id) => Some((*id, ruling)),
            _ => None,
        })
    }

    pub fn tokens(&self, paging: Paging) -> Page<TokenRow> {
        let (first, time) = (&self.views[0], self.replica.shards[0].time());
        let row = |id| {
            let ruling = first.rulings.get(&Subject::Token(id))?;
            Some(TokenRow::new(
                id,
                ruling,
                ruling.token?,
                first.token_due(id, &time) == guildhall_machine::Due::No,
            ))
        };
        let page = paging.page(self.all_tokens().map(|(id, it)| (it.since.into(), id.0, id)));
        page.described(|ids| ids.into_iter().filter_map(row).collect())
    }
}
