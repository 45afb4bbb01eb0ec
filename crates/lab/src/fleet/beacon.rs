//! All that machines learn of each other outside the product: the time, how far each has come, and
//! the [`News`].
//!
//! A machine trades what it knows of everyone's stage with three others, so that its work does not
//! grow with their number and no one machine is needed to pass the word on. It takes no orders.

use std::collections::HashSet;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::clock::{Reading, SharedClock, machine_origin};
use crate::cluster::process::Process;
use crate::news::{Item, News};
use crate::plan::{MILLISECOND, Micros, SECOND};

const DATAGRAM_BYTES_MAX: usize = 1 << 16;
/// Of news in one answer. The rest comes in later rounds.
const NEWS_BYTES: usize = 16 << 10;
/// Between two trades with the same machine.
pub const ROUND: Duration = Duration::from_millis(250);
/// So many machines follow one machine's clock. A thousand are then two steps from the first.
const FOLLOWERS: usize = 32;
/// Tunnels and address caches forget a peer after about twice this.
const WARM_EVERY: Duration = Duration::from_secs(12);
/// Each pass over the neighbours takes in this many more, so that links open a few at a time.
const WARMED_MORE: usize = 40;
/// How long a machine that is done stays to tell the others so.
const FAREWELL: Duration = Duration::from_secs(5);
const COMPLAIN_EVERY: Duration = Duration::from_secs(30);
const NAMED_MAX: usize = 8;

/// How far a machine has come. None begins the next stage before all have reached this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    Starting,
    Built,
    Serving,
    Ready,
    Drained,
    Closed,
    Read,
    Done,
    Failed,
}

/// One machine's place among the others.
pub struct Place {
    /// Differs between machines that were given different runs.
    pub run: u64,
    pub index: usize,
    /// Every machine's beacon, by index.
    pub addresses: Vec<SocketAddr>,
    /// The machines that have one. The earlier keep time for the later.
    pub attended: Vec<usize>,
    /// The machines that this one's servers or clients will call.
    pub neighbours: Vec<usize>,
    /// All are processes of one machine, so their own times agree already.
    pub has_one_clock: bool,
}

#[derive(Serialize, Deserialize)]
struct Message {
    run: u64,
    is_answer: bool,
    /// The asker's own time.
    asked: Micros,
    /// The shared time, and how far off it may be.
    told: Option<(Micros, Micros)>,
    /// When the last of the machines that `stages` shows to be ready became so.
    last_ready: Micros,
    /// By machine. Empty if the message only keeps a link warm.
    stages: Vec<Stage>,
    /// The summary of the sender's news, and items that the receiver's last summary lacked.
    news: (Vec<u8>, Vec<Item>),
}

#[derive(Default)]
struct Knowledge {
    stages: Vec<Stage>,
    last_ready: Micros,
    clock: SharedClock,
    /// A listed machine that plays another run.
    stranger: Option<SocketAddr>,
    given_up: Vec<usize>,
    longest_round_trip: Micros,
}

/// This machine's beacon, and its view of the others'.
pub struct Beacon {
    place: Place,
    /// Whose clock it follows. The first machine follows none.
    timekeeper: Option<SocketAddr>,
    origin: Instant,
    socket: UdpSocket,
    known: Mutex<Knowledge>,
    pub news: Arc<News>,
}

/// The first few of `machines`, in words.
pub fn name_machines(machines: &[usize]) -> String {
    let named = Vec::from_iter(machines.iter().take(NAMED_MAX).map(usize::to_string)).join(", ");
    match machines.len() {
        1 => format!("machine {named}"),
        ..=NAMED_MAX => format!("machines {named}"),
        count => format!("machines {named} and {} more", count - NAMED_MAX),
    }
}

