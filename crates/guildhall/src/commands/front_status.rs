//! What `guildhall status` says of fronts.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use guildhall_server::{FrontStatus, Status};
use serde_json::json;

use super::status::until;
use crate::config::Config;
use crate::failure::{Failure, Kind, Outcome};
use crate::output::Output;
use crate::serve::line::{Line, Patience};
use crate::serve::operator;

/// Each front's status, or why there is none, by its number and address.
pub struct Fronts(BTreeMap<(usize, String), Result<FrontStatus, String>>);

impl Fronts {
    /// Those that any of the replicas has heard from, and those that the config lists.
    pub fn heard(config: &Config, replicas: &[Result<Status, String>]) -> Self {
        let listed = config.fronts.iter().map(|front| front.address.0.to_string()).enumerate();
        let heard = Vec::from_iter(replicas.iter().flatten().flat_map(|status| &status.fronts));
        let unheard = listed.filter(|(_, address)| heard.iter().all(|it| it.address != *address));
        let unheard = unheard.map(|name| (name, Err("no replica has heard from it".into())));
        let heard = heard.iter().map(|&it| ((it.front, it.address.clone()), Ok(it.clone())));
        Self(unheard.chain(heard).collect())
    }

    pub fn verdict(&self) -> Outcome {
        match self.0.values().all(|status| status.as_ref().is_ok_and(|it| it.serving)) {
            true => Ok(()),
            false => Err(Failure::new(Kind::Unreachable, "not every front is serving").next(
                "start it with `guildhall serve --front N`, check that it reaches a replica, or take its table out of the config",
            )),
        }
    }

    pub fn show(&self, output: Output) -> Outcome {
        self.0.iter().try_for_each(|((front, address), status)| match status {
            Ok(status) => output.emit_lines(status, describe(status)),
            Err(error) => output.emit(
                json!({ "front": front, "address": address, "serving": false, "error": error }),
                format_args!("front {front} at {address}: NOT SERVING; {error}"),
            ),
        })
    }
}

/// Asks one front itself.
pub fn of_one(
    config: &Config,
    number: usize,
    (deadline, timeout): (Instant, Option<Duration>),
    output: Output,
) -> Outcome {
    let front = config.choose_front(number)?;
    let port = front.operator.as_ref().map(|port| port.0).ok_or_else(|| {
        Failure::local(format_args!("front {number} has no operator port"))
            .next("add operator = \"127.0.0.1:7430\" to its table, and restart it")
    })?;
    let address = front.address.0.to_string();
    let ask = || match operator::fetch_status::<FrontStatus>(Line {
        port,
        patience: Patience::of(timeout),
    }) {
        Ok(status) if status.address == address => Ok(status),
        Ok(status) => Err(format!("the front at {} is at {port}", status.address)),
        Err(error) => Err(format!("no status from {port}: {error}")),
    };
    let fronts = until(deadline, || {
        let fronts = Fronts([((number, address.clone()), ask())].into());
        (fronts.verdict().is_ok(), fronts)
    });
    fronts.show(output)?;
    fronts.verdict()
}

fn describe(status: &FrontStatus) -> Vec<String> {
    let FrontStatus { front, address, follows, open_tails, build, .. } = status;
    let state = if status.serving { "serving" } else { "NOT SERVING" };
    let first = format!(
        "front {front} at {address}: {state}; follows replica {follows}, open tails {open_tails}"
    );
    let fired = super::status::describe_limits(&status.limits_fired);
    let failed = status.failed_calls.iter().map(super::status::describe_failed_call);
    let stale = status.not_reloaded.iter().flat_map(|it| super::status::describe_not_reloaded(it));
    [first, format!("  build {build}")]
        .into_iter()
        .chain(stale)
        .chain(failed)
        .chain(fired)
        .collect()
}
