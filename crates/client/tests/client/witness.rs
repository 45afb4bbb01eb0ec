//! A server that is restored from a backup is caught, and is shown what it has lost.

use std::sync::Arc;
use std::time::Duration;

use guildhall_client::{Error, GroupState, Options, View};
use guildhall_protocol::verify::Lie;
use guildhall_protocol::{
    Evidence, Frame, MapName, Policy, Request, Signature, Window, decode, encode,
};
use guildhall_server::Server;
use guildhall_testhost::{Image, Node, run};
use tokio::time::sleep;

use crate::federation::*;
use crate::forks::forkers;

/// The disks as a clean stop would leave them, so that the server makes no jump after them.
pub fn back_up(world: &Federation) -> Vec<Image> {
    let cold = |address| {
        let (mut image, config) = (world.world.node(address).disk().image(), config("first", 3, 0));
        let marks =
            (0..config.logs).map(|log| config.directory.join(guildhall_server::seeded_mark(log)));
        image.files.extend(marks.map(|mark| (mark, Vec::new())));
        image
    };
    world.first.addresses.iter().map(|address| cold(address.as_str())).collect()
}

pub async fn restore(world: &Federation, images: &[Image]) -> Arc<Server> {
    world.each_replica(&world.first, Node::kill);
    for (address, image) in world.first.addresses.iter().zip(images) {
        world.world.node(address).disk().restore(image);
    }
    start_replicas(&world.world, "first", 3, |_| {}).await.remove(0)
}

/// The same, where its successor cannot tell it of the handoff. Nor does it wait for a home that has filed
/// the chain, which one may or may not have done by the time of the `images`.
pub async fn restore_apart(world: &Federation, images: &[Image]) {
    for address in &world.first.addresses {
        world.second.addresses.iter().for_each(|successor| world.world.cut(successor, address));
    }
    restore(world, images).await.confirm_silence().await.unwrap();
}

#[test]
fn a_lost_receipt_is_a_rollback_and_stops_the_server() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (user, session) = world.member(true).await;
        let images = back_up(&world);
        session.group().send_text(world.stream, "saved").await.unwrap();
        restore(&world, &images).await;
        let lied = Error::Lied { server: world.first.server, lie: Lie::Rollback };
        let listing = session.group().list(world.stream, MapName::Roster, 1).next().await;
        assert_eq!(listing.err(), Some(lied.clone()));
        assert_eq!(session.group().snapshot().await.err(), Some(lied));
        let shown =
            |request: &Request| matches!(request, Request::Witness { statement: Some(_), .. });
        assert!(user.net.sent_to(&world.first).iter().any(shown));
        assert!(world.homeless().client.join(&world.link, &View::default()).await.is_err());
    });
}

#[test]
fn a_lost_receipt_is_caught_after_others_write_past_it() {
    for call in ["resume", "snapshot", "read", "write, then snapshot", "write only"] {
        run(async {
            let world = Federation::new(Policy::Full).await;
            let (user, session) = world.member(false).await;
            let (group, images) = (session.group().clone(), back_up(&world));
            drop(session);
            group.send_text(world.stream, "saved").await.unwrap();
            restore(&world, &images).await;
            world.post(3).await;

            let group = user.client.restore(decode(&encode(&group.state())).unwrap());
            let write = async || {
                world.post(1).await;
                group.send_text(world.stream, "later").await.err()
            };
            let error = match call {
                "resume" => group.resume(&View::default()).await.err(),
                "snapshot" => group.snapshot().await.err(),
                "read" => group.read(world.stream, Window::newest(1)).await.err(),
                "write, then snapshot" => write().await.or(group.snapshot().await.err()),
                _ => {
                    let mut error = None;
                    for _ in 0..32 {
                        error = error.or(write().await);
                    }
                    error
                }
            };
            assert_eq!(forkers(error), [0, 0], "{call}");
        });
    }
}

#[test]
fn a_member_who_only_writes_keeps_a_bounded_state() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (_user, session) = world.member(false).await;
        let (group, mut sizes) = (session.group(), Vec::new());
        // The user's last 256 commits are kept in any case.
        for _ in 0..256 {
            group.send_text(world.stream, "mine").await.unwrap();
        }
        group.snapshot().await.unwrap();
        let (blank, before) = (encode(&group.state()).len(), group.counts().attempts);
        for _ in 0..200 {
            world.post(1).await;
            group.send_text(world.stream, "mine").await.unwrap();
            sizes.push(encode(&group.state()).len());
        }
        assert!(sizes[199 - 32..].iter().max() <= sizes[..64].iter().max(), "{sizes:?}");
        // The writes, and a read for each 32 of them.
        assert_eq!(group.counts().attempts - before, 200 + 6);
        group.snapshot().await.unwrap();
        let size = encode(&group.state()).len();
        // Far less than a statement, of which none may be left over.
        assert!(size <= blank + 33, "{size} bytes, and at first {blank}");
    });
}

#[test]
fn a_remembered_statement_binds_the_authority_and_a_forged_one_is_refused() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (user, session) = world.member(false).await;
        let images = back_up(&world);
        world.post(1).await;
        let statement = session.group().snapshot().await.unwrap().statement().clone();
        let chain = (*session.group().chain().unwrap()).clone();
        let mut state = GroupState::from_chain(chain, std::slice::from_ref(&world.first));
        let mut forged = statement.clone();
        forged.value.heads[0].position += 1;
        assert!(matches!(state.remember(forged), Err(Error::Lied { lie: Lie::Signature, .. })));
        state.remember(statement).unwrap();
        drop(session);
        restore(&world, &images).await;
        let lied = Error::Lied { server: world.first.server, lie: Lie::Rollback };
        assert_eq!(user.client.restore(state).snapshot().await.err(), Some(lied));
    });
}

