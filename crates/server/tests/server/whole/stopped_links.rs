//! A link that is stopped, or spent, admits nobody to anything.

use guildhall_protocol::{Content, InviteLink, Policy, Role};

use super::doors::streams_after;
use crate::harness::*;
use crate::saved::standbys::Guarded;

async fn part_of(scene: &Scene, link: &InviteLink, index: usize) -> InviteLink {
    scene.owner.link(vec![link.invites[index].clone()]).await.unwrap()
}

#[test]
fn a_moderator_who_stops_the_groups_invite_stops_the_links_hidden_circles() {
    for (uses, then) in
        [None, Some(9)].into_iter().flat_map(|it| ["", "move", "rescue"].map(|then| (it, then)))
    {
        run(async {
            let it = Guarded::new().await;
            let (scene, moderator) = (&it.scene, it.scene.member().await);
            scene.owner.set_role(scene.stream, moderator.id, Role::Moderator).await.unwrap();
            let streams = [scene.stream, scene.circle(&[]).await];
            let invite = || scene.owner.invite(&streams, HOUR, uses);
            let (paused, revoked, twin) = tokio::try_join!(invite(), invite(), invite()).unwrap();
            let [one, other] = [scene.member().await, scene.member().await];
            let pause = async |is_paused| {
                let key = paused.invites[0].1.public();
                moderator.group.pause_invite(scene.stream, key, is_paused).await.unwrap();
            };
            pause(true).await;
            moderator.group.revoke(scene.stream, revoked.invites[0].1.public()).await.unwrap();
            sleep(seconds(2)).await;
            match then {
                "move" => _ = scene.owner.move_to(&it.standby.hint()).await.unwrap(),
                "rescue" => _ = it.rescue().await,
                _ => {}
            }
            [&moderator, &one, &other]
                .iter()
                .for_each(|user| user.group.add_hint(it.standby.hint()));
            for link in [&paused, &revoked] {
                assert_eq!(streams_after(&one, link).await, 1, "{uses:?}, {then}");
                assert_eq!(streams_after(&one, &part_of(scene, link, 1).await).await, 1);
            }
            assert_eq!(streams_after(&other, &twin).await, 2);
            pause(false).await;
            assert_eq!(streams_after(&one, &paused).await, 2);
        });
    }
}

#[test]
fn a_link_to_circles_alone_stops_with_its_first() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (circles, member) =
            ([scene.circle(&[]).await, scene.circle(&[]).await], scene.member().await);
        let link = scene.owner.invite(&circles, HOUR, None).await.unwrap();
        scene.owner.revoke(circles[0], link.invites[0].1.public()).await.unwrap();
        assert_eq!(streams_after(&member, &link).await, 1);
    });
}

#[test]
fn a_member_who_is_kicked_from_the_group_does_not_return_by_a_spent_link() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (streams, member) = ([scene.stream, scene.circle(&[]).await], scene.member().await);
        let link = scene.owner.invite(&streams, HOUR, Some(1)).await.unwrap();
        assert_eq!(streams_after(&member, &link).await, 2);
        scene.owner.kick(scene.stream, member.id).await.unwrap();
        assert_eq!(streams_after(&member, &link).await, 0);
    });
}

#[test]
fn a_part_that_was_kept_back_of_a_spent_link_undoes_no_kick() {
    for is_from_group in [false, true] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let member = scene.member().await;
            let circles = [scene.circle(&[]).await, scene.circle(&[&member]).await];
            let streams = [scene.stream, circles[0], circles[1]];
            let link = scene.owner.invite(&streams, HOUR, Some(1)).await.unwrap();
            assert_eq!(streams_after(&member, &part_of(&scene, &link, 1).await).await, 3);
            let stream = if is_from_group { scene.stream } else { circles[1] };
            scene.owner.write(stream, Content::Kick { user: member.id }).await.unwrap();
            let before = streams_after(&member, &scene.link).await;
            assert_eq!(streams_after(&member, &part_of(&scene, &link, 2).await).await, before);
        });
    }
}
