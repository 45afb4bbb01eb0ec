//! One outage under a steady load, on links that can fill.
//!
//! Members at four homes read and write, and newcomers join. They come at a fixed rate,
//! whatever became of those before them.

use std::sync::Arc;
use std::time::Duration;

use guildhall_client::{Client, Error, Group, Session, View};
use guildhall_host::Task;
use guildhall_testhost::Usage;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use crate::dice::{Dice, ms, seconds};
use crate::faults::{self, Fault};
use crate::operator::Operator;
use crate::plan::Plan;
use crate::{Cast, Stage};

const MEMBERS: usize = 400;
/// Members who keep a tail open. Checking what they are sent is most of what a run costs.
const READERS: usize = 24;
const HOMES: usize = 4;
/// One request in so many is a join, and the rest are writes.
const JOIN_EVERY: usize = 5;
const REQUEST_GAP: Duration = ms(20);
/// At each of the authority's replicas.
const PACKETS_PER_S: u32 = 2700;
/// TCP's three, and TLS's flights with their acknowledgements.
const HANDSHAKE_PACKETS: u64 = 12;

const BEFORE: Duration = seconds(5);
const OUTAGE: Duration = seconds(12);
const AFTER: Duration = seconds(20);
/// Requests are counted from the start of the outage until this long after its end.
const AFTERMATH: Duration = seconds(5);
/// A request that takes longer, or fails, shows that service has not recovered.
const PROMPT: Duration = seconds(1);

/// What happens to the authority for 12 s.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outage {
    /// Nothing does.
    None,
    /// Its leader is down.
    LeaderDown,
    /// Its leader is paused.
    LeaderPaused,
    /// Its leader cannot reach the other two.
    LeaderStranded,
    /// Two replicas are down.
    NoQuorum,
    /// All three are down.
    AllDown,
    /// All three are paused.
    AllPaused,
}

/// What an [`Outage`] led to.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Stampede {
    /// Requests sent to the authority for each that a user made, in the outage and the 5 s after it.
    pub amplification: f64,
    /// From the outage's end to the last request that then failed or took over a second. The load
    /// goes on for 20 s.
    pub recovery: Duration,
    /// Requests that failed, at any time.
    pub failures: usize,
    /// Connections opened to the authority from the outage's start on.
    pub handshakes: u64,
    /// The share of the busiest replica's link that the load took before the outage.
    pub calm_share: f64,
}

struct Load {
    cast: Cast,
    homes: Vec<Arc<Operator>>,
    /// When each request was made, and how long it took if it succeeded.
    requests: Mutex<Vec<(Instant, Option<Duration>)>>,
}

/// Runs the load through `outage`, on this thread.
pub fn stampede(seed: u64, outage: Outage) -> Stampede {
    guildhall_testhost::run(async {
        let dice = Dice::new(seed);
        let plan = Plan { circles: 0, delay_max: ms(20), ..Plan::calm(&dice) };
        let mut cast = Cast::new(&Stage::new(dice, plan));
        cast.populate().await.expect("nothing has failed yet");
        let home = |index| Operator::new(&cast.stage, &format!("home-{index}-"), 1, None);
        let homes: Vec<_> = (0..HOMES).map(home).collect();
        homes.iter().for_each(|home| home.start(0));
        let load = Arc::new(Load { cast, homes, requests: Mutex::default() });
        let figures = load.clone().run(outage).await;
        // A server and the world that it runs in hold each other.
        load.cast.replicas().for_each(|(operator, replica)| operator.kill(replica));
        load.homes.iter().for_each(|home| home.kill(0));
        figures
    })
}

