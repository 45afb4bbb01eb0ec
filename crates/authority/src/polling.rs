//! Asks the witnesses of all of a server's groups for their vouches, on a fixed timer.
//!
//! One replica asks, the leader of the first log, and hands each answer to its fellows. So two servers
//! need one connection, one signature and one check of it in a period, however many groups they share.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::{join_all, select_all};
use guildhall_flow::CALL_LIMIT;
use guildhall_host::{Lane, Task};
use guildhall_machine::{Phase, View};
use guildhall_protocol::limits::VOUCHED_SERVERS_MAX;
use guildhall_protocol::{Chain, Frame, Hash, Hint, Request, Signed, Tick, Time, Vouch, VouchTree};
use guildhall_replica::Shard;
use guildhall_replica::peer::{PeerFrame, ReplicaRequest, ask_replica};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::Authority;
use crate::comparing::Comparisons;
use crate::moment::Moment;
use crate::peers::Peer;
use crate::rollback::{hold_if_lost, signed_tick};
use crate::runs::keep_ticking;
use crate::witnesses::{has_governed, possible_rivals, predecessor_of, witnesses_of};

/// A reader takes a vouch for 10 s, so two in a row can be lost.
const PERIOD: Duration = Duration::from_secs(3);
/// The longest wait between two calls to a witness that has never answered. Any member can name one,
/// but two servers with rival branches must meet within a minute.
const PAUSE_MAX: Duration = Duration::from_secs(30);

/// The chains of the groups that one server is a witness of.
type Witnessed = Vec<Arc<Chain>>;

pub async fn poll_witnesses(authority: Arc<Authority>) {
    let log = &authority.replica.shards[0].log;
    let mut leads = log.leads();
    loop {
        let is_leading = *leads.borrow_and_update();
        let follow = async {
            loop {
                sleep(CALL_LIMIT).await;
                authority.vouches.forget_old(log.now());
                authority.forget_old_answers();
            }
        };
        let _task = is_leading.then(|| Task::spawn(lead(authority.clone())));
        tokio::select! {
            biased;
            changed = leads.changed() => if changed.is_err() { return },
            () = follow => {}
        }
    }
}

/// Keeps one task for each witness. A change of phase does not wait for the timer, since the vouches
/// of a copy that is promised must be here by its activation.
async fn lead(authority: Arc<Authority>) {
    let replica = &authority.replica;
    let mut phases = Vec::from_iter(replica.shards.iter().map(|it| it.state.phases.subscribe()));
    let (run, ticking) = (Arc::new(OnceLock::new()), authority.clone());
    let drawn = run.clone();
    let _ticks = Task::spawn(async move { keep_ticking(&ticking, &drawn).await });
    let mut polls = BTreeMap::<Hint, (watch::Sender<Witnessed>, Task)>::new();
    loop {
        let began = Instant::now();
        let views = Vec::from_iter(replica.shards.iter().map(Shard::view));
        let own = authority.clone();
        let witnessed = replica.host.threads.read(move || witnessed(&own, &views)).await;
        polls.retain(|hint, _| witnessed.contains_key(hint));
        for (hint, chains) in witnessed {
            let (sender, _) = polls.entry(hint).or_insert_with_key(|hint| {
                let (sender, chains) = watch::channel(Vec::new());
                (sender, Task::spawn(poll(authority.clone(), hint.clone(), run.clone(), chains)))
            });
            let lasts = |chains: &Witnessed| Vec::from_iter(chains.iter().map(|it| it.last()));
            sender.send_if_modified(|old| lasts(&std::mem::replace(old, chains)) != lasts(old));
        }
        // Many groups may change their phase at once. Looking takes a quarter of the time at most.
        sleep(3 * began.elapsed()).await;
        let changes = phases.iter_mut().map(|it| Box::pin(it.changed()));
        let _ = timeout(PERIOD, select_all(changes)).await;
    }
}

fn witnessed(authority: &Authority, views: &[Arc<View>]) -> BTreeMap<Hint, Witnessed> {
    let replica = &authority.replica;
    let (own, now) = (replica.config.key.public(), replica.shards[0].log.now());
    let mut witnessed = BTreeMap::<Hint, Witnessed>::new();
    for group in views.iter().flat_map(|view| view.groups.values()) {
        let tenure = &group.tenure;
        // A standby whose disks went back takes its source's word on erased circles, once that shows it.
        if let Some(source) = tenure.source().filter(|_| tenure.last_cut().is_some()) {
            witnessed.entry(source.clone()).or_default().push(tenure.chain.clone());
        }
        if let Some(stored) = authority.stored_loss(tenure.id.group).filter(|it| it.may_be_filed) {
            let hints = witnesses_of(group, now).chain(tenure.counterpart());
            for hint in BTreeSet::from_iter(hints.filter(|hint| hint.server != own)) {
                witnessed.entry(hint.clone()).or_default().push(stored.chain.clone());
            }
        }
        // Until the promise the homes have had no notice, and could time a copy by these calls.
        let is_promised = tenure.incoming().is_some_and(|copy| copy.ready.is_some());
        // The members of a stopped group can be sent on, once a witness shows where it is served.
        if tenure.governs() || is_promised || matches!(tenure.phase, Phase::Halted(_)) {
            let former = predecessor_of(group, |server| authority.vouches.hint(server));
            let known = replica.known(group.id().group);
            let rivals = possible_rivals(group, known.as_deref());
            let hints = BTreeSet::from_iter(witnesses_of(group, now).chain(&former).chain(rivals));
            for hint in hints.into_iter().filter(|hint| hint.server != own) {
                witnessed.entry(hint.clone()).or_default().push(tenure.chain.clone());
            }
        }
    }
    witnessed
}

