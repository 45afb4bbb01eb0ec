//! One user, and the ways to a group.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use guildhall_client::{Error, Options};
use guildhall_host::{Random, SystemRandom};
use guildhall_net::{NetOptions, system_host};
use guildhall_protocol::{Hint, Keyring, Policy, Refusal, SecretKey, decode, encode};

use crate::door::{Preview, link_of};
use crate::error::{Result, invalid, parse};
use crate::group::Group;
use crate::runtime::{enter, run};
use crate::session::{Session, View};
use crate::storage::Storage;

/// A user's keys.
#[derive(uniffi::Object)]
pub struct Keys(Mutex<Keyring>);

impl Keys {
    fn keyring(&self) -> MutexGuard<'_, Keyring> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[uniffi::export]
impl Keys {
    /// A new user. Store `to_text` before the first join and after `Client.register`, and have them save the `phrase`.
    #[uniffi::constructor]
    pub fn generate() -> Self {
        let mut random = [0; 16];
        SystemRandom.fill(&mut random);
        Self(Keyring::generate(random).into())
    }

    /// What `to_text` or TypeScript's `export` gave, or one key's seed as 64 hexadecimal digits.
    #[uniffi::constructor]
    pub fn from_text(text: &str) -> Result<Self> {
        let bytes = hex::decode(text.trim_start_matches('\u{feff}').trim());
        let bytes = bytes.map_err(|_| invalid("key", "it is not hexadecimal"))?;
        let keyring = match bytes[..].try_into() {
            Ok(seed) => SecretKey::from_seed(seed).into(),
            Err(_) => decode(&bytes).map_err(|cause| invalid("key", cause))?,
        };
        Ok(Self(Mutex::new(keyring)))
    }

    /// The secret keys, without the phrase.
    pub fn to_text(&self) -> String {
        hex::encode(encode(&*self.keyring()))
    }

    /// The user's id.
    pub fn user(&self) -> String {
        self.keyring().user().to_string()
    }

    /// The recovery phrase, which only keys that were just generated have.
    pub fn phrase(&self) -> Option<String> {
        self.keyring().phrase().map(|phrase| phrase.to_string())
    }
}

/// How much history a new member may read.
#[derive(uniffi::Enum)]
pub enum History {
    SinceJoin,
    Full,
}

impl From<History> for Policy {
    fn from(history: History) -> Self {
        match history {
            History::SinceJoin => Self::SinceJoin,
            History::Full => Self::Full,
        }
    }
}

/// If that fails, the next run asks again.
fn deposit_aside(group: guildhall_client::Group) -> guildhall_client::Group {
    let listed = [group.clone()];
    tokio::spawn(async move { listed[0].client().deposit_groups(&listed).await });
    group
}

/// One user on one device.
#[derive(uniffi::Object)]
pub struct Client(pub(crate) guildhall_client::Client, Arc<Keys>);

#[uniffi::export]
impl Client {
    /// `name` is the one that they join under. `home` is their server, as `KEY@host:port,...`.
    /// With `repeats_lost`, the outbox sends its items again if a declared loss takes them, as suits a bot.
    #[uniffi::constructor(default(home = None, repeats_lost = false))]
    pub fn new(
        keys: Arc<Keys>,
        name: String,
        home: Option<String>,
        repeats_lost: bool,
    ) -> Result<Self> {
        let home = home.map(|home| parse("server", &home)).transpose()?;
        let asks_before_repeating = !repeats_lost;
        let options = Options { name, home, asks_before_repeating, ..Options::default() };
        let _inside = enter()?;
        let environment = (&system_host(NetOptions::user())).into();
        let keyring = keys.keyring().clone();
        Ok(Self(guildhall_client::Client::new(keyring, environment, options), keys))
    }

    /// Opens an account at the home, with its operator's `token` if that needs one. From then on the
    /// recovery phrase restores the user there. It ties the client's `Keys` to that home, so store them
    /// again: a thief of the earlier text could hide the home, and so outlast a replacement.
    #[uniffi::method(default(token = None))]
    pub async fn register(&self, handle: String, token: Option<String>) -> Result<()> {
        let (client, keys) = (self.0.clone(), self.1.clone());
        Ok(run(async move {
            match token {
                Some(token) => client.register_with_token(&handle, &token).await?,
                None => client.register(&handle).await?,
            }
            *keys.keyring() = client.keyring().at_home(client.options().home.as_ref())?;
            client.deposit(&handle, &[]).await
        })
        .await??)
    }

    /// Returns once the home lists `group` for the recovery phrase. `join`, `found` and `load` each
    /// ask for that too, and do not wait.
    pub async fn deposit(&self, group: &Group) -> Result<()> {
        let (client, group) = (self.0.clone(), group.0.clone());
        Ok(run(async move { client.deposit_groups(&[group]).await }).await??)
    }

    /// The name, the topic and the size of a link's group, or nothing if the link works and the owner
    /// shows nothing. It joins nothing, and is refused as a join would be.
    pub async fn preview(&self, link: &str) -> Result<Option<Preview>> {
        let (client, link) = (self.0.clone(), link_of(link)?);
        match run(async move { client.preview(&link).await }).await? {
            Err(Error::Refused(Refusal::NoPreview)) => Ok(None),
            shown => Ok(Some(shown?.into())),
        }
    }

    /// Joins by an invite link or a pass, and returns with verified state, the first screen and an open tail.
    /// It goes on from what `storage` has of the group. Joining again is harmless.
    pub async fn join(&self, link: &str, storage: &Storage, view: View) -> Result<Arc<Session>> {
        let (link, view) = (link_of(link)?, view.into());
        let (client, storage) = (self.0.clone(), storage.clone());
        run(async move {
            // A group is stored only once it is joined, so that `load` gives none after a failure.
            let mut joined = None;
            let fresh =
                async { Ok(joined.insert(client.join(&link, &view).await?).group().clone()) };
            let group = client.open(storage, fresh).await?;
            let session = match joined {
                Some(session) => session,
                None => group.join(&link, &view).await?,
            };
            deposit_aside(group);
            Ok(Session::new(session))
        })
        .await?
    }

    /// The group in `storage`. If there is none, it is founded at `server` and kept there.
    pub async fn found(
        &self,
        server: &str,
        name: String,
        history: History,
        storage: &Storage,
    ) -> Result<Arc<Group>> {
        let server: Hint = parse("server", server)?;
        let (client, storage) = (self.0.clone(), storage.clone());
        run(async move {
            let founding = client.found(&server, &name, history.into());
            Ok(Group::new(deposit_aside(client.open(storage, founding).await?)))
        })
        .await?
    }

    /// The group in `storage`, if there is one. It needs no server.
    pub async fn load(&self, storage: &Storage) -> Result<Option<Arc<Group>>> {
        let (client, storage) = (self.0.clone(), storage.clone());
        run(async move {
            // Only an empty store gets as far as the error.
            match client.open(storage, async { Err(Error::NotMember) }).await {
                Err(Error::NotMember) => Ok(None),
                // Release 0.7.0 stored a group before its join had found any server.
                Ok(group) if group.chain().is_none() => Ok(None),
                opened => Ok(Some(Group::new(deposit_aside(opened?)))),
            }
        })
        .await?
    }
}
