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

/// While something has yet to happen, the seeds that follow are run and judged too, up to `end_max`.
fn assert_holds(mut seeds: Range<u64>, end_max: u64, focus: Option<&str>, must_happen: &[&str]) {
    let (mut violations, mut coverage) = (Vec::new(), Coverage::new());
    loop {
        sweep(seeds.clone(), focus, 6, |seed, report| {
            violations
                .extend(report.violations.iter().map(|found| format!("seed {seed}: {found}")));
            coverage.extend(report.coverage.into_iter().filter(|(_, times)| *times > 0));
        });
        assert!(violations.is_empty(), "{}", violations.join("\n"));
        let has_happened = |what: &str| coverage.keys().any(|name| name.starts_with(what));
        let Some(what) = must_happen.iter().find(|what| !has_happened(what)) else { return };
        assert!(seeds.end < end_max, "never happened: {what}");
        seeds = seeds.end..seeds.end + 24;
    }
}

/// The rarest of those come in one seed of thirty, and any change of timing draws the seeds anew.
#[test]
fn the_promises_hold_under_faults() {
    assert_holds(0..96, 288, None, MUST_HAPPEN);
}

/// It needs an owner who gives one order twice, which few plain seeds have.
#[test]
fn the_promises_hold_when_a_source_has_one_order_accepted_twice() {
    assert_holds(0..16, 16, Some("OfferTwice"), &["lie: OfferTwice"]);
}
