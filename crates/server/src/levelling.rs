//! A ruling on a user is in every log, and a loss of data may have taken it from only some. So at each
//! start the others are brought into line with the first, which lists go by.

use std::sync::Arc;

use guildhall_flow::{UPKEEP_PERIOD, Unavailable};
use guildhall_machine::{AdminStep, Command, Outcome, Place, ServerOrder, View};
use guildhall_replica::{Replica, Shard};
use tokio::time::sleep;

pub(crate) async fn level_rulings(replica: Arc<Replica>, log: usize) {
    while !matches!(is_level(&replica.shards[0], &replica.shards[log]).await, Ok(true)) {
        sleep(UPKEEP_PERIOD).await;
    }
}

/// If not, it gives the first log's rulings again, as orders that any since its look overtake.
async fn is_level(first: &Shard, other: &Shard) -> Result<bool, Unavailable> {
    let (own, listed) = (other.confirmed_view().await?, first.confirmed_view().await?);
    let subjects = own.users_ruled_otherwise(&listed);
    for &subject in &subjects {
        let command = |view: &View| {
            let step = AdminStep::Rule(vec![subject], listed.rulings.get(&subject).cloned());
            let place = Place { after: view.orders.count, id: None };
            Command::Placed { place, order: ServerOrder::Admin(step) }
        };
        // An operator's order that is between the logs then fails at the first, and says so.
        if matches!(first.propose(&command(&listed)).await?, Outcome::Done) {
            other.propose(&command(&own)).await?;
        }
    }
    Ok(subjects.is_empty())
}
