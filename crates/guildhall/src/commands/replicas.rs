//! `server replicas`, and what `status` says of a server's replicas and their zones.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use guildhall_log::{Duty, MemberStatus};
use guildhall_server::Status;
use serde_json::json;

use super::server::Recipient;
use super::values;
use crate::config::Config;
use crate::failure::{Failure, Kind, Outcome};
use crate::output::Output;
use crate::serve::operator::{self, Order};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Enough for the logs to go on without the replicas that were given up.
const RECOVERY: Duration = Duration::from_secs(20);

#[derive(clap::Args)]
pub struct Replicas {
    /// Go on without these replicas, although the server waits for them. Only if they are lost for good
    #[arg(long, value_name = "N,...", value_delimiter = ',')]
    lost: Vec<usize>,
    /// How long to wait for new replicas to catch up. The change goes on by itself after that
    #[arg(long, value_name = "TIME", value_parser = values::duration, default_value = "10m")]
    wait: Duration,
    #[command(flatten)]
    recipient: Recipient,
}

impl Replicas {
    pub fn run(self, output: Output) -> Outcome {
        let (members, began) = (Config::load(&self.recipient.config)?.members(), Instant::now());
        if let Some(listed) = self.lost.iter().find(|it| members.contains_key(it)) {
            return Err(Failure::usage(format_args!("the config still lists replica {listed}"))
                .next("if its address stays, just start it on an empty disk; otherwise take its table out, and give its replacement a new `number`"));
        }
        if !self.lost.is_empty() {
            let order = Order::GiveUp(self.lost.iter().copied().collect());
            let give_up = |line, key: &_| operator::give::<()>(line, key, order.clone());
            self.recipient.tell_each(give_up)?.for_each(drop);
        }
        let arrange = |line, key: &_| operator::give(line, key, Order::Arrange(members.clone()));
        let next = "see `guildhall status`, on a replica's host; the config must keep one of the present replicas; if voters are lost for good, add --lost N";
        let mut told = BTreeSet::new();
        loop {
            let answer =
                self.recipient.first_to_take("the replicas were not changed", next, arrange);
            let may_recover =
                !told.is_empty() || !self.lost.is_empty() && began.elapsed() < RECOVERY;
            let left: BTreeSet<String> = match answer {
                Ok((_, Ok(left))) => left,
                Ok((_, Err::<_, String>(why))) => {
                    return Err(
                        Failure::new(Kind::Refused, why).next("mend the config, and repeat this")
                    );
                }
                Err(_) if may_recover && began.elapsed() < self.wait => {
                    std::thread::sleep(POLL_INTERVAL);
                    continue;
                }
                Err(failure) => return Err(failure),
            };
            if left.is_empty() {
                break;
            }
            if began.elapsed() >= self.wait {
                let left = Vec::from_iter(left).join("; ");
                return Err(Failure::new(Kind::Unreachable, format!("the change is recorded, but {left}"))
                    .next("start each new replica with `guildhall serve`; the change then goes on by itself"));
            }
            left.difference(&told).for_each(|step| output.note(step));
            told.extend(left);
            std::thread::sleep(POLL_INTERVAL);
        }
        let done =
            "the server has the replicas that the config lists. Stop any other, and erase its data";
        output.done(json!({ "replicas": Vec::from_iter(members.keys()) }), done);
        Ok(())
    }
}

/// The lines of `status` on the members that a replica knows of.
pub fn describe(config: &Config, status: &Status) -> Vec<String> {
    let Some(members) = status.logs.first().map(|log| &log.members).filter(|it| it.len() > 1)
    else {
        return Vec::new();
    };
    let out = BTreeSet::from_iter(status.logs.iter().flat_map(|log| log.voted_out()));
    let member = |MemberStatus { replica, zone, duty, .. }: &MemberStatus| {
        let zone = zone.as_ref().map(|zone| format!(" in {zone}")).unwrap_or_default();
        let part = match duty {
            Duty::Voter if out.contains(replica) => " (VOTED OUT until it has caught up)",
            Duty::Voter => "",
            Duty::Learner => " (learner)",
            Duty::Leaving => " (leaving)",
        };
        format!("{replica}{zone}{part}")
    };
    let mut lines =
        vec![format!("  replicas: {}", Vec::from_iter(members.iter().map(member)).join(", "))];
    lines.extend(weak_zone(members).map(|zone| {
        format!("  BAD PLACEMENT: the loss of {zone} would stop the server; see \"Placing replicas\" in the manual")
    }));
    let recorded = members.iter().filter(|it| it.duty != Duty::Leaving);
    let listed = config.members().into_iter().map(|(number, it)| (number, it.zone, it.duty));
    if !recorded.map(|it| (it.replica, it.zone.clone(), it.duty)).eq(listed) {
        lines.push(
            "  THE CONFIG DIFFERS from these: mend it, or run `guildhall server replicas`".into(),
        );
    }
    lines
}

/// A zone without which the voters have no majority. Those with no zone count as one, if any has a zone.
fn weak_zone(members: &[MemberStatus]) -> Option<String> {
    let voters = Vec::from_iter(members.iter().filter(|it| it.duty == Duty::Voter));
    let mut counts = BTreeMap::<_, usize>::new();
    voters.iter().for_each(|it| *counts.entry(it.zone.as_deref()).or_default() += 1);
    voters.iter().find(|it| it.zone.is_some())?;
    let (zone, _) = counts.into_iter().find(|(_, count)| 2 * count >= voters.len())?;
    Some(zone.map_or("the replicas with no zone".into(), |zone| format!("zone {zone}")))
}

#[test]
fn a_zone_is_weak_if_it_has_half_of_the_voters() {
    let weak = |zones: &str| {
        let member = |(replica, zone): (usize, char)| MemberStatus {
            replica,
            address: String::new(),
            zone: (zone != '-').then(|| zone.to_ascii_lowercase().into()),
            duty: if zone.is_uppercase() { Duty::Learner } else { Duty::Voter },
            votes: true,
        };
        weak_zone(&Vec::from_iter(zones.chars().enumerate().map(member)))
    };
    assert_eq!(["abc", "aabbc", "abcAA", "---"].map(weak), [None, None, None, None]);
    assert_eq!(["aab", "aaabc", "abaC"].map(weak), [(); 3].map(|()| Some("zone a".into())));
    assert_eq!(weak("a--").unwrap(), "the replicas with no zone");
}
