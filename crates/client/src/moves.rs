//! Keeping the way to a group when its server changes addresses.

use std::sync::Arc;
use std::time::Duration;

use guildhall_flow::WAIT_LIMIT;
use tokio::time::{Instant, timeout};

use crate::{Group, Link};

/// How long a card is taken to be the latest: less than it takes to move one replica.
const CARD_FRESH: Duration = Duration::from_secs(2);

impl Group {
    /// Asks for the card of an authority that has just answered on `link`, unless it was seen just
    /// now. No direct answer names addresses. A home elsewhere tells its users, and they come in
    /// crowds when it fails.
    pub(crate) fn check_card(&self, link: &Arc<Link>) {
        let seen = &mut self.knowledge().directory.card_seen;
        let is_told = self.client().home().is_some_and(|home| home.server() != link.server());
        if is_told || seen.is_some_and(|at| at.elapsed() < CARD_FRESH) {
            return;
        }
        *seen = Some(Instant::now());
        let (group, link) = (self.clone(), link.clone());
        tokio::spawn(async move {
            if let Ok(Ok(part)) = timeout(WAIT_LIMIT, group.ask_chain(&link, group.hedge())).await {
                let _ = group.learn(&part, &link);
            }
            group.client().dispatcher().release(&link);
        });
    }
}
