//! Keeping the way to a group when its server changes addresses, or the user their home.

use std::sync::Arc;
use std::time::Duration;

use guildhall_flow::WAIT_LIMIT;
use tokio::time::{Instant, sleep, timeout};

use crate::router::{Outcome, Way};
use crate::{Error, Group, Link};

/// How long a card is taken to be the latest: less than it takes to move one replica.
const CARD_FRESH: Duration = Duration::from_secs(2);
/// Between two calls to a home that is down.
const INTRODUCTION_PAUSE: Duration = Duration::from_secs(1);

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

    /// Makes one request through the user's home, and by no other way. If the roster names that
    /// home, the group then knows where it is, and tells it of every handoff.
    /// [`Group::set_profile`] tries this by itself. It does nothing for a client that goes direct.
    pub async fn introduce_home(&self) -> Result<(), Error> {
        self.introduce_home_within(self.client().options().time_limit).await
    }

    /// After a join that went around the home, which may only have been restarting.
    pub(crate) async fn introduce_home_when_back(self) {
        let deadline = Instant::now() + self.client().options().time_limit.min(WAIT_LIMIT);
        let left = || deadline.duration_since(Instant::now());
        while self.introduce_home_within(left()).await.is_err_and(|error| error.is_passing())
            && left() > INTRODUCTION_PAUSE
        {
            sleep(INTRODUCTION_PAUSE).await;
        }
    }

    pub(crate) async fn introduce_home_within(&self, limit: Duration) -> Result<(), Error> {
        let deadline = Instant::now() + limit.min(Duration::from_secs(u32::MAX.into()));
        if self.client().home().is_none()
            || self.try_way(Way::Home, deadline).await == Outcome::Answered
        {
            return Ok(());
        }
        Err(Error::summing_up(Vec::from_iter(self.knowledge().reports.of(Way::Home).clone())))
    }
}
