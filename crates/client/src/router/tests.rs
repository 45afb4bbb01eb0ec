//! Runs the router against model servers, checks what it does, and records it in the vectors.

use std::collections::BTreeMap;

use super::*;

/// What a model server does with every call.
#[derive(Clone, Copy, PartialEq)]
enum Does {
    Answer,
    Wait,
    /// It says every 2 s that the authority is overloaded, and then perhaps that it is busy.
    Excuse(Option<Ms>),
    Nothing,
    Fail(Failure),
}

const ROUND_TRIP: Ms = 80;
const SILENCE: Ms = 1850;
const LIMIT: Option<Ms> = Some(20_000);
const DEAD: Does = Does::Fail(Failure::Unreachable);

fn call(request: Id, way: Way, news: News) -> Event {
    Event::Call { request, way, news }
}

struct Model {
    router: Router,
    dice: u64,
    now: Ms,
    wake: Option<Ms>,
    home: Does,
    authority: Does,
    is_located: bool,
    /// What will happen, and to which group.
    coming: Vec<(Ms, Id, Event)>,
    /// Each request's number, and whether it is a tail.
    requests: BTreeMap<Id, bool>,
    decisions: Vec<(Ms, Decision)>,
    steps: Vec<String>,
}

impl Model {
    fn new(has_home: bool, seed: u64) -> Self {
        let (wake, coming, requests, decisions, steps) = Default::default();
        let (router, home, authority) = (Router::new(has_home, 2000), Does::Answer, Does::Answer);
        let (dice, now, is_located) = (seed, 0, true);
        Self {
            router,
            dice,
            now,
            wake,
            home,
            authority,
            is_located,
            coming,
            requests,
            decisions,
            steps,
        }
    }

    fn roll(&mut self) -> u16 {
        self.dice = self.dice.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (self.dice >> 48) as u16
    }

    fn begin(&mut self, group: Id, kind: Kind, limit: Option<Ms>, is_tail: bool) -> Id {
        let (request, is_located) = (self.requests.len() as Id, self.is_located);
        if is_located && !self.router.routes.contains_key(&group) {
            self.tell(group, Event::Moved { is_located });
        }
        self.requests.insert(request, is_tail);
        self.tell(group, Event::Begin { request, kind, limit });
        request
    }

    fn write(&mut self, group: Id) -> Id {
        self.begin(group, Kind::Plain, LIMIT, false)
    }

    fn follow(&mut self, group: Id) -> Id {
        let tail = self.begin(group, Kind::Plain, LIMIT, true);
        self.run(1000);
        tail
    }

    fn tell(&mut self, group: Id, event: Event) {
        let (now, random) = (self.now, self.roll());
        let (decisions, wake) = self.router.handle((now, random), group, event);
        assert!(wake.is_none_or(|wake| wake > now));
        self.steps
            .push(serde_json::to_string(&(now, random, group, event, &decisions, wake)).unwrap());
        self.wake = wake;
        for (group, decision) in decisions {
            self.decisions.push((now, decision));
            self.obey(group, decision);
        }
        match event {
            Event::Call { request, news: News::Answered, .. } if !self.requests[&request] => {
                self.tell(group, Event::End { request })
            }
            _ => {}
        }
    }

    fn obey(&mut self, group: Id, decision: Decision) {
        let errand = |does, limit| match does {
            Does::Answer => (ROUND_TRIP, Outcome::Answered),
            Does::Wait | Does::Excuse(_) => (limit, Outcome::Waiting),
            Does::Nothing => (limit, Outcome::Silent),
            Does::Fail(_) => (ROUND_TRIP, Outcome::Failed),
        };
        self.coming.retain(|&(_, of, event)| match (decision, event) {
            (
                Decision::Send { request, .. }
                | Decision::Recall { request }
                | Decision::Fail { request },
                Event::Call { request: it, way, .. },
            ) => {
                request != it
                    || way == Way::Home && decision == Decision::Send { request, way: Way::Direct }
            }
            (Decision::Cancel, Event::Probed { .. } | Event::Searched { .. }) => of != group,
            _ => true,
        });
        let (wait, event) = match decision {
            Decision::Send { request, way } => {
                match if way == Way::Home { self.home } else { self.authority } {
                    Does::Answer => (ROUND_TRIP, call(request, way, News::Answered)),
                    Does::Wait => return,
                    Does::Excuse(busy) => {
                        let news = |at, news| (self.now + at, group, call(request, way, news));
                        let words =
                            (0..if busy.is_some() { 1 } else { 10 }).map(|it| 40 + it * 2000);
                        self.coming.extend(words.map(|at| news(at, News::Overloaded)));
                        let Some(asked) = busy else { return };
                        (ROUND_TRIP, call(request, way, News::Failed(Failure::Busy(asked))))
                    }
                    Does::Nothing => (SILENCE, call(request, way, News::Silent)),
                    Does::Fail(failure) => (ROUND_TRIP, call(request, way, News::Failed(failure))),
                }
            }
            Decision::Reopen { .. } => {
                self.begin(group, Kind::Reopen, LIMIT, true);
                return;
            }
            Decision::Probe { limit } => {
                let (wait, outcome) = errand(self.authority, limit);
                (wait, Event::Probed { outcome })
            }
            Decision::Check { limit } => {
                let (wait, outcome) = errand(self.home, limit);
                (wait, Event::Checked { outcome })
            }
            Decision::Search { source: 1, .. } if !self.is_located && self.authority != DEAD => {
                self.is_located = true;
                (ROUND_TRIP, Event::Moved { is_located: true })
            }
            Decision::Search { source, .. } => {
                (ROUND_TRIP, Event::Searched { outcome: Outcome::Failed, is_last: source == 2 })
            }
            _ => return,
        };
        self.coming.push((self.now + wait, group, event));
    }

