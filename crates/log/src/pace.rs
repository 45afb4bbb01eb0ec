//! How fast the peers' monotonic clocks run, by this replica's.
//!
//! Every replica takes up the latest time that it hears, so one whose clock ran fast would carry the
//! others with it. It slows down to the faster of its peers. One that slows in error does no harm,
//! since it takes up their time too.

use std::time::Duration;

use tokio::time::Instant;

use crate::membership::REPLICAS_MAX;

/// Long enough for the delays of messages to matter little.
const WINDOW: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Paces([Option<Window>; REPLICAS_MAX]);

#[derive(Clone, Copy)]
struct Window {
    began: Instant,
    run: u32,
    uptime: Duration,
    /// That of the window before.
    pace: Option<f64>,
}

impl Paces {
    /// Takes in how long the process `run` of `peer` has run, by its own clock.
    pub fn hear(&mut self, peer: usize, run: u32, uptime: Duration) {
        let (last, began) = (self.0[peer].filter(|last| last.run == run), Instant::now());
        if last.is_none_or(|last| began - last.began >= WINDOW) {
            let measure = |last: Window| {
                Some(uptime.checked_sub(last.uptime)?.div_duration_f64(began - last.began))
            };
            self.0[peer] = Some(Window { began, run, uptime, pace: last.and_then(measure) });
        }
    }

    /// The process of `peer` that was last heard.
    pub fn run_of(&self, peer: usize) -> Option<u32> {
        self.0[peer].map(|it| it.run)
    }

    /// How much of `elapsed` the peers that were last heard would have seen pass, at most all of it.
    pub fn scale(&self, elapsed: Duration) -> Duration {
        let windows = || self.0.iter().flatten();
        let latest = windows().map(|window| window.began).max();
        let recent = windows().filter(|window| Some(window.began + 2 * WINDOW) > latest);
        let fastest = recent.filter_map(|window| window.pace).max_by(f64::total_cmp);
        fastest.filter(|pace| *pace < 1.0).map_or(elapsed, |pace| elapsed.mul_f64(pace))
    }
}
