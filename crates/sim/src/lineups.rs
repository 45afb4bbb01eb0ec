//! One server's replicas are stopped in turn, lost, refilled and put back, while users write through each.
//!
//! The server has three voters or five in zones, at times with learners, and mostly with a witness.
//! Each write comes from a device that remembers nothing, so only the server can notice a rollback.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use guildhall_client::{Direction, Error, Group, GroupState};
use guildhall_host::Task;
use guildhall_log::Doubt;
use guildhall_protocol::{CommitId, Policy, SecretKey};
use guildhall_testhost::Image;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::dice::{Dice, ms, seconds};
use crate::operator::Operator;
use crate::placements::Wish;
use crate::{Cast, Rule};

const ROUNDS: usize = 4;

#[derive(Clone, Copy, Debug)]
enum Round {
    StaggeredStop,
    PauseDuringRefill,
    LastButOneIsLost,
    Rollback,
    OneOldDisk,
    NoGroup,
}

struct Run {
    cast: Arc<Cast>,
    site: Site,
    /// The first so many replicas vote.
    voters: usize,
    has_witness: bool,
    owner: (SecretKey, GroupState),
    notes: Mutex<Notes>,
}

#[derive(Default)]
struct Notes {
    commits: BTreeMap<u64, CommitId>,
    /// Those that must be in the final history, with when each came.
    receipts: Vec<(Instant, String, CommitId)>,
    /// When a disk was last taken away.
    changed_at: Option<Instant>,
    /// The disks have gone back in a way that shows, and the group has not been reopened.
    is_barred: bool,
}

/// A server and the world that it runs in hold each other.
struct Site(Arc<Operator>);

impl Drop for Site {
    fn drop(&mut self) {
        self.0.replicas().for_each(|replica| self.0.kill(replica));
    }
}

fn zone_of(replica: usize, voters: usize) -> usize {
    if voters == 5 { replica / 2 } else { replica }
}

fn start_all(site: &Arc<Operator>) {
    site.replicas().for_each(|replica| site.start(replica));
}

/// With `only_ahead`, there is no witness, and one round, in which learners are ahead of a rollback.
pub async fn play(cast: &Arc<Cast>, only_ahead: bool) -> Result<(), Error> {
    let (stage, dice) = (&cast.stage, &cast.stage.dice);
    let (voters, learners) =
        (dice.pick(&[3, 3, 5]), dice.pick(&[0, 1, 3]).max(usize::from(only_ahead)));
    let site = Site(Operator::new(stage, "elm", voters + learners, None));
    let zones = (0..voters).map(|it| (it, zone_of(it, voters).to_string())).collect();
    *site.0.wish.lock() = Wish::of(zones, (voters..voters + learners).collect());
    let has_witness = !dice.one_in(3) && !only_ahead;
    site.0.name_witness(has_witness.then_some(cast.home()));
    tracing::info!("{voters} voters, {learners} learners, a witness: {has_witness}");
    start_all(&site.0);
    let key = dice.key();
    let founder = cast.client("founder", &key, None, None);
    let owner = (key, founder.found(&site.0.hint(), "guild", Policy::Full).await?.state());
    let run = Run { cast: cast.clone(), site, voters, has_witness, owner, notes: <_>::default() };
    let run = Arc::new(run);

    stage.set_stormy(true);
    let writers =
        Vec::from_iter(run.site().replicas().map(|it| Task::spawn(run.clone().write(it))));
    for _ in 0..if only_ahead { 1 } else { ROUNDS } {
        run.mend().await;
        use Round::*;
        let round = match voters {
            _ if only_ahead => Rollback,
            3 => dice.pick(&[
                StaggeredStop,
                PauseDuringRefill,
                LastButOneIsLost,
                Rollback,
                Rollback,
                OneOldDisk,
                NoGroup,
            ]),
            _ => dice.pick(&[StaggeredStop, StaggeredStop, PauseDuringRefill, Rollback]),
        };
        tracing::info!("{round:?}");
        stage.record.count(&format!("lineups: {round:?}"));
        let mut order = Vec::from_iter(0..voters);
        (1..voters).for_each(|at| order.swap(at, dice.index(at + 1)));
        match round {
            StaggeredStop => run.stop(&order, dice.pick(&[300, 1500])).await,
            PauseDuringRefill => run.pause_during_refill(order[0], order[1]).await,
            LastButOneIsLost => run.lose_last_but_one(order[0], order[1]).await,
            Rollback => run.roll_back(order, only_ahead || dice.one_in(2)).await,
            OneOldDisk => run.go_on_from_old_disk(order[0], order[1]).await,
            NoGroup => run.found_beside_dead_witness().await,
        }
    }
    run.mend().await;
    stage.set_stormy(false);
    drop(writers);
    run.judge().await
}

impl Run {
    fn site(&self) -> &Arc<Operator> {
        &self.site.0
    }

    fn dice(&self) -> &Dice {
        &self.cast.stage.dice
    }

    fn violate(&self, rule: Rule, detail: String) {
        self.cast.stage.record.violate(rule, detail);
    }

