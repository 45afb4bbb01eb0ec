//! What goes wrong, within what the promises cover: a server has one bad disk and one wrong clock
//! at most, and a home of one process keeps its disk.

use std::sync::Arc;

use guildhall_testhost::{Image, WriteFault};
use tokio::time::Instant;

use crate::dice::ms;
use crate::operator::Operator;
use crate::{Cast, Stage, placements, slips};

const HOUR_S: i64 = 3600;
const YEAR_S: i64 = 365 * 24 * HOUR_S;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Mend,
    Kill,
    Restart,
    Shutdown,
    PowerLoss,
    Blackout,
    /// The power fails a few times, each time between a write and its sync.
    Flicker,
    Pause,
    Isolate,
    Cut,
    CutOneWay,
    CutServers,
    /// A leader loses its fellows, while clients still reach it.
    Strand,
    /// A commit is on two replicas only. One loses its disk, and the other is cut off.
    Amnesia,
    WrongClock,
    SlowDisk,
    FullDisk,
    FailedWrites,
    OldDisk,
    EmptyDisk,
    Replace,
    /// Replicas are added or removed, or others vote.
    Rearrange,
    FlippedBit,
    CutOffFile,
    /// Two replicas are on disks that began empty, as when their volumes are not mounted.
    Unmounted,
    /// One is on a disk from a trial of its backup.
    TrialDisk,
    /// Two or three are on copies of their files, which lack commits.
    OldCopies,
    /// One is on the disk that it had before a refill, and another is empty.
    OldVolume,
}

pub const FAULTS: &[(Fault, u64)] = {
    use Fault::*;
    &[
        (Mend, 22),
        (Kill, 2),
        (Restart, 2),
        (Shutdown, 1),
        (PowerLoss, 3),
        (Blackout, 1),
        (Flicker, 3),
        (Pause, 2),
        (Isolate, 2),
        (Cut, 1),
        (CutOneWay, 2),
        (CutServers, 1),
        (Strand, 3),
        (Amnesia, 3),
        (WrongClock, 2),
        (SlowDisk, 1),
        (FullDisk, 2),
        (FailedWrites, 2),
        (OldDisk, 3),
        (EmptyDisk, 3),
        (Replace, 1),
        (FlippedBit, 3),
        (CutOffFile, 2),
        (Rearrange, 2),
    ]
};

/// What has been done to one server.
#[derive(Default)]
pub struct Harm {
    backups: [Image; placements::MACHINES_MAX],
    /// The replica that lost data, until it serves again.
    amnesiac: Option<usize>,
    /// Damage to a file may lie unnoticed for hours, so its disk counts as bad for good.
    damaged: Option<usize>,
    wrong_clock: Option<usize>,
    replaced: bool,
    /// No disk is lost during one of the `slips`.
    is_slipping: bool,
    /// The disks that a slip has put away.
    pub right_disks: Vec<(usize, Image)>,
}

impl Harm {
    /// For a server whose replicas all serve. Returns whether its disks are sound.
    pub fn begin_slip(&mut self) -> bool {
        (self.amnesiac, self.is_slipping) = (None, self.damaged.is_none());
        self.is_slipping
    }

    pub fn end_slip(&mut self, amnesiac: Option<usize>) {
        (self.amnesiac, self.is_slipping) = (self.amnesiac.or(amnesiac), false);
    }
}

pub async fn run(cast: Arc<Cast>) {
    let Stage { dice, plan, .. } = &*cast.stage;
    loop {
        dice.pause(0..plan.fault_gap_ms).await;
        cast.trouble_a_front().await;
        let governing = cast.owner(dice.index(plan.groups)).and_then(|owner| owner.chain());
        let operator = match governing.filter(|_| dice.one_in(2)) {
            Some(chain) => cast.operator(chain.current().server),
            None => &cast.operators[dice.index(cast.operators.len())],
        };
        let (fault, replica) = (dice.weighted(&plan.faults), dice.index(operator.replicas().end));
        if dice.one_in(2) {
            operator.harm.lock().backups[replica] = operator.node(replica).disk().image();
        }
        match fault {
            Fault::Mend if Instant::now() < *cast.siege_until.lock() => {}
            Fault::Strand => {
                inflict(&cast, operator, operator.leader().unwrap_or(replica), fault);
                dice.pause(0..1500).await;
            }
            Fault::Rearrange => placements::rearrange(&cast, operator),
            Fault::Amnesia => amnesia(&cast, operator).await,
            Fault::Flicker => flicker(&cast, operator).await,
            Fault::Unmounted | Fault::TrialDisk | Fault::OldCopies | Fault::OldVolume => {
                slips::make(&cast, operator, replica, fault).await;
            }
            _ => inflict(&cast, operator, replica, fault),
        }
    }
}