#[test]
fn two_ids_for_one_position_are_returned_as_evidence() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (user, mut session) = world.member(false).await;
        let images = back_up(&world);
        let position = world.post(1).await;
        reach(&mut session, world.stream, position).await;
        restore(&world, &images).await;
        let forgetful = world.device(user.key, Options::default()).client.invited(&world.link);
        forgetful.send_text(world.stream, "another history").await.unwrap();
        let next = session.next().await;
        let Err(Error::Forked(evidence)) = next else { panic!("{next:?}") };
        assert_eq!(evidence.check().unwrap().position, position);
    });
}

#[test]
fn a_former_authority_that_forgot_its_release_stands_down() {
    run(async {
        let mut world = Federation::new(Policy::Full).await;
        let images = back_up(&world);
        world.owner.hand_off(&world.second).await.unwrap();
        sleep(Duration::from_secs(5)).await;
        restore_apart(&world, &images).await;
        sleep(Duration::from_secs(5)).await;
        let stale = world.link.clone();
        (world.link.tenure, world.link.hints) =
            (1, vec![world.first.clone(), world.second.clone()]);
        let (user, _session) = world.member(false).await;
        sleep(Duration::from_secs(1)).await;
        assert!(matches!(user.net.sent_to(&world.first)[..], [.., Request::Witness { .. }]));
        let session = world.homeless().client.join(&stale, &View::default()).await.unwrap();
        assert_eq!(session.snapshot().statement().value.tenure, 1);
    });
}

#[test]
fn a_tail_that_only_an_ended_tenure_signs_is_left_and_what_lay_beyond_its_seal_is_undone() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (user, session) = world.member(false).await;
        let (state, seal) = (session.group().state(), head(&session, world.stream) + 1);
        drop(session);
        let images = back_up(&world);
        world.owner.hand_off(&world.second).await.unwrap();
        sleep(Duration::from_secs(5)).await;
        restore_apart(&world, &images).await;

        let group = user.client.restore(state);
        let mut session = group.resume(&View::default()).await.unwrap();
        for _ in 0..5 {
            group.send_text(world.stream, "lost").await.unwrap();
        }
        reach(&mut session, world.stream, seal + 4).await;
        // The old tenure's tail goes on, while a write finds the new one.
        user.net.rewrite(&world.first, |_, frame| match frame {
            Frame::Tail(_) => vec![frame],
            _ => Vec::new(),
        });
        group.add_hint(world.second.clone());
        let kept = group.send_text(world.stream, "kept").await.unwrap().position();

        let next = session.next().await;
        let Err(Error::Forked(evidence)) = next else { panic!("{next:?}") };
        assert!(matches!(*evidence, Evidence::BeyondSeal { .. }) && evidence.check().is_ok());
        assert_eq!(positions(&catch_up(&mut session).await, world.stream), [seal, kept]);
    });
}

#[test]
fn a_new_link_rescues_a_member_from_a_former_authority() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (user, session) = world.member(false).await;
        let (state, images) = (session.group().state(), back_up(&world));
        drop(session);
        world.owner.hand_off(&world.second).await.unwrap();
        let link = world.owner.last_known_link(world.link.invites.clone());
        sleep(Duration::from_secs(5)).await;
        restore(&world, &images).await;

        let session = user.client.restore(state).join(&link, &View::default()).await.unwrap();
        assert_eq!(session.snapshot().statement().value.tenure, 1);
    });
}

#[test]
fn a_link_that_names_a_tenure_which_never_was_fails_and_leaves_nothing_behind() {
    for (via_home, has_chain) in [(false, true), (true, true), (false, false)] {
        run(async {
            let world = Federation::new(Policy::Full).await;
            let (user, session) = world.member(via_home).await;
            let group = match has_chain {
                true => session.group().clone(),
                false => user.client.group(world.link.group, &world.link.hints),
            };
            // Each replica dates and signs the same card for itself, and any of them may answer.
            let stored = || {
                let mut state = encode(&group.state());
                if let Some(mut card) = group.card() {
                    let dated = encode(&card);
                    let at = state.windows(dated.len()).position(|it| *it == dated).unwrap();
                    card.serial = 0;
                    state.splice(at..at + dated.len() + size_of::<Signature>(), encode(&card));
                }
                state
            };
            let (mut link, before) = (world.link.clone(), stored());
            (link.tenure, link.hints) = (9, vec![world.third.clone()]);
            let view = View::default();
            let (joined, sent) = tokio::join!(group.join(&link, &view), async {
                sleep(Duration::from_millis(100)).await;
                assert_eq!(stored(), before);
                group.send_text(world.stream, "meanwhile").await
            });
            assert!(matches!(joined.err(), Some(Error::Unreachable { .. })));
            sent.unwrap();
            let restored = user.client.restore(group.state());
            assert_eq!(restored.resume(&view).await.unwrap().is_via_home(), via_home);
        });
    }
}

#[test]
fn a_state_that_was_stored_without_losses_loads_from_the_middle_of_a_positional_value() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (_user, session) = world.member(false).await;
        let chain = guildhall_protocol::Chain::clone(&session.group().chain().unwrap());
        let new = encode(&GroupState::from_chain(chain, &[]));
        // It lacked nine empty lists and a number at its end, and the bits after its id that announce them.
        let mut old = [&new[..new.len() - 17], &[7]].concat();
        old[35] ^= 0xf0;
        let (state, next): (GroupState, u8) = decode(&old).unwrap();
        assert_eq!((encode(&state), next), (new, 7));
    });
}
