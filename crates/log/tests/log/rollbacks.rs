//! Disks that go back to the very files which their replicas once wrote.

use guildhall_testhost::{Image, run};
use tokio::time::sleep;

use crate::cluster::{Cluster, ms, seconds, until};
use crate::histories::{assert_shut_on_copies, image, start_on, take, used};

/// The three replicas in an order that depends on the seed, and with it which of them leads.
fn cast(seed: u64) -> [usize; 3] {
    let (first, step) = (seed as usize % 3, 1 + seed as usize / 3 % 2);
    [0, 1, 2].map(|rank| (first + rank * step) % 3)
}

/// Cuts the power, and starts the replicas in any order, some on other disks. Returns those before.
async fn restart_on(cluster: &Cluster, disks: &[(usize, Image)]) -> [Image; 3] {
    cluster.replicas().for_each(|replica| cluster.node(replica).power_loss());
    let latest = [0, 1, 2].map(|replica| image(cluster, replica));
    disks.iter().for_each(|(replica, disk)| cluster.node(*replica).disk().restore(disk));
    for replica in cast(cluster.world.random().below(6)) {
        cluster.start(replica).await;
        sleep(ms(cluster.world.random().below(3))).await;
    }
    latest
}

/// Nobody is served on the two `old` disks, and nothing is lost once one of the latest is back.
async fn assert_found_out(cluster: &Cluster, old: [(usize, Image); 2]) {
    let latest = restart_on(cluster, &old).await;
    let (one, other) = (old[0].0, old[1].0);
    assert_shut_on_copies(cluster, &[one.min(other), one.max(other)]).await;
    restart_on(cluster, &[(other, latest[other].clone())]).await;
    cluster.check().await;
}

#[test]
fn a_snapshot_from_before_what_the_third_saw_is_no_original() {
    for (seed, is_lost) in (0..24).flat_map(|seed| [(seed, true), (seed, false)]) {
        run(async {
            let (cluster, [one, other, third]) = (used(seed).await, cast(seed));
            let first = if is_lost { Image::default() } else { image(&cluster, one) };
            let snapshot = image(&cluster, other);
            // The news of each commit goes to the leader and back, and is stored with a later one.
            for _ in 0..4 {
                cluster.write(one, 1).await;
                sleep(ms(20)).await;
            }
            cluster.node(third).power_loss();
            cluster.kill(third);
            sleep(seconds(2)).await;
            cluster.write(one, 3).await;
            assert_found_out(&cluster, [(one, first), (other, snapshot)]).await;
        });
    }
}

#[test]
fn volumes_that_return_after_their_replicas_were_refilled_are_no_originals() {
    for seed in 0..24 {
        run(async {
            let (cluster, [one, other, third]) = (used(seed).await, cast(seed));
            let mut volumes = Vec::new();
            for replica in [one, other] {
                volumes.push((replica, take(&cluster, replica)));
                cluster.start(replica).await;
                until("the refill", || cluster.log(replica).is_whole()).await;
                cluster.until_all_vote().await;
            }
            cluster.node(third).power_loss();
            cluster.kill(third);
            sleep(seconds(2)).await;
            cluster.write(one, 3).await;
            assert_found_out(&cluster, volumes.try_into().ok().unwrap()).await;
        });
    }
}

#[test]
fn files_that_are_overwritten_in_place_with_a_snapshot_are_copies() {
    for (seed, deletes) in (0..4).flat_map(|seed| [(seed, false), (seed, true)]) {
        run(async {
            let cluster = used(2 * seed).await;
            let snapshots = [0, 1, 2].map(|replica| image(&cluster, replica));
            cluster.write(0, 1).await;
            sleep(ms(20)).await;
            cluster.replicas().for_each(|replica| cluster.kill(replica));
            for (replica, snapshot) in snapshots.iter().enumerate() {
                let disk = cluster.node(replica).disk().mount();
                for path in image(&cluster, replica).files.keys().filter(|_| deletes) {
                    if !snapshot.files.contains_key(path) {
                        disk.remove(path).unwrap();
                    }
                }
                for (path, bytes) in &snapshot.files {
                    let file = disk.open(path).or_else(|_| disk.create(path)).unwrap();
                    file.truncate(0).and_then(|()| file.append(bytes)).unwrap();
                }
            }
            for _ in 0..2 {
                cluster.start_all().await;
                assert_shut_on_copies(&cluster, &[0, 1, 2]).await;
            }
            cluster.log(0).settle(guildhall_log::Doubt::Copies);
            cluster.record.lock().forget_after(5);
            cluster.check().await;
            restart_on(&cluster, &[]).await;
            cluster.check().await;
        });
    }
}

#[test]
fn snapshots_need_no_word_one_at_a_time_and_are_served_together_on_one() {
    for seed in 0..12 {
        run(async {
            let (cluster, [one, other, third]) = (used(seed).await, cast(seed));
            let snapshots = [0, 1, 2].map(|replica| image(&cluster, replica));
            for replica in cluster.replicas() {
                cluster.write(third, 3).await;
                start_on(&cluster, replica, &snapshots[replica]).await;
                cluster.check().await;
            }
            restart_on(&cluster, &[one, other].map(|it| (it, snapshots[it].clone()))).await;
            assert_shut_on_copies(&cluster, &[one.min(other), one.max(other)]).await;
            cluster.log(seed as usize / 4).settle(guildhall_log::Doubt::Copies);
            cluster.check().await;
            restart_on(&cluster, &[(third, Image::default())]).await;
            cluster.check().await;
        });
    }
}
