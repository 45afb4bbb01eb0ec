//! Samples the load on authorities: requests by their own counter, and sockets by the kernel's.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use futures::future::join_all;

use super::World;
use super::clock::duration;
use crate::cluster::Cluster;
use crate::cluster::sock_diag::Closings;
use crate::cluster::sockets::SocketMeter;
use crate::network::ReplicaId;
use crate::plan::{Micros, SECOND};
use crate::record::{Requests, SocketSample};

/// For the servers that a block names.
const PERIOD: Micros = SECOND / 4;
/// The others may be a thousand processes.
const OTHERS_PERIOD: Micros = SECOND;

/// Reads each governing replica's count of requests, from time zero until it is dropped.
pub async fn count_requests(world: Arc<World>, cluster: Arc<Cluster>) {
    let (plan, clock) = (&world.plan, &world.clock);
    let count = async |&id: &ReplicaId| {
        let server = &plan.federation.servers[id.server];
        let period = if server.named { PERIOD } else { OTHERS_PERIOD };
        let (mut at, mut last) = (0, None);
        loop {
            clock.sleep_until(at).await;
            let life = cluster.process_id(id);
            if let Some(total) = cluster.requests(id).await {
                // A new process counts from zero. What the last one did after its last sample is lost.
                let count = last.replace((life, total)).map_or(0, |(earlier, before)| {
                    if earlier == life { total.saturating_sub(before) } else { total }
                });
                let requests = Requests { server: id.server, at: clock.now(), count };
                world.recorder.part().requests.extend((count > 0).then_some(requests));
            }
            at = (clock.now() / period + 1) * period;
        }
    };
    if !plan.scenario.faults.is_empty() || !plan.handoffs.is_empty() {
        let governing = cluster.ids.iter().filter(|id| plan.federation.servers[id.server].governs);
        join_all(governing.map(count)).await;
    }
}

/// Samples the sockets of named servers' replicas, from time zero for as long as `goes_on`.
pub fn count_sockets(world: &World, cluster: &Cluster, goes_on: impl Fn() -> bool) {
    if let Err(error) = sample_sockets(world, cluster, goes_on) {
        // Figures from part of a run would meet budgets that the whole may miss.
        world.recorder.part().sockets.clear();
        world.recorder.note(format!("the kernel did not list the replicas' sockets: {error}"));
    }
}

fn sample_sockets(world: &World, cluster: &Cluster, goes_on: impl Fn() -> bool) -> io::Result<()> {
    let (addresses, clock) = (&world.network.addresses, &world.clock);
    let is_alone = !addresses.is_spread() || cluster.ids.len() == 1 && world.share.site.is_none();
    let named = cluster.ids.iter().filter(|id| world.plan.federation.servers[id.server].named);
    let mut meters = Vec::new();
    for &id in named {
        let SocketAddr::V4(listen) = addresses.listen(id) else { continue };
        let relay = addresses.relayed.then(|| addresses.public(id).port());
        meters
            .push((id, SocketMeter::new(listen, addresses.operator(id).port(), relay, is_alone)?));
    }
    if meters.is_empty() {
        return Ok(());
    }
    clock.block_until(0);
    let mut closings = Closings::subscribe()?;
    // The first sample holds all that the sockets carried during setup.
    let mut is_first = true;
    while goes_on() {
        for (id, meter) in &mut meters {
            let (segments, connections) = meter.sample(cluster.process_id(*id))?;
            let (server, replica, at) = (id.server, id.replica, clock.now());
            let segments = if is_first { 0 } else { segments };
            let sample = SocketSample { server, replica, at, segments, connections };
            world.recorder.part().sockets.push(sample);
        }
        is_first = false;
        let due = (clock.now() / PERIOD + 1) * PERIOD;
        while let left @ 1.. = due - clock.now() {
            if let Some(socket) = closings.next(duration(left))? {
                meters.iter_mut().for_each(|(_, meter)| meter.close(socket));
            }
        }
    }
    if closings.has_overflowed {
        world.recorder.note("the last segments of some closed sockets were not counted".into());
    }
    Ok(())
}
