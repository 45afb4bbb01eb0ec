//! The user's vault, which has the head of their key log and the list of their groups. A former home
//! keeps the way to the next. One that could not be told is noted in the next one's vault instead, and
//! that home goes on calling it.

use futures::future::join_all;
use guildhall_protocol::limits::{NOTE_BYTES_MAX, VAULT_HOMES_MAX, VAULT_NOTES_MAX};
use guildhall_protocol::verify::Lie;
use guildhall_protocol::{
    Deposit, Frame, Gap, Hint, KeyError, Keyring, Note, Phrase, Problem, PublicKey, Recall,
    Relisting, Request, Residence, Vault, encode,
};

use crate::{Client, Error, Group};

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
}

impl Survey {
    pub fn held(&self) -> impl Iterator<Item = (&Hint, &Held)> {
        self.homes.iter().filter_map(|home| Some((&home.hint, home.held.as_ref().ok()?)))
    }

    pub fn at(&self, server: PublicKey) -> Option<&Held> {
        self.held().find(|(hint, _)| hint.server == server).map(|(_, held)| held)
    }

    pub fn notes(&self) -> Vec<Note> {
        self.held().flat_map(|(_, held)| held.notes.clone()).collect()
    }

    pub fn latest(&self) -> Option<&Keyring> {
        self.held().map(|(_, held)| &held.keyring).max_by_key(|it| it.keys().number)
    }

    pub fn gaps(&self) -> impl Iterator<Item = Gap> {
        self.held().filter_map(|(_, held)| held.vault.gap)
    }

    /// The latest word on the user's home, if `own` has one that names another.
    pub fn move_from(&self, own: &Hint) -> Option<&Residence> {
        let first = self.at(own.server)?.vault.residence.as_ref()?;
        let is_away = |it: &&Residence| it.server() != Some(own.server);
        Some(first).filter(is_away).and(self.last_residence()).filter(is_away)
    }

    fn last_residence(&self) -> Option<&Residence> {
        self.held().filter_map(|(_, held)| held.vault.residence.as_ref()).max_by_key(|it| it.serial)
    }

    /// Whether `hint` may lead to a vault that has not been read.
    fn lacks(&self, hint: &Hint) -> bool {
        let mut asked = self.homes.iter().filter(|it| it.hint.server == hint.server);
        asked.all(|it| it.held.is_err() && it.hint != *hint)
    }

    /// The homes that the vaults name. Releases up to 0.6.0 noted some with no address.
    fn named(&self) -> impl Iterator<Item = Hint> {
        let noted = self.notes().into_iter().filter_map(|note| match note {
            Note::Home(hint) => Some(hint),
            _ => None,
        });
        let next = self.held().filter_map(|(_, held)| held.vault.residence.clone()?.home);
        next.chain(noted).filter(|it| it.within_limits() || it.addresses.is_empty())
    }

    /// One home may have been named at several addresses.
    fn each_once(mut self) -> Self {
        let worth = |it: &Home| (it.held.is_ok(), !it.hint.addresses.is_empty());
        for home in std::mem::take(&mut self.homes) {
            match self.homes.iter_mut().find(|it| it.hint.server == home.hint.server) {
                Some(same) if worth(same) < worth(&home) => *same = home,
                Some(_) => {}
                None => self.homes.push(home),
            }
        }
        self
    }
}

impl Client {
    pub(super) fn former_homes(&self) -> impl Iterator<Item = &Hint> {
        let own = self.profile().home;
        self.options().former_homes.iter().filter(move |it| Some(it.server) != own)
    }

    /// Reads every vault.
    pub(super) async fn survey(&self, phrase: &Phrase) -> Survey {
        let ask = async |hint: Hint| Home { held: self.recall(phrase, &hint).await, hint };
        let mut survey = Survey::default();
        loop {
            let own = self.options().home.iter().chain(self.former_homes()).cloned();
            let (mut next, room) = (Vec::new(), VAULT_HOMES_MAX - survey.homes.len());
            for hint in own.chain(survey.named()) {
                if survey.lacks(&hint) && !next.contains(&hint) {
                    next.push(hint);
                }
            }
            if next.is_empty() || room == 0 {
                return Survey { has_more: !next.is_empty(), ..survey }.each_once();
            }
            survey.homes.extend(join_all(next.into_iter().take(room).map(&ask)).await);
        }
    }

