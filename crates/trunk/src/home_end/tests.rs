use std::cell::Cell;

use super::*;
use crate::Class;

const PATH: Duration = Duration::from_millis(80);
const WRITE: Class = Class::Write(PublicKey([1; 32]));
const JOIN: Class = Class::Join(PublicKey([1; 32]));

/// Links of 80 ms. Bytes move on the first for as long as `is_moving`.
#[derive(Default)]
struct Paths {
    is_moving: bool,
    progress: Cell<u64>,
}

impl Links for Paths {
    fn progress(&self, peer: usize) -> u64 {
        self.progress.set(self.progress.get() + u64::from(self.is_moving && peer == 0));
        if peer == 0 { self.progress.get() } else { 0 }
    }

    fn round_trip(&self, _: usize) -> Option<Duration> {
        Some(PATH)
    }
}

struct Rig {
    end: HomeEnd,
    now: Instant,
    paths: Paths,
    requests: u64,
}

impl Rig {
    fn new(siblings: usize) -> Self {
        let now = Instant::now();
        let end = HomeEnd::new(PublicKey([7; 32]), (siblings, 3), [0; 16], now);
        let mut rig = Self { end, now, paths: Paths::default(), requests: 0 };
        assert_eq!(rig.poll(), ["open 0"]);
        rig
    }

    /// A trunk at the first peer, with a timeout of 180 ms.
    fn established(siblings: usize) -> Self {
        let mut rig = Self::new(siblings);
        rig.end.peers.iter_mut().for_each(|peer| (0..100).for_each(|_| peer.rtt.sample(PATH)));
        assert!(rig.tell(Event::Confirmed(0)).is_empty());
        rig
    }

    fn poll(&mut self) -> Vec<String> {
        let actions = std::iter::from_fn(|| self.end.poll(self.now, &self.paths));
        let words = actions.filter_map(|action| match action {
            Action::Send { id, peer, opening: Some(_), .. } => Some(format!("ride {id} to {peer}")),
            Action::Send { id, peer, .. } => Some(format!("send {id} to {peer}")),
            Action::Fail(id, _) => Some(format!("fail {id}")),
            Action::Ping(peer) => Some(format!("ping {peer}")),
            Action::Open { peer, .. } => Some(format!("open {peer}")),
            Action::Abandon(peer) => Some(format!("abandon {peer}")),
            Action::Disconnect(peer) => Some(format!("disconnect {peer}")),
            Action::Change(Up::Change { changes, .. }) => Some(format!("change {}", changes.len())),
            _ => None,
        });
        words.collect()
    }

    fn tell(&mut self, event: Event) -> Vec<String> {
        self.end.handle(event, self.now, &self.paths);
        self.poll()
    }

    fn request(&mut self, class: Class) -> Vec<String> {
        self.requests += 1;
        self.tell(Event::Request(self.requests - 1, class))
    }

    fn refuse(&mut self, id: RequestId, send: u32) -> Vec<String> {
        self.tell(Event::RequestFailed { id, send, is_refused: true })
    }

    fn pong(&mut self, peer: usize) -> Vec<String> {
        self.now += PATH;
        self.tell(Event::Confirmed(peer))
    }

    /// Lets time pass with no answer of any kind. Returns each action after its time.
    fn wait(&mut self, ms: u64) -> Vec<String> {
        let (began, end) = (self.now, self.now + Duration::from_millis(ms));
        let mut actions = Vec::new();
        while self.end.due() <= end {
            self.now = self.now.max(self.end.due());
            let at = (self.now - began).as_millis();
            actions.extend(self.poll().iter().map(|action| format!("{at} {action}")));
        }
        self.now = end;
        actions
    }

    fn loads(&self) -> Vec<usize> {
        self.end.peers.iter().map(|peer| peer.requests.len()).collect()
    }

    fn nonce(&self) -> Nonce {
        let Some(Status::Check(check)) = self.end.outage() else { panic!("no check") };
        check.nonce
    }
}

#[test]
fn an_outage_under_any_load_costs_one_call_at_a_time_at_each_replica() {
    let mut rig = Rig::established(0);
    (0..10_000).for_each(|_| drop(rig.request(Class::Control)));
    assert_eq!(rig.wait(9000), ["180 ping 0", "360 open 1", "540 open 2"]);
    assert!(rig.end.outage().is_some());
    let mut calls = 0;
    for _ in 0..36_000 {
        calls += rig.wait(100).iter().filter(|it| !it.contains("abandon")).count();
        assert!(rig.end.peers.iter().any(|peer| peer.probe.is_some()));
    }
    assert!(calls <= 3 * 360, "{calls}");
}

