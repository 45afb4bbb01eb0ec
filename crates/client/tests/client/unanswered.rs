//! A founding or a join that gets no answer may still have arrived, or arrive later.

use guildhall_client::{Error, Options, View};
use guildhall_protocol::{Addressed, Frame, Operation, Policy, Refusal, Request};
use guildhall_testhost::run;

use crate::federation::*;

#[test]
fn a_founding_that_is_repeated_finishes_the_same_group() {
    for is_chartered in [false, true] {
        run(async move {
            let world = Federation::new(Policy::Full).await;
            let user = world.homeless();
            user.net.rewrite(&world.first, move |request, frame| match request {
                Request::Found(_) if !is_chartered => Vec::new(),
                Request::Submit(_) => Vec::new(),
                _ => vec![frame],
            });
            let found = || user.client.found(&world.first, "Mine", Policy::Full);
            assert!(found().await.is_err_and(|error| error.is_passing()));
            user.net.mend();
            let group = found().await.unwrap();
            group.send_text(group.id().stream(), "founded").await.unwrap();
            let mut charters = user.net.sent_to(&world.first);
            charters.retain(|request| matches!(request, Request::Found(_)));
            charters.dedup();
            assert_eq!(charters.len(), 1);
            assert_ne!(found().await.unwrap().id(), group.id());
        });
    }
}

/// Has `user` try a join that their home keeps back. Returns its entries.
async fn abandon_join(world: &Federation, user: &User) -> Vec<Addressed> {
    user.net.hold(
        &world.home,
        Frame::Status(guildhall_protocol::Status::Waiting).to_bytes(),
        Vec::new(),
    );
    world.each_replica(&world.first, |node| world.world.cut(user.node.address(), node.address()));
    assert!(user.client.join(&world.link, &View::default()).await.is_err());
    world.world.heal();
    user.net.release(&world.home);
    let joins = |request: &Request| match &request.ask()?.value.operation {
        Operation::Open(open) => Some(open.joins.clone()).filter(|joins| !joins.is_empty()),
        _ => None,
    };
    user.net.sent_to(&world.home).iter().find_map(joins).unwrap()
}

async fn outcome(world: &Federation, kept: Vec<Addressed>) -> Option<Refusal> {
    world.owner.submit(kept).await.unwrap().results()[0].as_ref().err().copied()
}

#[test]
fn an_abandoned_join_does_not_undo_a_leave() {
    for (joins_here, leaves_here) in [(true, true), (true, false), (false, true)] {
        run(async move {
            let world = Federation::new(Policy::Full).await;
            let user = world.resident().await;
            let other = world.device(user.key.clone(), Options::default());
            let device = |is_here| if is_here { &user.client } else { &other.client };
            let kept = abandon_join(&world, &user).await;
            device(joins_here).join(&world.link, &View::default()).await.unwrap();
            let group = device(leaves_here).invited(&world.link);
            group.leave(world.stream).await.unwrap();
            assert_eq!(outcome(&world, kept).await, Some(Refusal::AlreadyMember));
            assert_eq!(group.snapshot().await.err(), Some(Error::NotMember));
        });
    }
}

#[test]
#[should_panic(expected = "K80: another device's join has landed after the leave")]
fn an_abandoned_join_does_not_undo_another_devices_join_and_leave() {
    run(async move {
        let world = Federation::new(Policy::Full).await;
        let user = world.resident().await;
        let kept = abandon_join(&world, &user).await;
        let other = world.device(user.key.clone(), Options::default());
        let session = other.client.join(&world.link, &View::default()).await.unwrap();
        session.group().leave(world.stream).await.unwrap();
        let refusal = outcome(&world, kept).await;
        assert!(refusal.is_some(), "K80: another device's join has landed after the leave");
    });
}
