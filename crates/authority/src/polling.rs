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
use guildhall_protocol::limits::VOUCHED_SERVERS_MAX;
use guildhall_protocol::{
    Chain, Frame, Hash, Hint, PublicKey, Request, Signed, Tick, Time, Vouch, VouchTree,
};
use guildhall_replica::peer::{Leaves, PeerFrame, PeerRequest, ReplicaRequest, ask_replica};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::Authority;
use crate::comparing::Comparisons;
use crate::moment::Moment;
use crate::peers::Peer;
use crate::rollback::{hold_if_lost, signed_tick};
use crate::runs::keep_ticking;
use crate::vouch_trees::{PAGE_LEAVES, SMALL_LEAVES};
use crate::witnessed::{Chains, Open, Witnessed};
use crate::witnesses::has_governed;

/// A reader takes a vouch for 10 s, so two in a row can be lost.
const PERIOD: Duration = Duration::from_secs(3);
/// The longest wait between two calls to a witness that has never answered. Any member can name one,
/// but two servers with rival branches must meet within a minute.
const PAUSE_MAX: Duration = Duration::from_secs(30);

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
    let mut polls = BTreeMap::<Hint, (watch::Sender<Chains>, Task)>::new();
    let witnessed = Arc::new(Mutex::new(Witnessed::default()));
    loop {
        let (began, own, witnessed) = (Instant::now(), authority.clone(), witnessed.clone());
        for (hint, chains) in replica.host.threads.read(move || witnessed.lock().look(&own)).await {
            if chains.is_empty() {
                polls.remove(&hint);
                continue;
            }
            let (sender, _) = polls.entry(hint).or_insert_with_key(|hint| {
                let (sender, chains) = watch::channel(Chains::default());
                (sender, Task::spawn(poll(authority.clone(), hint.clone(), run.clone(), chains)))
            });
            sender.send_replace(chains);
        }
        // Many groups may change their phase at once. Looking takes a quarter of the time at most.
        sleep(3 * began.elapsed()).await;
        let changes = phases.iter_mut().map(|it| Box::pin(it.changed()));
        let _ = timeout(PERIOD, select_all(changes)).await;
    }
}

async fn poll(
    authority: Arc<Authority>,
    hint: Hint,
    run: Arc<OnceLock<u64>>,
    mut witnessed: watch::Receiver<Chains>,
) {
    let link = Peer::new(&authority.replica, &hint);
    let (mut pause, mut comparisons, mut has_answered) = (PERIOD, Comparisons::default(), false);
    let mut open = Open::default();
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
        let (asked, held) = (Instant::now(), authority.vouches.tree(&hint.server));
        let asked_for = &open.among(&chains, &held);
        let Some(tree) = authority.fetch_vouch((&hint, &link), asked_for, tick, CALL_LIMIT).await
        else {
            if authority.mismatches.is_recent(&hint) {
                authority.look_for_rescues(&link, asked_for).await;
            }
            // While a real witness has no vouch here, every joiner calls it instead. Any member
            // can name one that never answers.
            let is_former = asked_for.iter().any(|chain| has_governed(chain, hint.server));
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
                comparisons.make(&authority, &link, (&open.among(&chains, &tree), &tree)).await;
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
        let servers = Vec::from_iter([own].into_iter().chain(others).take(VOUCHED_SERVERS_MAX));
        let request = Request::Vouch { servers: servers.clone(), root: held.root(), tick };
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
        let leaves = match leaves {
            None if vouch.value.root != held.root() => {
                let fetch = self.fetch_leaves(link, servers, (vouch.value.root, held.root()));
                Some(timeout(limit, fetch).await.ok()??)
            }
            leaves => leaves.map(|added| Leaves { added, removed: None }),
        };
        let tree = self.tree_after(&link.server(), held, leaves.clone()).await?;
        let vouch = (hint.clone(), vouch);
        let tree = self.vouches.keep(vouch.clone(), tree, moment)?;
        let (replica, shared) = (self.replica.clone(), tree.clone());
        self.replica.spawn(async move {
            let share = async |fellow, leaves| {
                let request = ReplicaRequest::Vouch { vouch: vouch.clone(), leaves, asked };
                ask_replica(&replica.host, &replica.config, fellow, &request).await
            };
            let share = async |fellow| {
                if let Some(PeerFrame::No) = share(fellow, leaves.clone()).await {
                    let all = Leaves { added: shared.leaves().collect(), removed: None };
                    share(fellow, Some(all)).await;
                }
            };
            join_all(replica.config.peers().map(share)).await;
        });
        Some(tree)
    }

    /// The leaves under `root`, or how they differ from those under the one that is `held`.
    async fn fetch_leaves(
        &self,
        link: &Peer,
        servers: Vec<PublicKey>,
        (root, held): (Hash, Hash),
    ) -> Option<Leaves> {
        let mut added = Vec::new();
        while self.has_room_for_leaves(&link.server(), added.len()) {
            let from = added.len() as u32;
            let request = PeerRequest::Leaves { servers: servers.clone(), root, held, from };
            let PeerFrame::Leaves(page) = link.ask(&request, Lane::Copy, CALL_LIMIT).await? else {
                return None;
            };
            if page.removed.is_some() {
                return Some(page);
            }
            added.extend(&page.added);
            if page.added.len() < PAGE_LEAVES {
                return Some(Leaves { added, removed: None });
            }
        }
        None
    }

    fn has_room_for_leaves(&self, witness: &PublicKey, leaves: usize) -> bool {
        let groups = self.replica.shards.iter().map(|it| it.view().groups.len()).sum();
        self.vouches.has_room((witness, leaves), groups)
    }

    /// What `leaves` make of the `held` tree of `witness`. `None` if there is no room for that.
    async fn tree_after(
        &self,
        witness: &PublicKey,
        held: Arc<VouchTree>,
        leaves: Option<Leaves>,
    ) -> Option<Arc<VouchTree>> {
        let Some(Leaves { added, removed }) = leaves else { return Some(held) };
        let is_small = removed.is_none() && added.len() <= SMALL_LEAVES;
        let build = move || match removed {
            Some(removed) => held.changed(&added, &removed),
            None => VouchTree::new(added),
        };
        let tree = if is_small { build() } else { self.replica.host.threads.read(build).await };
        self.has_room_for_leaves(witness, tree.len()).then(|| Arc::new(tree))
    }

    /// `No` asks for the leaves.
    pub(crate) async fn take_vouch(
        &self,
        vouch: (Hint, Signed<Vouch>),
        leaves: Option<Leaves>,
        asked: Time,
    ) -> PeerFrame {
        // It may have waited for a replica that was paused. Both times are in whole seconds.
        let age_s = self.replica.shards[0].log.latest_time().abs_diff(asked);
        let asked = Moment::ago(&self.replica.host, Duration::from_secs(u64::from(age_s) + 1));
        let Vouch { witness, root, .. } = vouch.1.value;
        let held = self.vouches.tree(&witness);
        let leaves = leaves.filter(|_| held.root() != root);
        let tree = self.tree_after(&witness, held, leaves).await;
        tree.and_then(|tree| self.vouches.keep(vouch, tree, asked))
            .map_or(PeerFrame::No, |_| PeerFrame::Yes)
    }
}