#[test]
fn a_link_whose_bytes_move_is_never_given_up_and_nothing_is_sent_again() {
    let mut rig = Rig::established(0);
    rig.request(JOIN);
    rig.paths.is_moving = true;
    assert_eq!(rig.wait(600_000), ["180 ping 0"]);
    assert_eq!((rig.end.outage(), rig.request(WRITE)), (None, vec!["send 1 to 0".into()]));
    rig.paths.is_moving = false;
    assert!(rig.wait(180)[0].ends_with("open 1"));
}

#[test]
fn a_link_that_stalls_and_moves_again_keeps_its_trunk_and_its_requests() {
    let mut rig = Rig::established(0);
    rig.request(JOIN);
    assert_eq!(rig.wait(400), ["180 ping 0", "360 open 1"]);
    rig.paths.is_moving = true;
    assert!(rig.tell(Event::Confirmed(1)).is_empty());
    assert_eq!(rig.end.trunk().unwrap().1, 0);
}

#[test]
fn a_frozen_replica_loses_a_busy_trunk_and_gets_it_back_without_any_request_being_sent_again() {
    let mut rig = Rig::established(0);
    rig.tell(Event::Commits);
    assert_eq!(rig.wait(900), ["680 ping 0", "860 open 1"]);
    assert!(rig.request(WRITE).is_empty());
    assert_eq!(rig.tell(Event::Confirmed(1)), ["send 0 to 1"]);
    rig.tell(Event::Confirmed(0));
    rig.end.peers[1].ping_at = None;
    assert_eq!(rig.wait(5000), ["5000 open 0"]);
    assert!(rig.tell(Event::Confirmed(0)).is_empty());
    assert_eq!((rig.end.trunk().unwrap().1, rig.loads()), (0, vec![0, 1, 0]));
}

#[test]
fn only_a_probe_ends_an_outage_and_its_end_moves_the_trunk_once() {
    let mut rig = Rig::established(0);
    rig.request(WRITE);
    rig.wait(5000);
    rig.request(WRITE);
    rig.paths.is_moving = true;
    assert!(rig.tell(Event::Commits).is_empty() && rig.tell(Event::Answered(0)).is_empty());
    assert_eq!(rig.tell(Event::Confirmed(2)), ["send 1 to 2"]);
    assert!(rig.tell(Event::Confirmed(1)).is_empty());
    assert_eq!((rig.end.trunk().unwrap().1, rig.end.outage()), (2, None));
}

#[test]
fn pings_thin_out_as_a_trunk_stays_idle() {
    let mut rig = Rig::established(0);
    assert!(rig.wait(5000).is_empty());
    rig.tell(Event::Commits);
    for silence in [680, 1180, 2180, 4180, 5180, 5180] {
        assert_eq!(rig.wait(silence), [format!("{silence} ping 0")]);
        rig.pong(0);
    }
}

#[test]
fn refused_connections_are_tried_again_ever_more_slowly() {
    let mut rig = Rig::established(0);
    let (mut actions, mut opens) = (rig.tell(Event::Closed), 0);
    for _ in 0..60_000 {
        actions.extend(rig.wait(1));
        while let Some(action) = actions.pop() {
            let peer = action[action.len() - 1..].parse().unwrap();
            actions.extend(rig.tell(Event::ProbeFailed { peer, refusal: None }));
            opens += 1;
        }
    }
    assert!((40..120).contains(&opens), "{opens} tries in a minute");
}

#[test]
fn a_quiet_home_keeps_to_one_replica_and_a_busy_one_spreads_its_writes_before_its_joins() {
    for (class, quiet, loads) in [(WRITE, 4, [23, 19, 18]), (JOIN, 16, [31, 15, 14])] {
        let mut rig = Rig::established(0);
        (0..quiet).for_each(|id| assert_eq!(rig.request(class), [format!("send {id} to 0")]));
        assert_eq!(rig.request(class)[1..], ["ping 1", "ping 2"]);
        assert_eq!(rig.request(class), [format!("send {} to 0", quiet + 1)]);
        (1..3).for_each(|peer| drop(rig.tell(Event::Confirmed(peer))));
        (quiet + 2..60).for_each(|_| drop(rig.request(class)));
        assert_eq!(rig.loads(), loads);
    }
}

