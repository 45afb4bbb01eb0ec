//! The network between a run's processes: delay, partitions and slow readers.
//!
//! Servers reach each other through relays. The lab's clients pass the relays by, and put the
//! same `wire` under their own connections.

mod addresses;
mod wire;

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

pub use addresses::{Addresses, ReplicaId, Spread};
use futures::future::BoxFuture;
use guildhall_host::{Lane, Task};
use guildhall_net::{ByteStream, Dial};
use rand::Rng;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, sleep};
use tokio_util::io::InspectReader;
use wire::{Bottleneck, SlowReading, Wire};

use crate::news::{News, Topic};
use crate::plan::{Plan, ServerNumber, UserNumber, sequence};
use crate::scenario::{self, CutFrom};

/// What a slow client's socket and the wire after it may hold.
const SLOW_BUFFER_BYTES: u32 = 16 << 10;
const BUFFER_BYTES: usize = 256 << 10;
/// A tail keeps this for as long as it is open. The wire holds the rest of a snapshot meanwhile.
const LIVE_BUFFER_BYTES: usize = 4 << 10;

/// How many sockets one process has for clients and relays. Its other files are for its own use.
pub fn sockets_max() -> usize {
    let files = guildhall_net::raise_open_file_limit().min(Semaphore::MAX_PERMITS);
    files - files / 10
}

/// One replica's partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    pub replica: ReplicaId,
    pub from: CutFrom,
    pub one_way: bool,
}

impl Cut {
    fn blocks(&self, from: Option<ReplicaId>, to: Option<ReplicaId>) -> bool {
        let loses = |other: Option<ReplicaId>| {
            self.from == CutFrom::Everyone
                || other.is_some_and(|peer| peer.server == self.replica.server)
        };
        let struck = Some(self.replica);
        (from == struck && loses(to)) || (!self.one_way && to == struck && loses(from))
    }
}

/// A link between sites, with the rate of one of its directions.
type OneWay = (scenario::Link, Option<Arc<Bottleneck>>);

/// The conditions of one run.
pub struct Network {
    pub addresses: Addresses,
    plan: Arc<Plan>,
    spec: scenario::Network,
    /// By the sites at the sending and the receiving end.
    links: HashMap<(usize, usize), OneWay>,
    cuts: watch::Sender<Vec<Cut>>,
    /// A fault may cut any client's connection, so each needs a wire.
    cuts_clients: bool,
    /// What is left of this process's files for clients' and relays' sockets.
    sockets: Arc<Semaphore>,
    sockets_spare: usize,
    sockets_lacked: AtomicU64,
}

impl Network {
    /// Of a run on one machine.
    pub fn new(plan: Arc<Plan>, addresses: Addresses) -> Arc<Self> {
        let spec = plan.scenario.network.clone().unwrap_or_default();
        let mut links = HashMap::new();
        for link in &spec.links {
            let site =
                |name: &String| spec.sites.iter().position(|site| site.name == *name).unwrap_or(0);
            let [near, far] = link.between.each_ref().map(site);
            for ends in [(near, far), (far, near)] {
                links.insert(
                    ends,
                    (link.clone(), link.mbit_s.map(|mbit| Bottleneck::new(mbit * 1e6))),
                );
            }
        }
        let cuts_clients =
            plan.scenario.faults.iter().any(|fault| fault.cuts() == Some(CutFrom::Everyone));
        Self::with(plan, addresses, (spec, links), cuts_clients)
    }

    fn with(
        plan: Arc<Plan>,
        addresses: Addresses,
        (spec, links): (scenario::Network, HashMap<(usize, usize), OneWay>),
        cuts_clients: bool,
    ) -> Arc<Self> {
        let cuts = watch::Sender::default();
        let sockets = sockets_max();
        Arc::new(Self {
            addresses,
            plan,
            spec,
            links,
            cuts,
            cuts_clients,
            sockets: Arc::new(Semaphore::new(sockets)),
            sockets_spare: sockets / 32,
            sockets_lacked: 0.into(),
        })
    }

    /// The longest delay and the greatest loss that its wires add, if they add any.
    pub fn describe(&self) -> Option<String> {
        let scenario::Network { site_rtt_ms, replica_rtt_ms, client_rtt_ms, links, .. } =
            &self.spec;
        let near = [*site_rtt_ms, *replica_rtt_ms, *client_rtt_ms];
        let rtt_ms = links.iter().map(|link| link.rtt_ms).chain(near).fold(0.0, f64::max);
        let losses = links.iter().map(|link| link.loss_share);
        let percent = 100.0 * losses.fold(self.spec.client_loss_share, f64::max);
        (rtt_ms + percent > 0.0)
            .then(|| format!("round trips of up to {rtt_ms} ms, and a loss of up to {percent}%"))
    }

