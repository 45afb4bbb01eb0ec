//! The start rule's questions.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join_all, try_join_all};
use futures::stream::FuturesUnordered;
use guildhall_flow::{RETRY_MAX, WAIT_LIMIT, backoff_limit};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::answers::own_report;
use crate::gate::{Gate, Report, Standing, Whom};
use crate::history::Offer;
use crate::replica::Replica;
use crate::wire::{Answer, Request};

/// How soon a peer is asked again while another is awaited, whom it may have voted out since.
const AGAIN_AFTER: Duration = Duration::from_millis(250);
/// How long a member is awaited whose answer is not needed. It may know that the voters went back.
const GRACE: Duration = Duration::from_millis(250);

/// Closes the gate, and asks until each replica that it needs has given an answer that `suffices`.
pub async fn ask(
    replica: &Replica,
    whom: Whom,
    offer: Option<Offer>,
    suffices: impl Fn(Standing) -> bool,
) {
    loop {
        ask_once(replica, close_gate(replica, whom), offer, &suffices).await;
        // The next question tells each peer what the others know.
        if !replica.state.lock().gate.has_hasty_answer(replica.wal.watermarks()) {
            return;
        }
    }
}

async fn ask_once(
    replica: &Replica,
    nonce: u64,
    offer: Option<Offer>,
    suffices: &impl Fn(Standing) -> bool,
) {
    let question = async |peer: usize, pause: Option<Duration>, failures: u32| {
        match (pause, failures) {
            (None, _) => {}
            (Some(pause), 0) => sleep(pause).await,
            (Some(pause), _) => drop(timeout(pause, replica.peer_started[peer].notified()).await),
        }
        (peer, failures, report_of(replica, peer, offer).await)
    };
    let (mut questions, mut asked) = (FuturesUnordered::new(), BTreeSet::new());
    let (mut untried, grace_end) = (BTreeSet::new(), Instant::now() + GRACE);
    loop {
        let is_complete = {
            let state = &mut *replica.state.lock();
            state.gate.give_up(state.lost.clone());
            state.gate.waiting_for().is_empty()
        };
        #[cfg(feature = "planted")]
        if crate::planted::has(crate::planted::Fault::SkipStartRule) {
            return;
        }
        for peer in replica.contacts().into_iter().filter(|peer| asked.insert(*peer)) {
            untried.extend((!replica.state.lock().late.contains(&peer)).then_some(peer));
            questions.push(question(peer, None, 0));
        }
        if is_complete && (untried.is_empty() || Instant::now() >= grace_end) {
            replica.state.lock().late.extend(untried);
            return;
        }
        let (peer, failures, report) = tokio::select! {
            biased;
            Some(answer) = questions.next() => answer,
            () = sleep_until(grace_end), if is_complete => continue,
            () = sleep(RETRY_MAX) => continue,
        };
        untried.remove(&peer);
        replica.state.lock().late.retain(|it| *it != peer || report.is_none());
        match report {
            Some(_) => replica.state.lock().unanswering.remove(&peer),
            None => replica.state.lock().unanswering.insert(peer),
        };
        questions.push(match report.filter(|it| suffices(it.standing)) {
            Some(report) => {
                replica.state.lock().gate.hear(peer, nonce, report);
                question(peer, Some(AGAIN_AFTER), 0)
            }
            None => question(peer, Some(backoff_limit(failures + 1, RETRY_MAX)), failures + 1),
        });
    }
}

async fn report_of(replica: &Replica, peer: usize, offer: Option<Offer>) -> Option<Report> {
    match replica.call(peer, Request::Standing { offer }, WAIT_LIMIT).await {
        Ok(Answer::Standing(report)) if report.is_sound() => {
            replica.learn(report.memberships.newest());
            Some(report)
        }
        _ => None,
    }
}

/// Asks `peers` at once, and only once.
pub async fn reports_now(
    replica: &Replica,
    peers: impl IntoIterator<Item = usize>,
) -> Option<BTreeMap<usize, Report>> {
    let ask = async |peer| report_of(replica, peer, None).await.map(|it| (peer, it)).ok_or(());
    Some(try_join_all(peers.into_iter().map(ask)).await.ok()?.into_iter().collect())
}

/// Waits until a peer reaches this process at its replica's address.
pub async fn until_called(replica: &Replica) {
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
        _ = join_all(replica.contacts().into_iter().map(ask)) => {}
    }
}

/// Leaves Raft, forgets all answers and draws a new nonce.
pub fn close_gate(replica: &Replica, whom: Whom) -> u64 {
    let nonce = u64::from_le_bytes(replica.host.random.bytes());
    #[cfg(feature = "planted")]
    {
        let is_planted = crate::planted::has(crate::planted::Fault::SkipStartRule);
        let history = crate::History { root: 1, branch: 1 };
        replica.enter(history, |own| is_planted && own.history.is_none());
    }
    let gate = Gate::new(nonce, &replica.config, own_report(replica), whom);
    replica.update(|state| (state.gate, state.raft) = (gate, None));
    replica.review_strangers();
    nonce
}
