//! Fronts: processes with no disk that hold a server's users.

use futures::future::join_all;
use guildhall_client::{Options, Session, View};
use guildhall_protocol::{Content, Hint, Policy, TailMode};
use guildhall_server::{Config, Front, FrontConfig, FrontRefusal};
use guildhall_testhost::Uplink;

use crate::harness::*;

async fn home_with_fronts(count: usize) -> (Scene, Site, Fronts) {
    let scene = Scene::new(Policy::Full).await;
    let home = scene.site("home").await;
    let fronts = Fronts::new(&scene, &home, count).await;
    (scene, home, fronts)
}

/// Members who have all read up to the position that is returned.
async fn audience(scene: &Scene, fronts: &Fronts, count: usize) -> (Vec<Session>, u64) {
    let join = async |_| scene.join(&fronts.resident(scene).await).await;
    let mut sessions = join_all((0..count).map(join)).await;
    let last = scene.say("welcome").await;
    join_all(sessions.iter_mut().map(|it| reach(it, scene.stream, last))).await;
    (sessions, last)
}

/// Returns how often they have resumed.
async fn assert_no_gap(scene: &Scene, sessions: &mut [Session], after: u64) -> usize {
    let last = scene.say("still here").await;
    let all = join_all(sessions.iter_mut().map(|it| reach(it, scene.stream, last))).await;
    for events in &all {
        assert_eq!(positions(&delivered(events, scene.stream)), span(after + 1..=last));
    }
    all.iter().map(|events| reconnects(events)).sum()
}

#[test]
fn a_stream_crosses_once_to_a_home_with_many_fronts_and_follows_a_handoff() {
    run(async {
        let (scene, home, fronts) = home_with_fronts(6).await;
        scene.world.set_uplink(&scene.first.config.replicas, Uplink::default());
        let (mut sessions, start) = audience(&scene, &fronts, 40).await;
        assert!(!fronts.open_tails().contains(&0), "{:?}", fronts.open_tails());
        sleep(seconds(2)).await;
        for status in home.statuses() {
            assert_eq!(status.open_tails, 0);
            assert_eq!(
                Vec::from_iter(status.fronts.iter().map(|it| it.open_tails)),
                fronts.open_tails()
            );
        }
        let before = scene.world.uplink_bytes("first:0");
        scene.repeat(scene.stream, &"x".repeat(1000), 100).await;
        sleep(seconds(1)).await;
        // The messages go in once, and out once.
        let crossed = scene.world.uplink_bytes("first:0").into_iter().zip(before);
        crossed.for_each(|(now, before)| assert!((100_000..150_000).contains(&(now - before))));
        let _second = scene.hand_off("second").await;
        assert_eq!(assert_no_gap(&scene, &mut sessions, start).await, 0);
    });
}

#[test]
fn a_crowd_of_returns_is_spread_over_the_homes_replicas_and_none_is_lost_with_a_spare() {
    run(async {
        let (scene, home, fronts) = home_with_fronts(1).await;
        let light = View { tail: Some(TailMode::Messages), ..View::default() };
        let users = join_all((0..24).map(|_| fronts.resident(&scene))).await;
        let _stay = join_all(users.iter().map(|it| it.group.join(&scene.link, &light))).await;
        scene.world.set_delay(ms(20), ms(20));
        // Each replica's requests leave by its own link.
        let links = &home.config.replicas;
        links.iter().for_each(|it| scene.world.set_uplink(&[it], Uplink::default()));
        let carried = || Vec::from_iter(links.iter().map(|it| scene.world.uplink_bytes(it)[0]));
        let return_for = async |spell| {
            let (until, light) = (Instant::now() + spell, &light);
            let go_on = async |user: &User| {
                while Instant::now() < until {
                    let resumed = timeout(seconds(3), user.group.resume(light)).await;
                    drop(resumed.expect("a return is held up").unwrap());
                }
            };
            join_all(users.iter().map(go_on)).await;
        };
        return_for(ms(2500)).await;
        let before = carried();
        return_for(seconds(2)).await;
        let shares = Vec::from_iter(carried().into_iter().zip(before).map(|(now, was)| now - was));
        let (least, all) = (*shares.iter().min().unwrap(), shares.iter().sum::<u64>());
        assert!(least > all / 6, "{shares:?}");

        let spare = shares.iter().position(|it| *it == least).unwrap();
        let cut = async {
            sleep(ms(50)).await;
            home.node(spare).pause();
        };
        tokio::join!(return_for(seconds(3)), cut);
    });
}

