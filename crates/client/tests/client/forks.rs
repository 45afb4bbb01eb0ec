//! Every head that a client is shown meets those that it holds, and a fork is blamed on its maker.

use std::time::Duration;

use guildhall_client::{Error, Group, Options, View};
use guildhall_protocol::verify::Lie;
use guildhall_protocol::{Frame, MapName, Policy, SecretKey, Window, encode};
use guildhall_testhost::run;
use tokio::time::{sleep, timeout};

use crate::federation::*;
use crate::witness::{back_up, restore};

/// A member with no tail.
async fn reader(world: &Federation) -> (User, Group) {
    let (user, session) = world.member(false).await;
    (user, session.group().clone())
}

/// Gives the owner a device that has seen nothing.
fn forget(world: &mut Federation) {
    let owner = world.device(SecretKey::from_seed([0; 32]), Options::default());
    world.owner = owner.client.invited(&world.link);
}

fn fork_by_first(world: &Federation) -> Option<Error> {
    Some(Error::Lied { server: world.first.server, lie: Lie::Fork })
}

/// The tenures that `error` proves to have signed two histories.
pub fn forkers(error: Option<Error>) -> [u32; 2] {
    match error {
        Some(Error::Forked(evidence)) => evidence.check().unwrap().tenures,
        other => panic!("no evidence of a fork: {other:?}"),
    }
}

#[test]
fn a_listing_from_another_history_is_refused() {
    run(async {
        let mut world = Federation::new(Policy::Full).await;
        let ((_user, group), images) = (reader(&world).await, back_up(&world));
        world.post(1).await;
        group.snapshot().await.unwrap();
        let attempts = group.counts().attempts;
        group.list(world.stream, MapName::Roster, 1).next().await.unwrap();
        assert_eq!(group.counts().attempts, attempts + 1, "a known head needs no proof");

        restore(&world, &images).await;
        forget(&mut world);
        world.post(3).await;
        let listing = group.list(world.stream, MapName::Bans, 1).next().await;
        assert_eq!(forkers(listing.err()), [0, 0]);
    });
}

#[test]
fn a_row_from_another_history_is_refused() {
    run(async {
        let mut world = Federation::new(Policy::Full).await;
        let ((user, group), images) = (reader(&world).await, back_up(&world));
        world.post(1).await;
        group.snapshot().await.unwrap();
        restore(&world, &images).await;
        forget(&mut world);
        world.post(3).await;
        let row = group.member(world.stream, user.client.user()).await;
        assert_eq!(forkers(row.err()), [0, 0]);
    });
}

#[test]
fn heads_that_two_processes_stored_must_be_of_one_history() {
    for is_later_first in [false, true] {
        run(async {
            let mut world = Federation::new(Policy::Full).await;
            let ((user, one), images) = (reader(&world).await, back_up(&world));
            let other = user.client.restore(one.state());
            world.post(1).await;
            one.snapshot().await.unwrap();
            restore(&world, &images).await;
            forget(&mut world);
            world.post(3).await;
            other.snapshot().await.unwrap();

            let (this, that) = if is_later_first { (other, one) } else { (one, other) };
            let mut state = this.state();
            state.merge(that.state());
            assert_eq!(forkers(user.client.restore(state).snapshot().await.err()), [0, 0]);
        });
    }
}

#[test]
fn a_process_that_keeps_saving_does_not_pile_up_its_own_heads() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (_user, group) = reader(&world).await;
        let (mut base, mut saved, mut sizes) = (group.state(), group.state(), Vec::new());
        for _ in 0..5 {
            world.post(1).await;
            group.snapshot().await.unwrap();
            let mut state = group.state();
            state.merge_since(&std::mem::replace(&mut base, group.state()), saved);
            sizes.push(encode(&state).len());
            saved = state;
        }
        assert_eq!(sizes, [encode(&base).len(); 5]);
    });
}

