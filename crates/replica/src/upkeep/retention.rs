//! Purges messages that have outlived their stream's retention setting.

mod schedule;
mod search;

use futures::future::join_all;
use guildhall_flow::UPKEEP_PERIOD;

use self::schedule::Schedule;
use crate::shard::Shard;

/// Only the leader keeps a schedule. Its rounds run at the live priority, so no load starves them.
pub async fn enforce(shard: Shard) {
    let mut leads = shard.log.leads();
    while leads.wait_for(|leads| *leads).await.is_ok() {
        let mut schedule = Schedule::default();
        while *leads.borrow() {
            let (view, log, host) = (shard.view(), shard.log.clone(), shard.state.host.clone());
            if schedule.has_work(&view, log.now()) {
                let shared = shard.clone();
                let round = move || {
                    let time = shared.time();
                    schedule.follow(view, time.now);
                    let commands = schedule.round(&shared.state, &time);
                    (schedule, commands)
                };
                let commands;
                (schedule, commands) = host.threads.bulk(round).await;
                // A stream whose command fails is due again in a second.
                let outcomes = join_all(commands.iter().map(|it| shard.propose(it))).await;
                for (command, outcome) in commands.iter().zip(outcomes) {
                    // A log that is unavailable says so itself.
                    outcome.iter().for_each(|it| schedule.note(&shard.state.duties, command, it));
                }
            }
            if !schedule.has_backlog() {
                tokio::time::sleep(UPKEEP_PERIOD).await;
            }
        }
    }
}
