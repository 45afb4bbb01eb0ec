//! A crowd waits its turn, at no cost to the group's capacity or to anyone who is not in it.

use std::cell::{Cell, RefCell};

use futures::future::join_all;
use guildhall_protocol::{
    Card, Content, Frame, Open, Operation, Policy, Profile, Request, Token, Verdict,
};

use crate::harness::*;

const OPENS_PER_GROUP: usize = 512;
const WAITING_PER_FLOW: usize = 1 << 14;

fn join_request(scene: &Scene, wire: &Wire, number: usize) -> Request {
    let (key, invite) = (key_of(&format!("rush-{number}")), &scene.link.invites[0].1);
    let profile = Profile { home: wire.via, ..Profile::default() };
    let content = Content::join(wire.group, scene.stream, invite, key.public(), profile);
    let joins = vec![wire.entry(&key, scene.stream, content)];
    wire.ask(&key, Operation::Open(Open { joins, ..Open::default() }))
}

/// The position of the commit that admitted the reader of a snapshot, and that of its head.
fn joined_and_head(snapshot: &Frame) -> (u64, u64) {
    let Frame::Snapshot { statement, streams } = snapshot else { panic!("{snapshot:?}") };
    let joined = streams[0].membership.0.iter().find_map(|token| match token {
        Token::Leaf(_, member) => Some(member.joined),
        _ => None,
    });
    (joined.unwrap(), statement.value.heads[0].position)
}

async fn members(scene: &Scene) -> usize {
    scene.owner.snapshot().await.unwrap().streams()[0].tip().roots().members as usize
}

/// A server that passes requests on as a home does, but keeps to no window.
fn home(scene: &Scene, name: &str) -> Wire {
    let key = key_of(name).public();
    let mut wire = scene.wire(Some(key));
    (wire.via, wire.is_server) = (Some(key), true);
    let card = Card {
        hint: config(name, 1).hint(),
        serial: 1,
        name: name.into(),
        web: None,
        extensions: <_>::default(),
    };
    wire.card = Some(key_of(name).sign(card));
    wire
}

#[test]
fn forty_times_the_limit_of_joins_all_get_in_and_only_those_past_the_queue_ask_twice() {
    run(async {
        let scene = Scene::new(Policy::SinceJoin).await;
        let (wire, at) = (&scene.wire(None), (&scene.first, 1));
        scene.first.each(|node| node.set_disk_delay(ms(100), ms(100)));
        let requests = (0..40 * OPENS_PER_GROUP).map(|number| join_request(&scene, wire, number));
        let (requests, latest_head) = (Vec::from_iter(requests), Cell::new(0));
        let is_refused = async |request: &Request| {
            let (head_before, frame) = (latest_head.get(), wire.call(at, request).await);
            if !is_busy(&frame) {
                assert_eq!(verdicts(&frame), [Verdict::Joined]);
                // This try admitted them, and not an earlier one that was refused.
                let (joined, head) = joined_and_head(&frame);
                assert!(joined > head_before);
                latest_head.set(head.max(latest_head.get()));
            }
            is_busy(&frame)
        };
        let refused = join_all(requests.iter().map(&is_refused)).await;
        let refused =
            requests.iter().zip(refused).filter_map(|(it, refused)| refused.then_some(it));
        let (refused, taken) = (Vec::from_iter(refused), OPENS_PER_GROUP + WAITING_PER_FLOW);
        // Exactly those who were told that they are in, are in.
        assert_eq!((members(&scene).await, refused.len()), (1 + taken, requests.len() - taken));
        assert_eq!(scene.first.fired("opens_per_group"), refused.len() as u64);
        assert!(!join_all(refused.into_iter().map(&is_refused)).await.contains(&true));
        assert_eq!(members(&scene).await, 1 + requests.len());
    });
}

/// A group whose slow disks keep its capacity low, and the direct joins that it has answered.
struct Rush {
    scene: Scene,
    wire: Wire,
    offered: Cell<usize>,
    answers: RefCell<Vec<Instant>>,
}

/// How long a joiner waits, and how long each measurement takes.
const SPAN: Duration = Duration::from_secs(10);

impl Rush {
    /// Also returns its capacity: the joins that a window which is always just full answers in a span.
    async fn new() -> (Self, usize) {
        let scene = Scene::new(Policy::SinceJoin).await;
        scene.first.each(|node| node.set_disk_delay(ms(500), ms(500)));
        let (wire, (offered, answers)) = (scene.wire(None), Default::default());
        let (rush, began) = (Self { scene, wire, offered, answers }, Instant::now());
        let place = async |_| {
            while began.elapsed() < SPAN {
                rush.join().await;
            }
        };
        join_all((0..OPENS_PER_GROUP).map(place)).await;
        let capacity = rush.answered_from(began);
        (rush, capacity)
    }

    fn answered_from(&self, from: Instant) -> usize {
        self.answers.borrow().iter().filter(|at| (from..from + SPAN).contains(at)).count()
    }

    async fn join(&self) {
        let number = self.offered.replace(self.offered.get() + 1);
        let request = join_request(&self.scene, &self.wire, number);
        let answer = timeout(SPAN, self.wire.call((&self.scene.first, 1), &request)).await;
        if let Ok(Frame::Snapshot { .. }) = answer {
            self.answers.borrow_mut().push(Instant::now());
        }
    }

    /// Offers `count` joins in each of `spans`.
    async fn offer(&self, count: usize, spans: usize) {
        let join = async |number: usize| {
            sleep(SPAN * number as u32 / count as u32).await;
            self.join().await;
        };
        join_all((0..count * spans).map(join)).await;
    }