impl Beacon {
    /// Asks and answers for as long as the process lives.
    pub fn light(place: Place) -> anyhow::Result<Arc<Self>> {
        let Place { index, addresses, attended, .. } = &place;
        let own = addresses[*index];
        let socket = UdpSocket::bind(own).with_context(|| format!("cannot listen on {own}"))?;
        let rank = attended.iter().position(|one| one == index).context("it has no beacon")?;
        let at_rank = |rank: usize| addresses[attended[rank % attended.len()]];
        let leader = rank.checked_sub(1).map(|rank| at_rank(rank / FOLLOWERS));
        // The second goes around a lost machine, and the third out of a lost leader's followers.
        let partners = leader.into_iter().chain([rank + 1, rank + FOLLOWERS + 1].map(at_rank));
        let partners = Vec::from_iter(partners);
        let mut stages = vec![Stage::Done; addresses.len()];
        attended.iter().for_each(|machine| stages[*machine] = Stage::Starting);
        let known = Mutex::new(Knowledge { stages, ..Knowledge::default() });
        let followers = (rank * FOLLOWERS + 1..attended.len()).take(FOLLOWERS).map(at_rank);
        let tree = Vec::from_iter(leader.into_iter().chain(followers));
        let timekeeper = leader.filter(|_| !place.has_one_clock);
        let (origin, news) = (machine_origin(), Arc::default());
        let beacon = Arc::new(Self { place, timekeeper, origin, socket, known, news });
        let [listening, trading, telling, warming] = [(); 4].map(|()| beacon.clone());
        std::thread::spawn(move || telling.pass_news_on(&tree));
        std::thread::spawn(move || listening.listen());
        std::thread::spawn(move || trading.trade(&partners));
        std::thread::spawn(move || warming.keep_links_warm());
        Ok(beacon)
    }

    fn own_time(&self) -> Micros {
        self.origin.elapsed().as_micros() as Micros
    }

    fn tell(&self, known: &Knowledge) -> Option<(Micros, Micros)> {
        self.timekeeper.map_or(Some((self.own_time(), 0)), |_| known.clock.tell(self.own_time()))
    }

    /// Sends a question, or the answer to one. What is lost is sent again in the next round.
    fn send(&self, to: SocketAddr, answers: Option<Micros>, with_stages: bool, items: Vec<Item>) {
        let summary = if with_stages { self.news.summary() } else { Vec::new() };
        let known = self.known.lock();
        let message = Message {
            run: self.place.run,
            stages: if with_stages { known.stages.clone() } else { Vec::new() },
            news: (summary, items),
            last_ready: known.last_ready,
            is_answer: answers.is_some(),
            asked: answers.unwrap_or_else(|| self.own_time()),
            told: self.tell(&known),
        };
        drop(known);
        let _ = bcs::to_bytes(&message).map(|bytes| self.socket.send_to(&bytes, to));
    }

    fn listen(&self) {
        let listed: HashSet<_> = self.place.addresses.iter().collect();
        let mut datagram = vec![0; DATAGRAM_BYTES_MAX];
        loop {
            if let Ok((bytes, from)) = self.socket.recv_from(&mut datagram)
                && let now = self.own_time()
                && listed.contains(&from)
                && let Ok(message) = bcs::from_bytes::<Message>(&datagram[..bytes])
            {
                self.hear(from, &message, now);
                let is_trade = message.run == self.place.run && !message.stages.is_empty();
                let lacked = is_trade.then(|| self.news.beyond(&message.news.0, NEWS_BYTES));
                let lacked = lacked.unwrap_or_default();
                if !message.is_answer {
                    self.send(from, Some(message.asked), is_trade, lacked);
                } else if !lacked.is_empty() {
                    // The one who was asked hears news too, or it would never reach a leader.
                    self.send(from, None, true, lacked);
                }
            }
        }
    }

    fn hear(&self, from: SocketAddr, message: &Message, now: Micros) {
        let known = &mut *self.known.lock();
        if message.run != self.place.run {
            return known.stranger = Some(from);
        }
        message.news.1.iter().for_each(|item| self.news.hear(item.clone()));
        known.last_ready = known.last_ready.max(message.last_ready);
        for (ours, theirs) in known.stages.iter_mut().zip(&message.stages) {
            *ours = (*ours).max(*theirs);
        }
        if message.is_answer && (0..=now).contains(&message.asked) {
            known.longest_round_trip = known.longest_round_trip.max(now - message.asked);
            if let Some(told) = message.told.filter(|_| self.timekeeper == Some(from)) {
                known.clock.hear(Reading { asked: message.asked, answered: now, told });
            }
        }
    }

