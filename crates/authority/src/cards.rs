//! Brings a home's contact into a group: with the entries that name the home, or from the home itself.

use guildhall_machine::{Caused, Command, HomeStep, Outcome, Write};
use guildhall_protocol::{Card, Contact, Problem, PublicKey, Signed};
use guildhall_replica::peer::PeerFrame;
use guildhall_replica::{Answer, COMMAND_BYTES, Floor, Load, bad_request};

use crate::{Cut, LocalTenure};

impl LocalTenure {
    /// What must be committed with `writes`. A contact that the group has is neither checked nor logged.
    pub(crate) fn contact_for(&self, cut: &Cut, writes: &[Write]) -> Answer<Option<Contact>> {
        let own = self.replica().config.key.public();
        let news = cut.group.homes_named(writes).find_map(|(_, home)| {
            let is_news = |it: &&Contact| it.hint().server == home && cut.group.homes.is_news(it);
            let own_card = (home == own).then(|| Contact::Card(self.replica().card()));
            own_card.as_ref().or(self.contact.as_deref()).filter(is_news).cloned()
        });
        if news.as_ref().is_some_and(|contact| !is_valid(contact)) {
            return Err(bad_request("the home's card or addresses are not valid"));
        }
        if cut.group.lacks_contact_for(writes, news.as_ref()) {
            return Err(bad_request(
                "an entry names a home whose addresses the group lacks: send it from a client \
                 that has that home and its addresses",
            ));
        }
        Ok(news)
    }

    /// Lets in the rows that `writes` may have committed: with `news`, or because a home's last member
    /// goes just before another names it.
    pub(crate) fn book_contacts(
        &self,
        cut: &Cut,
        writes: &[Write],
        news: Option<&Contact>,
    ) -> Result<Vec<impl Sized + use<'_>>, Problem> {
        let may_commit =
            news.is_some() || writes.iter().any(|it| it.addressed.entry.admits().is_none());
        let book = |(user, _)| {
            let caused = Caused::contact(self.id.group, user);
            self.replica().book_caused((&cut.group, cut.time), caused, None)
        };
        cut.group.homes_named(writes).filter(|_| may_commit).map(book).collect()
    }

    /// Takes `card` from its own server. `Yes` once the group has it, or has no member there.
    pub(crate) async fn take_card(
        &self,
        caller: PublicKey,
        card: Signed<Card>,
    ) -> Answer<PeerFrame> {
        let replica = self.replica();
        let _ticket = replica.admission.admit(vec![Load::Errands])?;
        if card.value.hint.server != caller {
            return Err(bad_request("the card is not the caller's own"));
        }
        let (cut, contact) = (self.current_without_lease().await?, Contact::Card(card.clone()));
        if !cut.group.homes.wants(&contact) {
            return Ok(PeerFrame::Yes);
        }
        if !is_valid(&contact) {
            return Err(bad_request("the card is not valid"));
        }
        let caused = Caused::card(self.id.group, caller);
        let _allowed = replica.book_caused((&cut.group, cut.time), caused, None)?;
        let _memory = replica.memory.book_card(&cut.group).await?;
        let _booking = replica.space.book(Floor::Additions, COMMAND_BYTES).await?;
        drop(cut);
        let step = HomeStep::Commit { card, salt: self.shard().state.salt() };
        match self.shard().propose(&Command::Homes { tenure: self.id, step }).await? {
            Outcome::Done => Ok(PeerFrame::Yes),
            _ => Err(Problem::Unavailable.into()),
        }
    }
}

fn is_valid(contact: &Contact) -> bool {
    contact.within_limits() && contact.claim().is_none_or(|claim| claim.holds())
}
