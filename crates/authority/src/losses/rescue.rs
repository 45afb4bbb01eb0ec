//! Has groups go on from their standby's copies, once their old server can sign nothing more.
//!
//! The loss is signed only then, and shown to nobody before it has begun. Only the call that waits for a
//! rescue commits it, so one that has failed, or whose call has died, never takes effect.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use futures::{StreamExt, stream};
use guildhall_flow::{LEASE_END, WAIT_LIMIT};
use guildhall_machine::LeaseStep;
use guildhall_protocol::{GroupId, Problem, PublicKey, Time};
use guildhall_tenure::lease::{Attempt, Fence, LeaseId, StandbyInput};
use tokio::time::{Instant, sleep};

use super::grounds::Basis;
use super::{GROUPS_AT_ONCE, Risk, Run};
use crate::leases::{authority_of, log};
use crate::stored_loss::Rescue;
use crate::{Authority, Reopening};

/// Between two looks at the words that have come.
const LOOK_PERIOD: Duration = Duration::from_millis(20);

/// The old server may be stopped meanwhile, so a rescue is cancelled once its call has had time for the
/// words, a lease and the homes' keys, and for committing all its groups at a slow pace.
const LIMIT_S: Time = 30;
const GROUPS_PER_S_MIN: Time = 50;

/// How far one group's rescue has got.
#[derive(Default)]
struct Progress {
    /// `None` while the standby's row has no say.
    attempt: Option<(LeaseId, Attempt)>,
    /// From when the old server is sure to sign nothing.
    fenced: Option<Instant>,
    /// A witness whose word it takes, if the old server needs a lease.
    witness: Option<PublicKey>,
}

type Rescues = BTreeMap<GroupId, Progress>;

impl Authority {
    /// Rescues each group of `server` whose owner has signed that ahead, and says what became of all that
    /// this is the standby of. Safe to repeat.
    pub async fn rescue_all(
        self: &Arc<Self>,
        server: PublicKey,
        risk: Risk,
    ) -> Result<Vec<(GroupId, Reopening)>, Problem> {
        let (mut groups, own) = (Vec::new(), self.replica.config.key.public());
        for shard in &self.replica.shards {
            let view = shard.confirmed_view().await.or(Err(Problem::Unavailable))?;
            let chains = view.directory.at(server).map(|it| &it.chain);
            groups.extend(
                chains.filter(|it| it.provisions().standby == Some(own)).map(|it| it.group()),
            );
        }
        Ok(Run::new(self, risk).rescue(&groups, Basis::Ahead).await)
    }
}

