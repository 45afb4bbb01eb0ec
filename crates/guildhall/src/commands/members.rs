//! Who is in a stream, and putting people in or out.

use std::fmt;

use guildhall_protocol::limits::{LISTING_ROWS_MAX, TIMEOUT_S_MAX};
use guildhall_protocol::verify::Rows;
use guildhall_protocol::{Content, Index, MapName, PublicKey, Role, Time};
use serde_json::json;

use super::{saved, saved_about};
use crate::account::Account;
use crate::commits::role_name;
use crate::failure::{Failure, Outcome};
use crate::output::{quoted, timestamp};
use crate::people::Names;
use crate::visit::Place;

const ROWS_PER_WRITE: usize = 1024;

#[derive(clap::Subcommand)]
pub enum MemberCommand {
    /// List a stream's members, checked against its state root
    Roster {
        /// GROUP or GROUP/CIRCLE
        place: Place,
    },
    /// List a stream's bans
    Bans {
        /// GROUP or GROUP/CIRCLE
        place: Place,
    },
    /// Offer a member of the group a place in a circle. They are in once they accept
    Add(Subject),
    /// Leave a circle, or a group with all its circles. You can no longer read them
    Leave {
        /// GROUP or GROUP/CIRCLE
        place: Place,
        /// First retract all your messages and names there. It cannot be undone
        #[arg(long)]
        retract: bool,
    },
    /// Remove a member of lower rank
    Kick(Subject),
    /// Remove a user, and keep them out. It also works on one who has left
    Ban(Subject),
    /// Lift a ban
    Unban(Subject),
    /// Silence someone in all of a group's streams for a while. It outlasts a rejoin
    Timeout {
        /// The group
        group: String,
        /// A name, the start of a key, or a whole key
        user: String,
        /// How long, such as 10m, and at most 30d. Or `off`
        #[arg(value_name = "TIME", value_parser = timeout)]
        length: u32,
    },
    /// List a group's running timeouts
    Timeouts {
        /// The group
        group: String,
    },
    /// As the owner, make a member a moderator or a plain member
    Role {
        #[command(flatten)]
        subject: Subject,
        /// Their new role
        role: Rank,
    },
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Rank {
    Member,
    Moderator,
}

fn timeout(text: &str) -> Result<u32, &'static str> {
    let seconds = super::values::seconds(text)?.0.unwrap_or(0);
    (seconds <= TIMEOUT_S_MAX).then_some(seconds).ok_or("expected at most 30d")
}

/// A user in a stream.
#[derive(clap::Args)]
pub struct Subject {
    /// GROUP or GROUP/CIRCLE
    pub place: Place,
    /// A name, the start of a key, or a whole key
    pub user: String,
}

impl Subject {
    async fn write(
        self,
        account: &mut Account,
        done: &str,
        content: impl FnOnce(PublicKey) -> Content,
    ) -> Outcome {
        let visit = account.visit(&self.place).await?;
        let user = visit.find_user(&self.user).await?;
        let receipt = visit.group.write(visit.stream, content(user.key)).await?;
        saved_about(account.output, done, &user, receipt);
        Ok(())
    }
}

