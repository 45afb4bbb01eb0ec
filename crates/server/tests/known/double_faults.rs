//! Two faults at once may cost service, but nothing may go missing without a sign.

use guildhall_protocol::{Policy, Refusal, Setting};

use crate::harness::*;

const DAY_S: u32 = 24 * 3600;

#[test]
#[should_panic(expected = r#"K67: the server says that all is well, and serves ["old"]"#)]
fn an_empty_disk_beside_an_old_one_loses_no_commit_unnoticed() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, reader) = (&scene.first, scene.member().await);
        scene.say("old").await;
        site.settle().await;
        let old = site.back_up();
        site.crash(2);
        scene.say("saved").await;

        site.crash_all();
        site.node(0).disk().wipe();
        site.node(1).disk().restore(&old[1]);
        for replica in site.replicas() {
            site.start(replica).await;
        }
        sleep(seconds(60)).await;
        let is_well = site.statuses().iter().all(|it| it.serving && it.unsettled.is_empty());
        if is_well {
            let said = texts(&history(&reader.group, scene.stream).await);
            assert!(
                said == ["old", "saved"],
                "K67: the server says that all is well, and serves {said:?}"
            );
        }
    });
}

#[test]
#[should_panic(expected = "K67: of a message that is a minute old, [] is left")]
fn three_clocks_that_start_days_ahead_purge_nothing() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let site = &scene.first;
        scene.owner.set(scene.stream, Setting::RetentionS(Some(3 * DAY_S))).await.unwrap();
        scene.say("fresh").await;
        site.crash_all();
        site.replicas().for_each(|it| site.node(it).set_clock_offset((6 * DAY_S).into()));
        site.start_all().await;
        sleep(seconds(60)).await;
        let said = texts(&history(&scene.owner, scene.stream).await);
        assert!(said == ["fresh"], "K67: of a message that is a minute old, {said:?} is left");
    });
}

#[test]
#[should_panic(expected = "K67: an invite of three days has ended within a minute")]
fn two_clocks_that_start_days_ahead_end_no_invite() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, lifetime) = (&scene.first, seconds((3 * DAY_S).into()));
        let link = scene.owner.invite(&[scene.stream], lifetime, None).await.unwrap();
        site.crash_all();
        (0..2).for_each(|it| site.node(it).set_clock_offset((6 * DAY_S).into()));
        site.start_all().await;
        (0..2).for_each(|it| site.node(it).set_clock_offset(0));
        sleep(seconds(10)).await;
        let joined = scene.user().group.join(&link, &Default::default()).await.map(drop);
        let ended = Err(Refusal::InviteInvalid.into());
        assert!(joined != ended, "K67: an invite of three days has ended within a minute");
        joined.unwrap();
    });
}

#[test]
#[should_panic(expected = "K67: after a restore a leap of a year was believed")]
fn three_clocks_that_are_a_year_ahead_at_a_restore_wait_for_the_operator() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let site = &scene.first;
        sleep(seconds(3)).await;
        site.crash_all();
        (0..2).for_each(|it| site.node(it).disk().wipe());
        site.each(|node| node.set_clock_offset((365 * DAY_S).into()));
        site.start_all().await;
        sleep(seconds(10)).await;
        site.each(|node| node.set_clock_offset(0));
        sleep(seconds(60)).await;
        let lead_s = site.status(0).logs[0].time.saturating_sub(scene.wire(None).now());
        assert!(lead_s < DAY_S, "K67: after a restore a leap of a year was believed: {lead_s} s");
    });
}
