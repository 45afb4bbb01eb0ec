//! What `/metrics` shows, and the help line of each.

use std::time::Duration;

use guildhall_log::Role;
use guildhall_server::{Build, FrontStatus, Status};
use metrics::{counter, describe_counter, describe_gauge, describe_histogram, gauge};
use metrics_exporter_prometheus::{Matcher, PrometheusBuilder, PrometheusHandle};
use metrics_process::Collector;

use crate::failure::{OrFail, Outcome};

/// Samples wait in memory until upkeep or a scrape folds them into their histograms.
const UPKEEP_INTERVAL: Duration = Duration::from_secs(5);
const LATENCY_BUCKETS_S: [f64; 14] =
    [0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0];

/// These are shown from the start, or their first rise would not show as one.
const COUNTERS: &[(&str, &str)] = &[
    ("authority_requests", "Requests that reached this authority. Each entry of a write is one."),
    ("cached_slots_served", "Slots that this home gave from its own memory."),
    ("commits", "Commits applied to the groups governed here, also again at a start."),
    ("handshakes_shed", "Callers turned away because too many waited for a handshake."),
    ("link_delayed_writes", "Returns, tails' frames and pages that waited for the link."),
    ("link_sent_on", "Responses whose users were told to go direct, since the link is full."),
    ("lookups_refused", "Names not resolved because too many lookups were under way."),
    ("pages", "Pages of history read as an authority."),
    ("pool_connections_opened", "Connections added to links with other servers."),
    ("snapshots", "Snapshots signed."),
    (
        "trunk_asks_repeated",
        "Requests sent again because an answer left out what this home lacked.",
    ),
    ("trunk_join_answer_bytes", "Bytes of the answers to joins on this home's trunks."),
    ("trunk_join_answers", "Answers to joins on this home's trunks."),
    ("trunk_open_answer_bytes", "Bytes of the answers to joins and resumes on this home's trunks."),
    ("trunk_open_answers", "Answers to joins and resumes on this home's trunks."),
    ("trunk_openings", "Trunks that this home has opened to authorities."),
];

/// Whoever counts these shows them from the start.
const OTHER_COUNTERS: &[(&str, &str)] = &[
    ("connections_refused", "Connections closed at the limit on open files or unsent bytes."),
    ("disk_refusals", "Requests refused for lack of disk."),
    ("limit_refusals", "Requests refused, by the limit that they met."),
    ("pushes", "Pushes sent to wake devices, by what became of them."),
    ("version_mismatches", "Calls that failed because the other side has another wire version."),
];

const GAUGES: &[(&str, &str)] = &[
    ("accounts", "Registered users."),
    ("build_info", "Always 1. The labels name the release and its formats."),
    ("config_not_reloaded", "1 while the config or the certificate is bad, or needs a restart."),
    ("connections", "Open connections from members and servers."),
    ("damaged_values", "Stored values that await repair from another replica."),
    ("disk_full", "1 while the server refuses all that only adds."),
    ("disk_room_bytes", "What this replica's disk can take before its reserve."),
    ("diverged_logs", "Logs that have stopped here because they differ from both other replicas'."),
    ("emptied", "1 while it takes no group, because it began on empty disks but has run before."),
    ("failing_duties", "Work that keeps failing: retention, erasure, refills and standbys' feeds."),
    ("full_groups", "Groups that have used their share of the memory or the disk."),
    ("group_memory_bytes", "What all groups count for in memory."),
    ("group_memory_limit_bytes", "What all groups may count for in memory."),
    ("groups", "Groups governed."),
    ("link_debt_seconds", "How long until the next write that waits for the link may go."),
    ("link_limit_bytes_per_second", "The rate of returns, tails and pages. 0 with no limit."),
    ("link_waiting_writes", "Returns, tails' frames and pages that wait for the link now."),
    (
        "link_queue_seconds",
        "How long the logs' calls wait in the network. Over 0.1, the link is full.",
    ),
    ("disputed_groups", "Groups with a rival branch, which their owner must settle."),
    ("held_groups", "Groups that nobody can read or write until they are reopened."),
    ("log_applied_entries", "Entries of the log that this replica has applied."),
    ("log_follower_lag_entries", "Entries that the slower follower lacks, if this replica leads."),
    ("log_leads", "1 while this replica leads the log."),
    ("log_term", "The log's term, which each election raises."),
    ("memory_full", "1 while no more accounts or groups fit."),
    ("memory_limit_bytes", "The memory that this process was sized for at its start."),
    ("open_tails", "Tails open to members."),
    ("open_trunks", "Trunks that homes have open to this authority."),
    ("serving", "1 while this replica or front serves."),
    ("serving_fronts", "Serving fronts that this replica hears from."),
    ("sleeping_devices", "Devices that wait to be woken, if this replica leads the first log."),
    ("stopped_copies", "Groups that have gone on elsewhere, of which it keeps a stopped copy."),
    ("stranded_groups", "Groups that it has released to a server that has not begun."),
    ("time_unconfirmed", "1 while a leap of the clocks awaits the operator."),
    ("unreached_servers", "Other servers that this replica needs and cannot reach."),
    (
        "unreached_witnesses",
        "Witnesses that do not answer, and that the next start would wait for.",
    ),
    (
        "unsettled_groups",
        "Groups that are being handed off, are a standby's copy, or have stopped.",
    ),
    ("waiting_groups", "Groups that are not served until a witness or their standby answers."),
];

