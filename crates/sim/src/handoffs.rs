//! Owners hand groups on, and an ambush strikes one side at a chosen step.

use std::sync::Arc;

use futures::future::{join, join3};
use guildhall_client::Error;
use guildhall_protocol::Hint;
use tokio::time::{Instant, sleep, timeout};

use crate::actions::Actor;
use crate::cast::KEEPERS;
use crate::dice::{ms, seconds};
use crate::dishonest::Move;
use crate::faults::{self, Fault};
use crate::operator::Operator;
use crate::record::Seen;
use crate::{Cast, Stage};

/// How the status of a replica begins at each step, on the outgoing or the incoming side.
pub const STEPS: [&str; 7] =
    ["sending", "receiving", "promised", "frozen", "ready", "released, waiting", "released, kept"];

/// Hands one group from server to server for as long as the run lasts.
pub async fn run(cast: Arc<Cast>, group: usize, gap_ms: u64) {
    let dice = &cast.stage.dice;
    // Few orders get as far as the last steps, so an ambush lies in wait until it has struck.
    let mut step = dice.pick(&STEPS);
    loop {
        dice.pause(0..gap_ms).await;
        let rival = async {
            if dice.one_in(4) {
                dice.pause(0..30).await;
                cast.stage.record.count("handoff: raced by another order");
                order(&cast, group, &pick_target(&cast)).await;
            }
        };
        let target = pick_target(&cast);
        let ambush = async {
            if !dice.one_in(4) && ambush(&cast, group, &target, step).await {
                step = dice.pick(&STEPS);
            }
        };
        let insist = async {
            let is_baited = cast.stage.plan.dishonesty.moves.contains(&Move::OfferTwice);
            if order(&cast, group, &target).await && is_baited {
                order(&cast, group, &target).await;
            }
        };
        join3(insist, rival, ambush).await;
    }
}

/// Now and then the home, which has to decline.
fn pick_target(cast: &Cast) -> Hint {
    let Stage { dice, plan, .. } = &*cast.stage;
    cast.operators[dice.index(plan.authorities + usize::from(dice.one_in(4)))].hint()
}

/// Returns whether the handoff is known to have failed.
async fn order(cast: &Cast, group: usize, target: &Hint) -> bool {
    let record = &cast.stage.record;
    let Some(handle) = cast.owner(group) else { return false };
    let began = record.tick();
    tracing::info!("handing {:.6} to {}", handle.id(), target.addresses[0]);
    cast.adversary.note_order(handle.id(), target.server);
    let result = cast.stage.vet(&handle, handle.hand_off(target).await);
    tracing::info!("handing {:.6} to {}: {result:?}", handle.id(), target.addresses[0]);
    if let Err(Error::HandoffFailed(outcome)) = result {
        record.count(&format!("handoff: aborted as {outcome:?}"));
    }
    if let Some(chain) = handle.chain() {
        record.see(&handle, began, Seen::Chain(chain));
    }
    matches!(result, Err(Error::HandoffFailed(_)))
}

/// Returns whether the handoff came to `step`.
async fn ambush(cast: &Cast, group: usize, target: &Hint, step: &str) -> bool {
    let Stage { dice, record, .. } = &*cast.stage;
    let (id, at_target) = (cast.groups[group].id, dice.one_in(2));
    let witness = || {
        cast.replicas().find_map(|(operator, replica)| {
            let mut groups = operator.status(replica)?.unsettled.into_iter();
            let found = groups.find(|it| it.group == id && it.phase.starts_with(step))?;
            Some((operator, replica, found.other_server?))
        })
    };
    let began = Instant::now();
    let watch = async {
        loop {
            match witness() {
                Some(found) => return found,
                None => sleep(ms(1) + began.elapsed() / 400).await,
            }
        }
    };
    let Ok((operator, replica, other)) = timeout(seconds(3), watch).await else { return false };
    let is_target = |operator: &Operator| operator.hint().server == target.server;
    let victim = match is_target(operator) == at_target {
        true => operator,
        false => cast.operator(other),
    };
    let replica = if dice.one_in(2) { replica } else { dice.index(3) } % victim.replicas().end;
    tracing::info!("ambush at \"{step}\"");
    record.count(&format!("ambush: {step}: {}", if at_target { "target" } else { "source" }));
    let surge = async {
        if dice.one_in(6) {
            record.count("ambush: with a surge");
            let _ = Actor::new(cast, group, dice.index(KEEPERS)).surge().await;
        }
    };
    join(surge, strike(cast, victim, replica)).await;
    true
}

async fn strike(cast: &Cast, victim: &Arc<Operator>, replica: usize) {
    use Fault::*;
    let Stage { dice, record, .. } = &*cast.stage;
    if dice.one_in(10) {
        record.count("ambush: an upgrade");
        return victim.upgrade(ms(dice.within(0..12_000)));
    }
    let fault = dice.weighted(&[
        (Blackout, 4),
        (PowerLoss, 3),
        (Kill, 2),
        (Pause, 2),
        (CutServers, 2),
        (FullDisk, 2),
        (EmptyDisk, 3),
        (OldDisk, 1),
    ]);
    let is_whole = matches!(fault, Kill | Pause | FullDisk) && dice.one_in(2);
    record.add("ambush: of a whole server", is_whole.into());
    for replica in victim.replicas().filter(|other| is_whole || *other == replica) {
        faults::inflict(cast, victim, replica, fault);
    }
    if dice.one_in(3) {
        // Long enough, at times, for the other side to give up.
        let length = ms(dice.within(1000..12_000));
        *cast.siege_until.lock() = Instant::now() + length;
        victim.replicas().filter(|_| fault == Blackout).for_each(|replica| victim.kill(replica));
        sleep(length).await;
        faults::mend(cast);
    }
}
