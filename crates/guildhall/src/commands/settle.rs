//! `group settle`: the owner's word on which of a group's rival branches goes on.

use guildhall_client::{Branch, Error, Group};
use guildhall_protocol::{Hint, Problem, Refusal};
use serde_json::json;

use crate::account::Account;
use crate::failure::{Failure, Kind, Outcome};
use crate::names::short;

pub async fn settle(account: &mut Account, name: &str, server: Option<Hint>) -> Outcome {
    let group = super::lost::open(account, name)?;
    server.iter().for_each(|hint| group.add_hint(hint.clone()));
    let branches = group.branches().await;
    let server = server.map_or_else(|| own_server(&group, &branches), Ok)?;
    let tenure = group.settle(&server).await.map_err(explain)?;
    // Until a stream is shown, every commit in it from about the copy's time counts as lost.
    drop(group.snapshot().await);
    let is_settled = !branches.iter().any(|it| it.chain.has(tenure.record));
    let (output, place) = (account.output, short(tenure.server));
    let value = json!({ "group": group.id(), "tenure": tenure, "settled": is_settled });
    if is_settled {
        output.done(value, format_args!("Settled at {place}"));
        output.warn(
            "whatever was saved on another branch is lost, bans and purges too, until its authors \
             repeat it with `guildhall lost GROUP --repeat`; the group has no standby now",
        );
    } else {
        output.done(value, format_args!("{place} serves it, and no server shows a dispute"));
    }
    Ok(())
}

/// The server of the branch that this profile is on. Any other may be the work of a former owner or
/// server, and one that serves may have the newest commits, so neither is kept or lost unasked.
fn own_server(group: &Group, branches: &[Branch]) -> Outcome<Hint> {
    let last = group.chain().map(|chain| chain.last());
    let is_own = |it: &&Branch| branches.len() == 1 || last.is_some_and(|last| it.chain.has(last));
    if let [own] = Vec::from_iter(branches.iter().filter(is_own))[..]
        && (!own.is_stopped || branches.iter().all(|it| it.is_stopped))
        && let Some(server) = &own.server
    {
        return Ok(server.clone());
    }
    let lines = String::from_iter(branches.iter().map(|Branch { chain, server, is_stopped }| {
        let server = server.as_ref().map_or(chain.current().server.to_string(), Hint::to_string);
        let state = if *is_stopped { "stopped" } else { "going on" };
        format!("; one is {state} at {server}, with the owner {}", short(chain.owner()))
    }));
    let cause = format!("branches of the group's chain: {}{lines}", branches.len());
    Err(Failure::usage(cause).next("name the server whose branch is to be kept, with --server"))
}

fn explain(error: Error) -> Failure {
    match error {
        Error::Refused(Refusal::NotAllowed) => {
            Failure::new(Kind::Refused, "only the newest owner of that branch may settle it")
                .next("ask them to run this; the group may have been passed on in another branch")
        }
        Error::Declined { server, problem: Problem::NotAllowed } => {
            Failure::new(Kind::Refused, format!("server {server:.12} has no copy to go on from"))
                .next("name the last server of a branch, or its standby, with --server")
        }
        error => error.into(),
    }
}
