//! A replica that has lost some of its links must cost users no more than its death would.

use guildhall_client::View;
use guildhall_protocol::Policy;
use guildhall_server::Config;
use guildhall_testhost::World;

use crate::harness::*;

#[test]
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
                    began.elapsed() < seconds(10),
                    "for 10 s every write failed, the last as {error:?}"
                );
            }
            for _ in 0..100 {
                sleep(seconds(1)).await;
                let write = timeout(seconds(1), user.group.send_text(scene.stream, "again"));
                assert!(matches!(write.await, Ok(Ok(_))));
            }
            scene.world.heal();
            sleep(seconds(120)).await;
        }
    });
}

#[test]
fn users_join_and_follow_through_a_home_one_of_whose_replicas_reaches_only_them() {
    for (seed, lost) in (1..7).flat_map(|seed| (0..3).map(move |lost| (seed, lost))) {
        run(async {
            let world = World::new(seed);
            world.set_delay(ms(1), ms(2));
            let first = Site::new(&world, config("first", 3), false).await;
            let scene = Scene::on(world, first, Policy::Full).await;
            let home = scene.site("home").await;
            let cut_off =
                |address: &str| scene.first.each(|it| scene.world.cut(it.address(), address));
            cut_off(home.node(lost).address());
            let mut sessions = Vec::new();
            for _ in 0..6 {
                let user = scene.resident(&home).await;
                cut_off(user.node.address());
                sessions.push(scene.join(&user).await);
            }
            scene.world.heal();
            sleep(seconds(30)).await;
            scene.first.each(|it| scene.world.cut(it.address(), home.node(lost).address()));
            let last = scene.say("news").await;
            let all = sessions.iter_mut().map(|it| reach(it, scene.stream, last));
            timeout(seconds(15), futures::future::join_all(all)).await.unwrap();
            assert!(sessions.iter().all(|session| session.is_via_home()));
        });
    }
}

#[test]
fn a_home_takes_its_trunk_from_a_replica_that_cannot_serve_the_group() {
    run(async {
        let world = World::new(1);
        world.set_delay(ms(1), ms(2));
        let first = Site::new(&world, Config { logs: 3, ..config("first", 3) }, false).await;
        let scene = Scene::on(world, first, Policy::Full).await;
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
            assert!(lag < seconds(1), "a commit took over a second to reach the tail: {lag:?}");
            read_for(&mut session, seconds(1)).await;
        }
    });
}