    fn run(&mut self, span: Ms) {
        let end = self.now + span;
        loop {
            let next = self.coming.iter().enumerate().min_by_key(|(_, it)| it.0);
            let next = next.map(|(index, it)| (it.0, Some(index))).into_iter();
            let next = next.chain(self.wake.map(|wake| (wake, None))).min_by_key(|it| it.0);
            let Some((now, index)) = next.filter(|(at, _)| *at <= end) else { break };
            let (_, group, event) = index.map_or((0, 0, Event::Tick), |it| self.coming.remove(it));
            self.now = now;
            self.tell(group, event);
        }
        self.now = end;
    }

    fn times(&self, is_meant: impl Fn(Decision) -> bool) -> Vec<Ms> {
        self.decisions.iter().filter(|it| is_meant(it.1)).map(|it| it.0).collect()
    }

    fn sends(&self, meant: Way) -> Vec<Ms> {
        self.times(|it| matches!(it, Decision::Send { way, .. } if way == meant))
    }
}

macro_rules! times {
    ($model:expr, $decision:pat) => {
        $model.times(|it| matches!(it, $decision))
    };
}

fn a_dead_home(it: &mut Model) {
    let (_, _) = (it.follow(1), it.follow(2));
    it.home = DEAD;
    it.write(1);
    it.run(200_000);
    let direct = it.sends(Way::Direct);
    assert!(direct.len() == 3 && direct[0] <= 2580 && direct[2] <= 2660, "{direct:?}");
    assert!(times!(it, Decision::Check { .. }).len() <= 12);
    assert_eq!(times!(it, Decision::Search { .. } | Decision::Probe { .. }), [0; 0]);
    it.home = Does::Answer;
    it.run(61_000);
    assert_eq!(it.sends(Way::Home).len(), 5);
    assert_eq!(times!(it, Decision::Close { way: Way::Direct }).len(), 2);
}

fn a_frozen_home(it: &mut Model) {
    it.follow(1);
    it.home = Does::Nothing;
    it.write(1);
    it.run(3000);
    let direct = it.sends(Way::Direct);
    assert!(direct.len() == 2 && direct[0] == direct[1] && direct[0] <= 3430, "{direct:?}");
    it.write(1);
    it.run(5000);
    assert!(
        it.sends(Way::Direct)[2] == 4000
            && (1..=2).contains(&times!(it, Decision::Check { .. }).len())
    );
}

fn a_silent_home_that_answers_before_the_authority(it: &mut Model) {
    it.home = Does::Nothing;
    let request = it.begin(1, Kind::Plain, LIMIT, true);
    while it.sends(Way::Direct).is_empty() {
        it.run(1);
    }
    it.coming.clear();
    it.tell(1, call(request, Way::Home, News::Heard(200)));
    it.tell(1, call(request, Way::Home, News::Answered));
    it.home = Does::Answer;
    it.write(1);
    it.run(5000);
    assert_eq!((it.sends(Way::Home).len(), it.sends(Way::Direct).len()), (2, 1));
    assert_eq!(times!(it, Decision::Reopen { .. }), [0; 0]);
    assert_eq!(times!(it, Decision::Close { way: Way::Direct }).len(), 1);
}

