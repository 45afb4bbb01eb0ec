//! A rush of joins through many homes, beside ten messages a second, at an authority with narrow links.

use std::cell::Cell;

use futures::future::join_all;
use guildhall_client::View;
use guildhall_protocol::{Policy, TailMode};

use super::*;

const SPAN_S: u32 = 8;
const LOOK_PERIOD: Duration = Duration::from_millis(100);

pub struct NarrowRush {
    pub homes: usize,
    pub joins_per_s: u32,
    /// Of each replica's link.
    pub packets_per_s: u32,
}

#[derive(Debug)]
pub struct RushOutcome {
    /// How long replicas did not serve, in all.
    pub down: Duration,
    pub dials: u64,
    /// What one more join takes, once the rush is in.
    pub next_join: Duration,
}

impl NarrowRush {
    pub async fn play(self, seed: u64) -> RushOutcome {
        lift_quotas();
        let scene = Scene::seeded(seed, Policy::Full).await;
        let names = Vec::from_iter((0..self.homes).map(|number| format!("home-{number}")));
        let homes = join_all(names.iter().map(|name| scene.home(name))).await;
        let residents = homes.iter().cycle().take((SPAN_S * self.joins_per_s) as usize + 1);
        let mut users = join_all(residents.map(|home| scene.resident(home))).await;
        let (last, world, site) = (users.pop().unwrap(), &scene.world, &scene.first);
        site.each(|node| world.set_capacity(node.address(), self.packets_per_s));
        world.set_handshake_price(12);

        let view = View { first_screen: 0, tail: Some(TailMode::Messages), ..View::default() };
        let join = async |(turn, user): (u32, &User)| {
            sleep(seconds(1) * turn / self.joins_per_s).await;
            loop {
                match user.group.join(&scene.link, &view).await {
                    Ok(session) => return session,
                    Err(_) => sleep(ms(100)).await,
                }
            }
        };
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
            let joins = join_all((0..).zip(&users).map(join));
            let _sessions = timeout(seconds(300), joins).await.expect("all get in");
            let all_in = began.elapsed();
            println!("all were in after {all_in:?}");
            last.group.join(&scene.link, &view).await.unwrap();
            began.elapsed() - all_in
        };
        let next_join = tokio::select! { biased; took = rush => took, never = chat => never };
        let dials = site.config.replicas.iter().map(|it| world.usage(it).handshakes).sum();
        let outcome = RushOutcome { down: down.get(), dials, next_join };
        println!("{outcome:?}");
        outcome
    }
}
