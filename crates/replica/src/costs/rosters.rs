//! Rosters that are large enough to be stored piece by piece, and loaded in shares.

use std::sync::atomic::Ordering;

use guildhall_protocol::{Content, Member, Profile, PublicKey, Signature, StreamId};

use super::KIB;
use super::rig::*;

/// Its base has two parts.
const MEMBERS: u32 = 45_000;

fn name(rig: &mut Rig, numbers: impl Iterator<Item = u32>, word: &str) {
    let names = numbers.map(|it| (user(it), Content::SetName(format!("{word} {it}"))));
    rig.write(rig.group_wide(), names);
}

fn circle_of(rig: &mut Rig, numbers: impl Iterator<Item = u32> + Clone) {
    let circle = rig.circle(owner());
    rig.write(circle, numbers.clone().map(|it| (owner(), Content::Offer { user: user(it) })));
    rig.write(circle, numbers.map(|it| (user(it), Content::Accept)));
}

/// Each member with their circles, and the rows that the index of names leads to.
type Rows = (Vec<(PublicKey, Member, Vec<StreamId>)>, Vec<(PublicKey, Member)>);

fn rows(rig: &Rig) -> Rows {
    let (group, wide) = (rig.view().groups[&rig.id].clone(), rig.stream(rig.group_wide()));
    let members = wide.state().roster.iter().map(|(user, it)| (user, it, group.circles_of(&user)));
    (members.collect(), wide.state().named_in(0..wide.size()))
}

#[test]
fn a_large_roster_and_its_indexes_come_back_from_a_base_and_its_changes() {
    let mut rig = Rig::new();
    rig.admit(1..MEMBERS);
    name(&mut rig, 1..MEMBERS, "first");
    circle_of(&mut rig, (1..MEMBERS).step_by(4));
    rig.state.checkpoints.rewrite.store(true, Ordering::Relaxed);
    rig.checkpoint();
    let bytes = rig.state.checkpoints.state_bytes.load(Ordering::Relaxed) as u64;
    let retries = u64::from(MEMBERS) * 3 * 32;
    assert!(bytes < 64 * KIB + retries, "K2040: the base puts the next checkpoint off: {bytes}");

    let wide = rig.group_wide();
    circle_of(&mut rig, (1..MEMBERS).step_by(6));
    name(&mut rig, (1..MEMBERS).step_by(50), "second");
    rig.retract(wide, rig.stream(wide).size() - 1);
    rig.checkpoint();
    rig.write(wide, (1..MEMBERS).step_by(70).map(|it| (user(it), Content::Leave)));
    rig.checkpoint();
    rig.admit((1..MEMBERS).step_by(140));
    rig.checkpoint();

    let before = rows(&rig);
    let mut named =
        Vec::from_iter(before.0.iter().filter_map(|it| Some((it.1.naming?.position, it.0))));
    named.sort();
    assert!(named.iter().map(|it| it.1).eq(before.1.iter().map(|it| it.0)));
    assert!(named.len() > 44_000 && before.0.iter().any(|it| it.2.len() == 2));
    rig.restart();
    assert!(rows(&rig) == before);
}

#[test]
fn a_row_takes_under_100_bytes_with_its_indexes() {
    const COUNT: u32 = 10_000;
    let mut rig = Rig::new();
    let join = |number: u32| {
        let profile = Profile { name: format!("member {number}"), home: None };
        (user(number), Content::Join { invite: user(0), proof: Signature::ZERO, profile })
    };
    rig.write(rig.group_wide(), (1..=COUNT).map(join));
    (0..2).for_each(|_| circle_of(&mut rig, 1..=COUNT));
    let group = rig.view().groups[&rig.id].clone();
    let states = group.streams.values().map(|stream| stream.state());
    let bytes: u64 = states.map(|it| it.map_bytes() + 5 * it.names.in_use() as u64).sum();
    let each = (bytes + group.circles.map_bytes()) / u64::from(3 * COUNT);
    assert!((60..100).contains(&each), "{each}");
}

#[test]
fn a_renewal_does_not_rewrite_the_roster() {
    let mut rig = Rig::new();
    rig.admit(1..MEMBERS);
    name(&mut rig, 1..MEMBERS, "first");
    circle_of(&mut rig, 1..2000);
    // The retries of those entries, which are a tenure's own, expire.
    rig.now += 1;
    rig.write(rig.group_wide(), [(owner(), message(1))]);
    rig.checkpoint();
    let before = rows(&rig);
    let cost = rig.measure("a renewal", |rig| {
        rig.renew();
        rig.checkpoint();
    });
    assert!(cost.written < 1024 * KIB, "K2602");
    rig.restart();
    assert!(rows(&rig) == before);
}

#[test]
fn a_roster_is_written_anew_only_once_there_is_room_and_is_erased_from_meanwhile() {
    const COUNT: u32 = 10_000;
    let mut rig = Rig::new();
    let wide = rig.group_wide();
    let table = guildhall_machine::spaces_of_stream(rig.stream(wide).space)[1];
    let values = |rig: &Rig| rig.state.archive.store.lengths(table, 0..u64::MAX).len();
    rig.admit(1..COUNT);
    rig.checkpoint();
    rig.room.0.store(100 * KIB, Ordering::Relaxed);
    // As after damage. Its changes also come to outweigh it.
    rig.state.checkpoints.rewrite.store(true, Ordering::Relaxed);
    for word in ["first", "second", "third"] {
        let before = values(&rig);
        name(&mut rig, 1..COUNT, word);
        rig.retract(wide, rig.stream(wide).size() - 1);
        rig.checkpoint();
        assert!(values(&rig) > before, "K2602: it takes room that is not there");
        assert!(!rig.has_on_disk(format!("{word} {}", COUNT - 1).as_bytes()));
    }
    rig.room.0.store(u64::MAX, Ordering::Relaxed);
    rig.checkpoint();
    assert!(values(&rig) == 2 && !rig.state.checkpoints.rewrite.load(Ordering::Relaxed));
    let before = rows(&rig);
    rig.restart();
    assert!(rows(&rig) == before);
}
