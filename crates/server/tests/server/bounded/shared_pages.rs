//! A block crosses to a home about once, however many of its users want it at the same time.

use futures::future::join_all;
use futures::{FutureExt, StreamExt, stream};
use guildhall_client::{Error, View};
use guildhall_protocol::{Operation, Policy, Refusal, Window};
use guildhall_testhost::Uplink;

use crate::harness::*;

fn is_read(called: &Called) -> bool {
    matches!(called.operation(), Some(Operation::Read(_)))
}

/// Members of a home 80 ms from the authority, none of whom is online.
async fn absent(
    scene: &Scene,
    home: &Site,
    count: usize,
    mut between: impl AsyncFnMut(),
) -> Vec<User> {
    let mut users = Vec::new();
    for _ in 0..count {
        let user = scene.resident(home).await;
        let view = View { tail: None, ..View::default() };
        catch_up(&mut user.group.join(&scene.link, &view).await.unwrap()).await;
        users.push(user);
        between().await;
    }
    let far = Uplink { delay: ms(40), bits_per_s: Some(100_000_000), ..Uplink::default() };
    scene.world.set_uplink(&scene.first.config.replicas, far);
    users
}

/// Holds back by `lag` the answers to the next `count` reads.
fn delay_reads(scene: &Scene, count: usize, lag: Duration) {
    let left = parking_lot::Mutex::new(0..count);
    scene.first.alter(move |called, response| {
        let is_late = is_read(&called) && left.lock().next().is_some();
        match is_late {
            true => stream::once(sleep(lag).map(|()| response)).flatten().boxed(),
            false => response,
        }
    });
}

#[test]
fn a_gap_crosses_about_once_for_thirty_members_who_come_back_together() {
    // The longer messages make each page stop short of what was asked for.
    for (bytes, count) in [(60, 6000), (1000, 3000)] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let home = scene.site("home").await;
            let users = absent(&scene, &home, 30, async || _ = scene.chatter(10).await).await;
            let last = scene.repeat(scene.stream, &"x".repeat(bytes), count).await;
            let (meter, began) = (scene.first.meter(), Instant::now());
            let come_back = async |user: &User| {
                let mut session = user.group.resume(&View::default()).await.unwrap();
                let commits = delivered(&catch_up(&mut session).await, scene.stream);
                assert_eq!(positions(&commits), span(commits[0].position()..=last));
                assert!(commits.len() > count && user.group.take_incidents().is_empty());
                assert!(session.is_via_home());
            };
            join_all(users.iter().map(come_back)).await;
            let (sent, gap) = (meter.bytes_since(began, is_read), count * (bytes + 130));
            let reads = meter.calls(is_read).len();
            println!("{sent} bytes for a gap of {gap}, in {reads} reads and {:?}", began.elapsed());
            assert!(sent < gap * 3 / 2, "{sent} bytes for a gap of {gap}");
        });
    }
}

#[test]
fn a_second_try_whose_page_stops_short_does_not_leave_a_crowd_to_fetch_one_page_each() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let users = absent(&scene, &home, 12, async || ()).await;
        scene.repeat(scene.stream, &"x".repeat(1000), 2100).await;
        let (meter, began) = (scene.first.meter(), Instant::now());
        // The first two pages end before the others begin, and the first brings most of the second.
        let starts = [(0, 64), (10, 128)].into_iter().chain(std::iter::repeat((20, 1280)));
        let read = async |(user, (late_ms, start)): (&User, (u64, u64))| {
            sleep(ms(late_ms)).await;
            let window = Window::From { start, count: (2048 - start) as _ };
            user.group.read(scene.stream, window).await.unwrap();
        };
        join_all(users.iter().zip(starts).map(read)).await;
        let sent = meter.bytes_since(began, is_read);
        assert!(sent < 2048 * 1130, "{sent} bytes");
    });
}

