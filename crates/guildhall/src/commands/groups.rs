//! Founding, listing and inspecting groups and circles.

use guildhall_protocol::Hint;
use guildhall_protocol::verify::VerifiedStream;
use serde_json::{Value, json};

use super::founding::found;
use super::values::{self, History};
use crate::account::Account;
use crate::commits::role_name;
use crate::failure::{Failure, Outcome};
use crate::names::short;
use crate::output::{Output, quoted, timestamp};
use crate::store::Hold;
use crate::visit::{Visit, check_name, own_streams};

#[derive(clap::Subcommand)]
pub enum GroupCommand {
    /// Found a group that you own
    Create {
        /// The group's name
        name: String,
        /// The server that will govern it [default: your home]
        #[arg(long)]
        server: Option<Hint>,
        /// What new members may read
        #[arg(long, value_name = "POLICY", default_value = "since-join")]
        history: History,
        /// Your own name in the group [default: your handle]
        #[arg(long = "as", value_name = "NAME", value_parser = values::label)]
        own_name: Option<String>,
    },
    /// List the groups that this profile knows, without calling anyone
    List,
    /// Show a group's verified chain of authorities, and your streams in it
    Show {
        /// The group. With --server it may be the whole id of one that this profile has not seen
        group: String,
        /// Another server to ask, when those that you know of have moved or gone
        #[arg(long)]
        server: Vec<Hint>,
    },
    /// As the owner, have a held group go on from its server's copy. What that lacks is declared lost
    Reopen {
        /// The group
        group: String,
        /// An earlier server of the group, or a handoff's target, that holds a copy [default: its last]
        #[arg(long)]
        server: Option<Hint>,
        /// Go on even if no other server answers, or at a handoff's target. If the group is still served elsewhere, it then has two histories
        #[arg(long)]
        risk_fork: bool,
    },
    /// As the owner, end a dispute between rival branches. What was written on the others is declared lost
    Settle {
        /// The group
        group: String,
        /// The server whose branch is kept [default: this profile's, unless only another goes on]
        #[arg(long)]
        server: Option<Hint>,
    },
    /// As the owner, say whether the group's server may declare a loss without you. For a new group it may
    StandingOrder {
        /// The group
        group: String,
        /// Whether it may
        #[arg(value_parser = ["give", "withdraw"])]
        word: String,
    },
    /// As the owner, close a group and its circles: nobody can join or post. Members can still read, retract and leave
    Close {
        /// The group
        group: String,
        /// Open it again
        #[arg(long)]
        undo: bool,
    },
    /// Drop what this profile has verified of a group. It does not leave the group
    Forget {
        /// The group
        group: String,
    },
}

#[derive(clap::Subcommand)]
pub enum CircleCommand {
    /// Create a circle that you own
    Create {
        /// The group
        group: String,
        /// The circle's name
        name: String,
        /// What new members may read
        #[arg(long, value_name = "POLICY", default_value = "since-join")]
        history: History,
    },
    /// List the circles that you are in
    List {
        /// The group
        group: String,
    },
}

impl GroupCommand {
    pub async fn run(self, account: &mut Account) -> Outcome {
        let output = account.output;
        match self {
            Self::Create { name, server, history, own_name } => {
                let server = server.or(account.store.home()?.map(|home| home.server));
                let missing =
                    || Failure::usage("you have no home").next("add --server KEY@HOST:PORT");
                let server = server.ok_or_else(missing)?;
                account.ensure_key()?;
                account.hold_home(Hold::Keep)?;
                let client = account.client(own_name)?;
                let id = found(account, &client, &server, &name, history.into()).await?;
                output.done(
                    json!({ "group": id, "name": name }),
                    format_args!("Founded {}: {id}", quoted(&name)),
                );
                account.deposit().await;
                account.prompt();
                Ok(())
            }
            Self::List => account.groups()?.iter().try_for_each(|(id, name)| {
                output.emit(
                    json!({ "group": id, "name": name }),
                    format_args!("{id} {}", quoted(name)),
                )
            }),
            Self::Show { group, server } => {
                let whole = group.parse().ok().filter(|_| !server.is_empty());
                let id = whole.map_or_else(|| account.find_group(&group), Ok)?;
                let visit = account.visit_group(id, &server).await?;
                check_name(&group, &visit.snapshot)?;
                show(output, &visit).await
            }
            Self::Reopen { group, server, risk_fork } => {
                super::lost::reopen(account, &group, server, risk_fork).await
            }
            Self::Settle { group, server } => super::settle::settle(account, &group, server).await,
            Self::StandingOrder { group, word } => {
                let (group, is_given) = (account.visit_named(&group).await?.group, word == "give");
                group.set_standing_order(is_given).await?;
                let value = json!({ "group": group.id(), "standing_order": is_given });
                output.done(value, standing_order(is_given));
                Ok(())
            }
            Self::Close { group, undo } => {
                let visit = account.visit_named(&group).await?;
                let content = guildhall_protocol::Rule::Closed(!undo).into();
                let receipt = visit.group.write(visit.stream, content).await?;
                super::saved(output, if undo { "Opened" } else { "Closed" }, receipt);
                Ok(())
            }
            Self::Forget { group } => {
                let joins = account.joins();
                let id = match group.parse() {
                    Ok(id)
                        if matches!(account.store.group(id), Ok(None))
                            && joins.groups()?.contains(&id) =>
                    {
                        id
                    }
                    _ => {
                        let id = account.find_group(&group)?;
                        account.store.forget_group(id).map(|()| id)?
                    }
                };
                joins.forget(id);
                if account.store.has_recovery_key()? {
                    // Its roster names no home, and now nothing will tell it of one.
                    let is_homeless = account.store.home()?.is_none();
                    account.store.update_reach(|reach| {
                        reach.forgotten.insert(id);
                        reach.has_unfollowed_groups |= is_homeless;
                    })?;
                }
                output.done(json!({ "group": id }), format_args!("Forgot {id}"));
                Ok(())
            }
        }
    }
}

