//! The user's vaults. A device that has not heard of a change of home goes on listing its groups at
//! the former one, so each vault names the others, and only all of them together are the list.

use futures::future::join_all;
use guildhall_protocol::limits::{NOTE_BYTES_MAX, VAULT_HOMES_MAX, VAULT_NOTES_MAX};
use guildhall_protocol::verify::Lie;
use guildhall_protocol::{
    Deposit, Frame, Gap, GroupId, Hint, KeyError, Keyring, Note, Phrase, Problem, PublicKey,
    Recall, Relisting, Request, Residence, Vault, encode,
};

use crate::{Client, Error, Group};

/// Noted among the homes when a key is chosen while a roster is unread. That group takes the key
/// later, and then no longer names a home that nobody else may know of.
pub(super) const UNREAD_ROSTER: Hint =
    Hint { server: PublicKey([0xff; 32]), addresses: Vec::new() };

/// A vault, with what the phrase makes of it.
pub(super) struct Held {
    pub vault: Vault,
    pub keyring: Keyring,
    pub notes: Vec<Note>,
}

pub(super) struct Home {
    pub hint: Hint,
    pub held: Result<Held, Error>,
}

/// What each of the user's homes keeps, the client's own first.
#[derive(Default)]
pub(super) struct Survey {
    pub homes: Vec<Home>,
    /// Whether the vaults name more homes than are asked.
    pub has_more: bool,
    /// Whether they or the client name [`UNREAD_ROSTER`], which is not among `homes`.
    pub has_unread_roster: bool,
}

impl Survey {
    pub fn held(&self) -> impl Iterator<Item = (&Hint, &Held)> {
        self.homes.iter().filter_map(|home| Some((&home.hint, home.held.as_ref().ok()?)))
    }

    pub fn notes(&self) -> Vec<Note> {
        self.held().flat_map(|(_, held)| held.notes.clone()).collect()
    }

    pub fn latest(&self) -> Option<&Keyring> {
        self.held().map(|(_, held)| &held.keyring).max_by_key(|it| it.keys().number)
    }

    /// Whether `hint` may lead to a vault that has not been read.
    fn lacks(&self, hint: &Hint) -> bool {
        let mut asked = self.homes.iter().filter(|it| it.hint.server == hint.server);
        asked.all(|it| it.held.is_err() && it.hint != *hint)
    }
}

impl Client {
    pub(super) fn former_homes(&self) -> impl Iterator<Item = &Hint> {
        let own = self.profile().home;
        self.options().former_homes.iter().filter(move |it| Some(it.server) != own)
    }

    /// Reads every vault. If it `closes` them, each first gets the client's certificate, after which
    /// no earlier key adds to it.
    pub(super) async fn survey(&self, phrase: &Phrase, closes: bool) -> Survey {
        let ask = async |hint: Hint| {
            let mut held = self.recall(phrase, &hint).await;
            if closes && held.is_ok() {
                held = match self.close_vault(&hint).await {
                    Ok(()) => self.recall(phrase, &hint).await,
                    Err(error) => Err(error),
                };
            }
            Home { hint, held }
        };
        let mut survey = Survey::default();
        loop {
            let noted = survey.notes().into_iter().filter_map(|note| match note {
                Note::Home(hint) => {
                    Some(hint).filter(|it| it.within_limits() || it.addresses.is_empty())
                }
                _ => None,
            });
            let own = self.options().home.iter().chain(self.former_homes()).cloned();
            let (mut next, room) = (Vec::new(), VAULT_HOMES_MAX - survey.homes.len());
            for hint in own.chain(noted) {
                if hint == UNREAD_ROSTER {
                    survey.has_unread_roster = true;
                } else if survey.lacks(&hint) && !next.contains(&hint) {
                    next.push(hint);
                }
            }
            if next.is_empty() || room == 0 {
                // One home may have been named at several addresses.
                let mut homes = Vec::<Home>::new();
                for home in survey.homes {
                    match homes.iter_mut().find(|it| it.hint.server == home.hint.server) {
                        Some(same)
                            if same.held.is_err()
                                && (home.held.is_ok() || same.hint.addresses.is_empty()) =>
                        {
                            *same = home
                        }
                        Some(_) => {}
                        None => homes.push(home),
                    }
                }
                return Survey { homes, has_more: !next.is_empty(), ..survey };
            }
            survey.homes.extend(join_all(next.into_iter().take(room).map(&ask)).await);
        }
    }

    /// Has `home` take the client's certificate, and the homes that only a roster has named.
    pub(super) async fn close_vault(&self, home: &Hint) -> Result<(), Error> {
        let unread = self.former_homes().filter(|it| it.addresses.is_empty());
        match self.deposit_at(home, unread.cloned().map(Note::Home).collect(), Vec::new()).await {
            // With no room, or for a blocked user, it takes the certificate all the same.
            Err(Error::Full { .. } | Error::Blocked { .. }) => Ok(()),
            answer => answer,
        }
    }

