//! A profile directory: one user's key, their home, and what they have verified of each group.
//!
//! Every file is replaced whole, so a reader needs no lock and a crash leaves the old one.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::time::Duration;

use guildhall_client::{Cursor, GroupState};
use guildhall_host::{Disk, SystemDisk};
use guildhall_protocol::{Card, Evidence, GroupId, Hint, PublicKey, StreamId, Tag, hash};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::failure::{Failure, OrFail, Outcome};
use crate::files;
use crate::locks::{Lock, Patience};
use crate::names::short;

/// Raised whenever the release before could not read a file, so that it names the cause.
const FORMAT_VERSION: u32 = 2;

/// Where the user is registered.
#[derive(Clone, Serialize, Deserialize)]
pub struct Home {
    pub server: Hint,
    pub handle: String,
}

/// What a command needs of the home while it writes it into a roster.
#[derive(Clone, Copy)]
pub enum Hold {
    /// That no other changes it.
    Keep,
    /// That no other holds it.
    Change,
}

/// What is kept of one group.
#[derive(Clone, Serialize, Deserialize)]
pub struct SavedGroup {
    /// Its name when it was last seen.
    pub name: String,
    /// The size of the group-wide stream then.
    #[serde(default)]
    pub named_at: u64,
    pub state: GroupState,
}

impl SavedGroup {
    /// With no name yet.
    pub fn new(state: GroupState) -> Self {
        Self { name: String::new(), named_at: 0, state }
    }
}

/// The read positions that releases up to 0.4.0 kept beside the state. Its own meant nothing then.
#[derive(Deserialize)]
struct ReleasedCursors {
    /// Each [`Cursor::messages`]. Every such file has it, and no later one.
    unread: Option<BTreeMap<StreamId, u64>>,
    /// Each [`Cursor::commits`] that is less.
    #[serde(default)]
    skipped: BTreeMap<StreamId, u64>,
    #[serde(default)]
    left: Vec<(StreamId, u64)>,
}

impl ReleasedCursors {
    fn put_in(self, state: GroupState) -> GroupState {
        let Some(unread) = self.unread else { return state };
        let cursor = |(stream, messages)| {
            let commits = self.skipped.get(&stream).copied().unwrap_or(messages);
            (stream, Cursor { commits, messages })
        };
        state.with_cursors(unread.into_iter().map(cursor), self.left)
    }
}

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    version: u32,
    contents: T,
}

/// See the module.
#[derive(Clone)]
pub struct Store {
    directory: PathBuf,
    patience: Patience,
}

impl Store {
    /// The profile in `directory`, or else in the usual place for a user's data.
    pub fn at(directory: Option<PathBuf>) -> Outcome<Self> {
        let data = std::env::var_os("XDG_DATA_HOME").map(PathBuf::from);
        let data = data.filter(|path| path.is_absolute());
        let data = data.or_else(|| Some(std::env::home_dir()?.join(".local/share")));
        let at = |directory| Self { directory, patience: Patience::new(Duration::MAX) };
        directory.or(data.map(|data| data.join("guildhall"))).map(at).ok_or_else(|| {
            Failure::usage("there is no home directory to keep a profile in")
                .next("use --profile DIR")
        })
    }

    /// Has it wait no longer than `limit` for another command.
    pub fn within(self, limit: Duration) -> Self {
        Self { patience: Patience::new(limit), ..self }
    }

    /// Keeps other commands from changing its files.
    pub fn lock(&self) -> Outcome<Lock> {
        self.patience.lock(&self.directory)
    }

    pub fn key_file(&self) -> PathBuf {
        self.directory.join("user.key")
    }

    fn home_file(&self) -> PathBuf {
        self.directory.join("home.json")
    }

    fn group_file(&self, group: GroupId) -> PathBuf {
        self.directory.join("groups").join(format!("{group}.json"))
    }

    pub fn home(&self) -> Outcome<Option<Home>> {
        Ok(load(&self.home_file())?.flatten())
    }

    pub fn has_home(&self, server: Option<PublicKey>) -> Outcome<bool> {
        Ok(self.home()?.map(|home| home.server.server) == server)
    }

    /// The home's card when it was last asked for.
    pub fn home_card(&self) -> Option<Card> {
        load(&self.card_file()).ok()??
    }

