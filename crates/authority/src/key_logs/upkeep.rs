//! Brings the rosters in step with the homes' lists when no request asks for it, so that a replaced key's
//! tails and invites end.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use guildhall_flow::{SWEEP_PERIOD, WAIT_LIMIT};
use guildhall_machine::{Group, LostKey, TenureId, diff};
use guildhall_protocol::{Hint, KeyChange, Member, MerkleMap, PublicKey};
use tokio::time::{Instant, sleep, timeout};

use super::heads::Subject;
use crate::Authority;
use crate::certificates::kept_home;
use crate::key_lists::{Followed, KeyLogs};

const MEMBERS_AT_ONCE: usize = 32;
/// In the command that begins a loss. Each of the rest is committed before its user's first request.
pub const LOST_KEYS_MAX: usize = 1024;

type Groups = imbl::OrdMap<TenureId, Arc<Group>>;
type Roster = MerkleMap<Member>;

fn roster(group: &Group) -> Option<&Roster> {
    Some(&group.group_wide()?.state().roster)
}

/// Looks at the rows that have changed since the last time, in the groups that the server governs and
/// in its copies. It follows their homes, and tries again what is due.
pub async fn keep_up(authority: Arc<Authority>) {
    let mut seen = vec![Groups::new(); authority.replica.shards.len()];
    loop {
        for (old, new) in seen.iter_mut().zip(authority.held_groups()) {
            if !old.ptr_eq(&new) {
                let (old, looker) = (std::mem::replace(old, new.clone()), authority.clone());
                let look = move || {
                    looker.look_at(diff(&old, &new).filter_map(|(_, old, new)| Some((old, new?))))
                };
                let hints = authority.replica.host.threads.bulk(look).await;
                hints.iter().for_each(|hint| authority.follow_keys(hint));
            }
        }
        let due = std::mem::take(&mut *authority.key_logs.due.lock());
        authority.bring_up_to_date(due).await;
        authority.key_logs.forget_heads_not_due();
        sleep(SWEEP_PERIOD).await;
    }
}

impl KeyLogs {
    fn outdates(&self, user: &PublicKey, row: &Member) -> bool {
        let change = row.profile.home.and_then(|home| self.standing(home, user).change);
        change.is_some_and(|it| it.outdates(row.keys.number))
    }

    fn forget_heads_not_due(&self) {
        let due = BTreeSet::from_iter(self.due.lock().iter().map(|(_, user)| *user));
        self.kept.lock().retain(|user, _| due.contains(user));
    }
}

impl Authority {
    /// Those of each log.
    fn held_groups(&self) -> Vec<Groups> {
        self.replica.shards.iter().map(|shard| shard.view().groups.clone()).collect()
    }

