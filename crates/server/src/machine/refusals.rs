//! Which entries were refused lately, so that a refusal is final.
//!
//! A hedged or repeated request puts a second copy of an entry in the log. Judged afresh, it could
//! be committed after its author was told that it was not.

use guildhall_protocol::{Hash, Refusal, Time};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

/// By deadline and entry hash. Past its deadline an entry is refused in any case.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Refusals(OrdMap<(Time, Hash), Refusal>);

impl Refusals {
    pub fn find(&self, deadline: Time, entry: Hash) -> Option<Refusal> {
        self.0.get(&(deadline, entry)).copied()
    }

    pub fn note(&mut self, deadline: Time, entry: Hash, refusal: Refusal, now: Time) {
        while let Some(&(oldest, _)) = self.0.get_min().filter(|((deadline, _), _)| *deadline < now)
        {
            self.0.remove(&oldest);
        }
        self.0.insert((deadline, entry), refusal);
    }
}
