//! A link and its readers, as a model.

use std::collections::VecDeque;

use super::*;

const STEP: Duration = Duration::from_micros(100);
/// What a lost packet adds, and an acknowledgement that is held back.
const LOST: Duration = Duration::from_millis(240);
const HELD_BACK: Duration = Duration::from_millis(40);
const BUSY: [u32; 4] = [1, 300, 2000, 14_000];

/// Offers 20 MB/s to a link for 20 s. Returns what it carried in each of the last 10, and its
/// longest queue in those. The readers' own ways add a delay to each write, by its number.
fn offer(bytes_per_s: f64, delay: impl FnMut(u32) -> Duration) -> (f64, Duration) {
    offer_in_turn(bytes_per_s, |_, _| 1, delay)
}

/// The same, where `ready` gives the writes that can go at a step, from those that still wait.
fn offer_in_turn(
    bytes_per_s: f64,
    ready: impl Fn(u32, u32) -> u32,
    mut delay: impl FnMut(u32) -> Duration,
) -> (f64, Duration) {
    let seen = play(|_| bytes_per_s, ready, |reader, _| delay(reader));
    (seen.carried, seen.longest_queue)
}

/// Of the last 10 s.
#[derive(Debug, Default)]
struct Seen {
    carried: f64,
    longest_queue: Duration,
    /// How much of the offer was held back at once.
    longest_wait: Duration,
}

/// The same, where the link and the delays may also go by the step.
fn play(
    bytes_per_s: impl Fn(u32) -> f64,
    ready: impl Fn(u32, u32) -> u32,
    mut delay: impl FnMut(u32, u32) -> Duration,
) -> Seen {
    let began = Instant::now();
    let (mut rate, mut free_at) = (LinkRate::new(began), began);
    let mut probes = [(); 3].map(|()| VecDeque::<(Mark, Duration)>::new());
    let (mut seen, mut readers) = (Seen::default(), 0);
    let (clear, mut waiting) = (rate.began(began), 0);
    for step in 0..200_000 {
        let now = began + STEP * step;
        if step == 100_000 {
            seen = Seen::default();
        }
        while let Some((write, took)) = probes[0].pop_front_if(|it| it.0.at + LATE_AFTER <= now) {
            rate.take_late((write, now), took >= LATE_AFTER, clear);
            probes[1].push_back((write, took));
        }
        while let Some((write, took)) = probes[1].pop_front_if(|it| it.0.at + OVERDUE_AFTER <= now)
        {
            rate.take_overdue((write, now), [took >= LATE_AFTER, took >= OVERDUE_AFTER], clear);
            probes[2].extend((took >= STALLED_AFTER).then_some((write, took)));
        }
        while let Some((write, _)) = probes[2].pop_front_if(|it| it.0.at + STALLED_AFTER <= now) {
            rate.take_stalled(write);
        }
        seen.longest_queue = seen.longest_queue.max(free_at.saturating_duration_since(now));
        waiting = ready(step, waiting);
        while waiting > 0 && rate.wait_until(now).is_none() {
            let queue = free_at.saturating_duration_since(now);
            waiting -= 1;
            rate.send(now, 2000);
            if queue < Duration::from_millis(100) {
                free_at = now + queue + Duration::from_secs_f64(2000.0 / bytes_per_s(step));
                seen.carried += 200.0;
            }
            if let Some(write) = rate.probe(now) {
                readers += 1;
                probes[0].push_back((write, queue + delay(readers, step)));
            }
        }
        seen.longest_wait = seen.longest_wait.max(STEP * waiting);
    }
    seen
}

#[test]
fn a_narrow_link_is_kept_nearly_full_with_a_short_queue() {
    for link in [1e6, 7.5e6, 15e6] {
        let (carried, longest) = offer(link, |_| Duration::ZERO);
        assert!(carried > 0.8 * link, "{carried} of {link}");
        assert!(longest < Duration::from_millis(40), "{longest:?} at {link}");
    }
}

/// K2081.
#[test]
fn a_crowd_that_is_woken_at_once_does_not_overflow_a_narrow_link() {
    // Each second, 800 readers within 8 ms.
    let crowd = |step, waiting| waiting + if step % 10_000 < 80 { 10 } else { 0 };
    for link in [2.5e6, 5e6, 10e6] {
        let (carried, longest) = offer_in_turn(link, crowd, |_| Duration::ZERO);
        assert!(carried > 0.95 * 1.6e6, "{carried} of {link}");
        assert!(longest < Duration::from_millis(40), "{longest:?} at {link}");
    }
}

#[test]
#[should_panic(expected = "K2081: the queue is long before a limit is found")]
fn the_first_crowd_on_a_narrow_link_keeps_its_queue_short_too() {
    let crowd = |step, waiting| match step {
        150_000..150_080 => waiting + 10,
        _ => waiting + u32::from(step % 100 == 0),
    };
    let (_, longest) = offer_in_turn(10e6, crowd, |_| Duration::ZERO);
    assert!(
        longest < Duration::from_millis(40),
        "K2081: the queue is long before a limit is found: {longest:?}"
    );
}

#[test]
fn readers_on_slow_ways_of_their_own_hold_back_nobody_on_a_wide_link() {
    assert_eq!(offer(100e6, |reader| LOST * (reader % 5)).0, 20e6);
}

