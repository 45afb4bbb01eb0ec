//! How soon a user may dial a server again. Every dial of theirs is paid from here: a request's, its
//! copies to other replicas, a probe's, a search's and a question to a hint.
//!
//! A server in trouble fails all its callers, and each dial costs it more than a request would.
//! `vectors/dials.json` holds both libraries to the waits.

use std::time::Duration;

use tokio::time::Instant;

/// So two failed replicas cost no wait.
const FREE: u32 = 3;
const FIRST_GAP_MS: u64 = 1000;
/// A trouble that has cost nothing for this long is taken to be over.
const MEMORY: Duration = Duration::from_secs(60);

/// What a server is to a user.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reliance {
    /// Their home, or any server if they have none. Only their own dials find that it is back.
    Sole,
    /// Any other, whose return their home watches for.
    Spare,
}

pub(crate) struct Budget {
    reliance: Reliance,
    /// Dials since the server last did more than to say that it cannot answer.
    spent: u32,
    due: Instant,
}

/// The wait after so many dials, drawn from its upper half.
fn gap_ms(spent: u32, reliance: Reliance, random: u16) -> u64 {
    let doublings = if reliance == Reliance::Sole { 2 } else { 4 };
    let half = spent.checked_sub(FREE).map_or(0, |over| (FIRST_GAP_MS / 2) << over.min(doublings));
    half + half * u64::from(random) / 65_536
}

impl Budget {
    pub fn new(reliance: Reliance) -> Self {
        Self { reliance, spent: 0, due: Instant::now() }
    }

    /// When the next dial may be made.
    pub fn due(&self) -> Instant {
        self.due
    }

    pub fn spend(&mut self, random: u16) {
        self.spent = if self.due.elapsed() > MEMORY { 1 } else { self.spent + 1 };
        let gap = gap_ms(self.spent, self.reliance, random);
        self.due = Instant::now() + Duration::from_millis(gap);
    }

    /// For a dial that shows no trouble of a living server.
    pub fn refund(&mut self) {
        (self.spent, self.due) = (self.spent.saturating_sub(1), Instant::now());
    }

    pub fn refill(&mut self) {
        *self = Self::new(self.reliance);
    }
}

#[test]
fn waits_are_as_the_vectors_say() {
    let vectors = include_str!("../../../vectors/dials.json");
    let vectors: serde_json::Value = serde_json::from_str(vectors).unwrap();
    for case in vectors["cases"].as_array().unwrap() {
        let number = |name: &str| case[name].as_u64().unwrap();
        let reliance = if case["reliance"] == "Sole" { Reliance::Sole } else { Reliance::Spare };
        let gap = gap_ms(number("spent") as u32, reliance, number("random") as u16);
        assert_eq!(gap, number("gap_ms"), "{case}");
    }
}
