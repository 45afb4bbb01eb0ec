use super::Conflict::*;
use super::*;

/// A replica's own log. Each entry is its term and a letter for its commands, or `_` for none.
/// Those before `|` are trimmed, and those before `;` are in the checkpoint.
fn log(text: &str) -> Holding {
    let (mut entries, mut trimmed, mut checkpoint) = (Vec::<(Position, _)>::new(), None, None);
    let mut last = None;
    for word in text.split(' ') {
        match *word.as_bytes() {
            [b'|'] => (trimmed, checkpoint, entries) = (last, last, Vec::new()),
            [b';'] => checkpoint = last,
            [term, letter] => {
                let index = last.map_or(0, |it: Position| it.index + 1);
                last = Some(Position { term: u64::from(term - b'0'), index });
                entries.push((last.unwrap(), (letter != b'_').then_some(Hash([letter; 32]))));
            }
            _ => unreachable!(),
        }
    }
    Holding {
        is_own: true,
        history: None,
        term: last.unwrap().term,
        loss_term: 0,
        trimmed,
        checkpoint,
        entries,
        has_later_blocks: false,
        time: 0,
        digest: Hash::ZERO,
    }
}

fn disks(logs: [&str; 3]) -> [Disk; 3] {
    logs.map(|text| match text {
        "empty" => Disk::Empty,
        "damaged" => Disk::Damaged(String::new()),
        _ => Disk::Holds(log(text)),
    })
}

fn with(mut disks: [Disk; 3], replica: usize, change: impl Fn(&mut Holding)) -> [Disk; 3] {
    let Disk::Holds(holding) = &mut disks[replica] else { unreachable!() };
    change(holding);
    disks
}

/// How many entries each keeps.
fn counts(disks: &[Disk; 3], lacks: [Option<Lack>; 3]) -> Result<Vec<u64>, Conflict> {
    let kept = choose(disks, &lacks, false)?;
    Ok(kept.into_iter().map(|last| last.map_or(0, |it| it.index + 1)).collect())
}

#[test]
fn entries_decide_whatever_the_disks_ages() {
    for (logs, expected) in [
        (["1_ 1a", "1_ 1a", "1_ 1a"], Ok([2, 2, 2])),
        (["1_ 1a", "1_ 1a 1b", "1_"], Ok([2, 3, 1])),
        (["1_ 1a", "empty", "1_ 1a 1b"], Ok([2, 0, 3])),
        (["damaged", "1_ 1a", "1_ 1a"], Ok([0, 2, 2])),
        (["empty", "empty", "empty"], Ok([0, 0, 0])),
        // A former leader's last entry was never committed.
        (["1_ 1a 1b", "1_ 1a 2_ 2c", "1_ 1a 2_"], Ok([2, 4, 3])),
        (["1_ 1a 1b", "1_ 1a 2_ 2c", "empty"], Ok([2, 4, 0])),
        (["1_ ; 1a 1b", "1_ 1a 2_ | 2c", "1_ 1a 2_"], Ok([1, 4, 3])),
        // One was down for long.
        (["1_ ; 1a", "1_ 1a 1b 2_ | 2c", "1_ 1a 1b 2_ 2c"], Ok([1, 5, 5])),
        // K205: one missed an election, and one was put back to a backup.
        (["1_ 1a", "1_ 1a 2_ 2b", "1_"], Ok([2, 4, 1])),
        // K1: a stranger, in the same terms or later ones, ahead or behind.
        (["1_ 1x 1y", "1_ 1a", "1_ 1a"], Err(Apart(0, 1))),
        (["1_ 1a 1b", "1_ 1a 1b", "1_ 1x"], Err(Apart(0, 2))),
        (["1_ 1a", "1_ 1a", "1_ 2_ 2x"], Err(Outvoted(2))),
        (["1_ 1a ;", "1_", "1_ 2_ 2x"], Err(Apart(0, 2))),
        (["1_ 1a", "1_", "1_ 2_ 2x"], Err(RanAlone(2))),
        (["1_ 3_ 3a", "1_ 3_", "1_ 2_ 2x ;"], Err(Apart(0, 2))),
        (["1_ 1a", "empty", "empty"], Err(TooFew)),
        (["1_ 1a", "damaged", "damaged"], Err(TooFew)),
        (["empty", "damaged", "empty"], Err(TooFew)),
    ] {
        assert_eq!(counts(&disks(logs), [None; 3]), expected.map(Vec::from), "{logs:?}");
    }
}

#[test]
fn facts_decide_where_the_best_log_is_trimmed() {
    let trimmed = disks(["1_ ; 1a 1b", "1_ ; 1a", "1_ 1x 1y 1z |"]);
    let [checkpoint, first, second] = [Lack::Checkpoint, Lack::Entry(1), Lack::Entry(2)].map(Some);
    assert_eq!(counts(&trimmed, [None, checkpoint, None]), Err(Apart(1, 2)));
    assert_eq!(counts(&trimmed, [first, first, None]), Err(Outvoted(2)));
    assert_eq!(counts(&trimmed, [second, None, None]), Ok(vec![1, 1, 4]));
    let overlapping = disks(["1_ ; 1a 1b", "1_ 1x 1b | 1c", "empty"]);
    assert_eq!(counts(&overlapping, [first, None, None]), Err(Apart(0, 1)));
}

#[test]
fn a_trial_that_only_adds_to_a_quiet_log_shows_by_its_loss_or_its_name() {
    let extended = || disks(["1_ 1a 2_ 2x", "1_ 1a", "1_ 1a"]);
    let name = Some(History { root: 0, branch: 1 });
    for trial in
        [with(extended(), 0, |it| it.loss_term = 2), with(extended(), 0, |it| it.history = name)]
    {
        assert_eq!(counts(&trial, [None; 3]), Err(RanAlone(0)));
        assert!(counts(&with(trial, 1, |it| it.is_own = false), [None; 3]).is_ok());
    }
}

#[test]
fn later_blocks_stop_only_a_disk_that_nobody_is_ahead_of() {
    let marked =
        |replica| with(disks(["1_ 1a", "1_ 1a", "1_"]), replica, |it| it.has_later_blocks = true);
    assert_eq!(counts(&marked(1), [None; 3]), Err(LaterBlocks(1)));
    assert!(counts(&marked(2), [None; 3]).is_ok());
    assert!(choose(&marked(1), &[None; 3], true).is_ok());
}

#[test]
fn one_backup_is_enough_if_it_is_called_that() {
    let one = with(disks(["empty", "1_ 1a", "damaged"]), 1, |it| it.is_own = false);
    assert_eq!(choose(&one, &[None; 3], true), Ok(vec![None, log("1_ 1a").last(), None]));
}
