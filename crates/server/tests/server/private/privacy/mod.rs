//! Non-interference: two runs that differ only in hidden circles send outsiders the same bytes.

mod probes;
mod twin;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use futures::StreamExt;
use guildhall_host::{Handler, Incoming, Response, Route};
use guildhall_protocol::{Frame, Policy, Request, Status, StreamId, decode, decode_message};
use guildhall_server::Server;
use guildhall_trunk::{Down, Thin};
use proptest::collection::vec;
use proptest::prelude::*;

use self::twin::{Act, Hidden, INSIDERS, LODGER, Transcript, Visible, transcript};
use crate::harness::*;

fn honest(server: Arc<Server>) -> Arc<dyn Handler> {
    server
}

/// What was asked, for the first response that differs.
fn first_difference(one: &Transcript, other: &Transcript) -> Option<String> {
    assert_eq!(one.len(), other.len());
    one.iter().zip(other).find(|(one, other)| one != other).map(|(one, _)| one.0.clone())
}

fn visible() -> impl Strategy<Value = Visible> {
    prop_oneof![
        (0..INSIDERS).prop_map(Visible::Post),
        (0..INSIDERS).prop_map(Visible::Kick),
        (0..INSIDERS).prop_map(Visible::Leave),
        (0..INSIDERS).prop_map(Visible::Rejoin),
        (0..INSIDERS).prop_map(Visible::Door),
        Just(Visible::Purge),
    ]
}

fn hidden() -> impl Strategy<Value = Hidden> {
    let act = prop_oneof![
        3 => (1..100_usize).prop_map(Act::Post),
        2 => (0..INSIDERS).prop_map(Act::Add),
        1 => (0..INSIDERS).prop_map(Act::Kick),
        1 => Just(Act::BanObservers),
        1 => Just(Act::DeadInvite),
        1 => Just(Act::Purge),
        1 => Just(Act::ExpireQuickly),
        1 => Just(Act::Lock),
    ];
    (0..4_usize, act).prop_map(|(circle, act)| Hidden { circle, act })
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 6, max_shrink_iters: 20, failure_persistence: None, ..<_>::default() })]

    #[test]
    fn hidden_circles_change_no_byte_that_an_outsider_receives(
        mut steps in vec(visible(), 5),
        handoff in 0..5_usize,
        left in vec(vec(hidden(), 0..6), 6),
        right in vec(vec(hidden(), 0..2), 6),
    ) {
        steps.insert(handoff, Visible::HandOff);
        let [left, right] = [left, right].map(|hidden| run(transcript(&steps, &hidden, honest)));
        prop_assert_eq!(first_difference(&left, &right), None);
    }
}

fn busy(circles: usize, ticks: usize) -> Vec<Vec<Hidden>> {
    let acts = [Act::Add(0), Act::Add(1), Act::Post(3), Act::DeadInvite];
    let each = |circle| acts.clone().map(|act| Hidden { circle, act });
    vec![(0..circles).flat_map(each).collect(); ticks]
}

#[test]
fn a_group_with_250_busy_hidden_circles_looks_like_one_with_none() {
    let steps = [Visible::Post(0), Visible::Kick(0), Visible::HandOff, Visible::Leave(1)];
    let [with, without] =
        [250, 0].map(|circles| run(transcript(&steps, &busy(circles, 4), honest)));
    assert!(with.len() > 1000);
    for tail in ["the home, from", "the neighbour, from"] {
        let has_commits = |(label, bytes): &(String, Vec<u8>)| {
            label.starts_with(tail) && contains(bytes, b"hello")
        };
        assert!(with.iter().any(has_commits), "{tail}");
    }
    let shows_the_cursor = |(label, bytes): &(String, Vec<u8>)| {
        let is_past_held = |thin: &Thin| thin.gaps().any(|(_, gaps)| gaps.len() > 2);
        label.starts_with("the home: an open")
            && matches!(Down::from_prefixed(bytes), Some(Down::Thin(thin)) if is_past_held(&thin))
    };
    assert!(with.iter().any(shows_the_cursor));
    let idle = Frame::Status(Status::Idle).to_bytes();
    for tail in ["outsider, from", "a tail via the home, from", "the neighbour, from"] {
        let (_, bytes) = with.iter().rfind(|(label, _)| label.starts_with(tail)).unwrap();
        assert_eq!(bytes.windows(idle.len()).filter(|it| *it == idle).count(), 6, "{tail}");
    }
    assert_eq!(first_difference(&with, &without), None);
}

