//! A follower that sees for itself what is committed.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use guildhall_host::{Handler, Incoming, Response};
use guildhall_log::{Phase, Unavailable};
use guildhall_testhost::run;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, Process, ms, until};

const TEXT: &[u8] = b"the delayed entry";

#[test]
fn a_write_takes_one_round_trip_at_any_replica() {
    run(async {
        let cluster = Cluster::running(1).await;
        cluster.world.set_delay(ms(10), ms(10));
        sleep(ms(100)).await;
        for replica in (0..3).cycle().take(30) {
            let began = Instant::now();
            cluster.write(replica, 1).await;
            assert_eq!(began.elapsed(), ms(20), "replica {replica}");
            sleep(ms(33)).await;
        }
    });
}

#[test]
fn a_read_shows_what_a_follower_acknowledged_before_the_leader_heard_of_it() {
    for reader in [0, 2] {
        run(async {
            let cluster = Cluster::running(1).await;
            cluster.world.set_delay(ms(10), ms(10));
            sleep(ms(100)).await;
            cluster.node(2).set_disk_delay(ms(150), ms(150));
            let cut = async {
                sleep(ms(15)).await;
                cluster.world.cut_one_way("r1", "r0");
            };
            tokio::join!(cluster.write(1, 1), cut);
            assert!(cluster.lines(0).is_empty());
            cluster.confirm(reader).await.unwrap();
            assert_eq!(cluster.lines(reader).len(), 1);
        });
    }
}

#[test]
fn a_read_does_not_wait_for_an_entry_that_was_lost_with_its_leader() {
    run(async {
        let cluster = Cluster::running(1).await;
        sleep(ms(100)).await;
        let _held = [1, 2].map(|replica| Holder::serve(&cluster, replica));
        let write_after = async |wait| {
            sleep(wait).await;
            cluster.propose(0, TEXT).await
        };
        let read = async {
            sleep(ms(30)).await;
            let began = Instant::now();
            cluster.confirm(1).await.unwrap();
            assert!((ms(20)..ms(150)).contains(&began.elapsed()), "{:?}", began.elapsed());
        };
        let kill = async {
            sleep(ms(50)).await;
            cluster.node(0).kill();
        };
        tokio::select! {
            _ = async { tokio::join!(read, kill) } => {}
            _ = async { tokio::join!(write_after(ms(0)), write_after(ms(10))) } => unreachable!(),
        }
    });
}

/// Takes the requests that carry [`TEXT`] off the network, and passes the others on.
struct Holder {
    process: Arc<Process>,
    held: Mutex<Vec<Bytes>>,
}

impl Holder {
    fn serve(cluster: &Cluster, replica: usize) -> Arc<Self> {
        let process = Arc::new(cluster.process(replica).unwrap());
        let holder = Arc::new(Self { process, held: Mutex::default() });
        cluster.node(replica).serve(holder.clone());
        holder
    }
}

impl Handler for Holder {
    fn handle(self: Arc<Self>, request: Incoming) -> Response {
        if !request.body.windows(TEXT.len()).any(|part| part == TEXT) {
            return self.process.clone().handle(request);
        }
        self.held.lock().push(request.body.slice(1..));
        stream::pending().boxed()
    }
}

#[test]
fn a_leaders_report_lapses_when_it_returns_with_an_empty_disk() {
    run(async {
        let cluster = Cluster::running(1).await;
        sleep(ms(100)).await;
        let [holder, _] = [1, 2].map(|replica| Holder::serve(&cluster, replica));
        let before = cluster.status(1).last_index;
        let replace_leader = async {
            sleep(ms(20)).await;
            cluster.world.isolate("r0");
            cluster.kill(0);
            cluster.addresses.lock()[0] = "empty".into();
            cluster.start(0).await;
            // One peer must know the new address. Replica 1, which has the report, runs on.
            cluster.start(2).await;
            until("both answers", || cluster.status(0).phase == Phase::CatchingUp).await;
            // The other two may now elect a leader who has never seen the entry.
            cluster.world.isolate("r1");
            let late = holder.held.lock().remove(0);
            cluster.log(1).handle(late).count().await;
        };
        let (written, ()) = tokio::join!(cluster.propose(0, TEXT), replace_leader);
        assert_eq!(written, Err(Unavailable));
        assert!(cluster.status(1).last_index == before + 1 && cluster.lines(1).is_empty());
    });
}

#[test]
fn a_follower_is_sent_its_own_commands_only_if_it_no_longer_has_them() {
    run(async {
        let cluster = Cluster::running(1).await;
        sleep(ms(100)).await;
        let holder = Holder::serve(&cluster, 1);
        cluster.propose(1, TEXT).await.unwrap();
        assert!(holder.held.lock().is_empty());

        cluster.world.cut_one_way("r0", "r1");
        assert_eq!(cluster.propose(1, TEXT).await, Err(Unavailable));
        cluster.node(1).serve(holder.process.clone());
        cluster.world.heal();
        cluster.check().await;
        assert_eq!(cluster.lines(1).len(), 5);
    });
}
