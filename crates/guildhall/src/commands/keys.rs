//! The user's keys: the recovery phrase, a new device, and a key that must be replaced.

use guildhall_client::{Client, Error, Group, Recovered, Untold};
use guildhall_protocol::{Hint, KeyError, Keyring, Refusal};
use serde_json::json;

use crate::account::{Account, environment};
use crate::failure::{Failure, Outcome};
use crate::keys::{SavedKeys, random};
use crate::output::quoted;
use crate::store::{Hold, Home};

#[derive(clap::Subcommand)]
pub enum KeyCommand {
    /// Make a key and its recovery phrase. An existing key is never overwritten
    New,
    /// Print the public key that names you
    Show,
    /// Print your recovery phrase, to write down. If you have none, add one
    Phrase,
    /// Type the phrase back in, which takes it off this device
    Saved,
    /// On a new device, or after a replacement on another: get your key and your groups from the phrase
    Restore {
        /// Your home, as KEY@HOST:PORT,... [default: this profile's]
        home: Option<Hint>,
    },
    /// Shut every other device out of all your groups, with the phrase. Restore those that you still have
    Replace,
    /// Tell your home and each of your groups of your present keys. It can be repeated at any time
    Sync,
}

impl KeyCommand {
    pub async fn run(self, account: &mut Account) -> Outcome {
        let path = account.store.key_file();
        let value = |keyring: &Keyring| {
            let (user, recovery, number) =
                (keyring.user(), keyring.recovery(), keyring.keys().number);
            json!({ "user": user, "file": path.to_string_lossy(), "recovery": recovery, "number": number })
        };
        let line = match self {
            Self::New if account.store.keys()?.is_some() => {
                return Err(Failure::local(format_args!("{} already exists", path.display()))
                    .next("for a second identity, use another --profile"));
            }
            Self::New => account.store.create_keys()?.keyring.user().to_string(),
            Self::Show => {
                let keyring = account.keys()?.keyring;
                account.prompt();
                return account.output.emit(value(&keyring), keyring.user());
            }
            Self::Phrase => return show_phrase(account).await,
            Self::Saved => {
                account.ask_for_phrase()?;
                keep(account, account.client(None)?.keyring())?;
                sync(account).await?;
                "The phrase is no longer on this device. As an owner, add --phrase when you need it.".into()
            }
            Self::Restore { home } => restore(account, home).await?,
            Self::Replace => replace(account).await?,
            Self::Sync => {
                sync(account).await.map(|()| "Your home and your groups have your keys.")?.into()
            }
        };
        account.output.done(value(&account.keys()?.keyring), line);
        account.prompt();
        Ok(())
    }
}

async fn show_phrase(account: &mut Account) -> Outcome {
    let old = account.keys()?;
    let is_new = old.keyring.recovery().is_none();
    if is_new {
        let added = SavedKeys::new(old.keyring.with_recovery(random()).map_err(Error::from)?);
        let first = |now: Option<SavedKeys>| now.filter(|it| it.keyring.recovery().is_some());
        account.store.update_keys(|now| Ok(first(now).unwrap_or(added)))?;
        // Each group keeps the first that it hears of, so a second device must not spread another.
        if let Some(home) = account.store.home()?
            && let Err(Error::Keys(KeyError::Outdated)) =
                account.client(None)?.deposit(&home.handle, &[]).await
        {
            account.store.update_keys(|_| Ok(old))?;
            return Err(Failure::from(Error::from(KeyError::OtherRecovery)).next(
                "guildhall key restore; if you never made a phrase, someone else has your key",
            ));
        }
    }
    let gone = || {
        Failure::usage("your recovery phrase is no longer on this device")
            .next("use the copy that you saved")
    };
    let phrase = account.keys()?.unsaved_phrase.ok_or_else(gone)?;
    account.output.emit(json!({ "phrase": phrase }), &phrase)?;
    account.output.note("Whoever has these words is you. Write them down, with your home's address, and then: guildhall key saved");
    if is_new { sync(account).await } else { Ok(()) }
}

/// Stores `keyring`, whose phrase the user has just given, unless the profile has a later key.
fn keep(account: &Account, keyring: &Keyring) -> Outcome {
    let later = |old: Option<SavedKeys>| match old.map(|it| it.keyring) {
        Some(old) if old.user() != keyring.user() => {
            Err(Failure::local("this profile is another user's")
                .next("name a new one with --profile DIR"))
        }
        Some(old) if old.recovery() == keyring.recovery() && !old.keys().admit(keyring.keys()) => {
            Ok(old)
        }
        _ => Ok(keyring.clone()),
    };
    account
        .store
        .update_keys(|old| Ok(SavedKeys { keyring: later(old)?, unsaved_phrase: None }))
        .map(drop)
}