/// Hidden circles act, at the same replica and the same home, while joins and a message are held back.
#[test]
fn when_a_light_tail_is_woken_does_not_depend_on_hidden_circles() {
    use Visible::*;
    let steps = [Crowd(0), Nothing, Post(0), Crowd(1), Crowd(2)];
    let mut hidden = busy(4, 5);
    for (circle, acts) in hidden.iter_mut().enumerate() {
        acts.push(Hidden { circle, act: Act::Add(LODGER) });
        acts.extend((0..circle).map(|circle| Hidden { circle, act: Act::BanObservers }));
    }
    let [with, without] = [hidden, busy(0, 5)].map(|it| run(transcript(&steps, &it, honest)));
    for (tail, has_messages) in [
        ("moderator, from", true),
        ("the neighbour's Messages", true),
        ("the neighbour's Heads", false),
    ] {
        let (_, bytes) = with.iter().find(|(label, _)| label.starts_with(tail)).unwrap();
        let frames: BTreeMap<(u128, Option<StreamId>), Vec<u8>> = decode(bytes).unwrap();
        let mut wakings = Vec::from_iter(frames.keys().filter_map(|(at, it)| it.and(Some(at / 5))));
        wakings.dedup();
        // The steps are taken in seconds 17, 21, 25, 29 and 33.
        assert_eq!(wakings, [20, if has_messages { 25 } else { 28 }, 32, 36], "{tail}");
    }
    assert_eq!(first_difference(&with, &without), None);
}

#[test]
fn previews_and_timeouts_show_no_hidden_circle() {
    use Visible::*;
    let steps = [Channel, Door(1), Post(1), HandOff, Door(LODGER)];
    let [with, without] = [4, 0].map(|circles| run(transcript(&steps, &busy(circles, 5), honest)));
    let is_preview = |(label, bytes): &(String, Vec<u8>)| {
        label.starts_with("stranger: errand") && contains(bytes, b"Guild")
    };
    assert_eq!(with.iter().filter(|it| is_preview(it)).count(), 4);
    assert_eq!(first_difference(&with, &without), None);
}

#[test]
fn a_loss_shows_neither_the_hidden_circles_that_survive_it_nor_those_that_it_takes() {
    use Visible::*;
    let steps = [Post(0), BackUp, Post(1), Lose, Post(2)];
    let growing = [1, 2, 4, 4, 3].map(|circles| busy(circles, 1).remove(0)).to_vec();
    let [with, without] = [growing, busy(0, 5)].map(|it| run(transcript(&steps, &it, honest)));
    assert_eq!(first_difference(&with, &without), None);
}

#[test]
fn a_channel_shows_no_hidden_circle() {
    use Visible::*;
    let steps = [Channel, Post(0), Crowd(0), Kick(0), Post(1), HandOff, Post(2)];
    let [with, without] =
        [20, 0].map(|circles| run(transcript(&steps, &busy(circles, steps.len()), honest)));
    let is_in_channel = |bytes: &[u8]| contains(bytes, b"channel\0") && contains(bytes, b"hello");
    for tail in ["outsider, from", "the home, from", "the neighbour, from"] {
        assert!(with.iter().any(|it| it.0.starts_with(tail) && is_in_channel(&it.1)), "{tail}");
    }
    assert_eq!(first_difference(&with, &without), None);
}