async fn amnesia(cast: &Cast, operator: &Arc<Operator>) {
    let Stage { dice, world, record, .. } = &*cast.stage;
    let count = operator.replicas().len();
    let Some(leader) = operator.leader().filter(|_| count > 1) else { return };
    record.count("fault: Amnesia");
    let step = 1 + dice.index(2);
    let (behind, forgetful) = ((leader + step) % count, (leader + 2 * step) % count);
    world.cut(operator.node(leader).address(), operator.node(behind).address());
    dice.pause(200..1500).await;
    inflict(cast, operator, leader, Fault::Strand);
    inflict(cast, operator, forgetful, dice.pick(&[Fault::OldDisk, Fault::EmptyDisk]));
    dice.pause(0..2500).await;
}

/// A write and its sync take no simulated time, so a cut at a random moment never falls between them.
/// Here each disk takes a last few changes and then no more, until the power goes.
async fn flicker(cast: &Cast, operator: &Arc<Operator>) {
    let Stage { dice, record, .. } = &*cast.stage;
    for _ in 0..dice.within(1..6) {
        for disk in operator.replicas().map(|replica| operator.node(replica).disk().clone()) {
            let changes = if dice.one_in(4) { dice.within(0..12) } else { 1 };
            disk.fail_writes(WriteFault::Lost, changes, u64::MAX / 2);
        }
        dice.pause(100..400).await;
        record.count("fault: Flicker");
        operator.replicas().for_each(|replica| operator.node(replica).disk().mend());
        inflict(cast, operator, 0, Fault::Blackout);
        dice.pause(0..300).await;
    }
}

/// Brings `fault` about, at another replica or not at all if the promises would not cover it.
pub fn inflict(cast: &Cast, operator: &Arc<Operator>, mut replica: usize, fault: Fault) {
    let harm = &mut *operator.harm.lock();
    harm.amnesiac.take_if(|replica| operator.trouble(*replica).is_none());
    match fault {
        Fault::WrongClock => replica = *harm.wrong_clock.get_or_insert(replica),
        _ if !fault.loses_data() => {}
        // With two addresses gone, one more fault would leave an old invite with none.
        Fault::Replace if harm.replaced => return,
        _ if operator.replicas().len() == 1 || harm.is_slipping => return,
        _ => replica = *harm.amnesiac.get_or_insert(harm.damaged.unwrap_or(replica)),
    }
    tracing::info!("{fault:?} at {}", operator.node(replica).address());
    cast.stage.record.count(&format!("fault: {fault:?}"));
    match fault.loses_data() {
        true => lose_data(&cast.stage, operator, replica, fault, harm),
        false => strike(cast, operator, replica, fault),
    }
}

impl Fault {
    fn loses_data(self) -> bool {
        use Fault::*;
        matches!(self, OldDisk | EmptyDisk | Replace | FlippedBit | CutOffFile)
    }
}