    /// Whether the home has neither been set nor asked for its card within `span`.
    pub fn is_home_older(&self, span: Duration) -> bool {
        let age = |path: PathBuf| path.metadata().ok()?.modified().ok()?.elapsed().ok();
        [self.home_file(), self.card_file()].into_iter().filter_map(age).all(|age| age > span)
    }

    /// Also notes that the home has just been asked.
    pub fn set_home_card(&self, card: Option<&Card>) -> Outcome {
        let _lock = self.lock()?;
        save(&self.card_file(), card)
    }

    fn card_file(&self) -> PathBuf {
        self.directory.join("home-card.json")
    }

    pub fn set_home(&self, home: Option<&Home>) -> Outcome {
        let _lock = self.lock()?;
        save_if_changed(&self.home_file(), self.home().ok(), home.cloned())
    }

    /// Gives the home other addresses, unless another command has changed it from `read`.
    pub fn readdress_home(&self, read: &Hint, addresses: Vec<String>) -> Outcome {
        let _lock = self.lock()?;
        let Some(mut home) = self.home()?.filter(|home| home.server == *read) else {
            return Ok(());
        };
        home.server.addresses = addresses;
        save(&self.home_file(), Some(home))
    }

    /// Lasts until the file is closed. Calls `waiting` if another command is in the way. A profile
    /// that cannot be locked cannot be written either, so its home stays as it is.
    pub fn hold_home(&self, hold: Hold, waiting: impl FnOnce()) -> Outcome<Option<File>> {
        let (path, mut waiting) = (self.directory.join("home.lock"), Some(waiting));
        let Ok(file) = File::options().create(true).read(true).append(true).open(path) else {
            return Ok(None);
        };
        let take = || {
            let tried = match hold {
                Hold::Keep => file.try_lock_shared(),
                Hold::Change => file.try_lock(),
            };
            if let Some(waiting) =
                waiting.take_if(|_| matches!(tried, Err(TryLockError::WouldBlock)))
            {
                waiting();
            }
            tried
        };
        Ok(self.patience.wait(take)?.ok().map(|()| file))
    }

    pub fn group(&self, group: GroupId) -> Outcome<Option<SavedGroup>> {
        load_with(&self.group_file(group), |text, path| {
            let (saved, old): (SavedGroup, ReleasedCursors) =
                (parse(text, path)?, parse(text, path)?);
            Ok(SavedGroup { state: old.put_in(saved.state), ..saved })
        })
    }

    /// Every saved group's id, with its name or the reason why its file cannot be read.
    pub fn groups(&self) -> Outcome<Vec<(GroupId, Outcome<String>)>> {
        #[derive(Deserialize)]
        struct Named {
            name: String,
        }
        let directory = self.directory.join("groups");
        if !directory.exists() {
            return Ok(Vec::new());
        }
        let mut groups = Vec::new();
        for file in SystemDisk.list(&directory).at("list", &directory)? {
            let Some(Ok(id)) = file.strip_suffix(".json").map(str::parse) else { continue };
            let named = load::<Named>(&self.group_file(id)).transpose();
            groups.extend(named.map(|named| (id, named.map(|named| named.name))));
        }
        Ok(groups)
    }

    /// Replaces a group with what `change` makes of it, while no other command can.
    pub fn update_group(
        &self,
        group: GroupId,
        change: impl FnOnce(Option<SavedGroup>) -> SavedGroup,
    ) -> Outcome {
        let _lock = self.lock()?;
        let old = self.group(group)?;
        save_if_changed(&self.group_file(group), old.clone(), change(old))
    }

    /// Gives the addresses in `state` to the other groups at its server. One whose file cannot be
    /// read is left as it is.
    pub fn follow_move(&self, state: &GroupState) -> Outcome {
        let _lock = self.lock()?;
        for (id, _) in self.groups()? {
            if let Ok(Some(mut saved)) = self.group(id)
                && saved.state.follow_move(state)
            {
                save(&self.group_file(id), saved)?;
            }
        }
        Ok(())
    }