#[test]
fn a_front_fills_in_the_screens_and_pages_that_it_has_had_and_obeys_a_purge() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let fronts = Fronts::new(&scene, &home, 1).await;
        let last = scene.repeat(scene.stream, &"x".repeat(1000), 638).await;
        let light = View { tail: Some(TailMode::Messages), ..View::default() };
        let crossed = || fronts.taps[0].received_bytes();
        let visit = async || {
            let (user, before) = (fronts.resident(&scene).await, crossed());
            let mut session = user.group.join(&scene.link, &light).await.unwrap();
            let screen = texts(&delivered(&catch_up(&mut session).await, scene.stream)).len();
            let pages = texts(&history(&user.group, scene.stream).await).len();
            (session, (screen, pages), crossed() - before)
        };
        let (_stays, seen, bytes) = visit().await;
        assert!(seen == (50, 638) && bytes > 638_000, "{seen:?} {bytes}");
        let (_, seen, bytes) = visit().await;
        assert!(seen == (50, 638) && bytes < 40_000, "{seen:?} {bytes}");
        scene.owner.purge(scene.stream, vec![100..101, last..last + 1]).await.unwrap();
        assert_eq!(visit().await.1, (49, 636));
    });
}

#[test]
fn a_group_moves_to_and_from_the_server_of_its_readers_fronts() {
    run(async {
        let (scene, home, fronts) = home_with_fronts(6).await;
        let (mut sessions, start) = audience(&scene, &fronts, 30).await;
        scene.owner.hand_off(&home.hint()).await.unwrap();
        let newcomer = fronts.resident(&scene).await;
        scene.join(&newcomer).await;
        let last = newcomer.group.send_text(scene.stream, "hello").await.unwrap().position();
        assert_eq!(positions(&history(&newcomer.group, scene.stream).await), span(0..=last));
        scene.owner.hand_off(&scene.first.hint()).await.unwrap();
        assert_eq!(assert_no_gap(&scene, &mut sessions, start).await, 0);
    });
}

#[test]
fn a_dead_fronts_readers_come_back_with_no_gap_unless_they_were_removed() {
    run(async {
        let (scene, home, fronts) = home_with_fronts(2).await;
        let removed = fronts.resident(&scene).await;
        let mut ended = scene.join(&removed).await;
        sleep(seconds(1)).await;
        let dead = fronts.open_tails().iter().position(|tails| *tails == 1).unwrap();
        let (mut sessions, start) = audience(&scene, &fronts, 20).await;
        scene.world.node(&fronts.hint.addresses[dead]).power_loss();
        scene.owner.write(scene.stream, Content::Ban { user: removed.id }).await.unwrap();
        scene.say("SECRET").await;
        assert!(assert_no_gap(&scene, &mut sessions, start).await > 0);
        while let Ok(Some(event)) = timeout(seconds(60), ended.next()).await.unwrap() {
            assert!(!texts(&delivered(&[event], scene.stream)).contains(&"SECRET".into()));
        }
        sleep(seconds(4)).await;
        assert_eq!((fronts.open_tails()[1 - dead], home.status(0).fronts.len()), (20, 1));
    });
}

#[test]
fn a_front_drains_amid_joins_and_none_fails_or_waits() {
    run(async {
        let (scene, _home, fronts) = home_with_fronts(2).await;
        let (mut sessions, start) = audience(&scene, &fronts, 10).await;
        let users = join_all((0..100).map(|_| fronts.resident(&scene))).await;
        let join = async |(index, user): (usize, &User)| {
            sleep(ms(5 * index as u64)).await;
            let (began, session) = (Instant::now(), scene.join(user).await);
            assert!(began.elapsed() < ms(100), "{:?}", began.elapsed());
            session
        };
        let drain = async {
            sleep(ms(150)).await;
            fronts.all[0].shutdown().await;
            scene.world.node(&fronts.hint.addresses[0]).kill();
        };
        let (_joined, ()) = tokio::join!(join_all(users.iter().enumerate().map(join)), drain);
        assert!(assert_no_gap(&scene, &mut sessions, start).await > 0);
    });
}

