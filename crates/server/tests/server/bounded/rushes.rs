//! A rush through a home gets what the authority can do, and holds up nobody else.

use std::cell::{Cell, RefCell};

use futures::future::join_all;
use guildhall_client::{Error, View};
use guildhall_protocol::{Content, Frame, Open, Operation, Policy, Profile, Request, SecretKey};

use crate::harness::*;

const BARE: View = View { first_screen: 0, streams: None, tail: None };

/// A group whose commits are slow, and a home with a crowd of users who have not joined.
struct Rush {
    scene: Scene,
    home: Site,
    wire: Wire,
    crowd: RefCell<Vec<SecretKey>>,
    /// When each join was answered, how long that took, and whether it got in.
    answers: RefCell<Vec<(Instant, Duration, bool)>>,
}

impl Rush {
    /// The home can reach so many `replicas`.
    async fn new(users: usize, sync: Duration, replicas: usize) -> Self {
        lift_quotas();
        let scene = Scene::new(Policy::SinceJoin).await;
        let (home, mut wire, mut crowd) = (scene.home("home").await, scene.wire(None), Vec::new());
        wire.via = Some(home.key());
        for replica in replicas..3 {
            scene.world.cut(home.node(0).address(), scene.first.node(replica).address());
        }
        while crowd.len() < users {
            let residents = join_all((0..500).map(|_| scene.resident(&home))).await;
            crowd.extend(residents.into_iter().map(|it| it.key));
        }
        scene.join(&scene.resident(&home).await).await;
        scene.first.each(|node| node.set_disk_delay(sync, sync));
        Self { scene, home, wire, crowd: crowd.into(), answers: RefCell::default() }
    }

    /// Offers joins at that rate. Each is tried once.
    async fn offer(&self, per_s: u32, span: Duration) {
        let (Self { scene, wire, .. }, invite) = (self, &self.scene.link.invites[0].1);
        let join = async |number: u32| {
            sleep(seconds(1) * number / per_s).await;
            let (key, began) = (self.crowd.borrow_mut().pop().unwrap(), Instant::now());
            let profile = Profile { home: wire.via, ..Profile::default() };
            let content = Content::join(wire.group, scene.stream, invite, key.public(), profile);
            let joins = vec![wire.entry(&key, scene.stream, content)];
            let mut request = wire.ask(&key, Operation::Open(Open { joins, ..Open::default() }));
            if let Request::ViaHome { time_left_ms, .. } = &mut request {
                *time_left_ms = 20_000;
            }
            let answer = self.answer(&request).await;
            let is_in = matches!(answer, Frame::Snapshot { .. });
            assert!(
                is_in || is_busy(&answer),
                "{answer:?} for {number} after {:?}",
                began.elapsed()
            );
            self.answers.borrow_mut().push((Instant::now(), began.elapsed(), is_in));
        };
        join_all((0..per_s * span.as_secs() as u32).map(join)).await;
    }

    /// A home sends the chain ahead of its answer.
    async fn answer(&self, request: &Request) -> Frame {
        let reply = self.wire.begin((&self.home, 0), request).await;
        let mut frames = guildhall_host::Frames::new(reply, 1 << 20);
        loop {
            match guildhall_protocol::decode_message(&frames.next().await.unwrap().unwrap()) {
                Ok(Frame::Chain(_) | Frame::Status(_)) => {}
                answer => return answer.unwrap(),
            }
        }
    }

    /// Joins that got in, for each second of `span`.
    fn served_per_s(&self, span: std::ops::Range<Instant>) -> usize {
        let answers = self.answers.borrow();
        let served = answers.iter().filter(|(at, _, is_in)| *is_in && span.contains(at));
        served.count() / (span.end - span.start).as_secs() as usize
    }

    fn longest(&self, is_in: bool) -> Option<Duration> {
        self.answers.borrow().iter().filter(|it| it.2 == is_in).map(|it| it.1).max()
    }
}