impl CircleCommand {
    pub async fn run(self, account: &mut Account) -> Outcome {
        let (Self::Create { group, .. } | Self::List { group }) = &self;
        let visit = account.visit_named(group).await?;
        let output = account.output;
        match self {
            Self::Create { name, history, .. } => {
                let id = visit.group.create_circle(&name, history.into()).await?;
                output.done(
                    json!({ "circle": id, "name": name }),
                    format_args!("Created {}: {id}", quoted(&name)),
                );
                Ok(())
            }
            Self::List { .. } => visit
                .circles()
                .try_for_each(|circle| output.emit(stream_json(circle), stream_line(circle))),
        }
    }
}

fn standing_order(is_given: bool) -> &'static str {
    match is_given {
        true => "After a restore, its server may reopen it without the owner",
        false => {
            "After a restore, only its owner can reopen it; see `guildhall group standing-order`"
        }
    }
}

async fn show(output: Output, Visit { group, snapshot, .. }: &Visit) -> Outcome {
    group.update_chain().await?;
    let chain = group.chain().expect("a snapshot is verified by a chain");
    let mut card = group.card();
    card.iter_mut().for_each(|card| card.hint.addresses.dedup());
    let mut lines = vec![format!("Group  {}", group.id()), format!("Owner  {}", chain.owner())];
    lines.extend(card.iter().map(|card| format!("Server {} {}", quoted(&card.name), card.hint)));
    lines.extend(chain.tenures().iter().map(|tenure| {
        let (server, key) = (short(tenure.server), short(tenure.key));
        let loss =
            |copied| format!(", by loss {} from a copy of {}", tenure.loss, timestamp(copied));
        let loss = tenure.copied.map(loss).unwrap_or_default();
        format!("Tenure {}: server {server}, key {key}{loss}", tenure.number)
    }));
    let standby = chain.provisions().standby;
    lines.extend(
        standby.map(|it| format!("Standby: server {}, which reads every circle", short(it))),
    );
    lines.extend(own_streams(snapshot).map(|stream| format!("Stream {}", stream_line(stream))));
    match standby {
        _ if chain.owner() != group.client().user() => {}
        Some(_) => super::standby::introduce_owner(output, group, &chain).await,
        None => output.note(super::standby::NONE),
    }
    if chain.owner() == group.client().user() && !chain.provisions().has_standing_order {
        output.note(standing_order(false));
    }
    let value = json!({
        "group": group.id(),
        "owner": chain.owner(),
        "standing_order": chain.provisions().has_standing_order,
        "standby": standby,
        "server": card.map(|card| card.hint.to_string()),
        "tenures": chain.tenures(),
        "streams": own_streams(snapshot).map(stream_json).collect::<Vec<_>>(),
    });
    output.emit_lines(value, lines)
}

/// A stream, and the user's place in it.
pub fn stream_json(stream: &VerifiedStream) -> Value {
    json!({
        "stream": stream.id(),
        "name": stream.settings().name,
        "members": stream.tip().roots().members,
        "role": role_name(stream.member().role),
        "floor": stream.readable().start,
        "head": stream.readable().end - 1,
    })
}

/// [`stream_json`] for people.
pub fn stream_line(stream: &VerifiedStream) -> String {
    format!(
        "{} {}: {} in it, you as {}, positions {}-{} readable",
        short(stream.id()),
        quoted(&stream.settings().name),
        stream.tip().roots().members,
        role_name(stream.member().role),
        stream.readable().start,
        stream.readable().end - 1,
    )
}
