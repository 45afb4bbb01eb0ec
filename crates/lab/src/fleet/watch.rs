//! What a machine keeps up beside its share of the run: its clock, its load, and an eye on the
//! replicas that are run by hand.

use std::sync::Arc;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::beacon::{Beacon, ROUND};
use super::load::{Load, Meter};
use crate::cluster::Cluster;
use crate::drive::World;
use crate::network::ReplicaId;
use crate::plan::Micros;

/// A time in which a replica that is run by hand did not serve. It excuses nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outage {
    pub replica: String,
    pub began: Micros,
    pub ended: Option<Micros>,
}

/// Keeps the run's time zero at `start` in shared time, for as long as its runtime lives.
pub async fn keep_time(world: Arc<World>, beacon: Arc<Beacon>, start: Micros) {
    loop {
        world.clock.start_at(beacon.instant(start));
        sleep(ROUND).await;
    }
}

/// Watches from time zero until `over`.
pub async fn watch(
    (world, cluster): (Arc<World>, Arc<Cluster>),
    beacon: Arc<Beacon>,
    by_hand: Vec<ReplicaId>,
    over: CancellationToken,
) -> (Load, Vec<Outage>) {
    world.clock.sleep_until(0).await;
    beacon.start_measuring();
    let measure = async {
        let mut meter = Meter::start();
        while over.run_until_cancelled(sleep(ROUND)).await.is_some() {
            meter.tick();
        }
        meter.load
    };
    let outages = by_hand.into_iter().map(|id| outages(&world, &cluster, id, &over));
    let (load, outages) = tokio::join!(measure, join_all(outages));
    (load, outages.concat())
}

async fn outages(
    world: &World,
    cluster: &Cluster,
    id: ReplicaId,
    over: &CancellationToken,
) -> Vec<Outage> {
    let mut outages = Vec::<Outage>::new();
    while over.run_until_cancelled(sleep(ROUND)).await.is_some() {
        let asked = world.clock.now();
        let open = outages.last_mut().filter(|outage| outage.ended.is_none());
        match (cluster.is_serving(id).await, open) {
            (true, Some(outage)) => outage.ended = Some(world.clock.now()),
            (false, None) => {
                outages.push(Outage { replica: id.to_string(), began: asked, ended: None });
            }
            _ => {}
        }
    }
    outages
}
