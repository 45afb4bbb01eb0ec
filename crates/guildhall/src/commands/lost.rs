//! `lost`: the user's own commits that a declared loss has taken. Also the owner's `group reopen`
//! and `rescue`.

use guildhall_client::{Error, Group, Lost, Status};
use guildhall_protocol::{Hint, Problem, Refusal, Tenure};
use serde_json::json;

use super::reopen::UNDONE;
use super::{receipt_json, receipt_line};
use crate::account::Account;
use crate::commits::content_json;
use crate::failure::{Failure, Kind, Outcome};
use crate::names::short;
use crate::output::{Output, timestamp};

const NEEDLESS: &str = "it is there, has nothing left to do, or was purged";

#[derive(clap::Args)]
pub struct LostCommand {
    /// The group. With none, all are asked, and lost purges and retractions are repeated in each
    group: Option<String>,
    /// Commit them again, in their order. None lands twice, but each stands over later decisions
    #[arg(long, requires = "group")]
    repeat: bool,
    /// Stop listing them
    #[arg(long, conflicts_with = "repeat", requires = "group")]
    dismiss: bool,
    /// Only the commits at these positions. Where two streams have one, put the start of its id first
    #[arg(long, value_name = "[STREAM:]POSITION", value_delimiter = ',', requires = "group")]
    only: Vec<Place>,
}

/// A position, in any stream whose id starts so.
#[derive(Clone)]
struct Place {
    stream: String,
    position: u64,
}

impl std::str::FromStr for Place {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (stream, position) = text.split_once(':').unwrap_or(("", text));
        Ok(Self { stream: stream.to_lowercase(), position: position.parse()? })
    }
}

impl Place {
    fn has(&self, lost: &Lost) -> bool {
        lost.position == self.position
            && lost.addressed.stream.to_string().starts_with(&self.stream)
    }

    /// Fails unless it names one stream's commit among `all`.
    fn check(&self, all: &[Lost]) -> Outcome {
        let (position, mut found) = (self.position, all.iter().filter(|it| self.has(it)));
        let cause = match found.next().map(|it| it.addressed.stream) {
            None => format!("no lost commit of yours is listed at position {position}"),
            Some(first) if found.all(|it| it.addressed.stream == first) => return Ok(()),
            Some(first) => {
                format!(
                    "several streams have one at position {position}; name it as {first:.8}:{position}"
                )
            }
        };
        Err(Failure::usage(cause))
    }
}

/// The group with no snapshot, which a user whose join is lost would not get, nor one of a held group.
pub fn open(account: &mut Account, name: &str) -> Outcome<Group> {
    let (id, client) = (account.find_group(name)?, account.client(None)?);
    account.open(&client, id, || client.group(id, &[]))
}

/// Ends a command that has used `group`, whose last loss had the number `known` before it.
pub fn tell(output: Output, group: &Group, known: Option<u32>) {
    let Some(chain) = group.chain() else { return };
    let copied = chain.tenures().iter().rev().find_map(|it| it.copied);
    if let Some(copied) = copied.filter(|_| known.is_some_and(|it| it != chain.current().loss)) {
        output.warn(format_args!(
            "group {:.8} has gone on from a copy; what was saved after {} may be lost",
            group.id(),
            timestamp(copied)
        ));
    }
    let lost = group.lost();
    if let count @ 1.. = lost.len() {
        let has = if lost.iter().all(|it| it.is_certain) { "has" } else { "may have" };
        output.warn(format_args!(
            "your commits that a declared loss {has} taken: {count}; any bans among them are undone \
             until you repeat them: guildhall lost {:.8} --repeat",
            group.id()
        ));
    }
}

async fn lost_in(account: &mut Account, name: &str) -> Outcome<(Group, Vec<Lost>)> {
    let group = open(account, name)?;
    match group.snapshot().await {
        Ok(_) | Err(Error::NotMember) => Ok((group.clone(), group.lost())),
        Err(error) => Err(error.into()),
    }
}

