//! Previews, passes, links that last, and timeouts.

mod lasting_links;
mod passes;
mod previews;
mod timeouts;

use guildhall_client::{Error, View};
use guildhall_protocol::{InviteLink, Refusal};

use crate::harness::*;

async fn enter(user: &User, link: &InviteLink) -> Result<(), Error> {
    user.group.join(link, &View { tail: None, ..View::default() }).await.map(drop)
}

fn refused<T>(refusal: Refusal) -> Result<T, Error> {
    Err(refusal.into())
}

impl Scene {
    /// Every way in which the group's state is stored or copied, one after the other. `check` follows each.
    async fn through_restarts_and_copies(&self, mut check: impl AsyncFnMut(&str)) -> Site {
        self.first.settle().await;
        self.first.crash(2);
        self.chatter(300).await;
        sleep(seconds(60)).await;
        self.first.start(2).await;
        within(seconds(60), "the refill", || self.first.status(2).serving).await;
        self.first.crash(0);
        check("a refill").await;
        self.first.start(0).await;
        self.first.settle().await;
        self.first.stop_all().await;
        self.first.start_all().await;
        check("a restart").await;
        let _second = self.hand_off("second").await;
        check("a handoff").await;
        let standby = self.site("standby").await;
        self.owner.set_standby(Some(&standby.hint())).await.unwrap();
        sleep(seconds(3)).await;
        self.owner.rescue(None).await.unwrap();
        check("a rescue").await;
        self.audit().await;
        standby
    }
}
