//! A sleeping device gets one push at the first news that it asked for, and at nothing else.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use guildhall_client::Error;
use guildhall_protocol::{Content, Policy, Problem, Refusal, StreamId};
use guildhall_server::{Config, PushService, Pushed};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::harness::*;

const PHONE: &str = "https://push.example/phone";

#[derive(Default)]
struct State {
    taken: Vec<String>,
    /// Pushes that have begun and not ended, and the most at once.
    under_way: (usize, usize),
    failures_left: usize,
}

#[derive(Clone, Default)]
struct Service(Arc<Mutex<State>>);

impl PushService for Service {
    fn key(&self) -> Bytes {
        "key".into()
    }

    fn admits(&self, endpoint: &str) -> bool {
        endpoint.starts_with("https://push.example/")
    }

    fn push(&self, endpoint: &str) -> BoxFuture<'static, Pushed> {
        let (state, endpoint) = (self.0.clone(), endpoint.to_owned());
        let (now, most) = &mut self.0.lock().under_way;
        (*now, *most) = (*now + 1, (*now + 1).max(*most));
        Box::pin(async move {
            sleep(ms(500)).await;
            let state = &mut *state.lock();
            state.under_way.0 -= 1;
            if state.failures_left > 0 {
                state.failures_left -= 1;
                return Pushed::Failed;
            }
            state.taken.push(endpoint);
            Pushed::Taken
        })
    }
}

impl Service {
    fn at(site: &Site) -> Self {
        let service = Self::default();
        site.replicas().for_each(|replica| service.attach(site, replica));
        service
    }

    fn attach(&self, site: &Site, replica: usize) {
        site.server(replica).wake_by(Arc::new(self.clone()));
    }

    /// How many have come by a minute from now, since the last call.
    async fn count(&self) -> usize {
        sleep(ms(60_000)).await;
        std::mem::take(&mut self.0.lock().taken).len()
    }
}

async fn doze(user: &User, endpoint: &str, streams: &[StreamId]) -> Result<(), Error> {
    let watch = user.group.watch(streams, true).await?;
    user.group.client().wake_for(endpoint, vec![watch]).await
}

async fn sleeper(scene: &Scene, home: &Site) -> User {
    let user = scene.resident(home).await;
    scene.join(&user).await;
    user
}

#[test]
fn a_user_with_offers_is_woken_by_each_further_one_and_by_no_change_of_leader() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.site("home").await;
        let (service, user) = (Service::at(&home), sleeper(&scene, &home).await);
        // Another of their devices reads all along.
        let _session = user.group.resume(&<_>::default()).await.unwrap();
        let offer = async || scene.owner.add(scene.circle(&[]).await, user.id).await.unwrap();
        offer().await;
        let watch = user.group.watch(&[], true).await.unwrap();
        offer().await;
        user.group.client().wake_for(PHONE, vec![watch]).await.unwrap();
        assert_eq!(service.count().await, 1, "K2023: an offer is missed");

        doze(&user, PHONE, &[]).await.unwrap();
        assert_eq!(service.count().await, 0);
        home.crash(home.leader());
        assert_eq!(service.count().await, 0, "K2023: woken in vain");
        offer().await;
        assert_eq!(service.count().await, 1);
    });
}

/// K2412
#[test]
fn a_replica_that_is_down_is_not_taken_for_one_of_an_older_release() {
    for command_set in [2, Config::COMMAND_SET] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let home = scene.site_with(Config { command_set, ..config("home", 3) }).await;
            let (_service, user) = (Service::at(&home), sleeper(&scene, &home).await);
            sleep(seconds(5)).await;
            home.crash(2);
            let asked = doze(&user, PHONE, &[]).await;
            // Only a server that has just been upgraded has yet to switch them on.
            let is_put_off = command_set == 2 && matches!(asked, Err(Error::Unreachable { .. }));
            assert!(asked.is_ok() || is_put_off, "{asked:?}");
        });
    }
}