#[test]
fn a_block_that_the_authority_no_longer_reads_for_a_home_still_obeys_a_purge() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let user = absent(&scene, &home, 1, async || ()).await.remove(0);
        scene.chatter(200).await;
        let position = scene.say("PURGED").await;
        scene.chatter(400).await;
        let is_shown = async || {
            let windows =
                [Window::From { start: 10, count: 500 }, Window::Before { end: 512, count: 500 }];
            let mut shown = Vec::new();
            for window in windows.repeat(3) {
                let page = user.group.read(scene.stream, window).await.unwrap().page;
                assert!(page.len() == 500 && user.group.take_incidents().is_empty());
                shown.push(texts(&page).contains(&"PURGED".into()));
            }
            shown
        };
        let meter = scene.first.meter();
        assert_eq!(is_shown().await, [true; 6]);
        assert_eq!(meter.times_sent(home.key(), "PURGED"), 1);
        assert_eq!(meter.calls(is_read).len(), 6);
        let ranges = vec![1..2, position..position + 1];
        scene
            .owner
            .write(scene.stream, guildhall_protocol::Content::Purge { ranges })
            .await
            .unwrap();
        // A purge's author reads what it took.
        let before = meter.calls(is_read).len();
        assert_eq!(is_shown().await, [false; 6]);
        // The store has the purge by now.
        sleep(seconds(35)).await;
        assert_eq!(is_shown().await, [false; 6]);
        assert_eq!(meter.calls(is_read).len(), before + 12);
    });
}

#[test]
fn a_crowd_of_direct_readers_takes_no_place_from_the_homes() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        scene.world.set_delay(ms(20), ms(20));
        let read = async |number: usize| {
            // Every other one goes through one of ten homes.
            let home = (number % 2 == 1).then(|| key_of(&format!("home-{}", number % 20)).public());
            let mut wire = scene.wire(home);
            (wire.via, wire.is_server) = (home, home.is_some());
            let (user, page) = (key_of(&format!("reader-{number}")), whole(scene.stream));
            wire.call((&scene.first, 0), &wire.ask(&user, Operation::Read(page))).await
        };
        let answers = join_all((0..3000).map(read)).await;
        let refused =
            |first| answers.iter().skip(first).step_by(2).filter(|it| is_busy(it)).count();
        assert_eq!([refused(0), refused(1)], [1500 - 1024, 0]);
    });
}

#[test]
fn a_read_is_answered_though_the_one_that_it_counted_on_is_given_up() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let users = absent(&scene, &home, 2, async || ()).await;
        scene.chatter(600).await;
        delay_reads(&scene, 1, seconds(60));
        let window = Window::From { start: 0, count: 512 };
        let first = tokio::time::timeout(ms(500), users[0].group.read(scene.stream, window));
        let second = sleep(ms(100)).then(|()| users[1].group.read(scene.stream, window));
        let began = Instant::now();
        let (first, second) = tokio::join!(first, second);
        assert!(first.is_err() && users[1].group.take_incidents().is_empty());
        assert_eq!(positions(&second.unwrap().page), span(0..=511));
        assert!(began.elapsed() < seconds(1), "{:?}", began.elapsed());
    });
}

#[test]
fn an_outsider_does_not_wait_for_an_insiders_read_of_a_circle() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let users = absent(&scene, &home, 2, async || ()).await;
        let circle = scene.circle(&[&users[0]]).await;
        scene.repeat(circle, "hidden", 600).await;
        let window = Window::From { start: 0, count: 512 };
        let refusal_takes = async || {
            let (began, read) = (Instant::now(), users[1].group.read(circle, window).await);
            assert!(matches!(read, Err(Error::Refused(Refusal::NoAccess))));
            began.elapsed()
        };
        refusal_takes().await;
        let alone = refusal_takes().await;
        delay_reads(&scene, 1, ms(900));
        let beside = sleep(ms(100)).then(|()| refusal_takes());
        let (read, beside) = tokio::join!(users[0].group.read(circle, window), beside);
        assert!(read.is_ok() && beside < alone + ms(10), "{beside:?}, {alone:?}");
    });
}
