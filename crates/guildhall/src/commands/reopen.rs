//! `server reopen`: the operator's word that held groups go on, each by a declared loss.

use std::collections::BTreeMap;

use guildhall_protocol::{GroupId, PublicKey};
use guildhall_server::Reopening;
use serde_json::json;

use super::server::Recipient;
use crate::failure::{Failure, Kind, Outcome};
use crate::names::short;
use crate::output::{Output, timestamp};
use crate::serve::operator;

/// What every command that declares a loss says of it.
pub const UNDONE: &str = "whatever was saved after the copy is lost: bans and kicks are undone \
    and spent invites work again until their authors run `guildhall lost GROUP --repeat`, and purged \
    text is back until their devices next reach the group";

#[derive(clap::Args)]
pub struct Reopen {
    /// Only the group with this id
    group: Option<GroupId>,
    /// As a standby, rescue each group of this lost server whose owner has signed that ahead
    #[arg(long, value_name = "SERVER", conflicts_with = "group", value_parser = server_key)]
    from: Option<PublicKey>,
    /// Go on even if no other server answers. If a group is still served elsewhere, it then has two histories
    #[arg(long = "risk-fork", visible_alias = "anyway")]
    anyway: bool,
    #[command(flatten)]
    recipient: Recipient,
}

/// A key, with or without addresses.
fn server_key(text: &str) -> Result<PublicKey, &'static str> {
    let key = text.split('@').next().and_then(|key| key.trim().parse().ok());
    key.ok_or("expected a server's key of 64 hexadecimal digits, or KEY@HOST:PORT")
}

impl Reopen {
    pub fn run(self, output: Output) -> Outcome {
        output.note("Asking each held group's other servers. If you interrupt this, repeat it.");
        let next = "start all three replicas, and see `guildhall status`, on a replica's host";
        let order = match self.from {
            Some(server) => operator::Order::Rescue { server, anyway: self.anyway },
            None => operator::Order::Reopen { group: self.group, anyway: self.anyway },
        };
        let reopen =
            |line, key: &_| operator::give::<Vec<(GroupId, Reopening)>>(line, key, order.clone());
        let (_, mut groups) = self.recipient.first_to_take("nothing was reopened", next, reopen)?;
        groups.sort_by_key(|(group, _)| *group);
        // A group that is not rescued may well be served where it was.
        let state = if self.from.is_some() { "not rescued" } else { "held" };
        let mut steps = BTreeMap::<_, usize>::new();
        for (group, outcome) in &groups {
            let (words, step) = explain(outcome, state);
            let mut value = json!(outcome);
            value["group"] = json!(group);
            output.done(value, format_args!("{group} {words}"));
            step.into_iter().for_each(|step| *steps.entry(step).or_default() += 1);
        }
        let is_reopened = |(_, it): &&(GroupId, _)| matches!(it, Reopening::Reopened { .. });
        let (reopened, left) = (groups.iter().filter(is_reopened).count(), steps.values().sum());
        match reopened {
            0 if groups.is_empty() && self.from.is_some() => {
                output.note("This is the standby of no group of that server.")
            }
            0 if groups.is_empty() && self.group.is_some() => {
                output.note("That group is not held here.")
            }
            0 if groups.is_empty() => output.note("No group is held."),
            0 => {}
            _ => output.warn(format_args!("reopened {reopened} of {}; {UNDONE}", groups.len())),
        }
        let Some((step, _)) = steps.into_iter().max_by_key(|(_, count)| *count) else {
            // A replica catches up before it looks for held groups, so none shows one after this.
            self.recipient.tell_each(reopen)?.for_each(drop);
            return Ok(());
        };
        let (left, kind): (usize, _) =
            (left, if reopened > 0 { Kind::PartlyDone } else { Kind::Refused });
        Err(Failure::new(kind, format!("groups that are still {state}: {left}")).next(step))
    }
}

/// What became of a group, and the next step if it is still in that `state`.
fn explain(outcome: &Reopening, state: &str) -> (String, Option<&'static str>) {
    let held = |why: &str, step| (format!("{state}: {why}"), Some(step));
    match *outcome {
        Reopening::Reopened { loss, copied } => {
            (format!("reopened by loss {loss}, with all from before {}", timestamp(copied)), None)
        }
        Reopening::Elsewhere { server } => (format!("has gone on at {}", short(server)), None),
        Reopening::HandedOn => ("has been handed on, as its witness says".into(), None),
        Reopening::Disowned => held(
            "its witness has answered, and does not know this server as its standby: it was probably dismissed",
            "ask each owner, who can still run `guildhall rescue GROUP --risk-fork` if it was not",
        ),
        Reopening::NeedsOwner { owner } => held(
            &format!("it needs the order of its owner, {owner}"),
            "ask each owner to run `guildhall group reopen GROUP`, or `guildhall rescue GROUP` if it has a standby",
        ),
        Reopening::Unfenced { witness: Some(witness) } => held(
            &format!(
                "neither its server nor its witness {} has promised that that server stops signing",
                short(witness)
            ),
            "repeat this when the witness is up; or add --risk-fork, if that server is off for good",
        ),
        Reopening::Unfenced { witness: None } => held(
            "it has no witness, and its server has not promised to stop signing",
            "add --risk-fork, if that server is off for good",
        ),
        Reopening::NoAnswer => held(
            "no other server that knows it has answered, or it has none",
            "repeat this when its members' homes are up; or add --risk-fork, if no other copy of this \
             server runs",
        ),
        Reopening::ForgottenStandby => held(
            "its witness knows of a standby that was named after this copy, and may have rescued it",
            "ask each owner to run `guildhall rescue GROUP`; or name the group and add --risk-fork, if that standby is off for good",
        ),
        Reopening::Twin => held(
            "another server with this one's key is running, as its witnesses show",
            "if this is a trial, stop it; otherwise stop the old machines, and repeat this",
        ),
        Reopening::Objections => held(
            "another reopening of this server's is a rival branch, which outranks this one",
            "stop any other copy of this server, and repeat this with --risk-fork, which gives up what that one saved",
        ),
        Reopening::Disputed => held(
            "its owner must settle a rival branch",
            "ask each owner to run `guildhall group settle GROUP`",
        ),
        Reopening::OtherBranch => held(
            "this copy is of a branch that the group did not go on with",
            "restore a backup from before the branches part",
        ),
        Reopening::Torn => held(
            "this copy was still arriving in a handoff",
            "reopen the group at the server that it came from",
        ),
        Reopening::ChainFull => held("its chain is full", "have its owner found a new group"),
        Reopening::OneReplica => {
            held("this server has one replica", "grow it to three, and repeat this")
        }
        Reopening::Unreadable => held(
            "some of its history cannot be read, and may not be lost",
            "repeat this once all three replicas serve, and `guildhall status` shows no failing disk",
        ),
        Reopening::Blocked => held(
            "this server blocks it or its owner",
            "leave it, or unblock it with `guildhall admin`, and repeat this",
        ),
        Reopening::Unsaved => held("the log may not have taken it", "repeat this"),
    }
}
