//! `guildhall status`: what replicas say on their operator ports.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use guildhall_host::{FailedCall, FailingDuty};
use guildhall_log::{Difference, Doubt, Phase};
use guildhall_server::{DiskStatus, FullGroup, GroupStatus, Mismatches, Status, Unfit, Unreached};
use serde_json::json;

use super::front_status::{self, Fronts};
use super::{replicas, values, verdict};
use crate::config::{Config, FILE_NAME};
use crate::failure::{Failure, Outcome};
use crate::files;
use crate::names::short;
use crate::output::{Output, span, timestamp};
use crate::serve::line::{Line, Patience};
use crate::serve::operator;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Agreed time is in whole seconds, so less than this changes nothing.
const CLOCK_OFFSET_MS_SHOWN: i64 = 1000;

#[derive(clap::Args)]
pub struct StatusCommand {
    /// The server's config file
    #[arg(long, value_name = "FILE", default_value = FILE_NAME)]
    config: PathBuf,
    /// Ask only this replica [default: all]
    #[arg(long, value_name = "N")]
    replica: Option<usize>,
    /// Ask only this front, on its own operator port
    #[arg(long, value_name = "N", conflicts_with = "replica")]
    front: Option<usize>,
    /// First wait up to this long for them to serve
    #[arg(long, value_name = "TIME", value_parser = values::duration)]
    wait: Option<Duration>,
    #[arg(from_global)]
    timeout: Option<Duration>,
}

impl StatusCommand {
    pub fn run(self, output: Output) -> Outcome {
        let config = Config::load(&self.config)?;
        let deadline = Instant::now() + self.wait.unwrap_or_default();
        if let Some(front) = self.front {
            return front_status::of_one(&config, front, (deadline, self.timeout), output);
        }
        let replicas = chosen_replicas(&config, self.replica)?;
        let port = |&replica: &usize| Ok((replica, operator_port(&config, replica)?));
        let ports = replicas.iter().map(port).collect::<Outcome<Vec<_>>>()?;
        // One replica's restart waits for no front.
        let is_restart = self.replica.is_some() && self.wait.is_some();
        let (answers, fronts) = until(deadline, || {
            let patience = Patience::of(self.timeout);
            let ask = |&(replica, port): &(_, _)| ask(&config, replica, Line { port, patience });
            let answers = Vec::from_iter(ports.iter().map(ask));
            let fronts = Fronts::heard(&config, &answers);
            let serves = |status: &Status| status.is_well() && !status.is_listening;
            let all_serve = answers.iter().all(|answer| answer.as_ref().is_ok_and(serves));
            (all_serve && (is_restart || fronts.verdict().is_ok()), (answers, fronts))
        });
        let (of_replicas, of_server) =
            (verdict::of_replicas(&answers), verdict::of_server(&answers));
        for ((replica, port), answer) in ports.into_iter().zip(answers) {
            match answer {
                Ok(status) => {
                    let lines = [describe(&status), replicas::describe(&config, &status)].concat();
                    output.emit_lines(&status, lines)?
                }
                Err(error) => output.emit(
                    json!({ "replica": replica, "serving": false, "error": error }),
                    format_args!("replica {replica}: no status from {port}: {error}"),
                )?,
            }
        }
        fronts.show(output)?;
        of_replicas?;
        if !is_restart {
            fronts.verdict()?;
        }
        match of_server {
            // A restart waits for the replicas alone. It may be the remedy, and no member may hold it up.
            Err(failure) if self.wait.is_some() => {
                output.warn(format_args!(
                    "{}; {}",
                    failure.cause,
                    failure.next.unwrap_or_default()
                ));
                Ok(())
            }
            outcome => outcome,
        }
    }
}