/// One group that fails holds up no other.
async fn list_all(account: &mut Account) -> Outcome {
    let mut outcome = Ok(());
    for (id, _) in account.groups()? {
        match lost_in(account, &id.to_string()).await {
            Ok((_, all)) => {
                for (mut value, line) in all.iter().map(shown) {
                    value["group"] = json!(id);
                    account.output.emit(value, format_args!("{id:.8} {line}"))?;
                }
            }
            Err(failure) => {
                account.output.warn(format_args!("group {id:.8}: {}", failure.cause));
                outcome = Err(failure);
            }
        }
    }
    outcome
}

impl LostCommand {
    pub async fn run(self, account: &mut Account) -> Outcome {
        let Some(name) = &self.group else { return list_all(account).await };
        let ((group, mut all), output) = (lost_in(account, name).await?, account.output);
        let checked = self.only.iter().try_for_each(|place| place.check(&all));
        checked.map_err(|it| it.next(format_args!("guildhall lost {:.8}", group.id())))?;
        all.retain(|lost| self.only.is_empty() || self.only.iter().any(|it| it.has(lost)));
        let mut refused = 0;
        for lost in &all {
            let (mut value, line) = shown(lost);
            if !self.repeat {
                self.dismiss.then(|| group.dismiss(lost));
                output.emit(value, line)?;
                continue;
            }
            match group.repeat(lost).await {
                Ok(receipt) => {
                    value["repeated"] = json!(receipt.as_ref().map(receipt_json));
                    let done = receipt.map(|it| receipt_line(&format!("Repeated {line}"), &it));
                    output.done(
                        value,
                        done.unwrap_or(format!("No need to repeat {line}: {NEEDLESS}")),
                    );
                }
                Err(
                    error @ (Error::Refused(_)
                    | Error::NotMember
                    | Error::InviteInvalid
                    | Error::LostRemovals),
                ) => {
                    output.warn(format_args!("{line}: {}", Failure::from(error).cause));
                    refused += 1;
                }
                Err(Error::NotSent(status)) => {
                    match status {
                        Status::OverQuota(quota) => output.warn(format_args!("{line}: {quota}")),
                        _ => output.warn(format_args!(
                            "{line}: it may have landed again where you can no longer read"
                        )),
                    }
                    refused += 1;
                }
                Err(error) => return Err(error.into()),
            }
        }
        if self.dismiss {
            account.save()?;
        }
        if all.is_empty() {
            output.note("None of the commits that this profile remembers making is lost.");
        }
        let kind = if refused < all.len() { Kind::PartlyDone } else { Kind::Refused };
        let failure = Failure::new(kind, format!("lost commits that were refused: {refused}"));
        let next = "repeat this once others have repeated theirs, or drop them with --dismiss";
        if refused == 0 { Ok(()) } else { Err(failure.next(next)) }
    }
}

fn shown(Lost { position, time, addressed, is_certain }: &Lost) -> (serde_json::Value, String) {
    let (stream, (kind, fields)) = (addressed.stream, content_json(&addressed.entry.content));
    let doubt = if *is_certain { "" } else { ", or only out of your sight" };
    let line = format!("{position} {} {} {kind} {fields}{doubt}", timestamp(*time), short(stream));
    let mut value = json!({
        "stream": stream, "position": position, "time": time, "certain": is_certain, "kind": kind,
    });
    fields.as_object().into_iter().flatten().for_each(|(name, it)| value[name] = it.clone());
    (value, line)
}

pub async fn reopen(
    account: &mut Account,
    name: &str,
    server: Option<Hint>,
    risk_fork: bool,
) -> Outcome {
    let group = open(account, name)?;
    let no_copy = "name one that has governed it and holds it, with --server";
    let order = async {
        match risk_fork {
            true => group.reopen_risking_fork(server.as_ref()).await,
            false => group.reopen(server.as_ref()).await,
        }
    };
    declare_loss(account, &group, (order, server.as_ref()), ("Reopened", no_copy)).await?;
    // A reopening ends any appointment, even one that was made after the backup.
    if group.chain().is_some_and(|chain| chain.provisions().standby.is_none()) {
        account.output.note(super::standby::NONE);
    }
    Ok(())
}

