//! Carries out the start rule, and runs Raft behind it.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use guildhall_flow::{RETRY_MAX, TIMEOUT_MIN, WAIT_LIMIT, backoff_limit};
use tokio::time::{Instant, sleep, timeout};

use crate::entry::{Ballot, Mark, Position};
use crate::gate::{Gate, Stage, Standing};
use crate::history::{History, Offer};
use crate::orders::Order;
use crate::replica::{Raft, Replica};
use crate::verdict::{Evidence, Refusal, Step, Verdict, judge};
use crate::wire::{Answer, Request};
use crate::{answers, raft, timing};

/// Each round is a start. There is another if the rule calls for one, if entries prove unreadable, or
/// if another process has been let in as this replica.
pub async fn run(replica: Arc<Replica>) {
    while let Some(checkpoint) = replica.order(Order::Checkpoint).await {
        if replica.wal.progress().damaged || !replica.wal.meets(checkpoint.position) {
            if report_damage(&replica) {
                tokio::select! {
                    biased;
                    () = replica.wal.until_readable() => {
                        replica.state.lock().damage_found = None;
                        continue;
                    }
                    // Until two others are whole, the damaged files may be the best there are.
                    () = until_two_are_whole(&replica), if !replica.config.is_alone() => {}
                }
            }
            if replica.config.is_alone() {
                return;
            }
            replica.wal.reset(checkpoint.position);
            // The machine may have applied more since that checkpoint.
            continue;
        }
        // The wait for a peer may be long, and Raft, which trims otherwise, is not running.
        let trim = async {
            sleep(timing::TRIM_AFTER).await;
            replica.until_may_change_files().await;
            checkpoint.position.inspect(|position| replica.wal.trim(*position));
            std::future::pending().await
        };
        let is_loss = tokio::select! {
            biased;
            is_loss = pass_gate(&replica) => is_loss,
            never = trim => never,
        };
        if let Err(error) = take_part(&replica, checkpoint, is_loss).await {
            return replica.fail(format!("Raft has stopped: {error}"));
        }
        // Keeps a round that ends at once from spinning.
        sleep(TIMEOUT_MIN).await;
    }
}

/// Returns whether it found a loss.
async fn pass_gate(replica: &Replica) -> bool {
    let (mut last, mut has_renewed) = (Verdict::Serve, false);
    let is_loss = loop {
        let suffices = |standing: Standing| match last {
            Verdict::Prepare(Step::Stamp) => standing.is_own || standing.last.is_some(),
            Verdict::Refuse(Refusal::Refilling) => standing.stage != Stage::Behind,
            _ => true,
        };
        let was_called = *replica.is_called.borrow();
        ask_both(replica, None, suffices).await;
        // Until then another process may be this replica, and promise more than the answers show.
        if !was_called {
            until_called(replica).await;
            continue;
        }
        let (from, answers) = (replica.wal.progress().history, replica.state.lock().gate.answers());
        let verdict = verdict(replica, answers, false);
        match &verdict {
            // Both peers note this before they answer again, so the files that these replace can
            // never pass for the latest.
            Verdict::Refill if !has_renewed => {
                replica.wal.renew();
                has_renewed = true;
            }
            Verdict::Serve => break false,
            // Nobody can refill a lone replica, so whatever its copy lacks is lost.
            Verdict::Refill => break replica.config.is_alone() && replica.wal.progress().is_copy,
            // Asked twice, because one answer may be from before a refill and one from after.
            Verdict::Hold(replicas) if verdict == last && rename(replica, from).await => {
                let log = replica.config.number;
                tracing::error!(
                    log,
                    ?replicas,
                    "these have no data of their own: commits may be lost"
                );
                break true;
            }
            Verdict::Hold(_) | Verdict::Refuse(Refusal::Refilling) => {}
            Verdict::Refuse(_) => sleep(RETRY_MAX).await,
            Verdict::Prepare(Step::Join(history)) => replica.join(*history),
            Verdict::Prepare(Step::Name) => _ = rename(replica, from).await,
            Verdict::Prepare(Step::Stamp) => replica.wal.claim().await,
        }
        last = verdict;
    };
    replica.time.lock().heard_both();
    let term = replica.state.lock().gate.term_to_adopt(replica.wal.ballot().term);
    let term = term.expect("both peers have answered") + u64::from(is_loss);
    if is_loss {
        replica.losses.find(term);
        replica.state.lock().gate.note_loss();
    }
    replica.save_ballot(Ballot::spent(term)).await;
    replica.has_started.send_replace(true);
    {
        let state = &mut *replica.state.lock();
        state.gate.adopted();
        state.backlog_end = state.gate.best().max(replica.wal.progress().last);
    }
    replica.review_strangers();
    is_loss
}

