//! In any fault, what clients hold open and what an authority receives stay within bounds.

use guildhall_sim::{Trouble, crowd};

/// For each user: the most connections, those that last, the most at the authority, and the
/// handshakes and requests that it is sent. Returns the share of writes that failed.
fn assert_within(trouble: Trouble, bounds: [f64; 5]) -> f64 {
    let it = crowd(0, trouble);
    println!("{trouble:?}: {it:.2?}");
    let figures = [it.held, it.held_lastingly, it.held_at_authority, it.handshakes, it.requests];
    assert!(figures.iter().zip(bounds).all(|(figure, bound)| *figure <= bound), "{it:.2?}");
    assert!(it.held_after <= 1.1, "{it:.2?}");
    it.failed
}

#[test]
fn with_no_fault_a_user_holds_one_connection_and_never_calls_the_authority() {
    assert_eq!(assert_within(Trouble::None, [1.1, 1.1, 0.0, 0.0, 0.0]), 0.0);
}

/// The requests are a probe, a reopened tail, a spot check, and 1.2 writes with their signed time.
#[test]
fn the_users_of_a_dead_home_hold_one_connection_each() {
    assert_eq!(assert_within(Trouble::HomeDown, [1.3, 1.2, 1.0, 1.1, 5.0]), 0.0);
}

/// Those who are finding it silent have called all three of its replicas.
#[test]
fn the_users_of_a_paused_home_soon_hold_one_connection_each() {
    assert_eq!(assert_within(Trouble::HomePaused, [4.0, 1.2, 1.0, 1.1, 5.0]), 0.0);
}

#[test]
fn the_users_of_a_home_that_is_cut_off_hold_one_connection_to_each() {
    assert_eq!(assert_within(Trouble::HomeCutOff, [2.1, 2.1, 1.0, 1.2, 5.0]), 0.0);
}

/// Each user probes at most once in the minute, and the home has nine of the hundred check. A probe
/// that is refused goes on to the other two replicas.
#[test]
fn an_outage_of_the_authority_is_waited_out_at_the_home() {
    assert_within(Trouble::AuthorityDown, [1.2, 1.1, 0.2, 3.3, 3.3]);
    assert_within(Trouble::AuthorityPaused, [1.6, 1.6, 0.5, 1.1, 1.1]);
}

#[test]
fn an_authority_that_comes_back_while_users_probe_it_is_not_left_with_them() {
    for trouble in [Trouble::AuthorityBlinks, Trouble::AuthorityPaused] {
        let it = crowd(0, trouble);
        println!("{trouble:?}: {it:.2?}");
        assert!(
            it.left_at_authority == 0.0
                && (it.failed == 0.0 || trouble != Trouble::AuthorityBlinks)
        );
    }
}
