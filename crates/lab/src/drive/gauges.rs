//! Samples the load on servers: requests by their own counters, and sockets by the kernel's.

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
/// Beside the named servers, the sockets of so many homes are sampled.
const LARGEST_HOMES: usize = 3;

fn period(world: &World, id: ReplicaId) -> Micros {
    if world.plan.federation.servers[id.server].named { PERIOD } else { OTHERS_PERIOD }
}

/// Reads each governing replica's count of requests, and the largest home's of answers, from time
/// zero until it is dropped.
pub async fn read_counters(world: Arc<World>, cluster: Arc<Cluster>) {
    let (world, cluster, plan) = (&*world, &*cluster, &world.plan);
    let is_disturbed = !plan.scenario.faults.is_empty() || !plan.handoffs.is_empty();
    let governs = |id: &&ReplicaId| {
        is_disturbed && id.front().is_none() && plan.federation.servers[id.server].governs
    };
    let requests = cluster.ids.iter().filter(governs).map(|&id| {
        follow(world, cluster, id, ["guildhall_authority_requests_total"], move |[count]| {
            let requests = Requests { server: id.server, at: world.clock.now(), count };
            world.recorder.part().requests.extend((count > 0).then_some(requests));
        })
    });
    let opens = cluster.ids.iter().filter(|id| id.server == 0).map(|&id| {
        let names = [
            "guildhall_trunk_open_answers_total",
            "guildhall_trunk_open_answer_bytes_total",
            "guildhall_trunk_join_answers_total",
            "guildhall_trunk_join_answer_bytes_total",
        ];
        follow(world, cluster, id, names, |more| world.recorder.part().count_trunk_opens(more))
    });
    tokio::join!(join_all(requests), join_all(opens));
}

/// Tells `rose` by how much the counters have risen, at each reading but the first.
async fn follow<const N: usize>(
    world: &World,
    cluster: &Cluster,
    id: ReplicaId,
    names: [&str; N],
    rose: impl Fn([u64; N]),
) {
    let (clock, period, mut at, mut last) = (&world.clock, period(world, id), 0, None);
    loop {
        clock.sleep_until(at).await;
        let life = cluster.process_id(id);
        if let Some(totals) = cluster.counters(id, names).await
            && let Some((earlier, before)) = last.replace((life, totals))
        {
            // A new process counts from zero. What the last one did after its last sample is lost.
            let before = if earlier == life { before } else { [0; N] };
            rose(std::array::from_fn(|index| totals[index].saturating_sub(before[index])));
        }
        at = (clock.now() / period + 1) * period;
    }
}

/// Samples the sockets of named servers and large homes, from time zero for as long as `goes_on`.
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
    let is_named = |id: &ReplicaId| world.plan.federation.servers[id.server].named;
    let mut meters = Vec::new();
    let replicas = cluster.ids.iter().filter(|id| id.front().is_none());
    for &id in replicas.filter(|id| id.server < LARGEST_HOMES || is_named(id)) {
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
    let mut sampled = None;
    while goes_on() {
        let now = clock.now();
        for (id, meter) in &mut meters {
            let (ReplicaId { server, replica }, period) = (*id, period(world, *id));
            if sampled.is_none_or(|sampled| sampled / period < now / period) {
                let (mut traffic, connections) = meter.sample(cluster.process_id(*id))?;
                if sampled.is_none() {
                    (traffic, meter.paths) = Default::default();
                }
                let sample =
                    SocketSample { server, replica, at: clock.now(), traffic, connections };
                world.recorder.part().sockets.push(sample);
            }
        }
        sampled = Some(now);
        let due = (clock.now() / PERIOD + 1) * PERIOD;
        while let left @ 1.. = due - clock.now() {
            if let Some(socket) = closings.next(duration(left))? {
                meters.iter_mut().for_each(|(_, meter)| meter.close(&socket));
            }
        }
    }
    world.recorder.part().paths.extend(meters.into_iter().flat_map(|(_, meter)| meter.paths));
    if closings.has_overflowed {
        world.recorder.note("the last segments of some closed sockets were not counted".into());
    }
    Ok(())
}
