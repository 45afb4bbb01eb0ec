//! The seeds that every test run takes.

use std::ops::Range;

use guildhall_sim::{Coverage, sweep};

/// If one of these stops happening, the simulation has gone blind to it.
const MUST_HAPPEN: &[&str] = &[
    "ambush: an upgrade",
    "ambush: frozen",
    "ambush: of a whole server",
    "ambush: promised",
    "ambush: ready",
    "ambush: receiving",
    "ambush: released, kept",
    "ambush: released, waiting",
    "ambush: sending",
    "ambush: with a surge",
    "dupe: accepted a false head",
    "fault: EmptyDisk",
    "fault: Flicker",
    "fault: OldDisk",
    "fault: Replace",
    "fault: answer lost",
    "handoff: aborted",
    "handoff: done, back to a former server",
    "history: full blocks",
    "history: messages purged",
    "history: retention purges",
    "lie: AlterField",
    "lies as: Authority",
    "lies as: FormerAuthority",
    "lies as: Home",
    "lies as: Source",
    "lies as: Target",
    "recovery: history fetched for a snapshot",
    "recovery: logs trimmed",
    "session: crossed a handoff",
    "session: removed from a stream",
    "session: resume, via a home",
];

fn assert_holds(seeds: Range<u64>, focus: Option<&str>, must_happen: &[&str]) {
    let (mut violations, mut coverage) = (Vec::new(), Coverage::new());
    sweep(seeds, focus, 6, |seed, report| {
        violations.extend(report.violations.iter().map(|found| format!("seed {seed}: {found}")));
        coverage.extend(report.coverage.into_iter().filter(|(_, times)| *times > 0));
    });
    assert!(violations.is_empty(), "{}", violations.join("\n"));
    for what in must_happen {
        assert!(coverage.keys().any(|name| name.starts_with(what)), "never happened: {what}");
    }
}

/// The rarest of those come in one seed of sixteen, and any change of timing draws the seeds anew.
#[test]
fn the_promises_hold_under_faults() {
    assert_holds(0..96, None, MUST_HAPPEN);
}

/// It needs an owner who gives one order twice, which few plain seeds have.
#[test]
fn the_promises_hold_when_a_source_has_one_order_accepted_twice() {
    assert_holds(0..16, Some("OfferTwice"), &["lie: OfferTwice"]);
}