    /// Takes groups as they were and are. Of the rows that differ it notes those that are outdated
    /// already, and returns the homes to follow. Blocks.
    fn look_at<'a>(
        &self,
        groups: impl Iterator<Item = (Option<&'a Arc<Group>>, &'a Arc<Group>)>,
    ) -> Vec<Hint> {
        let (mut hints, mut due, none) = (BTreeSet::new(), Vec::new(), Roster::default());
        for (old, group) in groups {
            let (old, mut homes) =
                (old.and_then(|it| roster(it)).unwrap_or(&none), BTreeSet::new());
            for (user, row) in roster(group).into_iter().flat_map(|it| it.changes_from(old)) {
                let Some(row) = row.filter(|it| it.keys.recovery.is_some()) else { continue };
                homes.extend(row.profile.home);
                due.extend(self.key_logs.outdates(&user, &row).then(|| (group.id(), user)));
            }
            hints.extend(homes.into_iter().flat_map(|home| group.homes.hints_of(home)));
        }
        self.key_logs.due.lock().extend(due);
        hints.into_iter().cloned().collect()
    }

    /// Acts on a page of the list of `home`.
    pub(super) async fn act_on(
        self: &Arc<Self>,
        (home, followed): (PublicKey, &Followed),
        changes: Vec<KeyChange>,
    ) {
        let groups = self.held_groups();
        let find = move || {
            let mut outdated = BTreeMap::new();
            let groups = groups.iter().flat_map(Groups::values);
            for group in groups.filter(|it| it.homes.members_at(&home) > 0) {
                let outdates = |change: &KeyChange| {
                    let (user, row) = roster(group)?.row_by_path(change.user)?;
                    (row.profile.home == Some(home) && change.outdates(row.keys.number))
                        .then(|| ((group.id(), user), *change))
                };
                outdated.extend(changes.iter().filter_map(outdates));
            }
            outdated
        };
        let (outdated, changes): (BTreeSet<_>, Vec<_>) =
            self.replica.host.threads.bulk(find).await.into_iter().unzip();
        // Those of members are kept even if other homes have taken all the room.
        followed.list.lock().take(&changes, false, usize::MAX);
        // A group that takes no writes must not hold up the list. The next sweep finds the rest.
        self.key_logs.due.lock().extend(&outdated);
        _ = timeout(WAIT_LIMIT, self.bring_up_to_date(outdated)).await;
    }

    async fn bring_up_to_date(self: &Arc<Self>, members: BTreeSet<(TenureId, PublicKey)>) {
        self.key_logs.due.lock().extend(&members);
        let one = |member| async move {
            if self.is_brought_up_to_date(member).await {
                self.key_logs.due.lock().remove(&member);
            }
        };
        stream::iter(members).for_each_concurrent(MEMBERS_AT_ONCE, one).await;
    }

    /// Takes a step, and returns whether none was needed.
    async fn is_brought_up_to_date(self: &Arc<Self>, (id, user): (TenureId, PublicKey)) -> bool {
        let local = self.tenure(id);
        let Some(group) = local.glance().map(|cut| cut.group) else { return true };
        let is_outdated =
            group.member(&user).is_some_and(|row| self.key_logs.outdates(&user, &row));
        let Some(subject) = Subject::member(&group, user).filter(|_| is_outdated) else {
            return true;
        };
        let takes_writes = group.tenure.takes_writes();
        drop(group);
        let number = self.key_logs.standing(subject.home, &user).change.map(|it| it.number);
        if !takes_writes
            && self.key_logs.kept.lock().get(&user).map(|it| it.certificate.number) >= number
        {
            return false;
        }
        let Some(head) = self.news_of(&subject, true).await else { return false };
        self.key_logs.kept.lock().insert(user, head.clone());
        if takes_writes {
            _ = local.take_head(user, head).await;
        }
        // The next sweep sees whether that was all. A new home may not have answered.
        false
    }

    /// The keys that `copy` lacks, by the homes that answer in time. A copy may be older than a replacement.
    pub(crate) async fn lost_keys(self: &Arc<Self>, copy: &Group) -> Vec<LostKey> {
        let (logs, began) = (&self.key_logs, Instant::now());
        let catch_up = async {
            let due = || {
                BTreeSet::from_iter(logs.due.lock().iter().copied().filter(|it| it.0 == copy.id()))
            };
            let held = self.tenure(copy.id()).glance()?.group;
            let looker = self.clone();
            let look = move || looker.look_at([(None, &held)].into_iter());
            self.replica.host.threads.bulk(look).await.iter().for_each(|it| self.follow_keys(it));
            while copy.homes.all().filter(|(home, _)| logs.hurry(*home, began)).count() > 0 {
                sleep(Duration::from_millis(50)).await;
            }
            self.bring_up_to_date(due()).await;
            Some(())
        };
        _ = timeout(super::heads::PATIENCE * 2, catch_up).await;
        let kept = logs.kept.lock();
        let news = kept.iter().filter(|(user, it)| copy.takes_certificate(**user, &it.certificate));
        let lost = news.map(|(user, head)| LostKey {
            user: *user,
            certificate: head.certificate.clone().into(),
            home: kept_home(copy, *user, head.residence.as_ref().and_then(|it| it.server())),
        });
        lost.take(LOST_KEYS_MAX).collect()
    }
}