/// So many in a hundred have that `delay`, at random.
fn jitter(percent: u64, delay: Duration) -> impl FnMut(u32) -> Duration {
    let mut dice = 1_u64;
    move |_| {
        dice = dice.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        delay * u32::from((dice >> 33) % 100 < percent)
    }
}

#[test]
fn jittery_phones_get_all_of_a_wide_link() {
    for delay in [HELD_BACK, LOST] {
        let carried = [1, 30, 50, 80, 95, 100].map(|it| offer(100e6, jitter(it, delay)).0);
        assert_eq!(carried, [20e6; 6]);
    }
}

/// K1983.
#[test]
fn readers_who_are_busy_together_and_lose_packets_get_all_of_a_wide_link() {
    let mut loss = jitter(1, LOST);
    let delay = |reader: u32| loss(reader) + HELD_BACK * (reader / 100 % 2);
    assert_eq!(offer(100e6, delay).0, 20e6);
}

/// K2182.
#[test]
fn readers_whose_ways_all_grow_longer_get_all_of_a_wide_link() {
    for step_ms in [20, 40, 200] {
        let step = |reader| Duration::from_millis(if reader < 3000 { 0 } else { step_ms });
        let delay = |reader: u32| step(reader) + HELD_BACK * (reader / 100 % 2);
        assert_eq!(offer(100e6, delay).0, 20e6, "{step_ms} ms");
    }
}

#[test]
fn one_stall_of_all_readers_costs_them_nothing() {
    let stall = |reader| {
        if (4000..4020).contains(&reader) { LOST } else { HELD_BACK * (reader / 100 % 2) }
    };
    assert_eq!(offer(100e6, stall).0, 20e6);
}

/// How long writes wait for a wide link that stalls for so many steps in each `period`. They come evenly, or in
/// `crowds`. Every other reader is `busy` if that is 1, or else all are for so many steps, and then for as many none.
fn wait_in_a_stutter((period, stall): (u32, u32), crowds: bool, busy: u32) -> Duration {
    let ready =
        |step, waiting| waiting + if crowds { 10 * u32::from(step % 2000 < 200) } else { 1 };
    let delay = |reader: u32, step: u32| match (step + 700) % period {
        at if at < stall && step > 10_000 => STEP * (stall - at) + HELD_BACK,
        _ => HELD_BACK * (if busy == 1 { reader } else { step / busy } % 2),
    };
    play(|_| 1e9, ready, delay).longest_wait
}

/// K2551.
#[test]
fn a_wide_link_that_stutters_holds_nothing_back_for_long() {
    for stalls in [(10_000, 1000), (10_000, 2000), (2300, 1150), (7000, 3500)] {
        for (crowds, busy) in [false, true].into_iter().flat_map(|it| BUSY.map(|n| (it, n))) {
            let is_known = stalls.0 == 2300 && crowds && busy > 1;
            let wait = wait_in_a_stutter(stalls, crowds, busy);
            assert!(is_known || wait < Duration::from_millis(300), "{stalls:?}, {busy}: {wait:?}");
        }
    }
}

#[test]
#[should_panic(expected = "K2556: a crowd's late writes and a stall pass for a queue")]
fn nor_does_one_that_stalls_half_of_the_time_amid_crowds_of_readers_who_are_busy_together() {
    let wait = wait_in_a_stutter((2300, 1150), true, 300);
    assert!(
        wait < Duration::from_secs(1),
        "K2556: a crowd's late writes and a stall pass for a queue"
    );
}

/// K2551.
#[test]
fn a_limit_for_one_queue_is_soon_gone_whether_or_not_writes_stay_late() {
    for delay in [Duration::ZERO, HELD_BACK] {
        let link = |step| if (70_000..73_000).contains(&step) { 10e6 } else { 1e9 };
        let seen = play(link, |_, _| 1, |_, step| delay * u32::from(step >= 73_000));
        assert_eq!(seen.carried, 20e6, "{delay:?}");
    }
}

/// K2550.
#[test]
fn no_debt_outlasts_a_quarter_of_a_second() {
    let now = Instant::now();
    let mut rate = LinkRate::new(now);
    let (proven, first) = ((0.0, now), (0.0, now));
    rate.limit = Some(Limit { rate: RATE_MIN, cut_at: now, proven, first });
    (0..1000).for_each(|_| rate.send(now, 1 << 20));
    assert!(rate.wait_until(now).is_some() && rate.wait_until(now + DEBT_MAX).is_none());
}

#[test]
fn a_link_that_shrinks_is_found_though_it_has_carried_more() {
    let link = |step| if step < 20_000 { 100e6 } else { 3e6 };
    let seen = play(link, |_, _| 1, |_, _| Duration::ZERO);
    assert!(seen.carried > 0.8 * 3e6 && seen.longest_queue < Duration::from_millis(40), "{seen:?}");
}

#[test]
fn a_narrow_link_is_found_among_jittery_phones() {
    for percent in [30, 50] {
        let (carried, longest) = offer(7.5e6, jitter(percent, HELD_BACK));
        assert!(carried > 0.8 * 7.5e6, "{carried} with {percent}%");
        assert!(longest < Duration::from_millis(60), "{longest:?} with {percent}%");
    }
}
