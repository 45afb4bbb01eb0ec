use super::Refusal::{Apart, Damaged, Refilling};
use super::Verdict::*;
use super::*;
use crate::entry::Position;
use crate::membership::Membership;

const OURS: History = History { root: 1, branch: 1 };
const LAST: Option<Position> = Some(Position { term: 2, index: 9 });

/// A disk by its letter. Lower case is of another history.
fn disk(letter: char) -> Standing {
    let history = Some(if letter.is_uppercase() { OURS } else { History { branch: 2, ..OURS } });
    let joined = Standing { history, ..Standing::default() };
    let original = Standing { is_own: true, last: LAST, ..joined };
    match letter.to_ascii_uppercase() {
        '-' => Standing::default(),
        '+' => Standing { offer: Some(OURS), ..Standing::default() },
        'E' => joined,
        'N' => Standing { is_own: true, ..joined },
        'O' => original,
        'C' => Standing { is_copy: true, ..original },
        // Running; being refilled, up to what an original has; recording a loss.
        'R' => Standing { stage: Stage::Open, ..original },
        'F' => Standing { stage: Stage::Behind, awaited: LAST, ..joined },
        'L' => Standing { stage: Stage::Behind, is_recording_loss: true, ..joined },
        _ => unreachable!(),
    }
}

/// The verdict of the first of `disks`.
fn judged(disks: impl Iterator<Item = Standing>, is_damaged: bool, settled: &[Doubt]) -> Verdict {
    let mut peers = BTreeMap::from_iter(disks.enumerate());
    let membership = Membership::founding(peers.keys().copied().collect()).into();
    let memberships = &[Placed { position: LAST, membership }];
    let (own, settled) = (peers.remove(&0).unwrap(), &settled.iter().copied().collect());
    judge(Evidence { own, is_damaged, replica: 0, peers, memberships, settled })
}

fn verdict(disks: &str, settled: &[Doubt]) -> Verdict {
    judged(disks.chars().map(disk), false, settled)
}

const ALL: [Doubt; 3] = [Doubt::New, Doubt::Loss, Doubt::Copies];

#[test]
fn no_word_changes_what_the_disks_decide() {
    for (disks, expected) in [
        ("OOO", Serve),
        ("OO-", Serve),
        ("OCO", Serve),
        ("O", Serve),
        ("O-", Serve),
        ("OOOC-", Serve),
        ("EO", Refill),
        ("EEOOO", Refill),
        ("COO", Refill),
        ("EOO", Refill),
        ("-OO", Prepare(Step::Join(OURS))),
        ("-O-", Prepare(Step::Join(OURS))),
        ("-+-", Prepare(Step::Name)),
        ("ENN", Prepare(Step::Stamp)),
        ("OOo", Refuse(Apart)),
        ("-Oo", Refuse(Apart)),
        ("Onn", Refuse(Apart)),
        ("ERF", Refuse(Refilling)),
        ("EOF", Refuse(Refilling)),
        ("OEF", Serve),
        ("CEE", Hold(vec![1, 2])),
        ("EOL", Hold(vec![0, 2])),
        ("ERL", Refuse(Refilling)),
        ("ELER", Hold(vec![0, 1, 2])),
    ] {
        assert_eq!(verdict(disks, &[]), expected, "{disks}");
        assert_eq!(verdict(disks, &ALL), expected, "{disks}");
    }
}

#[test]
fn each_doubt_takes_its_own_word() {
    let [new, loss, copies] = ALL;
    for (disks, doubt, replicas, then) in [
        ("---", new, vec![0, 1, 2], Prepare(Step::Name)),
        ("-", new, vec![0], Prepare(Step::Name)),
        ("O--", loss, vec![1, 2], Hold(vec![1, 2])),
        ("ERE", loss, vec![0, 2], Hold(vec![0, 2])),
        ("OO--", loss, vec![2, 3], Hold(vec![2, 3])),
        ("OO---", loss, vec![2, 3, 4], Hold(vec![2, 3, 4])),
        ("CC", copies, vec![0, 1], Prepare(Step::Name)),
        ("CCC", copies, vec![0, 1, 2], Prepare(Step::Name)),
        ("OC-", copies, vec![1, 2], Prepare(Step::Name)),
    ] {
        let others = Vec::from_iter(ALL.into_iter().filter(|it| *it != doubt));
        assert_eq!(verdict(disks, &others), Refuse(Refusal::Doubt(doubt, replicas)), "{disks}");
        assert_eq!(verdict(disks, &[doubt]), then, "{disks}");
    }
}

#[test]
fn damaged_files_are_given_up_only_beside_two_originals_of_their_history() {
    for (disks, expected) in [
        ("EOR", Refill),
        ("-OO", Refill),
        ("EOC", Refuse(Damaged)),
        ("EOE", Refuse(Damaged)),
        ("E", Refuse(Damaged)),
        ("Eoo", Refuse(Apart)),
        ("-Oo", Refuse(Apart)),
    ] {
        assert_eq!(judged(disks.chars().map(disk), true, &ALL), expected, "{disks}");
    }
}

#[test]
fn a_provisional_name_is_left_only_once_the_disks_are_sound() {
    let history = Some(History::provisional(7));
    for (disks, expected) in [
        ("OOO", Prepare(Step::Name)),
        ("EOO", Prepare(Step::Name)),
        ("OEE", Refuse(Refusal::Doubt(Doubt::Loss, vec![1, 2]))),
        ("OCC", Refuse(Refusal::Doubt(Doubt::Copies, vec![1, 2]))),
    ] {
        let seeded = disks.chars().map(|letter| Standing { history, ..disk(letter) });
        assert_eq!(judged(seeded, false, &[]), expected, "{disks}");
    }
}
