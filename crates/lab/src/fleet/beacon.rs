//! All that machines learn of each other outside the product: the time, and how far each has come.
//!
//! A beacon answers any datagram of its own size with its status. It takes no orders.

use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use guildhall_host::{Clock, SystemClock};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::plan::{Micros, SECOND};

const DATAGRAM_BYTES: usize = 64;
/// How long a round waits for late answers, and the least time between rounds.
const ROUND: Duration = Duration::from_millis(250);
/// Between two questions, so that a thousand answers do not overflow the socket.
const ASK_EVERY: Duration = Duration::from_micros(200);
/// Of these, the answer with the shortest round trip gives the offset.
const SURVEY_ROUNDS: usize = 12;
/// A machine that has not answered for this long is lost, or was never started.
const SILENCE_MAX: Duration = Duration::from_secs(180);
/// How long a machine that is done stays to tell the others so.
const FAREWELL: Duration = Duration::from_secs(5);

/// How far a machine has come. None begins the next stage before all have reached this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    Starting,
    Built,
    Serving,
    Online,
    Ready,
    Drained,
    Closed,
    Read,
    Done,
    Failed,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Status {
    /// Differs between machines that were given different runs.
    run: u64,
    stage: Stage,
    /// When it became ready.
    ready: Micros,
    /// The shared clock's reading at `origin`.
    clock_at_origin: Micros,
}

/// One answer: the asker's time as they sent it, the answerer's time, and its status.
type Answer = (Micros, Micros, Status);

/// Another machine, as seen from this one.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Sounding {
    pub round_trip: Micros,
    /// How far its clock is ahead, if the way there is as long as the way back.
    pub offset: Micros,
}

/// This machine's beacon, and its view of the others'.
pub struct Beacon {
    origin: Instant,
    status: Arc<Mutex<Status>>,
    /// Every machine that has a beacon, this one included.
    peers: Vec<SocketAddr>,
    asking: UdpSocket,
}

fn reading(origin: Instant, status: &Mutex<Status>) -> Micros {
    status.lock().clock_at_origin + origin.elapsed().as_micros() as Micros
}

impl Beacon {
    /// Answers on `own` for as long as the process lives.
    pub fn light(own: SocketAddr, peers: Vec<SocketAddr>, run: u64) -> anyhow::Result<Self> {
        let socket = UdpSocket::bind(own).with_context(|| format!("cannot listen on {own}"))?;
        let (origin, clock_at_origin) = (Instant::now(), SystemClock.wall().as_micros() as Micros);
        let status = Status { run, stage: Stage::Starting, ready: 0, clock_at_origin };
        let status = Arc::new(Mutex::new(status));
        let shown = status.clone();
        std::thread::spawn(move || {
            let mut datagram = [0; DATAGRAM_BYTES];
            loop {
                if let Ok((DATAGRAM_BYTES, asker)) = socket.recv_from(&mut datagram) {
                    let asked = Micros::from_le_bytes(std::array::from_fn(|at| datagram[at]));
                    let now = reading(origin, &shown);
                    let answer: Answer = (asked, now, *shown.lock());
                    let _ = bcs::to_bytes(&answer).map(|answer| socket.send_to(&answer, asker));
                }
            }
        });
        let asking = UdpSocket::bind((own.ip(), 0))?;
        asking.set_read_timeout(Some(ROUND / 10))?;
        Ok(Self { origin, status, peers, asking })
    }

    fn now(&self) -> Micros {
        reading(self.origin, &self.status)
    }

    /// Asks each of `peers` once, and returns the answers that came.
    fn round(&self, peers: &[SocketAddr]) -> Vec<(SocketAddr, Sounding, Status)> {
        let ask = || {
            for peer in peers {
                let mut datagram = [0; DATAGRAM_BYTES];
                datagram[..size_of::<Micros>()].copy_from_slice(&self.now().to_le_bytes());
                // A lost question is asked again in the next round.
                let _ = self.asking.send_to(&datagram, peer);
                std::thread::sleep(ASK_EVERY);
            }
            std::thread::sleep(ROUND);
        };
        std::thread::scope(|scope| {
            let (asker, mut answers) = (scope.spawn(ask), Vec::new());
            let mut datagram = [0; DATAGRAM_BYTES];
            while !asker.is_finished() {
                let Ok((bytes, peer)) = self.asking.recv_from(&mut datagram) else { continue };
                let (now, answer) = (self.now(), bcs::from_bytes::<Answer>(&datagram[..bytes]));
                if let Some((asked, theirs, status)) = answer.ok().filter(|_| peers.contains(&peer))
                {
                    let round_trip = now.saturating_sub(asked);
                    let offset = theirs.saturating_sub(asked.midpoint(now));
                    answers.push((peer, Sounding { round_trip, offset }, status));
                }
            }
            answers
        })
    }