/// Waits until a peer reaches this process at its replica's address.
async fn until_called(replica: &Replica) {
    let ask = async |peer| {
        for failures in 1.. {
            let _ = replica.call(peer, Request::CallBack, WAIT_LIMIT).await;
            sleep(backoff_limit(failures, RETRY_MAX)).await;
        }
    };
    let mut is_called = replica.is_called.subscribe();
    tokio::select! {
        biased;
        _ = is_called.wait_for(|it| *it) => {}
        _ = join_all(replica.config.peers().map(ask)) => {}
    }
}

/// Gathers the evidence. A doubt that keeps the gate shut is noted for the operator.
fn verdict(replica: &Replica, peers: BTreeMap<usize, Standing>, is_damaged: bool) -> Verdict {
    let (own, state) = (answers::own_standing(replica), &mut *replica.state.lock());
    let (log, replica, settled) = (replica.config.number, replica.config.replica, &state.settled);
    let verdict = judge(Evidence { own, is_damaged, replica, peers, settled });
    let doubt = match verdict.clone() {
        Verdict::Refuse(Refusal::Doubt(doubt, replicas)) => Some((doubt, replicas)),
        _ => None,
    };
    if let Some((doubt, replicas)) = doubt.as_ref().filter(|_| doubt != state.doubt) {
        tracing::warn!(log, ?doubt, ?replicas, "waiting for the operator; see `guildhall status`");
    }
    state.doubt = doubt;
    verdict
}

/// Tries once to agree with both peers on a name to go on to `from` that. Returns whether it has gone.
async fn rename(replica: &Replica, from: Option<History>) -> bool {
    let draw = || u64::from_le_bytes(replica.host.random.bytes());
    #[cfg(feature = "planted")]
    let draw = || if crate::planted::has(crate::planted::Fault::OneName) { 1 } else { draw() };
    let lineage = replica.wal.lineage();
    if lineage.history != from {
        return true;
    }
    let of_this_history = |standing: Standing| standing.offer.filter(|_| standing.history == from);
    let heard = replica.state.lock().gate.standings().filter_map(of_this_history).max();
    let to = heard.max(lineage.best_offer());
    let to = to.unwrap_or_else(|| lineage.successor([draw(), draw()]));
    replica.wal.note_offer(Offer { from, to });
    replica.wal.sync().await;
    // A peer that is still empty takes this replica's history at its own gate, and can agree then.
    let can_agree = |standing: Standing| from.is_none() || standing.history.is_some();
    ask_both(replica, Some(Offer { from, to }), can_agree).await;
    let agrees = |standing: Standing| (standing.history, standing.offer) == (from, Some(to));
    if replica.state.lock().gate.standings().all(agrees) {
        replica.enter(to, |own| (own.history, own.best_offer()) == (from, Some(to)));
    }
    replica.wal.progress().history != from
}

/// Waits until both peers have their original files, and of the history that the damaged files hold.
async fn until_two_are_whole(replica: &Replica) {
    loop {
        ask_both(replica, None, |standing| standing.is_original()).await;
        // The first answer may be from long before the second.
        if let Some(now) = standings_now(replica).await
            && verdict(replica, replica.config.peers().zip(now).collect(), true) == Verdict::Refill
        {
            return;
        }
        sleep(RETRY_MAX).await;
    }
}

/// Closes the gate, and asks each peer until it gives an answer that `suffices`.
async fn ask_both(replica: &Replica, offer: Option<Offer>, suffices: impl Fn(Standing) -> bool) {
    let ask = async |peer, nonce| {
        for failures in 1.. {
            if let Ok(Answer::Standing(standing)) =
                replica.call(peer, Request::Standing { offer }, WAIT_LIMIT).await
                && suffices(standing)
            {
                return replica.state.lock().gate.hear(peer, nonce, standing);
            }
            let _ =
                timeout(backoff_limit(failures, RETRY_MAX), replica.peer_started[peer].notified())
                    .await;
        }
    };
    loop {
        let nonce = close_gate(replica);
        let peers = replica.state.lock().gate.waiting_for();
        join_all(peers.into_iter().map(|peer| ask(peer, nonce))).await;
        // The next question tells each peer what the other knows.
        if !replica.state.lock().gate.has_hasty_answer(replica.wal.watermarks()) {
            return;
        }
    }
}

