//! Whether the heads in a store bound all that its other processes have been shown. Only then can an
//! open session tell that a loss has taken nothing from the application.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// It changes only inside a store's update.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Unsaved {
    /// For each loss number, how many processes have read on under it since they last saved.
    readers: BTreeMap<u32, u32>,
}

impl Unsaved {
    /// A process that was counted under `old` has saved, and goes on to read under `new`.
    pub fn recount(&mut self, old: Option<u32>, new: Option<u32>) {
        old.and_then(|it| self.readers.get_mut(&it))
            .into_iter()
            .for_each(|it| *it = it.saturating_sub(1));
        if let Some(count) = new.map(|it| self.readers.entry(it).or_default()) {
            *count = count.saturating_add(1);
        }
        self.readers.retain(|_, count| *count > 0);
    }

    /// Whether the heads bound what was shown from the loss number `loss` on.
    pub fn is_bounded(&self, loss: u32) -> bool {
        self.readers.range(loss..).next().is_none()
    }
}
