//! What messages and connections cost, on links that carry only so many packets a second.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use guildhall_host::{Lane, Stage};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::World;
use crate::node::Process;
use crate::uplink::{Socket, book, until_near};

/// What one packet carries.
pub(crate) const PACKET_BYTES: usize = 1400;
/// TCP's, and then TLS's.
const HANDSHAKE_ROUND_TRIPS: u64 = 2;

/// What has crossed one node's link, both ways.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// With acknowledgements and handshakes.
    pub packets: u64,
    /// Connections that others began to open to it.
    pub handshakes: u64,
}

#[derive(Default)]
pub(crate) struct Traffic {
    handshake_packets: u64,
    links: BTreeMap<String, Link>,
}

/// A link with a capacity.
struct Link {
    packet_time: Duration,
    busy_until: Instant,
    usage: Usage,
}

/// One process's connections, by address and lane.
pub(crate) type Connections = Mutex<BTreeMap<(Arc<str>, Lane), Connection>>;

/// See [`guildhall_host::Net::progress`].
pub(crate) type Progress = Arc<AtomicU64>;

#[derive(Clone)]
pub(crate) struct Connection {
    /// Closes when the process that accepted the connection ends.
    callee: watch::Receiver<()>,
    pub stage: watch::Receiver<Stage>,
    /// How long its first round trip waited at full links.
    pub queued: Arc<Mutex<Duration>>,
    /// One for each direction, held while a message's packets pass. Each thus has one packet at a
    /// time in a link's queue, and so gets an equal share of the link, as with TCP.
    turns: [Arc<tokio::sync::Mutex<()>>; 2],
    /// The same across an uplink: from the caller, and back.
    pub sockets: [Arc<Socket>; 2],
}

impl World {
    /// Limits a node's link to this many packets a second, both ways together. A message takes one
    /// packet for each 1,400 bytes, and one for its acknowledgement. None is dropped: each waits.
    pub fn set_capacity(&self, address: &str, packets_per_s: u32) {
        let packet_time = Duration::from_secs(1) / packets_per_s.max(1);
        let link = Link { packet_time, busy_until: Instant::now(), usage: Usage::default() };
        self.0.traffic.lock().links.insert(address.into(), link);
    }

    /// Makes a process's first call to each address and lane wait for two round trips, which carry
    /// this many packets in all. A connection lasts until either process ends. At 0, the default,
    /// connections cost nothing.
    pub fn set_handshake_price(&self, packets: u64) {
        self.0.traffic.lock().handshake_packets = packets;
    }

    /// What has crossed a node's link since it was given a capacity.
    pub fn usage(&self, address: &str) -> Usage {
        self.0.traffic.lock().links.get(address).map_or(Usage::default(), |link| link.usage)
    }

    /// The open connection from `caller` to `to`.
    pub(crate) async fn connect(
        &self,
        caller: &Process,
        (to, lane): (&Arc<str>, Lane),
    ) -> Option<Connection> {
        let (own, from) = (&caller.connections, &caller.node.state.address);
        let callee = self.existing(to)?.running.lock().as_ref()?.alive.subscribe();
        let connection = {
            let mut own = own.lock();
            let key = (to.clone(), lane);
            match own.get(&key).filter(|open| open.callee.same_channel(&callee)) {
                Some(open) => open.clone(),
                None => {
                    let queued = Arc::<Mutex<Duration>>::default();
                    let stage = self.handshake(
                        from.clone(),
                        to.clone(),
                        caller.progress_at(to),
                        queued.clone(),
                    );
                    let sockets = [(); 2].map(|()| Socket::new(caller.key.is_some()));
                    let connection =
                        Connection { callee, stage, queued, turns: Default::default(), sockets };
                    own.insert(key, connection.clone());
                    connection
                }
            }
        };
        let mut stage = connection.stage.clone();
        while *stage.borrow_and_update() != Stage::Open && stage.changed().await.is_ok() {}
        Some(connection)
    }

    /// Goes on if the call that began it is dropped. Once it is closed, no further flight begins.
    fn handshake(
        &self,
        from: Arc<str>,
        to: Arc<str>,
        progress: Progress,
        queued: Arc<Mutex<Duration>>,
    ) -> watch::Receiver<Stage> {
        let (world, mut traffic) = (self.clone(), self.0.traffic.lock());
        traffic.links.get_mut(&*to).into_iter().for_each(|link| link.usage.handshakes += 1);
        let (packets, flights) = (traffic.handshake_packets, 2 * HANDSHAKE_ROUND_TRIPS);
        if packets == 0 {
            return watch::channel(Stage::Open).1;
        }
        let (stage, stages) = watch::channel(Stage::Dialling);
        tokio::spawn(async move {
            for flight in (0..flights).take_while(|_| !stage.is_closed()) {
                let (sender, receiver) = if flight % 2 == 0 { (&from, &to) } else { (&to, &from) };
                let began = Instant::now();
                world.pass((packets + flight) / flights, [sender, receiver], &<_>::default()).await;
                if flight < 2 {
                    *queued.lock() += began.elapsed();
                }
                world.travel(sender, receiver).await;
                progress.fetch_add(flight % 2, Ordering::Relaxed);
                if flight % 2 == 1 {
                    stage.send_replace(if flight == 1 { Stage::Connected } else { Stage::Open });
                }
            }
        });
        stages
    }

    /// Takes as long as the links of `ends` need for a message. What has been handed to a
    /// connection uses them even if its call is dropped meanwhile.
    pub(crate) async fn transmit(
        &self,
        (by, progress): (Option<&Connection>, Progress),
        ends: [&str; 2],
        bytes: usize,
    ) {
        if !ends.iter().any(|end| self.0.traffic.lock().links.contains_key(*end)) {
            return;
        }
        let turn = by.map(|by| by.turns[usize::from(ends[0] < ends[1])].clone());
        let (world, turn) = (self.clone(), turn.unwrap_or_default());
        let [from, to] = ends.map(String::from);
        let task = tokio::spawn(async move {
            let _turn = turn.lock().await;
            world
                .pass(bytes.div_ceil(PACKET_BYTES).max(1) as u64 + 1, [&from, &to], &progress)
                .await;
        });
        let _ = task.await;
    }

    async fn pass(&self, packets: u64, ends: [&str; 2], progress: &Progress) {
        for _ in 0..packets {
            for end in ends {
                let turn = self.0.traffic.lock().links.get_mut(end).map(|link| {
                    link.usage.packets += 1;
                    book(&mut link.busy_until, link.packet_time)
                });
                if let Some(turn) = turn {
                    until_near(turn).await;
                }
            }
            self.note_progress(ends, progress);
        }
    }

    /// Counts a packet, unless it is held up.
    pub(crate) fn note_progress(&self, [from, to]: [&str; 2], progress: &Progress) {
        let is_carried = self.0.links.borrow().carries(from, to);
        progress.fetch_add(is_carried.into(), Ordering::Relaxed);
    }
}
