//! What only an owner does: passing ownership on, and handing a group to another server.

use guildhall_client::{Error, Group};
use guildhall_protocol::{ClockFault, GroupId, HandoffOutcome, Hint, StreamId, Tenure};
use serde_json::json;

use super::members::Subject;
use super::saved_about;
use crate::account::Account;
use crate::failure::{Failure, Kind, Outcome};
use crate::names::short;
use crate::process::Stop;
use crate::visit::{check_name, confirm_name};

#[derive(clap::Subcommand)]
pub enum GovernanceCommand {
    /// Make another member the owner, and step down to moderator
    Owner(Subject),
    /// As the owner, hand a group to another server, which will be able to read all of it
    Handoff {
        /// The group
        group: String,
        /// The next authority, as KEY@HOST:PORT,...
        #[arg(required_unless_present = "renew")]
        server: Option<Hint>,
        /// Hand it to the server that has it now, which renews the tenure key
        #[arg(long, conflicts_with = "server")]
        renew: bool,
        /// Hand it on even if its server has lost commits that you have seen. They are then gone for good
        #[arg(long, conflicts_with = "renew")]
        accept_loss: bool,
        /// Go on although the server no longer shows this circle, which you have left or were put out of. May be repeated
        #[arg(long, value_name = "CIRCLE_ID", conflicts_with = "renew")]
        without: Vec<StreamId>,
    },
    /// As the owner, name, check or dismiss the server that keeps a copy for a rescue
    #[command(subcommand)]
    Standby(super::standby::StandbyCommand),
    /// As the owner, have a group whose server is lost go on at its standby. What that lacks is declared lost
    Rescue {
        /// The group
        group: String,
        /// The standby, if this profile does not know its addresses
        #[arg(long)]
        server: Option<Hint>,
        /// Go on even if nobody promises that the old server stops signing. If it still runs, the group then has two histories
        #[arg(long)]
        risk_fork: bool,
    },
}

impl GovernanceCommand {
    pub async fn run(self, account: &mut Account) -> Outcome {
        match self {
            Self::Owner(Subject { place, user }) => {
                let visit = account.visit(&place).await?;
                let user = visit.find_user(&user).await?;
                let receipt = visit.group.pass_ownership(visit.stream, user.key).await?;
                saved_about(account.output, "Ownership passed to", &user, receipt);
                Ok(())
            }
            Self::Standby(command) => command.run(account).await,
            Self::Rescue { group, server, risk_fork } => {
                super::lost::rescue(account, &group, server, risk_fork).await
            }
            Self::Handoff { group, server, accept_loss, without, .. } => {
                hand_off(account, &group, server, accept_loss, &without).await
            }
        }
    }
}

fn open(account: &mut Account, id: GroupId) -> Outcome<Group> {
    let client = account.client(None)?;
    account.open(&client, id, || client.group(id, &[]))
}

/// The group that the user calls `name`, and its present tenure.
async fn locate(
    account: &mut Account,
    (id, name): (GroupId, &str),
    accepts_loss: bool,
) -> Outcome<(Group, Tenure)> {
    if accepts_loss {
        // A snapshot would fail for the loss, and stop an honest server that was rolled back.
        let group = open(account, id)?;
        let tenure = *group.locate().await?.current();
        confirm_name(name, &group).await?;
        return Ok((group, tenure));
    }
    let visit = account.visit_group(id, &[]).await?;
    check_name(name, &visit.snapshot)?;
    let tenure = *visit.group.locate().await?.current();
    Ok((visit.group, tenure))
}

/// Nobody may answer because the group is released to `target` already, and is waiting for its owner.
/// Returns whether that was so.
async fn finish(account: &mut Account, id: GroupId, target: Option<&Hint>) -> Outcome<bool> {
    let Some(target) = target else { return Ok(false) };
    account.save()?;
    Ok(open(account, id)?.finish_handoff(target).await)
}