/// The process's recorder.
#[derive(Clone)]
pub struct Metrics(PrometheusHandle, Collector);

impl Metrics {
    pub fn install() -> Outcome<Self> {
        let recorder = PrometheusBuilder::new()
            .set_buckets_for_metric(Matcher::Suffix("_seconds".into()), &LATENCY_BUCKETS_S)
            .and_then(PrometheusBuilder::install_recorder)
            .cannot("record metrics")?;
        for (name, help) in COUNTERS.iter().chain(OTHER_COUNTERS) {
            describe_counter!(format!("guildhall_{name}_total"), *help);
        }
        for (name, _) in COUNTERS {
            counter!(format!("guildhall_{name}_total")).increment(0);
        }
        for kind in guildhall_server::Pushed::KINDS {
            kind.counter().increment(0);
        }
        for (name, help) in GAUGES {
            describe_gauge!(format!("guildhall_{name}"), *help);
        }
        describe_histogram!(
            "guildhall_request_duration_seconds",
            "From a member's request to the start of its answer or refusal, at the process that they called."
        );
        let process = Collector::default();
        process.describe();
        let Build { version, wire, stream_format, data_format } = Build::current();
        gauge!("guildhall_build_info", "version" => version, "wire" => wire.to_string(),
        "stream_format" => stream_format.to_string(), "data_format" => data_format.to_string())
        .set(1);
        gauge!("guildhall_memory_limit_bytes").set(guildhall_host::system_memory_bytes() as f64);
        gauge!("guildhall_serving").set(0);
        Ok(Self(recorder, process))
    }

    pub fn render(&self, is_unloaded: bool) -> String {
        gauge!("guildhall_config_not_reloaded").set(u8::from(is_unloaded));
        self.1.collect();
        self.0.render()
    }

    pub async fn keep_up(self) {
        loop {
            tokio::time::sleep(UPKEEP_INTERVAL).await;
            self.0.run_upkeep();
        }
    }
}

pub fn publish_front(status: &FrontStatus) {
    gauge!("guildhall_serving").set(u8::from(status.serving));
    gauge!("guildhall_open_tails").set(status.open_tails as f64);
}

/// Repeats the figures of `/status` that are worth a graph or an alert.
pub fn publish(status: &Status) {
    gauge!("guildhall_serving").set(u8::from(status.serving));
    gauge!("guildhall_groups").set(status.groups as f64);
    gauge!("guildhall_disputed_groups").set(status.disputed_groups.len() as f64);
    gauge!("guildhall_held_groups").set(status.held_groups as f64);
    // A witness that waits has no group of its own, but holds up other servers'.
    let waiting = status.unwitnessed_groups.len().max(status.awaited_witness.is_some().into());
    gauge!("guildhall_waiting_groups").set(waiting as f64);
    gauge!("guildhall_stranded_groups").set(status.stranded_groups.len() as f64);
    gauge!("guildhall_stopped_copies").set(status.superseded_groups.len() as f64);
    gauge!("guildhall_emptied").set(u8::from(status.is_emptied));
    let witnesses = status.unreached.iter().filter(|it| it.is_witness).count();
    gauge!("guildhall_unreached_witnesses").set((witnesses + status.former_witnesses.len()) as f64);
    gauge!("guildhall_failing_duties").set(status.failing_duties.len() as f64);
    gauge!("guildhall_memory_full").set(u8::from(!status.lacks_room_for.is_empty()));
    gauge!("guildhall_group_memory_bytes").set(status.group_memory_bytes as f64);
    gauge!("guildhall_group_memory_limit_bytes").set(status.group_memory_limit_bytes as f64);
    gauge!("guildhall_unsettled_groups").set(status.unsettled.len() as f64);
    gauge!("guildhall_accounts").set(status.accounts as f64);
    gauge!("guildhall_open_tails").set(status.open_tails as f64);
    gauge!("guildhall_serving_fronts")
        .set(status.fronts.iter().filter(|it| it.serving).count() as f64);
    gauge!("guildhall_open_trunks").set(status.open_trunks as f64);
    gauge!("guildhall_damaged_values").set(status.damaged_values as f64);
    gauge!("guildhall_diverged_logs").set(status.diverged_logs.len() as f64);
    gauge!("guildhall_unreached_servers").set(status.unreached.len() as f64);
    gauge!("guildhall_full_groups").set(status.full_groups.len() as f64);
    gauge!("guildhall_disk_full").set(u8::from(status.disk.is_full));
    gauge!("guildhall_disk_room_bytes").set(status.disk.room_bytes as f64);
    counter!("guildhall_disk_refusals_total").absolute(status.disk.refusals);
    let is_unconfirmed = status.logs.iter().any(|log| log.unconfirmed_time.is_some());
    gauge!("guildhall_time_unconfirmed").set(u8::from(is_unconfirmed));
    for log in &status.logs {
        let labels = [("log", log.number.to_string())];
        let lag_entries = log.followers.iter().map(|follower| follower.lag_entries).max();
        gauge!("guildhall_log_leads", &labels).set(u8::from(log.role == Role::Leader));
        gauge!("guildhall_log_term", &labels).set(log.term as f64);
        gauge!("guildhall_log_applied_entries", &labels).set(log.applied_index as f64);
        gauge!("guildhall_log_follower_lag_entries", &labels).set(lag_entries.unwrap_or(0) as f64);
    }
}
