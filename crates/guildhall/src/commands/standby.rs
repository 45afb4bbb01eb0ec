//! `standby`: the server that keeps a copy of a group, for a rescue.

use guildhall_client::{Error, Group, Standby};
use guildhall_protocol::{Chain, Hint, Problem, Record, Refusal};
use serde_json::{Value, json};

use crate::account::Account;
use crate::failure::{Failure, Kind, Outcome};
use crate::names::short;
use crate::output::Output;

pub const NONE: &str = "The group has no standby: if its server is lost, only a backup brings it \
    back. Name one: guildhall standby name GROUP SERVER";

const DISMISSED: &str = "The group has no standby";

#[derive(clap::Subcommand)]
pub enum StandbyCommand {
    /// Make a server the standby, in place of any other. It will read every circle, and members are told so
    Name {
        /// The group
        group: String,
        /// The standby, as KEY@HOST:PORT,...
        server: Hint,
    },
    /// Ask the standby how far behind it is. That does not need the group's server
    Show {
        /// The group
        group: String,
    },
    /// Let the standby's operator rescue the group, for as long as you are the owner and it is the standby
    SignRescue {
        /// The group
        group: String,
    },
    /// End the appointment. An honest standby then erases its copy
    Dismiss {
        /// The group
        group: String,
        /// Go on even if the standby and the witness are silent. If it has rescued the group, that then has two histories
        #[arg(long)]
        risk_fork: bool,
    },
}

impl StandbyCommand {
    pub async fn run(self, account: &mut Account) -> Outcome {
        let (group, server) = match self {
            Self::Name { group, server } => (group, Some(server)),
            Self::Dismiss { group, risk_fork: false } => (group, None),
            Self::Dismiss { group, risk_fork: true } => {
                let group = super::lost::open(account, &group)?;
                group.dismiss_standby_risking_fork().await?;
                account.output.done(json!({ "group": group.id(), "standby": null }), DISMISSED);
                return Ok(());
            }
            Self::SignRescue { group } => return sign_rescue(account, &group).await,
            Self::Show { group } => return show(account, &group).await,
        };
        let group = match server {
            Some(_) => account.visit_named(&group).await?.group,
            // A group that waits for its standby gives no snapshot.
            None => super::lost::open(account, &group)?,
        };
        let authority = group.chain().map(|chain| chain.current().server);
        if server.as_ref().is_some_and(|hint| Some(hint.server) == authority) {
            return Err(Failure::usage("that server governs the group").next("name another"));
        }
        group.set_standby(server.as_ref()).await.map_err(|error| match error {
            Error::Declined { server, problem: Problem::NotAllowed } if Some(server) != authority => {
                Failure::new(Kind::Refused, format!("server {server:.12} has not agreed to be the standby")).next(
                    "check that it is up and has three replicas, and ask its operator whether `handoffs` \
                     under [allow] admits your key (`guildhall key show`); a disputed group must be settled first",
                )
            }
            error => error.into(),
        })?;
        let line = match &server {
            Some(hint) => format!(
                "{} is the standby, and reads every circle. `guildhall standby show` says when its copy is whole",
                short(hint.server)
            ),
            None => DISMISSED.into(),
        };
        let value = json!({ "group": group.id(), "standby": server.map(|hint| hint.to_string()) });
        account.output.done(value, line);
        Ok(())
    }
}

async fn sign_rescue(account: &mut Account, name: &str) -> Outcome {
    let group = super::lost::open(account, name)?;
    group.sign_rescue_ahead().await.map_err(|error| match error {
        Error::Refused(Refusal::NoSuchTarget) => {
            Failure::new(Kind::Refused, "the group has no standby")
                .next("name one: guildhall standby name GROUP SERVER")
        }
        Error::Declined { problem: Problem::NotAllowed, .. } => {
            Failure::new(Kind::Refused, "the standby has no whole copy yet")
                .next("repeat this once `guildhall standby show GROUP` says that it has")
        }
        error => error.into(),
    })?;
    let line = "The standby's operator may rescue the group. That ends if it is dismissed, or the group gets another owner or her first recovery key";
    account.output.done(json!({ "group": group.id(), "is_signed_ahead": true }), line);
    Ok(())
}

async fn show(account: &mut Account, name: &str) -> Outcome {
    let group = super::lost::open(account, name)?;
    // Another device may have named or dismissed one, or made this user the owner.
    let standby = match group.standby().await {
        Ok(None) | Err(Error::Refused(_) | Error::Declined { .. }) => {
            group.locate().await?;
            group.standby().await?
        }
        answer => answer?,
    };
    let (value, line) = describe(&group, standby.as_ref());
    account.output.emit_lines(value, line.lines())
}

fn describe(group: &Group, standby: Option<&Standby>) -> (Value, String) {
    let lag_s = standby.and_then(|it| it.lag).map(|lag| lag.as_secs());
    let server = standby.map(|it| it.server.to_string());
    let mut line = match (&server, lag_s) {
        (None, _) => NONE.into(),
        (Some(server), None) => format!("Standby {server}: its copy is not whole yet"),
        (Some(server), Some(lag_s)) => {
            format!("Standby {server}: whole, and at most {} s behind", lag_s + 1)
        }
    };
    let (witness, is_signed_ahead) =
        standby.map_or((None, false), |it| (it.witness, it.is_signed_ahead));
    match witness {
        Some(witness) => line += &format!("\nWitness {}", short(witness)),
        None if standby.is_some() => {
            line += "\nNo witness: if the group's server is silent, a rescue needs --risk-fork"
        }
        None => {}
    }
    if is_signed_ahead {
        line += "\nThe standby's operator may rescue the group";
    } else if standby.is_some() {
        line +=
            "\nOnly you can rescue the group, until you run `guildhall standby sign-rescue GROUP`";
    }
    let value = json!({ "group": group.id(), "standby": server, "lag_s": lag_s, "witness": witness,
        "is_signed_ahead": is_signed_ahead });
    (value, line)
}

/// Tells the standby of an owner who has signed no record yet, and warns her if it does not answer.
pub async fn introduce_owner(output: Output, group: &Group, chain: &Chain) {
    if matches!(chain.records().last(), Some(Record::Owner { .. }))
        && let Err(error) = group.standby().await
    {
        output.warn(format_args!(
            "the standby has not confirmed that you are the owner, so your predecessor may still \
             have it rescue the group; repeat `guildhall standby show GROUP`: {error}"
        ));
    }
}