pub async fn rescue(
    account: &mut Account,
    name: &str,
    server: Option<Hint>,
    risk_fork: bool,
) -> Outcome {
    let group = open(account, name)?;
    let no_copy = "repeat this if a handoff to it was under way; if its copy never became whole and the group's server is lost, that one's operator must restore a backup";
    let order = async {
        match risk_fork {
            true => group.rescue_risking_fork(server.as_ref()).await,
            false => group.rescue(server.as_ref()).await,
        }
    };
    declare_loss(account, &group, (order, None), ("Rescued", no_copy)).await?;
    account.output.note(super::standby::NONE);
    Ok(())
}

/// Waits for the owner's `order`, to any `server` that she named, and reports it.
/// `no_copy` is the next step if there is none.
async fn declare_loss(
    account: &Account,
    group: &Group,
    (order, server): (impl Future<Output = Result<Tenure, Error>>, Option<&Hint>),
    (done, no_copy): (&str, &str),
) -> Outcome {
    let before = group.chain().map(|chain| chain.current().record);
    let is_rescue =
        |server| group.chain().is_some_and(|it| it.provisions().standby == Some(server));
    let tenure = order.await.map_err(|error| match error {
        Error::Refused(Refusal::NoSuchTarget) => Failure::new(Kind::Refused, "the group has no such standby")
            .next("if it was named from another device, give it with --server; with none, the group's operator must restore a backup"),
        Error::Stopped { server } if is_rescue(server) => Failure::new(
            Kind::PartlyDone,
            "nothing was rescued: neither the group's server nor a witness has promised that that server stops signing",
        )
        .next("repeat this when the witness is up, which `guildhall standby show GROUP` names; or, if that server is off for good, or was restored and has not handed the group on since its backup: guildhall rescue GROUP --risk-fork"),
        Error::Stopped { server } if group.chain().is_some_and(|it| it.current().server == server) => Failure::new(
            Kind::PartlyDone,
            format!("server {server:.12} keeps your order, but its standby or another server has yet to confirm the group's chain, or another copy of it is running"),
        )
        .next("repeat this when its members' homes are up; or add --risk-fork, if no other copy of that server runs, and the standby will rescue nothing"),
        Error::Stopped { server } => Failure::new(
            Kind::PartlyDone,
            format!("nothing was reopened: server {server:.12} cannot be sure that no other server has the group"),
        )
        .next("nothing can stop the group's present server from there; if that is off for good, or does not serve the group, add --risk-fork"),
        Error::Declined { server, problem: Problem::NotAllowed } => Failure::new(
            Kind::Refused,
            format!("server {server:.12} holds no stopped copy that the group can go on from"),
        )
        .next(no_copy),
        Error::Declined { problem: problem @ Problem::OlderCopy, .. } => {
            let server = group.card().map_or("SERVER".into(), |card| card.hint.to_string());
            Failure::new(Kind::Refused, problem.to_string()).next(format!(
                "run `guildhall rescue GROUP`; or, to give up what only the standby has, add --server {server}"
            ))
        }
        error => error.into(),
    })?;
    if server.is_some_and(|it| it.server != tenure.server) {
        let cause = format!("{} serves the group, so nothing was reopened", short(tenure.server));
        return Err(Failure::new(Kind::Refused, cause).next(
            "to move it, run `guildhall handoff`; members get back what a loss took with `guildhall lost GROUP --repeat`",
        ));
    }
    // Until a stream is shown, every commit in it from about the copy's time counts as lost.
    drop(group.snapshot().await);
    let value = json!({ "group": group.id(), "tenure": tenure });
    match tenure.copied.filter(|_| before != Some(tenure.record)) {
        Some(copied) => {
            let line = format!(
                "{done} at {}, with all from before {}",
                short(tenure.server),
                timestamp(copied)
            );
            account.output.done(value, line);
            account.output.warn(UNDONE);
        }
        None => {
            account.output.done(value, format_args!("{} serves it already", short(tenure.server)))
        }
    }
    Ok(())
}
