//! An authority whose links carry less than its homes ask for keeps its logs, and goes on serving.

use std::cell::Cell;

use futures::future::join_all;
use guildhall_client::View;
use guildhall_protocol::{Policy, TailMode};

use crate::harness::*;

const HOMES: usize = 40;
/// The links carry about 100 of them, beside ten messages.
const JOINS_PER_S: u32 = 150;
const JOINS: usize = 8 * JOINS_PER_S as usize;
const LOOK_PERIOD: Duration = Duration::from_millis(100);

/// K2184.
#[test]
#[ignore = "its limits are being measured over seeds"]
fn a_rush_through_many_homes_that_fills_the_links_is_served_and_ends_with_its_load() {
    run(async {
        lift_quotas();
        let scene =
            Scene::seeded(std::env::var("SEED").map_or(1, |it| it.parse().unwrap()), Policy::Full)
                .await;
        let names = Vec::from_iter((0..HOMES).map(|number| format!("home-{number}")));
        let homes = join_all(names.iter().map(|name| scene.home(name))).await;
        let residents = homes.iter().cycle().take(JOINS + 1);
        let mut users = join_all(residents.map(|home| scene.resident(home))).await;
        let (last, world, site) = (users.pop().unwrap(), &scene.world, &scene.first);
        site.each(|node| world.set_capacity(node.address(), 700));
        world.set_handshake_price(12);

        let view = View { first_screen: 0, tail: Some(TailMode::Messages), ..View::default() };
        let join = async |(turn, user): (u32, &User)| {
            sleep(seconds(1) * turn / JOINS_PER_S).await;
            loop {
                match user.group.join(&scene.link, &view).await {
                    Ok(session) => return session,
                    Err(_) => sleep(ms(100)).await,
                }
            }
        };
        // Summed over the replicas.
        let (began, down) = (Instant::now(), Cell::new(Duration::ZERO));
        let chat = async {
            loop {
                let said = timeout(LOOK_PERIOD, scene.owner.send_text(scene.stream, "hi"));
                let _ = tokio::join!(said, sleep(LOOK_PERIOD));
                let count = site.replicas().filter(|it| !site.server(*it).is_serving()).count();
                down.set(down.get() + LOOK_PERIOD * count as u32);
            }
        };
        let rush = async {
            let _sessions =
                timeout(seconds(60), join_all((0..).zip(&users).map(join))).await.unwrap();
            let all_in = began.elapsed();
            last.group.join(&scene.link, &view).await.unwrap();
            (all_in, began.elapsed() - all_in)
        };
        let (all_in, next) =
            tokio::select! { biased; times = rush => times, never = chat => never };
        let (down, replicas) = (down.get(), site.config.replicas.iter());
        let dials: u64 = replicas.map(|it| world.usage(it).handshakes).sum();
        println!(
            "RESULT all in after {all_in:?}, the next in {next:?}; down for {down:?}; {dials} dials"
        );
        assert!(all_in < seconds(25) && next < seconds(1), "{all_in:?}, and then {next:?}");
        assert!(down < seconds(10) && dials < 300, "down for {down:?}, and {dials} dials");
    });
}
