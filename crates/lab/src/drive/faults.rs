//! Strikes replicas, heals them, and records when.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Context;
use futures::future::{join_all, try_join_all};
use rustix::process::Signal;
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;

use super::World;
use super::clock::duration;
use crate::cluster::disk::{Image, clone_directory, remove_directory};
use crate::cluster::{Cluster, replicas};
use crate::network::{Cut, ReplicaId};
use crate::plan::{GroupNumber, Micros, ServerNumber, micros};
use crate::record;
use crate::scenario::{Fault, FaultKind, FaultTarget, ReplicaChoice};

/// For how long a process that stutters stands still, and then runs.
const STUTTERS_MS: [Micros; 7] = [30, 100, 10, 250, 60, 20, 150];

/// Copies of replicas' data, for `old_disk`.
type Images = HashMap<ReplicaId, PathBuf>;

/// Carries out the `[[fault]]` blocks.
pub struct Faults {
    world: Arc<World>,
    cluster: Arc<Cluster>,
    /// Held for a server while one of its replicas is bad. True once one is bad for good.
    turns: Vec<Mutex<bool>>,
}

impl Faults {
    pub fn new(world: Arc<World>, cluster: Arc<Cluster>) -> Self {
        let turns = world.plan.federation.servers.iter().map(|_| Mutex::default()).collect();
        Self { world, cluster, turns }
    }

    /// An error means that the lab could not do what the block says.
    pub async fn run(&self, block: usize) -> anyhow::Result<()> {
        let world = &self.world;
        let spec = &world.plan.scenario.faults[block];
        let cue = world.wait_for_cue(spec.at_s, spec.after.as_ref(), spec.delay_s - self.lead_s());
        let (images, is_due) = tokio::join!(self.take_images(block, spec), cue);
        if !is_due {
            world.recorder.note(format!("fault {} was not due before the end", block + 1));
            return Ok(());
        }
        let images = &images?;
        let strike = |server| self.strike_server(block, spec, server, images);
        let struck = try_join_all(self.servers(spec).into_iter().map(strike)).await;
        world.cues.give(spec.label.as_deref(), true, world.clock.now());
        struck.map(drop).with_context(|| format!("fault {}", block + 1))
    }

    /// Machines choose their victim this long before they strike. Otherwise one that is a little
    /// late could see the next leader, and strike that too.
    fn lead_s(&self) -> f64 {
        if self.world.network.addresses.is_spread() { 1.0 } else { 0.0 }
    }

    /// Of a family, a fault means the largest group.
    fn group(&self, spec: &Fault) -> Option<GroupNumber> {
        Some(self.world.plan.family_named(spec.group.as_ref()?).start)
    }

    fn servers(&self, spec: &Fault) -> Vec<ServerNumber> {
        let plan = &self.world.plan;
        let governance = || self.world.governance(self.group(spec).unwrap_or(0));
        match &spec.target {
            FaultTarget::Server(server) => vec![*server],
            FaultTarget::Authority => vec![governance().authority()],
            FaultTarget::HandoffSource => {
                vec![governance().source.unwrap_or(governance().authority())]
            }
            FaultTarget::Site(name) => {
                let site = plan.scenario.site(name);
                let servers = plan.federation.servers.iter().enumerate();
                servers
                    .filter(|(_, one)| {
                        (0..=one.replicas()).any(|process| Some(one.site_of(process)) == site)
                    })
                    .filter(|(_, one)| spec.replica != ReplicaChoice::Front || one.fronts > 0)
                    .map(|(server, _)| server)
                    .collect()
            }
        }
    }

