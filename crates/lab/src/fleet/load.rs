//! What a whole machine used, with its kernel and whatever carries its traffic.

use std::fs;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

/// Peaks are means over this long.
pub const PERIOD: Duration = Duration::from_secs(5);

/// One machine's load over a run.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    /// In thousandths of all its cores.
    pub mean_permille: u64,
    pub peak_permille: u64,
    /// The part of the mean in which a virtual machine's host ran something else.
    pub stolen_permille: u64,
    /// All that could not be reclaimed.
    pub peak_memory_mib: u64,
    /// By its busiest interface.
    pub peak_sent_kbit_s: u64,
}

/// The kernel's running totals.
#[derive(Clone, Copy)]
struct Totals {
    at: Instant,
    ticks: u64,
    idle_ticks: u64,
    stolen_ticks: u64,
    sent_bytes: u64,
}

fn numbers(line: &str) -> Vec<u64> {
    line.split_whitespace().filter_map(|word| word.parse().ok()).collect()
}

impl Totals {
    fn now() -> Self {
        let [processors, interfaces] = ["/proc/stat", "/proc/net/dev"]
            .map(|path| fs::read_to_string(path).unwrap_or_default());
        let ticks = numbers(processors.lines().next().unwrap_or(""));
        let interfaces = interfaces.lines().filter_map(|line| line.trim().split_once(':'));
        let outward = interfaces.filter(|(name, _)| *name != "lo");
        Self {
            at: Instant::now(),
            ticks: ticks.iter().take(8).sum(),
            idle_ticks: ticks.iter().skip(3).take(2).sum(),
            stolen_ticks: ticks.get(7).copied().unwrap_or(0),
            sent_bytes: outward.filter_map(|one| numbers(one.1).get(8).copied()).max().unwrap_or(0),
        }
    }

    fn busy_permille(self, earlier: Self) -> u64 {
        let idle = self.idle_ticks.saturating_sub(earlier.idle_ticks);
        let all = self.ticks.saturating_sub(earlier.ticks);
        all.saturating_sub(idle) * 1_000 / all.max(1)
    }

    fn stolen_permille(self, earlier: Self) -> u64 {
        let stolen = self.stolen_ticks.saturating_sub(earlier.stolen_ticks);
        stolen * 1_000 / self.ticks.saturating_sub(earlier.ticks).max(1)
    }
}

fn memory_used_mib() -> Option<u64> {
    let text = fs::read_to_string("/proc/meminfo").ok()?;
    let kib = |key| numbers(text.lines().find(|line| line.starts_with(key))?).pop();
    Some(kib("MemTotal:")?.saturating_sub(kib("MemAvailable:")?) / 1024)
}

/// Measures from when it is made.
pub struct Meter {
    first: Totals,
    latest: Totals,
    pub load: Load,
}

impl Meter {
    pub fn start() -> Self {
        let first = Totals::now();
        Self { first, latest: first, load: Load::default() }
    }

    /// Takes a sample if one is due.
    pub fn tick(&mut self) {
        if self.latest.at.elapsed() < PERIOD {
            return;
        }
        let (now, load) = (Totals::now(), &mut self.load);
        let before = std::mem::replace(&mut self.latest, now);
        let sent_bits = now.sent_bytes.saturating_sub(before.sent_bytes) * 8;
        let sent_kbit_s = sent_bits / (now.at - before.at).as_millis() as u64;
        load.mean_permille = now.busy_permille(self.first);
        load.stolen_permille = now.stolen_permille(self.first);
        load.peak_permille = load.peak_permille.max(now.busy_permille(before));
        load.peak_memory_mib = load.peak_memory_mib.max(memory_used_mib().unwrap_or(0));
        load.peak_sent_kbit_s = load.peak_sent_kbit_s.max(sent_kbit_s);
    }
}
