//! Plays a plan's clients and faults against running servers, and records what happens.

mod authors;
mod cheap;
mod churn;
mod clock;
mod commits;
mod crowd;
mod cues;
mod delays;
mod faults;
mod final_check;
mod gauges;
mod handoffs;
mod hints;
mod joins;
mod mask;
mod member;
mod mocks;
mod observers;
mod overload;
mod pagers;
mod raw;
mod recorder;
mod returning;
mod scan;
mod schedule;
mod settling;
mod standbys;
mod tap;
mod visit;
mod watcher;
mod world;
mod writers;

use std::sync::Arc;

use faults::Faults;
pub use final_check::restart_unread;
use futures::{StreamExt, stream};
use mocks::Mocks;
use schedule::Schedule;
pub use standbys::name_standbys;
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;
pub use world::World;

use crate::cluster::Cluster;
use crate::cluster::cores::{Cores, pin};
use crate::plan::{Micros, SECOND};
use crate::record::Record;

/// A request that begins over this long before time zero belongs to the setup.
const LEAD: Micros = SECOND / 2;
const PROGRESS_EVERY: Micros = 5 * SECOND;
const RESIDENTS_CONNECTING_MAX: usize = 64;

/// Names the standbys, starts the mocks, reads what returning members will hold, and brings online the members
/// who are online from the start.
pub async fn prepare(world: &Arc<World>) -> anyhow::Result<()> {
    name_standbys(world, |group| world.share.has_group(group)).await?;
    let mocks = Mocks::start(world).await?;
    world.mocks.get_or_init(|| mocks);
    let heads = returning::read_old_heads(world).await?;
    world.old_heads.get_or_init(|| heads);
    let residents = (0..).zip(&world.plan.groups).flat_map(|(group, plan)| {
        plan.online
            .iter()
            .filter(|user| world.share.has_user(&world.plan, **user))
            .map(move |user| (*user, group))
    });
    let reside = |(user, group)| tokio::spawn(visit::reside(world.clone(), user, group));
    stream::iter(residents).map(reside).buffer_unordered(RESIDENTS_CONNECTING_MAX).count().await;
    Ok(())
}

/// Runs the scenario from time zero until the drain is over.
pub fn play(
    world: &Arc<World>,
    cluster: &Arc<Cluster>,
    cores: &Cores,
    [runtime, pager_runtime, control_runtime]: [&Handle; 3],
) -> anyhow::Result<()> {
    let (schedule, lanes) = (Schedule::new(world), commits::lanes(world, cores.shared.len()));
    let faults = Faults::new(world.clone(), cluster.clone());
    cluster.start_measuring();
    let struck = control_runtime.spawn(async move { faults.run_all().await });
    let progress = control_runtime.spawn(show_progress(world.clone()));
    let counters = control_runtime.spawn(gauges::read_counters(world.clone(), cluster.clone()));
    let is_over = CancellationToken::new();
    std::thread::scope(|scope| {
        let _ends_sampling = is_over.drop_guard_ref();
        let pinned = |job: &dyn Fn()| pin(&cores.shared).map(|()| job());
        let goes_on = || !is_over.is_cancelled();
        scope.spawn(move || pinned(&|| gauges::count_sockets(world, cluster, goes_on)));
        let lanes =
            lanes.into_iter().map(|lane| scope.spawn(move || pinned(&|| lane.run(world, runtime))));
        let mut threads = Vec::from_iter(lanes);
        threads.push(scope.spawn(move || pinned(&|| schedule.run(runtime, pager_runtime))));
        threads.into_iter().try_for_each(|thread| thread.join().expect("a pacer panicked"))?;
        runtime.block_on(async {
            world.clock.sleep_until(world.plan.duration()).await;
            world.work.close();
            world.work.wait().await;
            if let Err(error) = struck.await? {
                world.recorder.part().void = Some(format!("{error:#}"));
            }
            progress.abort();
            counters.abort();
            Ok(())
        })
    })
}

/// Closes each tail once it has caught up.
pub async fn close_tails(world: &World) {
    world.closing.cancel();
    world.tails.close();
    world.tails.wait().await;
}

async fn show_progress(world: Arc<World>) {
    for at in (1..).map(|step| step * PROGRESS_EVERY) {
        world.clock.sleep_until(at).await;
        let (at_s, work, tails) = (at / SECOND, world.work.len(), world.tails.len());
        eprintln!("           at {at_s} s: {work} tasks under way, {tails} tails held");
    }
}

/// Reads every group's final state, and returns the record. [`restart_unread`] runs beside it.
pub async fn conclude(world: &Arc<World>) -> Record {
    final_check::check_all(world).await;
    world.close_writers();
    let mut record = world.recorder.take();
    record.sockets_lacked = world.network.sockets_lacked();
    record.added_above_tcp = world.network.describe();
    record
}