async fn restore(account: &mut Account, home: Option<Hint>) -> Outcome<String> {
    let phrase = account.ask_for_phrase()?;
    let (saved, saved_handle) = account.store.home()?.map(|it| (it.server, it.handle)).unzip();
    let home = home.or(saved);
    let options = account.options(home.clone(), None);
    let Recovered { client, groups, handle } =
        Client::recover(&phrase, environment(), options).await?;
    keep(account, client.keyring())?;
    account.hold_home(Hold::Change)?;
    let handle = handle.or(saved_handle).unwrap_or_default();
    account.store.set_home(home.map(|server| Home { server, handle }).as_ref())?;
    if client.options().home.is_none() {
        account.output.warn("without a home, only this profile's groups are known: name it, or open each other one with `guildhall group show ID --server SERVER`");
        // The present key is the one before that which would replace it.
        let next = client.replacement(&account.saved_groups(&client)?).await?.client;
        if let Some(before) = next.keyring().keys().number.checked_sub(2) {
            keep(account, &client.keyring().replacement(before).map_err(Error::from)?)?;
        }
    }
    find(account, groups).await.map(|()| format!("Restored {}", client.user()))
}

/// Saves those of `groups` that the user is in, with their names.
async fn find(account: &mut Account, groups: Vec<Group>) -> Outcome {
    let (client, mut missed) = (account.client(None)?, None);
    for found in groups {
        let group = account.open(&client, found.id(), || client.restore(found.state()))?;
        match group.snapshot().await {
            Ok(snapshot) => {
                let name = quoted(&snapshot.streams()[0].settings().name);
                account.output.note(format_args!("Found {} {name}", group.id()));
                account.saw(&snapshot);
            }
            Err(Error::NotMember) => {}
            Err(error) => {
                account.keep_group();
                // No repeat gets past an operator's block.
                let is_missed = !matches!(error, Error::Blocked { .. });
                let what = format_args!("group {:.8} was not opened", group.id());
                missed = Some(warn(account, what, error)).filter(|_| is_missed).or(missed);
            }
        }
    }
    missed.map_or(Ok(()), |failure| Err(failure.after_change()))
}

async fn replace(account: &mut Account) -> Outcome<String> {
    if account.keys()?.keyring.recovery().is_none() {
        return Err(Failure::usage("you have no recovery phrase").next("guildhall key phrase"));
    } else if account.keys()?.unsaved_phrase.is_some() {
        account.output.warn("your phrase was still in this profile, so whoever has copied that can replace your key too");
    }
    account.ask_for_phrase()?;
    account.hold_home(Hold::Keep)?;
    let client = account.client(None)?;
    let Recovered { client, mut groups, .. } =
        client.replacement(&account.saved_groups(&client)?).await?;
    keep(account, client.keyring())?;
    let count = groups.len();
    report(account, &groups, client.announce_keys(&groups).await)?;
    let saved = |group: &Group| account.store.group(group.id()).ok().flatten();
    groups.retain(|group| saved(group).is_some_and(|it| it.name.is_empty()));
    find(account, groups).await?;
    Ok(format!(
        "Your key is replaced, and your invites have ended. Groups told: {count}. On each device that you still have: guildhall key restore"
    ))
}

async fn sync(account: &mut Account) -> Outcome {
    account.hold_home(Hold::Keep)?;
    let client = account.client(None)?;
    let groups = account.saved_groups(&client)?;
    let mut untold = client.announce_keys(&groups).await;
    // A device whose key was replaced has nothing to tell, however often it tries.
    let is_wrong_key =
        |(_, error): &mut (_, Error)| matches!(error, Error::Refused(Refusal::WrongKey(_)));
    let by_group = untold.groups.extract_if(.., is_wrong_key).last().map(|(_, error)| error);
    let by_home = untold.home.take_if(|error| *error == KeyError::Outdated.into());
    let rest = report(account, &groups, untold);
    by_group.or(by_home).map_or(rest, |error| Err(error.into()))
}

fn report(account: &mut Account, groups: &[Group], untold: Untold) -> Outcome {
    let Untold { home, groups: untold } = untold;
    let mut missed = home.map(|error| warn(account, "your home was not told", error));
    for group in groups {
        let error = untold.iter().find(|(id, _)| *id == group.id()).map(|(_, error)| error.clone());
        // One that only the home has listed stays if `key sync` has to find it.
        account.merge_group(group, error.is_some())?;
        let what = format_args!("an earlier key may still work in group {:.8}", group.id());
        missed = error.map(|error| warn(account, what, error)).or(missed);
    }
    missed.map_or(Ok(()), |failure| {
        Err(failure.after_change().next("try the rest again: guildhall key sync"))
    })
}

fn warn(account: &Account, what: impl std::fmt::Display, error: Error) -> Failure {
    let is_wrong_key = matches!(error, Error::Refused(Refusal::WrongKey(_)));
    let failure = Failure::from(error);
    account.output.warn(format_args!("{what}: {}", failure.cause));
    if is_wrong_key { failure.next("guildhall key replace") } else { failure }
}