fn a_liar_that_answers_before_the_authority(it: &mut Model) {
    it.home = Does::Wait;
    let [request, tail] = [false, true].map(|is_tail| it.begin(1, Kind::Plain, LIMIT, is_tail));
    it.tell(1, call(request, Way::Home, News::Failed(Failure::Lied)));
    it.tell(1, call(tail, Way::Home, News::Answered));
    it.run(5000);
    assert_eq!((it.sends(Way::Home).len(), times!(it, Decision::Reopen { .. }).len()), (2, 1));
}

fn a_stalled_link(it: &mut Model) {
    (it.home, it.authority) = (Does::Nothing, Does::Nothing);
    let request = it.write(1);
    it.run(8000);
    for _ in 0..20 {
        it.tell(1, call(request, Way::Home, News::Heard(18_000)));
        it.run(1000);
    }
    it.tell(1, call(request, Way::Home, News::Answered));
    assert_eq!(times!(it, Decision::Send { .. } | Decision::Fail { .. }), [0]);
    assert!(times!(it, Decision::Probe { .. }).iter().all(|at| *at <= 8000));
}

fn an_outage_of_the_authority(it: &mut Model) {
    it.follow(1);
    (it.home, it.authority) = (Does::Wait, Does::Nothing);
    for _ in 0..15 {
        it.write(1);
        it.run(20_000);
    }
    let probes = times!(it, Decision::Probe { .. });
    assert!(probes[0] <= 18_000 && probes.windows(2).all(|it| it[1] - it[0] >= 60_000));
    assert_eq!((it.sends(Way::Direct).len(), times!(it, Decision::Fail { .. }).len()), (0, 15));
    assert!(times!(it, Decision::Search { .. }).len() <= 3 * probes.len());
}

fn a_home_that_only_says_to_wait(it: &mut Model) {
    (it.home, it.is_located) = (Does::Wait, false);
    it.write(1);
    it.run(20_000);
    assert!((12_000..14_500).contains(&it.sends(Way::Direct)[0]));
    assert_eq!(times!(it, Decision::Fail { .. }), [0; 0]);
}

fn a_home_that_holds_a_page_of_a_gap(it: &mut Model) {
    it.home = Does::Wait;
    it.begin(1, Kind::Gap, Some(30_000), false);
    it.run(30_000);
    assert!(matches!(times!(it, Decision::Probe { .. })[..], [18_000..21_000]));
    assert!(matches!(it.sends(Way::Direct)[..], [23_000..26_100]));
}

fn an_outage_that_ends_as_a_request_probes(it: &mut Model) {
    it.home = Does::Wait;
    let request = it.write(1);
    while times!(it, Decision::Close { .. }).is_empty() {
        it.run(100);
    }
    it.run(3000);
    it.tell(1, call(request, Way::Home, News::Answered));
    it.run(20_000);
    assert_eq!((it.sends(Way::Direct).len(), times!(it, Decision::Probe { .. }).len()), (0, 1));
}

fn a_home_that_talks_during_a_search(it: &mut Model) {
    (it.home, it.authority) = (Does::Wait, Does::Nothing);
    let request = it.write(1);
    while times!(it, Decision::Search { .. }).is_empty() {
        it.run(10);
    }
    it.tell(1, call(request, Way::Home, News::Heard(6)));
    assert_eq!(times!(it, Decision::Cancel), [0; 0]);
}

/// It lets the first probe begin, for its silence or for the wait, and sends a frame at once.
fn talk_as_a_probe_begins(it: &mut Model, home: Does) {
    it.home = home;
    let request = it.write(1);
    while times!(it, Decision::Probe { .. }).is_empty() {
        it.run(10);
    }
    it.tell(1, call(request, Way::Home, News::Heard(200)));
    it.run(20_000);
    assert_eq!((it.sends(Way::Direct).len(), times!(it, Decision::Fail { .. }).len()), (1, 0));
}

fn a_home_that_talks_during_a_probe(it: &mut Model) {
    talk_as_a_probe_begins(it, Does::Wait);
}

fn a_home_that_breaks_its_silence_during_a_probe(it: &mut Model) {
    talk_as_a_probe_begins(it, Does::Nothing);
}

fn a_home_that_holds_an_order(it: &mut Model) {
    (it.home, it.authority) = (Does::Wait, Does::Nothing);
    it.begin(1, Kind::Direct, None, false);
    it.run(3000);
    it.authority = Does::Answer;
    it.run(7000);
    assert_eq!((it.sends(Way::Home).len(), it.sends(Way::Direct).len()), (1, 2));
}

fn a_home_with_no_quorum(it: &mut Model) {
    it.home = Does::Fail(Failure::Unavailable);
    it.write(1);
    it.run(3000);
    assert!(matches!(it.sends(Way::Direct)[..], [1500..2200]));
}

