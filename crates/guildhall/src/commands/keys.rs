//! The user's keys: the recovery phrase, a new device, and a key that must be replaced.

use guildhall_client::{Client, Error, Group, Recovered, Untold};
use guildhall_protocol::{GroupId, Hint, KeyError, Keyring, Refusal};
use serde_json::json;

use crate::account::{Account, OVERFLOW, environment, is_overflow};
use crate::failure::{Failure, Kind, Outcome};
use crate::keys::{Reach, SavedKeys, random};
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
    Replace {
        /// Your word that `group list` lacks none of your groups, where no home can say so
        #[arg(long)]
        all_listed: bool,
    },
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
                if let Some(home) = account.store.home()? {
                    account.store.settle_keys(Some(&home.server), account.given_phrase())?;
                }
                sync(account).await?;
                "The phrase is no longer on this device. As an owner, add --phrase when you need it.".into()
            }
            Self::Restore { home } => restore(account, home).await?,
            Self::Replace { all_listed } => replace(account, all_listed).await?,
            Self::Sync => {
                account.tell_former_homes().await?;
                sync(account).await?;
                if account.keys()?.reach.is_unfinished {
                    let cause = "your last replacement may have left an earlier key working";
                    return Err(Failure::new(Kind::PartlyDone, cause).next("guildhall key replace"));
                }
                "Your home and your groups have your keys.".into()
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
        let added = SavedKeys { reach: old.reach.clone(), ..added };
        let first = |now: Option<SavedKeys>| now.filter(|it| it.keyring.recovery().is_some());
        account.store.update_keys(|now| Ok(first(now).unwrap_or(added)))?;
        // Each group keeps the first that it hears of, so a second device must not spread another.
        if let Some(home) = account.store.home()?
            && let Err(Error::Keys(KeyError::Outdated)) =
                account.as_newcomer().client(None)?.deposit(&home.handle, &[]).await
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
    let kept = |old: Option<SavedKeys>| {
        let reach = old.as_ref().map_or_else(Reach::unknown, |it| it.reach.clone());
        Ok(SavedKeys { keyring: later(old)?, unsaved_phrase: None, reach })
    };
    account.store.update_keys(kept).map(drop)
}

async fn restore(account: &mut Account, home: Option<Hint>) -> Outcome<String> {
    let phrase = account.ask_for_phrase()?;
    let (saved, saved_handle) = account.store.home()?.map(|it| (it.server, it.handle)).unzip();
    let home = home.or(saved);
    let options = account.options(home.clone(), None);
    let Recovered { client, groups, handle, gap } =
        Client::recover(&phrase, environment(), options).await?;
    let home = client.options().home.clone();
    let can_join = |it: SavedKeys| it.keyring.home_proof(None, GroupId::ZERO).is_ok();
    let stays_homeless = home.is_none() && account.store.keys()?.is_some_and(can_join);
    keep(account, client.keyring())?;
    account.hold_home(Hold::Change)?;
    let handle = handle.or(saved_handle).unwrap_or_default();
    account.store.move_home(home.clone().map(|server| Home { server, handle }).as_ref())?;
    let former_homes = &client.options().former_homes;
    account.store.update_reach(|reach| {
        reach.former_homes.clone_from(former_homes);
        reach.is_move_untold = home.is_some() && !former_homes.is_empty();
        reach.may_lack_groups &= home.is_none();
    })?;
    if client.options().home.is_none() {
        account.output.warn("without a home, only this profile's groups are known: name it, or open each other one with `guildhall group show ID --server SERVER`");
        keep(account, &client.latest_keys(&account.saved_groups(&client)?).await?)?;
    } else {
        if let Some(gap) = gap {
            let cause = match gap {
                Error::Keys(KeyError::PartialList) => {
                    "your home has lost a part of its list, or had no room for it".into()
                }
                error => {
                    format!("a former home of yours was not read: {}", Failure::from(error).cause)
                }
            };
            account.output.warn(format_args!(
                "some of your groups may be missing, since {cause}; open each with: guildhall group show ID --server SERVER"
            ));
        }
        account.tell_former_homes().await?;
        // The profile may have got some with no home, or with another.
        if account.store.groups()?.iter().any(|(id, _)| groups.iter().all(|it| it.id() != *id)) {
            account.deposit().await;
        }
    }
    if home.is_some() || stays_homeless {
        account.store.settle_keys(home.as_ref(), Some(&phrase))?;
    }
    find(account, groups).await.map(|()| format!("Restored {}", client.user()))
}

