//! The user's key, home and name.

use std::cell::OnceCell;
use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use guildhall_client::{Client, Error, Group};
use guildhall_protocol::verify::VerifiedSnapshot;
use guildhall_protocol::{Blocked, GroupId, Hint, Problem, Time};
use serde_json::json;

use super::keys::{KeyCommand, find_others_groups};
use super::{saved, values};
use crate::account::Account;
use crate::failure::{Failure, Kind, Outcome};
use crate::output::{quoted, timestamp};
use crate::store::{Hold, Home};

/// How many groups of one server are told of a new home at once.
const TOLD_AT_ONCE: usize = 16;

#[derive(clap::Subcommand)]
pub enum IdentityCommand {
    /// Save your recovery phrase, restore a device from it, or replace a stolen key
    #[command(subcommand)]
    Key(KeyCommand),
    /// Claim a handle at a server, and make it your home
    Register {
        /// The home, as KEY@HOST:PORT,...
        server: Hint,
        /// Also your name in the groups that you join
        #[arg(value_parser = values::label)]
        handle: String,
        /// A token from the server's operator, if it needs one
        #[arg(long, env = "GUILDHALL_TOKEN", hide_env_values = true)]
        token: Option<String>,
    },
    /// Close your account at your home, which frees your handle. You stay in your groups, with no home
    Unregister,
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
pub enum HomeCommand {
    /// Print your home and handle
    Show,
    /// Register at another server, and make it your home in all your groups. It asks for your phrase
    Change {
        /// The new home, as KEY@HOST:PORT,...
        server: Hint,
        /// Your handle there [default: your present one]
        #[arg(long, value_parser = values::label)]
        handle: Option<String>,
        /// A token from the server's operator, if it needs one
        #[arg(long, env = "GUILDHALL_TOKEN", hide_env_values = true)]
        token: Option<String>,
        /// Has no effect: a change of home leaves your names alone
        #[arg(long = "as", value_name = "NAME", hide = true)]
        name: Option<String>,
        /// Go on although your present home does not answer. Then restore each of your other devices
        #[arg(long)]
        anyway: bool,
    },
    /// Do without a home: tell each of your groups, and call their authorities directly
    Clear {
        /// Go on although your present home does not answer. Then restore each of your other devices
        #[arg(long)]
        anyway: bool,
    },
}

impl IdentityCommand {
    pub async fn run(self, account: &mut Account) -> Outcome {
        match self {
            Self::Key(command) => command.run(account).await,
            Self::Register { server, handle, token } => {
                account.ensure_key()?;
                account.hold_home(Hold::Change)?;
                change(account, Some(Home { server, handle }), token, false)
                    .await
                    .map(|()| account.prompt())
            }
            Self::Unregister => {
                account.hold_home(Hold::Change)?;
                let home = account.store.home()?.ok_or(Error::NoHome)?;
                find_others_groups(account).await?;
                account.client(None)?.unregister(&home.handle).await?;
                // The vault has gone too, and may have been the only list of another device's groups.
                if account.store.has_recovery_key()? {
                    account.store.update_reach(|reach| reach.may_lack_groups = true)?;
                }
                settle(account, None, None).await.map_err(|it| {
                    it.next(
                        "your account is closed; tell the other groups later: guildhall home clear",
                    )
                })
            }
            Self::Home(HomeCommand::Show) => {
                let (value, line) = describe_home(account.store.home()?);
                account.output.emit(value, line)
            }
            Self::Home(HomeCommand::Change { server, handle, token, anyway, .. }) => {
                account.hold_home(Hold::Change)?;
                let handle = handle.or(account.store.home()?.map(|home| home.handle));
                let missing =
                    || Failure::usage("you have no handle yet").next("add --handle HANDLE");
                let home = Home { server, handle: handle.ok_or_else(missing)? };
                change(account, Some(home), token, anyway).await
            }
            Self::Home(HomeCommand::Clear { anyway }) => {
                account.hold_home(Hold::Change)?;
                change(account, None, None, anyway).await
            }
            Self::Name { group, name } => {
                let visit = account.visit_named(&group).await?;
                saved(account.output, "Renamed", visit.group.set_name(&name).await?);
                Ok(())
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
async fn change(
    account: &mut Account,
    home: Option<Home>,
    token: Option<String>,
    anyway: bool,
) -> Outcome {
    let (keys, present) = (account.keys()?, account.store.home()?.map(|it| it.server));
    let next = home.as_ref().map(|it| &it.server);
    let moves = present.as_ref().map(|it| it.server) != next.map(|it| it.server);
    let leaves = moves && (present.is_some() || !keys.reach.former_homes.is_empty());
    let is_saved = keys.keyring.recovery().is_some() && keys.unsaved_phrase.is_none();
    // Or a thief could take the user's groups out of the reach of a replacement.
    if is_saved && (leaves || keys.reach.is_move_untold || keys.keyring.at_home(next).is_err()) {
        account.ask_for_phrase()?;
    }
    match find_others_groups(account).await {
        // A replacement on a device that is still there would miss the groups that name the new one.
        Err(failure) if moves && is_saved && !anyway => {
            let cause =
                format!("your home was not changed, since it cannot be told: {}", failure.cause);
            Err(Failure { cause, ..failure }.next(
                "try again later. If it is gone for good: guildhall home change SERVER --anyway",
            ))
        }
        _ => settle(account, home, token).await,
    }
}

/// The move itself.
async fn settle(account: &mut Account, home: Option<Home>, token: Option<String>) -> Outcome {
    let client = account.client_at(home.clone(), None)?;
    if let Some(home) = &home {
        // An account that the home has lost may have listed other devices' groups.
        if account.store.has_home(Some(home.server.server))?
            && let Err(Error::NotRegistered { .. }) = client.deposit(&home.handle, &[]).await
        {
            account.store.update_reach(|reach| reach.may_lack_groups = true)?;
        }
        let registered = match token {
            Some(token) => client.register_with_token(&home.handle, &token).await,
            None => client.register(&home.handle).await,
        };
        registered.map_err(|error| match error {
            Error::Declined { problem: Problem::NotAllowed, .. } => Failure::from(error).next(
                "ask its operator for a token, and add --token TOKEN, or to add your key \
                 (`guildhall key show`) under [allow]",
            ),
            error => error.into(),
        })?;
    }
    let former = account.store.home()?.map(|former| former.server);
    if let Some(former) = &former {
        keep_as_source(account, &client, former)?;
    }
    let keys = account.keys()?;
    if former.is_none() && keys.reach.former_homes.is_empty() && keys.keyring.keys().number == 0 {
        account.as_newcomer();
    }
    account.store.move_home(home.as_ref())?;
    account.store.settle_keys(home.as_ref().map(|it| &it.server), account.given_phrase())?;
    account.tell_former_homes().await?;
    // A replacement that passes this change needs a vault there. The deposit below warns of a failure.
    _ = account.list_groups().await;
    // A join would now name the new home, so it need not wait for the other groups.
    account.share_home()?;
    let mut groups =
        BTreeMap::from_iter(account.joins().groups()?.into_iter().map(|id| (id, None)));
    groups.extend(account.groups()?.into_iter().map(|(id, name)| (id, Some(name))));
    let untold = loop {
        let client = account.client(None)?;
        let untold = tell_groups(account, &client, groups.keys().copied(), former.clone()).await;
        // A replacement in this profile may have ended the key meanwhile.
        if untold.is_empty() || account.keys()?.keyring.keys() == client.keyring().keys() {
            break untold;
        }
    };
    let mut missed = None;
    for (id, failure) in untold {
        let cause = &failure.cause;
        match &groups[&id] {
            Some(name) => account.output.warn(format_args!("{} was not told: {cause}", quoted(name))),
            None => account.output.warn(format_args!(
                "a group that you may have joined was not told: {cause}; to give it up: guildhall group forget {id}"
            )),
        }
        missed = Some(failure);
    }
    account.deposit().await;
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

/// Names the client's home in saved groups, and in those that a join was sent to. Returns those that
/// were not told. Servers are called side by side, and a silent one costs one time-out.
async fn tell_groups(
    account: &mut Account,
    client: &Client,
    groups: impl Iterator<Item = GroupId>,
    former: Option<Hint>,
) -> Vec<(GroupId, Failure)> {
    let (mut by_server, mut missed) =
        (BTreeMap::<_, (Vec<_>, OnceCell<String>)>::new(), Vec::new());
    for id in groups {
        let opened = account.joins().way_to(id).and_then(|way| {
            let hints = Vec::from_iter(way.into_iter().chain(former.clone()));
            account.open(client, id, || client.group(id, &hints))
        });
        match opened {
            Ok(group) => {
                let server = group.chain().map(|chain| chain.current().server).ok_or(id);
                by_server.entry(server).or_default().0.push(group);
            }
            Err(failure) => missed.push((id, failure)),
        }
    }
    let mut answers = stream::select_all(by_server.values().map(|(groups, silence)| {
        let tell = move |group| async move {
            let told = match silence.get() {
                Some(cause) => Err(Failure::new(Kind::Unreachable, cause)),
                None => tell_group(group).await.map(Some).or_else(unless_deleted),
            };
            if let Err(Failure { kind: Kind::Unreachable, cause, .. }) = &told {
                silence.get_or_init(|| cause.clone());
            }
            (Group::id(group), told)
        };
        stream::iter(groups).map(tell).buffer_unordered(TOLD_AT_ONCE)
    }));
    while let Some((id, answer)) = answers.next().await {
        let noted =
            answer.and_then(|it| it.map_or(Ok(()), |it| note_told(account, client, id, it)));
        missed.extend(noted.err().map(|failure| (id, failure)));
    }
    missed
}

/// No home can read in a deleted group. If it is rescued, each command warns of the home that it names.
fn unless_deleted(error: Error) -> Outcome<Option<Told>> {
    match error {
        Error::Blocked { block, .. } if block.what == Blocked::DeletedGroup => Ok(None),
        error => Err(error.into()),
    }
}

/// The group's time, and its snapshot if the user is a member.
type Told = (Time, Option<VerifiedSnapshot>);

/// It writes even if the roster has that home already, since only that ends the turn of a change that
/// is still on its way.
async fn tell_group(group: &Group) -> Result<Told, Error> {
    // Taken first, so that a join which it has outlived cannot land after the refusal below.
    let time = group.time().await?;
    match group.set_home().await {
        Ok(_) => Ok((time, Some(group.snapshot().await?))),
        Err(Error::NotMember) => Ok((time, None)),
        Err(error) => Err(error),
    }
}

fn note_told(
    account: &mut Account,
    client: &Client,
    id: GroupId,
    (time, snapshot): Told,
) -> Outcome {
    let joins = account.joins();
    if let Some(snapshot) = snapshot {
        account.turn_to(id);
        account.saw(&snapshot);
        return account.save().map(|()| joins.forget(id));
    }
    joins.expire(id, time);
    joins.last_astray(id, client.profile().home)?.map_or(Ok(()), |deadline| {
        let cause = format_args!("your join can still arrive until {}", timestamp(deadline));
        Err(Failure::new(Kind::OutcomeUnknown, cause))
    })
}