fn a_dead_servers_front_and_a_successor_that_serves_late(it: &mut Model) {
    (it.home, it.authority) = (Does::Fail(Failure::Unavailable), DEAD);
    it.write(1);
    it.run(20_000);
    assert!((3..=5).contains(&times!(it, Decision::Probe { .. }).len()));
    it.authority = Does::Wait;
    it.write(1);
    it.tell(1, Event::Moved { is_located: true });
    it.run(5000);
    it.authority = Does::Answer;
    it.run(15_000);
    assert_eq!((it.sends(Way::Direct).len(), times!(it, Decision::Fail { .. }).len()), (1, 1));
}

fn a_dead_servers_front_and_an_authority_that_comes_back(it: &mut Model) {
    (it.home, it.authority) = (Does::Fail(Failure::Unavailable), DEAD);
    keep_writing(it, 200_000);
    assert!(times!(it, Decision::Probe { .. }).len() <= 16);
    it.authority = Does::Answer;
    keep_writing(it, 40_000);
    assert!(it.sends(Way::Direct)[0] < 238_000);
}

fn a_first_hint_that_may_have_a_line(it: &mut Model) {
    (it.home, it.authority, it.is_located) = (DEAD, DEAD, false);
    it.write(1);
    it.run(1000);
    for (at, decision) in &it.decisions {
        let Decision::Search { source, limit, line_limit } = *decision else { continue };
        assert_eq!(line_limit, if source == 0 { limit.max(10_000 - at) } else { limit });
    }
    assert!(times!(it, Decision::Search { .. }).len() >= 3);
}

fn a_home_that_is_cut_off(it: &mut Model) {
    let (request, _) = (it.follow(1), it.follow(2));
    it.home = Does::Wait;
    (0..9).for_each(|_| it.tell(1, Event::Challenged));
    it.tell(1, call(request, Way::Home, News::Failed(Failure::CutOff)));
    it.begin(1, Kind::Reopen, LIMIT, true);
    it.run(200_000);
    assert!(matches!(it.sends(Way::Direct)[..], [2000..=4000]));
    assert_eq!((it.sends(Way::Home).len(), times!(it, Decision::Vouch).len()), (2, 1));
}

fn a_home_that_lies(it: &mut Model) {
    it.home = Does::Fail(Failure::Lied);
    it.follow(1);
    it.home = Does::Answer;
    it.run(730_000);
    assert_eq!(it.sends(Way::Direct), [ROUND_TRIP]);
    assert!(matches!(it.sends(Way::Home)[..], [0, 600_000..730_000]));
}

fn nobody_takes_calls(it: &mut Model) {
    (it.home, it.authority) = (DEAD, DEAD);
    it.write(1);
    it.run(20_000);
    assert!(matches!(times!(it, Decision::Fail { .. })[..], [2000..4000]));
    assert_eq!(it.wake, None);
}

/// Reaches what the stories above do not.
fn anything(it: &mut Model) {
    use Failure::*;
    let failures = [Busy(300), Unavailable, Unreachable, Behind, CutOff, Declined, Lied, Disowned];
    for _ in 0..40 {
        let [choice, a, b] = [(); 3].map(|()| usize::from(it.roll()));
        let (group, way) = (a as Id % 2, [Way::Home, Way::Direct][b % 2]);
        let request = (it.requests.len() as Id).saturating_sub(1 + b as Id / 2 % 2);
        let failure = failures[a / 2 % 8];
        let does = [Does::Answer, Does::Wait, Does::Nothing, Does::Fail(failure)][b % 4];
        let kind = [Kind::Plain, Kind::Plain, Kind::Reopen, Kind::Upkeep, Kind::Direct][b % 5];
        match choice % 16 {
            0..=4 => _ = it.begin(group, kind, LIMIT.filter(|_| a % 9 > 0), b % 3 == 0),
            5 | 6 => it.home = does,
            7 | 8 => it.authority = does,
            9 => it.tell(group, call(request, way, News::Failed(failure))),
            10 => it.tell(group, call(request, way, News::Heard(a as u64))),
            11 => it.tell(group, call(request, way, News::Silent)),
            14 if a % 3 == 0 => it.tell(group, call(request, way, News::Down)),
            14 => it.tell(group, Event::Counted { members: 20 * b as u64 }),
            12 => it.tell(group, Event::End { request }),
            13 => {
                it.is_located = b % 2 == 0;
                it.tell(group, Event::Moved { is_located: it.is_located })
            }
            _ => it.tell(
                group,
                [Event::Hinted, Event::Challenged, Event::Mended, Event::Forget][b % 4],
            ),
        }
        it.run([0, 50, 700, 3000][choice / 16 % 4]);
    }
    (0..2).for_each(|group| it.tell(group, Event::Forget));
    assert_eq!(it.wake, None);
}