/// With the phrase, saves the groups that only the user's other devices had. It fails unless the present
/// home has answered.
pub async fn find_others_groups(account: &mut Account) -> Outcome {
    let client = account.client(None)?;
    let Some(phrase) = account.given_phrase().filter(|_| client.options().home.is_some()) else {
        return Ok(());
    };
    let mut groups = match Client::recover(phrase, environment(), client.options().clone()).await {
        Err(Error::Keys(KeyError::NoAccount)) => Vec::new(),
        found => found?.groups,
    };
    let (saved, forgotten) = (account.store.groups()?, account.keys()?.reach.forgotten);
    groups.retain(|group| {
        !forgotten.contains(&group.id()) && saved.iter().all(|it| it.0 != group.id())
    });
    // One that does not answer is saved too, and fails when it is told.
    _ = find(account, groups).await;
    account.save()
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

async fn replace(account: &mut Account, all_listed: bool) -> Outcome<String> {
    if account.keys()?.keyring.recovery().is_none() {
        return Err(Failure::usage("you have no recovery phrase").next("guildhall key phrase"));
    } else if account.keys()?.unsaved_phrase.is_some() {
        account.output.warn("your phrase was still in this profile, so whoever has copied that can replace your key too");
    }
    account.ask_for_phrase()?;
    account.hold_home(Hold::Keep)?;
    let client = account.client(None)?;
    let saved = account.saved_groups(&client)?;
    let next = match all_listed {
        true => client.replacement_of_all(&saved).await,
        false => client.replacement(&saved).await,
    };
    let Recovered { client, mut groups, handle, .. } = next.map_err(|error| {
        let outcome = match error.is_passing() {
            true => "no server has said that it took a new key, so repeat this",
            false => "your key was not replaced",
        };
        let failure = Failure::from(error);
        Failure { cause: format!("{outcome}: {}", failure.cause), ..failure }
    })?;
    account.store.update_reach(|reach| {
        reach.is_unfinished = true;
        saved.iter().for_each(|group| _ = reach.forgotten.remove(&group.id()));
    })?;
    keep(account, client.keyring())?;
    let has_home = client.options().home.is_some();
    if let Some((old, new)) = account.store.home()?.zip(client.options().home.clone())
        && old.server.server != new.server
    {
        account.output.warn(format_args!("another device has changed your home to {new}"));
        let handle = handle.unwrap_or(old.handle);
        account.store.set_home(Some(&Home { server: new, handle }))?;
    }
    let mut untold = client.announce_keys(&groups).await;
    let doubt = untold.home.take();
    let forgotten = account.keys()?.reach.forgotten;
    for (id, error) in untold.groups.extract_if(.., |(id, _)| all_listed && forgotten.contains(id))
    {
        warn(
            account,
            format_args!("an earlier key may still work in forgotten group {id:.8}"),
            error,
        );
        groups.retain(|group| group.id() != id);
    }
    let count = groups.len();
    // `key sync` could not find a group that was listed only just now.
    if doubt.is_none() && untold.groups.iter().all(|(id, _)| groups.iter().any(|it| it.id() == *id))
    {
        account.store.update_reach(|reach| {
            // The home's vault names those that still count.
            reach.former_homes.retain(|_| !has_home && !all_listed);
            reach.is_move_untold = false;
            reach.has_unfollowed_groups &= !all_listed;
            // A group that was not told may have had this very key, which `key sync` cannot see.
            (reach.may_lack_groups, reach.is_unfinished) = (false, !untold.groups.is_empty());
        })?;
    }
    let told = report(account, &groups, untold).map_err(|failure| {
        failure.next(
            "repeat `guildhall key replace` later. If a group is gone for good, run `guildhall \
             group forget ID`, and then: guildhall key replace --all-listed",
        )
    });
    let saved = |group: &Group| account.store.group(group.id()).ok().flatten();
    // The user can only check a list that has what their homes do know.
    groups.retain(|group| saved(group).map_or(doubt.is_some(), |it| it.name.is_empty()));
    let found = if told.is_ok() { find(account, groups).await } else { told };
    doubt.map_or(found, |error| Err(in_doubt(error)))?;
    let scope = match &client.options().home {
        Some(home) => format!(", your home in all your groups is {:.12}", home.server),
        None => " in this profile's groups".into(),
    };
    Ok(format!(
        "Your key is replaced{scope}, and your invites have ended, but for any that are a group's own. Groups told: {count}. On each device that you still have: guildhall key restore"
    ))
}

/// Why a replacement may have missed a group, and what to do about it.
fn in_doubt(error: Error) -> Failure {
    const CHECK: &str = "open each group that `guildhall group list` lacks, with `guildhall group \
        show ID --server SERVER`, and then: guildhall key replace --all-listed";
    let is_partial = error == KeyError::PartialList.into();
    let failure = Failure::from(error);
    if is_partial {
        return failure.after_change().next(CHECK);
    }
    let cause = format!(
        "an earlier key may still work in groups that follow a present or former home of yours, or that answered late: {}",
        failure.cause
    );
    Failure { cause, ..failure }.after_change().next(format_args!(
        "repeat `guildhall key replace` later. If that home or your account there is gone for good, \
         register at one that works, {CHECK}"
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
    if untold.home.take_if(|error| is_overflow(error, groups.len())).is_some() {
        account.output.warn(OVERFLOW);
    }
    if untold.home.is_none() && by_home.is_none() && by_group.is_none() {
        account.ask_home_for_card().await;
    }
    let rest = report(account, &groups, untold);
    by_group.or(by_home).map_or(rest, |error| Err(error.into()))
}

fn report(account: &mut Account, groups: &[Group], untold: Untold) -> Outcome {
    let Untold { home, groups: untold } = untold;
    let mut missed = home.map(|error| warn(account, "your home was not told", error));
    for group in groups {
        // One that only the home has listed stays if `key sync` has to find it.
        account.merge_group(group, untold.iter().any(|(id, _)| *id == group.id()))?;
    }
    for (id, error) in untold {
        let what = format_args!("an earlier key may still work in group {id:.8}");
        missed = Some(warn(account, what, error));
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
