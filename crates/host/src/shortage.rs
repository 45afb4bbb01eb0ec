//! Whether the process is short of memory, by what it really uses.
//!
//! Each limit has its own part of the memory, and together those are more than all of it. Nor can
//! any count what a library keeps, or what the allocator cannot give back.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};

use crate::system_memory_bytes;

/// The system is asked at most this often.
const LOOK_PAUSE: Duration = Duration::from_millis(20);

/// From so many hundredths of the memory on it is short, and from so many that is severe. Readers
/// stop at the first, so that they alone never hold writers up.
const SHORT_PERCENT: u64 = 66;
const SEVERE_PERCENT: u64 = 75;
/// The rest is what a checkpoint may need.
const SPENT_PERCENT: u64 = 87;

/// See the module. By default there is none.
#[derive(Clone, Default)]
pub struct Shortage(Option<Arc<dyn Fn() -> u64 + Send + Sync>>);

impl Shortage {
    /// While it is on, what can grow takes only this part of its limit.
    pub const DIVISOR: usize = 8;

    /// One that goes by the hundredths of the memory that are in use.
    pub fn by(used_percent: impl Fn() -> u64 + Send + Sync + 'static) -> Self {
        Self(Some(Arc::new(used_percent)))
    }

    /// It goes by what the process uses of [its memory](system_memory_bytes). Only Linux tells that.
    pub fn of_process() -> Self {
        static GAUGE: LazyLock<Gauge> = LazyLock::new(Gauge::new);
        Self::by(|| GAUGE.used_percent())
    }

    /// Cheap enough for each request.
    pub fn is_on(&self) -> bool {
        self.0.as_ref().is_some_and(|used| used() >= SHORT_PERCENT)
    }

    /// Whether even short writes must slow down.
    pub fn is_severe(&self) -> bool {
        self.0.as_ref().is_some_and(|used| used() >= SEVERE_PERCENT)
    }

    /// Whether nothing more may be added.
    pub fn is_spent(&self) -> bool {
        self.0.as_ref().is_some_and(|used| used() >= SPENT_PERCENT)
    }
}

impl std::fmt::Debug for Shortage {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Shortage").finish_non_exhaustive()
    }
}

struct Gauge {
    /// Kept open, since a busy process may have no file to spare.
    statm: Option<File>,
    memory_bytes: u64,
    data_bytes_max: u64,
    looked_at: Mutex<Option<Instant>>,
    last_percent: AtomicU64,
}

impl Gauge {
    fn new() -> Self {
        Self {
            statm: File::open("/proc/self/statm").ok(),
            memory_bytes: system_memory_bytes(),
            data_bytes_max: getrlimit(Resource::Data).current.unwrap_or(u64::MAX),
            looked_at: Mutex::default(),
            last_percent: AtomicU64::new(0),
        }
    }

    fn used_percent(&self) -> u64 {
        if let Some(mut looked_at) = self.looked_at.try_lock()
            && looked_at.is_none_or(|at| at.elapsed() >= LOOK_PAUSE)
        {
            *looked_at = Some(Instant::now());
            self.last_percent.store(self.look().unwrap_or(0), Ordering::Relaxed);
        }
        self.last_percent.load(Ordering::Relaxed)
    }

    fn look(&self) -> Option<u64> {
        let mut text = [0; 160];
        let length = self.statm.as_ref()?.read_at(&mut text, 0).ok()?;
        self.judge(str::from_utf8(&text[..length]).ok()?, rustix::param::page_size() as u64)
    }

    /// A limit on data counts what is set aside. Any other counts what is in memory, and backed by no file.
    fn judge(&self, statm: &str, page_bytes: u64) -> Option<u64> {
        let pages: Result<Vec<u64>, _> = statm.split_whitespace().map(str::parse).collect();
        let [_, resident, shared, _, _, data, ..] = pages.ok()?[..] else { return None };
        let percent = |pages: u64, limit: u64| 100 * pages * page_bytes / limit.max(1);
        let in_memory = percent(resident.saturating_sub(shared), self.memory_bytes);
        Some(in_memory.max(percent(data, self.data_bytes_max)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_limit_goes_by_what_it_counts() {
        let gauge = |data_bytes_max| Gauge { memory_bytes: 1000, data_bytes_max, ..Gauge::new() };
        let cases = [
            ("900 84 10 5 0 500 0\n", u64::MAX, Some(74)),
            ("900 40 10 5 0 20 0\n", 1000, Some(30)),
            ("900 40 10 5 0 75 0\n", 1000, Some(75)),
            ("900 40\n", 1000, None),
        ];
        for (statm, data_bytes_max, expected) in cases {
            assert_eq!(gauge(data_bytes_max).judge(statm, 10), expected, "{statm}");
        }
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn this_process_uses_more_than_a_page_and_next_to_nothing_of_a_tebibyte() {
        let gauge = |memory_bytes| Gauge { memory_bytes, data_bytes_max: u64::MAX, ..Gauge::new() };
        assert!(gauge(4096).used_percent() > 100 && gauge(1 << 40).used_percent() == 0);
    }
}
