//! A disk under the logs turns slow, and still answers.

use futures::future::join_all;
use guildhall_protocol::Policy;
use guildhall_server::{Config, Status, Unfit};

use crate::harness::*;
use crate::stage::*;

fn slow_down(site: &Site, replica: usize, delay: Duration) {
    site.node(replica).set_disk_delay(delay, delay);
}

/// The longest of a write every 300 ms, for a `spell`.
async fn longest_write(scene: &Scene, user: &User, spell: Duration) -> Duration {
    let (until, mut longest) = (Instant::now() + spell, Duration::ZERO);
    while Instant::now() < until {
        let began = Instant::now();
        user.group.send_text(scene.stream, "hello").await.unwrap();
        longest = longest.max(began.elapsed());
        sleep(ms(300)).await;
    }
    longest
}

fn terms(site: &Site) -> Vec<u64> {
    let statuses = site.statuses();
    let latest = |log: usize| statuses.iter().map(|it| it.logs[log].term).max().unwrap();
    (0..statuses[0].logs.len()).map(latest).collect()
}

#[test]
fn one_slow_disk_holds_up_no_write_and_no_tail_after_a_few_seconds() {
    let cases = [(1, 0, 400), (1, 0, 3000), (1, 0, 4800), (1, 1, 1000), (3, 0, 1000), (3, 2, 3000)];
    for (logs, slow, delay_ms) in cases {
        run(async {
            let scene = scene_with(Config { logs, ..config("first", 3) }, |_| {}).await;
            let (site, home) = (&scene.first, scene.home("home").await);
            let mut users = vec![scene.resident(&home).await];
            users.extend((0..6).map(|_| scene.user()));
            let mut sessions = Vec::new();
            for user in &users {
                sessions.push(scene.join(user).await);
            }
            let write = async |spell| {
                let writers = users.iter().map(|user| longest_write(&scene, user, spell));
                join_all(writers).await.into_iter().max().unwrap()
            };
            let writing = async {
                slow_down(site, slow, ms(delay_ms));
                let first = write(seconds(8)).await;
                let before = terms(site);
                (first, write(seconds(70)).await, before)
            };
            let reading = join_all(sessions.iter_mut().map(|it| read_for(it, seconds(85))));
            let ((first, later, before), _) = tokio::join!(writing, reading);
            let case = format!("{logs} logs, replica {slow}, {delay_ms} ms: {first:?}, {later:?}");
            assert!(first < seconds(7) && later < ms(250), "{case}");
            assert_eq!(terms(site), before, "{case}");
            let Status { serving, unfit, .. } = site.status(slow);
            assert_eq!((serving, unfit), (false, Some(Unfit::DiskIsSlow)), "{case}");

            let last = scene.say("last").await;
            let reading = join_all(sessions.iter_mut().map(|it| reach(it, scene.stream, last)));
            timeout(ms(250), reading).await.expect(&case);
        });
    }
}

#[test]
fn a_slow_disk_yields_its_callers_about_as_soon_as_a_silent_replica_would() {
    for (is_leader, delay_ms) in [(true, 500), (false, 500), (false, 3000)] {
        run(async {
            let scene = scene_with(Config { logs: 1, ..config("first", 3) }, |_| {}).await;
            let (site, user) = (&scene.first, scene.member().await);
            let slow = (site.leader() + usize::from(!is_leader)) % 3;
            let write = async |turn: u64| {
                sleep(ms(50 * turn)).await;
                user.group.send_text(scene.stream, "hello").await.unwrap();
            };
            slow_down(site, slow, ms(delay_ms));
            let yields = || site.status(slow).unfit == Some(Unfit::DiskIsSlow);
            tokio::join!(join_all((0..30).map(write)), within(ms(1250), "it yields", yields));
        });
    }
}

#[test]
fn a_slow_disk_is_found_although_writes_are_rare() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        slow_down(&scene.first, scene.first.leader(), ms(900));
        scene.say("first").await;
        for _ in 0..3 {
            sleep(seconds(100)).await;
            timeout(ms(500), scene.say("later")).await.unwrap();
        }
    });
}

#[test]
fn a_replica_serves_and_leads_again_once_its_disk_is_quick_although_nobody_writes() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, slow) = (&scene.first, scene.first.leader());
        slow_down(site, slow, seconds(1));
        scene.say("slow").await;
        within(seconds(10), "it yields", || site.leader() != slow).await;
        sleep(seconds(60)).await;
        slow_down(site, slow, Duration::ZERO);
        within(seconds(5), "it serves", || site.status(slow).serving).await;
        sleep(seconds(40)).await;
        assert_eq!(site.leader(), slow);
    });
}

#[test]
fn one_slow_write_moves_nothing() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, before) = (&scene.first, terms(&scene.first));
        for _ in 0..5 {
            slow_down(site, site.leader(), ms(900));
            let heal = async {
                sleep(ms(100)).await;
                slow_down(site, site.leader(), Duration::ZERO);
            };
            tokio::join!(scene.say("slow"), heal);
            sleep(ms(10_200)).await;
        }
        assert_eq!(terms(site), before);
    });
}

#[test]
fn disks_that_are_all_slow_take_none_of_them_out() {
    for (least, most) in [(400, 400), (300, 1100), (1500, 1500)] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (site, user) = (&scene.first, scene.member().await);
            let before = terms(site);
            site.each(|node| node.set_disk_delay(ms(least), ms(most)));
            let watch = async {
                for _ in 0..1200 {
                    sleep(ms(100)).await;
                    let is_slow = |it: &Status| it.unfit == Some(Unfit::DiskIsSlow);
                    assert!(!site.statuses().iter().any(is_slow), "{least} to {most} ms");
                }
            };
            tokio::join!(longest_write(&scene, &user, seconds(60)), watch);
            assert_eq!(terms(site), before, "{least} to {most} ms");
        });
    }
}

#[test]
fn a_restart_takes_no_replica_of_an_idle_server_out_if_all_disks_are_slow() {
    run(async {
        let scene = scene_with(Config { logs: 1, ..config("first", 3) }, |_| {}).await;
        let site = &scene.first;
        site.each(|node| node.set_disk_delay(ms(300), ms(300)));
        for replica in 0..3 {
            sleep(seconds(20)).await;
            site.server(replica).shutdown().await;
            site.crash(replica);
            site.start(replica).await;
        }
        sleep(seconds(20)).await;
        for _ in 0..60 {
            sleep(seconds(1)).await;
            assert!(site.statuses().iter().all(|it| it.serving && it.unfit.is_none()));
        }
    });
}
