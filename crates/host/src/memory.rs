//! How much memory this process may count on.

use std::path::Path;

use rustix::process::{Resource, getrlimit};

/// Assumed where the system does not say.
const UNKNOWN_BYTES: u64 = 4 << 30;

/// Caches and buffers have their full size from this much memory on, and never under a sixteenth of it.
const AMPLE_BYTES: u64 = 4 << 30;
/// Groups may take half of the memory, and a busy replica needs up to half of this besides.
pub const MEMORY_BYTES_MIN: u64 = 512 << 20;

impl crate::Host {
    /// The size that a cache or buffer of `full_bytes` has in this process's memory.
    pub fn buffer_bytes(&self, full_bytes: u64) -> u64 {
        buffer_bytes(self.memory_bytes, full_bytes)
    }
}

/// The size that a cache or buffer of `full_bytes` has in a process with so much memory.
pub fn buffer_bytes(memory_bytes: u64, full_bytes: u64) -> u64 {
    full_bytes * (memory_bytes.clamp(AMPLE_BYTES / 16, AMPLE_BYTES) >> 20) / (AMPLE_BYTES >> 20)
}

/// The least of the machine's memory, the limits of the process's control groups, and its own.
pub fn system_memory_bytes() -> u64 {
    let own = [Resource::As, Resource::Data].map(|resource| getrlimit(resource).current);
    let read = |path: &Path| std::fs::read_to_string(path).ok();
    own.into_iter().flatten().fold(stated_bytes(read), u64::min)
}

/// The limit of `ulimit -d`, unless it is ample. It counts what is set aside, whether used or not.
pub fn tight_data_limit_bytes() -> Option<u64> {
    getrlimit(Resource::Data).current.filter(|limit| *limit < AMPLE_BYTES)
}

/// What Linux's files say. A limit on any control group above the process binds it too.
fn stated_bytes(read: impl Fn(&Path) -> Option<String>) -> u64 {
    let machine = read(Path::new("/proc/meminfo")).and_then(|text| {
        let total = text.lines().find_map(|line| line.strip_prefix("MemTotal:"))?;
        Some(total.trim().strip_suffix(" kB")?.parse::<u64>().ok()? << 10)
    });
    let mut least = machine.unwrap_or(UNKNOWN_BYTES);
    for line in read(Path::new("/proc/self/cgroup")).unwrap_or_default().lines() {
        let (root, files, group): (_, &[_], _) = match line.splitn(3, ':').collect::<Vec<_>>()[..] {
            [_, "", group] => ("/sys/fs/cgroup", &["memory.max", "memory.high"], group),
            [_, "memory", group] => ("/sys/fs/cgroup/memory", &["memory.limit_in_bytes"], group),
            _ => continue,
        };
        let groups = Path::new(group.trim_start_matches('/')).ancestors();
        let paths = groups.flat_map(|group| files.iter().map(|file| group.join(file)));
        let limits = paths.filter_map(|path| read(&Path::new(root).join(path)));
        least = limits.filter_map(|limit| limit.trim().parse().ok()).fold(least, u64::min);
    }
    least
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stated(files: &[(&str, &str)]) -> u64 {
        stated_bytes(|path| Some(files.iter().find(|(name, _)| Path::new(name) == path)?.1.into()))
    }

    #[test]
    fn the_tightest_of_the_machine_and_the_control_groups_counts() {
        let machine = ("/proc/meminfo", "MemTotal:       2048 kB\nMemFree: 1 kB\n");
        assert_eq!([stated(&[]), stated(&[machine])], [UNKNOWN_BYTES, 2 << 20]);
        let unit = ("/proc/self/cgroup", "0::/system.slice/guildhall.service\n");
        let own = ("/sys/fs/cgroup/system.slice/guildhall.service/memory.max", "max\n");
        let slice = ("/sys/fs/cgroup/system.slice/memory.max", "5000\n");
        assert_eq!(stated(&[machine, unit, own]), 2 << 20);
        assert_eq!(stated(&[machine, unit, own, slice]), 5000);
        let high = ("/sys/fs/cgroup/system.slice/guildhall.service/memory.high", "4000\n");
        assert_eq!(stated(&[machine, unit, own, slice, high]), 4000);
        let container = ("/proc/self/cgroup", "5:cpu:/docker/a\n4:memory:/docker/a\n");
        let limit = ("/sys/fs/cgroup/memory/memory.limit_in_bytes", "7000\n");
        assert_eq!(stated(&[machine, container, limit]), 7000);
    }
}
