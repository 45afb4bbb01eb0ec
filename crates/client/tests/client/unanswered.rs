//! A founding or a join that gets no answer may still have arrived, or arrive later.

use std::time::Duration;

use guildhall_client::{Error, Fault, Options, View};
use guildhall_protocol::{Addressed, Content, Frame, Operation, Policy, Refusal, Request};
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

/// What becomes of `kept` once the home passes it on, with its addresses.
async fn outcome(world: &Federation, kept: Vec<Addressed>) -> Option<Refusal> {
    let options = Options { home: Some(world.home.clone()), direct: true, ..Options::default() };
    let relay = world.user_with(options);
    relay.client.invited(&world.link).submit(kept).await.unwrap().results()[0]
        .as_ref()
        .err()
        .copied()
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
            assert_eq!(outcome(&world, kept).await, Some(Refusal::WrongTurn(2)));
            assert_eq!(group.snapshot().await.err(), Some(Error::NotMember));
        });
    }
}

/// The verdict on an abandoned join of a device whose clock is `ahead_s`, when it comes `late_s`
/// after another device has joined and left.
async fn after_another_devices_leave(ahead_s: i64, late_s: u64) -> Option<Refusal> {
    let world = Federation::new(Policy::Full).await;
    let user = world.resident().await;
    user.node.set_clock_offset(ahead_s);
    let kept = abandon_join(&world, &user).await;
    let other = world.device(user.key.clone(), Options::default());
    let session = other.client.join(&world.link, &View::default()).await.unwrap();
    session.group().leave(world.stream).await.unwrap();
    tokio::time::sleep(Duration::from_secs(late_s)).await;
    let refusal = outcome(&world, kept).await;
    user.client.join(&world.link, &View::default()).await.unwrap();
    refusal
}

#[test]
fn an_abandoned_join_does_not_undo_another_devices_join_and_leave() {
    for (ahead_s, late_s) in [(0, 0), (-60, 0), (170, 0), (170, 250), (400, 290), (600, 500)] {
        run(async move {
            let refusal = after_another_devices_leave(ahead_s, late_s).await;
            assert_eq!(refusal, Some(Refusal::WrongTurn(2)), "{ahead_s} {late_s}");
        });
    }
}

#[test]
fn a_late_entry_about_the_users_own_place_never_undoes_a_later_one() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let user = world.resident().await;
        let group = user.client.invited(&world.link);
        let contents = || {
            let home = Content::SetHome(None);
            [Content::Leave, Content::SetName("late".into()), home]
        };
        let sign_all = async || {
            let signing = contents().map(|content| group.sign(world.stream, content));
            futures::future::try_join_all(signing).await.unwrap()
        };
        let join = async || drop(group.join(&world.link, &View::default()).await.unwrap());
        // Before the first join, before a change of name, and before a leave and a return.
        let mut kept = sign_all().await;
        join().await;
        kept.extend(sign_all().await);
        group.set_name("later").await.unwrap();
        for (round, turn) in [(0, 2), (1, 4)] {
            for late in &kept {
                let refusal = outcome(&world, vec![late.clone()]).await;
                assert!(matches!(refusal, Some(Refusal::WrongTurn(it)) if it <= turn), "{round}");
            }
            kept.extend(sign_all().await);
            group.leave(world.stream).await.unwrap();
            join().await;
        }
        assert_eq!(outcome(&world, sign_all().await).await, None);
    });
}

/// Either calls off an earlier leave.
#[test]
fn a_join_that_finds_a_member_ends_no_turn_but_a_change_of_name_does() {
    for (renames, expected) in
        [(false, Some(Refusal::WrongTurn(1))), (true, Some(Refusal::WrongTurn(2)))]
    {
        run(async move {
            let world = Federation::new(Policy::Full).await;
            let (_user, session) = world.member(true).await;
            let group = session.group();
            let late = group.sign(world.stream, Content::Leave).await.unwrap();
            group.join(&world.link, &View::default()).await.unwrap();
            if renames {
                group.set_name("").await.unwrap();
            }
            assert_eq!(outcome(&world, vec![late]).await, expected);
        });
    }
}

#[test]
fn writes_that_each_take_a_turn_land_in_their_order() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let user = world.resident().await;
        let session = user.client.join(&world.link, &View::default()).await.unwrap();
        let text = || Content::Message { content_type: String::new(), body: "hi".into() };
        let name = |name: &str| Content::SetName(name.into());
        let writes = [name("a"), text(), name("b"), name("c"), text(), Content::Leave]
            .map(|content| session.group().write(world.stream, content));
        let receipts = futures::future::try_join_all(writes).await.unwrap();
        assert!(receipts.is_sorted_by_key(|receipt| receipt.position()));
    });
}

#[test]
fn a_members_home_is_changed_by_a_new_profile_and_not_by_a_join() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let user = world.resident().await;
        assert_eq!(outcome(&world, abandon_join(&world, &user).await).await, None);
        let options = Options { home: Some(world.second.clone()), ..Options::default() };
        let moved = world.device(user.key.clone(), options).client;
        moved.register("moved").await.unwrap();
        let group = moved.invited(&world.link);
        let mut session = group.join(&world.link, &View::default()).await.unwrap();
        // This might as well be a device that has missed a change of home.
        let row = world.owner.member(world.stream, moved.user()).await.unwrap().unwrap();
        assert_eq!(row.profile.home, Some(world.home.server));
        assert!(group.take_incidents().iter().any(|it| it.fault == Fault::WrongHome));
        group.set_home().await.unwrap();
        let row = world.owner.member(world.stream, moved.user()).await.unwrap().unwrap();
        assert_eq!(row.profile.home, Some(world.second.server));
        reach(&mut session, world.stream, world.post(1).await).await;
    });
}
