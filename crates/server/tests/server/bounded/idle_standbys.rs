//! Groups in which nothing happens cost their standby nothing, and their lag shows no circle.

use guildhall_protocol::Policy;

use crate::harness::*;
use crate::saved::standbys::Guarded;
use crate::stage::*;

/// The lag at each half second of 20, after `gap` in which the two servers are parted.
async fn lags(has_circle: bool, gap: Duration) -> Vec<u64> {
    let it = Guarded::new().await;
    let (scene, member) = (&it.scene, &it.member.group);
    let circle = member.create_circle("hidden", Policy::Full).await.unwrap();
    sleep(seconds(20)).await;
    let write = async {
        loop {
            member.send_text(circle, "unseen").await.unwrap();
            sleep(ms(330)).await;
        }
    };
    let look = async {
        if !gap.is_zero() {
            part(scene, &scene.first, &it.standby);
            sleep(gap).await;
            scene.world.heal();
            while it.lag_s().await > Some(10) {
                sleep(ms(100)).await;
            }
        }
        let mut lags = Vec::new();
        for _ in 0..40 {
            lags.push(it.lag_s().await.unwrap());
            sleep(ms(500)).await;
        }
        lags
    };
    tokio::select! {
        biased;
        lags = look => lags,
        never = write, if has_circle => never,
    }
}

#[test]
fn the_lag_keeps_to_one_range_whether_or_not_a_hidden_circle_is_busy() {
    for gap in [Duration::ZERO, seconds(30)] {
        for has_circle in [false, true] {
            let lags = run(lags(has_circle, gap));
            assert!(lags.iter().all(|it| (4..=9).contains(it)), "{has_circle}, {gap:?}: {lags:?}");
        }
    }
}

#[test]
fn idle_groups_cost_a_standby_no_commits_of_their_own_not_even_after_a_restart() {
    lift_quotas();
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (standby, mut groups) = (scene.site("standby").await, Vec::new());
        for count in 0..40 {
            let name = format!("club {count}");
            let group = scene.owner.client().found(&scene.first.hint(), &name, Policy::Full).await;
            groups.push(group.unwrap());
            groups[count].set_standby(Some(&standby.hint())).await.unwrap();
        }
        sleep(seconds(30)).await;
        let entries = || standby.status(0).logs.iter().map(|it| it.last_index).sum::<u64>();
        let before = entries();
        scene.first.crash_all();
        scene.first.start_all().await;
        sleep(seconds(60)).await;
        // With a cut for each group every 10 s there would be 240.
        assert!(entries() - before < 100, "{}", entries() - before);
        for group in &groups {
            assert!(group.standby().await.unwrap().unwrap().lag.unwrap() <= seconds(10));
        }
    });
}

#[test]
fn a_standby_that_goes_back_unnoticed_gets_an_idle_groups_last_commit_again() {
    for wait_ms in [300, 1300, 2300, 3300, 20_000] {
        run(async {
            let Guarded { scene, standby, .. } = &Guarded::new().await;
            sleep(seconds(20)).await;
            let images = standby.back_up();
            scene.say("the last word").await;
            sleep(ms(wait_ms)).await;
            standby.restore_as_liar(&images).await;
            sleep(seconds(30)).await;
            assert!(!standby.files_with(b"the last word").is_empty(), "after {wait_ms} ms");
        });
    }
}