async fn hand_off(
    account: &mut Account,
    group: &str,
    server: Option<Hint>,
    accepts_loss: bool,
    without: &[StreamId],
) -> Outcome {
    let id = account.find_group(group)?;
    let mut located = locate(account, (id, group), accepts_loss).await;
    let was_finished = located.as_ref().is_err_and(|failure| failure.kind == Kind::Unreachable)
        && finish(account, id, server.as_ref()).await?;
    if was_finished {
        located = locate(account, (id, group), accepts_loss).await;
    }
    let (group, before) = located?;
    group.accept_missing(without);
    let unknown =
        || Failure::usage("the authority's addresses are not known").next("name the server");
    let is_renewal = server.is_none();
    let target = server.or(group.card().map(|card| card.hint)).ok_or_else(unknown)?;
    if is_renewal {
        account.output.note("Renewing the key. The renewal goes on if you interrupt this.");
    } else if target.server != before.server {
        account.output.note(
            "Copying the history. The handoff goes on if you interrupt this; repeat it to wait again.",
        );
    }
    let order = async {
        match (is_renewal, accepts_loss) {
            (true, _) => group.hand_off(&target).await,
            (false, false) => group.move_to(&target).await,
            (false, true) => group.move_despite_loss(&target).await,
        }
    };
    // The profile must be saved with the target, which may have to be told of the next handoff.
    let mut stop = Stop::catch()?;
    let handed = tokio::select! {
        biased;
        handed = order => handed,
        () = stop.requested() => {
            let failure = Failure::new(Kind::Interrupted, "interrupted; the handoff may go on");
            return Err(failure.next("`guildhall group show` says who governs"));
        }
    };
    let tenure = handed.map_err(|error| match error {
        Error::PartlyDone { .. } => {
            let failure = Failure::from(error);
            let cause = format!("the group is handed off, but its new server has not served you: {}", failure.cause);
            Failure { cause, ..failure }
        }
        Error::CirclesMissing { ref circles } => {
            let flags = String::from_iter(circles.iter().map(|it| format!(" --without {it}")));
            Failure::new(Kind::Refused, &error).next(format_args!(
                "if you left them on another device or were put out, repeat this with{flags}; \
                 otherwise the server has dropped them, and they would be gone for good"
            ))
        }
        Error::HandoffUnknown { .. } => Failure::from(error).next(
            "`guildhall group show GROUP` says who governs; repeat this once the group's server is back. \
             If that is gone for good, `guildhall rescue GROUP` goes on at the standby, and \
             `guildhall group reopen GROUP --server SERVER` from the target's copy or a restored backup",
        ),
        Error::HandoffFailed(HandoffOutcome::Stalled) => {
            Failure { kind: Kind::Unreachable, ..error.into() }.next(
                "ask the present server's operator whether `guildhall status` says why it could not call the target",
            )
        }
        Error::HandoffFailed(HandoffOutcome::Declined) => Failure::from(error).next(
            "ask its operator whether `handoffs` under [allow] admits your key (`guildhall key show`); \
             if the present server could not call it, `guildhall status` there says why",
        ),
        Error::HandoffFailed(HandoffOutcome::CopyFailed) => Failure::from(error).next(
            "the target's log says why; if the copy lacks commits that you have seen, `--accept-loss` hands it on without them",
        ),
        Error::HandoffFailed(HandoffOutcome::NoRoom) => {
            Failure::from(error).next("purge history, or ask its operator for more room")
        }
        Error::HandoffFailed(HandoffOutcome::Clocks(fault)) => Failure::from(error).next(match fault {
            ClockFault::SourceUnconfirmed | ClockFault::TargetUnconfirmed => {
                "ask that server's operator to set its clocks right, or to run `guildhall server confirm time`"
            }
            ClockFault::TargetAhead(_) | ClockFault::TargetBehind(_) => {
                "ask the operators to compare the times in `guildhall status`, and to set the wrong clocks right"
            }
        }),
        Error::HandoffFailed(HandoffOutcome::Incompatible(_)) => Failure::from(error)
            .next("the older of the two servers must be upgraded; `guildhall status` shows each one's build"),
        _ => error.into(),
    })?;
    let (number, server, key) = (tenure.number, short(tenure.server), short(tenure.key));
    let (news, which) = match number == before.number && !was_finished {
        true => ("Nothing to hand off", "the"),
        false => ("Handed off", "the new"),
    };
    account.output.done(
        json!({ "tenure": number, "server": tenure.server, "key": tenure.key }),
        format_args!("{news}: server {server} governs tenure {number}, with {which} key {key}"),
    );
    Ok(())
}
