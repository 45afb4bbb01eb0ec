use std::task::{Poll, Waker};

use super::frame::{Head, Kind};
use super::state::{State, Violation};
use super::{CALLS_MAX, Reset};

const WINDOW_BYTES: usize = 50_000;

fn ends() -> (State, State) {
    (State::new(false, WINDOW_BYTES), State::new(true, WINDOW_BYTES))
}

fn output(from: &mut State) -> Vec<u8> {
    let mut bytes = Vec::new();
    let sent = from.transmit(|head, data| {
        bytes.extend([head, data].concat());
        Poll::Ready(Ok::<_, ()>(()))
    });
    assert!(sent.is_ready() && !from.has_output());
    bytes
}

/// Moves what there is in pieces of `step` bytes, and returns the calls that begin.
fn carry(from: &mut State, to: &mut State, step: usize) -> Vec<u32> {
    let mut begun = Vec::new();
    output(from).chunks(step).for_each(|piece| to.receive(piece, &mut begun).unwrap());
    begun
}

/// What can be read now, and how the call has ended, if it has.
fn read(state: &mut State, call: u32) -> (Vec<u8>, Option<Result<(), Reset>>) {
    let mut all = Vec::new();
    loop {
        match state.read(call, Waker::noop()) {
            Poll::Ready(Some(Ok(bytes))) => all.extend(bytes),
            Poll::Ready(end) => return (all, Some(end.transpose().map(drop))),
            Poll::Pending => return (all, None),
        }
    }
}

#[test]
fn a_request_has_the_documented_bytes() {
    let mut client = ends().0;
    client.open("hi".into());
    assert_eq!(output(&mut client), b"\x01\x01\0\0\0\x02\0\0hi");
}

#[test]
fn bytes_cross_whole_however_they_are_cut_and_nothing_is_kept() {
    for (step, size) in [(1, 0), (3, 1), (7, 16_376), (9, 16_377), (5000, 50_000), (999, 170_001)] {
        let ((mut client, mut server), sent) =
            (ends(), Vec::from_iter((0..size).map(|it| it as u8)));
        let call = client.open(sent.clone().into()).unwrap();
        let all = |from: &mut State, to: &mut State| {
            let mut all = Vec::new();
            loop {
                carry(from, to, step);
                let (bytes, end) = read(to, call);
                all.extend(bytes);
                if let Some(end) = end {
                    return end.map(|()| all);
                }
                carry(to, from, step);
            }
        };
        assert_eq!(all(&mut client, &mut server).unwrap(), sent);
        server.write(call, sent.clone().into(), false);
        server.write(call, "".into(), true);
        server.leave(call, Reset(0));
        assert_eq!(all(&mut server, &mut client).unwrap(), sent);
        client.leave(call, Reset(0));
        assert!(!client.has_calls() && !server.has_calls() && !client.has_output());
    }
}

#[test]
fn an_unread_reply_holds_one_window_and_delays_no_other() {
    let (mut client, mut server) = ends();
    let [slow, quick] = [(); 2].map(|()| client.open("".into()).unwrap());
    assert_eq!(carry(&mut client, &mut server, 100), [slow, quick]);
    server.write(slow, vec![0; 3 * WINDOW_BYTES].into(), true);
    server.write(quick, "quick".into(), true);
    carry(&mut server, &mut client, 100);
    assert_eq!(read(&mut client, quick), (b"quick".into(), Some(Ok(()))));
    assert_eq!(read(&mut client, slow), (vec![0; WINDOW_BYTES], None));
}

#[test]
fn a_user_on_a_slow_link_is_handed_some_of_each_16_kib_of_a_reply() {
    let (mut client, mut server) = ends();
    let call = client.open("".into()).unwrap();
    carry(&mut client, &mut server, 100);
    server.write(call, vec![0; WINDOW_BYTES].into(), true);
    let mut handed = 0;
    for piece in output(&mut server).chunks(16 << 10) {
        client.receive(piece, &mut Vec::new()).unwrap();
        let (bytes, _) = read(&mut client, call);
        assert!(!bytes.is_empty());
        handed += bytes.len();
    }
    assert_eq!(handed, WINDOW_BYTES);
}

#[test]
fn a_reply_that_is_cut_off_does_not_pass_for_a_whole_one() {
    let (mut client, mut server) = ends();
    let calls = [(); 2].map(|()| client.open("".into()).unwrap());
    carry(&mut client, &mut server, 100);
    calls.into_iter().for_each(|call| _ = server.write(call, "half".into(), false));
    carry(&mut server, &mut client, 100);
    server.leave(calls[0], Reset(408));
    carry(&mut server, &mut client, 100);
    client.close();
    let ends = [408, 0].map(|status| (b"half".into(), Some(Err(Reset(status)))));
    assert_eq!(calls.map(|call| read(&mut client, call)), ends);
    assert_eq!(client.open("".into()), None);
}

#[test]
fn a_call_too_many_is_refused_and_a_cancelled_one_makes_room_at_once() {
    let (mut client, mut server) = ends();
    let calls = Vec::from_iter((0..=CALLS_MAX).map(|_| client.open("".into()).unwrap()));
    assert_eq!(carry(&mut client, &mut server, 100).len(), CALLS_MAX);
    carry(&mut server, &mut client, 100);
    assert_eq!(read(&mut client, calls[CALLS_MAX]).1, Some(Err(Reset(503))));
    client.leave(calls[0], Reset(0));
    let next = client.open("".into()).unwrap();
    assert_eq!(carry(&mut client, &mut server, 100), [next]);
}

#[test]
fn data_past_the_window_or_the_end_and_unknown_frames_are_violations() {
    let frame =
        |kind, number| [&Head { kind, call: 1, number }.to_bytes()[..], &vec![0; number]].concat();
    let past_end = [frame(Kind::Last, 1), frame(Kind::Data, 1)].concat();
    for bytes in [frame(Kind::Data, WINDOW_BYTES + 1), past_end, vec![6; 8]] {
        assert_eq!(ends().1.receive(&bytes, &mut Vec::new()), Err(Violation));
    }
}