    fn trade(&self, partners: &[SocketAddr]) {
        for partner in partners.iter().cycle() {
            self.send(*partner, None, true, Vec::new());
            std::thread::sleep(ROUND / partners.len() as u32);
        }
    }

    /// Starts a trade up and down the tree of clocks whenever there is news.
    fn pass_news_on(&self, tree: &[SocketAddr]) {
        let mut news = self.news.subscribe();
        loop {
            tree.iter().for_each(|peer| self.send(*peer, None, true, Vec::new()));
            let _ = futures::executor::block_on(news.changed());
        }
    }

    /// Some networks take seconds over a first packet to a peer, which is none of the product's doing.
    fn keep_links_warm(&self) {
        let Place { neighbours, addresses, index, .. } = &self.place;
        for pass in (1..).take_while(|_| !neighbours.is_empty()) {
            let count = neighbours.len().min(pass * WARMED_MORE);
            for neighbour in neighbours.iter().cycle().skip(*index).take(count) {
                self.send(addresses[*neighbour], None, false, Vec::new());
                std::thread::sleep(WARM_EVERY / count as u32);
            }
        }
    }

    /// Waits until all have reached `stage`, or for `limit`. Returns those that have not.
    fn wait(&self, stage: Stage, limit: Duration) -> anyhow::Result<Vec<usize>> {
        let (began, mut complain_at) = (Instant::now(), COMPLAIN_EVERY);
        loop {
            let mut known = self.known.lock();
            let now = self.tell(&known).map(|told| told.0);
            // A machine that does not know the time yet is not ready.
            if stage != Stage::Ready || now.is_some() {
                if stage == Stage::Ready && known.stages[self.place.index] < stage {
                    known.last_ready = known.last_ready.max(now.unwrap_or(0));
                }
                known.stages[self.place.index] = stage.max(known.stages[self.place.index]);
            }
            let failed = known.stages.iter().position(|stage| *stage == Stage::Failed);
            match (known.stranger, failed) {
                _ if stage > Stage::Ready => {}
                (Some(peer), _) => bail!("{peer} has another scenario, seed, host list or day"),
                (_, Some(machine)) => bail!("machine {machine} has failed"),
                (None, None) => {}
            }
            let is_late = |one: &usize| known.stages[*one] < stage && !known.given_up.contains(one);
            let late = Vec::from_iter((0..known.stages.len()).filter(is_late));
            drop(known);
            if late.is_empty() || began.elapsed() > limit {
                return Ok(late);
            } else if began.elapsed() > complain_at {
                eprintln!("           not {stage:?} yet: {}", name_machines(&late));
                complain_at += COMPLAIN_EVERY;
            }
            std::thread::sleep(ROUND / 5);
        }
    }

    /// Announces `stage`, and waits for all to reach it. Before the run, one that has not within
    /// `limit` stops all. After it the others go on, since what they saw is worth keeping.
    pub fn reach(&self, stage: Stage, limit: Duration) -> anyhow::Result<()> {
        let late = self.wait(stage, limit)?;
        let may_go_on = late.is_empty() || stage > Stage::Ready;
        ensure!(may_go_on, "not {stage:?} within {limit:?}: {}", name_machines(&late));
        self.known.lock().given_up.extend(late);
        Ok(())
    }

    /// Waits until all are ready. Every machine then works out the same start, in shared time and
    /// far enough ahead for the word to have gone round.
    pub fn agree_on_start(&self, limit: Duration) -> anyhow::Result<Micros> {
        self.reach(Stage::Ready, limit)?;
        let lead = 3 * SECOND + 8 * MILLISECOND * self.place.attended.len() as Micros;
        Ok(self.known.lock().last_ready + lead)
    }

    /// When it is `at` in shared time, as far as is known now.
    pub fn instant(&self, at: Micros) -> Instant {
        let own_time = self.own_time();
        let now = self.tell(&self.known.lock()).map_or(own_time, |told| told.0);
        self.origin + Duration::from_micros((at - now + own_time).max(0) as u64)
    }

    /// Leaves setup out of [`Self::findings`].
    pub fn start_measuring(&self) {
        let mut known = self.known.lock();
        known.clock.forget_errors();
        known.longest_round_trip = 0;
    }