    /// Announces `stage`, and waits until all have reached it. Returns when the last became ready.
    pub fn reach(&self, stage: Stage) -> anyhow::Result<Micros> {
        self.wait_for_all(stage, SILENCE_MAX)
    }

    fn wait_for_all(&self, stage: Stage, silence_max: Duration) -> anyhow::Result<Micros> {
        let (now, mut status) = (self.now(), self.status.lock());
        (status.stage, status.ready) =
            (stage, if stage == Stage::Ready { now } else { status.ready });
        let (run, mut last_ready) = (status.run, status.ready);
        drop(status);
        let mut awaited = Vec::from_iter(self.peers.iter().map(|peer| (*peer, Instant::now())));
        while !awaited.is_empty() {
            for (peer, _, status) in self.round(&Vec::from_iter(awaited.iter().map(|one| one.0))) {
                ensure!(status.run == run, "{peer} has another scenario, seed, host list or day");
                ensure!(status.stage != Stage::Failed, "{peer} has failed");
                last_ready = last_ready.max(status.ready);
                awaited.retain(|one| one.0 != peer || status.stage < stage);
                awaited
                    .iter_mut()
                    .filter(|one| one.0 == peer)
                    .for_each(|one| one.1 = Instant::now());
            }
            if let Some((peer, _)) = awaited.iter().find(|one| one.1.elapsed() > silence_max) {
                bail!("{peer} has been silent for {silence_max:?}");
            }
        }
        Ok(last_ready)
    }

    /// Sounds every machine, in the order of the list. This also warms the links to them.
    pub fn survey(&self) -> anyhow::Result<Vec<Sounding>> {
        self.sound(&self.peers)
    }

    fn sound(&self, peers: &[SocketAddr]) -> anyhow::Result<Vec<Sounding>> {
        let answers = Vec::from_iter((0..SURVEY_ROUNDS).flat_map(|_| self.round(peers)));
        let best = |peer: &SocketAddr| {
            let own = answers.iter().filter(|answer| answer.0 == *peer).map(|answer| answer.1);
            own.min_by_key(|one| one.round_trip).with_context(|| format!("{peer} does not answer"))
        };
        peers.iter().map(best).collect()
    }

    /// Adopts the first machine's time. The system's clock is left alone.
    pub fn set_clock(&self) -> anyhow::Result<()> {
        let first = self.sound(&self.peers[..1])?[0];
        if self.peers[0].ip() != self.asking.local_addr()?.ip() {
            self.status.lock().clock_at_origin += first.offset;
        }
        Ok(())
    }

    /// Waits until all are ready. Every machine then works out the same start, far enough ahead
    /// for the slowest to have done so.
    pub fn agree_on_start(&self) -> anyhow::Result<Instant> {
        let rounds = (ROUND + ASK_EVERY * self.peers.len() as u32).as_micros() as Micros * 8;
        let start = self.reach(Stage::Ready)? + rounds + SECOND;
        let left = u64::try_from(start - self.now()).context("this machine missed the start")?;
        Ok(Instant::now() + Duration::from_micros(left))
    }

    /// Tells the others how this machine ended, for as long as they may need to hear it.
    pub fn go_out(&self, failed: bool) {
        if failed {
            self.status.lock().stage = Stage::Failed;
            std::thread::sleep(FAREWELL);
        } else {
            // The run is whole by now, whoever has left already.
            let _ = self.wait_for_all(Stage::Done, FAREWELL);
            std::thread::sleep(ROUND * 4);
        }
    }
}