    pub(super) async fn recall(&self, phrase: &Phrase, hint: &Hint) -> Result<Held, Error> {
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

    /// The word that `home` is the user's, after all that `survey` has. A silent home may have had a
    /// later one, so it goes by the clock too.
    pub(super) fn residence(
        &self,
        survey: &Survey,
        home: Option<&Hint>,
    ) -> Result<Residence, Error> {
        let next = survey.last_residence().map_or(0, |it| it.serial.saturating_add(1));
        let now = self.clock().wall().as_millis() as u64;
        Ok(self.keyring().residence(next.max(now), home.cloned())?)
    }

    /// Has `home` take the client's certificate and `residence`, and returns once its authorities have them.
    pub(super) async fn append_at(&self, home: &Hint, addition: Addition) -> Result<(), Error> {
        match self.deposit_at(home, addition).await {
            // With no room, or for a blocked user, it takes those two all the same.
            Err(
                Error::Full { .. } | Error::Blocked { .. } | Error::Keys(KeyError::PartialList),
            ) => Ok(()),
            answer => answer,
        }
    }

    pub(super) async fn deposit_at(&self, home: &Hint, addition: Addition) -> Result<(), Error> {
        let Addition { notes, residence, gap, untold } = addition;
        let unfollowed = self.options().may_lack_groups && residence.is_none();
        let gap = gap.or(unfollowed.then_some(Gap::Unfollowed));
        let gap = gap.or((!self.options().is_first_home).then_some(Gap::Unknown));
        let Some((vault, fits)) = self.vault_of(notes, gap) else { return Ok(()) };
        let vault = Box::new(Vault { residence, ..vault });
        let deposit = self.key().sign(Deposit { home: home.server, vault, untold });
        self.change_vault(home, &Request::Deposit(deposit)).await?;
        fits.then_some(()).ok_or(KeyError::PartialList.into())
    }

    /// Has `home` keep as many of `notes` as fit, in place of all that is in `old`.
    pub(super) async fn relist(
        &self,
        phrase: &Phrase,
        (home, old): (&Hint, &Vault),
        notes: Vec<Note>,
        gap: Option<Gap>,
    ) -> Result<(), Error> {
        let Some((mut vault, fits)) = self.vault_of(notes, gap) else { return Ok(()) };
        vault.joined.extend(old.joined.iter().filter(|_| fits));
        let relisting =
            Relisting { home: home.server, over: old.list_digest(), vault: vault.into() };
        self.change_vault(home, &Request::Relist(phrase.recovery().sign(relisting))).await
    }

    /// With as much as fits, and whether that is all.
    fn vault_of(&self, notes: Vec<Note>, gap: Option<Gap>) -> Option<(Vault, bool)> {
        let mut vault = self.keyring().vault(notes.into_iter().map(shortened))?;
        let fits = vault.notes.len() <= VAULT_NOTES_MAX;
        vault.notes.truncate(VAULT_NOTES_MAX);
        let gap = gap.filter(|it| fits || *it != Gap::Unknown).or((!fits).then_some(Gap::Unlisted));
        Some((Vault { gap, ..vault }, fits))
    }

    async fn change_vault(&self, home: &Hint, request: &Request) -> Result<(), Error> {
        match self.call(&self.link(home), request).await {
            Err(Error::Declined { problem: Problem::NotAllowed, .. }) => Err(KeyError::Outdated)?,
            answer => answer.map(drop),
        }
    }
}

/// What a deposit brings beside the client's certificate.
#[derive(Clone, Default)]
pub(super) struct Addition {
    pub notes: Vec<Note>,
    pub residence: Option<Residence>,
    pub gap: Option<Gap>,
    /// Former homes that the home is to tell of the residence.
    pub untold: Vec<Hint>,
}

impl From<Residence> for Addition {
    fn from(residence: Residence) -> Self {
        Self { residence: Some(residence), ..Self::default() }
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

/// The first handle, and the last word on each group.
pub(super) fn condensed(notes: impl IntoIterator<Item = Note>) -> Vec<Note> {
    let (mut handle, mut groups) = (None, Vec::<Note>::new());
    let mut places = std::collections::BTreeMap::new();
    for note in notes {
        match &note {
            Note::Handle(_) => _ = handle.get_or_insert(note),
            Note::Group { id, hints } => match *places.entry(*id).or_insert(groups.len()) {
                place if place == groups.len() => groups.push(note),
                place if !hints.is_empty() => groups[place] = note,
                _ => {}
            },
            Note::Home(_) | Note::First(_) => {}
        }
    }
    handle.into_iter().chain(groups).collect()
}

impl Group {
    /// The home finds a group that has it in its roster. Its authority is named for any other.
    pub(super) fn note(&self) -> Note {
        let hint = self.card().map(|card| card.hint).filter(fits_a_note);
        Note::Group { id: self.id(), hints: Vec::from_iter(hint) }
    }
}