impl Run<'_> {
    /// Leaves out any of `groups` that is not stopped here.
    pub(super) async fn rescue(
        &self,
        groups: &[GroupId],
        basis: Basis,
    ) -> Vec<(GroupId, Reopening)> {
        let (mut outcomes, mut rescues) = (Vec::new(), Rescues::new());
        for &group in groups {
            match self.grounds(group, basis) {
                Some(Ok(_)) => drop(rescues.insert(group, Progress::default())),
                Some(Err(refusal)) => outcomes.push((group, refusal)),
                None => {}
            }
        }
        let groups = Vec::from_iter(rescues.keys().copied());
        join(self.fence(&mut rescues), self.hear_news(&groups)).await;
        let keys_by = Instant::now() + WAIT_LIMIT;
        let finish = |group| self.finish(group, &rescues, (basis, keys_by));
        let finished = stream::iter(groups).map(finish).buffer_unordered(4 * GROUPS_AT_ONCE);
        outcomes.extend(finished.filter_map(std::future::ready).collect::<Vec<_>>().await);
        // What has begun has no attempt any more.
        let cancel = |(&group, progress): (_, &Progress)| {
            let (id, attempt) = progress.attempt?;
            Some((group, LeaseStep::Standby(group, id, StandbyInput::Cancel(attempt))))
        };
        if !self.commit(rescues.iter().filter_map(cancel).collect()).await {
            let failed =
                outcomes.iter_mut().filter(|it| matches!(it.1, Reopening::Unfenced { .. }));
            failed.for_each(|(_, outcome)| *outcome = Reopening::Unsaved);
        }
        outcomes
    }

    /// The group may have been handed on, or have another owner, without this server's hearing of it.
    async fn hear_news(&self, groups: &[GroupId]) {
        let replica = &self.authority.replica;
        let ask = |group: GroupId| async move {
            let copy = replica.shard(group).view().stopped(group).cloned();
            if let Some((copy, known)) = copy.zip(replica.known(group)) {
                self.others.ask(&copy, &known).await;
            }
        };
        let answers = stream::iter(groups.to_vec()).map(ask).buffer_unordered(GROUPS_AT_ONCE);
        answers.take_until(sleep(LEASE_END)).count().await;
    }

    /// Returns once each old server is sure to sign nothing, or no more words have come for a while.
    async fn fence(&self, rescues: &mut Rescues) {
        let began = Instant::now();
        let mut give_up = began + WAIT_LIMIT;
        loop {
            if Instant::now() < give_up && rescues.values().any(|it| it.attempt.is_none()) {
                self.begin(rescues).await;
            }
            let now = Instant::now();
            if self.note_words(rescues) {
                give_up = now + WAIT_LIMIT;
            }
            let end = |it: &Progress| match (it.fenced, self.risk, it.witness) {
                (Some(fenced), ..) => fenced,
                // The lease that this server has given runs out at least.
                (None, Risk::Fork, Some(_)) => give_up.max(began + LEASE_END),
                (None, ..) => give_up,
            };
            if rescues.values().all(|it| end(it) <= now) {
                return;
            }
            sleep(LOOK_PERIOD + 3 * now.elapsed()).await;
        }
    }

    /// Stores an attempt for each group that has none. It goes on with one that another call has begun.
    async fn begin(&self, rescues: &mut Rescues) {
        let replica = &self.authority.replica;
        let views = join_all(replica.shards.iter().map(log::current)).await;
        let limit_s = LIMIT_S + rescues.len() as Time / GROUPS_PER_S_MIN;
        let begin = |&group: &GroupId| {
            let view = views[replica.config.log_of(group)].as_ref().ok()?;
            let row = view.leases.standbys.get(&group)?;
            let attempt = replica.host.random.below(u64::MAX);
            Some((group, LeaseStep::Rescue { group, id: row.id, attempt, limit_s }))
        };
        let unbegun = rescues.iter().filter(|(_, it)| it.attempt.is_none());
        let steps = Vec::from_iter(unbegun.filter_map(|(group, _)| begin(group)));
        let groups = Vec::from_iter(steps.iter().map(|it| it.0));
        if self.commit(steps).await {
            for (group, progress) in
                rescues.iter_mut().filter(|it| groups.binary_search(it.0).is_ok())
            {
                let view = replica.shard(*group).view();
                let Some(row) = view.leases.standbys.get(group) else { continue };
                progress.attempt = row.standby.attempt().map(|it| (row.id, it));
                progress.witness = row.standby.witnesses().and_then(|it| Some(it.last()?.server));
            }
        }
    }

    /// Returns whether any is new.
    fn note_words(&self, rescues: &mut Rescues) -> bool {
        let (replica, mut has_news) = (&self.authority.replica, false);
        let views = Vec::from_iter(replica.shards.iter().map(|it| it.view()));
        let table = self.authority.lines.table.read();
        let now = Instant::now();
        for (&group, progress) in
            rescues.iter_mut().filter(|(_, it)| it.fenced.is_none_or(|at| at > now))
        {
            let view = &views[replica.config.log_of(group)];
            let row = view.leases.standbys.get(&group);
            let row =
                row.filter(|row| row.standby.attempt().map(|it| (row.id, it)) == progress.attempt);
            let Some(row) = row else { continue };
            let fenced = match row
                .standby
                .fence(table.heard(&replica.host, (row.id, authority_of(view, group))))
            {
                Some(Fence::Authority) => now,
                Some(Fence::Witnesses) => progress.fenced.unwrap_or(now + LEASE_END),
                None => continue,
            };
            has_news |= progress.fenced.replace(fenced).is_none();
        }
        has_news
    }

    async fn finish(
        &self,
        group: GroupId,
        rescues: &Rescues,
        (basis, keys_by): (Basis, Instant),
    ) -> Option<(GroupId, Reopening)> {
        let Progress { attempt, fenced, witness } = rescues[&group];
        let outcome = match self.grounds(group, basis)? {
            Err(refusal) => refusal,
            Ok(_) if fenced.is_none() && self.risk == Risk::None => Reopening::Unfenced { witness },
            Ok(grounds) => {
                let rescue = Rescue { attempt: attempt.map(|it| it.1), keys_by };
                self.authority.declare_loss(&grounds.copy, grounds.known, Some(rescue)).await
            }
        };
        Some((group, outcome))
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
