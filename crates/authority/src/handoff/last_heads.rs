//! A source signs the newest heads of each cut for its standby, and asks for them after a start.
//!
//! They show a rollback that is shorter than a tick. The copy itself cannot: the source has signed none
//! of it, so a standby could make one up, and stop the group.

use std::cmp::Reverse;

use futures::future::join_all;
use guildhall_host::Lane;
use guildhall_machine::Group;
use guildhall_protocol::{Head, Hint, PublicKey, Signed, Statement};
use guildhall_replica::peer::{PeerFrame, PeerRequest};
use guildhall_replica::{Answer, bad_request};

use super::import::receiving;
use crate::LocalTenure;
use crate::peers::Peer;
use crate::rollback::WITNESS_WAIT;

/// One that is lost is enough.
const HEADS_MAX: usize = 32;

/// For the `group` of a confirmed cut. `None` if no stream has grown since `before`.
pub fn sign_heads(before: Option<&Group>, group: &Group) -> Option<Signed<Statement>> {
    let mut streams = Vec::from_iter(group.streams.iter().map(|(id, stream)| {
        let size = before.and_then(|it| it.streams.get(id)).map(|it| it.size());
        (size != Some(stream.size()), stream)
    }));
    streams.sort_by_key(|(has_grown, stream)| Reverse((*has_grown, stream.head().time)));
    let Some((true, newest)) = streams.first() else { return None };
    let heads = streams.iter().take(HEADS_MAX).map(|(_, stream)| {
        let tip = stream.tip();
        Head { stream: tip.stream(), position: tip.size() - 1, id: tip.previous() }
    });
    Some(group.tenure.key.sign(Statement {
        group: group.id().group,
        tenure: group.id().number,
        time: newest.head().time,
        request: None,
        heads: heads.collect(),
        verdicts: Vec::new(),
        extensions: <_>::default(),
    }))
}

impl LocalTenure {
    /// The standby's end. Only the source checks the signature, since nobody else is shown it.
    pub(crate) fn keep_heads(
        &self,
        (caller, attempt): (PublicKey, u64),
        statement: Signed<Statement>,
    ) -> Answer<PeerFrame> {
        if statement.value.heads.len() > HEADS_MAX || !statement.value.verdicts.is_empty() {
            return Err(bad_request("more than a few heads"));
        }
        if receiving(&self.shard().view(), self.id, attempt, caller).is_none() {
            return Ok(PeerFrame::No);
        }
        let mut all = self.authority.last_heads.lock();
        // Not for each new copy, which would make naming many groups quadratic.
        if all.insert(self.id, (caller, statement)).is_none() && all.len().is_power_of_two() {
            all.retain(|id, _| self.replica().shard(id.group).view().groups.contains_key(id));
        }
        Ok(PeerFrame::Yes)
    }

    /// They name hidden circles, so anyone but their sender is told `No`.
    pub(crate) fn last_heads(&self, caller: PublicKey) -> PeerFrame {
        match self.authority.last_heads.lock().get(&self.id) {
            Some((source, statement)) if *source == caller => PeerFrame::Relayed(statement.clone()),
            _ => PeerFrame::No,
        }
    }

    /// What each replica of the standby was last sent, unchecked. `None` if no standby answers.
    pub(super) async fn ask_for_heads(&self, group: &Group) -> Option<Vec<Signed<Statement>>> {
        let standby = group.tenure.standby()?;
        self.authority.own_vouch(standby).await?;
        Some(self.heads_at_standby(standby).await)
    }

    /// The same, of a standby that has just answered.
    pub(super) async fn heads_at_standby(&self, standby: &Hint) -> Vec<Signed<Statement>> {
        let request = PeerRequest::LastHeads { tenure: self.id.next() };
        let ask = async |hint: Hint| {
            let peer = Peer::new(self.replica(), &hint);
            let answer = peer.ask(&request, Lane::Live, WITNESS_WAIT).await;
            let PeerFrame::Relayed(statement) = answer? else { return None };
            Some(statement)
        };
        let mut asked = Vec::new();
        for address in &standby.addresses {
            asked.push(ask(Hint { addresses: vec![address.clone()], ..standby.clone() }));
        }
        join_all(asked).await.into_iter().flatten().collect()
    }
}
