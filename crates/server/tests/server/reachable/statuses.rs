//! What a replica tells its operator must be true.

use guildhall_host::Task;
use guildhall_protocol::Policy;

use crate::harness::*;
use crate::stage::*;

/// `/health` gives what `serving` says.
#[test]
fn a_replica_whose_link_is_slower_than_the_writes_does_not_say_that_it_serves() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, behind) = (&scene.first, (scene.first.leader() + 1) % 3);
        scene.world.set_uplink(&[site.node(behind).address()], link_of(1_000_000));
        let owner = scene.through(site, site.leader());
        let (stream, body) = (scene.stream, "x".repeat(12_500));
        let _load = Task::spawn(async move {
            loop {
                let (_, ()) = tokio::join!(owner.send_text(stream, &body), sleep(ms(50)));
            }
        });
        let (applied, mut goals) =
            (|replica| site.status(replica).logs[0].applied_index, Vec::new());
        for tenth in 0..600_usize {
            goals.push(applied(site.leader()));
            let is_far_behind = applied(behind) < goals[tenth.saturating_sub(100)];
            assert!(
                !(is_far_behind && site.status(behind).serving),
                "a replica that is over 10 s behind says that it serves"
            );
            sleep(ms(100)).await;
        }
    });
}

fn unreached(site: &Site) -> Vec<(Vec<String>, bool)> {
    let all = site.statuses().into_iter().flat_map(|status| status.unreached);
    all.map(|it| (it.addresses, it.is_home)).collect()
}

#[test]
fn a_server_that_is_out_of_reach_is_named_for_as_long_as_it_is() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let session = scene.join(&scene.resident(&home).await).await;
        part(&scene, &scene.first, &home);
        within(seconds(10), "it is named", || !unreached(&home).is_empty()).await;
        assert_eq!(unreached(&home), [(scene.first.hint().addresses, false)]);
        scene.world.heal();
        within(seconds(15), "it is back", || unreached(&home).is_empty()).await;

        drop(session);
        let target = scene.site("second").await;
        part(&scene, &target, &home);
        scene.owner.hand_off(&target.hint()).await.unwrap();
        within(seconds(30), "it is named", || !unreached(&target).is_empty()).await;
        assert_eq!(unreached(&target), [(home.hint().addresses, true)]);
        scene.world.heal();
        within(seconds(30), "it is back", || unreached(&target).is_empty()).await;
    });
}