    /// How far its clock may have been off, its longest round trip, and whom it stopped waiting for.
    pub fn findings(&self) -> (Micros, Micros, Vec<usize>) {
        let known = self.known.lock();
        let error = self.tell(&known).map_or(0, |told| told.1);
        (error, known.longest_round_trip, known.given_up.clone())
    }

    /// Tells all not to wait for the process at `index`, should it end without a word. The thread
    /// ends with it, and says whether that ended well.
    pub fn mind(self: Arc<Self>, index: usize, process: Process) -> JoinHandle<bool> {
        std::thread::spawn(move || {
            let is_done = process.wait().is_ok_and(|status| status.success());
            if !is_done {
                self.known.lock().stages[index] = Stage::Failed;
            }
            is_done
        })
    }

    /// Tells the others how this machine ended, for as long as they may need to hear it.
    pub fn go_out(&self, failed: bool) {
        let _ = self.wait(if failed { Stage::Failed } else { Stage::Done }, FAREWELL);
        std::thread::sleep(ROUND * 4);
    }
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;

    use super::*;
    use crate::news::Topic;

    const LONG: Duration = Duration::from_secs(60);

    /// Lights all of `count` beacons but `absent`, and runs `part` for each.
    fn each<T: Send>(
        (port, count): (u16, usize),
        absent: &[usize],
        part: impl Fn(usize, &Beacon) -> T + Sync,
    ) -> Vec<T> {
        let [low, high, ..] = std::process::id().to_le_bytes();
        let address = |index| SocketAddr::from(([127, 250 + high % 5, low, index as u8 + 1], port));
        let play = |index| {
            let (addresses, attended) = ((0..count).map(address).collect(), (0..count).collect());
            let place = Place {
                run: 1,
                index,
                addresses,
                attended,
                neighbours: Vec::new(),
                has_one_clock: false,
            };
            part(index, &Beacon::light(place).unwrap())
        };
        std::thread::scope(|scope| {
            let present = (0..count).filter(|index| !absent.contains(index));
            let threads = Vec::from_iter(present.map(|index| scope.spawn(move || play(index))));
            threads.into_iter().map(|thread| thread.join().unwrap()).collect()
        })
    }

    #[test]
    fn machines_two_steps_apart_agree_on_the_start() {
        let starts = each((7_391, 70), &[], |_, beacon| beacon.agree_on_start(LONG).unwrap());
        assert!(starts.iter().all(|start| *start == starts[0]), "{starts:?}");
    }

    #[test]
    fn news_that_fills_many_datagrams_reaches_every_machine() {
        let word = |index: u32| vec![index as u8; 1_000];
        each((7_395, 70), &[], |index, beacon| {
            for own in (0..400).filter(|topic| topic % 70 == index as u32) {
                beacon.news.publish(Topic::Handoff(own), &word(own));
            }
            for topic in 0..400 {
                let heard = block_on(beacon.news.wait_for(Topic::Handoff(topic)));
                assert_eq!(heard, Some(word(topic)));
            }
        });
    }

    #[test]
    fn the_word_goes_round_lost_timekeepers_and_only_they_are_given_up() {
        each((7_392, 70), &[0, 1], |_, beacon| {
            let is_heard = || beacon.wait(Stage::Drained, ROUND).unwrap() == [0, 1];
            assert!((0..240).any(|_| is_heard()));
            beacon.reach(Stage::Drained, ROUND).unwrap();
            assert!(beacon.wait(Stage::Closed, LONG).unwrap().is_empty());
            assert_eq!(beacon.findings().2, [0, 1]);
        });
    }

    #[test]
    fn before_the_run_a_missing_or_failed_machine_stops_all_and_is_named() {
        each((7_393, 3), &[2], |_, beacon| {
            let error = beacon.reach(Stage::Built, ROUND).unwrap_err().to_string();
            assert!(error.starts_with("not Built within") && error.ends_with('2'), "{error}");
        });
        each((7_394, 3), &[], |index, beacon| match index {
            1 => beacon.go_out(true),
            _ => {
                let error = beacon.reach(Stage::Built, LONG).unwrap_err();
                assert_eq!(error.to_string(), "machine 1 has failed");
            }
        });
    }
}
