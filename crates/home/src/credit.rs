//! How many requests one trunk has under way. The rest wait here, or are refused at once.
//!
//! Each group has places for each class of request. The authority gives credit for them with its
//! answers: one that had to wait there comes with its word that it is overloaded, and takes places
//! away, and any other adds some. So a home keeps its turns at the authority in use, however far or
//! slow that is, and a crowd waits at its homes.
//!
//! An answer that is late with no such word has waited on the way, where nobody takes turns. It leaves the
//! places that would have kept that wait short.
//!
//! A refusal must not free its place, or the quicker the authority refused, the more it would be asked.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::FutureExt;
use guildhall_flow::{Flow, Room, Scheduler};
use guildhall_protocol::{GroupId, Overload, PublicKey};
use guildhall_trunk::Class;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// What a request costs. Credit comes in parts of that.
const COST: usize = 8;
/// Of one group and class.
const PLACES: std::ops::RangeInclusive<usize> = 8 * COST..=4096 * COST;
/// While the authority refuses. A thousand homes' least would otherwise fill its queue.
const PLACES_MIN_IF_REFUSED: usize = COST;
const LIVE: Room = Room { places: 1024 * COST, waiting_max: 1 << 15, waiting_per_key_max: 1024 };
/// Of all groups. That leaves room for pings among the 8,192 calls that an authority allows on a connection.
const LIVE_PLACES: usize = 7168 * COST;
const HISTORY: Room = Room { places: 128 * COST, ..LIVE };
/// Orders to hand off, which may take hours.
const ORDERS: Room = Room { places: 256 * COST, waiting_per_key_max: LIVE.waiting_max, ..LIVE };
/// An answer that took longer has waited somewhere, and earns no place.
const PROMPT: Duration = Duration::from_secs(2);
/// How long a request that was refused keeps its place.
const REST: Duration = Duration::from_secs(2);
/// How long the authority's word is passed on. Its readers then still find it fresh.
const WORD_KEPT: Duration = Duration::from_secs(Overload::TERM_S as u64 - 2);

/// A group, and the number of a class.
type Lane = (Option<GroupId>, u8);

/// A request's place on its trunk.
pub(crate) type Place = guildhall_flow::Place<Lane, PublicKey>;

/// What the authority's word said of one request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Fared {
    Prompt,
    Waited,
    /// Its queue was full.
    Refused,
    /// There was no word, though it was late. So many places were taken when it was sent.
    Delayed(usize),
}

impl Fared {
    /// Of a request that came with no word, and `took` so long from when so many places were `taken`.
    pub fn without_word(took: Duration, taken: usize) -> Self {
        if took < PROMPT { Self::Prompt } else { Self::Delayed(taken) }
    }
}

/// See the module.
pub(crate) struct Credit {
    live: Scheduler<Lane, PublicKey>,
    history: Scheduler<Lane, PublicKey>,
    orders: Scheduler<Lane, PublicKey>,
    /// Unverified, each with when it came.
    words: Mutex<BTreeMap<GroupId, (Instant, Overload)>>,
}

impl Default for Credit {
    fn default() -> Self {
        Self {
            live: Scheduler::new(LIVE_PLACES, LIVE),
            history: Scheduler::new(HISTORY.places, HISTORY),
            orders: Scheduler::new(ORDERS.places, ORDERS),
            words: Mutex::default(),
        }
    }
}

impl Credit {
    /// Waits for a place. `None`, at once, if that would take too long.
    pub async fn take(&self, class: Class, group: Option<GroupId>) -> Option<Place> {
        let (scheduler, number, weight) = match class {
            Class::Join(_) => (&self.live, 0, 8),
            Class::Write(_) => (&self.live, 1, 8),
            Class::Resume(_) => (&self.live, 2, 2),
            Class::Check(_) => (&self.live, 3, 1),
            Class::History(_) => (&self.history, 0, 1),
            Class::Control => (&self.orders, 0, 1),
        };
        let lane = Flow { class: (number, weight), key: (group, number), weight: 1 };
        scheduler.take_in(lane, || Flow::of(class.user()), COST as u32).await
    }

    /// The authority's word that `group` is overloaded, if it has come lately.
    pub fn overload(&self, group: GroupId) -> Option<Overload> {
        self.words.lock().get(&group).filter(|(came, _)| came.elapsed() < WORD_KEPT).map(|it| it.1)
    }

