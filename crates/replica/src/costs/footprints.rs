//! The footprint by which growth is refused, beside what the allocator counts.

use std::sync::Arc;

use guildhall_machine::{Command, Known, footprint};
use guildhall_protocol::{
    Chain, Charter, Content, Genesis, InviteTerms, RECORD_VERSION, Record, SecretKey, Setting, Time,
};

use super::rig::*;

/// What `grow` adds to the footprint covers what it keeps, and is not far above that.
fn assert_counted(name: &str, grow: impl FnOnce(&mut Rig)) {
    let mut rig = Rig::new();
    rig.admit(1..9);
    let before = rig.state.footprint().of_groups();
    let cost = rig.measure(name, |rig| {
        grow(rig);
        rig.checkpoint();
    });
    let counted = (rig.state.footprint().of_groups() - before) as i64;
    assert!((cost.kept..4 * cost.kept).contains(&counted), "{name}: {counted}, {cost:?}");
    let groups = rig.view().groups.values().map(|group| group.footprint()).sum::<u64>();
    assert_eq!(rig.state.footprint().of_groups(), groups);
}

#[test]
fn the_footprint_covers_circles() {
    assert_counted("circles", |rig| (0..2000).for_each(|at| _ = rig.circle(user(1 + at % 8))));
}

#[test]
fn the_footprint_covers_rows() {
    assert_counted("members", |rig| rig.admit(10..10_000));
    assert_counted("members with names and two circles", |rig| {
        rig.admit(10..10_000);
        let names = (10..10_000).map(|at| (user(at), Content::SetName("x".repeat(64))));
        rig.write(rig.group_wide(), names);
        for circle in [(); 2].map(|()| rig.circle(owner())) {
            rig.write(circle, (10..10_000).map(|at| (owner(), Content::Offer { user: user(at) })));
            rig.write(circle, (10..10_000).map(|at| (user(at), Content::Accept)));
        }
    });
    let terms = InviteTerms { expires: Time::MAX, uses: None };
    assert_counted("invites", |rig| {
        let invites = (10..10_000).map(|at| (owner(), Content::Invite { key: user(at), terms }));
        rig.write(rig.group_wide(), invites);
    });
}

#[test]
fn the_footprint_covers_settings_and_last_blocks() {
    assert_counted("settings", |rig| {
        for _ in 0..100 {
            let circle = rig.circle(owner());
            let key =
                |at: u32| Setting::Key { name: at.to_string(), value: Some(vec![0; 60].into()) };
            rig.write(circle, (0..128).map(|at| (owner(), Content::Set(key(at)))));
        }
    });
    assert_counted("last blocks", |rig| {
        for _ in 0..200 {
            let circle = rig.circle(owner());
            rig.write(circle, [(owner(), message(30_000))]);
        }
    });
}

#[test]
fn the_footprint_covers_retries() {
    assert_counted("one deadline", |rig| {
        rig.write(rig.group_wide(), (0..20_000).map(|_| (owner(), message(1))));
    });
    assert_counted("many deadlines", |rig| {
        let circles = [(); 20].map(|()| rig.circle(owner()));
        rig.lifetime_s = 300;
        for _ in 0..250 {
            rig.now += 1;
            circles.iter().for_each(|circle| rig.write(*circle, [(owner(), message(1))]));
        }
    });
}

#[test]
fn the_footprint_covers_chains() {
    let (key, id) = (SecretKey::from_seed([9; 32]), SecretKey::from_seed([9; 32]).public());
    for records in [1, 5, 33] {
        let made_up = |salt| {
            let charter = Charter { version: RECORD_VERSION, owner: id, server: id, salt };
            let mut chain = Chain::found(Genesis::sign(key.sign(charter), id, &key)).unwrap();
            for _ in 1..records {
                let record = Record::owner(key.sign(chain.owner_change(id)), &key);
                chain = chain.appended(&[record]).unwrap();
            }
            Known::from(Arc::new(chain))
        };
        let chains = Vec::from_iter((0..200).map(|salt| made_up([salt; 16])));
        let (mut rig, length) = (Rig::new(), footprint::Length::of(&chains[0]));
        let before = rig.state.footprint().of_chains(length);
        let cost = rig.measure("chains", |rig| {
            chains.iter().for_each(|known| _ = rig.apply(&Command::Learn(known.clone())));
            rig.checkpoint();
        });
        let counted = (rig.state.footprint().of_chains(length) - before) as i64;
        assert!((cost.kept..4 * cost.kept).contains(&counted), "{records}: {counted}, {cost:?}");
    }
}