/// Runs Raft until the rule must begin again. An error is one that no new start would mend.
async fn take_part(replica: &Arc<Replica>, checkpoint: Mark, is_loss: bool) -> io::Result<()> {
    let raft = raft::start(replica, checkpoint.position).await?;
    let is_first_in_line = replica.config.succession().next() == Some(replica.config.replica);
    replica.update(|state| {
        state.raft = Some(raft.clone()).filter(|_| !state.stopped);
        let held = replica.wal.progress();
        if held.is_original() {
            state.gate.synced(held.synced);
        }
        // If all three are starting, this lets the log's preferred leader win.
        let wait = if is_first_in_line { Duration::ZERO } else { timing::CAMPAIGN_AFTER };
        state.campaign_after = Instant::now() + wait + 4 * state.ballot_sync_time;
        state.contact_at = None;
    });
    replica.reconsider.notify_one();
    let result = tokio::select! {
        biased;
        _ = replica.wal.until(|held| held.damaged || held.is_superseded) => Ok(()),
        error = ended(&raft) => Err(error),
        () = catch_up(replica, is_loss) => Ok(()),
    };
    let _no_install = replica.installing.lock().await;
    close_gate(replica);
    replica.is_called.send_replace(replica.config.is_alone());
    let _ = raft.shutdown().await;
    result
}

/// Opens the gate once the log has caught up. Returns only if no peer has what it waits for any more.
async fn catch_up(replica: &Replica, is_loss: bool) {
    let (best, began) = (replica.state.lock().gate.best(), Instant::now());
    let is_leaderless = || {
        let state = replica.state.lock();
        let quiet_since = state.contact_at.unwrap_or(began).max(state.campaign_after);
        quiet_since.elapsed() > timing::ASK_AGAIN_AFTER && !state.is_saving_ballot
    };
    // The answers stay good for as long as this process runs, and a peer may never give another.
    let out_of_reach = async {
        loop {
            sleep(timing::HEARTBEAT).await;
            if is_leaderless() {
                if best_now(replica).await.is_some_and(|now| now < best) {
                    return;
                }
                sleep(RETRY_MAX).await;
            }
        }
    };
    tokio::select! {
        biased;
        held = replica.wal.until(|held| held.synced >= best) => {
            // The stamp comes first, or the next replica to be replaced would find a loss. But
            // after a real one, this replica may have to lead before the loss can be recorded.
            if !is_loss {
                replica.wal.claim().await;
            }
            replica.update(|state| state.gate.synced(held.synced));
            tracing::info!(log = replica.config.number, "caught up");
            replica.losses.until_recorded().await;
            replica.wal.claim().await;
            replica.state.lock().settled.clear();
            std::future::pending().await
        }
        () = out_of_reach => {}
    }
}

/// The best log that the peers have now, if both answer.
async fn best_now(replica: &Replica) -> Option<Option<Position>> {
    standings_now(replica).await?.into_iter().map(|standing| standing.last).max()
}

/// Asks both peers at once, and only once.
async fn standings_now(replica: &Replica) -> Option<Vec<Standing>> {
    let ask = async |peer| match replica
        .call(peer, Request::Standing { offer: None }, WAIT_LIMIT)
        .await
    {
        Ok(Answer::Standing(standing)) => Ok(standing),
        _ => Err(()),
    };
    try_join_all(replica.config.peers().map(ask)).await.ok()
}

async fn ended(raft: &Raft) -> io::Error {
    let mut votes = raft.watch_vote_progress();
    while votes.changed().await.is_ok() {}
    let fatal = raft.with_raft_state(|_| ()).await.err();
    fatal.map_or_else(|| io::Error::other("it gave no reason"), io::Error::other)
}

/// Leaves Raft, forgets all answers and draws a new nonce.
fn close_gate(replica: &Replica) -> u64 {
    let (nonce, peers) = (u64::from_le_bytes(replica.host.random.bytes()), replica.config.peers());
    #[cfg(feature = "planted")]
    let peers = {
        let is_planted = crate::planted::has(crate::planted::Fault::SkipStartRule);
        replica.enter(History { root: 1, branch: 1 }, |own| is_planted && own.history.is_none());
        peers.filter(move |_| !is_planted)
    };
    replica.update(|state| (state.gate, state.raft) = (Gate::new(nonce, peers), None));
    replica.review_strangers();
    nonce
}

/// Returns whether the files are damaged.
pub fn report_damage(replica: &Replica) -> bool {
    let Some(damage) = replica.wal.damage() else { return false };
    if replica.state.lock().damage_found.replace(damage.clone()).as_ref() != Some(&damage) {
        let log = replica.config.number;
        tracing::warn!(log, damage, "the log will be refilled once both other replicas are whole");
    }
    true
}