    async fn recall(&self, phrase: &Phrase, hint: &Hint) -> Result<Held, Error> {
        // A roster gives no address.
        hint.addresses.first().ok_or(KeyError::PartialList)?;
        let (key, home) = (phrase.recovery(), hint.server);
        let request = Request::Recall(key.sign(Recall { home, recovery: key.public() }));
        match self.call(&self.link(hint), &request).await {
            Ok(Frame::Vault(vault)) => {
                let keyring = Keyring::restore(phrase, Some(&vault))?;
                Ok(Held { notes: keyring.open(&vault), keyring, vault: *vault })
            }
            Ok(_) => Err(Error::Lied { server: home, lie: Lie::Shape }),
            Err(Error::NotRegistered { .. }) => Err(KeyError::NoAccount.into()),
            Err(error) => Err(error),
        }
    }

    /// The home is to submit the certificate to the groups that are `named`.
    pub(super) async fn deposit_at_home(
        &self,
        handle: Option<&str>,
        groups: &[Group],
        named: Vec<GroupId>,
    ) -> Result<(), Error> {
        let Some(home) = &self.options().home else { return Ok(()) };
        let handle = handle.map(|it| Note::Handle(it.into()));
        let homes = self.former_homes().cloned().map(Note::Home);
        let notes = handle.into_iter().chain(homes).chain(groups.iter().map(Group::note));
        self.deposit_at(home, notes.collect(), named).await
    }

    pub(super) async fn deposit_at(
        &self,
        home: &Hint,
        notes: Vec<Note>,
        named: Vec<GroupId>,
    ) -> Result<(), Error> {
        let gap = self.options().may_lack_groups.then_some(Gap::Unlisted);
        let gap = gap.or((!self.options().is_first_home).then_some(Gap::Unknown));
        let Some((vault, fits)) = self.vault_of(notes, named, gap) else { return Ok(()) };
        let deposit = self.key().sign(Deposit { home: home.server, vault });
        self.change_vault(home, &Request::Deposit(deposit)).await?;
        fits.then_some(()).ok_or(KeyError::PartialList.into())
    }

    /// Has `home` keep `notes` and `named` in place of all that is in `old`.
    pub(super) async fn relist(
        &self,
        phrase: &Phrase,
        (home, old): (&Hint, &Vault),
        (notes, named): (Vec<Note>, Vec<GroupId>),
        gap: Option<Gap>,
    ) -> Result<(), Error> {
        let Some((vault, fits)) = self.vault_of(notes, named, gap) else { return Ok(()) };
        let relisting = Relisting { home: home.server, over: old.list_digest(), vault };
        self.change_vault(home, &Request::Relist(phrase.recovery().sign(relisting))).await?;
        fits.then_some(()).ok_or(KeyError::PartialList.into())
    }

    /// With as much as fits, and whether that is all.
    fn vault_of(
        &self,
        notes: Vec<Note>,
        mut groups: Vec<GroupId>,
        gap: Option<Gap>,
    ) -> Option<(Box<Vault>, bool)> {
        let mut vault = self.keyring().vault(notes.into_iter().map(shortened))?;
        let fits = vault.notes.len() <= VAULT_NOTES_MAX;
        vault.notes.truncate(VAULT_NOTES_MAX);
        groups.truncate(VAULT_NOTES_MAX);
        let (user, home) =
            (self.user(), self.profile().home.filter(|_| vault.certificate.number > 0));
        let residence = home.map(|home| self.key().sign(Residence { user, home }).signature);
        let gap = gap.or((!fits).then_some(Gap::Unlisted));
        Some((Vault { groups, gap, residence, ..vault }.into(), fits))
    }

    async fn change_vault(&self, home: &Hint, request: &Request) -> Result<(), Error> {
        match self.call(&self.link(home), request).await {
            Err(Error::Declined { problem: Problem::NotAllowed, .. }) => Err(KeyError::Outdated)?,
            answer => answer.map(drop),
        }
    }
}

fn fits_a_note(hint: &Hint) -> bool {
    encode(hint).len() <= NOTE_BYTES_MAX / 2
}

fn shortened(mut note: Note) -> Note {
    while let Note::Home(hint) = &mut note
        && hint.addresses.len() > 1
        && !fits_a_note(hint)
    {
        hint.addresses.pop();
    }
    note
}

impl Group {
    /// The home finds a group that has it in its roster. Its authority is named for any other.
    pub(super) fn note(&self) -> Note {
        let hint = self.card().map(|card| card.hint).filter(fits_a_note);
        Note::Group { id: self.id(), hints: Vec::from_iter(hint) }
    }
}