#[test]
fn the_heads_of_two_calls_at_once_must_be_of_one_history() {
    run(async {
        let mut world = Federation::new(Policy::Full).await;
        let ((_user, group), images) = (reader(&world).await, back_up(&world));
        let lost = world.post(1).await;
        // The first answer is looked at only once the second, from another history, has been taken.
        let mut early = Box::pin(group.read(world.stream, Window::NONE));
        assert!(timeout(Duration::from_millis(3), &mut early).await.is_err());
        sleep(Duration::from_millis(100)).await;
        restore(&world, &images).await;
        forget(&mut world);
        world.post(3).await;
        group.read(world.stream, Window::NONE).await.unwrap();
        assert_eq!(early.await.unwrap().stream.signed_head().position, lost);
        assert_eq!(forkers(group.snapshot().await.err()), [0, 0]);
    });
}

#[test]
fn commits_that_a_source_left_out_of_its_copy_are_blamed_on_the_source() {
    // The source drops three commits, and puts so many others in their place.
    for (others, handoffs, is_read) in
        [(0, 1, true), (0, 2, false), (2, 1, false), (9, 1, true), (9, 1, false), (9, 2, false)]
    {
        run(async {
            let mut world = Federation::new(Policy::Full).await;
            let ((_user, group), images) = (reader(&world).await, back_up(&world));
            world.post(3).await;
            group.snapshot().await.unwrap();
            restore(&world, &images).await;
            forget(&mut world);
            world.post(others).await;
            for target in [&world.second, &world.third].into_iter().take(handoffs) {
                world.owner.hand_off(target).await.unwrap();
                world.post(if is_read { 0 } else { 5 }).await;
            }
            sleep(Duration::from_secs(1)).await;

            let error = match is_read {
                true => group.read(world.stream, Window::NONE).await.err(),
                false => group.resume(&View::default()).await.err(),
            };
            match error {
                Some(Error::Forked(evidence)) if others == 0 => {
                    assert_eq!(evidence.check().unwrap().tenures, [0, 0]);
                    group.snapshot().await.unwrap();
                }
                error => assert_eq!((others > 0, error), (true, fork_by_first(&world))),
            }
        });
    }
}

#[test]
fn a_target_cannot_shift_the_blame_with_a_spoilt_proof() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (user, group) = reader(&world).await;
        world.owner.hand_off(&world.second).await.unwrap();
        user.net.alter(&world.second, |frame| {
            if let Frame::Snapshot { streams, .. } = frame {
                streams[0].known = None;
            }
        });
        let lied = Error::Lied { server: world.second.server, lie: Lie::Fork };
        assert_eq!(group.snapshot().await.err(), Some(lied));
    });
}

#[test]
fn what_a_former_tenure_signed_outside_its_seal_is_told_once_and_then_given_up() {
    // The seal is two commits on, and the new tenure's head two more.
    for (lost, is_read) in (1..=6).flat_map(|lost| [(lost, false), (lost, true)]) {
        run(async {
            let mut world = Federation::new(Policy::Full).await;
            let ((user, group), images) = (reader(&world).await, back_up(&world));
            let mut position = 0;
            for _ in 0..lost {
                position = group.send_text(world.stream, "lost").await.unwrap().position();
            }
            if is_read {
                catch_up(&mut group.resume(&View::default()).await.unwrap()).await;
            }
            restore(&world, &images).await;
            forget(&mut world);
            let seal = world.post(1).await + 1;
            world.owner.hand_off(&world.second).await.unwrap();
            let last = world.post(2).await;

            match group.snapshot().await.err() {
                Some(Error::Forked(evidence)) => assert!(evidence.check().is_ok()),
                error => assert_eq!(error, fork_by_first(&world)),
            }
            let group = user.client.restore(group.state());
            let session = group.resume(&View::default()).await;
            let mut session = session.unwrap_or_else(|error| panic!("{lost} {is_read}: {error}"));
            let first = if is_read { position.min(seal) } else { seal - 1 };
            assert_eq!(positions(&catch_up(&mut session).await, world.stream), span(first..=last));
        });
    }
}
