//! Brings certificates into a group. Whatever shows one that is news has it committed first, so a
//! device's next request also makes good what a loss has undone. So does any request of a user whose
//! later key the server has from elsewhere, which is how a user with no home gets it to a group that no list names.

use guildhall_machine::{AdminStep, Command, Group, HomeStep, Outcome, Place, Ruling, ServerOrder};
use guildhall_protocol::{
    Addressed, Ask, ByUser, Certificate, Content, Problem, PublicKey, Refusal,
};
use guildhall_replica::{Answer, COMMAND_BYTES, Floor};
use tokio::time::timeout;

use crate::key_lists::SPREAD_LIMIT;
use crate::{Authority, Cut, LocalTenure};

impl Cut {
    /// Whether `ask` may be answered under its key, and by way of `relay`.
    pub fn check_asker(&self, ask: &Ask, relay: Option<PublicKey>) -> Result<(), Refusal> {
        self.group.check_key(&ask.user, ask.keys())?;
        self.check_relay(ask.user, relay)
    }
}

impl Authority {
    /// Keeps `certificate` for all of the server's groups, if it is news and there is room, and says if so.
    pub(crate) async fn note_certificate(
        &self,
        user: PublicKey,
        certificate: &Certificate,
    ) -> Answer<bool> {
        let (replica, first) = (&self.replica, self.replica.shards[0].view());
        let news = first.unnoted_replacement(user, certificate.keys(user));
        let Some(subject) = news.filter(|_| replica.memory.has_room_for_replacement()) else {
            return Ok(false);
        };
        let payer = (guildhall_protocol::GroupId::ZERO, user);
        let Ok(_booking) = replica.space.book_remedy(payer, COMMAND_BYTES).await else {
            return Ok(false);
        };
        let place = Place { after: first.orders.count, id: None };
        let ruling = Ruling { note: certificate.to_hex(), ..Ruling::default() };
        let order = ServerOrder::Admin(AdminStep::Rule(vec![subject], Some(ruling)));
        replica.shards[0].propose(&Command::Placed { place, order }).await?;
        Ok(true)
    }
}

impl LocalTenure {
    /// Commits `certificate`, whose signatures hold, if it is news to `cut`. Its key has named `home`.
    pub(crate) async fn heed(
        &self,
        cut: &Cut,
        (user, certificate): (PublicKey, Option<&Certificate>),
        home: Option<PublicKey>,
    ) -> Answer<()> {
        let known =
            self.replica().shards[0].view().later_certificate(user, || cut.group.keys_of(&user));
        let known = known.filter(|it| certificate.is_none_or(|shown| shown.number < it.number));
        // Boxed, because few requests get this far.
        match (known.map(Box::new), certificate) {
            (Some(known), _) => Box::pin(self.certify_unshown(user, &known)).await,
            (_, Some(news)) if cut.group.takes_certificate(user, news) => {
                Box::pin(self.certify(user, news, home)).await
            }
            (_, Some(old)) if old.number > 0 => {
                Box::pin(self.note_replacement(cut, user, old)).await
            }
            _ => Ok(()),
        }
    }

    /// Commits a certificate that the server has from elsewhere.
    async fn certify_unshown(&self, user: PublicKey, certificate: &Certificate) -> Answer<()> {
        let vault = self.replica().shards[0].view().vaults.rows().get(&user).cloned();
        let vault = vault.filter(|it| it.certificate.recovery == certificate.recovery);
        let home = vault.and_then(|it| it.residence.as_ref()?.server());
        self.certify(user, certificate, home).await
    }

    /// Refuses an entry by which a key that this server knows to be replaced would enter the group.
    /// That is no verdict, since another replica or a later server may not know.
    pub(crate) fn check_entrance(&self, cut: &Cut, addressed: &Addressed) -> Result<(), Problem> {
        let Addressed { stream, entry } = addressed;
        let enters = matches!(entry.content, Content::Create { .. } | Content::Join { .. });
        if !enters || *stream != self.id.group.stream() {
            return Ok(());
        }
        let (user, shown) = (entry.author, entry.keys());
        self.replica().shards[0].view().check_entering_key(user, shown).or_else(|problem| {
            // The group has its own answer for a member, and for a key that it knows to be replaced.
            let knows =
                cut.group.member(&user).is_some() || cut.group.check_key(&user, shown).is_err();
            knows.then_some(()).ok_or(problem)
        })
    }

    /// Has the server keep `certificate` for its other groups, if `cut` shows it and there is room.
    pub(crate) async fn note_replacement(
        &self,
        cut: &Cut,
        user: PublicKey,
        certificate: &Certificate,
    ) -> Answer<()> {
        if cut.group.keys_of(&user) == certificate.keys(user)
            && self.authority.note_certificate(user, certificate).await?
        {
            _ = timeout(SPREAD_LIMIT, Box::pin(self.authority.leave_keys())).await;
        }
        Ok(())
    }

    pub(crate) async fn certify(
        &self,
        user: PublicKey,
        certificate: &Certificate,
        home: Option<PublicKey>,
    ) -> Answer<()> {
        let (space, salt) = (&self.replica().space, self.shard().state.salt());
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
                space.admit_member(&cut.group, user, COMMAND_BYTES + caused.charge.1 as usize)?;
            }
            let home = kept_home(&cut.group, user, home).filter(|_| certificate.number > 0);
            let step =
                HomeStep::Certify { user, certificate: certificate.clone().into(), home, salt };
            let command = Command::Homes { tenure: self.id, step };
            drop(cut);
            let _turn = self.replica().memory.book_authored(caused.charge.1).await?;
            if let Outcome::Done = self.shard().propose(&command).await? {
                let (authority, cut) = (&self.authority, self.recent().await?);
                let leave = async {
                    if number > 0 {
                        let left = authority.leave_for_rescue(self.id.group, user, certificate);
                        _ = timeout(SPREAD_LIMIT, Box::pin(left)).await;
                    }
                };
                return futures::join!(self.note_replacement(&cut, user, certificate), leave).0;
            }
        }
    }
}

/// The home that `user` keeps under a new key, which has `named` one or none. A bound id's stays in any
/// case: no thief of a device can have changed it, and the group would no longer follow it.
pub(crate) fn kept_home(
    group: &Group,
    user: PublicKey,
    named: Option<PublicKey>,
) -> Option<PublicKey> {
    let own = || group.member(&user)?.profile.home;
    if user.is_bound() { own() } else { named }
}