fn brief_tails(it: &mut Model) {
    while it.sends(Way::Direct).is_empty() {
        let request = it.begin(1, Kind::Reopen, LIMIT, true);
        while times!(it, Decision::Send { .. }).len() as Id == request {
            it.run(100);
        }
        it.run(100);
        it.tell(1, call(request, Way::Home, News::Failed(Failure::Unavailable)));
    }
    assert!(it.requests.len() < 30 && it.now > 10_000);
}

/// Tries a request again for so long, each time as soon as it has failed.
fn keep_writing(model: &mut Model, span: Ms) {
    for _ in 0..span / 20_000 {
        model.write(1);
        model.run(20_000);
    }
}

fn a_home_that_waits_for_an_overloaded_authority(model: &mut Model) {
    model.home = Does::Excuse(None);
    keep_writing(model, 80_000);
    let probes = model.times(|it| matches!(it, Decision::Probe { .. }));
    assert!((60_000..72_000).contains(&probes[0]), "{probes:?}");
    assert!(model.sends(Way::Direct)[0] < 76_000);
}

fn a_home_that_refuses_for_an_overloaded_authority(model: &mut Model) {
    model.home = Does::Excuse(Some(8000));
    keep_writing(model, 40_000);
    assert_eq!((model.sends(Way::Home).len(), model.sends(Way::Direct).len()), (6, 0));
    assert!(model.times(|it| matches!(it, Decision::Probe { .. })).is_empty());
}

fn a_home_that_shows_one_word_and_then_only_says_to_wait(model: &mut Model) {
    model.home = Does::Wait;
    let request = model.write(1);
    model.run(7000);
    model.tell(1, call(request, Way::Home, News::Overloaded));
    model.run(13_000);
    assert!((12_000..17_000).contains(&model.sends(Way::Direct)[0]));
}

fn a_line_at_the_authority(model: &mut Model) {
    (model.home, model.authority) = (DEAD, Does::Excuse(None));
    keep_writing(model, 60_000);
    let rounds = model.times(|it| matches!(it, Decision::Search { source: 0, .. }));
    assert!((1..=3).contains(&rounds.len()) && rounds.iter().all(|at| *at < 20_000), "{rounds:?}");
}

fn an_order_that_meets_a_line(model: &mut Model) {
    model.authority = Does::Excuse(None);
    model.begin(1, Kind::Direct, LIMIT, false);
    model.run(1000);
    assert_eq!(model.sends(Way::Home), [40]);
}

fn an_authority_that_turns_calls_away(model: &mut Model) {
    (model.home, model.authority) = (DEAD, Does::Fail(Failure::Crowded));
    keep_writing(model, 120_000);
    let mut tries = model.sends(Way::Direct);
    // A request that begins while another's call is under way shares its dial.
    tries.dedup_by(|later, earlier| *later < *earlier + ROUND_TRIP);
    assert!((4..=6).contains(&tries.len()), "{tries:?}");
}

/// Follows a group of ten million, until its home `does` that. Returns when it did.
fn lose_the_home_of_a_crowd(it: &mut Model, does: Does) -> Ms {
    let tail = it.follow(1);
    it.tell(1, Event::Counted { members: 10_000_000 });
    it.home = does;
    it.tell(1, call(tail, Way::Home, News::Failed(Failure::Unavailable)));
    it.now
}

/// Opens the tail again for so long, each time as soon as that has failed.
fn keep_reopening(it: &mut Model, span: Ms) {
    for _ in 0..span / 100 {
        if it.router.routes[&1].requests.is_empty() {
            it.begin(1, Kind::Reopen, LIMIT, true);
        }
        it.run(100);
    }
}

fn is_open_at(it: &Model, way: Way) -> bool {
    it.router.routes[&1].requests.values().any(|it| it.is_open() && it.way == way)
}

fn a_crowd_that_is_turned_away_until_its_home_is_back(it: &mut Model) {
    it.authority = Does::Fail(Failure::Crowded);
    lose_the_home_of_a_crowd(it, DEAD);
    keep_reopening(it, 40_000);
    assert!(it.sends(Way::Direct).len() <= 4);
    assert_eq!(times!(it, Decision::Search { .. }), [0; 0]);
    it.home = Does::Answer;
    keep_reopening(it, 4400);
    assert!(is_open_at(it, Way::Home), "{:?}", it.decisions);
}