#[test]
fn a_slow_authority_that_has_room_gets_all_of_a_homes_joins_beside_its_writes() {
    run(async {
        let rush = Rush::new(4500, ms(230), 3).await;
        let (writer, began) = (rush.scene.resident(&rush.home).await, Instant::now());
        rush.scene.join(&writer).await;
        let write = async |number: u32| {
            sleep(seconds(1) * number / 1300).await;
            let entry = rush.wire.entry(&writer.key, rush.scene.stream, text("hi"));
            rush.answer(&rush.wire.submit(vec![entry])).await
        };
        tokio::join!(rush.offer(850, seconds(5)), join_all((0..6500).map(write)));
        // Answers come in a few batches, so a count in a fixed span goes by their phase.
        let mean_wait = |second: u64| {
            let answers = rush.answers.borrow();
            let own = answers.iter().filter(|it| (it.0 - it.1 - began).as_secs() == second);
            own.clone().map(|it| it.1).sum::<Duration>() / own.count() as u32
        };
        let (early, late, longest) = (mean_wait(1), mean_wait(4), rush.longest(true));
        println!("waits of {early:?} and then {late:?}, the longest {longest:?}");
        assert_eq!(rush.longest(false), None, "a join was refused");
        // At 750 a second they would grow by this much.
        assert!(late < early + ms(400) && longest < Some(seconds(2)));
    });
}

/// One replica then takes about 500 joins a second.
const SLOW: Duration = Duration::from_millis(400);

#[test]
fn past_capacity_a_home_serves_in_order_or_refuses_at_once_and_nobody_goes_direct() {
    run(async {
        let rush = Rush::new(22_000, SLOW, 1).await;
        let users = join_all((0..20).map(|_| rush.scene.resident(&rush.home))).await;
        let (began, refused) = (Instant::now(), Cell::new(0));
        let join = async |(turn, user): (u32, &User)| {
            sleep(seconds(5) + ms(200) * turn).await;
            while let Err(error) = user.group.join(&rush.scene.link, &BARE).await {
                assert!(matches!(error, Error::Busy { .. }), "{error}");
                refused.set(refused.get() + 1);
            }
        };
        let dials = || -> u64 {
            let replicas = rush.scene.first.config.replicas.iter();
            replicas.map(|it| rush.scene.world.usage(it).handshakes).sum()
        };
        let before = dials();
        tokio::join!(rush.offer(1500, seconds(14)), join_all((0..).zip(&users).map(join)));
        let served = rush.served_per_s(began + seconds(6)..began + seconds(18));
        let (waits, dials) = ([true, false].map(|it| rush.longest(it)), dials() - before);
        println!("{served} a second; waits {waits:?}; {dials} dials; {refused:?} refused");
        assert!(served >= 450, "{served} a second");
        assert!(waits[0] < Some(seconds(15)) && waits[1].is_some_and(|it| it < ms(100)));
        assert!(dials < 10, "{dials} dials");
    });
}

#[test]
fn a_rush_in_one_group_holds_up_no_join_in_another_behind_the_same_home() {
    run(async {
        let rush = Rush::new(6000, SLOW, 1).await;
        let (client, hint) = (rush.scene.owner.client(), rush.scene.first.hint());
        let village = client.found(&hint, "Village", Policy::Full).await.unwrap();
        let link = village.invite(&[village.id().stream()], HOUR, None).await.unwrap();
        let users = join_all((0..20).map(|_| rush.scene.resident(&rush.home))).await;
        let join = async |(turn, user): (u32, &User)| {
            sleep(ms(400) * turn).await;
            let began = Instant::now();
            user.group.client().join(&link, &BARE).await.unwrap();
            began.elapsed()
        };
        let longest = async |users| join_all((0..).zip(users).map(join)).await.into_iter().max();
        let calm = longest(&users[..10]).await.unwrap();
        let ((), rushed) = tokio::join!(rush.offer(1500, seconds(4)), longest(&users[10..]));
        println!("{rushed:?} in the rush, and {calm:?} in calm");
        assert!(rushed.unwrap() < calm * 2, "{rushed:?} for {calm:?}");
    });
}