    /// How often a client or a relay had to do without a socket, or wait for one.
    pub fn sockets_lacked(&self) -> u64 {
        self.sockets_lacked.load(Ordering::Relaxed)
    }

    /// Whether all sockets are taken but a few, which those under way may need. That is a lack.
    pub fn lacks_spare_sockets(&self) -> bool {
        let lacks = self.sockets.available_permits() < self.sockets_spare;
        self.sockets_lacked.fetch_add(lacks.into(), Ordering::Relaxed);
        lacks
    }

    fn take_sockets(&self, count: u32) -> io::Result<OwnedSemaphorePermit> {
        let taken = self.sockets.clone().try_acquire_many_owned(count);
        self.note_lack(taken.map_err(|_| Errno::MFILE.into()))
    }

    /// Counts a failure for want of files or ports.
    fn note_lack<T>(&self, result: io::Result<T>) -> io::Result<T> {
        let cause = result.as_ref().err().and_then(Errno::from_io_error);
        let lacks = matches!(cause, Some(Errno::MFILE | Errno::NFILE | Errno::ADDRNOTAVAIL));
        self.sockets_lacked.fetch_add(lacks.into(), Ordering::Relaxed);
        result
    }

    /// Between machines the delay is the real network's, so this adds none.
    pub fn spread(plan: Arc<Plan>, addresses: Addresses) -> Arc<Self> {
        Self::with(plan, addresses, Default::default(), false)
    }

    pub fn cut(&self, cut: Cut) {
        self.cuts.send_modify(|cuts| cuts.push(cut));
    }

    pub fn heal(&self, healed: Cut) {
        self.cuts.send_modify(|cuts| _ = cuts.extract_if(.., |cut| *cut == healed).next());
    }

    /// Keeps the partitions of all processes of a machine alike: the one with the servers makes
    /// them, and the others copy it.
    pub async fn share_cuts(self: Arc<Self>, news: Arc<News>) {
        let mut made = self.cuts.subscribe();
        for topic in (0..).map(Topic::Cuts) {
            if self.addresses.is_elsewhere() {
                self.cuts.send_replace(news.wait_for(topic).await.unwrap_or_default());
            } else if made.changed().await.is_ok() {
                news.publish(topic, &*made.borrow_and_update());
            }
        }
    }

    /// The wire between two ends, each a server or else a user of that server.
    fn wire(&self, from: (ServerNumber, Option<usize>), to: (ServerNumber, Option<usize>)) -> Wire {
        let site = |(server, process): (ServerNumber, Option<usize>)| {
            let planned = &self.plan.federation.servers[server];
            process.map_or(planned.site, |process| planned.site_of(process))
        };
        let is_inside = from.0 == to.0 && site(from) == site(to);
        let link = self.links.get(&(site(from), site(to))).filter(|_| !is_inside);
        let has_client = from.1.is_none() || to.1.is_none();
        let rtt_ms = match (is_inside, has_client) {
            (true, true) => 0.0,
            (true, false) => self.spec.replica_rtt_ms,
            (false, _) => link.map_or(self.spec.site_rtt_ms, |link| link.0.rtt_ms),
        } + if has_client { self.spec.client_rtt_ms } else { 0.0 };
        let loss_share = link.map_or(0.0, |link| link.0.loss_share);
        let client_loss_share = if has_client { self.spec.client_loss_share } else { 0.0 };
        let one_way = |rtt_ms: f64| Duration::from_secs_f64(rtt_ms / 2e3);
        let end =
            |(server, replica): (_, Option<usize>)| Some(ReplicaId { server, replica: replica? });
        Wire {
            from: end(from),
            to: end(to),
            delay: one_way(rtt_ms),
            jitter: one_way(link.map_or(0.0, |link| link.0.jitter_ms)),
            loss_share: loss_share + client_loss_share * (1.0 - loss_share),
            rate: link.and_then(|link| link.1.clone()),
            slow: None,
            cuts: self.cuts.subscribe(),
        }
    }

    /// Starts a relay in front of each of `replicas`, if the run needs relays.
    pub fn relay(self: &Arc<Self>, replicas: &[ReplicaId]) -> io::Result<Vec<Task>> {
        let relay = |id: &ReplicaId| {
            let listener = guildhall_net::listen(self.addresses.public(*id))?;
            Ok(Task::spawn(self.clone().accept(listener, *id)))
        };
        replicas.iter().filter(|_| self.addresses.relayed).map(relay).collect()
    }

