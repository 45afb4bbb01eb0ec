//! Whatever the authority commits is taken by every replay and reader, and by its own upkeep.

mod duties;
mod failed_commands;
mod names;
mod rates;
mod retention;

use guildhall_protocol::Positions;

use crate::harness::*;

fn one(range: Positions) -> Vec<Positions> {
    vec![range]
}

impl Scene {
    /// Has the first server trim its log, so that a replica which lacks any of it must be refilled.
    async fn trim(&self) {
        self.owner.retract(self.stream, self.say("trims the log").await).await.unwrap();
        sleep(seconds(60)).await;
    }
}
