//! A user of a dishonest home who joins once, and leaves.
//!
//! His clock is just fast enough for his first join to be refused, and to become valid a few
//! seconds later. His home keeps it.

use std::sync::Arc;

use guildhall_protocol::limits::DEADLINE_S_MAX;
use guildhall_protocol::verify::Commit;
use guildhall_protocol::{Content, Hint};

use crate::cast::NO_TAIL;
use crate::model::Histories;
use crate::{Cast, Rule};

/// How far ahead of its own clock a client sets a deadline.
pub const LIFETIME_S: u32 = 120;

pub async fn run(cast: Arc<Cast>, home: Hint) {
    let (stage, link) = (&cast.stage, &cast.groups[0].link);
    stage.world.node("visitor").set_clock_offset((DEADLINE_S_MAX - LIFETIME_S + 2).into());
    let client = cast.client("visitor", &cast.adversary.visitor, Some(home), None);
    let handle = client.invited(link);
    if client.register("visitor").await.is_ok()
        && handle.join(link, &NO_TAIL).await.is_ok()
        && handle.leave(link.group.stream()).await.is_ok()
    {
        stage.record.count("visitor: joined and left");
    }
}

pub fn judge(cast: &Cast, histories: &Histories) {
    let Some(history) = histories.get(&cast.groups[0].id.stream()) else { return };
    let joins = history.commits.iter().filter_map(Commit::entry).filter(|entry| {
        entry.author == cast.adversary.visitor.public()
            && matches!(entry.content, Content::Join { .. })
    });
    if let count @ 2.. = joins.count() {
        cast.stage.record.violate(Rule::Once, format!("one call joined its user {count} times"));
    }
}
