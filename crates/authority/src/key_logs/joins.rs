//! An authority tells a home of each join by one of its users. The user's next replacement then calls that
//! group itself, and knows if it is cut off, although the device that joined has listed nothing.
//!
//! The member's own entry is the proof, or anyone could name groups that never answer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use guildhall_flow::backoff;
use guildhall_host::Task;
use guildhall_machine::{Command, KeyRow, KeyStep, UntoldJoin};
use guildhall_protocol::limits::VAULT_NOTES_MAX;
use guildhall_protocol::{Entry, Gap, GroupId, Hint, Problem, PublicKey, Vault};
use guildhall_replica::peer::{Heard, PeerFrame, PeerRequest};
use guildhall_replica::{Answer, COMMAND_BYTES, Floor, Load, Shard, bad_request};
use tokio::time::{sleep, timeout};

use crate::Authority;
use crate::peers::Peer;

const CALL_JOINS_MAX: usize = 256;
/// Between two looks at a log's rows.
const LOOK_PAUSE: Duration = Duration::from_millis(100);
/// Between two calls to one home, so that a rush shares them. Each costs both servers a commit.
const PAUSE: Duration = Duration::from_millis(500);
const PAUSE_MAX: Duration = Duration::from_secs(10);
/// A home that has not heard of a join for so long is taken for dead.
const WAIT_S_MAX: u32 = 7 * 86_400;

/// While this replica leads the log: one task for each home for which joins wait there.
pub(crate) async fn tell_homes_of_joins(authority: Arc<Authority>, shard: Shard) {
    let mut leads = shard.log.leads();
    let lead = async || {
        let (mut views, mut tasks) = (shard.state.views(), BTreeMap::<_, Task>::new());
        loop {
            let homes = Vec::from_iter(views.borrow_and_update().homes_to_tell());
            tasks.retain(|_, task| !task.0.is_finished());
            for home in homes {
                let tell = || Task::spawn(authority.clone().tell_of_joins(shard.clone(), home));
                tasks.entry(home).or_insert_with(tell);
            }
            sleep(LOOK_PAUSE).await;
            // A task that was just ending may have missed a join.
            let patience = if tasks.is_empty() { Duration::MAX } else { PAUSE_MAX };
            if let Ok(Err(_)) = timeout(patience, views.changed()).await {
                return;
            }
        }
    };
    while leads.wait_for(|leads| *leads).await.is_ok() {
        tokio::select! {
            biased;
            _ = leads.wait_for(|leads| !*leads) => {}
            () = lead() => return,
        }
    }
}

impl Authority {
    /// Returns once no join waits for `home`.
    async fn tell_of_joins(self: Arc<Self>, shard: Shard, home: PublicKey) {
        let mut failures = 0u32;
        loop {
            let mut joins = Vec::from_iter(shard.view().untold_joins(home).take(CALL_JOINS_MAX));
            if joins.is_empty() {
                return;
            }
            let ask = async |hint| {
                let sent = joins.iter().map(|it| (it.group, it.entry.clone())).collect();
                let (peer, request) = (Peer::new(&self.replica, &hint), PeerRequest::Joined(sent));
                matches!(self.call_peer(&peer, request).await, Some(Heard::Peer(PeerFrame::Yes)))
            };
            let is_told =
                join_all(self.hints_for(home, &joins).into_iter().map(ask)).await.contains(&true);
            joins.retain(|it| is_told || shard.log.now().saturating_sub(it.since) > WAIT_S_MAX);
            let done =
                KeyStep::Told(home, joins.iter().map(|it| (it.group, it.entry.author)).collect());
            if joins.is_empty() || shard.propose(&Command::KeyRows(vec![done])).await.is_err() {
                failures = failures.saturating_add(1);
                sleep(backoff(failures, PAUSE_MAX, self.replica.host.random.below(u64::MAX))).await;
            } else {
                failures = 0;
                sleep(if joins.len() < CALL_JOINS_MAX { PAUSE } else { Duration::ZERO }).await;
            }
        }
    }

    /// The addresses at which the home answers, or else all that the first and the last group have or had.
    fn hints_for(&self, home: PublicKey, joins: &[UntoldJoin]) -> Vec<Hint> {
        let mut hints = Vec::from_iter(self.key_logs.working_hint(home));
        if hints.is_empty() {
            for UntoldJoin { group, hints: first, .. } in
                joins.first().into_iter().chain(joins.last())
            {
                let view = self.replica.shard(*group).view();
                let present = view.held(*group).flat_map(|it| it.homes.hints_of(home));
                hints.extend(present.chain(first).cloned());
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
        self.propose_keys(&command).await
    }

    /// The same for one that a replacement needs, which a full disk takes at the cost of `payer`. It never
    /// fails as full, since that tells a client that the key was taken.
    pub async fn commit_head(&self, payer: PublicKey, command: Command) -> Answer<()> {
        let bytes = COMMAND_BYTES + command.encode().len();
        let booking = self.replica.space.book_remedy((GroupId::ZERO, payer), bytes).await;
        let _booking = booking.or(Err(Problem::Unavailable))?;
        self.propose_keys(&command).await
    }

    async fn propose_keys(&self, command: &Command) -> Answer<()> {
        match self.replica.shards[0].propose(command).await? {
            guildhall_machine::Outcome::Done => Ok(()),
            // Another request came between. The next try is told what of it.
            _ => Err(Problem::Unavailable.into()),
        }
    }
}