fn a_reader_in_the_authoritys_line_whose_home_is_back(it: &mut Model) {
    (it.home, it.authority) = (DEAD, Does::Excuse(None));
    it.begin(1, Kind::Reopen, LIMIT, true);
    it.run(5000);
    it.home = Does::Answer;
    it.run(4400);
    assert!(is_open_at(it, Way::Home));
}

fn a_crowd_whose_home_falls_silent_for_a_while(it: &mut Model) {
    it.follow(1);
    it.tell(1, Event::Counted { members: 10_000_000 });
    it.home = Does::Nothing;
    it.begin(1, Kind::Upkeep, LIMIT, false);
    keep_reopening(it, 10_000);
    if times!(it, Decision::Probe { .. }).is_empty() && it.sends(Way::Direct).is_empty() {
        assert_eq!((it.sends(Way::Home).len(), times!(it, Decision::Recall { .. }).len()), (2, 1));
        it.home = Does::Answer;
        keep_reopening(it, 6400);
        assert!(is_open_at(it, Way::Home) || is_open_at(it, Way::Direct));
    }
}

fn a_guest_who_is_turned_out_after_leaving_a_late_home(it: &mut Model) {
    it.home = Does::Fail(Failure::Unavailable);
    let tail = it.follow(1);
    it.run(3000);
    assert!(is_open_at(it, Way::Direct));
    it.authority = Does::Fail(Failure::Crowded);
    it.tell(1, call(tail, Way::Direct, News::Failed(Failure::Unavailable)));
    keep_reopening(it, 15_000);
    it.home = Does::Answer;
    keep_reopening(it, 4400);
    assert!(is_open_at(it, Way::Home));
}

fn a_reader_in_a_crowd_who_writes(it: &mut Model) {
    let died = lose_the_home_of_a_crowd(it, DEAD);
    keep_reopening(it, 100);
    it.write(1);
    it.run(1000);
    assert!(it.sends(Way::Direct)[0] <= died + 600 && is_open_at(it, Way::Direct));
}

fn a_home_that_holds_a_spot_check_in_a_crowd(it: &mut Model) {
    it.follow(1);
    it.tell(1, Event::Counted { members: 10_000_000 });
    it.home = Does::Wait;
    it.begin(1, Kind::Upkeep, LIMIT, false);
    it.run(20_000);
    assert!(it.sends(Way::Direct)[0] < 15_500);
}

fn a_user_who_fares_no_better_direct_goes_back_to_wait(it: &mut Model) {
    it.home = Does::Wait;
    it.follow(1);
    it.run(16_000);
    assert!(is_open_at(it, Way::Direct));
    it.authority = DEAD;
    it.tell(1, call(0, Way::Direct, News::Failed(Failure::Unavailable)));
    keep_reopening(it, 120_000);
    assert!(it.sends(Way::Direct).iter().all(|at| *at < 24_000), "{:?}", it.sends(Way::Direct));
    it.authority = Does::Answer;
    keep_reopening(it, 150_000);
    assert!(is_open_at(it, Way::Direct));
}

fn a_liar_is_not_gone_back_to_for_saying_to_wait(it: &mut Model) {
    (it.home, it.authority) = (Does::Fail(Failure::Lied), Does::Nothing);
    it.follow(1);
    it.home = Does::Wait;
    keep_writing(it, 60_000);
    assert_eq!(it.sends(Way::Home), [0]);
}

/// Returns the tail of a group with so many `members`, whose home has just sent it on.
fn send_on(it: &mut Model, members: u64) -> Id {
    let tail = it.follow(1);
    it.tell(1, Event::Counted { members });
    it.tell(1, call(tail, Way::Home, News::SentOn));
    tail
}

fn a_small_groups_tail_that_is_sent_on(it: &mut Model) {
    send_on(it, 100_000);
    assert_eq!(times!(it, Decision::Reopen { .. }), [1000]);
    it.run(2100);
    assert!(is_open_at(it, Way::Direct));
}

fn a_crowds_tail_that_is_sent_on_and_moves_again(it: &mut Model) {
    let tail = send_on(it, 10_000_000);
    it.tell(1, call(tail, Way::Home, News::Heard(0)));
    it.run(70_000);
    assert!(times!(it, Decision::Reopen { .. }).iter().all(|at| *at == 1000));
}

fn a_crowds_tail_that_is_sent_on_again_and_again(it: &mut Model) {
    let tail = send_on(it, 10_000_000);
    it.home = Does::Fail(Failure::CutOff);
    for _ in 0..10 {
        it.run(6010);
        it.tell(1, call(tail, Way::Home, News::SentOn));
    }
    assert!(is_open_at(it, Way::Direct));
}