impl Load {
    async fn run(self: Arc<Self>, outage: Outage) -> Stampede {
        let (cast, stage) = (&self.cast, &self.cast.stage);
        let chain = cast.groups[0].handles[0].chain().expect("it was just founded");
        let (authority, mut tails) = (cast.operator(chain.current().server), Vec::new());
        let mut members = Vec::new();
        for index in 0..MEMBERS {
            let session = self.join(self.register(index).await).await.expect("nothing has failed");
            members.push(session.group().clone());
            tails.extend((index < READERS).then(|| Task::spawn(follow(session))));
        }
        let hint = authority.hint();
        hint.addresses.iter().for_each(|address| stage.world.set_capacity(address, PACKETS_PER_S));
        stage.world.set_handshake_price(HANDSHAKE_PACKETS);
        let usage = || hint.addresses.iter().map(|address| stage.world.usage(address));
        let handshakes = || usage().map(|Usage { handshakes, .. }| handshakes).sum::<u64>();
        let counts = || (stage.requests.lock()[&hint.server.0], self.requests.lock().len());

        let traffic = Task::spawn(self.clone().make_requests(members));
        sleep(BEFORE).await;
        let calm_packets = usage().map(|usage| usage.packets).max().unwrap_or(0);
        let (handshakes_before, before) = (handshakes(), counts());
        outage.strike(cast, authority);
        sleep(OUTAGE).await;
        faults::mend(cast);
        let ended = Instant::now();
        sleep(AFTERMATH).await;
        let after = counts();
        sleep_until(ended + AFTER).await;
        drop(traffic);
        sleep(PROMPT).await;

        let requests = self.requests.lock();
        let slow = requests.iter().filter(|(_, took)| took.is_none_or(|took| took > PROMPT));
        Stampede {
            amplification: (after.0 - before.0) as f64 / (after.1 - before.1) as f64,
            recovery: slow.map(|(made, _)| *made - ended).max().unwrap_or_default(),
            failures: requests.iter().filter(|(_, took)| took.is_none()).count(),
            handshakes: handshakes() - handshakes_before,
            calm_share: calm_packets as f64 / (f64::from(PACKETS_PER_S) * BEFORE.as_secs_f64()),
        }
    }

    async fn register(&self, index: usize) -> Client {
        let (name, home) = (format!("member{index}"), self.homes[index % HOMES].hint());
        let client = self.cast.client(&name, &self.cast.stage.dice.key(), Some(home), None);
        client.register(&name).await.expect("homes do not fail");
        client
    }

    async fn join(&self, client: Client) -> Result<Session, Error> {
        client.join(&self.cast.groups[0].link, &View { first_screen: 10, ..View::default() }).await
    }

    async fn make_requests(self: Arc<Self>, members: Vec<Group>) {
        for index in MEMBERS.. {
            let member = self.cast.stage.dice.pick(&members);
            tokio::spawn(self.clone().make_request(index, member));
            sleep(REQUEST_GAP).await;
        }
    }

    async fn make_request(self: Arc<Self>, index: usize, member: Group) {
        let newcomer = match index.is_multiple_of(JOIN_EVERY) {
            true => Some(self.register(index).await),
            false => None,
        };
        let (made, number) = (Instant::now(), self.requests.lock().len());
        self.requests.lock().push((made, None));
        let is_done = match newcomer {
            Some(client) => self.join(client).await.is_ok(),
            None => member.send_text(member.id().stream(), "hello").await.is_ok(),
        };
        self.requests.lock()[number].1 = is_done.then(|| made.elapsed());
    }
}

/// Reads a tail, as an app that tries again a second after each error.
pub async fn follow(mut session: Session) {
    loop {
        match session.next().await {
            Ok(Some(_)) => {}
            Ok(None) => return,
            Err(_) => sleep(seconds(1)).await,
        }
    }
}

impl Outage {
    fn strike(self, cast: &Cast, authority: &Arc<Operator>) {
        let (fault, replicas) = match self {
            Self::None => return,
            Self::LeaderDown => (Fault::Kill, 1),
            Self::LeaderPaused => (Fault::Pause, 1),
            Self::LeaderStranded => (Fault::Strand, 1),
            Self::NoQuorum => (Fault::Kill, 2),
            Self::AllDown => (Fault::Kill, 3),
            Self::AllPaused => (Fault::Pause, 3),
        };
        let leader = authority.leader().expect("it has been serving");
        (0..replicas).for_each(|step| faults::inflict(cast, authority, (leader + step) % 3, fault));
    }
}
