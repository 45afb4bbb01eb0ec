//! Adds an owner's amendment to the chain.

use std::sync::Arc;

use guildhall_machine::{Command, TenureId};
use guildhall_protocol::{Amendment, Chain, Frame, Problem, Provision, Signed};
use guildhall_replica::{Answer, COMMAND_BYTES, Floor, Load, bad_request, check_supported};

use crate::Authority;

impl Authority {
    /// Takes a dismissal of the standby, after which the group goes on even if no other server has stored that.
    pub async fn dismiss_risking_fork(
        self: &Arc<Self>,
        amendment: Signed<Amendment>,
    ) -> Answer<Frame> {
        if amendment.value.change != Provision::Standby(None) {
            return Err(bad_request("the amendment is no dismissal"));
        }
        // Once it is in the chain anyone could send it.
        let before = self.chain_before(&amendment).await?;
        let answer = self.appoint(amendment, None).await?;
        if let Some(before) = before {
            let local = self.tenure(TenureId::current(&before));
            if local.glance().is_some_and(|it| it.group.tenure.chain.appointment().is_none()) {
                local.waive_lease().await?;
            }
        }
        Ok(answer)
    }

    /// Takes an amendment that names no standby, and answers with the chain.
    pub async fn amend(self: &Arc<Self>, amendment: Signed<Amendment>) -> Answer<Frame> {
        let (replica, group) = (&self.replica, amendment.value.group);
        check_supported(!matches!(amendment.value.change, Provision::Later(_)))?;
        if let Provision::Standby(_) = amendment.value.change {
            return self.appoint(amendment, None).await;
        }
        let _ticket = replica.admission.admit(vec![Load::Errands])?;
        if let Some(chain) = self.chain_before(&amendment).await? {
            let tenure = TenureId::current(&chain);
            let _booking = self.book_amendment(&chain, amendment.value.change).await?;
            replica.shard(group).propose(&Command::Amend { tenure, amendment }).await?;
        }
        let known = replica.known(group).ok_or(Problem::UnknownGroup)?;
        Ok(Frame::Chain(replica.chain_part(&known, 0)))
    }

    /// Like a removal, one that takes a right away goes on when the disk is full.
    pub(crate) async fn book_amendment(
        self: &Arc<Self>,
        chain: &Chain,
        change: Provision,
    ) -> Answer<Option<impl Sized + use<'_>>> {
        let space = &self.replica.space;
        if matches!(change, Provision::StandingOrder(true) | Provision::Standby(Some(_))) {
            return Ok(Some(space.book(Floor::Additions, COMMAND_BYTES).await?));
        }
        let cut = self.tenure(TenureId::current(chain)).recent().await?;
        space.admit_member(&cut.group, chain.owner(), COMMAND_BYTES)?;
        Ok(None)
    }

    /// The chain that is served here, if `amendment` follows it. Ends the request unless it is the owner's.
    pub(crate) async fn chain_before(
        self: &Arc<Self>,
        amendment: &Signed<Amendment>,
    ) -> Answer<Option<Arc<Chain>>> {
        let Amendment { group, previous, .. } = amendment.value;
        let tenure = self.replica.known(group).ok_or(Problem::UnknownGroup)?.tenure();
        let chain = self.tenure(tenure).current_without_lease().await?.group.tenure.chain.clone();
        if chain.last() != previous {
            return Ok(None);
        }
        let claim = amendment.claim(chain.provisions().owner_key);
        match self.replica.signatures.holds(group, claim).await {
            true => Ok(Some(chain)),
            false => Err(Problem::NotAllowed.into()),
        }
    }
}