    async fn accept(self: Arc<Self>, listener: TcpListener, id: ReplicaId) {
        loop {
            let Ok((caller, address)) = self.note_lack(listener.accept().await) else {
                sleep(Duration::from_millis(50)).await;
                continue;
            };
            let Some(from) = self.addresses.owner(address.ip()) else { continue };
            let (from, to) = ((from.server, Some(from.replica)), (id.server, Some(id.replica)));
            let (there, back) = (self.wire(from, to), self.wire(to, from));
            let (network, listen) = (self.clone(), self.addresses.listen(id));
            tokio::spawn(async move {
                if let Ok(_both) = network.take_sockets(2)
                    && let Ok(()) = caller.set_nodelay(true)
                    && let Ok(callee) = network.note_lack(connect(listen, &there, false).await)
                {
                    join(caller, callee, there, back).await;
                }
            });
        }
    }

    /// How a user's client connects. `None` is the lab itself, which is never slow.
    pub fn dialer(self: &Arc<Self>, home: ServerNumber, user: Option<UserNumber>) -> Arc<dyn Dial> {
        let slow = user.and_then(|user| {
            let block = self.plan.slowness(user)?;
            let stall_every = Duration::from_secs_f64(block.stall_every_s.unwrap_or(1.0));
            let phase =
                stall_every.mul_f64(sequence(self.plan.seed, "stall", user.into()).random());
            Some(SlowReading {
                rate: block.kbit_s.map(|kbit| Bottleneck::new(kbit * 1e3)),
                stall: Duration::from_secs_f64(block.stall_s),
                stall_every,
                first_stall: Instant::now() + phase,
            })
        });
        Arc::new(Dialer { network: self.clone(), home, slow })
    }
}

/// Connects after the round trip that TCP's handshake takes on `wire`.
async fn connect(address: SocketAddr, wire: &Wire, slow: bool) -> io::Result<TcpStream> {
    if !wire.delay.is_zero() {
        sleep(wire.delay * 2).await;
    }
    let socket = guildhall_net::socket_for(address)?;
    // Users have machines of their own. Here their closed connections would use up the ports.
    // A server resets its connections to other servers, and a relay passes that on.
    if wire.from.is_none_or(|from| wire.to.is_none_or(|to| to.server != from.server)) {
        socket.set_zero_linger()?;
    }
    if slow {
        socket.set_recv_buffer_size(SLOW_BUFFER_BYTES)?;
    }
    socket.connect(address).await
}

async fn join(caller: impl ByteStream, callee: TcpStream, there: Wire, back: Wire) {
    let (from_caller, to_caller) = tokio::io::split(caller);
    let (from_callee, to_callee) = callee.into_split();
    tokio::select! {
        () = there.carry(from_caller, to_callee) => {}
        () = back.carry(from_callee, to_caller) => {}
    }
}

/// The stream, which holds `permit` for as long as it lives.
fn counted(stream: impl ByteStream, permit: OwnedSemaphorePermit) -> Box<dyn ByteStream> {
    Box::new(InspectReader::new(stream, move |_: &[u8]| debug_assert_eq!(permit.num_permits(), 1)))
}

struct Dialer {
    network: Arc<Network>,
    home: ServerNumber,
    slow: Option<SlowReading>,
}

impl Dial for Dialer {
    fn dial(
        &self,
        address: SocketAddr,
        lane: Lane,
    ) -> BoxFuture<'static, io::Result<Box<dyn ByteStream>>> {
        let network = &self.network;
        let id = network.addresses.owner(address.ip());
        let address = id.map_or(address, |id| network.addresses.listen(id));
        let near = (self.home, None);
        let far = id.map_or(near, |id| (id.server, Some(id.replica)));
        let there = network.wire(near, far);
        let back = (network.cuts_clients || self.slow.is_some() || !there.is_instant())
            .then(|| Wire { slow: self.slow.clone(), ..network.wire(far, near) });
        let slow = self.slow.is_some();
        let network = network.clone();
        Box::pin(async move {
            let permit = network.take_sockets(1)?;
            let socket = network.note_lack(connect(address, &there, slow).await)?;
            let Some(back) = back else { return Ok(counted(socket, permit)) };
            let (ours, theirs) = tokio::io::duplex(match lane {
                _ if slow => SLOW_BUFFER_BYTES as usize,
                Lane::Live => LIVE_BUFFER_BYTES,
                _ => BUFFER_BYTES,
            });
            tokio::spawn(join(theirs, socket, there, back));
            Ok(counted(ours, permit))
        })
    }
}