#[test]
fn a_large_groups_readers_who_are_sent_on_leave_evenly_within_a_minute() {
    for story in [
        a_crowds_tail_that_is_sent_on_again_and_again,
        a_crowds_reopening_tail_that_is_sent_on_keeps_its_turn,
    ] {
        let mut by_ten_seconds = [0; 7];
        for seed in 0..600 {
            let it = &mut Model::new(true, seed);
            story(it);
            by_ten_seconds[it.sends(Way::Direct)[0] as usize / 10_000] += 1;
        }
        assert!(by_ten_seconds.iter().all(|count| *count < 150), "{by_ten_seconds:?}");
    }
}

/// K2553.
fn a_crowds_reopening_tail_that_is_sent_on_keeps_its_turn(it: &mut Model) {
    let failure = [Failure::CutOff, Failure::Congested][usize::from(it.roll()) % 2];
    lose_the_home_of_a_crowd(it, Does::Fail(failure));
    keep_reopening(it, 66_000);
    assert!(is_open_at(it, Way::Direct));
}

/// K2554.
fn a_tail_that_keeps_up_stays_while_a_held_request_goes_round(it: &mut Model) {
    it.follow(1);
    it.home = Does::Wait;
    it.write(1);
    it.run(20_000);
    assert!(it.sends(Way::Direct).len() == 1 && is_open_at(it, Way::Home));
}

/// K526.
fn a_home_that_alone_takes_the_authority_for_down_is_left_only_briefly(it: &mut Model) {
    it.follow(1);
    it.home = Does::Wait;
    let request = it.write(1);
    it.tell(1, call(request, Way::Home, News::Down));
    while !is_open_at(it, Way::Direct) {
        it.run(100);
    }
    it.home = Does::Answer;
    it.run(4400);
    assert!(it.now < 20_000 && is_open_at(it, Way::Home));
}

/// K2554.
fn a_crowds_tail_whose_home_stands_still_and_goes_on(it: &mut Model) {
    let tail = it.follow(1);
    it.tell(1, Event::Counted { members: 10_000_000 });
    it.home = Does::Nothing;
    let test = it.begin(1, Kind::Upkeep, LIMIT, false);
    it.run(5000);
    if times!(it, Decision::Probe { .. }).is_empty() && it.sends(Way::Direct).is_empty() {
        it.tell(1, Event::End { request: test });
        it.tell(1, call(tail, Way::Home, News::Heard(0)));
        it.run(100_000);
        assert!(is_open_at(it, Way::Home) && times!(it, Decision::Reopen { .. }).is_empty());
    }
}

fn a_full_home_is_left_alone_for_a_whole_rest(it: &mut Model) {
    let tail = it.follow(1);
    it.tell(1, call(tail, Way::Home, News::Congested));
    it.run(29_000);
    assert!(is_open_at(it, Way::Direct) && times!(it, Decision::Check { .. }).is_empty());
}

/// K526.
fn a_home_that_comes_and_goes(it: &mut Model) {
    let mut away = Vec::new();
    it.follow(1);
    for _ in 0..8 {
        let (began, tail) = (it.now, it.requests.len() as Id - 1);
        it.tell(1, call(tail, Way::Home, News::SentOn));
        while !is_open_at(it, Way::Home) {
            it.run(100);
        }
        away.push(it.now - began);
        it.run(5000);
    }
    assert!(away[0] < 4500 && away[7] >= 30_000, "{away:?}");
}

/// The first check is an early one, and the others come as they do once one has failed.
fn hold_the_checks_of_a_crowd(it: &mut Model, checks: usize) {
    it.follow(1);
    it.tell(1, Event::Counted { members: 10_000_000 });
    it.home = Does::Wait;
    for kind in [Kind::Early].into_iter().chain([Kind::Upkeep; 9]).take(checks) {
        it.begin(1, kind, LIMIT, false);
        it.run(90_000);
    }
}

fn a_home_that_holds_an_early_check_in_a_crowd_and_the_next(it: &mut Model) {
    hold_the_checks_of_a_crowd(it, 2);
    assert!(it.sends(Way::Direct)[0] < 105_500);
}

fn a_crowd_whose_authority_is_gone_searches_late(it: &mut Model) {
    it.authority = DEAD;
    hold_the_checks_of_a_crowd(it, 8);
    assert!((300_000..600_000).contains(&times!(it, Decision::Search { .. })[0]));
}

