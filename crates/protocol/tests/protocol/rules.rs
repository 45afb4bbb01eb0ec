//! What the fold's random runs are too short for, and what an audit makes of broken rules.

use guildhall_protocol::limits::RECENT_S;
use guildhall_protocol::*;

use crate::authority::*;
use crate::fold::audit;
use crate::story::*;

fn offer(group: &mut Authority, author: &str, content: Content) -> Option<Refusal> {
    group.commit(group.main(), group.entry(&key(author), group.main(), content)).err()
}

#[test]
fn a_moderator_purges_all_that_is_recent_and_a_little_each_day_that_is_old() {
    let mut group = early();
    group.post("olga", Content::SetRole { user: id("ben"), role: Role::Moderator });
    (0..500).for_each(|_| _ = group.post("ada", message("")));
    let thrice = |group: &mut Authority, by| [(); 3].map(|()| offer(group, by, purge(0..512)));
    assert_eq!(thrice(&mut group, "ben"), [None; 3]);
    for _ in 0..2 {
        group.time += RECENT_S;
        assert_eq!(thrice(&mut group, "ben"), [None, None, Some(Refusal::Guarded)]);
        let fresh = group.post("ada", message("spam")).position;
        assert_eq!(offer(&mut group, "ben", purge(fresh..fresh + 1)), None);
    }
    assert_eq!(thrice(&mut group, "olga"), [None; 3]);
    audit(&group, group.wide()).unwrap();
    group.force(group.main(), group.entry(&key("ben"), group.main(), purge(0..1)), |_| {});
    assert_eq!(audit(&group, group.wide()), Err(Refusal::Guarded.into()));
}

#[test]
fn slow_mode_outlasts_a_retraction_and_a_return_and_an_audit_checks_it() {
    let mut group = early();
    group.post("olga", Rule::SlowS(100).into());
    let first = group.post("ada", message("first")).position;
    group.post("ada", group.retraction(first));
    group.post("ada", Content::Leave);
    group.join("ada");
    assert_eq!(offer(&mut group, "ada", message("early")), Some(Refusal::SlowMode(60)));
    group.time += 60;
    group.post("ada", message("second"));
    audit(&group, group.wide()).unwrap();
    group.force(group.main(), group.entry(&key("ada"), group.main(), message("third")), |_| {});
    assert_eq!(audit(&group, group.wide()), Err(Refusal::SlowMode(90).into()));
}

/// As 0.5.0 did, if the first slot was not read.
#[test]
fn an_audit_allows_for_a_day_that_was_begun_by_a_purge_of_what_is_recent() {
    let mut group = early();
    group.post("olga", Content::SetRole { user: id("ben"), role: Role::Moderator });
    (0..600).for_each(|_| _ = group.post("ada", message("")));
    group.time += RECENT_S;
    let fresh = group.post("ada", message("spam")).position;
    group.post("ben", purge(fresh..fresh + 1));
    let mut audit_after = |hours: u32| {
        group.time += hours * 3600;
        group.force(group.main(), group.entry(&key("ben"), group.main(), purge(1..601)), |_| {});
        audit(&group, group.wide()).err()
    };
    assert_eq!(
        [20, 5, 0, 0].map(&mut audit_after),
        [None, None, None, Some(Refusal::Guarded.into())]
    );
}
