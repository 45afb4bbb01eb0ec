//! Sending messages, and taking them back.

use std::collections::BTreeSet;
use std::io::Read;

use guildhall_client::Error;
use guildhall_protocol::limits::MESSAGE_BYTES_MAX;
use guildhall_protocol::{Positions, Refusal, Role};
use serde_json::json;

use super::{repeatable, saved, values};
use crate::account::Account;
use crate::failure::{Failure, Kind, OrFail, Outcome};
use crate::output::Output;
use crate::visit::Place;

#[derive(clap::Subcommand)]
pub enum MessageCommand {
    /// Send a message, and print its signed receipt
    Send {
        /// GROUP or GROUP/CIRCLE
        place: Place,
        /// The message. Without it, standard input is sent byte for byte
        text: Vec<String>,
        /// Its content type
        #[arg(long = "type", value_name = "TYPE", default_value = "text/plain")]
        #[arg(value_parser = values::label)]
        content_type: String,
    },
    /// Purge a message, a name or a topic of your own
    Retract {
        /// GROUP or GROUP/CIRCLE
        place: Place,
        /// The message's position
        #[arg(required_unless_present = "all")]
        position: Option<u64>,
        /// All your messages and names there, also from before you last joined. GROUP includes its
        /// channels, and no circle
        #[arg(long, conflicts_with = "position")]
        all: bool,
    },
    /// As a moderator, purge the messages and former names at some positions. A name or a topic
    /// that is in use goes only if its position is given by itself. It cannot be undone
    Purge {
        /// GROUP or GROUP/CIRCLE
        place: Place,
        /// Such as 7, or 10-20 with both ends included
        #[arg(required_unless_present = "author")]
        #[arg(value_delimiter = ',', value_parser = values::positions)]
        positions: Vec<Positions>,
        /// Instead, all the messages and names of this user, who may have left. May be repeated
        #[arg(long, value_name = "USER", conflicts_with = "positions")]
        author: Vec<String>,
        /// Only theirs since then: such as 2h for that long ago, or a time as `tail` prints it
        #[arg(long, value_name = "TIME", value_parser = values::since, conflicts_with = "positions")]
        since: Option<values::Since>,
    },
}

impl MessageCommand {
    pub async fn run(self, account: &mut Account) -> Outcome {
        let (done, receipt) = match self {
            Self::Send { place, text, content_type } => {
                let body = body(&text)?;
                let visit = account.visit_any(&place).await?;
                ("Sent", visit.group.send(visit.stream, &content_type, body.into()).await?)
            }
            Self::Retract { place, position: None, .. } => {
                let visit = account.visit_any(&place).await?;
                let count = visit
                    .group
                    .retract_all(visit.stream)
                    .await
                    .map_err(|it| repeatable(it, None))?;
                counted(account.output, "Retracted", count);
                return Ok(());
            }
            Self::Retract { place, position: Some(position), .. } => {
                let visit = account.visit_any(&place).await?;
                ("Retracted", visit.group.retract(visit.stream, position).await?)
            }
            Self::Purge { place, author, since, .. } if !author.is_empty() => {
                return purge_authors(account, &place, &author, since).await;
            }
            Self::Purge { place, positions, .. } => {
                return super::purge::positions(account, &place, positions).await;
            }
        };
        saved(account.output, done, receipt);
        Ok(())
    }
}

async fn purge_authors(
    account: &mut Account,
    place: &Place,
    named: &[String],
    since: Option<values::Since>,
) -> Outcome {
    let (visit, mut authors) = (account.visit_any(place).await?, BTreeSet::new());
    if visit.state().member().role == Role::Member {
        return Err(Error::Refused(Refusal::NotAllowed).into());
    }
    let since = since.map(|it| it.at(visit.snapshot.time(), account.output)).transpose()?;
    for user in named {
        authors.insert(visit.find_user_or_former(user).await?.key);
    }
    let cleared = visit.group.clear_authors(visit.stream, &authors, since.unwrap_or(0)).await;
    let cleared = cleared.map_err(|it| repeatable(it, since))?;
    counted(account.output, "Purged", cleared.purged);
    super::purge::warn_of_lasting(account.output, &cleared.lasting);
    // Their names may just have been purged.
    let ids = Vec::from_iter(authors.iter().map(|it| format!("--author {it}"))).join(" ");
    super::purge::below_floor(&cleared.unseen).map_or(Ok(()), |left| {
        Err(Failure::new(Kind::Refused, format_args!("you may not {left}, where more may lie"))
            .after_change()
            .next(format_args!("have a moderator who came earlier repeat this command with {ids}")))
    })
}

/// Prints how many texts a command took, after the word for what it did.
pub fn counted(output: Output, done: &str, count: usize) {
    output.done(
        json!({ done.to_lowercase(): count }),
        format_args!("{done} {count} messages and names"),
    );
}

fn body(words: &[String]) -> Outcome<Vec<u8>> {
    let mut body = words.join(" ").into_bytes();
    if words.is_empty() {
        let mut input = std::io::stdin().take(MESSAGE_BYTES_MAX as u64 + 1);
        input.read_to_end(&mut body).cannot("read standard input")?;
    }
    match body.len() {
        0 => Err(Failure::usage("the message is empty").next("give its text after the place")),
        1..=MESSAGE_BYTES_MAX => Ok(body),
        _ => Err(Failure::usage(format_args!("a message has at most {MESSAGE_BYTES_MAX} bytes"))
            .next("split it, or send a link")),
    }
}
