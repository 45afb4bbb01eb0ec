//! An outage must not multiply the load, or outlast its cause.

use std::sync::LazyLock;
use std::time::Duration;

use guildhall_sim::{Outage, Stampede, stampede};

const AMPLIFICATION_MAX: f64 = 2.0;
const RECOVERY_MAX: Duration = Duration::from_secs(5);

static OUTAGES: LazyLock<Vec<(Outage, Stampede)>> = LazyLock::new(|| {
    use Outage::*;
    let outages = [LeaderDown, LeaderPaused, LeaderStranded, NoQuorum, AllDown, AllPaused];
    outages.map(|outage| (outage, stampede(0, outage))).into()
});

fn assert_in_every_outage(holds: impl Fn(&Stampede) -> bool) {
    OUTAGES.iter().for_each(|(outage, figures)| println!("{outage:?}: {figures:.2?}"));
    let failed = OUTAGES.iter().filter(|(_, figures)| !holds(figures));
    assert_eq!(Vec::from_iter(failed.map(|(outage, _)| *outage)), []);
}

/// Otherwise the other two would only show that the load is too much.
#[test]
fn with_no_outage_the_load_fits() {
    let figures = stampede(0, Outage::None);
    println!("{figures:.2?}");
    assert!(figures.amplification <= AMPLIFICATION_MAX && figures.calm_share < 0.5);
    assert_eq!((figures.recovery, figures.failures), (Duration::ZERO, 0));
}

#[test]
fn the_authority_gets_at_most_two_requests_for_each_that_a_user_made() {
    assert_in_every_outage(|figures| figures.amplification <= AMPLIFICATION_MAX);
}

#[test]
fn service_recovers_with_the_load_still_on() {
    assert_in_every_outage(|figures| figures.recovery <= RECOVERY_MAX);
}
