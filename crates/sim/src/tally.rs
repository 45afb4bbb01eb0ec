//! Counts what the final histories and the replicas show to have happened.

use std::sync::Arc;

use guildhall_protocol::verify::Commit;
use guildhall_protocol::{Chain, Content};

use crate::Cast;
use crate::model::{Histories, History};

pub fn count(cast: &Cast, histories: &Histories, chains: &[Arc<Chain>]) {
    let record = &cast.stage.record;
    record.add("history: streams", histories.len() as u64);
    record.add("history: commits", histories.values().map(History::size).sum());
    record.add("history: full blocks", histories.values().map(|history| history.size() / 64).sum());
    for entry in histories.values().flat_map(|history| &history.commits).filter_map(Commit::entry) {
        match entry.content {
            Content::Expire { .. } => record.count("history: retention purges"),
            Content::BeginChannel(_) => record.count("history: channels"),
            Content::Timeout { .. } => record.count("history: timeouts"),
            Content::KeepInvite { .. } => record.count("history: kept invites"),
            Content::Join { .. } if entry.annex.pass.is_some() => record.count("history: passes"),
            Content::HandoffAborted { .. } => record.count("handoff: aborted after a copy"),
            Content::Message { .. } if entry.author == cast.adversary.dupe.public() => {
                record.count("dupe: wrote a message");
            }
            _ => {}
        }
    }
    for tenures in chains.iter().map(|chain| chain.tenures()) {
        for (index, tenure) in tenures.iter().enumerate().skip(1) {
            record.count(
                match tenures[..index].iter().rposition(|earlier| earlier.server == tenure.server) {
                    Some(earlier) if earlier + 1 == index => "handoff: done, to the same server",
                    Some(_) => "handoff: done, back to a former server",
                    None => "handoff: done, to a new server",
                },
            );
        }
    }
    let logs = cast
        .replicas()
        .filter_map(|(operator, replica)| operator.status(replica))
        .flat_map(|status| status.logs);
    record.add(
        "recovery: logs trimmed after a checkpoint",
        logs.filter(|log| log.trimmed_index > 0).count() as u64,
    );
}
