//! How long live answers take, which decides when silence means trouble.

use std::time::Duration;

use guildhall_protocol::PublicKey;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::link::PATIENCE;

/// How long a server counts as slow after an answer that outlasted a link's [`PATIENCE`].
const SLOW_FOR: Duration = Duration::from_secs(10);

/// The last two servers to be slow, the latest first, and when they were.
type LastSlow = [Option<(PublicKey, Instant)>; 2];

/// A moving average of the time that a replica takes to answer.
#[derive(Default)]
pub struct Delay {
    usual: Mutex<Option<Duration>>,
    slow: Option<Mutex<LastSlow>>,
}

impl Delay {
    /// For a caller of many servers. One of them being slow says nothing about the others.
    pub fn of_many() -> Self {
        Self { slow: Some(Mutex::default()), ..Self::default() }
    }

    pub(crate) fn usual(&self, server: PublicKey) -> Duration {
        let applies = self.slow.as_ref().is_none_or(|slow| {
            match slow.lock().map(|slow| slow.filter(|(_, at)| at.elapsed() < SLOW_FOR)) {
                [Some((only, _)), None] => only == server,
                [latest, _] => latest.is_some(),
            }
        });
        self.usual.lock().filter(|_| applies).unwrap_or_default()
    }

    /// A joiner makes two calls, so the first must count in full.
    pub(crate) fn note(&self, server: PublicKey, took: Duration) {
        if let Some(slow) = self.slow.as_ref().filter(|_| took > PATIENCE) {
            let [latest, other] = &mut *slow.lock();
            let before = latest.replace((server, Instant::now()));
            *other = before.filter(|(before, _)| *before != server).or(*other);
        }
        let usual = &mut *self.usual.lock();
        *usual = Some(usual.map_or(took, |usual| (usual * 7 + took) / 8));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_slow_server_lengthens_only_its_own_patience_and_two_everyones() {
        guildhall_testhost::run(async {
            let (delay, long) = (Delay::of_many(), Duration::from_secs(2));
            let servers = [1, 2, 3].map(|byte| PublicKey([byte; 32]));
            let is_slow = || servers.map(|server| delay.usual(server) > PATIENCE);
            (0..3).for_each(|_| delay.note(servers[0], long));
            delay.note(servers[1], Duration::ZERO);
            assert_eq!(is_slow(), [true, false, false]);
            delay.note(servers[1], long);
            assert_eq!(is_slow(), [true; 3]);
            tokio::time::sleep(SLOW_FOR).await;
            assert_eq!(is_slow(), [false; 3]);
            delay.note(servers[1], long);
            assert_eq!(is_slow(), [false, true, false]);
        });
    }
}
