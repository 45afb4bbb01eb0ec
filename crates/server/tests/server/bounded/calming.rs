//! Open tails are a load that never ends, so a short trouble must not turn them into dials and snapshots.

use std::cell::Cell;

use futures::future::join_all;
use guildhall_client::{Event, Options, Session};
use guildhall_protocol::Policy;

use crate::harness::*;

const READERS: u64 = 80;

/// Readers behind the fronts of one home, who can also reach the authority.
struct House {
    scene: Scene,
    home: Site,
    fronts: Fronts,
    sessions: Vec<Session>,
}

/// What the readers did in some time.
#[derive(Debug)]
struct Seen {
    dials: u64,
    snapshots: u64,
    /// At its end.
    direct: usize,
    behind: usize,
}

impl House {
    async fn new(fronts: usize) -> Self {
        lift_quotas();
        let scene = Scene::new(Policy::Full).await;
        let home = scene.site("home").await;
        let fronts = Fronts::new(&scene, &home, fronts).await;
        let join = async |_| {
            let options = Options { home: Some(fronts.hint.clone()), ..Options::default() };
            let user = scene.device(&scene.user().key, options);
            user.group.client().register(&format!("{:.12}", user.id)).await.unwrap();
            scene.join(&user).await
        };
        let sessions = join_all((0..READERS).map(join)).await;
        let mut house = Self { scene, home, fronts, sessions };
        house.addresses().for_each(|it| house.scene.world.set_capacity(it, u32::MAX));
        house.watch(seconds(5), 1).await;
        house
    }

    fn addresses(&self) -> impl Iterator<Item = &String> {
        let replicas = self.scene.first.config.replicas.iter().chain(&self.home.config.replicas);
        replicas.chain(&self.fronts.hint.addresses)
    }

    /// Reads for a `spell`, beside a message of so many `words` twice a second.
    async fn watch(&mut self, spell: Duration, words: usize) -> Seen {
        let dials = |it: &Self| it.addresses().map(|at| it.scene.world.usage(at).handshakes).sum();
        let (before, Self { scene, sessions, .. }): (u64, _) = (dials(self), &mut *self);
        let (saved, snapshots) = (Cell::new([0; 2]), Cell::new(0));
        let chat = async {
            loop {
                if let Ok(it) = scene.owner.send_text(scene.stream, &"word ".repeat(words)).await {
                    saved.set([saved.get()[1], it.position()]);
                }
                sleep(ms(500)).await;
            }
        };
        let read = async |session: &mut Session| {
            loop {
                match session.next().await {
                    Ok(Some(Event::Snapshot(_))) => snapshots.set(snapshots.get() + 1),
                    Ok(_) => {}
                    Err(_) => sleep(ms(100)).await,
                }
            }
        };
        let all = async { tokio::join!(chat, join_all(sessions.iter_mut().map(read))) };
        assert!(timeout(spell, all).await.is_err());
        let is_behind =
            |it: &&Session| it.cursor(scene.stream).is_none_or(|at| at.messages <= saved.get()[0]);
        let direct = sessions.iter().filter(|it| it.is_connected() && !it.is_via_home()).count();
        let behind = sessions.iter().filter(is_behind).count();
        let seen = Seen { dials: dials(self) - before, snapshots: snapshots.get(), direct, behind };
        println!("{seen:?}");
        seen
    }
}

/// K2550, K2551.
#[test]
fn a_link_that_stutters_for_half_a_minute_costs_no_dial_and_no_snapshot() {
    for stall in [ms(100), ms(500)] {
        run(async {
            let mut house = House::new(1).await;
            let (world, front) =
                (house.scene.world.clone(), house.fronts.hint.addresses[0].clone());
            let stutter = async {
                for _ in 0..30 {
                    tokio::join!(world.stall(&front, stall), sleep(ms(1000)));
                }
            };
            let ((), during) = tokio::join!(stutter, house.watch(seconds(30), 1500));
            let after = house.watch(seconds(2), 1500).await;
            assert_eq!((during.snapshots, during.direct, after.behind), (0, 0, 0), "{stall:?}");
            // The servers make a few of their own.
            assert!(during.dials + after.dials < READERS / 8, "{stall:?}");
        });
    }
}

/// Pauses the processes that `choose` names for 15 s. Then each reader may cost so many dials and snapshots in all.
fn assert_calm_after_a_freeze(fronts: usize, most: [u64; 2], choose: fn(&House) -> Vec<String>) {
    run(async {
        let mut house = House::new(fronts).await;
        let frozen = Vec::from_iter(choose(&house).iter().map(|it| house.scene.world.node(it)));
        frozen.iter().for_each(|it| it.pause());
        let during = house.watch(seconds(15), 1).await;
        frozen.iter().for_each(|it| it.resume());
        let (soon, later) = (house.watch(seconds(15), 1).await, house.watch(seconds(45), 1).await);
        assert!(during.dials + soon.dials <= most[0] * READERS, "{during:?}, {soon:?}");
        assert!(during.snapshots + soon.snapshots <= most[1] * READERS, "{during:?}, {soon:?}");
        assert_eq!((soon.direct, soon.behind), (0, 0));
        assert_eq!((later.dials, later.snapshots, later.behind), (0, 0, 0));
    });
}

#[test]
fn all_is_calm_soon_after_one_of_two_fronts_has_frozen() {
    assert_calm_after_a_freeze(2, [1, 1], |it| it.fronts.hint.addresses[..1].to_vec());
}

/// K526.
#[test]
fn all_is_calm_soon_after_the_only_front_has_frozen() {
    assert_calm_after_a_freeze(1, [6, 2], |it| it.fronts.hint.addresses.clone());
}

#[test]
fn all_is_calm_soon_after_a_homes_replicas_have_frozen() {
    assert_calm_after_a_freeze(2, [6, 2], |it| it.home.config.replicas.clone());
}

#[test]
fn all_is_calm_soon_after_the_authority_has_frozen() {
    assert_calm_after_a_freeze(2, [2, 0], |it| it.scene.first.config.replicas.clone());
}

#[test]
fn all_is_calm_soon_after_the_authoritys_leader_has_frozen() {
    let leader = |it: &House| vec![it.scene.first.config.replicas[it.scene.first.leader()].clone()];
    assert_calm_after_a_freeze(2, [1, 0], leader);
}
