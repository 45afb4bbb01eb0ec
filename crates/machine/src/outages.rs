//! A group takes its former servers' unconfirmed outages along, and its present server's operator can confirm them.

use std::sync::Arc;

use crate::{Group, Outcome, View};

/// A group that is further ahead of its log may have come from clocks that were wrong.
const LEAD_S_MAX: i32 = 600;

impl View {
    /// The groups whose purges are late until the time is confirmed.
    fn with_outages(&self) -> impl Iterator<Item = &Arc<Group>> {
        self.groups.values().filter(|it| {
            let dating = &it.tenure.dating;
            dating.unconfirmed_outage_s() > 0
                && it.tenure.governs()
                && dating.lead_s(self.time) <= LEAD_S_MAX
        })
    }

    /// The longest of their delays. It looks at every group.
    pub fn unconfirmed_outage_s(&self) -> u32 {
        self.with_outages().map(|it| it.tenure.dating.unconfirmed_outage_s()).max().unwrap_or(0)
    }

    /// See [`crate::Command::TimeConfirmed`].
    pub(crate) fn confirm_outages(&mut self) -> Outcome {
        for id in Vec::from_iter(self.with_outages().map(|it| it.id())) {
            if let Some(group) = self.group_mut(id) {
                Arc::make_mut(&mut group.tenure).dating.confirm_outages();
            }
        }
        Outcome::Done
    }
}
