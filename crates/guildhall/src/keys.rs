//! A profile's keys: `user.key`, the first, and `keys.json`, which has the rest if there is a recovery key.

use std::collections::BTreeSet;

use guildhall_client::Error;
use guildhall_host::{Random, SystemRandom};
use guildhall_protocol::{GroupId, Hint, Keyring, Phrase};
use serde::{Deserialize, Serialize};

use crate::failure::{Failure, Outcome};
use crate::files;
use crate::store::{Home, Store, load, save_if_changed};

/// What a profile holds of its user's keys.
#[derive(Clone, Serialize, Deserialize)]
pub struct SavedKeys {
    pub keyring: Keyring,
    /// The phrase, until the user has shown that they have it elsewhere.
    pub unsaved_phrase: Option<String>,
    #[serde(default = "Reach::unknown")]
    pub reach: Reach,
}

/// What a replacement must know to reach all the user's groups.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Reach {
    /// Earlier homes that may lack the way to the present one. With no home, also the last.
    pub former_homes: Vec<Hint>,
    /// The profile was restored with no home, so it has only the groups that were opened since.
    pub may_lack_groups: bool,
    /// The last replacement has not shown that its key was new to every group.
    pub is_unfinished: bool,
    /// Groups that the user has had this profile forget. Their homes still list them.
    #[serde(default)]
    pub forgotten: BTreeSet<GroupId>,
    /// One of those was forgotten while the profile had no home.
    #[serde(default)]
    pub has_unfollowed_groups: bool,
    /// A former home may not have the way to the present one.
    #[serde(default)]
    pub is_move_untold: bool,
    /// The home may not have been asked to list all of this profile's groups.
    #[serde(default)]
    pub is_list_due: bool,
}

impl Reach {
    /// That of a restored profile, or of one from a release that kept no former homes.
    pub fn unknown() -> Self {
        Self { may_lack_groups: true, ..Self::default() }
    }

    pub fn add_former_homes(&mut self, homes: &[Hint]) {
        self.former_homes.retain(|old| homes.iter().all(|it| it.server != old.server));
        self.former_homes.extend_from_slice(homes);
    }
}

impl SavedKeys {
    /// A keyring that has just got its recovery key.
    pub fn new(keyring: Keyring) -> Self {
        Self {
            unsaved_phrase: keyring.phrase().map(Phrase::to_string),
            keyring,
            reach: Reach::default(),
        }
    }

    /// The keyring, with the phrase that was `given` or else is still here.
    pub fn unlocked(self, given: Option<Phrase>) -> Outcome<Keyring> {
        match given.or_else(|| self.unsaved_phrase?.parse().ok()) {
            Some(phrase) => Ok(self.keyring.unlocked(phrase).map_err(Error::from)?),
            None => Ok(self.keyring),
        }
    }

    /// What the user has yet to do, before they can lose this device.
    pub fn prompt(&self) -> Option<&'static str> {
        match (self.keyring.recovery(), &self.unsaved_phrase) {
            (None, _) => Some(
                "You have no recovery phrase, so a lost key is lost for good, and a thief can lock you out. Add one: guildhall key phrase",
            ),
            (_, Some(_)) => {
                Some("Your recovery phrase is only on this device. Save it: guildhall key phrase")
            }
            _ => None,
        }
    }
}

impl Store {
    /// `None` if the profile has no key yet.
    pub fn keys(&self) -> Outcome<Option<SavedKeys>> {
        let (path, rest) = (self.key_file(), self.key_file().with_file_name(KEYS_FILE));
        let first = path.exists().then(|| files::read_key(&path)).transpose()?;
        rest.exists().then(|| files::check_private(&rest)).transpose()?;
        match (first, load::<SavedKeys>(&rest)?) {
            (Some(first), Some(saved)) if saved.keyring.user() != first.public() => {
                let cause =
                    format_args!("{} is another user's than {}", rest.display(), path.display());
                Err(Failure::local(cause).next("move one of them to another --profile"))
            }
            (first, saved) => Ok(saved.or(first.map(|key| SavedKeys::new(key.into())))),
        }
    }

    /// Replaces the keys with what `change` makes of them, while no other command can.
    pub fn update_keys(
        &self,
        change: impl FnOnce(Option<SavedKeys>) -> Outcome<SavedKeys>,
    ) -> Outcome<SavedKeys> {
        let (path, rest) = (self.key_file(), self.key_file().with_file_name(KEYS_FILE));
        let _lock = self.lock()?;
        let old = self.keys()?;
        let keys = change(old.clone())?;
        // In this order, a crash between the two loses nothing.
        save_if_changed(&rest, old.as_ref(), &keys)?;
        if !path.exists() {
            files::save_key(&path, keys.keyring.first())?;
        }
        Ok(keys)
    }

    /// Changes the [`Reach`] of a profile that has keys.
    pub fn update_reach(&self, change: impl FnOnce(&mut Reach)) -> Outcome {
        let changed = |keys: Option<SavedKeys>| {
            let mut keys = keys.ok_or_else(|| Failure::local("the profile's key is gone"))?;
            change(&mut keys.reach);
            Ok(keys)
        };
        self.update_keys(changed).map(drop)
    }

    /// Whether the profile has keys that can be replaced.
    pub fn has_recovery_key(&self) -> Outcome<bool> {
        Ok(self.keys()?.is_some_and(|keys| keys.keyring.recovery().is_some()))
    }

    /// Changes the profile's home, and keeps the one that it had as a former one.
    pub fn move_home(&self, home: Option<&Home>) -> Outcome {
        let next = home.map(|it| it.server.server);
        if let Some(Home { server, .. }) = self.home()?.filter(|it| Some(it.server.server) != next)
        {
            self.update_reach(|reach| reach.add_former_homes(&[server]))?;
        }
        if !self.has_home(next)? && self.keys()?.is_some_and(|it| !it.reach.former_homes.is_empty())
        {
            self.update_reach(|reach| reach.is_move_untold = true)?;
        }
        self.set_home(home)
    }

    /// Has the keys name `home` and no other. A change takes the `phrase`, unless that is still here.
    pub fn settle_keys(&self, home: Option<&Hint>, phrase: Option<&Phrase>) -> Outcome {
        let settled = |keys: Option<SavedKeys>| {
            let keys = keys.ok_or_else(|| Failure::local("the profile's key is gone"))?;
            let keyring = keys.clone().unlocked(phrase.cloned())?.at_home(home);
            Ok(SavedKeys { keyring: keyring.map_err(Error::from)?, ..keys })
        };
        self.update_keys(settled).map(drop)
    }

    /// Makes a new user, unless another command has just done so.
    pub fn create_keys(&self) -> Outcome<SavedKeys> {
        self.update_keys(|old| {
            Ok(old.unwrap_or_else(|| SavedKeys::new(Keyring::generate(random()))))
        })
    }
}

const KEYS_FILE: &str = "keys.json";

/// For a new phrase.
pub fn random() -> [u8; 16] {
    <dyn Random>::bytes(&SystemRandom)
}