impl MemberCommand {
    pub async fn run(self, account: &mut Account) -> Outcome {
        match self {
            Self::Roster { place } => roster(account, &place).await,
            Self::Bans { place } => bans(account, &place).await,
            Self::Add(Subject { place: Place { circle: None, .. }, .. }) => {
                Err(Failure::usage("people can be added to a circle, but join a group themselves")
                    .next("name GROUP/CIRCLE, or use `guildhall invite create GROUP`"))
            }
            Self::Add(subject) => {
                subject.write(account, "Offered", |user| Content::Offer { user }).await
            }
            Self::Leave { place, retract: true } => {
                let visit = account.visit(&place).await?;
                let left = visit.group.retract_and_leave(visit.stream).await;
                let (count, receipt) = left.map_err(|error| super::repeatable(error, None))?;
                super::messages::counted(account.output, "Retracted", count);
                saved(account.output, "Left", receipt);
                Ok(())
            }
            Self::Leave { place, .. } => {
                let visit = account.visit(&place).await?;
                saved(account.output, "Left", visit.group.leave(visit.stream).await?);
                Ok(())
            }
            Self::Kick(subject) => {
                subject.write(account, "Kicked", |user| Content::Kick { user }).await
            }
            Self::Ban(subject) => {
                let visit = account.visit(&subject.place).await?;
                let user = visit.find_user_or_former(&subject.user).await?;
                let receipt = visit.group.ban(visit.stream, user.key).await?;
                saved_about(account.output, "Banned", &user, receipt);
                Ok(())
            }
            Self::Unban(Subject { place, user }) => {
                let visit = account.visit(&place).await?;
                let user =
                    visit.find("ban", &user, visit.stream, MapName::Bans, "bans PLACE").await?;
                let receipt = visit.group.unban(visit.stream, user.key).await?;
                saved_about(account.output, "Unbanned", &user, receipt);
                Ok(())
            }
            Self::Timeout { group, user, length: for_s } => {
                let visit = account.visit_named(&group).await?;
                let user = visit.find_user_or_former(&user).await?;
                let receipt = visit
                    .group
                    .write(visit.stream, Content::Timeout { user: user.key, for_s })
                    .await?;
                saved_about(
                    account.output,
                    if for_s == 0 { "Lifted the timeout of" } else { "Timed out" },
                    &user,
                    receipt,
                );
                Ok(())
            }
            Self::Timeouts { group } => timeouts(account, &group).await,
            Self::Role { subject, role } => {
                let role = match role {
                    Rank::Member => Role::Member,
                    Rank::Moderator => Role::Moderator,
                };
                subject.write(account, "Role set for", |user| Content::SetRole { user, role }).await
            }
        }
    }
}

async fn roster(account: &mut Account, place: &Place) -> Outcome {
    let visit = account.visit(place).await?;
    let roster = visit.group.roster(visit.stream).await?;
    let mut names = Names::new(&visit.group);
    let has_names = names.are_kept_in(visit.stream);
    if !has_names {
        names.look_up(roster.members.iter().map(|(user, _)| user)).await?;
    }
    let mut members: Vec<_> = roster.members.iter().collect();
    members.sort_by_cached_key(|(_, member)| member.joined);
    let position = |index| visit.state().numbering().position(index);
    for some in members.chunks(ROWS_PER_WRITE) {
        account.output.emit_each(some.iter().map(|(user, member)| Row {
            user,
            name: if has_names { Some(&member.profile.name) } else { names.get(user) },
            role: role_name(member.role),
            joined: position(Index(member.joined)),
            floor: position(Index(member.floor)),
            home: member.profile.home,
            since: member.joined_at,
        }))?;
    }
    Ok(())
}

/// A member, as `roster` prints them.
#[derive(serde::Serialize)]
struct Row<'a> {
    user: &'a PublicKey,
    /// `None` for someone who has left the group meanwhile.
    name: Option<&'a str>,
    role: &'static str,
    joined: u64,
    floor: u64,
    home: Option<PublicKey>,
    #[serde(skip)]
    since: Time,
}

impl fmt::Display for Row<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { user, role, name, since, .. } = *self;
        let name = name.map_or("(has left the group)".into(), quoted);
        write!(formatter, "{user} {role:<9} since {} {name}", timestamp(since))
    }
}

async fn timeouts(account: &mut Account, group: &str) -> Outcome {
    let visit = account.visit_named(group).await?;
    let (timeouts, mut names) = (visit.group.timeouts().await?, Names::new(&visit.group));
    names.look_up(timeouts.iter().map(|(user, _)| *user)).await?;
    let output = account.output.until_closed();
    for (user, until) in &timeouts {
        let name = names.get(user);
        let shown = name.map_or("(is not in the group)".into(), quoted);
        let line = format_args!("{user} until {} {shown}", timestamp(*until));
        output.emit(json!({ "user": user, "name": name, "until": until }), line)?;
    }
    Ok(())
}

async fn bans(account: &mut Account, place: &Place) -> Outcome {
    let visit = account.visit(place).await?;
    let output = account.output.until_closed();
    let mut pages = visit.group.list(visit.stream, MapName::Bans, LISTING_ROWS_MAX);
    while let Some(page) = pages.next().await? {
        let Rows::Bans(rows) = page.rows() else { continue };
        for (user, position) in rows {
            let line = format_args!("{user} banned at position {position}");
            output.emit(json!({ "user": user, "position": position }), line)?;
        }
    }
    Ok(())
}