    fn device(&self, name: &str, only: Option<&str>) -> Group {
        self.cast.client(name, &self.owner.0, None, only).restore(self.owner.1.clone())
    }

    async fn write(self: Arc<Self>, replica: usize) {
        let (name, node) = (format!("writer{replica}"), self.site().node(replica));
        for number in 0.. {
            self.dice().pause(0..300 * self.site().replicas().len() as u64).await;
            let (device, text) =
                (self.device(&name, Some(node.address())), format!("<{name}/{number}>"));
            let began = Instant::now();
            let sent = timeout(seconds(3), device.send_text(device.id().stream(), &text)).await;
            let Ok(Ok(receipt)) = sent else { continue };
            let (position, id, notes) = (receipt.position(), receipt.id(), &mut *self.notes.lock());
            if *notes.commits.entry(position).or_insert(id) != id {
                self.violate(Rule::OneHistory, format!("two commits at {position}"));
            }
            if notes.changed_at >= Some(began) {
                continue;
            }
            if notes.is_barred {
                self.violate(
                    Rule::Saved,
                    format!("disks that have gone back gave a receipt for {text}"),
                );
            }
            let zones = self.zones_with(&text);
            if zones.len() < 2 {
                self.violate(
                    Rule::Saved,
                    format!("{text} has a receipt, and is only in the zones {zones:?}"),
                );
            }
            notes.receipts.push((Instant::now(), text, id));
        }
    }

    fn zones_with(&self, text: &str) -> BTreeSet<usize> {
        let has_it = |voter: &usize| {
            let files = self.site().node(*voter).disk().image().files;
            files.values().any(|it| memchr::memmem::find(it, text.as_bytes()).is_some())
        };
        (0..self.voters).filter(has_it).map(|it| zone_of(it, self.voters)).collect()
    }

    /// Stops `replica`, and gives it this disk.
    fn put(&self, replica: usize, disk: &Image) {
        self.site().kill(replica);
        self.site().node(replica).disk().restore(disk);
        self.notes.lock().changed_at = Some(Instant::now());
    }

    /// The receipts that came after `snapshot` are lost, as the promises allow.
    fn forfeit(&self, snapshot: Instant, is_barred: bool) {
        let notes = &mut *self.notes.lock();
        notes.receipts.retain(|it| it.0 < snapshot);
        notes.is_barred = is_barred;
    }

    async fn until(&self, what: &str, mut holds: impl AsyncFnMut() -> bool) {
        let began = Instant::now();
        while !holds().await {
            if began.elapsed() > seconds(90) {
                let site = self.site();
                let trouble = site.replicas().find_map(|it| site.trouble(it));
                return self.violate(Rule::Live, format!("waited in vain for {what}: {trouble:?}"));
            }
            sleep(ms(100)).await;
        }
    }

    fn has_receipt_since(&self, time: Instant) -> bool {
        self.notes.lock().receipts.last().is_some_and(|it| it.0 > time + seconds(3))
    }

    async fn until_written(&self) {
        let began = Instant::now();
        self.until("a receipt", async || self.has_receipt_since(began)).await;
    }

    fn is_held(&self) -> bool {
        self.site().replicas().filter_map(|it| self.site().status(it)).any(|it| it.held_groups > 0)
    }

    /// Starts all that is down, and waits until every replica serves.
    async fn mend(&self) {
        let site = self.site();
        self.cast.stage.world.heal();
        [site, self.cast.home()].into_iter().for_each(start_all);
        let serves = async || site.replicas().all(|it| site.trouble(it).is_none());
        self.until("every replica", serves).await;
        self.until_written().await;
    }

    fn confirm(&self, doubt: Doubt) {
        let running = self.site().replicas().filter_map(|it| self.site().server(it));
        running.filter(|it| it.awaits(doubt)).for_each(|it| it.settle(doubt));
    }

    async fn reopen(&self) {
        self.until("the hold", async || self.is_held()).await;
        // Every replica that knows of the rollback has its say first.
        sleep(seconds(5)).await;
        self.notes.lock().is_barred = false;
        let reopen = async || {
            // No member has a home that could say which loss numbers were used.
            if let Some(server) = self.site().server(self.dice().index(self.voters)) {
                let _ = server.reopen(true).await;
            }
            !self.is_held()
        };
        self.until("the reopening", reopen).await;
    }

    async fn stop(&self, replicas: &[usize], gap_ms: u64) {
        let is_gentle = self.dice().one_in(2);
        for &replica in replicas {
            self.dice().pause(0..gap_ms).await;
            if let Some(server) = self.site().server(replica).filter(|_| is_gentle) {
                server.shutdown().await;
            }
            self.site().cut_power(replica);
        }
    }

    fn cut_off(&self, replicas: &[usize]) {
        let (site, world) = (self.site(), &self.cast.stage.world);
        for (&one, other) in
            replicas.iter().flat_map(|one| site.replicas().map(move |it| (one, it)))
        {
            if one != other {
                world.cut(site.node(one).address(), site.node(other).address());
            }
        }
    }

