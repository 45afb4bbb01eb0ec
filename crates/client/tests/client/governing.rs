//! Owners, offers and names, as people come and go.

use std::time::Duration;

use guildhall_client::{Error, Group, Options, View};
use guildhall_protocol::limits::CHAIN_RECORDS_MAX;
use guildhall_protocol::{Content, Policy, Role, StreamId, Window};
use guildhall_testhost::run;
use tokio::time::sleep;

use crate::federation::*;

async fn join(world: &Federation, user: &User) -> Group {
    user.client.join(&world.link, &View::default()).await.unwrap().group().clone()
}

#[test]
fn an_offer_ends_when_its_user_is_out_of_the_group() {
    // With no pause, the return is asked for in the second of the offer.
    for (is_banned, pause_s, is_moved) in [(true, 0, false), (false, 0, false), (true, 5, true)] {
        run(async {
            let world = Federation::new(Policy::Full).await;
            let (user, owner) = (world.homeless(), &world.owner);
            let (key, all) = (user.client.user(), world.stream);
            let circle = owner.create_circle("staff", Policy::Full).await.unwrap();
            join(&world, &user).await;
            owner.add(circle, key).await.unwrap();
            if is_banned {
                owner.ban(all, key).await.unwrap();
                sleep(Duration::from_secs(pause_s)).await;
                owner.unban(all, key).await.unwrap();
            } else {
                owner.kick(all, key).await.unwrap();
            }
            let group = join(&world, &user).await;
            if is_moved {
                owner.hand_off(&world.second).await.unwrap();
            }
            assert_eq!(group.offers().await, Ok(Vec::new()));
            assert_eq!(group.accept(circle).await.err(), Some(Error::InviteInvalid));
            owner.add(circle, key).await.unwrap();
            assert_eq!(group.offers().await.unwrap().len(), 1);
            group.accept(circle).await.unwrap();
        });
    }
}

#[test]
fn an_offer_that_ended_within_its_first_second_stays_ended_after_a_handoff() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (user, owner) = (world.homeless(), &world.owner);
        let circle = owner.create_circle("staff", Policy::Full).await.unwrap();
        join(&world, &user).await;
        owner.add(circle, user.client.user()).await.unwrap();
        owner.kick(world.stream, user.client.user()).await.unwrap();
        let group = join(&world, &user).await;
        owner.hand_off(&world.second).await.unwrap();
        assert!(group.offers().await.unwrap().is_empty(), "the offer is back after a handoff");
    });
}

#[test]
fn an_offer_stays_ended_if_a_handoff_falls_between_the_removal_and_the_return() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (user, owner) = (world.homeless(), &world.owner);
        let circle = owner.create_circle("staff", Policy::Full).await.unwrap();
        join(&world, &user).await;
        let offered = owner.add(circle, user.client.user()).await.unwrap();
        owner.kick(world.stream, user.client.user()).await.unwrap();
        owner.hand_off(&world.second).await.unwrap();
        let moved = owner.send_text(world.stream, "moved").await.unwrap();
        assert_eq!(moved.header().time, offered.header().time);
        assert_eq!(join(&world, &user).await.offers().await, Ok(Vec::new()));
    });
}

#[test]
fn a_home_hears_of_a_new_owner() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (heir, _session) = world.member(true).await;
        sleep(Duration::from_secs(10)).await;
        world.owner.pass_ownership(world.stream, heir.client.user()).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        // This one can ask only the home.
        let asker = world.homeless();
        asker.net.silence(&world.first);
        let group = asker.client.group(world.owner.id(), std::slice::from_ref(&world.home));
        assert!(group.locate().await.is_err());
        assert_eq!(group.chain().unwrap().owner(), heir.client.user());
    });
}