async fn poll(
    authority: Arc<Authority>,
    hint: Hint,
    run: Arc<OnceLock<u64>>,
    mut witnessed: watch::Receiver<Witnessed>,
) {
    let link = Peer::new(&authority.replica, &hint);
    let (mut pause, mut comparisons, mut has_answered) = (PERIOD, Comparisons::default(), false);
    if witnessed.changed().await.is_err() {
        return;
    }
    loop {
        let chains = witnessed.borrow_and_update().clone();
        // A copy of the server must hear that it is one before it signs, or it would stop the original.
        let tick = run
            .get()
            .filter(|_| has_answered)
            .and_then(|run| signed_tick(&authority.replica, *run));
        let asked = Instant::now();
        let Some(tree) = authority.fetch_vouch((&hint, &link), &chains, tick, CALL_LIMIT).await
        else {
            // While a real witness has no vouch here, every joiner calls it instead. Any member
            // can name one that never answers.
            let is_former = chains.iter().any(|chain| has_governed(chain, hint.server));
            pause = if has_answered || is_former { PERIOD } else { PAUSE_MAX.min(2 * pause) };
            // A former server listens only briefly after its start, and the call may have hung for longer.
            sleep(if is_former { pause.saturating_sub(asked.elapsed()) } else { pause }).await;
            continue;
        };
        has_answered = true;
        let next = timeout(PERIOD, witnessed.changed());
        tokio::select! {
            biased;
            _ = next => {}
            never = async {
                comparisons.make(&authority, &link, (&chains, &tree)).await;
                std::future::pending().await
            } => never,
        }
    }
}

impl Authority {
    /// Gets a vouch for `chains` from the witness at `link`, for all replicas, and acts on
    /// the ticks and the time that come with it. `None` if it has not answered within `limit`.
    pub(crate) async fn fetch_vouch(
        &self,
        (hint, link): (&Hint, &Peer),
        chains: &[Arc<Chain>],
        tick: Option<Signed<Tick>>,
        limit: Duration,
    ) -> Option<Arc<VouchTree>> {
        let held = self.vouches.tree(&link.server());
        // Until it is told of a handoff, the witness has the group under the server before.
        let servers = chains.iter().flat_map(|chain| {
            let tenures = chain.tenures().iter().rev();
            tenures.take(if held.has(chain.last()) { 1 } else { 2 }).map(|it| it.server)
        });
        let own = self.replica.config.key.public();
        let others = BTreeSet::from_iter(servers.filter(|server| *server != own));
        let servers = [own].into_iter().chain(others).take(VOUCHED_SERVERS_MAX).collect();
        let request = Request::Vouch { servers, root: held.root(), tick };
        let (moment, asked) = (Moment::now(&self.replica.host), self.replica.shards[0].log.now());
        let answer = timeout(limit, self.call_home(link, Lane::Live, &request)).await;
        let Ok(Some(Frame::Vouch { vouch, leaves, ticks, is_time_in_doubt })) = answer else {
            let noted = if link.take_mismatch() { &self.mismatches } else { &self.silences };
            noted.note(hint.server);
            return None;
        };
        hold_if_lost(&self.replica, ticks).await?;
        // Readers check theirs in one batch, which one witness's false signature would spoil.
        if vouch.value.witness != link.server() || !vouch.claim(link.server()).holds() {
            return None;
        }
        if !is_time_in_doubt {
            self.replica.shards.iter().for_each(|shard| shard.log.hear_witness(vouch.value.time));
        }
        let vouch = (hint.clone(), vouch);
        let tree = self.vouches.keep(vouch.clone(), leaves.clone(), moment)?;
        let (replica, shared) = (self.replica.clone(), tree.clone());
        self.replica.spawn(async move {
            let share = async |fellow, leaves| {
                let request = ReplicaRequest::Vouch { vouch: vouch.clone(), leaves, asked };
                ask_replica(&replica.host, &replica.config, fellow, &request).await
            };
            let share = async |fellow| {
                if let Some(PeerFrame::No) = share(fellow, leaves.clone()).await {
                    share(fellow, Some(shared.leaves().to_vec())).await;
                }
            };
            join_all(replica.config.peers().map(share)).await;
        });
        Some(tree)
    }

    /// `No` asks for the leaves.
    pub(crate) fn take_vouch(
        &self,
        vouch: (Hint, Signed<Vouch>),
        leaves: Option<Vec<Hash>>,
        asked: Time,
    ) -> PeerFrame {
        // It may have waited for a replica that was paused. Both times are in whole seconds.
        let age_s = self.replica.shards[0].log.latest_time().abs_diff(asked);
        let asked = Moment::ago(&self.replica.host, Duration::from_secs(u64::from(age_s) + 1));
        self.vouches.keep(vouch, leaves, asked).map_or(PeerFrame::No, |_| PeerFrame::Yes)
    }
}