#[test]
fn a_replaced_key_shows_none_of_its_users_circles() {
    use Visible::*;
    let steps = [
        Post(0),
        ReplaceKey(0),
        ReplaceKey(twin::LODGER),
        Leave(1),
        HandOff,
        ReplaceKey(1),
        Rejoin(1),
    ];
    let [with, without] =
        [4, 0].map(|circles| run(transcript(&steps, &busy(circles, steps.len()), honest)));
    let keys = guildhall_protocol::Keyring::from(twin::insider(0)).with_recovery([1; 16]).unwrap();
    assert!(with.iter().any(|(_, bytes)| contains(bytes, &keys.recovery().unwrap().0)));
    assert_eq!(first_difference(&with, &without), None);
}

#[test]
fn a_standby_shows_no_hidden_circle_while_it_follows_or_when_it_takes_over() {
    use Visible::*;
    for end in [HandOff, Rescue] {
        let steps = [Post(0), NameStandby, Post(1), end, Post(2)];
        let [with, without] =
            [40, 0].map(|circles| run(transcript(&steps, &busy(circles, 5), honest)));
        assert!(with.iter().any(|(label, _)| label.starts_with("the standby")));
        assert_eq!(first_difference(&with, &without), None);
    }
}

#[test]
fn a_standbys_lag_does_not_show_its_owner_when_hidden_circles_are_written_to() {
    use Visible::*;
    let steps = [NameStandby, Nothing, Nothing, Nothing, Post(0), Nothing, Nothing];
    let [with, without] =
        [2, 0].map(|circles| run(transcript(&steps, &busy(circles, steps.len()), honest)));
    let is_lag =
        |bytes: &[u8]| matches!(decode_message(bytes), Ok(Frame::Lag { lag_s: Some(_), .. }));
    let lags = with.iter().filter(|(_, bytes)| bytes.get(4..).is_some_and(is_lag));
    assert_eq!(lags.count(), steps.len() - 1);
    assert_eq!(first_difference(&with, &without), None);
}

/// Writes how many submissions it has had where a verdict's time belongs. No length changes.
struct Counting(Arc<Server>, AtomicU32);

impl Handler for Counting {
    fn handle(self: Arc<Self>, request: Incoming) -> Response {
        let is_submit = request.route == Route::Client
            && matches!(Request::from_bytes(&request.body), Ok(Request::Submit(_)));
        let response = self.0.clone().handle(request);
        if !is_submit {
            return response;
        }
        let count = self.1.fetch_add(1, Ordering::Relaxed);
        let plant = move |bytes: bytes::Bytes| match decode_message(&bytes[4..]) {
            Ok(Frame::Verdicts(mut statement)) => {
                statement.value.time = count;
                Frame::Verdicts(statement).to_bytes()
            }
            _ => bytes,
        };
        response.map(plant).boxed()
    }
}

#[test]
fn the_comparison_catches_a_planted_shared_counter() {
    let counting = |server| Arc::new(Counting(server, 0.into())) as Arc<dyn Handler>;
    let [with, without, again] =
        [1, 0, 0].map(|circles| run(transcript(&[Visible::Post(0)], &busy(circles, 1), counting)));
    assert_eq!(first_difference(&without, &again), None);
    assert!(first_difference(&with, &without).is_some());
}

#[test]
fn a_copy_in_progress_does_not_show_at_its_target() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        scene.repeat(scene.circle(&[]).await, &"x".repeat(1000), 3000).await;
        let (second, member) = (scene.site("second").await, scene.member().await);
        let mut wire = scene.wire(None);
        wire.tenure = 1;
        let requests = [
            wire.ask(&member.key, open(Vec::new(), None)),
            wire.submit(vec![wire.entry(&member.key, scene.stream, text("anyone there?"))]),
            Request::Chain { group: wire.group, known: 0, last: None },
        ];
        let ask = async || {
            let calls = requests.iter().map(|request| wire.call((&second, 0), request));
            futures::future::join_all(calls).await
        };
        let before = ask().await;
        let target = second.hint();
        tokio::select! {
            _ = scene.owner.hand_off(&target) => panic!("the copy was too quick"),
            _ = within(seconds(5), "a copy", || second.is_in_phase("receiving")) => {}
        }
        scene.first.each(|from| second.each(|to| scene.world.cut(from.address(), to.address())));
        assert_eq!(ask().await, before);
    });
}
