//! An authority tells a home of each join by one of its users. The user's next replacement then calls that
//! group itself, and knows if it is cut off, although the device that joined has listed nothing.
//!
//! The member's own entry is the proof, or anyone could name groups that never answer.

use std::collections::btree_map;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use guildhall_flow::backoff;
use guildhall_machine::{Command, Group, KeyRow, KeyStep};
use guildhall_protocol::limits::VAULT_NOTES_MAX;
use guildhall_protocol::{Addressed, Entry, Gap, GroupId, Hint, Problem, PublicKey, Vault};
use guildhall_replica::peer::{Heard, PeerFrame, PeerRequest};
use guildhall_replica::{Answer, COMMAND_BYTES, Floor, Load, bad_request};
use tokio::time::sleep;

use crate::Authority;
use crate::peers::Peer;

const CALL_JOINS_MAX: usize = 256;
/// That wait for one home, and for all.
const HOME_JOINS_MAX: usize = 4096;
const JOINS_MAX: usize = 65_536;
/// Between two calls to one home, so that a rush shares them.
const PAUSE: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_secs(10);
/// A home that has failed so many calls in a row, for about a week, is taken for dead.
const FAILURES_MAX: u32 = 80_000;

/// Whether `sent` brings a user whose key can be replaced into `group`, with a home.
pub(crate) fn is_for_home(group: GroupId, sent: &Addressed) -> bool {
    let Addressed { stream, entry } = sent;
    *stream == group.stream()
        && entry.admits() == Some(entry.author)
        && entry.content.named_home().is_some()
        && entry.keys().recovery.is_some()
}

impl Authority {
    /// Has the home that `entry` names told that it is committed in `group`. Nothing waits for that.
    pub(crate) fn report_join(self: &Arc<Self>, group: &Group, entry: Entry) {
        let Some(home) = entry.content.named_home() else { return };
        let mut all = self.key_logs.unreported.lock();
        if all.values().map(Vec::len).sum::<usize>() >= JOINS_MAX {
            return;
        }
        let join = (group.id().group, entry);
        match all.entry(home) {
            btree_map::Entry::Occupied(mut joins) if joins.get().len() < HOME_JOINS_MAX => {
                joins.get_mut().push(join);
            }
            btree_map::Entry::Occupied(_) => {}
            btree_map::Entry::Vacant(place) => {
                place.insert(vec![join]);
                self.replica.spawn(self.clone().report_joins(home));
            }
        }
    }

    async fn report_joins(self: Arc<Self>, home: PublicKey) {
        let mut failures = 0;
        loop {
            let joins = {
                let mut all = self.key_logs.unreported.lock();
                if all[&home].is_empty() || failures == FAILURES_MAX {
                    all.remove(&home);
                    return;
                }
                Vec::from_iter(all[&home].iter().take(CALL_JOINS_MAX).cloned())
            };
            let ask = async |hint| {
                let (peer, request) =
                    (Peer::new(&self.replica, &hint), PeerRequest::Joined(joins.clone()));
                matches!(self.call_peer(&peer, request).await, Some(Heard::Peer(PeerFrame::Yes)))
            };
            if join_all(self.hints_for(home, &joins).into_iter().map(ask)).await.contains(&true) {
                self.key_logs.unreported.lock().entry(home).or_default().drain(..joins.len());
                failures = 0;
                sleep(PAUSE).await;
            } else {
                failures += 1;
                sleep(backoff(failures, PAUSE_MAX, self.replica.host.random.below(u64::MAX))).await;
            }
        }
    }

    /// The addresses at which the home answers, or else all that the first and the last group have.
    fn hints_for(&self, home: PublicKey, joins: &[(GroupId, Entry)]) -> Vec<Hint> {
        let mut hints = Vec::from_iter(self.key_logs.working_hint(home));
        if hints.is_empty() {
            for (group, _) in joins.first().into_iter().chain(joins.last()) {
                let view = self.replica.shard(*group).view();
                hints.extend(view.held(*group).flat_map(|it| it.homes.hints_of(home)).cloned());
            }
            hints.sort_unstable();
            hints.dedup();
        }
        hints
    }

    /// The home's end. What proves nothing is passed over.
    pub(crate) async fn take_joins(&self, mut joins: Vec<(GroupId, Entry)>) -> Answer<PeerFrame> {
        if joins.len() > CALL_JOINS_MAX {
            return Err(bad_request("too many joins"));
        }
        let (replica, own) = (&self.replica, self.replica.config.key.public());
        let _ticket = replica.admission.admit(vec![Load::Errands])?;
        let view = replica.shards[0].confirmed_view().await?;
        joins.retain(|(group, entry)| {
            let user = entry.author;
            entry.content.named_home() == Some(own)
                && view.accounts.has(&user)
                && view.check_entering_key(user, entry.keys()).is_ok()
                && !view.key_rows.contains_key(&KeyRow::Joined(user, *group))
        });
        let check = async |(group, entry): &(GroupId, Entry)| {
            let claims = entry.author_claims(&entry.hashes(*group, group.stream()));
            replica.signatures.all_hold(*group, claims.into_iter().collect()).await
        };
        let holds = join_all(joins.iter().map(check)).await;
        let (mut steps, has_room) = (Vec::new(), replica.memory.has_room_for_key_rows(1));
        for ((group, Entry { author, .. }), _) in joins.iter().zip(holds).filter(|it| it.1) {
            if has_room && view.joined_by(*author).count() < VAULT_NOTES_MAX {
                steps.push(KeyStep::Add(KeyRow::Joined(*author, *group), None));
            } else if let Some(held) = view.vaults.rows().get(author).filter(|it| it.gap.is_none())
            {
                let gap = Some(Gap::Unlisted);
                let vault = Vault { gap, ..Vault::of_head(*author, held.head()) };
                self.commit_keys(Command::Deposit(vault.into())).await?;
            }
        }
        drop(view);
        if !steps.is_empty() {
            self.commit_keys(Command::KeyRows(steps)).await?;
        }
        Ok(PeerFrame::Yes)
    }

    /// Commits a change of vaults or key rows.
    pub async fn commit_keys(&self, command: Command) -> Answer<()> {
        let bytes = COMMAND_BYTES + command.encode().len();
        let _booking = self.replica.space.book(Floor::Additions, bytes).await?;
        match self.replica.shards[0].propose(&command).await? {
            guildhall_machine::Outcome::Done => Ok(()),
            // Another request came between. The next try is told what of it.
            _ => Err(Problem::Unavailable.into()),
        }
    }
}
