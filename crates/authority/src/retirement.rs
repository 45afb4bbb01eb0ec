//! Whether this server can be switched off for good, and who would lose a group if it were.
//!
//! It keeps no roster of a group that has left, so it asks each group's present authority.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::try_join_all;
use futures::{StreamExt, stream};
use guildhall_machine::Known;
use guildhall_protocol::{Frame, GroupId, Hint, Problem, PublicKey};
use guildhall_replica::Shard;
use guildhall_replica::peer::{Dependents, Heard, PeerFrame, PeerRequest};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::Authority;
use crate::peers::Peer;

const GROUPS_AT_ONCE: usize = 16;

/// What still depends on a server. It is safe to switch off once this is the default.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Retirement {
    /// The groups that it governs, or has a copy of.
    pub held: Vec<GroupId>,
    /// Those elsewhere, some of whose members know no way there but through it.
    pub needed: Vec<(GroupId, Dependents)>,
    /// Those that it could not ask, each with the last authority that it knows.
    pub unanswered: Vec<(GroupId, PublicKey)>,
    /// It may have forgotten a group, whose authority can be away for any time.
    pub was_restored: bool,
    /// The servers whose next start would wait for it, each with the seconds since its last run came.
    #[serde(default)]
    pub witness_of: Vec<(PublicKey, u64)>,
}

impl Authority {
    /// Asks about every group that this server has governed, or that its users may be in.
    pub async fn retirement(self: &Arc<Self>) -> Result<Retirement, Problem> {
        let views = try_join_all(self.replica.shards.iter().map(Shard::confirmed_view)).await;
        let (views, own) = (views.or(Err(Problem::Unavailable))?, self.replica.config.key.public());
        let here = || views.iter().flat_map(|view| view.groups.values());
        let all = BTreeSet::from_iter(here().map(|group| group.id().group));
        // A founding that was never finished has left a group with no member.
        let held = here().filter(|group| group.group_wide().is_some() || group.tenure.is_copy());
        let held = BTreeSet::from_iter(held.map(|group| group.id().group));
        let may_need = |known: &&Arc<Known>| {
            let was_here = known.chain.tenures().iter().any(|tenure| tenure.server == own);
            let is_deleted = views.iter().any(|it| it.check_undeleted(known.tenure()).is_err());
            (was_here || !views[0].accounts.is_empty())
                && !is_deleted
                && !all.contains(&known.chain.group())
        };
        let known = views.iter().flat_map(|view| view.directory.values()).filter(may_need);
        let groups = Vec::from_iter(known.map(|known| known.chain.group()));
        let silent = &Mutex::default();
        let answers = stream::iter(groups)
            .map(|group| async move { (group, self.dependents_of(group, silent).await) })
            .buffered(GROUPS_AT_ONCE);
        let mut retirement = Retirement { held: held.into_iter().collect(), ..<_>::default() };
        retirement.was_restored = views[0].was_restored();
        let naming = self.naming_servers().await.into_iter();
        retirement.witness_of = naming.map(|(server, age)| (server, age.as_secs())).collect();
        for (group, answer) in answers.collect::<Vec<_>>().await {
            match answer {
                Ok(dependents) if dependents == Dependents::default() => {}
                Ok(dependents) => retirement.needed.push((group, dependents)),
                Err(authority) => retirement.unanswered.push((group, authority)),
            }
        }
        Ok(retirement)
    }

    /// Follows redirects. A server that has been `silent` is not asked again. Fails with the
    /// authority that gave no answer.
    async fn dependents_of(
        self: &Arc<Self>,
        group: GroupId,
        silent: &Mutex<BTreeSet<Hint>>,
    ) -> Result<Dependents, PublicKey> {
        let (replica, mut asked) = (&self.replica, None);
        loop {
            let Some(known) = replica.known(group) else { return Ok(Dependents::default()) };
            let (tenure, authority) = (known.tenure(), known.chain.current().server);
            let hint = known.hint().filter(|hint| !silent.lock().contains(hint));
            let hint = hint.filter(|_| asked.replace(tenure) < Some(tenure)).ok_or(authority)?;
            match self
                .call_peer(&Peer::new(replica, hint), PeerRequest::Dependents { tenure })
                .await
            {
                Some(Heard::Peer(PeerFrame::Dependents(dependents))) => return Ok(dependents),
                Some(Heard::Client(Frame::Chain(part))) => replica.learn(group, &part),
                // Only a deleted group answers so.
                Some(Heard::Client(Frame::Problem(Problem::Blocked(_)))) => {
                    return Ok(Dependents::default());
                }
                Some(_) => {}
                None => drop(silent.lock().insert(hint.clone())),
            }
        }
    }
}
