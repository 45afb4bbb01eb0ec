//! What the network was like, and what the busiest servers put through it, by the kernel's counts
//! for their sockets.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use itertools::Itertools;
use serde::Serialize;

use super::finite;
use crate::network::ReplicaId;
use crate::plan::{Micros, SECOND};
use crate::record::{Path, Record, SocketSample, Traffic};

/// A peak is a mean over this long.
const PEAK_WINDOW: Micros = 5 * SECOND;

#[derive(Clone, Debug, Default, Serialize)]
pub struct NetworkFigures {
    /// What the lab added above TCP, where it costs no slow start and shrinks no window.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub added_above_tcp: Option<String>,
    pub paths: Vec<PathFigures>,
    pub replicas: Vec<ReplicaFigures>,
}

/// All measured connections of one kind.
#[derive(Clone, Debug, Serialize)]
pub struct PathFigures {
    #[serde(flatten)]
    pub path: Path,
    pub sent_bytes: u64,
    /// Of the segments with data. It is the loss, as TCP saw it.
    pub retransmitted_percent: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct ReplicaFigures {
    pub name: String,
    pub mean_sent_bytes_per_s: u64,
    pub peak_sent_bytes_per_s: u64,
    pub mean_received_bytes_per_s: u64,
    pub peak_received_bytes_per_s: u64,
    pub retransmitted_segments: u64,
    pub retransmitted_percent: f64,
    pub connections: u32,
}

fn retransmitted_percent(traffic: Traffic) -> f64 {
    finite(100.0 * traffic.retransmitted as f64 / traffic.data_segments.max(1) as f64)
}

impl NetworkFigures {
    pub fn new(record: &Record) -> Self {
        let mut paths = BTreeMap::<&Path, Traffic>::new();
        record.paths.iter().for_each(|(path, more)| *paths.entry(path).or_default() += *more);
        let path = |(path, traffic): (&Path, Traffic)| PathFigures {
            path: path.clone(),
            sent_bytes: traffic.sent_bytes,
            retransmitted_percent: retransmitted_percent(traffic),
        };
        let replicas = record.sockets.iter().into_group_map_by(|one| (one.server, one.replica));
        let replicas = replicas.into_iter().sorted_by_key(|(id, _)| *id);
        Self {
            added_above_tcp: record.added_above_tcp.clone(),
            paths: paths.into_iter().filter(|one| one.1.data_segments > 0).map(path).collect(),
            replicas: replicas.map(|(_, samples)| replica(samples)).collect(),
        }
    }
}

/// `samples` are of one replica, and not empty.
fn replica(mut samples: Vec<&SocketSample>) -> ReplicaFigures {
    samples.sort_by_key(|sample| sample.at);
    // A span's first sample only marks its start.
    let rate = |span: &[&SocketSample], bytes: fn(&Traffic) -> u64| {
        let sum: u64 = span[1..].iter().map(|sample| bytes(&sample.traffic)).sum();
        (sum as f64 * SECOND as f64 / (span[span.len() - 1].at - span[0].at).max(1) as f64) as u64
    };
    let peak = |bytes| {
        let spans = (0..samples.len()).map(|first| &samples[first..]).map_while(|later| {
            later.get(..=later.partition_point(|one| one.at < later[0].at + PEAK_WINDOW))
        });
        spans.map(|span| rate(span, bytes)).max().unwrap_or(rate(&samples, bytes))
    };
    let mut total = Traffic::default();
    samples.iter().for_each(|sample| total += sample.traffic);
    ReplicaFigures {
        name: ReplicaId { server: samples[0].server, replica: samples[0].replica }.to_string(),
        mean_sent_bytes_per_s: rate(&samples, |traffic| traffic.sent_bytes),
        peak_sent_bytes_per_s: peak(|traffic| traffic.sent_bytes),
        mean_received_bytes_per_s: rate(&samples, |traffic| traffic.received_bytes),
        peak_received_bytes_per_s: peak(|traffic| traffic.received_bytes),
        retransmitted_segments: total.retransmitted,
        retransmitted_percent: retransmitted_percent(total),
        connections: samples.iter().map(|sample| sample.connections).max().unwrap_or(0),
    }
}

impl Display for NetworkFigures {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let mb = |bytes: u64| bytes as f64 / 1e6;
        if !self.paths.is_empty() {
            writeln!(
                out,
                "\npath   packet bytes  congestion control     MB sent  retransmitted %"
            )?;
        }
        for PathFigures { path, sent_bytes, retransmitted_percent: percent } in &self.paths {
            let (reach, control) =
                (if path.is_far { "far" } else { "near" }, &path.congestion_control);
            write!(
                out,
                "{reach:<7}{:>12}  {:<18}",
                path.packet_bytes,
                control.escape_debug().to_string()
            )?;
            writeln!(out, "{:>12.1}{percent:>17.3}", mb(*sent_bytes))?;
        }
        self.added_above_tcp.iter().try_for_each(|added| writeln!(out, "above TCP: {added}"))?;
        if !self.replicas.is_empty() {
            let titles = "sent MB/s   peak  received   peak  retransmitted      %  connections";
            writeln!(out, "\n{:<25}{titles}", "sockets of")?;
        }
        for one in &self.replicas {
            let sent = [one.mean_sent_bytes_per_s, one.peak_sent_bytes_per_s].map(mb);
            let got = [one.mean_received_bytes_per_s, one.peak_received_bytes_per_s].map(mb);
            write!(
                out,
                "{:<24}{:>10.2}{:>7.2}{:>10.2}{:>7.2}",
                one.name, sent[0], sent[1], got[0], got[1]
            )?;
            let (count, percent) = (one.retransmitted_segments, one.retransmitted_percent);
            writeln!(out, "{count:>15}{percent:>7.2}{:>13}", one.connections)?;
        }
        Ok(())
    }
}