#[test]
fn only_another_members_message_in_a_chosen_stream_or_an_offer_wakes_and_only_once() {
    for is_at_authority in [false, true] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let other = scene.site("home").await;
            let home = if is_at_authority { &scene.first } else { &other };
            let (service, user) = (Service::at(home), sleeper(&scene, home).await);
            let (chosen, unchosen) = (scene.circle(&[&user]).await, scene.circle(&[&user]).await);
            let channel = scene.owner.create_channel("news", Policy::SinceJoin).await.unwrap();
            let hidden = scene.circle(&[]).await;
            for stream in [scene.stream, chosen, channel] {
                let others = [scene.stream, chosen, channel, unchosen, hidden];
                doze(&user, PHONE, &[stream]).await.unwrap();
                for other in others.into_iter().filter(|it| *it != stream) {
                    scene.owner.send_text(other, "elsewhere").await.unwrap();
                }
                user.group.send_text(stream, "their own").await.unwrap();
                scene.member().await;
                assert_eq!(service.count().await, 0);
                for due in [1, 0] {
                    scene.repeat(stream, "news", 3).await;
                    assert_eq!(service.count().await, due);
                }
            }
            // The second time the user has an offer already.
            for _ in 0..2 {
                doze(&user, PHONE, &[]).await.unwrap();
                assert_eq!(service.count().await, 0);
                scene.owner.add(scene.circle(&[]).await, user.id).await.unwrap();
                assert_eq!(service.count().await, 1);
            }
        });
    }
}

#[test]
fn a_backup_and_a_refill_carry_the_rows_that_a_later_release_has_added() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.site("home").await;
        let (service, user) = (Service::at(&home), sleeper(&scene, &home).await);
        doze(&user, PHONE, &[scene.stream]).await.unwrap();
        let mut keeper = Keeper::new(&scene.world, "keeper", &home);
        keeper.config.command_set = 1;
        keeper.back_up().await.unwrap();
        keeper.restore(&home, &[2]).await;
        home.settle().await;
        home.crash(2);
        // The lead may change twice after a crash, and a leader that falls amid a push has it repeated.
        sleep(ms(30_000)).await;
        (0..2).for_each(|replica| service.attach(&home, replica));
        scene.say("after the restore").await;
        assert_eq!(service.count().await, 1);
        let leader = home.leader();
        home.crash(leader);
        home.start(leader).await;
        service.attach(&home, leader);
        home.start(2).await;
        service.attach(&home, 2);
        assert_eq!(service.count().await, 0, "K2185: a new leader has pushed again");
        home.crash(2);
        doze(&user, PHONE, &[scene.stream]).await.unwrap();
    });
}

#[test]
fn a_sleep_outlasts_restarts_a_handoff_and_a_failing_service() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.site("home").await;
        let (service, user) = (Service::at(&home), sleeper(&scene, &home).await);
        doze(&user, PHONE, &[scene.stream]).await.unwrap();
        for replica in home.replicas() {
            home.crash(replica);
            sleep(ms(5000)).await;
            home.start(replica).await;
            service.attach(&home, replica);
            sleep(ms(5000)).await;
        }
        let _second = scene.hand_off("second").await;
        scene.owner.hand_off(&home.hint()).await.unwrap();
        let _third = scene.hand_off("third").await;
        assert_eq!(service.count().await, 0);

        home.replicas().for_each(|replica| home.crash(replica));
        scene.say("while the home was down").await;
        service.0.lock().failures_left = 5;
        for replica in home.replicas() {
            home.start(replica).await;
            service.attach(&home, replica);
        }
        assert_eq!((service.count().await, service.0.lock().failures_left), (1, 0));
    });
}

#[test]
fn a_new_leader_wakes_nobody_for_more_commits_than_a_tail_can_catch_up_on() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.site("home").await;
        let (service, user) = (Service::at(&home), sleeper(&scene, &home).await);
        let quiet = scene.owner.create_channel("quiet", Policy::Full).await.unwrap();
        doze(&user, PHONE, &[quiet]).await.unwrap();
        scene.chatter(guildhall_tail::BACKFILL_SLOTS_MAX as usize + 100).await;
        assert_eq!(service.count().await, 0);
        home.crash(home.leader());
        assert_eq!(service.count().await, 0, "woken in vain");
        scene.owner.send_text(quiet, "news").await.unwrap();
        assert_eq!(service.count().await, 1);
    });
}

