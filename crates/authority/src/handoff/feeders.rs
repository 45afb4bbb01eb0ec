//! Feeds all the standbys of one log's groups, by what has changed. The leader does that, or a fellow for
//! as long as the leader gets no answer from one of them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::{StreamExt, stream};
use guildhall_flow::{CALL_LIMIT, UPKEEP_PERIOD, WAIT_LIMIT};
use guildhall_host::Task;
use guildhall_machine::{Group, TenureId, diff};
use guildhall_protocol::Hint;
use guildhall_replica::peer::{PeerFrame, ReplicaRequest, call_replica};
use guildhall_replica::{Answer, Replica, Shard};
use imbl::OrdMap;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::feed::{CUT_PERIOD, standby_of};
use super::line::{Event, Line};
use crate::Authority;

/// The lines of one log.
struct Lines {
    authority: Arc<Authority>,
    shard: Shard,
    /// The one standby that a fellow feeds.
    only: Option<Hint>,
    /// The groups as the lines know them.
    seen: OrdMap<TenureId, Arc<Group>>,
    lines: BTreeMap<Hint, (Line, Option<Fellows>)>,
    reports: UnboundedSender<(Hint, Event)>,
    events: UnboundedReceiver<(Hint, Event)>,
    next_look: Instant,
}

impl Lines {
    async fn new(authority: Arc<Authority>, shard: Shard, only: Option<Hint>) -> Self {
        shard.until_confirmed().await;
        let (seen, lines, (reports, events)) =
            (OrdMap::new(), BTreeMap::new(), unbounded_channel());
        Self { authority, shard, only, seen, lines, reports, events, next_look: Instant::now() }
    }

    /// Tells each line which of its groups differ from the last look.
    fn look(&mut self) {
        let groups = self.shard.view().groups.clone();
        let mut changed = BTreeMap::<_, Vec<_>>::new();
        for (id, old, new) in diff(&self.seen, &groups) {
            let [old, new] = [old, new].map(|it| standby_of(it?));
            for standby in old.into_iter().chain(new.filter(|_| new != old)) {
                changed.entry(standby).or_default().push(*id);
            }
        }
        changed.retain(|standby, _| self.only.as_ref().is_none_or(|only| only == *standby));
        for (standby, ids) in changed {
            let Some((line, _)) = self.lines.get_mut(standby) else {
                let ends = (self.authority.clone(), self.shard.clone(), standby.clone());
                let line = Line::new(ends, self.reports.clone(), &ids);
                self.lines.insert(standby.clone(), (line, None));
                continue;
            };
            ids.into_iter().for_each(|id| line.consider(id));
            if line.is_empty() {
                self.lines.remove(standby);
            }
        }
        (self.seen, self.next_look) = (groups, Instant::now() + CUT_PERIOD);
    }

    /// Runs until `heard` says no. That is told whether a standby has answered each beat.
    async fn run(&mut self, mut heard: impl FnMut(&Line, &mut Option<Fellows>) -> bool) {
        let mut views = self.shard.state.views();
        views.mark_changed();
        loop {
            let next_look = self.next_look;
            let change = async {
                sleep_until(next_look).await;
                views.changed().await
            };
            let (standby, event) = tokio::select! {
                biased;
                changed = change => match changed {
                    Ok(()) => {
                        self.look();
                        continue;
                    }
                    Err(_) => return,
                },
                Some(event) = self.events.recv() => event,
            };
            // A line may vouch only for a view all of whose changes it knows.
            let is_answer = matches!(event, Event::Answered { .. });
            if is_answer {
                self.look();
            }
            let Some((line, fellows)) = self.lines.get_mut(&standby) else { continue };
            line.handle(event);
            if is_answer && !heard(line, fellows) {
                return;
            }
            if line.is_empty() {
                self.lines.remove(&standby);
            }
        }
    }
}

/// Runs on the leader, until it is dropped.
pub async fn feed_standbys(authority: Arc<Authority>, shard: Shard) {
    let (replica, log) = (authority.replica.clone(), shard.log.status().number);
    let heard = |line: &Line, fellows: &mut Option<Fellows>| {
        let ask = || Fellows::ask(replica.clone(), log, line.standby().clone());
        *fellows = line.is_silent().then(|| fellows.take().unwrap_or_else(ask));
        if fellows.as_ref().is_some_and(|it| it.are_feeding.load(Relaxed)) {
            line.duty.worked();
        }
        true
    };
    Lines::new(authority, shard, None).await.run(heard).await;
}

/// Has each fellow in turn feed a standby, until this is dropped.
struct Fellows {
    are_feeding: Arc<AtomicBool>,
    _task: Task,
}

impl Fellows {
    fn ask(replica: Arc<Replica>, log: u8, standby: Hint) -> Self {
        let are_feeding = Arc::new(AtomicBool::new(false));
        let (shared, request) = (are_feeding.clone(), ReplicaRequest::Feed { log, standby });
        let ask = async move {
            let (host, config) = (&replica.host, &replica.config);
            for fellow in Vec::from_iter(config.peers()).into_iter().cycle() {
                sleep(WAIT_LIMIT).await;
                let mut frames = call_replica(host, config, fellow, &request);
                while let Ok(Some(frame)) = timeout(CALL_LIMIT, frames.next()).await {
                    shared.store(matches!(frame, PeerFrame::Yes), Relaxed);
                }
                shared.store(false, Relaxed);
            }
        };
        Self { are_feeding, _task: Task::spawn(ask) }
    }
}

/// Feeds the standby until it is silent here too, or the leader's call ends. It says in each period whether
/// the standby has answered it.
pub fn feed_for_leader(authority: Arc<Authority>, log: u8, standby: Hint) -> Answer {
    let shard = authority.replica.shards.get(usize::from(log)).ok_or(PeerFrame::No)?.clone();
    let is_feeding = Arc::new(AtomicBool::new(false));
    let shared = is_feeding.clone();
    let heard = move |line: &Line, _: &mut Option<Fellows>| {
        shared.store(!line.is_silent(), Relaxed);
        !line.is_silent()
    };
    let work = async move { Lines::new(authority, shard, Some(standby)).await.run(heard).await };
    let signs = stream::repeat(()).then(|()| sleep(UPKEEP_PERIOD)).map(move |()| {
        if is_feeding.load(Relaxed) { PeerFrame::Yes } else { PeerFrame::No }.to_bytes()
    });
    Ok(signs.take_until(work).boxed())
}