    /// Changes a list of what may have been sent and has no answer yet, while no other command can.
    pub fn update_unanswered<T: Clone + PartialEq + Serialize + DeserializeOwned, R>(
        &self,
        name: &str,
        change: impl FnOnce(&mut Vec<T>) -> R,
    ) -> Outcome<R> {
        let _lock = self.lock()?;
        let path = self.directory.join("unanswered").join(format!("{name}.json"));
        let before: Vec<T> = load(&path)?.unwrap_or_default();
        let mut after = before.clone();
        let result = change(&mut after);
        match after.is_empty() {
            _ if after == before => {}
            true => std::fs::remove_file(&path).at("remove", &path)?,
            false => save(&path, after)?,
        }
        Ok(result)
    }

    /// The groups that have such a list, named `prefix` and their id.
    pub fn unanswered_groups(&self, prefix: &str) -> Outcome<Vec<GroupId>> {
        let directory = self.directory.join("unanswered");
        if !directory.exists() {
            return Ok(Vec::new());
        }
        let id = |file: &String| file.strip_prefix(prefix)?.strip_suffix(".json")?.parse().ok();
        let files = SystemDisk.list(&directory).at("list", &directory)?;
        Ok(files.iter().filter_map(id).collect())
    }

    /// Marks something unanswered as this command's for as long as it runs, unless another has it.
    pub fn claim(&self, name: impl Display) -> Outcome<Option<Claim>> {
        let directory = self.directory.join("unanswered").join(name.to_string());
        let lock = files::lock_file(&directory)?;
        match lock.try_lock() {
            Ok(()) => Ok(Some(Claim { directory, _lock: lock })),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error).at("lock", &directory),
        }
    }

    pub fn forget_group(&self, group: GroupId) -> Outcome {
        let path = self.group_file(group);
        std::fs::remove_file(&path).at("remove", &path)
    }

    /// Saves proof of a fork, under a name that no other proof takes.
    pub fn save_evidence(&self, evidence: &Evidence) -> Outcome<PathBuf> {
        // A dispute is met again by each command, and proven by another statement.
        let finding = hash(Tag::Witness, &evidence.check().ok());
        let name = [short(evidence.chain().group()), short(finding)].join("-");
        let path = self.directory.join("evidence").join(name + ".json");
        save(&path, evidence).map(|()| path)
    }
}

pub fn save(path: &Path, contents: impl Serialize) -> Outcome {
    let text = serde_json::to_vec(&Versioned { version: FORMAT_VERSION, contents });
    files::replace(path, &text.at("write", path)?)
}

/// Leaves a file that `old` was read from as it is, unless `new` differs. So a command that has learnt
/// nothing does not take the profile from the release that wrote it.
pub fn save_if_changed<T: Serialize>(path: &Path, old: Option<T>, new: T) -> Outcome {
    let text = |contents: &T| serde_json::to_vec(contents).ok();
    let is_same = path.exists() && old.is_some_and(|old| text(&old) == text(&new));
    if is_same { Ok(()) } else { save(path, new) }
}

pub fn load<T: DeserializeOwned>(path: &Path) -> Outcome<Option<T>> {
    load_with(path, parse)
}

fn load_with<T>(path: &Path, parse: impl FnOnce(&str, &Path) -> Outcome<T>) -> Outcome<Option<T>> {
    path.exists().then(|| parse(&files::read_own_file(path)?, path)).transpose().map_err(
        |failure| match failure.next {
            Some(_) => failure,
            None => failure.next("restore that file from a backup, or remove it to start afresh"),
        },
    )
}

/// Reads someone else's file in the profile's format.
pub fn read<T: DeserializeOwned>(path: &Path) -> Outcome<T> {
    parse(&files::read_text_file(path)?, path)
}

fn parse<T: DeserializeOwned>(text: &str, path: &Path) -> Outcome<T> {
    let outline: Versioned<serde::de::IgnoredAny> = serde_json::from_str(text).at("read", path)?;
    if outline.version > FORMAT_VERSION {
        let unknown = Err(format!("it has format version {}", outline.version)).at("read", path);
        return unknown.map_err(|failure| failure.next("use the later release that wrote it"));
    }
    Ok(serde_json::from_str::<Versioned<T>>(text).at("read", path)?.contents)
}

/// See [`Store::claim`].
pub struct Claim {
    directory: PathBuf,
    _lock: File,
}

impl Claim {
    /// For when nothing is left to claim.
    pub fn end(self) -> Outcome {
        std::fs::remove_dir_all(&self.directory).at("remove", &self.directory)
    }
}