#[test]
fn a_full_chain_is_called_full() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let mut owners = [world.owner.clone(), join(&world, &world.homeless()).await];
        for _ in 1..CHAIN_RECORDS_MAX {
            owners[0].pass_ownership(world.stream, owners[1].client().user()).await.unwrap();
            owners.reverse();
        }
        let passed = owners[0].pass_ownership(world.stream, owners[1].client().user()).await;
        for error in [passed.unwrap_err(), owners[0].hand_off(&world.second).await.unwrap_err()] {
            assert!(error.to_string().contains("which is the limit"), "{error}");
        }
    });
}

/// A circle of a second member, with the group's owner in it as a plain member.
async fn circle_of_another(world: &Federation) -> (Group, StreamId) {
    let maker = join(world, &world.homeless()).await;
    let circle = maker.create_circle("club", Policy::Full).await.unwrap();
    maker.add(circle, world.owner.client().user()).await.unwrap();
    world.owner.accept(circle).await.unwrap();
    (maker, circle)
}

async fn has_owner(group: &Group, circle: StreamId) -> bool {
    let roster = group.roster(circle).await.unwrap();
    roster.members.iter().any(|(_, member)| member.role == Role::Owner)
}

#[test]
fn a_circle_whose_owner_leaves_can_still_be_governed() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (maker, circle) = circle_of_another(&world).await;
        maker.leave(circle).await.unwrap();
        assert!(has_owner(&world.owner, circle).await);
    });
}

#[test]
fn a_circle_whose_owner_is_banned_from_the_group_can_still_be_governed() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (maker, circle) = circle_of_another(&world).await;
        world.owner.ban(world.stream, maker.client().user()).await.unwrap();
        assert!(has_owner(&world.owner, circle).await);
    });
}

#[test]
fn a_circle_passes_to_its_earliest_moderator_and_then_to_its_earliest_member() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (maker, circle) = circle_of_another(&world).await;
        let mut others = Vec::new();
        for _ in 0..3 {
            let member = join(&world, &world.homeless()).await;
            maker.add(circle, member.client().user()).await.unwrap();
            member.accept(circle).await.unwrap();
            others.push(member);
        }
        for moderator in [&others[2], &others[1]] {
            maker.set_role(circle, moderator.client().user(), Role::Moderator).await.unwrap();
        }
        maker.leave(world.stream).await.unwrap();
        // Only an owner can set a role.
        for heir in [&others[1], &others[2]] {
            heir.set_role(circle, others[0].client().user(), Role::Member).await.unwrap();
            heir.leave(circle).await.unwrap();
        }
        world.owner.kick(circle, others[0].client().user()).await.unwrap();
        // The target folds every commit, and a reader from the start follows the rights.
        world.owner.hand_off(&world.second).await.unwrap();
        world.owner.read(circle, Window::newest(100)).await.unwrap();
    });
}

#[test]
fn a_purged_name_is_not_shown_to_a_newcomer() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let troll = world.user_with(Options { name: "abuse".into(), ..Options::default() });
        join(&world, &troll).await;
        let banned = world.owner.ban(world.stream, troll.client.user()).await.unwrap().position();
        world.owner.purge(world.stream, Vec::from_iter(Some(0..banned))).await.unwrap();
        assert!(!is_shown_to_a_newcomer(&world, "abuse").await);
    });
}

#[test]
fn a_member_can_take_their_name_back_before_they_leave() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let leaver = world.user_with(Options { name: "private".into(), ..Options::default() });
        join(&world, &leaver).await;
        let group = leaver.client.invited(&world.link);
        let rename = Content::SetProfile(<_>::default());
        let renamed = group.write(world.stream, rename).await.unwrap().position();
        group.retract(world.stream, renamed - 1).await.unwrap();
        group.leave(world.stream).await.unwrap();
        assert!(!is_shown_to_a_newcomer(&world, "private").await);
    });
}

async fn is_shown_to_a_newcomer(world: &Federation, name: &str) -> bool {
    let mut session = world.homeless().client.join(&world.link, &View::default()).await.unwrap();
    let events = catch_up(&mut session).await;
    commits(&events, world.stream).filter_map(|commit| commit.entry()).any(
        |entry| matches!(&entry.content, Content::Join { profile, .. } if profile.name == name),
    )
}
