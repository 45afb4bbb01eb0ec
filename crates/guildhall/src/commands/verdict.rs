//! Whether `status` passes a server, and if not, the step that can mend it.

use guildhall_log::Phase;
use guildhall_server::{Status, Unfit};

use crate::failure::{Failure, Kind, Outcome};

const CHECK_DISKS: &str =
    "check the disks under the data and sealed directories, and their free space";
const MEND_DUTY: &str = "mend the cause of what keeps failing, which is named above";

/// Fails with the first fault that is there. Each is its cause and its step.
fn first<const N: usize>(faults: [(bool, &str, &str); N]) -> Outcome {
    let fault = faults.into_iter().find(|(is_there, ..)| *is_there);
    fault.map_or(Ok(()), |(_, cause, step)| Err(Failure::new(Kind::Unreachable, cause).next(step)))
}

/// Fails unless each replica that was asked has answered, and is well.
pub fn of_replicas<E>(answers: &[Result<Status, E>]) -> Outcome {
    let any = |is_so: fn(&Status) -> bool| answers.iter().flatten().any(is_so);
    let logs = || answers.iter().flatten().flat_map(|status| &status.logs);
    let any_log = |is_so: fn(&Phase) -> bool| logs().any(|log| is_so(&log.phase));
    let is_missing = answers.iter().any(Result::is_err);
    let step = if logs().any(|log| !log.differences.is_empty())
        || any_log(|it| it.doubt().is_some())
        || any(|it| !it.diverged_logs.is_empty())
    {
        "take the step that is named above"
    } else if any_log(|it| matches!(it, Phase::DiskTrouble { .. } | Phase::Damaged { .. }))
        || any(|it| it.unfit >= Some(Unfit::DiskFails))
    {
        CHECK_DISKS
    } else if any_log(|it| *it == Phase::Outside) {
        "add it with `guildhall server replicas`, or stop it if it was removed"
    } else if any_log(|it| *it == Phase::Uncalled) {
        "check this replica's address in the other hosts' configs, and that no other process has it"
    } else if logs().any(|log| log.is_bereft) {
        "one voter is left, so writes wait: start a second replica, or add one with `guildhall server replicas`"
    } else if is_missing && logs().any(|log| log.leader.is_none() || !log.available) {
        "start the missing ones, or ask them on their own hosts with --replica N; if they are lost for good, \
         replace their tables and run `guildhall server replicas --lost N`"
    } else if is_missing {
        "start or replace a missing one; one on another host is asked there, with --replica N"
    } else if any(|it| !it.serving && !it.failed_calls.is_empty()) {
        "if it could not call a replica, mend the cause that is named above; then give it time with --wait 5m"
    } else if any(|it| !it.serving && !it.failing_duties.is_empty()) {
        MEND_DUTY
    } else {
        "each that was asked is running: check that the others are, and can be reached, and give it time with --wait 5m; \
         one that is lost for good needs `guildhall server replicas --lost N`"
    };
    let is_sick = "not every replica can serve its history";
    first([
        (any(|it| it.serving && it.unfit >= Some(Unfit::DiskFails)), is_sick, CHECK_DISKS),
        (
            any(|it| it.serving && !it.is_well()),
            is_sick,
            "no replica has that history; a standby fetches it from the group's server, and otherwise restore it from a backup that has it",
        ),
        (is_missing || any(|it| !it.serving), "not every replica is serving", step),
    ])
}

/// Fails if the server turns honest users away, however well its replicas are.
pub fn of_server<E>(answers: &[Result<Status, E>]) -> Outcome {
    let any = |is_so: fn(&Status) -> bool| answers.iter().flatten().any(is_so);
    first([
        (
            any(|it| it.held_groups > 0),
            "groups are held, and nobody can read or write them",
            "run `guildhall server reopen`; see \"Reopen the groups\" in the manual",
        ),
        (
            any(|it| !it.disputed_groups.is_empty()),
            "groups are disputed, and the members on one branch cannot read or write them",
            "ask each owner to run `guildhall group settle GROUP`; see \"A disputed group\" in the manual",
        ),
        (
            any(|it| !it.unwitnessed_groups.is_empty() || it.awaited_witness.is_some()),
            "groups are not served until a witness, or their standby, answers",
            "mend the link; if those servers are gone, no disk went back and no group was rescued: guildhall server confirm silence (formerly confirm-silence)",
        ),
        (
            any(|it| !it.former_witnesses.is_empty()),
            "a former witness has not heard of the change",
            "mend the link; if it is gone for good: guildhall server confirm silence",
        ),
        (
            any(|it| it.is_emptied),
            "the server began on empty disks, but has run before, so it takes no group",
            "mount its volumes and restart each replica; if they are gone for good: guildhall server confirm new",
        ),
        (
            any(|it| !it.stranded_groups.is_empty()),
            "groups were released over a minute ago to a server that has not begun, or no longer answers",
            "ask each owner to repeat the handoff; if that server is lost, see \"A handoff that lost a server\" in the manual",
        ),
        (
            any(|it| !it.superseded_groups.is_empty()),
            "stopped copies are kept of groups that have gone on, with any text that was purged since",
            "one that stays for minutes may have commits that nobody else has; to give those up: guildhall server drop GROUP",
        ),
        (
            any(|it| it.disk.is_full),
            "the server's disks are full",
            "enlarge them or their quota, or free other files; a snapshot of the volume keeps the room of whatever was purged since",
        ),
        (
            any(|it| !it.full_groups.is_empty()),
            "not every group has room",
            "give the replicas more memory or disk, or have the group's owner free some or hand it off",
        ),
        (
            any(|it| !it.lacks_room_for.is_empty()),
            "the server's memory is full",
            "give each replica more memory, and restart it",
        ),
        (any(|it| !it.failing_duties.is_empty()), "the server's own work keeps failing", MEND_DUTY),
    ])
}
