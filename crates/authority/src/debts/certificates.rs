//! A home submits its users' certificates to each tenure of the groups that they have named. So one
//! arrives although its group was down, and comes back after a loss, with none of their devices online.

use guildhall_flow::CALL_LIMIT;
use guildhall_host::Lane;
use guildhall_machine::{Directory, Vaults, diff};
use guildhall_protocol::{Frame, Hint, Problem, PublicKey, Request};
use guildhall_replica::Replica;

use super::queues::{Payment, Queues};
use super::{Debt, Kind, owed};
use crate::LocalTenure;
use crate::peers::Peer;

/// What has been looked through. A new leader starts with nothing, and so owes everything again.
#[derive(Default)]
pub struct Submitted(Directory, Vaults);

impl Submitted {
    /// Owes what is new in the vaults, and all of them to each group of which there is news.
    pub fn sweep(&mut self, replica: &Replica, directory: &Directory, queues: &mut Queues<Debt>) {
        let vaults = replica.shards[0].view().vaults.clone();
        let all_of = |group| vaults.users_owing(group).map(move |user| (group, user));
        let moved = diff(&self.0, directory).flat_map(|(group, ..)| all_of(*group));
        let unlisted = diff(self.1.owed_to_all(), vaults.owed_to_all()).filter(|it| it.2.is_some());
        let unlisted = unlisted.flat_map(|(user, ..)| directory.keys().map(|it| (*it, *user)));
        let listed = diff(self.1.owed(), vaults.owed()).map(|it| *it.0);
        for (group, user) in listed.chain(unlisted).chain(moved) {
            if let Some(known) = directory.get(&group)
                && let Some(authority) = owed::authority_of(replica, known)
            {
                let debt = Debt { tenure: known.tenure(), kind: Kind::Certificate(user) };
                queues.owe(authority, debt);
            }
        }
        *self = Self(directory.clone(), vaults);
    }
}

pub async fn submit(
    local: &LocalTenure,
    user: PublicKey,
    authority: &Hint,
    link: &Peer,
) -> Option<Payment> {
    let (replica, id) = (local.replica(), local.id);
    let due = || {
        let vault = replica.shards[0].view().vaults.rows().get(&user)?.clone();
        owed::is_governed_at(replica, id, authority)
            .then(|| (vault.certificate.clone(), vault.residence))
    };
    let Some(sent) = due() else { return Some(Payment::Settled) };
    let answer = if authority.server == replica.config.key.public() {
        local.authority.certify(id, user, &sent.0, sent.1).await.ok()
    } else {
        let (group, tenure, (certificate, residence)) = (id.group, id.number, sent.clone());
        let request =
            Request::Certify { group, tenure, user, certificate: certificate.into(), residence };
        Some(link.request(&request, Lane::History, CALL_LIMIT).await?)
    };
    if let Some(Frame::Chain(part)) = &answer {
        replica.learn(id.group, part);
    }
    // Only a deleted group answers that it is blocked.
    let is_taken = matches!(answer, Some(Frame::Done | Frame::Problem(Problem::Blocked(_))));
    // A later one may have come during the call.
    let is_paid = due().is_none_or(|now| now == sent && is_taken);
    Some(if is_paid { Payment::Settled } else { Payment::Refused })
}
