//! A group's channels, which every member can read.

use guildhall_client::{Selection, View};
use guildhall_protocol::{Channel, Policy, StreamId};
use serde_json::json;

use super::saved;
use super::values::History;
use crate::account::Account;
use crate::commits::policy_name;
use crate::failure::{Failure, Outcome};
use crate::names::short;
use crate::output::{Output, quoted};
use crate::visit::{Place, Visit};

#[derive(clap::Subcommand)]
pub enum ChannelCommand {
    /// As a moderator, create a channel
    Create {
        /// The group
        group: String,
        /// The channel's name
        name: String,
        /// What those who join the group later may read. It never changes [default: as in the group]
        #[arg(long, value_name = "POLICY")]
        history: Option<History>,
    },
    /// List the group's channels
    List {
        /// The group
        group: String,
    },
    /// Have `tail GROUP` show a channel
    Follow {
        /// GROUP/CHANNEL
        place: Place,
    },
    /// Undo `follow`
    Unfollow {
        /// GROUP/CHANNEL
        place: Place,
    },
    /// As a moderator, give a channel another name
    Rename {
        /// GROUP/CHANNEL
        place: Place,
        /// Its new name
        name: String,
    },
    /// As a moderator, end all posting in a channel. It stays readable
    Archive {
        /// GROUP/CHANNEL
        place: Place,
        /// Let posting go on
        #[arg(long)]
        undo: bool,
    },
}

impl ChannelCommand {
    pub async fn run(self, account: &mut Account) -> Outcome {
        let output = account.output;
        match self {
            Self::Create { group, name, history } => {
                let visit = account.visit_named(&group).await?;
                let history = history.map_or(visit.state().settings().policy(), Policy::from);
                let id = visit.group.create_channel(&name, history).await?;
                let line = format_args!("Created {}: {id}", quoted(&name));
                output.done(json!({ "channel": id, "name": name }), line);
            }
            Self::List { group } => {
                let visit = account.visit_named(&group).await?;
                let followed = visit.group.followed();
                for (id, row) in visit.channels().await? {
                    show(output, id, &row, followed.contains(&id))?;
                }
            }
            Self::Follow { place } => {
                let Visit { group, stream, .. } = visit(account, &place).await?;
                group.follow(stream)?;
                // So that the next `tail --resume` goes on from here. A group's first session has its own start.
                let view = View { first_screen: 0, streams: None, tail: None };
                let only = Selection { only: Some(vec![stream]), ..Selection::default() };
                if group.has_been_read() && group.cursor(stream).is_none() {
                    let mut session = group.select(None, &view, only).await?;
                    while session.next().await?.is_some() {}
                }
                output.done(
                    json!({ "channel": stream }),
                    format_args!("Following {}", short(stream)),
                );
            }
            Self::Unfollow { place } => {
                let Visit { group, stream, .. } = visit(account, &place).await?;
                group.unfollow(stream);
                let line = format_args!("No longer following {}", short(stream));
                output.done(json!({ "channel": stream }), line);
            }
            Self::Rename { place, name } => {
                let Visit { group, stream, .. } = visit(account, &place).await?;
                saved(output, "Renamed", group.rename_channel(stream, &name).await?);
            }
            Self::Archive { place, undo } => {
                let Visit { group, stream, .. } = visit(account, &place).await?;
                let receipt = group.archive_channel(stream, !undo).await?;
                saved(output, if undo { "Reopened" } else { "Archived" }, receipt);
            }
        }
        Ok(())
    }
}

async fn visit(account: &mut Account, place: &Place) -> Outcome<Visit> {
    let visit = Some(account.visit_any(place).await?).filter(|it| it.channel.is_some());
    visit.ok_or_else(|| Failure::usage("that is no channel").next("name GROUP/CHANNEL"))
}

fn show(output: Output, id: StreamId, row: &Channel, is_followed: bool) -> Outcome {
    let history = id.channel_policy().map_or("", policy_name);
    let notes = [(row.is_archived, ", archived"), (is_followed, ", followed")];
    let notes = String::from_iter(notes.iter().filter(|it| it.0).map(|it| it.1));
    output.emit(
        json!({
            "channel": id,
            "name": row.name,
            "history": history,
            "archived": row.is_archived,
            "followed": is_followed,
        }),
        format_args!("{} {}: history {history}{notes}", short(id), quoted(&row.name)),
    )
}