/// Brings about a fault that loses nothing which was synced.
fn strike(cast: &Cast, operator: &Arc<Operator>, replica: usize, fault: Fault) {
    let (Stage { dice, world, .. }, node) = (&*cast.stage, operator.node(replica));
    let fellow = operator.node((replica + 1 + dice.index(2)) % operator.replicas().end);
    let restart = |replica| {
        operator.cut_power(replica);
        operator.start(replica);
    };
    match fault {
        Fault::Mend => mend(cast),
        Fault::Kill => operator.kill(replica),
        Fault::Restart => {
            operator.kill(replica);
            operator.start(replica);
        }
        Fault::Shutdown => operator.restart_gently(replica),
        Fault::PowerLoss => restart(replica),
        Fault::Blackout => operator.replicas().for_each(restart),
        Fault::Pause => node.pause(),
        Fault::Isolate => world.isolate(node.address()),
        Fault::Cut => world.cut(node.address(), fellow.address()),
        Fault::CutOneWay => world.cut_one_way(node.address(), fellow.address()),
        Fault::Strand => {
            let fellows = operator.hint().addresses;
            fellows.iter().for_each(|fellow| world.cut(node.address(), fellow));
        }
        Fault::CutServers => {
            let others = cast.operators.iter().filter(|other| other.name != operator.name);
            let (others, inbound) =
                (others.flat_map(|other| other.hint().addresses), dice.one_in(2));
            for other in others {
                for own in operator.hint().addresses {
                    let (from, to) = if inbound { (&other, &own) } else { (&own, &other) };
                    world.cut_one_way(from, to);
                }
            }
        }
        Fault::WrongClock => {
            node.set_clock_offset(dice.pick(&[0, HOUR_S, -HOUR_S, YEAR_S, -YEAR_S]))
        }
        Fault::SlowDisk => node.set_disk_delay(ms(0), ms(dice.within(20..400))),
        Fault::FullDisk => node.disk().set_full(true),
        Fault::FailedWrites => {
            let kind = dice.pick(&[WriteFault::Lost, WriteFault::Kept]);
            node.disk().fail_writes(kind, dice.within(0..30), dice.within(1..5));
        }
        _ => unreachable!("{fault:?} needs to know what else was done to the server"),
    }
}

fn lose_data(
    stage: &Stage,
    operator: &Arc<Operator>,
    replica: usize,
    fault: Fault,
    harm: &mut Harm,
) {
    let (dice, node) = (&stage.dice, operator.node(replica));
    let mut image = node.disk().image();
    let files = image.files.iter_mut().filter(|(_, bytes)| !bytes.is_empty());
    let mut files: Vec<_> = files.collect();
    // History is a small share of the files, and has a repair of its own.
    if dice.one_in(3) && files.iter().any(|(path, _)| is_pack(path)) {
        files.retain(|(path, _)| is_pack(path));
    }
    let chosen = dice.index(files.len());
    match (fault, files.get_mut(chosen)) {
        (Fault::Replace, _) => {
            harm.replaced = true;
            operator.replace(replica);
            operator.replicas().for_each(|replica| operator.kill(replica));
            return operator.replicas().for_each(|replica| operator.start(replica));
        }
        (Fault::OldDisk, _) => image = harm.backups[replica].clone(),
        (Fault::FlippedBit, Some((path, bytes))) => {
            harm.damaged = Some(replica);
            tracing::info!("in {}", path.display());
            node.disk().flip_bit(path, dice.within(0..bytes.len() as u64 * 8));
            if dice.one_in(2) {
                return;
            }
            image = node.disk().image();
        }
        (Fault::CutOffFile, Some((path, bytes))) => {
            harm.damaged = Some(replica);
            tracing::info!("in {}", path.display());
            bytes.truncate(dice.index(bytes.len()));
        }
        _ => image = Image::default(),
    }
    operator.kill(replica);
    node.disk().restore(&image);
    operator.start(replica);
}

fn is_pack(path: &std::path::Path) -> bool {
    path.extension().is_some_and(|extension| extension == "pack")
}

/// Ends every fault but a wrong clock, which must do no harm however long it lasts.
pub fn mend(cast: &Cast) {
    cast.stage.world.heal();
    cast.operators.iter().for_each(placements::mend);
    cast.fronts.iter().for_each(|front| front.mend(&cast.stage));
    for (operator, replica) in cast.replicas() {
        let node = operator.node(replica);
        node.resume();
        node.disk().mend();
        node.set_disk_delay(ms(0), cast.stage.plan.disk_delay_max);
        operator.start(replica);
    }
}

/// A wrong clock for a user, now and then.
pub fn user_clock_offset_s(stage: &Stage) -> i64 {
    stage.dice.weighted(&[(0, 12), (HOUR_S, 1), (-HOUR_S, 1), (YEAR_S, 1), (-YEAR_S, 1)])
}