    async fn strike_server(
        &self,
        block: usize,
        spec: &Fault,
        server: ServerNumber,
        images: &Images,
    ) -> anyhow::Result<()> {
        let (world, clock) = (&self.world, &self.world.clock);
        let mut ids = Vec::from_iter(replicas(&world.plan, server));
        let fronts = Vec::from_iter(ReplicaId::fronts(&world.plan, server));
        let planned = &world.plan.federation.servers[server];
        let takes_all = spec.replica == ReplicaChoice::All || ids.len() == 1;
        if takes_all && matches!(spec.kind, FaultKind::Dark | FaultKind::Restart) {
            ids.extend(&fronts);
        }
        if let FaultTarget::Site(name) = &spec.target
            && takes_all
        {
            ids.retain(|id| Some(planned.site_of(id.replica)) == world.plan.scenario.site(name));
        }
        if ids.is_empty() {
            return Ok(());
        }
        let voters = ids.iter().filter(|id| id.replica < planned.voters()).count();
        // A server that keeps a majority is not lost.
        let is_rolling = spec.kind == FaultKind::Restart && planned.voters() > 1;
        let whole_server = takes_all && 2 * voters >= planned.voters() && !is_rolling;
        let (mut turn, mut due) = (None, clock.now() + micros(self.lead_s()));
        if self.cluster.ids.iter().all(|id| id.server != server) {
            ids.clear();
        } else if spec.replica == ReplicaChoice::Front {
            anyhow::ensure!(!fronts.is_empty(), "server:{} has no fronts", server + 1);
            ids = vec![fronts[block % fronts.len()]];
        } else if !whole_server {
            if !spec.overlaps && **turn.insert(self.turns[server].lock().await) {
                anyhow::bail!("it could not be made, because another replica never healed");
            }
            due = clock.now() + micros(self.lead_s());
        }
        if !takes_all && !ids.is_empty() && spec.replica != ReplicaChoice::Front {
            let group = self.group(spec).map(|group| world.group_id(group));
            let group = group.or_else(|| world.governed_by(server));
            let writer = self.cluster.writer(server, group, duration(world.deadline())).await;
            let writer = writer.unwrap_or_else(|| {
                world.recorder.note(format!(
                    "fault {} found no writer, and took replica 0 for it",
                    block + 1
                ));
                0
            });
            ids.truncate(planned.voters());
            ids.rotate_left(
                (writer + usize::from(spec.replica == ReplicaChoice::Other)) % planned.voters(),
            );
            // Beside an earlier fault, the next may be down already.
            while let Some(&id) = ids.first()
                && spec.overlaps
                && id.replica != writer
                && !self.cluster.is_serving(id).await
            {
                ids.remove(0);
            }
            ids.truncate(1);
        }
        let own = Vec::from_iter(ids.iter().copied().filter(|id| self.cluster.ids.contains(id)));
        clock.sleep_until(due).await;
        let began = clock.now();
        world.cues.give(spec.label.as_deref(), false, began);
        let (mut ended, mut recovered) = (None, None);
        if spec.kind == FaultKind::Restart {
            self.restart_in_turn(&ids).await?;
            (ended, recovered) = (Some(clock.now()), Some(clock.now()));
        } else {
            self.strike(spec, &own, images).await?;
        }
        if let Some(end) = spec.for_s.map(|it| (began + micros(it)).min(world.drain_end())) {
            let stutters = own.iter().filter(|_| spec.kind == FaultKind::Stutter);
            tokio::join!(
                clock.sleep_until(end),
                join_all(stutters.map(|id| self.stutter(*id, end)))
            );
            own.iter().try_for_each(|id| self.heal(spec, *id))?;
            let healed = *ended.insert(clock.now());
            if whole_server {
                world.outage_ended.fetch_max(healed, Ordering::Relaxed);
            }
            let limit = duration((world.drain_end() - healed).max(world.deadline()));
            match self.cluster.wait_until_serving(&ids, limit).await {
                Ok(()) => recovered = Some(clock.now()),
                Err(error) => world.recorder.note(format!("after fault {}, {error}", block + 1)),
            }
        }
        turn.iter_mut().for_each(|broken| **broken = recovered.is_none());
        let fault = record::Fault { block, server, whole_server, began, ended, recovered };
        world.recorder.part().faults.extend(own.first().map(|_| fault));
        Ok(())
    }

    /// Takes half of a process's time until `end`, as a host does that has too many guests.
    async fn stutter(&self, id: ReplicaId, end: Micros) {
        let clock = &self.world.clock;
        for span_ms in STUTTERS_MS.into_iter().cycle().skip(id.replica + id.server) {
            for signal in [Signal::STOP, Signal::CONT] {
                if clock.now() >= end {
                    return;
                }
                self.cluster.signal(id, signal);
                clock.sleep_until(end.min(clock.now() + span_ms * 1000)).await;
            }
        }
    }

    /// Each is stopped as soon as the last says that it serves.
    async fn restart_in_turn(&self, ids: &[ReplicaId]) -> anyhow::Result<()> {
        for &id in ids {
            self.cluster.stop(id).await?;
            self.cluster.start(id)?;
            self.cluster.wait_until_serving(&[id], duration(self.world.deadline())).await?;
        }
        Ok(())
    }