#[test]
fn the_readers_of_fronts_notice_no_replicas_loss() {
    run(async {
        let (scene, home, fronts) = home_with_fronts(3).await;
        let (mut sessions, start) = audience(&scene, &fronts, 12).await;
        for replica in home.replicas() {
            home.crash(replica);
            scene.chatter(3).await;
            sleep(seconds(5)).await;
            scene.join(&fronts.resident(&scene).await).await;
            home.start_all().await;
        }
        assert_eq!(assert_no_gap(&scene, &mut sessions, start).await, 0);
    });
}

#[test]
fn a_front_that_is_cut_off_from_its_replicas_sends_its_readers_to_another() {
    run(async {
        let (scene, home, fronts) = home_with_fronts(2).await;
        let (mut sessions, start) = audience(&scene, &fronts, 12).await;
        home.each(|node| scene.world.cut(&fronts.hint.addresses[0], node.address()));
        within(seconds(15), "it stops serving", || !fronts.all[0].status().serving).await;
        assert_no_gap(&scene, &mut sessions, start).await;
        sleep(seconds(1)).await;
        assert_eq!(fronts.open_tails(), [0, 12]);
    });
}

#[test]
fn direct_users_come_through_an_authoritys_fronts() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let addresses =
            ["second:0", "second:1", "second:2", "second-front:0"].map(String::from).into();
        let second = scene.site_with(Config { addresses, ..config("second", 3) }).await;
        let fronts = Fronts::new(&scene, &second, 1).await;
        scene.owner.hand_off(&second.hint()).await.unwrap();
        let user = scene.device(&key_of("direct"), Options::default());
        second.each(|node| scene.world.cut(user.node.address(), node.address()));
        let mut session = scene.join(&user).await;
        let said = user.group.send_text(scene.stream, "hello").await.unwrap().position();
        reach(&mut session, scene.stream, said).await;
        assert_eq!(positions(&history(&user.group, scene.stream).await), span(0..=said));
        assert!(
            fronts.open_tails() == [1] && second.statuses().iter().all(|it| it.open_tails == 0)
        );
        scene.owner.hand_off(&scene.first.hint()).await.unwrap();
        assert_no_gap(&scene, &mut [session], said).await;
    });
}

#[test]
fn a_front_with_another_key_is_refused_and_one_with_no_replica_waits() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let start = |name: &str| {
            let (server, address) = (key_of(name).public(), format!("{name}-front:0"));
            let (hint, replicas) =
                (Hint { server, ..scene.first.hint() }, scene.first.config.replicas.clone());
            let host = scene.world.node(&address).start(Some(server.0));
            Front::start(host, FrontConfig { hint, replicas, front: 0, address })
        };
        let refusal = timeout(seconds(1), start("stranger").refusal()).await.unwrap();
        assert_eq!(refusal, FrontRefusal::Key("first:0".into()));
        assert!(scene.first.status(0).fronts.is_empty());
        scene.first.crash_all();
        let early = start("first");
        assert!(timeout(seconds(30), early.refusal()).await.is_err() && !early.status().serving);
        scene.first.start_all().await;
        within(seconds(10), "it serves", || early.status().serving).await;
    });
}

#[test]
fn a_dead_homes_front_is_left_once_the_authority_is_back() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.site("home").await;
        let fronts = Fronts::new(&scene, &home, 1).await;
        let member = fronts.resident(&scene).await;
        scene.join(&member).await;
        // A front's resident begins with no way to the authority, so the first probe fails.
        home.crash_all();
        assert!(member.group.snapshot().await.is_err());
        scene.world.heal();
        let sent = member.group.send_text(scene.stream, "back").await;
        assert!(sent.is_ok(), "the write waited at a dead home's front");
    });
}
