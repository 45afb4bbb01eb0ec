//! A tenure key that has leaked must be replaceable on any server that works.

use guildhall_protocol::Policy;

use crate::harness::*;
use crate::stage::*;

#[test]
fn a_tenure_key_is_renewed_on_a_disk_that_is_half_free() {
    run(async {
        let scene = scene_on_disks_of(16).await;
        for _ in 0..7 {
            write_mb(&scene, scene.stream, 1).await;
            // Each retraction brings a checkpoint, after which the log lets go of its copy.
            scene.owner.retract(scene.stream, scene.say("typo").await).await.unwrap();
            sleep(seconds(30)).await;
        }
        let space = scene.first.node(0).disk().mount().space("/data".as_ref()).unwrap();
        assert!(2 * space.free_bytes >= space.total_bytes, "{space:?}");
        let renewed = scene.owner.hand_off(&scene.first.hint()).await;
        assert!(renewed.is_ok(), "the renewal ended with {renewed:?}");
    });
}

/// The renewals fall between two checkpoints, or each before one of its own. One replica misses them.
#[test]
fn a_renewal_keeps_the_history_and_erases_the_old_key_and_what_is_purged_beside_it() {
    for pause_s in [0, 9, 45] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (site, circle) = (&scene.first, scene.circle(&[]).await);
            let (regret, absent) = (scene.say("REGRET").await, (site.leader() + 1) % 3);
            scene.repeat(scene.stream, "KEPT", 200).await;
            scene.repeat(circle, "DOOMED", 200).await;
            scene.owner.retract(scene.stream, scene.say("typo").await).await.unwrap();
            scene.owner.leave(circle).await.unwrap();
            sleep(seconds(295)).await;
            let old_key = scene.tenure_key(site, 0);
            site.crash(absent);
            for _ in 0..2 {
                scene.owner.hand_off(&site.hint()).await.unwrap();
                scene.chatter(70).await;
                sleep(seconds(pause_s)).await;
            }
            scene.owner.retract(scene.stream, regret).await.unwrap();
            let before = ids(&history(&scene.owner, scene.stream).await);
            sleep(seconds(60)).await;
            site.start(absent).await;
            sleep(seconds(60)).await;
            assert_eq!([site.files_with(b"REGRET"), site.files_with(b"DOOMED")], [[], []]);
            assert_eq!(site.files_with(old_key.seed()), []);

            site.crash_all();
            site.start_all().await;
            for replica in site.replicas() {
                assert_eq!(
                    ids(&history(&scene.through(site, replica), scene.stream).await),
                    before
                );
            }
            let _second = scene.hand_off("second").await;
            sleep(seconds(60)).await;
            assert!(ids(&history(&scene.owner, scene.stream).await).starts_with(&before));
            assert_eq!(site.files_with(b"KEPT"), []);
        });
    }
}