    async fn pause_during_refill(&self, empty: usize, paused: usize) {
        self.put(empty, &Image::default());
        self.site().start(empty);
        self.dice().pause(0..1500).await;
        self.site().node(paused).pause();
        self.dice().pause(2000..6000).await;
        self.site().node(paused).resume();
    }

    async fn lose_last_but_one(&self, down: usize, lost: usize) {
        self.site().kill(down);
        self.until_written().await;
        self.put(lost, &Image::default());
        if self.dice().one_in(2) {
            self.site().start(down);
            self.dice().pause(0..2000).await;
        }
        let running = self.site().replicas().filter_map(|it| self.site().server(it));
        running.for_each(|server| server.give_up(&[lost].into()));
        self.dice().pause(3000..8000).await;
    }

    /// Those that run on are behind the snapshot, or they are learners and ahead of it.
    async fn roll_back(&self, mut voters: Vec<usize>, may_be_ahead: bool) {
        let (site, dice) = (self.site(), self.dice());
        let learners = Vec::from_iter(self.voters..site.replicas().end);
        let is_ahead = !learners.is_empty() && may_be_ahead;
        let mut behind = if is_ahead { Vec::new() } else { learners.clone() };
        behind.extend(voters.pop_if(|_| !is_ahead && dice.one_in(2)));
        self.cast.stage.record.count(match (is_ahead, behind.is_empty()) {
            (true, _) => "lineups: learners are ahead",
            (false, false) => "lineups: a fellow runs on",
            (false, true) => "lineups: all go back",
        });
        // A zone that other voters hear is not voted out, so none may.
        self.cut_off(&behind);
        sleep(seconds(6)).await;
        self.stop(&voters, 1).await;
        let disks = Vec::from_iter(voters.iter().map(|it| site.node(*it).disk().image()));
        let snapshot = Instant::now();
        voters.iter().for_each(|it| site.start(*it));
        self.until_written().await;

        self.cut_off(&learners);
        self.stop(&voters, 1).await;
        voters.iter().zip(&disks).for_each(|(replica, disk)| self.put(*replica, disk));
        self.forfeit(snapshot, self.has_witness);
        if dice.one_in(2) {
            self.cast.home().kill(0);
        }
        if !is_ahead {
            self.cast.stage.world.heal();
        }
        voters.iter().for_each(|it| site.start(*it));
        dice.pause(3000..15_000).await;
        site.may_diverge(is_ahead);
        self.cast.stage.world.heal();
        self.cast.home().start(0);
        if self.has_witness || is_ahead {
            self.reopen().await;
        }
        if is_ahead {
            learners.iter().for_each(|it| self.put(*it, &Image::default()));
            start_all(site);
            // They have told the voters that their disks are old, which counts until those have had more.
            let confirm = async || {
                self.confirm(Doubt::Copies);
                learners.iter().all(|it| site.trouble(*it).is_none())
            };
            self.until("the learners", confirm).await;
        }
        site.may_diverge(false);
    }

    async fn go_on_from_old_disk(&self, down: usize, kept: usize) {
        let site = self.site();
        site.kill(down);
        self.until_written().await;
        let (disk, snapshot) = (site.node(kept).disk().image(), Instant::now());
        self.mend().await;
        site.replicas().for_each(|replica| self.put(replica, &Image::default()));
        self.put(kept, &disk);
        self.forfeit(snapshot, true);
        for replica in site.replicas() {
            site.start(replica);
            self.dice().pause(0..1000).await;
        }
        let confirm = async || {
            self.confirm(Doubt::Loss);
            self.is_held()
        };
        self.until("the loss", confirm).await;
        self.reopen().await;
    }

    async fn found_beside_dead_witness(&self) {
        let name = format!("fir{}-", self.notes.lock().commits.len());
        let (site, witness) =
            (Site(Operator::new(&self.cast.stage, &name, 3, None)), self.cast.home());
        site.0.name_witness(Some(witness));
        witness.kill(0);
        start_all(&site.0);
        let founder = self.cast.client("founder", &self.owner.0, None, None);
        let found = async || founder.found(&site.0.hint(), "other", Policy::Full).await.is_ok();
        if found().await {
            self.violate(
                Rule::Saved,
                "a server took a group before its witness had answered".into(),
            );
        }
        witness.start(0);
        self.until("a founding", found).await;
    }

    async fn judge(&self) -> Result<(), Error> {
        let (reader, mut ids) = (self.device("reader", None), BTreeSet::new());
        let mut pages = reader.pages(reader.id().stream(), 0..u64::MAX, Direction::Forwards, 500);
        while let Some(page) = pages.next().await? {
            ids.extend(page.iter().map(|commit| commit.id()));
        }
        let receipts = std::mem::take(&mut self.notes.lock().receipts);
        self.cast.stage.record.add("commits", receipts.len() as u64);
        for (_, text, _) in receipts.iter().filter(|it| !ids.contains(&it.2)) {
            self.violate(Rule::Saved, format!("{text} had a receipt, and is not in the history"));
        }
        Ok(())
    }
}
