//! An operator starts replicas on the wrong disks, and later puts the right ones back. The server
//! may stay shut meanwhile, but must lose nothing.

use std::sync::Arc;

use futures::future::join_all;
use guildhall_server::Server;
use guildhall_testhost::{Image, World};
use tokio::time::{sleep, timeout};

use crate::dice::{ms, seconds};
use crate::faults::{self, Fault};
use crate::operator::Operator;
use crate::{Cast, Stage};

pub const SLIPS: &[(Fault, u64)] =
    &[(Fault::Unmounted, 2), (Fault::TrialDisk, 2), (Fault::OldCopies, 2), (Fault::OldVolume, 2)];

/// Brings `slip` about, if the server's three disks are sound.
pub async fn make(cast: &Cast, operator: &Arc<Operator>, one: usize, slip: Fault) {
    let Stage { dice, record, .. } = &*cast.stage;
    if operator.replicas().len() != 3 || !serves(operator) || !operator.harm.lock().begin_slip() {
        return;
    }
    let step = 1 + dice.index(2);
    let (other, third) = ((one + step) % 3, (one + 2 * step) % 3);
    let image = |replica| operator.node(replica).disk().image();
    let wrong = match slip {
        Fault::Unmounted => {
            let disks = run_apart(cast, operator, vec![Image::default(); 3]).await;
            Vec::from_iter([one, other].map(|replica| (replica, disks[replica].clone())))
        }
        Fault::TrialDisk => {
            let mut disks = vec![Image::default(); 3];
            disks[one] = image(one).copied();
            vec![(one, run_apart(cast, operator, disks).await.swap_remove(one))]
        }
        Fault::OldCopies => {
            let replicas = [one, other, third].into_iter().take(2 + dice.index(2));
            let copies = replicas.map(|replica| (replica, image(replica).copied())).collect();
            leave_behind(cast, operator, third).await;
            copies
        }
        _ => {
            let volume = swap(operator, vec![(one, Image::default())]).remove(0);
            if timeout(seconds(5), until_serving(operator)).await.is_err() {
                return operator.harm.lock().end_slip(Some(one));
            }
            leave_behind(cast, operator, third).await;
            vec![volume, (other, Image::default())]
        }
    };
    tracing::info!("{slip:?} at {}", operator.node(one).address());
    record.count(&format!("fault: {slip:?}"));
    operator.harm.lock().right_disks = swap(operator, wrong);
    faults::mend(cast);
    dice.pause(500..4000).await;
    undo(operator);
}

/// Puts back any disks that are away.
pub fn undo(operator: &Arc<Operator>) {
    let right = std::mem::take(&mut operator.harm.lock().right_disks);
    swap(operator, right);
    operator.harm.lock().end_slip(None);
}

fn serves(operator: &Operator) -> bool {
    operator.replicas().all(|replica| operator.trouble(replica).is_none())
}

async fn until_serving(operator: &Operator) {
    while !serves(operator) {
        sleep(ms(20)).await;
    }
}

/// Lets the other two commit without this replica.
async fn leave_behind(cast: &Cast, operator: &Operator, replica: usize) {
    operator.cut_power(replica);
    cast.stage.dice.pause(300..2000).await;
}

/// Restarts replicas on `disks`, and returns those that they had.
fn swap(operator: &Arc<Operator>, disks: Vec<(usize, Image)>) -> Vec<(usize, Image)> {
    let swap_one = |(replica, image): (usize, Image)| {
        let disk = operator.node(replica).disk().clone();
        operator.kill(replica);
        let before = disk.image();
        disk.restore(&image);
        operator.start(replica);
        (replica, before)
    };
    disks.into_iter().map(swap_one).collect()
}

/// What becomes of `disks` if the server is started on them a few times, where nobody can reach it.
async fn run_apart(cast: &Cast, operator: &Operator, mut disks: Vec<Image>) -> Vec<Image> {
    let dice = &cast.stage.dice;
    let world = World::new(dice.within(0..u64::MAX));
    for _ in 0..dice.within(1..5) {
        let run = async |(replica, image): (usize, &Image)| {
            let config = operator.config(replica);
            let node = world.node(&config.replicas[replica]);
            node.disk().restore(image);
            let host = node.start(Some(config.key.public().0));
            let server = Server::open(host, config).await.expect("its disk is sound");
            node.serve(server.clone());
            sleep(ms(400)).await;
            node.kill();
            tokio::spawn(async move { server.shutdown().await });
            node.disk().image()
        };
        disks = join_all(disks.iter().enumerate().map(run)).await;
    }
    disks
}
