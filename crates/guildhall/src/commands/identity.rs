//! The user's key, home and name.

use std::collections::BTreeMap;

use guildhall_client::{Client, Error, Fault};
use guildhall_protocol::{GroupId, Hint, Profile};
use serde_json::json;

use super::{saved, values};
use crate::account::Account;
use crate::failure::{Failure, Kind, Outcome};
use crate::files;
use crate::joins::OpenJoin;
use crate::output::{quoted, timestamp};
use crate::store::{Hold, Home};

#[derive(clap::Subcommand)]
pub enum IdentityCommand {
    /// Make or show your key, which is your identity
    #[command(subcommand)]
    Key(KeyCommand),
    /// Claim a handle at a server, and make it your home
    Register {
        /// The home, as KEY@HOST:PORT,...
        server: Hint,
        /// Also your name in the groups that you join
        #[arg(value_parser = values::label)]
        handle: String,
    },
    /// Show or change the server that relays for you
    #[command(subcommand)]
    Home(HomeCommand),
    /// Change your name in a group
    Name {
        /// The group
        group: String,
        /// A label, which others may take too
        #[arg(value_parser = values::label)]
        name: String,
    },
}

#[derive(clap::Subcommand)]
pub enum KeyCommand {
    /// Make a key. An existing one is never overwritten
    New,
    /// Print your public key
    Show,
}

#[derive(clap::Subcommand)]
pub enum HomeCommand {
    /// Print your home and handle
    Show,
    /// Register at another server, and name it as your home in each of your groups
    Change {
        /// The new home, as KEY@HOST:PORT,...
        server: Hint,
        /// Your handle there [default: your present one]
        #[arg(long, value_parser = values::label)]
        handle: Option<String>,
        /// Your name in a group where it cannot be read, and this profile has never seen it
        #[arg(long = "as", value_name = "NAME", value_parser = values::label)]
        name: Option<String>,
    },
    /// Do without a home: tell each of your groups, and call their authorities directly
    Clear,
}

impl IdentityCommand {
    pub async fn run(self, account: &mut Account) -> Outcome {
        match self {
            Self::Key(command) => command.run(account),
            Self::Register { server, handle } => {
                account.ensure_key()?;
                account.hold_home(Hold::Change);
                settle(account, Some(Home { server, handle }), None).await
            }
            Self::Home(HomeCommand::Show) => {
                let (value, line) = describe_home(account.store.home()?);
                account.output.emit(value, line)
            }
            Self::Home(HomeCommand::Change { server, handle, name }) => {
                account.hold_home(Hold::Change);
                let handle = handle.or(account.store.home()?.map(|home| home.handle));
                let missing =
                    || Failure::usage("you have no handle yet").next("add --handle HANDLE");
                let home = Home { server, handle: handle.ok_or_else(missing)? };
                settle(account, Some(home), name).await
            }
            Self::Home(HomeCommand::Clear) => {
                account.hold_home(Hold::Change);
                settle(account, None, None).await
            }
            Self::Name { group, name } => {
                account.hold_home(Hold::Keep);
                let visit = account.visit_named(&group).await?;
                let profile =
                    Profile { name: name.clone(), home: visit.state().member().profile.home };
                saved(account.output, "Renamed", visit.group.set_profile(profile).await?);
                account.name_user(&name);
                Ok(())
            }
        }
    }
}

impl KeyCommand {
    fn run(self, account: &Account) -> Outcome {
        let path = account.store.key_file();
        let value = |user| json!({ "user": user, "file": path.to_string_lossy() });
        match self {
            Self::New if path.exists() => {
                Err(Failure::local(format_args!("{} already exists", path.display()))
                    .next("for a second identity, use another --profile"))
            }
            Self::New => {
                let user = files::create_key(&path)?.public();
                account.output.done(value(user), user);
                Ok(())
            }
            Self::Show => {
                let user = account.key()?.public();
                account.output.emit(value(user), user)
            }
        }
    }
}

fn describe_home(home: Option<Home>) -> (serde_json::Value, String) {
    match home {
        Some(Home { server, handle }) => (
            json!({ "home": server.to_string(), "handle": handle }),
            format!("You are {} at {server}", quoted(&handle)),
        ),
        None => (json!({ "home": null }), "You have no home.".into()),
    }
}