    pub fn keep(&self, group: GroupId, word: Overload) {
        let mut words = self.words.lock();
        // A sibling repeats a word for as long as it keeps it.
        if words.get(&group).is_none_or(|(_, kept)| kept.time != word.time) {
            words.retain(|_, (came, _)| came.elapsed() < 2 * WORD_KEPT);
            words.insert(group, (Instant::now(), word));
        }
    }

    /// Takes the credit of an answer that `took` so long.
    pub fn settle(
        &self,
        (place, class, group): (Place, Class, GroupId),
        took: Duration,
        fared: Fared,
    ) {
        let most = match class {
            Class::Control => return,
            Class::History(_) if matches!(fared, Fared::Waited | Fared::Refused) => return,
            Class::History(_) => HISTORY.places,
            _ => *PLACES.end(),
        };
        // The places double in each round trip, or grow by an eighth near the authority's limit.
        let (gain, least) = match self.overload(group) {
            Some(_) => (COST / 8, PLACES_MIN_IF_REFUSED),
            None => (COST, *PLACES.start()),
        };
        let rest = if fared == Fared::Refused { REST } else { Duration::ZERO };
        // Pages wait, however long.
        if !matches!(class, Class::History(_)) {
            place.own.note_stay(took + rest);
        }
        // Places that are not in use hold nothing back, so a cut begins below them.
        place.own.resize(|places, taken| match fared {
            Fared::Refused => places.min(taken).saturating_sub(COST).max(PLACES_MIN_IF_REFUSED),
            Fared::Waited => (places.min(taken) - COST / 4).max(places.min(*PLACES.start())),
            Fared::Delayed(then) => {
                let fitting = then as f64 * (PROMPT / 2).div_duration_f64(took);
                places.min(*PLACES.start().max(&(fitting as usize)))
            }
            Fared::Prompt if took < PROMPT && taken > places / 2 => {
                (places + gain).clamp(least, most)
            }
            Fared::Prompt => places.max(least),
        });
        if !rest.is_zero() {
            tokio::spawn(sleep(rest).map(|()| drop(place)));
        }
    }
}

/// K2184.
#[test]
fn a_home_whose_requests_are_refused_at_once_sends_a_few_a_second_and_later_has_its_credit_back() {
    guildhall_testhost::run(async {
        let (credit, group) = (Credit::default(), GroupId::ZERO);
        let (class, answer_time) = (Class::Join(PublicKey::ZERO), Duration::from_millis(100));
        let sent_of_500 = async |fared| {
            let (began, sent) = (Instant::now(), std::cell::Cell::new(0));
            let call = async |number| {
                sleep(Duration::from_millis(10) * number).await;
                let Some(place) = credit.take(class, Some(group)).await else { return };
                sent.set(sent.get() + u32::from(began.elapsed() < Duration::from_secs(5)));
                sleep(answer_time).await;
                credit.settle((place, class, group), answer_time, fared);
            };
            futures::future::join_all((0..500).map(call)).await;
            sleep(REST).await;
            sent.get()
        };
        let [refused, served] =
            [sent_of_500(Fared::Refused).await, sent_of_500(Fared::Prompt).await];
        assert!(refused < 20 && served > 450, "{refused}, and then {served}");
    });
}

/// K2322. The link carries 100 answers a second, in order, and three times as many are asked for.
#[test]
fn a_home_behind_a_thin_link_keeps_its_queue_short_and_the_link_full() {
    for class in [Class::Join(PublicKey::ZERO), Class::Resume(PublicKey::ZERO)] {
        guildhall_testhost::run(async {
            let (credit, group, began) = (Credit::default(), GroupId::ZERO, Instant::now());
            let free_at = std::cell::Cell::new(began);
            let call = async |number| {
                sleep(Duration::from_secs(1) * number / 300).await;
                let place = credit.take(class, Some(group)).await?;
                let (sent, taken) = (Instant::now(), place.own.taken());
                free_at.set(free_at.get().max(sent) + Duration::from_millis(10));
                tokio::time::sleep_until(free_at.get() + Duration::from_millis(300)).await;
                let took = sent.elapsed();
                credit.settle((place, class, group), took, Fared::without_word(took, taken));
                (20..40).contains(&(sent - began).as_secs()).then_some(took)
            };
            let took = futures::future::join_all((0..12_000).map(call)).await;
            let took = Vec::from_iter(took.into_iter().flatten());
            let longest = took.iter().max().unwrap();
            assert!(took.len() > 1700 && *longest < 2 * PROMPT, "{}, {longest:?}", took.len());
        });
    }
}