    async fn write_for(&self, span: Duration) {
        let (Self { scene, wire, .. }, began) = (self, Instant::now());
        while began.elapsed() < span {
            let write = wire.submit(vec![wire.entry(&key_of("owner"), scene.stream, text("hi"))]);
            let frame = timeout(SPAN / 3, wire.call((&scene.first, 1), &write)).await.unwrap();
            assert!(matches!(verdicts(&frame), [Verdict::Committed(_)]));
        }
    }
}

fn keeps_capacity_at(times: usize) {
    run(async {
        let ((rush, capacity), began) = (Rush::new().await, Instant::now());
        tokio::join!(rush.offer(times * capacity, 2), rush.write_for(2 * SPAN));
        let (answered, all) = (rush.answered_from(began + SPAN), rush.answers.borrow().len());
        let members = members(&rush.scene).await;
        println!("{times}: {answered} of {capacity}; {all} answered, {members} members");
        assert!(answered >= capacity * 8 / 10, "{answered} of {capacity}");
        // Those who gave up while they waited cost no commit.
        assert!(members <= all + capacity, "{members} members");
    });
}

#[test]
fn direct_joins_at_three_times_capacity_keep_the_capacity() {
    keeps_capacity_at(3);
}

#[test]
fn direct_joins_at_ten_times_capacity_keep_the_capacity() {
    keeps_capacity_at(10);
}

#[test]
fn direct_joins_near_capacity_come_back_after_a_stop_of_twelve_seconds() {
    run(async {
        let (rush, capacity) = Rush::new().await;
        let stop = async {
            rush.scene.first.each(|node| node.pause());
            sleep(seconds(12)).await;
            rush.scene.first.each(|node| node.resume());
            sleep(seconds(5)).await;
            let from = Instant::now();
            rush.write_for(SPAN).await;
            rush.answered_from(from)
        };
        let ((), answered) = tokio::join!(rush.offer(capacity * 9 / 10, 3), stop);
        println!("after a stop: {answered} of {capacity}");
        assert!(answered >= capacity * 8 / 10, "{answered} of {capacity}");
    });
}

#[test]
fn strangers_and_forgers_hold_up_neither_a_joiner_nor_a_member() {
    run(async {
        let scene = Scene::new(Policy::SinceJoin).await;
        let (member, wire, at) = (scene.member().await, &scene.wire(None), (&scene.first, 1));
        scene.first.each(|node| node.set_disk_delay(seconds(2), seconds(2)));
        let crowd = (0..OPENS_PER_GROUP).map(|number| join_request(&scene, wire, number));
        let crowd = Vec::from_iter(crowd);
        let resume = |key| wire.ask(key, open(Vec::new(), None));
        let (stranger, own) = (key_of("stranger"), resume(&member.key));
        let signed = resume(&stranger);
        let forged = |user| {
            let Request::Ask(mut ask) = signed.clone() else { unreachable!() };
            ask.value.user = user;
            Request::Ask(ask)
        };
        let knock = async {
            sleep(ms(50)).await;
            let mut unread = Vec::new();
            let junk = vec![signed.clone(); 20_000];
            unread.extend(join_all(junk.iter().map(|request| wire.begin(at, request))).await);
            sleep(ms(50)).await;
            // A forger does not learn who is a member.
            assert!(is_busy(&wire.call(at, &forged(member.id)).await));
            assert!(is_busy(&wire.call(at, &signed).await));
            let joins = (1..=100).map(|late| join_request(&scene, wire, OPENS_PER_GROUP + late));
            let call = async |request| is_busy(&wire.call(at, &request).await);
            assert!(!join_all(joins.chain([own]).map(call)).await.contains(&true));
        };
        tokio::join!(join_all(crowd.iter().map(|request| wire.call(at, request))), knock);
    });
}

#[test]
fn homes_take_turns_by_their_members_and_fresh_keys_share_one() {
    run(async {
        let scene = Scene::new(Policy::SinceJoin).await;
        let (large, small, at) = (home(&scene, "large"), home(&scene, "small"), (&scene.first, 1));
        let fresh = Vec::from_iter((0..50).map(|number| home(&scene, &format!("fresh-{number}"))));
        let (direct, numbers) = (scene.wire(None), Cell::new(0));
        let join = async |wire: &Wire| {
            let request = join_request(&scene, wire, numbers.replace(numbers.get() + 1));
            joined_and_head(&wire.call(at, &request).await).0
        };
        join_all([&large; 30].into_iter().chain([&small; 10]).map(&join)).await;
        scene.first.each(|node| node.set_disk_delay(ms(200), ms(200)));
        let crowd = async |wires: Vec<&Wire>, after_ms| {
            sleep(ms(after_ms)).await;
            join_all(wires.into_iter().cycle().take(1000).map(&join)).await
        };
        let (_, large, small, fresh, direct) = tokio::join!(
            join_all([&direct; OPENS_PER_GROUP].into_iter().map(&join)),
            crowd(vec![&large], 20),
            crowd(vec![&small], 20),
            crowd(fresh.iter().collect(), 20),
            crowd(vec![&direct], 20),
        );
        // Of the next 1,400: three sevenths, and the rest as 30 to 10 to 1.
        let mut all = [&direct[..], &large, &small, &fresh].concat();
        let end = *all.select_nth_unstable(1399).1;
        let count = |joined: Vec<u64>| joined.into_iter().filter(|at| *at <= end).count();
        let counts = [direct, large, small, fresh].map(count);
        let is_near = |(count, due): (&usize, usize)| count.abs_diff(due) <= 10;
        assert!(counts.iter().zip([600, 585, 195, 20]).all(is_near), "{counts:?}");
    });
}
