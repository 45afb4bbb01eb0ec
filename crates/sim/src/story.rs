//! The frame of a run that has a plot and a checker of its own.

use std::sync::Arc;

use guildhall_client::Error;
use tokio::time::timeout;

use crate::dice::{Dice, ms, seconds};
use crate::faults::Fault::*;
use crate::plan::Plan;
use crate::{Cast, Report, Rule, Stage};

pub async fn story(seed: u64, play: impl AsyncFn(&Arc<Cast>) -> Result<(), Error>) -> Report {
    story_on(guildhall_server::Config::COMMAND_SET, seed, play).await
}

/// The same on servers that start with this set of commands.
pub async fn story_on(
    command_set: u32,
    seed: u64,
    play: impl AsyncFn(&Arc<Cast>) -> Result<(), Error>,
) -> Report {
    let dice = Dice::new(seed);
    let harms =
        [Restart, PowerLoss, Pause, Isolate, CutServers, Strand, EmptyDisk].map(|it| (it, 1));
    let (faults, delay_max) = ([&[(Mend, 8)], &harms[..]].concat(), ms(dice.pick(&[1, 8, 25])));
    let plan = Plan { faults, delay_max, command_set, circles: 0, ..Plan::calm(&dice) };
    let mut cast = Cast::new(&Stage::new(dice, plan));
    cast.populate().await.expect("nothing has failed yet");
    let cast = Arc::new(cast);
    let record = &cast.stage.record;
    match timeout(seconds(3600), play(&cast)).await {
        Ok(Ok(())) => {}
        Ok(Err(error)) => record.violate(Rule::Live, error.to_string()),
        Err(_) => record.violate(Rule::Live, "the run did not end".into()),
    }
    // A server and the world that it runs in hold each other.
    cast.replicas().for_each(|(operator, replica)| operator.kill(replica));
    record.report()
}
