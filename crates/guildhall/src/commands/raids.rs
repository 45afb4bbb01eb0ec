//! Locking a group down, and clearing up after everyone who came by one invite.

use std::collections::BTreeSet;

use guildhall_client::{Cleared, Error, Raid};
use guildhall_protocol::{Refusal, Rule};
use serde_json::json;

use super::named_invites::named_invites;
use super::values::{self, Since};
use crate::account::Account;
use crate::failure::{Failure, Kind, Outcome};
use crate::names::short;
use crate::output::{quoted, timestamp};
use crate::visit::Place;

#[derive(clap::Args)]
pub struct Lockdown {
    /// The group
    group: String,
    /// Lift it
    #[arg(long)]
    undo: bool,
}

impl Lockdown {
    pub async fn run(self, account: &mut Account) -> Outcome {
        let visit = account.visit_named(&self.group).await?;
        let receipt = visit.group.write(visit.stream, Rule::Locked(!self.undo).into()).await?;
        super::saved(account.output, if self.undo { "Lifted" } else { "Locked down" }, receipt);
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct ClearRaid {
    /// GROUP or GROUP/CIRCLE
    place: Place,
    /// The invite's link, or its id from `invite list` or `history`
    invite: String,
    /// When the raid began: such as 20m for that long ago, or a time as `tail` prints it
    #[arg(long, value_name = "TIME", value_parser = values::since)]
    since: Since,
    /// Spare this user. May be repeated. Moderators are always spared
    #[arg(long, value_name = "USER")]
    except: Vec<String>,
    /// List who would be banned, and change nothing
    #[arg(long)]
    dry_run: bool,
}

impl ClearRaid {
    pub async fn run(self, account: &mut Account) -> Outcome {
        let (visit, output) = (account.visit(&self.place).await?, account.output);
        let (stream, since) = (visit.stream, self.since.at(visit.snapshot.time(), output)?);
        let invites = named_invites(&visit, &self.invite).await?;
        let &(_, invite) = invites.iter().find(|it| it.0 == stream).ok_or_else(|| {
            Failure::usage("that link holds no invite to this stream")
                .next("name the place that it was made for")
        })?;
        let mut raid = Raid { stream, invite, since, spared: BTreeSet::new() };
        for user in &self.except {
            raid.spared.insert(visit.find_user_or_former(user).await?.key);
        }
        if self.dry_run {
            visit.warn_of_floor(output, since);
            return visit.group.raiders(&raid).await?.iter().try_for_each(|(user, raider)| {
                let value =
                    json!({ "user": user, "name": raider.name, "banned": raider.is_banned });
                let note = if raider.is_banned { " (banned already)" } else { "" };
                output.emit(value, format_args!("{user} {}{note}", quoted(&raider.name)))
            });
        }
        let failure = |error| super::repeatable(error, Some(since));
        let Cleared { banned, purged, unmoderated, unbanned, unpurged, lasting, unseen } =
            visit.group.clear_raid(&raid).await.map_err(failure)?;
        // The rest of a leaked link would let any member into its circles.
        for &(other, key) in invites.iter().filter(|it| it.0 != stream) {
            match visit.group.pause_invite(other, key, true).await {
                Ok(_) | Err(Error::Refused(Refusal::NoSuchTarget)) => {}
                Err(Error::Refused(Refusal::NotAllowed | Refusal::NoAccess)) => output.warn(format_args!(
                    "the link may still admit people to {}, which you do not moderate: have a moderator there pause it",
                    short(other)
                )),
                Err(error) => return Err(failure(error).after_change()),
            }
        }
        super::purge::warn_of_lasting(output, &lasting);
        if !unmoderated.is_empty() {
            let circles = Vec::from_iter(unmoderated.iter().map(short)).join(", ");
            output.warn(format_args!(
                "nothing was purged in the circles that you do not moderate: {circles}"
            ));
        }
        output.done(
            json!({ "invite": invite, "since": since, "banned": banned, "purged": purged }),
            format_args!(
                "The invite {} admits nobody now. Of those who came by it since {}, banned {banned}, and purged {purged} messages and names",
                short(invite),
                timestamp(since)
            ),
        );
        let bans = unbanned.iter().map(|user| format!("ban {user}"));
        let purges = unpurged.iter().map(|stream| format!("purge all of it in {}", short(stream)));
        let reads = super::purge::below_floor(&unseen);
        let left = Vec::from_iter(bans.chain(purges).chain(reads)).join(", or ");
        match left.is_empty() {
            true => Ok(()),
            false => Err(Failure::new(Kind::Refused, format_args!("you may not {left}"))
                .after_change()
                .next(format_args!(
                    "have the owner repeat this command with --since {}",
                    timestamp(since)
                ))),
        }
    }
}
