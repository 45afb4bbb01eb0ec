use futures::FutureExt;
use futures::future::BoxFuture;
use guildhall_protocol::{Content, Entry, SecretKey, Slot, Slots, Statement, Tip};
use guildhall_trunk::{End, Grant};
use parking_lot::Mutex;

use super::*;
use crate::{Access, Fanout, Feed, Publisher, Wakes};

const TENURE: Tenure = (GroupId::ZERO, 0);
const STREAM: StreamId = StreamId([1; 32]);
const ADA: PublicKey = PublicKey([1; 32]);
const HOME: PublicKey = PublicKey([2; 32]);

/// One stream, in batches of one commit.
struct History {
    tip: Tip,
    batches: Vec<Arc<Batch>>,
    has_ada: bool,
}

impl Publisher for Arc<Mutex<History>> {
    fn backfill(&self, _: StreamId, _: PublicKey, from: u64) -> Backfill {
        std::future::ready(self.lock().batches.get(from as usize).cloned()).boxed()
    }

    fn size(&self, _: StreamId) -> u64 {
        self.lock().tip.size()
    }

    fn fill<'a>(&'a self, _: &'a Arc<Feed>, _: &'a mut Wakes) -> BoxFuture<'a, bool> {
        unreachable!("no fan-out runs")
    }

    fn ending(&self) -> Option<Ending> {
        None
    }

    fn access(&self, user: PublicKey, _: Option<PublicKey>) -> Option<Access> {
        let grant = Grant { stream: STREAM, floor: 0, joined: 0, size: self.size(STREAM) };
        let grants = Vec::from_iter(self.may_read(user, HOME, STREAM, 1).then_some(grant));
        Some(Access { tenure: 0, grants, offers: None })
    }

    fn may_read(&self, user: PublicKey, _: PublicKey, _: StreamId, _: u64) -> bool {
        user == ADA && self.lock().has_ada
    }
}

struct Bench {
    history: Arc<Mutex<History>>,
    hub: Arc<Hub>,
    end: TrunkEnd,
    serial: u64,
}

impl Bench {
    fn with_commits(count: usize) -> Self {
        let tip = Tip::start(TENURE.0, STREAM, 0);
        let history = Arc::new(Mutex::new(History { tip, batches: Vec::new(), has_ada: true }));
        let hub = Hub::publishing(history.clone(), Arc::new(Fanout::new(1)));
        let waker = Arc::new(Waker::default());
        let bench = Self {
            history,
            hub,
            end: TrunkEnd::new(Some(HOME), waker, Beginnings::new()),
            serial: 0,
        };
        (0..count).for_each(|_| _ = bench.commit());
        bench
    }

    fn commit(&self) -> Head {
        let (mut history, key) = (self.history.lock(), SecretKey::from_seed([3; 32]));
        let content = Content::Message { content_type: String::new(), body: "hello".into() };
        let entry = Entry::sign(&key, TENURE.0, STREAM, [0; 16], 0, content);
        let (slot, before) =
            (Slot::Full { time: 0, entry, changes: Vec::new() }, history.tip.clone());
        let head = history.tip.append(&slot).unwrap().0.head();
        let statement = key.sign(Statement::of_tail(TENURE.0, 0, 0, head));
        let batch =
            Batch::new(before, (Slots::from_iter(&[slot]), Vec::new(), Vec::new()), statement);
        history.batches.push(batch.clone());
        self.hub.feed(STREAM).inspect(|feed| feed.push(batch, &mut Wakes::default()));
        head
    }

    fn change(&mut self, changes: impl IntoIterator<Item = Change>) -> bool {
        self.serial += 1;
        let changes = changes.into_iter().map(|change| (TENURE.0, TENURE.1, change)).collect();
        self.end.handle_changes(self.serial, changes).is_ok()
    }

    fn flush(&mut self) -> Vec<Section> {
        while let Some(tenure) = self.end.poll_lookup() {
            self.end.handle_hub(tenure, Ok(self.hub.clone()));
        }
        guildhall_testhost::run(async {
            loop {
                match self.end.poll_flush() {
                    Flush::Behind(backfill) => self.end.handle_backfill(backfill.await),
                    Flush::Ready { sections, .. } => return sections,
                    Flush::Closed => panic!("closed"),
                }
            }
        })
    }

    /// Where each batch of the next flush starts, and whether it has an opening.
    fn batches(&mut self) -> Vec<(u64, bool)> {
        let batches = self.flush().into_iter().flat_map(|section| section.batches);
        batches.map(|batch| (batch.start, batch.opening.is_some())).collect()
    }
}

fn follow(from: u64) -> [Change; 2] {
    [Change::AddReader(ADA), Change::Follow { stream: STREAM, from, is_light: false }]
}

#[test]
fn a_home_that_is_behind_the_feed_is_backfilled_in_one_flush_and_only_that_counts_as_sent() {
    let mut bench = Bench::with_commits(5);
    bench.change(follow(5));
    assert_eq!(bench.batches(), []);
    bench.commit();
    assert_eq!(bench.end.sent(TENURE, STREAM), Some(5..5));
    bench.change(follow(3));
    assert_eq!(bench.batches(), [(3, true), (4, false), (5, false)]);
    assert_eq!(bench.end.sent(TENURE, STREAM), Some(3..6));
}

#[test]
fn a_snapshot_starts_its_streams_for_as_long_as_its_user_may_read_them() {
    let mut bench = Bench::with_commits(4);
    assert!(bench.end.handle_snapshot(TENURE, ADA, vec![bench.commit()], false));
    assert_eq!(bench.flush(), []);
    bench.commit();
    assert_eq!(bench.batches(), [(5, true)]);

    bench.history.lock().has_ada = false;
    bench.commit();
    assert_eq!(bench.flush(), []);
    assert!(bench.end.groups.is_empty() && bench.hub.feed(STREAM).is_none());
}

#[test]
fn a_late_copy_of_a_change_undoes_nothing() {
    let mut bench = Bench::with_commits(1);
    bench.change(follow(1));
    bench.flush();
    bench.serial -= 1;
    assert!(bench.change([Change::Close]));
    bench.commit();
    assert_eq!(bench.batches(), [(1, true)]);
}

#[test]
fn a_home_that_reads_no_flush_gets_no_more_changes_in() {
    let mut bench = Bench::with_commits(1);
    assert!(bench.change(vec![Change::AddReader(ADA); CHANGES_MAX]) && !bench.change(follow(1)));
    bench.flush();
    assert!(bench.change(follow(1)));
}

#[test]
fn a_group_that_is_not_served_ends_alone_and_a_replica_that_cannot_serve_closes_the_trunk() {
    let mut bench = Bench::with_commits(1);
    let mut refuse = |ending| {
        bench.change(follow(1));
        let tenure = bench.end.poll_lookup().unwrap();
        bench.end.handle_hub(tenure, Err(ending));
        bench.end.poll_flush()
    };
    let Flush::Ready { sections, .. } = refuse(Ending::Group(End::Renew)) else { panic!() };
    assert_eq!(sections, [Section { end: Some(End::Renew), ..Section::new(TENURE.0, 0) }]);
    assert!(matches!(refuse(Ending::Replica), Flush::Closed));
}