/// Asks until the answer is good, or the `deadline` has passed. Returns the last answer.
pub(super) fn until<T>(deadline: Instant, ask: impl Fn() -> (bool, T)) -> T {
    loop {
        let (is_good, answer) = ask();
        if is_good || Instant::now() >= deadline {
            return answer;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// The replica that was named, or else all.
pub fn chosen_replicas(config: &Config, named: Option<usize>) -> Outcome<Vec<usize>> {
    match named {
        Some(_) => Ok(vec![config.choose_replica(named)?]),
        None => Ok(config.members().into_keys().collect()),
    }
}

pub fn operator_port(config: &Config, replica: usize) -> Outcome<SocketAddr> {
    config.replica(replica).and_then(|it| it.operator.as_ref()).map(|port| port.0).ok_or_else(
        || {
            Failure::local(format_args!("replica {replica} has no operator port"))
                .next("add operator = \"127.0.0.1:7410\" to its table, and restart it")
        },
    )
}

fn ask(config: &Config, replica: usize, line: Line) -> Result<Status, String> {
    let status: Status = operator::fetch_status(line)?;
    // Whoever may not read the key must go by the address.
    let is_ours = match files::read_key(&config.key_file()) {
        Ok(key) => key.public() == status.server,
        Err(_) => config.replicas.iter().any(|it| it.address.0.to_string() == status.address),
    };
    match (is_ours, status.replica == replica) {
        (false, _) => Err(format!("another server is there, {}", short(status.server))),
        (_, false) => Err(format!("replica {} is there", status.replica)),
        _ => Ok(status),
    }
}

fn describe(status: &Status) -> Vec<String> {
    let Status { replica, groups, accounts, open_tails, damaged_values, .. } = status;
    let mut lines = vec![format!(
        "replica {replica} of {}: {}; groups {groups}, accounts {accounts}, open tails {open_tails}",
        short(status.server),
        match status.serving {
            true if status.holds_every_group() => "up, but EVERY GROUP IS HELD",
            true if status.awaited_witness.is_some() => "up, but NO GROUP IS SERVED",
            true if status.is_listening => "serving within 5 s",
            true => "serving",
            false => "NOT SERVING",
        },
    )];
    lines.push(format!("  build {}", status.build));
    lines.extend(status.logs.iter().max_by_key(|log| log.command_set).map(|log| {
        let (on, own) = (log.command_set, log.own_command_set);
        format!("  commands: set {on} is switched on, and this build has set {own}")
    }));
    lines.extend(status.not_reloaded.iter().flat_map(|cause| describe_not_reloaded(cause)));
    let DiskStatus { is_full, room_bytes, reserve_bytes, refusals } = status.disk;
    lines.push(format!(
        "  disk: {}room for {} MiB above a reserve of {} MiB; requests refused: {refusals}",
        if is_full { "THE SERVER IS FULL, and takes only removals and purges; " } else { "" },
        room_bytes >> 20,
        reserve_bytes >> 20,
    ));
    let [held, limit] =
        [status.group_memory_bytes, status.group_memory_limit_bytes].map(|it| it >> 20);
    lines.push(format!("  memory: groups count for {held} MiB of the {limit} MiB that they may"));
    lines.extend(status.lacks_room_for.iter().map(|what| format!("  NO MEMORY FOR MORE {what}")));
    lines.extend(status.full_groups.iter().map(|FullGroup { group, share }| {
        format!("  GROUP {} IS FULL: it has used its share of the {share}", short(group))
    }));
    lines.extend(status.superseded_groups.iter().map(|group| {
        format!("  A STOPPED COPY IS KEPT of group {group}, which has gone on elsewhere")
    }));
    lines.extend(
        status
            .disputed_groups
            .iter()
            .map(|group| format!("  GROUP {group} IS DISPUTED: its chain has a rival branch")),
    );
    lines.extend(
        status.unwitnessed_groups.iter().map(|group| {
            format!("  GROUP {group} WAITS: no server answers that could let it sign")
        }),
    );
    lines.extend(status.awaited_witness.map(|witness| {
        format!("  THE START WAITS for the witness {witness:.12}: until then it serves no group, and renews no lease")
    }));
    lines.extend(status.former_witnesses.iter().map(|witness| {
        format!("  THE FORMER WITNESS {witness:.12} DOES NOT ANSWER: the next start of all replicas would wait for it")
    }));
    lines.extend(status.is_emptied.then(|| {
        "  IT BEGAN ON EMPTY DISKS, but a witness knows that it has run before: it takes no group".into()
    }));
    lines.extend(status.stranded_groups.iter().map(|group| {
        format!("  GROUP {group} IS STRANDED: it was released to a server that has not begun, or no longer answers")
    }));
    lines.extend(status.kept_orders.iter().map(|group| {
        format!("  group {group} has an order of its owner's to go on here, which `server reopen GROUP --risk-fork` uses")
    }));
    let disk_fault = status.unfit.filter(|unfit| *unfit != Unfit::Behind);
    lines.extend(disk_fault.map(|fault| format!("  UNFIT: {fault}")));
    lines.extend(status.logs.iter().map(describe_log));
    lines.extend(describe_differences(&status.logs));
    lines.extend(status.logs.iter().find_map(describe_doubt));
    lines.extend(status.version_mismatches.iter().map(|(peer, seen)| {
        let Mismatches { calls, version, server } = seen;
        let key = server.map_or(String::new(), |server| format!(", key {}", short(server)));
        format!("  failed calls with a {peer} of another wire version: {calls} (last: version {version}{key})")
    }));
    lines.extend(status.unreached.iter().map(|Unreached { server, addresses, is_home, is_witness }| {
        let role = match (is_home, is_witness) {
            (true, _) => "a home that is owed news of a handoff",
            (_, true) => "its witness, for which the next start of all replicas would wait; if it has moved or is gone, change `witness`",
            _ => "an authority",
        };
        format!("  OUT OF REACH: server {} at {}, {role}", short(server), addresses.join(","))
    }));
    lines.extend(status.failed_calls.iter().map(describe_failed_call));
    lines.extend(status.logs.iter().find_map(describe_leap).or_else(|| describe_outage(status)));
    let offsets =
        status.logs.first().into_iter().flat_map(|log| log.clock_offsets_ms.iter().enumerate());
    lines.extend(offsets.filter_map(|(peer, offset)| {
        let offset_ms = offset.filter(|offset| offset.abs() >= CLOCK_OFFSET_MS_SHOWN)?;
        Some(format!("  replica {peer}'s clock is {offset_ms:+} ms from this one's"))
    }));
    lines.extend(
        (*damaged_values > 0)
            .then(|| format!("  damaged values awaiting repair: {damaged_values}")),
    );
    lines.extend((status.unreadable_values > 0).then(|| {
        let count = status.unreadable_values;
        format!("  HISTORY CANNOT BE READ: no other replica gives a copy of {count} of them")
    }));
    lines.extend(status.failing_duties.iter().map(|FailingDuty { duty, cause, age_s }| {
        format!("  KEEPS FAILING, for {}: cannot {duty}: {cause}", span(*age_s as u32))
    }));
    lines.extend(status.diverged_logs.iter().map(|log| {
        format!(
            "  log {log} DIFFERS from the other replicas: move this one's data aside, and restart"
        )
    }));
    lines.extend(status.unsettled.iter().map(
        |GroupStatus { group, tenure, phase, other_server, commits, copied }| {
            let copied = copied.map_or(String::new(), |time| {
                format!(", which are those up to about {}", timestamp(time))
            });
            let other = other_server
                .map_or(String::new(), |server| format!(", with server {}", short(server)));
            format!(
                "  group {}, tenure {tenure}: {phase}{other}; {commits} commits here{copied}",
                short(group)
            )
        },
    ));
    lines.extend(describe_limits(&status.limits_fired));
    lines
}

pub(super) fn describe_not_reloaded(cause: &str) -> Vec<String> {
    format!("NOT RELOADED: {cause}").lines().map(|line| format!("  {line}")).collect()
}

pub(super) fn describe_failed_call(FailedCall { address, reason, age_s }: &FailedCall) -> String {
    format!("  could not call {address}, {} ago: {reason}", span(*age_s as u32))
}

pub(super) fn describe_limits(fired: &BTreeMap<String, u64>) -> impl Iterator<Item = String> {
    let fired = fired.iter().filter(|(_, count)| **count > 0);
    fired.map(|(limit, count)| format!("  requests refused by the limit on {limit}: {count}"))
}

/// What keeps the replicas apart, and then the step that mends each kind of that.
fn describe_differences(logs: &[guildhall_log::Status]) -> Vec<String> {
    let (mut lines, mut steps) = (Vec::new(), BTreeSet::new());
    for (log, difference) in
        logs.iter().flat_map(|log| log.differences.iter().map(move |it| (log, it)))
    {
        lines.push(format!("  log {} DIFFERS between replicas: {difference}", log.number));
        steps.insert(match difference {
            Difference::Release { .. } => "  Run the same release on all replicas.",
            Difference::Logs { .. } => {
                "  Set `logs` to what the server was made with, and restart the replica that had it wrong."
            }
            Difference::Histories(_) => {
                "  Histories never mix, and the one that two replicas hold may be the wrong one. Check that \
                 every volume is mounted. Stop each replica that holds an unwanted history, move its data and \
                 sealed directories aside, and start it on the right ones, or empty. Keep what you move: a group \
                 that was founded or handed here meanwhile is nowhere else. See \"Replicas that differ\" in the manual."
            }
        });
    }
    lines.extend(steps.into_iter().map(String::from));
    lines
}

fn describe_doubt(log: &guildhall_log::Status) -> Option<String> {
    let advice = match log.phase.doubt()? {
        Doubt::Copies => {
            "  COPIES NOT CONFIRMED: a copy or an earlier state of a disk may lack later commits. If the latest \
             files exist, start on those. If each copy has all that its replica held when it last served, as after \
             a move, run `guildhall server confirm copies`. Otherwise keep the newest directory and move the other \
             two aside, which holds the groups."
        }
        Doubt::New => {
            "  EVERY DISK IS EMPTY: if this server has run before, mount or copy its volumes and restart it. A new replica \
             needs a config that also lists a present one. If the whole server is new, run `guildhall server confirm new`."
        }
        Doubt::Loss => {
            "  TWO DISKS ARE EMPTY: if their volumes exist, mount them and restart those replicas. If both are lost, \
             run `guildhall server confirm loss`, which holds the groups."
        }
    };
    Some(advice.into())
}

fn describe_leap(log: &guildhall_log::Status) -> Option<String> {
    let (claimed, believed) = (timestamp(log.unconfirmed_time?), timestamp(log.time));
    Some(format!(
        "  TIME NOT CONFIRMED: the clocks say {claimed}, and the server goes by {believed}. Set them right, \
         or if that is the time, run `guildhall server confirm time {claimed}`"
    ))
}

fn describe_outage(status: &Status) -> Option<String> {
    let log = status.logs.iter().max_by_key(|log| log.unconfirmed_outage_s)?;
    let (minutes, now) = (log.unconfirmed_outage_s / 60, timestamp(log.time));
    (minutes > 0 && status.groups > 0).then(|| {
        format!(
            "  purges of older messages are up to {minutes} minutes late, since nobody has confirmed how \
             long the server was stopped. If it is {now}, run `guildhall server confirm time {now}`"
        )
    })
}

fn describe_log(log: &guildhall_log::Status) -> String {
    let leader = log.leader.map_or("no leader".into(), |leader| format!("leader {leader}"));
    let guildhall_log::Status { number, phase, term, applied_index, .. } = log;
    let last_index = log.known_index();
    let mut line = format!(
        "  log {number}: {phase}; {leader}, term {term}, applied {applied_index} of {last_index}"
    );
    for follower in &log.followers {
        line += &format!("; replica {} lags by {}", follower.replica, follower.lag_entries);
        match follower.silent_ms {
            Some(..1000) => {}
            Some(silent_ms) => line += &format!(", silent for {} s", silent_ms / 1000),
            None => line += ", never heard",
        }
    }
    line.extend(log.is_bereft.then_some("; ONE VOTER IS LEFT, so writes wait"));
    line.extend(log.copy_sign.iter().map(|sign| format!("; counts as a copy: {sign}")));
    let is_waiting = matches!(phase, Phase::Damaged { .. });
    let mended = log.damage_found.iter().filter(|_| !is_waiting);
    line.extend(mended.map(|damage| format!("; refetched after damage: {damage}")));
    line
}

#[cfg(test)]
mod tests {
    use super::*;

    fn log(phase: Phase, differences: &[Difference]) -> guildhall_log::Status {
        let status = json!({
            "number": 0, "phase": phase, "available": false, "role": "follower", "term": 1,
            "last_index": 0, "applied_index": 0, "trimmed_index": 0, "followers": [], "elections": 0,
            "clock_offsets_ms": [], "time": 0, "differences": differences,
        });
        serde_json::from_value(status).unwrap()
    }

    #[test]
    fn copies_that_have_served_since_a_move_may_be_confirmed() {
        let advice = describe_doubt(&log(Phase::Copies { replicas: vec![1, 2] }, &[])).unwrap();
        assert!(advice.contains("when it last served"));
    }
}
