//! A server's replicas are replaced while it runs, and all that depends on them follows.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures::future::join_all;
use guildhall_host::{Handler, Incoming, Response};
use guildhall_protocol::{Frame, Policy, Request};
use guildhall_server::{Config, Server};
use guildhall_testhost::Uplink;
use tokio::time::Instant;

use crate::harness::*;

#[test]
fn a_newcomer_refills_a_log_that_the_leaving_replica_leads() {
    // In about one of three, the group is in the log that replica 2 leads.
    for seed in 0..24 {
        run(async {
            let three = Config { logs: 3, ..config("first", 3) };
            let scene = Scene::configured(seed, three, Policy::Full).await;
            scene.chatter(300).await;
            scene.trim_log().await;
            let mut moved = Config { replica: 3, logs: 3, ..config("first", 4) };
            moved.replicas[2].clear();
            let (node, members) = (scene.world.node(&moved.replicas[3]), moved.listed());
            let host = node.start(Some(scene.first.key().0));
            let newcomer = Server::open(host, moved).await.unwrap();
            node.serve(newcomer.clone());

            // So the first log has let the leaver go before its own is fetched.
            let far = Uplink { delay: ms(50), ..Uplink::default() };
            scene.world.set_uplink(&scene.first.config.replicas[2..], far);
            let began = Instant::now();
            scene.first.server(0).arrange(members).await.unwrap();
            let has_all = || newcomer.status().logs.iter().all(|log| log.available);
            within(seconds(60), "it has every log", has_all).await;
            let took = began.elapsed();
            assert!(took < seconds(2), "K2321: the newcomer waits for a new leader: {took:?}");
        });
    }
}

/// Each step replaces one of the first three.
const STEPS: [[usize; 3]; 3] = [[1, 2, 3], [2, 3, 4], [3, 4, 5]];

#[test]
fn a_replica_may_have_any_number() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let mut server = Rebuilding::of(&scene.world, &scene.first);
        server.change_to(&[0, 9, 15], &[8]).await;
        let last = scene.chatter(10).await;
        sleep(seconds(1)).await;
        assert!(server.running.values().all(|it| it.is_serving()));
        assert_eq!(positions(&history(&scene.owner, scene.stream).await), span(0..=last));
    });
}

#[test]
fn all_voters_move_at_once_although_one_log_is_fetched_late() {
    for seed in 0..6 {
        run(async {
            let scene =
                Scene::configured(seed, Config { logs: 3, ..config("first", 3) }, Policy::Full)
                    .await;
            let mut server = Rebuilding::of(&scene.world, &scene.first);
            server.change_to(&[0, 1, 2], &[3]).await;
            scene.chatter(300).await;
            scene.trim_log().await;
            let far = Uplink { delay: ms(50), ..Uplink::default() };
            scene.world.set_uplink(&[4, 5, 6].map(|it| format!("first:{it}")), far);
            server.change_to(&[4, 5, 6], &[3]).await;
            within(seconds(5), "all serve", || server.running.values().all(|it| it.is_serving()))
                .await;
        });
    }
}

#[test]
fn fronts_follow_their_replicas_and_their_readers_miss_nothing() {
    for is_authority in [true, false] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let home = scene.site("home").await;
            let site = if is_authority { &scene.first } else { &home };
            let fronts = Fronts::new(&scene, site, 2).await;
            let user = fronts.resident(&scene).await;
            let mut session = scene.join(&user).await;
            let mut server = Rebuilding::of(&scene.world, site);
            (3..6).for_each(|it| scene.world.cut(user.node.address(), &format!("first:{it}")));
            for voters in STEPS {
                server.change_to(&voters, &[]).await;
                let said = user.group.send_text(scene.stream, "hello").await.unwrap().position();
                timeout(seconds(5), reach(&mut session, scene.stream, said)).await.unwrap();
            }
            sleep(seconds(5)).await;
            assert!(fronts.all.iter().map(|it| it.status()).all(|it| it.serving && it.follows > 2));
            assert!(server.running.values().all(|it| it.status().fronts.len() == 2));
            fronts.resident(&scene).await;
        });
    }
}

#[test]
fn a_front_that_has_missed_every_move_finds_the_server_by_its_reloaded_config() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let fronts = Fronts::new(&scene, &scene.first, 1).await;
        (0..6).for_each(|it| scene.world.cut("first-front:0", &format!("first:{it}")));
        let mut server = Rebuilding::of(&scene.world, &scene.first);
        for voters in STEPS {
            server.change_to(&voters, &[]).await;
        }
        scene.world.heal();
        within(seconds(30), "it is cut off", || !fronts.all[0].status().serving).await;
        fronts.all[0].reload(&server.config.replicas);
        within(seconds(30), "it serves", || fronts.all[0].status().serving).await;
    });
}