#[test]
fn a_watch_carries_no_head_of_a_circle_that_it_leaves_out() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let user = sleeper(&scene, &scene.first).await;
        let circles = [scene.circle(&[&user]).await, scene.circle(&[&user]).await];
        for watched in [&[][..], &circles[1..]] {
            let heads = user.group.watch(watched, false).await.unwrap().heads.value.heads;
            assert_eq!(Vec::from_iter(heads[1..].iter().map(|it| it.stream)), watched);
        }
    });
}

#[test]
fn an_endpoint_has_one_push_at_a_time_and_a_user_has_eight_devices() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let service = Service::at(&scene.first);
        let mut users = Vec::new();
        for _ in 0..3 {
            users.push(sleeper(&scene, &scene.first).await);
            doze(&users[users.len() - 1], PHONE, &[scene.stream]).await.unwrap();
        }
        scene.say("for all three").await;
        assert_eq!((service.count().await, service.0.lock().under_way), (3, (0, 1)));

        for device in 0..9 {
            doze(&users[0], &format!("{PHONE}{device}"), &[scene.stream]).await.unwrap();
            sleep(ms(2000)).await;
        }
        users[0].group.client().wake_for(&format!("{PHONE}8"), Vec::new()).await.unwrap();
        scene.say("for seven").await;
        sleep(ms(10_000)).await;
        let mut taken = service.0.lock().taken.clone();
        taken.sort();
        assert_eq!(taken, Vec::from_iter((1..8).map(|device| format!("{PHONE}{device}"))));
    });
}

#[test]
fn whoever_is_out_learns_nothing_of_later_messages() {
    for is_at_authority in [false, true] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let other = scene.home("home").await;
            let home = if is_at_authority { &scene.first } else { &other };
            let (service, user) = (Service::at(home), sleeper(&scene, home).await);
            let fellow = sleeper(&scene, home).await;
            let (circle, client) = (scene.circle(&[&user, &fellow]).await, user.group.client());
            let _keeps_it_flowing = scene.join(&fellow).await;
            let kept = user.group.watch(&[circle], false).await.unwrap();
            scene.owner.write(circle, Content::Kick { user: user.id }).await.unwrap();
            assert_eq!(doze(&user, PHONE, &[circle]).await, Err(Refusal::NoAccess.into()));
            // With the heads from before, the device is woken to find out, whether or not anyone speaks.
            let mut waits = Vec::new();
            for messages in [0, 3] {
                client.wake_for(PHONE, vec![kept.clone()]).await.unwrap();
                let began = Instant::now();
                scene.repeat(circle, "after the kick", messages).await;
                while service.0.lock().taken.pop().is_none() {
                    assert!(began.elapsed() < ms(60_000));
                    sleep(ms(100)).await;
                }
                waits.push(began.elapsed().as_secs());
            }
            assert_eq!(waits[0], waits[1]);

            let borrowed = fellow.group.watch(&[circle], false).await.unwrap();
            assert!(client.wake_for(PHONE, vec![borrowed]).await.is_err());
            let mut forged = kept;
            forged.heads.value.heads[0].position += 1000;
            assert!(client.wake_for(PHONE, vec![forged]).await.is_err());
        });
    }
}

#[test]
fn only_an_account_and_a_listed_service_are_woken() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let user = sleeper(&scene, &home).await;
        let declined = Err(Error::Declined { server: home.key(), problem: Problem::NotAllowed });
        assert_eq!(doze(&user, PHONE, &[scene.stream]).await, declined);
        let service = Service::at(&home);
        assert_eq!(user.group.client().push_key().await.unwrap(), "key");
        assert_eq!(doze(&user, "https://other.example/", &[scene.stream]).await, declined);
        doze(&user, PHONE, &[scene.stream]).await.unwrap();
        user.group.client().unregister(&format!("{:.12}", user.id)).await.unwrap();
        scene.say("too late").await;
        assert_eq!(service.count().await, 0);
    });
}