#[test]
fn few_of_a_crowd_whose_early_checks_are_held_call_the_authority() {
    let has_probed = |seed: &u64| {
        let it = &mut Model::new(true, *seed);
        hold_the_checks_of_a_crowd(it, 1);
        !times!(it, Decision::Probe { .. }).is_empty()
    };
    assert!((1..40).contains(&(0..600).filter(has_probed).count()));
}

#[test]
fn a_large_groups_readers_leave_a_dead_or_silent_home_evenly_within_a_minute() {
    for does in [DEAD, Does::Nothing] {
        let mut by_ten_seconds = [0; 7];
        for seed in 0..600 {
            let it = &mut Model::new(true, seed);
            lose_the_home_of_a_crowd(it, does);
            keep_reopening(it, 66_000);
            assert!(is_open_at(it, Way::Direct));
            by_ten_seconds[it.sends(Way::Direct)[0] as usize / 10_000] += 1;
        }
        assert!(by_ten_seconds.iter().all(|count| *count < 150), "{by_ten_seconds:?}");
    }
}

macro_rules! named {
    ($($story:ident),*) => { [$((stringify!($story), $story as fn(&mut Model))),*] };
}

#[test]
fn each_story_holds_for_any_chances_and_the_vectors_are_up_to_date() {
    let stories = named![
        a_dead_home,
        a_frozen_home,
        a_silent_home_that_answers_before_the_authority,
        a_liar_that_answers_before_the_authority,
        a_stalled_link,
        an_outage_of_the_authority,
        a_home_that_only_says_to_wait,
        a_home_that_holds_a_page_of_a_gap,
        an_outage_that_ends_as_a_request_probes,
        a_home_that_talks_during_a_search,
        a_home_that_talks_during_a_probe,
        a_home_that_breaks_its_silence_during_a_probe,
        a_home_that_holds_an_order,
        a_home_with_no_quorum,
        a_dead_servers_front_and_a_successor_that_serves_late,
        a_dead_servers_front_and_an_authority_that_comes_back,
        a_first_hint_that_may_have_a_line,
        a_home_that_is_cut_off,
        a_home_that_lies,
        nobody_takes_calls,
        brief_tails,
        a_home_that_waits_for_an_overloaded_authority,
        a_home_that_refuses_for_an_overloaded_authority,
        a_home_that_shows_one_word_and_then_only_says_to_wait,
        a_line_at_the_authority,
        an_order_that_meets_a_line,
        an_authority_that_turns_calls_away,
        a_crowd_that_is_turned_away_until_its_home_is_back,
        a_reader_in_the_authoritys_line_whose_home_is_back,
        a_crowd_whose_home_falls_silent_for_a_while,
        a_guest_who_is_turned_out_after_leaving_a_late_home,
        a_reader_in_a_crowd_who_writes,
        a_home_that_holds_a_spot_check_in_a_crowd,
        a_user_who_fares_no_better_direct_goes_back_to_wait,
        a_liar_is_not_gone_back_to_for_saying_to_wait,
        a_small_groups_tail_that_is_sent_on,
        a_crowds_tail_that_is_sent_on_and_moves_again,
        a_crowds_tail_that_is_sent_on_again_and_again,
        a_home_that_holds_an_early_check_in_a_crowd_and_the_next,
        a_crowd_whose_authority_is_gone_searches_late,
        a_crowds_reopening_tail_that_is_sent_on_keeps_its_turn,
        a_tail_that_keeps_up_stays_while_a_held_request_goes_round,
        a_crowds_tail_whose_home_stands_still_and_goes_on,
        a_full_home_is_left_alone_for_a_whole_rest,
        a_home_that_alone_takes_the_authority_for_down_is_left_only_briefly,
        a_home_that_comes_and_goes,
        anything
    ];
    let mut cases = Vec::new();
    for (name, story) in stories {
        for seed in 1..=100 {
            let has_home = name != "anything" || seed % 4 > 0;
            let mut model = Model::new(has_home, seed);
            story(&mut model);
            if seed == 1 || name == "anything" && seed <= 12 {
                let head = format!(r#""name":"{name}","has_home":{has_home},"outage_limit":2000"#);
                cases.push(format!("{{{head},\"steps\":[\n{}\n]}}", model.steps.join(",\n")));
            }
        }
    }
    let text = format!("{{\"cases\":[\n{}\n]}}\n", cases.join(",\n"));
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../vectors/routes.json");
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(path, &text).unwrap();
    }
    let committed = std::fs::read_to_string(path).unwrap_or_default().replace("\r\n", "\n");
    assert!(committed == text, "vectors/routes.json differs; see vectors/README.md");
}
