//! Brings certificates into a group. Whatever shows one that is news has it committed first, so a
//! device's next request also makes good what a loss has undone.

use std::sync::Arc;

use guildhall_machine::history::Stream;
use guildhall_machine::{Command, Outcome, TenureId};
use guildhall_protocol::{Ask, ByUser, Certificate, Frame, Operation, PublicKey, Refusal};
use guildhall_replica::{Answer, COMMAND_BYTES, Floor, Load, bad_request};

use crate::{Authority, Cut, LocalTenure};

impl Cut {
    /// Whether `ask` may be answered under its key, and by way of `relay`.
    pub fn check_asker(&self, ask: &Ask, relay: Option<PublicKey>) -> Result<(), Refusal> {
        self.group.check_key(&ask.user, ask.keys())?;
        // A client takes this answer as the word that its key is the user's here.
        let lacks_room =
            |wide: &Arc<Stream>| wide.state().lacks_room_for_key(&ask.user, ask.keys());
        if ask.operation == Operation::Heads && self.group.group_wide().is_some_and(lacks_room) {
            return Err(Refusal::TooLarge);
        }
        self.check_relay(ask.user, relay)
    }
}

impl LocalTenure {
    /// Commits `certificate`, whose signatures hold, if it is news to `cut`.
    pub(crate) async fn heed(
        &self,
        cut: &Cut,
        (user, certificate): (PublicKey, Option<&Certificate>),
    ) -> Answer<()> {
        match certificate.filter(|it| cut.group.takes_certificate(user, it)) {
            // Boxed, because few requests get this far.
            Some(news) => Box::pin(self.certify(user, news)).await,
            None => Ok(()),
        }
    }

    async fn certify(&self, user: PublicKey, certificate: &Certificate) -> Answer<()> {
        let (space, salt) = (&self.replica().space, self.shard().state.salt());
        let command = Command::Certify {
            tenure: self.id,
            user,
            certificate: certificate.clone().into(),
            salt,
        };
        loop {
            let cut = self.writable().await?;
            if !cut.group.takes_certificate(user, certificate) {
                return Ok(());
            }
            let (caused, number) = (cut.group.caused_by(user, certificate), certificate.number);
            let _allowed =
                self.replica().book_caused((&cut.group, cut.time), caused, Some(number))?;
            // Like a removal, it shuts someone out, so a member's goes on when the disk is full.
            let booking = space.book(Floor::Additions, COMMAND_BYTES).await;
            if booking.is_err() || cut.group.member(&user).is_some() {
                space.admit_member(&cut.group, user, COMMAND_BYTES)?;
            }
            drop(cut);
            let _turn = self.replica().memory.book_authored(caused.charge.1).await?;
            if let Outcome::Done = self.shard().propose(&command).await? {
                return Ok(());
            }
        }
    }
}

impl Authority {
    /// Takes a certificate from anyone. The answer does not say whether the group knows `user`.
    pub async fn certify(
        self: &Arc<Self>,
        id: TenureId,
        user: PublicKey,
        certificate: &Certificate,
    ) -> Answer<Frame> {
        let (replica, local) = (&self.replica, self.tenure(id));
        let _ticket = replica.admission.admit(vec![Load::Errands])?;
        if !replica.signatures.all_hold(id.group, certificate.claims(user).into()).await {
            return Err(bad_request("the certificate is not signed by its user's keys"));
        }
        local.heed(&*local.current().await?, (user, Some(certificate))).await?;
        Ok(Frame::Done)
    }
}
