//! Gets the words by which a standby knows that its groups' old server can sign nothing more.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use guildhall_flow::{LEASE_END, WAIT_LIMIT};
use guildhall_machine::LeaseStep;
use guildhall_protocol::{GroupId, PublicKey, Time};
use guildhall_replica::lease_round::Role;
use guildhall_tenure::lease::{Attempt, Fence, LeaseId, StandbyInput};
use tokio::time::{Instant, sleep};

use super::Risk;
use crate::Authority;
use crate::leases::{authority_of, log};

/// Between two looks at the words that have come.
const LOOK_PERIOD: Duration = Duration::from_millis(20);

/// The old server may be stopped meanwhile, so a rescue is cancelled once its call has had time for the
/// words, a lease and the homes' keys, and for committing all its groups at a slow pace.
const LIMIT_S: Time = 30;
const GROUPS_PER_S_MIN: Time = 50;

/// Whether two times are as close as a handoff wants those of its servers.
pub fn agrees(one: Time, other: Time) -> bool {
    one.abs_diff(other) <= 60
}

/// How far one group's rescue has got.
#[derive(Clone, Copy, Default)]
pub struct Progress {
    /// `None` while the standby's row has no say.
    pub attempt: Option<(LeaseId, Attempt)>,
    /// From when the old server is sure to sign nothing.
    fenced: Option<Instant>,
    /// Whether that is by its own word.
    pub has_yielded: bool,
    /// A witness whose word it takes, if the old server needs a lease.
    pub witness: Option<PublicKey>,
    /// Whether that one knows of a later handoff.
    pub is_behind: bool,
    /// Whether it has answered, and knows of no lease that this server may end.
    pub is_disowned: bool,
    /// Whether that one's time agrees with this server's.
    pub is_time_agreed: bool,
}

impl Progress {
    pub fn is_fenced(&self) -> bool {
        self.fenced.is_some_and(|from| from <= Instant::now())
    }
}

/// The rescues of one command.
pub struct Fences<'a> {
    authority: &'a Authority,
    rescues: BTreeMap<GroupId, Progress>,
}

impl<'a> Fences<'a> {
    pub fn new(authority: &'a Authority, groups: &[GroupId]) -> Self {
        Self { authority, rescues: groups.iter().map(|it| (*it, Progress::default())).collect() }
    }

    pub fn of(&self, group: GroupId) -> Progress {
        self.rescues[&group]
    }

    /// Ends each attempt that has not served. Returns whether that is committed.
    pub async fn cancel(&self) -> bool {
        let cancel = |(&group, progress): (_, &Progress)| {
            let (id, attempt) = progress.attempt?;
            Some((group, LeaseStep::Standby(group, id, StandbyInput::Cancel(attempt))))
        };
        self.commit(self.rescues.iter().filter_map(cancel).collect()).await
    }

    /// Returns once each old server is sure to sign nothing, or no more words have come for a while.
    pub async fn wait(&mut self, risk: Risk) {
        let began = Instant::now();
        let mut give_up = began + WAIT_LIMIT;
        loop {
            if Instant::now() < give_up && self.rescues.values().any(|it| it.attempt.is_none()) {
                self.begin().await;
            }
            let now = Instant::now();
            if self.note_words() {
                give_up = now + WAIT_LIMIT;
            }
            let end = |it: &Progress| match (it.fenced, risk, it.witness) {
                (Some(fenced), ..) => fenced,
                // The lease that this server has given runs out at least.
                (None, Risk::Fork, Some(_)) => give_up.max(began + LEASE_END),
                (None, ..) => give_up,
            };
            if self.rescues.values().all(|it| end(it) <= now) {
                return;
            }
            sleep(LOOK_PERIOD + 3 * now.elapsed()).await;
        }
    }

    /// Stores an attempt for each group that has none. It goes on with one that another call has begun.
    async fn begin(&mut self) {
        let replica = &self.authority.replica;
        let views = join_all(replica.shards.iter().map(log::current)).await;
        let limit_s = LIMIT_S + self.rescues.len() as Time / GROUPS_PER_S_MIN;
        let begin = |&group: &GroupId| {
            let view = views[replica.config.log_of(group)].as_ref().ok()?;
            let row = view.leases.standbys.get(&group)?;
            let attempt = replica.host.random.below(u64::MAX);
            Some((group, LeaseStep::Rescue { group, id: row.id, attempt, limit_s }))
        };
        let unbegun = self.rescues.iter().filter(|(_, it)| it.attempt.is_none());
        let steps = Vec::from_iter(unbegun.filter_map(|(group, _)| begin(group)));
        let groups = Vec::from_iter(steps.iter().map(|it| it.0));
        if self.commit(steps).await {
            for (group, progress) in
                self.rescues.iter_mut().filter(|it| groups.binary_search(it.0).is_ok())
            {
                let view = replica.shard(*group).view();
                let Some(row) = view.leases.standbys.get(group) else { continue };
                progress.attempt = row.standby.attempt().map(|it| (row.id, it));
                progress.witness = row.standby.witnesses().and_then(|it| Some(it.last()?.server));
            }
        }
    }

    /// Returns whether any is new.
    fn note_words(&mut self) -> bool {
        let (replica, mut has_news) = (&self.authority.replica, false);
        let views = Vec::from_iter(replica.shards.iter().map(|it| it.view()));
        let table = self.authority.lines.table.read();
        let now = Instant::now();
        for (&group, progress) in
            self.rescues.iter_mut().filter(|(_, it)| it.fenced.is_none_or(|at| at > now))
        {
            let view = &views[replica.config.log_of(group)];
            let row = view.leases.standbys.get(&group);
            let row =
                row.filter(|row| row.standby.attempt().map(|it| (row.id, it)) == progress.attempt);
            let Some(row) = row else { continue };
            let heard = table.heard(&replica.host, (row.id, authority_of(view, group)));
            progress.is_behind = row.standby.is_behind(&heard);
            progress.is_disowned = row.standby.is_disowned(&heard);
            let fenced = match row.standby.fence(heard) {
                Some(Fence::Authority) => {
                    progress.has_yielded = true;
                    now
                }
                Some(Fence::Witnesses) => progress.fenced.unwrap_or(now + LEASE_END),
                None => continue,
            };
            let mut witnesses = row.standby.witnesses().into_iter().flatten();
            progress.is_time_agreed = witnesses.any(|hint| {
                let time = table.line((Role::Witness, hint)).and_then(|it| it.time);
                time.is_some_and(|time| agrees(time, replica.shard(group).log.now()))
            });
            has_news |= progress.fenced.replace(fenced).is_none();
        }
        has_news
    }

    /// Commits those of `steps` that change anything, each in its group's log. Returns whether all are.
    async fn commit(&self, steps: Vec<(GroupId, LeaseStep)>) -> bool {
        let (authority, replica, steps) = (self.authority, &self.authority.replica, &steps);
        let commit = |number: usize| async move {
            let own = steps.iter().filter(|it| replica.config.log_of(it.0) == number);
            let shard = &replica.shards[number];
            let own = log::effective(&shard.view(), own.map(|it| it.1.clone()).collect());
            log::commit(shard, own).await.is_ok()
        };
        let are_done = join_all((0..replica.shards.len()).map(commit)).await;
        authority.mark_stale(&mut authority.lines.table.write(), steps.iter().map(|it| it.0));
        are_done.into_iter().all(|it| it)
    }
}