#[test]
#[should_panic(expected = "K2557: all go to the trunk's replica")]
fn a_home_with_little_credit_at_an_overloaded_authority_uses_every_replica() {
    let mut rig = Rig::established(0);
    rig.tell(Event::Overloaded);
    (0..3).for_each(|_| drop(rig.request(JOIN)));
    (1..3).for_each(|peer| drop(rig.tell(Event::Confirmed(peer))));
    (3..8).for_each(|_| drop(rig.request(JOIN)));
    assert!(!rig.loads().contains(&0), "K2557: all go to the trunk's replica");
}

#[test]
fn a_spare_replica_that_freezes_gives_its_requests_back_and_gets_no_more() {
    let mut rig = Rig::established(0);
    (0..5).for_each(|_| drop(rig.request(WRITE)));
    rig.tell(Event::Confirmed(1));
    assert_eq!(rig.request(WRITE), ["send 5 to 1"]);
    rig.paths.is_moving = true;
    assert_eq!(rig.wait(1000), ["180 ping 0", "180 ping 1", "360 send 5 to 0"]);
    assert_eq!(rig.request(WRITE), ["send 6 to 0"]);
}

#[test]
fn a_request_that_a_working_replica_refuses_goes_to_each_other_once() {
    let mut rig = Rig::established(0);
    rig.request(WRITE);
    assert_eq!(rig.refuse(0, 1), ["ping 0"]);
    assert_eq!(rig.pong(0), ["send 0 to 1"]);
    assert!(rig.refuse(0, 1).is_empty(), "a late report of the first send");
    assert_eq!(rig.refuse(0, 2), ["send 0 to 2"]);
    assert_eq!(rig.refuse(0, 3), ["fail 0"]);
}

#[test]
fn sends_to_replicas_that_were_paused_do_not_count_once_the_outage_is_over() {
    let mut rig = Rig::established(0);
    rig.request(WRITE);
    rig.tell(Event::RequestFailed { id: 0, send: 1, is_refused: false });
    assert_eq!(rig.pong(0), ["send 0 to 0"]);
    rig.wait(5000);
    assert!(rig.end.outage().is_some());
    assert_eq!(rig.tell(Event::Confirmed(2)), ["send 0 to 2"]);
    assert_eq!(rig.refuse(0, 3), ["ping 2"]);
    (0..2).for_each(|peer| drop(rig.tell(Event::Confirmed(peer))));
    assert_eq!(rig.tell(Event::Confirmed(2)), ["send 0 to 0"]);
}

#[test]
fn a_request_that_one_replica_has_refused_is_held_while_the_others_are_silent() {
    let mut rig = Rig::established(0);
    rig.request(WRITE);
    rig.tell(Event::ProbeFailed { peer: 2, refusal: None });
    assert_eq!(rig.refuse(0, 1), ["ping 0"]);
    assert_eq!(rig.pong(0), ["send 0 to 1"]);
    assert_eq!(rig.wait(400), ["180 ping 1", "360 ping 0"]);
    assert_eq!(rig.pong(0), ["send 0 to 0"]);
}

#[test]
fn the_hop_to_a_sibling_neither_spreads_nor_tries_again() {
    let mut rig = Rig::established(1);
    (0..50).for_each(|id| assert_eq!(rig.request(WRITE), [format!("send {id} to 0")]));
    assert_eq!(rig.refuse(0, 1), ["ping 0"]);
    assert_eq!(rig.pong(0), ["fail 0"]);
}

#[test]
fn requests_go_unheld_with_the_first_opening_and_with_no_later_one() {
    let mut rig = Rig::new(0);
    assert_eq!(rig.request(JOIN), ["send 0 to 0"]);
    rig.tell(Event::Confirmed(0));
    assert_eq!(rig.tell(Event::Moved { siblings: 0, replicas: 3 }), ["open 0", "ride 0 to 0"]);
    assert!(rig.tell(Event::Confirmed(0)).is_empty());
}