/// Moves to `home`. Repeating it finishes a move that some group missed.
async fn settle(account: &mut Account, home: Option<Home>, name: Option<String>) -> Outcome {
    let client = account.client_at(home.clone(), None)?;
    if let Some(home) = &home {
        client.register(&home.handle).await?;
    }
    let mut joins = account.joins().open()?;
    joins.retain(|join| Some(join.home) != client.profile().home);
    let sources = NameSources { former: account.store.home()?, given: name };
    if let Some(former) = &sources.former {
        keep_as_source(account, &client, &former.server)?;
        joins.iter_mut().for_each(|join| join.hints.push(former.server.clone()));
    }
    account.store.set_home(home.as_ref())?;
    let mut joins = BTreeMap::from_iter(joins.iter().map(|join| (join.group, join)));
    let mut missed = None;
    for (id, name) in account.groups()? {
        if let Err(failure) = tell_group(account, &client, id, joins.remove(&id), &sources).await {
            account.output.warn(format_args!("{} was not told: {}", quoted(&name), failure.cause));
            missed = Some(failure);
        }
    }
    for (id, join) in joins {
        if let Err(failure) = tell_group(account, &client, id, Some(join), &sources).await {
            account.output.warn(format_args!(
                "a group that you may have joined was not told: {}; to give it up: guildhall group forget {id}",
                failure.cause
            ));
            missed = Some(failure);
        }
    }
    match missed {
        None => {
            let (value, line) = describe_home(home);
            account.output.done(value, line);
            Ok(())
        }
        Some(failure) => Err(failure.after_change().next(
            "your home has changed, but an earlier one can read for you in the groups that were \
            not told: repeat this command later",
        )),
    }
}

/// The former home may be the only server that knows where a group has gone.
fn keep_as_source(account: &mut Account, client: &Client, former: &Hint) -> Outcome {
    for (id, name) in account.store.groups()? {
        if name.is_ok() {
            account.open(client, id, || client.group(id, &[]))?.add_hint(former.clone());
        }
    }
    account.save()
}

/// Where to get the user's name, which a change of home must repeat, if the new home cannot read it.
struct NameSources {
    former: Option<Home>,
    given: Option<String>,
}

impl NameSources {
    /// The name, and whether it was read from the roster just now.
    async fn name_in(
        &self,
        account: &mut Account,
        id: GroupId,
        join: Option<&OpenJoin>,
    ) -> Outcome<Option<(String, bool)>> {
        let present = account.store.home()?.map(|home| home.server.server);
        if self.former.as_ref().is_some_and(|former| Some(former.server.server) != present) {
            let client = account.client_at(self.former.clone(), None)?;
            let hints = join.map_or(&[][..], |join| &join.hints);
            let group = account.open(&client, id, || client.group(id, hints))?;
            if let Ok(snapshot) = group.snapshot().await {
                return Ok(Some((snapshot.streams()[0].member().profile.name.clone(), true)));
            }
        }
        // Never the name in `join`, which is not the user's if they were a member already.
        let seen = account.store.group(id)?.and_then(|saved| saved.own_name);
        // The given one may be meant for another group, and would give a pseudonym away.
        Ok(seen.or_else(|| self.given.clone()).map(|name| (name, false)))
    }
}

/// Names the client's home in a saved group, or in the one that `join` was for.
async fn tell_group(
    account: &mut Account,
    client: &Client,
    id: GroupId,
    join: Option<&OpenJoin>,
    sources: &NameSources,
) -> Outcome {
    let hints = join.map_or(&[][..], |join| &join.hints);
    let group = account.open(client, id, || client.group(id, hints))?;
    let home = client.profile().home;
    let may_land = match join {
        Some(join) if group.time().await? <= join.deadline => Some(timestamp(join.deadline)),
        _ => None,
    };
    match group.snapshot().await {
        Ok(snapshot) => {
            account.saw(&snapshot);
            let old = &snapshot.streams()[0].member().profile;
            if old.home != home {
                group.set_profile(Profile { name: old.name.clone(), home }).await?;
            }
        }
        Err(Error::NotMember) => {
            if let Some(until) = may_land {
                let cause = format_args!("your join can still arrive until {until}");
                return Err(Failure::new(Kind::OutcomeUnknown, cause));
            }
            join.inspect(|join| account.joins().expire(id, join.deadline));
            return Ok(());
        }
        // Only the new home leads there, and it may pass on a write but not read the user's row.
        Err(Error::Unreachable { tried })
            if tried.iter().any(|it| it.fault == Fault::WrongHome) =>
        {
            group.take_incidents();
            let Some((name, is_read)) = sources.name_in(account, id, join).await? else {
                let cause = "your name there cannot be read; give it: guildhall home change SERVER --as NAME";
                return Err(Failure::new(Kind::Unreachable, cause));
            };
            // The first client now avoids the home.
            let client = account.client(None)?;
            let group = account.open(&client, id, || client.group(id, hints))?;
            group.set_profile(Profile { name: name.clone(), home }).await?;
            if !is_read {
                account.output.warn(format_args!(
                "your name in group {id:.8} could not be read, and is now {}; to change it: guildhall name GROUP NAME",
                quoted(&name)
            ));
            }
            account.saw(&group.snapshot().await?);
        }
        Err(error) => return Err(error.into()),
    }
    Ok(())
}