#[test]
fn a_homes_own_users_follow_it_by_a_write_or_by_an_open_tail() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (writer, reader) =
            (scene.resident(&scene.first).await, scene.resident(&scene.first).await);
        drop(scene.join(&writer).await);
        let mut session = scene.join(&reader).await;
        let mut server = Rebuilding::of(&scene.world, &scene.first);
        for voters in STEPS {
            tokio::join!(server.change_to(&voters, &[]), read_for(&mut session, seconds(3)));
            let said = writer.group.send_text(scene.stream, "hello").await.unwrap().position();
            timeout(seconds(10), reach(&mut session, scene.stream, said)).await.unwrap();
        }
    });
}

#[test]
fn a_card_has_the_present_replicas_whatever_the_config_lists() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let card = async || match scene.wire(None).call((&scene.first, 0), &Request::Card).await {
            Frame::Card(card) => card.value.hint.addresses.join(" "),
            frame => panic!("{frame:?}"),
        };
        let mut server = Rebuilding::of(&scene.world, &scene.first);
        server.list(&[3, 4, 5], &[]);
        assert_eq!(card().await, "first:0 first:1 first:2 first:3 first:4 first:5");
        server.list(&[0, 1, 2], &[]);
        assert_eq!(card().await, "first:0 first:1 first:2");
    });
}

#[test]
fn a_homes_tails_go_on_at_every_replica_and_share_one_trunk_after_each_change() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.site("home").await;
        let mut sessions = Vec::new();
        for replica in home.replicas() {
            let user = scene.resident(&home).await;
            for other in home.replicas().filter(|other| *other != replica) {
                scene.world.cut(user.node.address(), home.node(other).address());
            }
            sessions.push(scene.join(&user).await);
        }
        let mut server = Rebuilding::of(&scene.world, &home);
        let lineups: [(&[usize], &[usize]); 4] = [
            (&[0, 1, 2], &[3]),
            (&[0, 1, 2, 3, 4], &[]),
            (&[0, 1, 2, 4, 5], &[6, 7]),
            (&[0, 1, 2], &[]),
        ];
        for (voters, learners) in lineups {
            server.change_to(voters, learners).await;
            let said = scene.say("news").await;
            let reading = join_all(sessions.iter_mut().map(|it| reach(it, scene.stream, said)));
            let events = timeout(seconds(5), reading).await.unwrap();
            assert_eq!(reconnects(&events.concat()), 0);
        }
        join_all(sessions.iter_mut().map(|it| read_for(it, seconds(300)))).await;
        assert_eq!(scene.first.statuses().iter().map(|it| it.open_trunks).sum::<usize>(), 1);
    });
}

#[test]
fn a_backup_follows_the_replicas() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let mut backup = Keeper::new(&scene.world, "keeper", &scene.first).open().await.unwrap();
        let mut server = Rebuilding::of(&scene.world, &scene.first);
        for voters in STEPS {
            server.change_to(&voters, &[]).await;
            let last = scene.say("news").await;
            let summary = backup.update(seconds(20), &Arc::default()).await.unwrap();
            assert_eq!(summary.commits, last + 1);
        }
    });
}

#[test]
fn a_standby_ceases_to_call_the_replicas_that_its_source_has_removed() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let standby = scene.site("standby").await;
        scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
        let mut server = Rebuilding::of(&scene.world, &scene.first);
        for voters in STEPS {
            server.change_to(&voters, &[]).await;
            scene.say("news").await;
        }
        sleep(seconds(30)).await;
        // A start has it ask everyone whom it knows.
        standby.stop_all().await;
        let calls = Arc::new(Counter::default());
        for old in 0..3 {
            server.node(old).start(Some(scene.first.key().0));
            server.node(old).serve(calls.clone());
        }
        standby.start_all().await;
        sleep(seconds(60)).await;
        assert_eq!(calls.0.load(Ordering::Relaxed), 0);
    });
}

#[derive(Default)]
struct Counter(AtomicUsize);

impl Handler for Counter {
    fn handle(self: Arc<Self>, _: Incoming) -> Response {
        self.0.fetch_add(1, Ordering::Relaxed);
        Box::pin(futures::stream::empty())
    }
}