#[test]
fn requests_ride_with_one_opening_after_a_replica_has_gone_and_then_wait() {
    for mut rig in [Rig::new(0), Rig::established(0)] {
        rig.request(WRITE);
        let mut actions = rig.tell(Event::ProbeFailed { peer: 0, refusal: None });
        actions.extend(rig.tell(Event::RequestFailed { id: 0, send: 1, is_refused: false }));
        rig.now += Duration::from_millis(20);
        actions.extend(rig.poll());
        assert_eq!(actions, ["open 1", "ride 0 to 1"]);
        assert_eq!(rig.request(WRITE), ["ride 1 to 1"]);
        rig.tell(Event::ProbeFailed { peer: 1, refusal: None });
        assert_eq!((rig.wait(20).len(), rig.loads()), (1, vec![0, 0, 0]));
        assert_eq!(rig.tell(Event::Confirmed(2)), ["send 0 to 2", "send 1 to 2"]);
    }
}

#[test]
fn a_home_is_cut_off_only_if_no_byte_comes_for_as_long_again_after_a_user_has_reached_one() {
    for (is_back, outage_ms, patience_ms) in
        [(false, 800, 1000), (false, 5000, 5000), (true, 800, 1000)]
    {
        let mut rig = Rig::established(0);
        rig.request(WRITE);
        rig.wait(outage_ms);
        assert!(rig.tell(Event::Reached([0; 16])).is_empty());
        let nonce = rig.nonce();
        assert_eq!(rig.tell(Event::Reached(nonce)), ["disconnect 1", "disconnect 2", "open 1"]);
        assert_eq!(rig.wait(patience_ms - 1), ["180 open 2"]);
        assert_eq!(rig.end.outage(), Some(Status::UpstreamDown));
        rig.paths.is_moving = is_back;
        rig.wait(1);
        rig.paths.is_moving = false;
        if is_back {
            rig.wait(5000);
            assert_ne!(rig.nonce(), nonce, "the signature is spent");
        } else {
            assert_eq!(rig.end.outage(), Some(Status::CutOff));
        }
    }
}

#[test]
fn changes_go_one_call_at_a_time_and_lapse_with_their_trunk() {
    let mut rig = Rig::established(0);
    let change = || Event::Change(GroupId::ZERO, 0, Change::AddReader(PublicKey::ZERO));
    assert_eq!(rig.tell(change()), ["change 1"]);
    (0..3).for_each(|_| assert!(rig.tell(change()).is_empty()));
    assert!(rig.tell(Event::Changed).is_empty());
    assert_eq!(rig.wait(25), ["25 change 3"]);
    // What waits for a tenure that is closed need not go.
    [change(), Event::Change(GroupId::ZERO, 0, Change::Close), Event::Changed]
        .into_iter()
        .for_each(|it| drop(rig.tell(it)));
    assert!(rig.wait(25)[0].ends_with("change 1"));
    rig.tell(change());
    rig.tell(Event::Closed);
    rig.wait(20);
    assert!(rig.tell(Event::Confirmed(1)).is_empty() && rig.wait(1000).is_empty());
}

#[test]
fn what_was_decided_for_the_old_addresses_is_not_done_at_the_new() {
    let mut rig = Rig::new(0);
    for peer in [0, 1] {
        rig.tell(Event::ProbeFailed { peer, refusal: None });
        assert!(rig.wait(100)[0].ends_with(&format!("open {}", peer + 1)));
    }
    assert!(rig.request(WRITE).is_empty());
    // The acceptance brings a newer card, which the owner takes before it polls.
    rig.end.handle(Event::Confirmed(2), rig.now, &rig.paths);
    assert_eq!(rig.tell(Event::Moved { siblings: 0, replicas: 1 }), ["open 0", "ride 0 to 0"]);
    assert!(rig.pong(0).is_empty());
    // It still has all of its three sends.
    for send in [1, 2] {
        let mut actions = rig.tell(Event::RequestFailed { id: 0, send, is_refused: false });
        actions.extend(rig.pong(0));
        assert_eq!(actions, ["ping 0", "send 0 to 0"]);
    }
}

/// Links that have had no connection yet.
struct Unconnected;

impl Links for Unconnected {
    fn progress(&self, _: usize) -> u64 {
        0
    }

    fn round_trip(&self, _: usize) -> Option<Duration> {
        None
    }
}

