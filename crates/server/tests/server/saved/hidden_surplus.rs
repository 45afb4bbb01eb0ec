//! What only one copy has in a circle that the owner is not in is neither lost nor shown to her.

use guildhall_protocol::{Policy, StreamId};
use guildhall_server::Reopening;

use super::standbys::Guarded;
use crate::harness::*;
use crate::stage::*;

async fn hidden_circle(member: &User, first_text: &str) -> StreamId {
    let circle = member.group.create_circle("hidden", Policy::Full).await.unwrap();
    member.group.send_text(circle, first_text).await.unwrap();
    circle
}

#[test]
fn a_reopening_takes_from_the_standby_what_hidden_circles_have_lost() {
    lift_quotas();
    run(async {
        let Guarded { scene, standby, member, .. } = &Guarded::new().await;
        let old = hidden_circle(member, "before").await;
        let regretted = member.group.send_text(old, "REGRETTED").await.unwrap().position();
        let keeper = Keeper::new(&scene.world, "kept", &scene.first);
        keeper.back_up().await.unwrap();
        let new = hidden_circle(member, "first").await;
        for count in 0..200 {
            member.group.send_text([old, new][count % 2], &"x".repeat(50_000)).await.unwrap();
            sleep(ms(100)).await;
        }
        member.group.retract(old, regretted).await.unwrap();
        member.group.send_text(old, "last").await.unwrap();
        sleep(seconds(5)).await;
        keeper.restore(&scene.first, &[0]).await;
        scene.owner.reopen(None).await.unwrap();

        let [old, new] =
            [texts(&history(&member.group, old).await), texts(&history(&member.group, new).await)];
        assert_eq!((old.len(), old.last().unwrap().as_str()), (102, "last"));
        assert_eq!((new.len(), new[0].as_str()), (101, "first"));
        sleep(seconds(90)).await;
        assert!(standby.files_with(b"before").is_empty() && standby.status(0).is_well());
        assert!(scene.first.files_with(b"REGRETTED").is_empty());
        scene.first.crash_all();
        scene.first.start_all().await;
        let _third = scene.hand_off("third").await;
        scene.audit().await;
    });
}

#[test]
fn a_reopening_takes_from_the_standby_the_texts_that_a_hidden_circle_has_lost() {
    run(async {
        let Guarded { scene, member, .. } = &Guarded::new().await;
        let (site, circle) = (&scene.first, hidden_circle(member, "DAMAGED").await);
        for _ in 0..150 {
            member.group.send_text(circle, "filler").await.unwrap();
        }
        sleep(seconds(2)).await;
        let keeper = Keeper::new(&scene.world, "keeper", site);
        keeper.back_up().await.unwrap();
        keeper.rot(b"DAMAGED");
        site.crash_all();
        site.each(|node| node.disk().wipe());
        keeper.lay_out((site, 0), true).await.unwrap();
        site.start_all().await;
        scene.owner.reopen(None).await.unwrap();
        sleep(seconds(30)).await;
        assert_eq!(texts(&history(&member.group, circle).await)[0], "DAMAGED");
        assert!(site.statuses().iter().all(|it| it.damaged_values == 0));
    });
}

#[test]
fn only_its_operator_can_have_the_group_go_back_to_a_copy_that_is_kept_for_a_hidden_circle() {
    run(async {
        let Guarded { scene, standby, member, .. } = &Guarded::new().await;
        let site = &scene.first;
        part(scene, site, standby);
        let circle = hidden_circle(member, "ONLY HERE").await;
        scene.owner.rescue(None).await.unwrap();
        scene.world.heal();
        sleep(seconds(90)).await;
        assert_eq!(site.status(0).superseded_groups, [scene.owner.id()]);
        site.crash_all();
        site.start_all().await;
        standby.crash_all();
        assert!(scene.owner.reopen(Some(&site.hint())).await.is_err());
        sleep(seconds(1)).await;
        let outcomes = site.server(0).reopen_group(scene.owner.id(), true).await.unwrap();
        assert!(matches!(outcomes[..], [(_, Reopening::Reopened { .. })]), "{outcomes:?}");
        assert_eq!(texts(&history(&member.group, circle).await), ["ONLY HERE"]);
    });
}

#[test]
fn a_fetch_that_is_cut_short_goes_on_or_leaves_a_state_that_the_group_has_had() {
    lift_quotas();
    for (has_cut, is_standby_lost) in [(false, false), (true, false), (false, true), (true, true)] {
        run(async {
            let Guarded { scene, standby, member, .. } = &Guarded::new().await;
            let (site, member_of) = (&scene.first, &member.group);
            let circles = [hidden_circle(member, "a").await, hidden_circle(member, "b").await];
            let keeper = Keeper::new(&scene.world, "kept", site);
            keeper.back_up().await.unwrap();
            let regretted = member_of.send_text(circles[0], "REGRETTED").await.unwrap().position();
            for circle in circles.repeat(30) {
                member_of.send_text(circle, &"x".repeat(50_000)).await.unwrap();
                sleep(ms(100)).await;
            }
            member_of.retract(circles[0], regretted).await.unwrap();
            sleep(seconds(5)).await;
            keeper.restore(site, &[0]).await;
            sleep(seconds(10)).await;
            scene.world.set_uplink(&standby.config.replicas, link_of(8_000_000));
            let commits = || site.status(0).unsettled[0].commits;
            let before = commits();
            let midway = async {
                within(seconds(8), "a cut", || !has_cut || commits() > before).await;
                sleep(ms(700)).await;
            };
            tokio::select! {
                biased;
                ended = scene.owner.reopen(None) => panic!("{ended:?}"),
                () = midway => {}
            }
            site.crash_all();
            site.start_all().await;
            site.crash(2);
            site.node(2).disk().wipe();
            site.start_all().await;
            if is_standby_lost {
                standby.crash_all();
                scene.owner.reopen_risking_fork(Some(&site.hint())).await.unwrap();
            } else {
                scene.owner.reopen(None).await.unwrap();
            }

            let mut counts = Vec::new();
            for circle in circles {
                counts.push(texts(&history(member_of, circle).await).len() - 1);
            }
            assert!(counts[0] == counts[1] || counts[0] == counts[1] + 1, "{counts:?}");
            let has_any = has_cut || !is_standby_lost;
            assert_eq!((counts[1] > 0, counts[1] == 30), (has_any, !is_standby_lost), "{counts:?}");
            let _third = scene.hand_off("third").await;
            scene.audit().await;
        });
    }
}
