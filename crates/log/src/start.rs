//! Carries out the start rule, and runs Raft behind it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use guildhall_flow::{RETRY_MAX, TIMEOUT_MIN};
use tokio::time::{Instant, sleep};

use crate::asking::{ask, close_gate, reports_now, until_called};
use crate::entry::{Ballot, Content, Entry, Mark, Position, count_through};
use crate::gate::{Report, Stage, Standing, Whom};
use crate::history::{History, Offer};
use crate::membership::Membership;
use crate::orders::Order;
use crate::replica::{Raft, Replica};
use crate::verdict::{Evidence, Refusal, Step, Verdict, judge, may_refill};
use crate::{answers, overruling, raft, restarts, timing};

/// Each round is a start. There is another if the rule calls for one, if entries prove unreadable, or
/// if another process has been let in as this replica.
pub async fn run(replica: Arc<Replica>) {
    while let Some(checkpoint) = replica.order(Order::Checkpoint).await {
        if replica.wal.progress().damaged || !replica.wal.meets(checkpoint.position) {
            let is_alone = replica.contacts().is_empty();
            if report_damage(&replica) {
                tokio::select! {
                    biased;
                    () = replica.wal.until_readable() => {
                        replica.state.lock().damage_found = None;
                        continue;
                    }
                    // Until enough others are whole, the damaged files may be the best there are.
                    () = until_others_are_whole(&replica), if !is_alone => {}
                }
            }
            if is_alone {
                return;
            }
            replica.wal.reset(&checkpoint);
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
    let mut whom = Whom::Electorate;
    let is_loss = loop {
        let suffices = |standing: Standing| match last {
            Verdict::Prepare(Step::Stamp) => standing.is_own || standing.last.is_some(),
            Verdict::Refuse(Refusal::Refilling) => standing.stage != Stage::Behind,
            _ => true,
        };
        let was_called = *replica.is_called.borrow();
        ask(replica, whom, None, suffices).await;
        // Until then another process may be this replica, and promise more than the answers show.
        if !was_called && !replica.state.lock().gate.needed().is_empty() {
            until_called(replica).await;
            continue;
        }
        let (from, verdict) = (replica.wal.progress().history, verdict(replica, whom));
        if whom == Whom::Electorate && !matches!(verdict, Verdict::Refuse(Refusal::Refilling)) {
            let is_plain = matches!(verdict, Verdict::Serve | Verdict::Refill)
                || matches!(verdict, Verdict::Prepare(Step::Join(_) | Step::Stamp));
            if !is_plain {
                whom = Whom::Members;
                continue;
            }
        }
        match &verdict {
            // The peers note this before they answer again, so the files that these replace can
            // never pass for the latest.
            Verdict::Refill if !has_renewed => {
                replica.wal.renew();
                has_renewed = true;
            }
            Verdict::Serve => break false,
            // Nobody can refill a lone replica, so whatever its copy lacks is lost.
            Verdict::Refill => break is_sole_voter(replica) && replica.wal.progress().is_copy,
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
    let memberships = replica.state.lock().gate.memberships();
    replica.wal.found(memberships.first().filter(|it| it.position.is_none()));
    let term = replica.state.lock().gate.term_to_adopt(replica.wal.ballot().term);
    let is_restart = restarts::judge(replica, answers::own_report(replica).standing);
    let step = if is_restart { restarts::step(replica) } else { u64::from(is_loss) };
    let term = term.expect("the peers have answered") + step;
    if is_restart {
        replica.restarts.find(term);
    }
    if is_loss {
        replica.losses.find(term);
        replica.state.lock().gate.note_loss();
    }
    let overruling = overruling(replica);
    let term = term + u64::from(overruling.is_some());
    replica.save_ballot(Ballot::spent(term)).await;
    if let Some(membership) = overruling {
        overrule(replica, term, membership).await;
    }
    replica.has_started.send_replace(true);
    {
        let state = &mut *replica.state.lock();
        state.gate.adopted();
        state.backlog_end = state.gate.best().max(replica.wal.progress().last);
    }
    replica.review_strangers();
    is_loss
}

/// By all that the gate has heard. Its own log may be from before the others came.
fn is_sole_voter(replica: &Replica) -> bool {
    let memberships = replica.state.lock().gate.memberships();
    memberships.iter().all(|it| it.membership.voters.iter().eq([&replica.config.replica]))
        && !memberships.is_empty()
}

fn standings(reports: &BTreeMap<usize, Report>) -> BTreeMap<usize, Standing> {
    reports.iter().map(|(peer, report)| (*peer, report.standing)).collect()
}

/// The membership that this replica must write, by the answers at its gate.
fn overruling(replica: &Replica) -> Option<Membership> {
    let (own, now) = (answers::own_report(replica).standing, replica.membership());
    let (gate, number) = (&replica.state.lock().gate, replica.config.replica);
    let (mut all, listed) = (standings(gate.reports()), &replica.config.members[&number]);
    all.insert(number, own);
    own.last.and_then(|_| overruling::overrule(&now, (number, listed), &all, gate.lost()))
}

async fn overrule(replica: &Replica, term: u64, membership: Membership) {
    let (log, index) = (replica.config.number, count_through(replica.wal.progress().last));
    tracing::warn!(log, voters = ?membership.voters, "the voters could elect nobody, and are replaced");
    let content = Content::Membership(membership.into());
    replica.wal.append(vec![Entry { position: Position { term, index }, content }], || ());
    // Nobody who starts should wait for those that were given up.
    if !replica.state.lock().gate.lost().is_empty() {
        replica.wal.note_committed(index + 1);
    }
    replica.wal.sync().await;
}

/// Gathers the evidence. A doubt that all members' answers leave is noted for the operator.
fn verdict(replica: &Replica, whom: Whom) -> Verdict {
    let (own, state) = (answers::own_report(replica).standing, &mut *replica.state.lock());
    let (log, replica, settled) = (replica.config.number, replica.config.replica, &state.settled);
    let (peers, memberships) = (standings(state.gate.reports()), &state.gate.memberships());
    let verdict = judge(Evidence { own, is_damaged: false, replica, peers, memberships, settled });
    let doubt = match verdict.clone() {
        Verdict::Refuse(Refusal::Doubt(doubt, replicas)) if whom == Whom::Members => {
            Some((doubt, replicas))
        }
        _ => None,
    };
    if let Some((doubt, replicas)) = doubt.as_ref().filter(|_| doubt != state.doubt) {
        tracing::warn!(log, ?doubt, ?replicas, "waiting for the operator; see `guildhall status`");
    }
    state.doubt = doubt;
    verdict
}

/// Tries once to agree with all members on a name to go on to `from` that. Returns whether it has gone.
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
    ask(replica, Whom::Members, Some(Offer { from, to }), can_agree).await;
    let agrees = |standing: Standing| (standing.history, standing.offer) == (from, Some(to));
    if replica.state.lock().gate.standings().all(agrees) {
        replica.enter(to, |own| (own.history, own.best_offer()) == (from, Some(to)));
    }
    replica.wal.progress().history != from
}

/// Waits until enough peers have their original files, and of the history that the damaged files hold.
async fn until_others_are_whole(replica: &Replica) {
    loop {
        ask(replica, Whom::Electorate, None, |standing| standing.is_original()).await;
        // The first answer may be from long before the last.
        let needed = replica.state.lock().gate.needed();
        if let Some(now) = reports_now(replica, needed).await
            && may_refill(replica.config.replica, replica.wal.progress().history, &now)
        {
            return;
        }
        sleep(RETRY_MAX).await;
    }
}

/// Runs Raft until the rule must begin again. An error is one that no new start would mend.
async fn take_part(replica: &Arc<Replica>, checkpoint: Mark, is_loss: bool) -> io::Result<()> {
    let raft = raft::start(replica, checkpoint).await?;
    let is_first_in_line = replica.succession().first().copied() == Some(replica.config.replica);
    replica.update(|state| {
        state.raft = Some(raft.clone()).filter(|_| !state.stopped);
        let held = replica.wal.progress();
        if held.is_original() {
            state.gate.synced(held.synced);
        }
        // If all are starting, this lets the log's preferred leader win.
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
        () = until_stuck(replica) => Ok(()),
    };
    let _no_install = replica.installing.lock().await;
    close_gate(replica, Whom::Electorate);
    replica.is_called.send_replace(false);
    let _ = raft.shutdown().await;
    result
}

/// Opens the gate once the log has caught up. Returns only if no peer has what it waits for any more.
async fn catch_up(replica: &Replica, is_loss: bool) {
    let (best, began) = (replica.state.lock().gate.best(), Instant::now());
    // The answers stay good for as long as this process runs, and a peer may never give another.
    let out_of_reach = async {
        loop {
            sleep(timing::HEARTBEAT).await;
            let is_campaigning =
                replica.state.lock().campaign_after.elapsed() <= timing::ASK_AGAIN_AFTER;
            if is_leaderless(replica, began) && !is_campaigning {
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

fn is_leaderless(replica: &Replica, began: Instant) -> bool {
    let state = replica.state.lock();
    let quiet_since = state.contact_at.unwrap_or(began);
    quiet_since.elapsed() > timing::ASK_AGAIN_AFTER && !state.is_saving_ballot
}

/// The best log that the peers have now, if all answer that were needed or had the best.
async fn best_now(replica: &Replica) -> Option<Option<Position>> {
    let peers = {
        let gate = &replica.state.lock().gate;
        let ahead = gate.reports().iter().filter(|(_, it)| it.standing.last == gate.best());
        let mut peers = gate.needed();
        peers.extend(ahead.map(|(peer, _)| *peer));
        peers
    };
    reports_now(replica, peers).await?.into_values().map(|it| it.standing.last).max()
}

/// Returns if no leader can come of the present voters, so that only a new start would help.
async fn until_stuck(replica: &Replica) {
    let (began, own) = (Instant::now(), replica.config.replica);
    loop {
        sleep(RETRY_MAX).await;
        let now = replica.membership();
        if !is_leaderless(replica, began) {
            // The operator's word is spent once there has been a leader since.
            let state = &mut *replica.state.lock();
            if state.contact_at.is_some_and(|at| state.lost_at + timing::REST < at) {
                state.lost.clear();
                state.gate.give_up(BTreeSet::new());
            }
            continue;
        }
        let lost = replica.state.lock().lost.clone();
        if !now.is_quorum(|it| !lost.contains(&it)) && !replica.state.lock().gate.has_heeded(&lost)
        {
            return;
        }
        if !now.voters.contains(&own)
            && let Some(reports) = reports_now(replica, now.voters.clone()).await
        {
            let mut all = standings(&reports);
            all.insert(own, answers::own_report(replica).standing);
            if overruling::overrule(&now, (own, &replica.config.members[&own]), &all, &lost)
                .is_some()
            {
                return;
            }
        }
    }
}

async fn ended(raft: &Raft) -> io::Error {
    let mut votes = raft.watch_vote_progress();
    while votes.changed().await.is_ok() {}
    let fatal = raft.with_raft_state(|_| ()).await.err();
    fatal.map_or_else(|| io::Error::other("it gave no reason"), io::Error::other)
}

/// Returns whether the files are damaged.
pub fn report_damage(replica: &Replica) -> bool {
    let Some(damage) = replica.wal.damage() else { return false };
    if replica.state.lock().damage_found.replace(damage.clone()).as_ref() != Some(&damage) {
        let log = replica.config.number;
        tracing::warn!(log, damage, "the log will be refilled once the other replicas are whole");
    }
    true
}
