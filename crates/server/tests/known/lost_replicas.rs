//! One replica that is out of reach must cost users no more than the time to go around it.

use guildhall_client::View;
use guildhall_protocol::Policy;
use guildhall_server::Config;

use crate::harness::*;
use crate::stage::*;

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

#[test]
#[should_panic(expected = "K48: a commit took over a second to reach the tail")]
fn a_home_takes_its_trunk_from_a_replica_that_cannot_serve_the_group() {
    run(async {
        let scene = scene_with(Config { logs: 3, ..config("first", 3) }, |_| {}).await;
        let (site, log) = (&scene.first, scene.first.config.log_of(scene.owner.id()));
        sleep(seconds(30)).await;
        let leader = site.status(0).logs[log].leader.unwrap();
        // Which replica a home prefers follows from its key.
        let mut names = 0..20;
        let (_home, user, preferred) = loop {
            let home = scene.home(&format!("home-{}", names.next().unwrap())).await;
            let user = scene.resident(&home).await;
            read_for(&mut scene.join(&user).await, seconds(20)).await;
            let preferred = site.replicas().find(|&it| site.status(it).open_trunks == 1).unwrap();
            // The trunk closes, and the next has no head to show which that replica lacks.
            sleep(seconds(120)).await;
            if preferred != leader {
                break (home, user, preferred);
            }
        };
        let owner = scene.through(site, leader);
        owner.send_text(scene.stream, "before").await.unwrap();
        scene.world.cut(site.node(preferred).address(), site.node(leader).address());
        owner.send_text(scene.stream, "a replica that lacks this is not elected").await.unwrap();
        sleep(seconds(5)).await;
        let logs = site.status(preferred).logs;
        assert!(!logs[log].available && logs.iter().any(|it| it.available));
        let mut session = user.group.resume(&View::default()).await.unwrap();
        read_for(&mut session, seconds(10)).await;
        assert!(session.is_via_home());
        for _ in 0..10 {
            let (last, began) =
                (owner.send_text(scene.stream, "news").await.unwrap().position(), Instant::now());
            reach(&mut session, scene.stream, last).await;
            let lag = began.elapsed();
            assert!(
                lag < seconds(1),
                "K48: a commit took over a second to reach the tail: {lag:?}"
            );
            read_for(&mut session, seconds(1)).await;
        }
    });
}
