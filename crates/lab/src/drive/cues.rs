//! The moments that `after` can name.

use std::collections::HashMap;

use tokio::sync::watch;

use super::World;
use crate::plan::{Micros, micros};
use crate::scenario::After;

/// When each labelled block started and was done.
#[derive(Default)]
pub struct Cues(watch::Sender<HashMap<After, Micros>>);

impl Cues {
    /// Notes a moment of a block, if it has a label. The first word on a moment stands.
    pub fn give(&self, label: Option<&str>, done: bool, at: Micros) {
        if let Some(label) = label {
            self.0.send_modify(|cues| {
                _ = cues.entry(After { label: label.into(), done }).or_insert(at)
            });
        }
    }
}

impl World {
    /// Waits for a handoff's or a fault's time. False if that does not come before the drain ends.
    pub async fn wait_for_cue(
        &self,
        at_s: Option<f64>,
        after: Option<&After>,
        delay_s: f64,
    ) -> bool {
        let wait = async {
            let cue = match after {
                Some(after) => {
                    let mut cues = self.cues.0.subscribe();
                    let given = cues.wait_for(|cues| cues.contains_key(after)).await;
                    given.map_or(0, |cues| cues[after])
                }
                None => micros(at_s.unwrap_or(0.0)),
            };
            self.clock.sleep_until(cue + micros(delay_s)).await;
        };
        tokio::select! {
            biased;
            () = wait => true,
            () = self.clock.sleep_until(self.drain_end() + 1) => false,
        }
    }
}