#[test]
fn replicas_that_were_first_called_in_an_outage_do_not_hide_the_next() {
    let mut rig = Rig::established(0);
    rig.end.peers[1..].iter_mut().for_each(|peer| peer.rtt = <_>::default());
    rig.request(WRITE);
    for _ in 0..80 {
        rig.now += Duration::from_millis(100);
        while rig.end.poll(rig.now, &Unconnected).is_some() {}
    }
    (0..3).for_each(|peer| rig.end.handle(Event::Confirmed(peer), rig.now, &rig.paths));
    rig.poll();
    assert_eq!(rig.end.outage(), None);
    rig.request(WRITE);
    rig.wait(1500);
    assert!(rig.end.outage().is_some());
}

/// How long a home takes to say that it is cut off, a minute after its first calls have waited out an
/// `outage`. A user answers its check at once.
fn time_to_cut_off(outage: Duration) -> Duration {
    let (links, mut now) = (Paths::default(), Instant::now());
    let (mut end, healed) = (HomeEnd::new(PublicKey([7; 32]), (0, 3), [0; 16], now), now + outage);
    while now < healed {
        while end.poll(now, &Unconnected).is_some() {}
        now += PATH;
    }
    (0..3).for_each(|peer| end.handle(Event::Confirmed(peer), now, &links));
    let cut = now + Duration::from_secs(60);
    for id in 0..1500 {
        end.handle(Event::Request(id, WRITE), now, &links);
        let actions = Vec::from_iter(std::iter::from_fn(|| end.poll(now, &links)));
        now += PATH;
        for action in actions.into_iter().filter(|_| now < cut) {
            let answer = match action {
                Action::Open { peer, .. } | Action::Ping(peer) => Event::Confirmed(peer),
                Action::Send { id, .. } => Event::Answered(id),
                _ => continue,
            };
            end.handle(answer, now, &links);
        }
        assert!(now >= cut || end.outage().is_none());
        match end.outage() {
            Some(Status::Check(check)) => end.handle(Event::Reached(check.nonce), now, &links),
            Some(Status::CutOff) => return now - cut,
            _ => {}
        }
    }
    panic!("the home never says that it is cut off");
}

#[test]
fn connections_that_waited_out_an_outage_do_not_hide_the_next_from_a_new_trunk() {
    for outage_ms in [80, 500, 1080, 3080, 7080] {
        let took = time_to_cut_off(Duration::from_millis(outage_ms));
        assert!(took < Duration::from_secs(2), "{took:?} after an outage of {outage_ms} ms");
    }
}

#[test]
fn a_busy_home_has_spares_ready_for_its_first_requests_to_a_successor() {
    let mut old = Rig::established(0);
    (0..15).for_each(|_| drop(old.request(JOIN)));
    assert!(!old.end.is_busy(old.now));
    old.request(WRITE);
    assert!(old.end.is_busy(old.now) && !old.end.is_busy(old.now + Duration::from_secs(1)));

    let mut rig = Rig::new(0);
    assert!(rig.tell(Event::SparesWanted).is_empty());
    assert_eq!(rig.pong(0), ["ping 1", "ping 2"]);
    [1, 2].into_iter().for_each(|peer| assert!(rig.pong(peer).is_empty()));
    (0..46).for_each(|_| drop(rig.request(JOIN)));
    assert_eq!(rig.loads(), [26, 10, 10]);
}

#[test]
fn a_change_that_waits_through_an_outage_is_no_measure_of_the_path() {
    let mut rig = Rig::established(0);
    let before = rig.end.timeout(0);
    rig.tell(Event::Change(GroupId::ZERO, 0, Change::AddReader(PublicKey([1; 32]))));
    rig.wait(5000);
    assert!(rig.end.outage().is_some());
    rig.tell(Event::Changed);
    assert_eq!(rig.end.timeout(0), before, "K2025");
}

/// K2184: every request that waited cost several pings, and a late one moved the trunk.
#[test]
fn an_overloaded_authority_is_not_pinged_for_each_late_answer_but_its_silence_is_still_found() {
    let mut rig = Rig::established(0);
    rig.tell(Event::Overloaded);
    rig.request(JOIN);
    assert_eq!(rig.wait(4500), ["2000 ping 0", "4000 open 1"]);

    let mut rig = Rig::established(0);
    rig.tell(Event::Overloaded);
    rig.now += IDLE_SILENCE;
    rig.poll();
    rig.request(JOIN);
    assert_eq!(rig.wait(400), ["180 ping 0", "360 open 1"]);
}
