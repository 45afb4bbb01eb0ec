//! One replica that is out of reach must cost users no more than the time to go around it.

use guildhall_protocol::Policy;

use crate::harness::*;

#[test]
#[should_panic(expected = "K48: for a minute every write failed, the last as Unreachable")]
fn a_home_serves_its_users_while_one_of_its_replicas_has_no_uplink() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.site("home").await;
        let user = scene.resident(&home).await;
        // As in a browser, if the authority has no web address.
        scene.first.each(|node| scene.world.cut(node.address(), user.node.address()));
        scene.join(&user).await;
        for replica in home.replicas() {
            let lost = home.node(replica);
            scene.first.each(|node| scene.world.cut(node.address(), user.node.address()));
            scene.first.each(|node| scene.world.cut(node.address(), lost.address()));
            scene.world.cut(user.node.address(), lost.address());
            let began = Instant::now();
            while let Err(error) = user.group.send_text(scene.stream, "hello").await {
                assert!(
                    began.elapsed() < seconds(60),
                    "K48: for a minute every write failed, the last as {error:?}"
                );
            }
            scene.world.heal();
            sleep(seconds(120)).await;
        }
    });
}

/// Release 0.1.0 noticed within 10 s.
#[test]
#[should_panic(expected = "K56: the tail stayed at a frozen replica for 20 s")]
fn an_idle_tail_soon_leaves_a_replica_that_freezes() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, user) = (&scene.first, scene.user());
        let mut session = scene.join(&user).await;
        read_for(&mut session, seconds(5)).await;
        let followed = site.replicas().find(|&it| site.status(it).open_tails == 1).unwrap();
        site.node(followed).pause();
        let last = scene.say("news").await;
        let has_come = timeout(seconds(20), reach(&mut session, scene.stream, last)).await.is_ok();
        assert!(has_come, "K56: the tail stayed at a frozen replica for 20 s");
    });
}