    async fn strike(&self, spec: &Fault, ids: &[ReplicaId], images: &Images) -> anyhow::Result<()> {
        let cluster = &self.cluster;
        if !matches!(spec.kind, FaultKind::Pause | FaultKind::Dark | FaultKind::Partition)
            && !spec.kind.only_slows()
        {
            tokio::task::block_in_place(|| cluster.kill(ids));
        }
        for &id in ids {
            let (data, disk) = (cluster.data(id), cluster.disk(id));
            match spec.kind {
                FaultKind::Kill | FaultKind::Restart | FaultKind::Stutter => {}
                FaultKind::Pause | FaultKind::Dark => cluster.signal(id, Signal::STOP),
                FaultKind::Partition => {
                    cut(spec, id).into_iter().for_each(|cut| self.world.network.cut(cut))
                }
                FaultKind::PowerLoss if disk.is_loaded() => {
                    let lost = disk.lose_unsynced(&data)?;
                    self.world
                        .recorder
                        .note(format!("power loss took {lost} unsynced bytes from {id}"));
                }
                FaultKind::PowerLoss => {
                    self.world
                        .recorder
                        .note(format!("power loss was not exercised: {id} was only killed"));
                }
                FaultKind::SlowDisk => {
                    anyhow::ensure!(disk.is_loaded(), "the disk shim is not loaded in {id}");
                    disk.limit(spec.disk_iops)?;
                }
                FaultKind::EmptyDisk | FaultKind::OldDisk => {
                    let image = images.get(&id).cloned();
                    anyhow::ensure!(
                        image.is_some() || spec.kind == FaultKind::EmptyDisk,
                        "no image of {id}"
                    );
                    let replace = move || {
                        remove_directory(&data)?;
                        image.map_or(Ok(()), |image| clone_directory(&image, &data))?;
                        disk.reset(&data)
                    };
                    spawn_blocking(replace).await??;
                }
            }
        }
        Ok(())
    }

    fn heal(&self, spec: &Fault, id: ReplicaId) -> anyhow::Result<()> {
        match spec.kind {
            FaultKind::Pause | FaultKind::Stutter => self.cluster.signal(id, Signal::CONT),
            FaultKind::Partition => {
                cut(spec, id).into_iter().for_each(|cut| self.world.network.heal(cut))
            }
            FaultKind::SlowDisk => self.cluster.disk(id).limit(None)?,
            FaultKind::Dark => {
                tokio::task::block_in_place(|| self.cluster.kill(&[id]));
                self.cluster.start(id)?;
            }
            _ => self.cluster.start(id)?,
        }
        Ok(())
    }

    /// Which replica the fault will strike is not known yet, so all that it might are copied.
    async fn take_images(&self, block: usize, spec: &Fault) -> anyhow::Result<Images> {
        let (plan, mut images) = (&self.world.plan, Images::new());
        let Some(at_s) = spec.image_at_s else { return Ok(images) };
        self.world.clock.sleep_until(micros(at_s).min(self.world.drain_end())).await;
        let moves = plan.handoffs.iter().filter(|handoff| Some(handoff.group) == self.group(spec));
        let mut servers = self.servers(spec);
        servers.extend(moves.flat_map(|handoff| handoff.targets));
        servers.sort();
        servers.dedup();
        for id in servers.into_iter().flat_map(|server| replicas(plan, server)) {
            if !self.cluster.ids.contains(&id) {
                continue;
            }
            let directory = self.cluster.path(id.server, &format!("image-{block}-{}", id.replica));
            let cluster = self.cluster.clone();
            images.insert(id, spawn_blocking(move || image(&cluster, id, directory)).await??);
        }
        Ok(images)
    }

    /// Runs every block.
    pub async fn run_all(&self) -> anyhow::Result<()> {
        let blocks = 0..self.world.plan.scenario.faults.len();
        join_all(blocks.map(|block| self.run(block))).await.into_iter().collect()
    }
}

fn cut(spec: &Fault, replica: ReplicaId) -> Option<Cut> {
    spec.cuts().map(|from| Cut { replica, from, one_way: spec.one_way })
}

/// Freezes the replica only while its files are listed and linked.
fn image(cluster: &Cluster, id: ReplicaId, directory: PathBuf) -> std::io::Result<PathBuf> {
    let was_running = !cluster.is_frozen(id);
    cluster.signal(id, Signal::STOP);
    while !cluster.is_frozen(id) {
        std::thread::sleep(Duration::from_micros(100));
    }
    let image = Image::capture(&cluster.data(id), directory);
    if was_running {
        cluster.signal(id, Signal::CONT);
    }
    image?.detach()
}
