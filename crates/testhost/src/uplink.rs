//! A site's link to the rest of the world: slow, far and lossy.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt};
use guildhall_host::RoundTrip;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until};

use crate::World;
use crate::traffic::{PACKET_BYTES, Progress};

/// The calls of a connection take turns in pieces of this size, as with HTTP/2.
const PIECE_BYTES: usize = 12 * PACKET_BYTES;
/// What a socket takes before it has sent it, at least and at most. Between these it is twice
/// what the path holds, as in Linux. Whatever is written next waits behind that.
const BUFFER_PIECES: [u32; 2] = [16, 256];
/// A socket's buffer, whatever its size, is this many permits.
const BUFFER_PERMITS: u32 = 1 << 16;
/// How far one message runs ahead of its reader.
const WINDOW_PIECES: usize = 64;
/// Servers spread what they send each other over this many connections.
const POOL: usize = 16;

/// What traffic meets on its way into or out of a site.
#[derive(Clone, Copy, Debug, Default)]
pub struct Uplink {
    /// Each way, shared equally by the connections that have something to send.
    pub bits_per_s: Option<u64>,
    /// One way.
    pub delay: Duration,
    /// One packet in this many is lost, which holds its connection up for a round trip.
    pub loss_odds: Option<u64>,
    /// The most that one connection carries, which is what loss leaves of TCP's window.
    pub connection_bytes_per_s: Option<u64>,
}

/// One direction of an uplink.
#[derive(Clone)]
pub(crate) struct Hop {
    uplink: Uplink,
    busy_until: Arc<Mutex<Instant>>,
    bytes: Progress,
    /// Of the pieces that are crossing it, and no slower one.
    crossing_bytes: Progress,
}

/// For each address in a site, the ways out and in.
pub(crate) type Sites = BTreeMap<String, Arc<[Hop; 2]>>;

/// One direction of a connection.
pub(crate) struct Socket {
    buffer: Arc<Semaphore>,
    turn: tokio::sync::Mutex<()>,
    /// When each connection of the pool may send again.
    paces: Mutex<Vec<Instant>>,
}

impl Socket {
    pub fn new(is_pooled: bool) -> Arc<Self> {
        let paces = Mutex::new(vec![Instant::now(); if is_pooled { POOL } else { 1 }]);
        let buffer = Arc::new(Semaphore::new(BUFFER_PERMITS as usize));
        Arc::new(Self { buffer, turn: Default::default(), paces })
    }
}

impl World {
    /// Puts these nodes in one site, behind `uplink`. Traffic among them does not cross it.
    pub fn set_uplink(&self, site: &[impl AsRef<str>], uplink: Uplink) {
        let hop = || Hop {
            uplink,
            busy_until: Arc::new(Instant::now().into()),
            bytes: <_>::default(),
            crossing_bytes: <_>::default(),
        };
        let (hops, sites) = (Arc::new([hop(), hop()]), &mut *self.0.sites.lock());
        sites.extend(site.iter().map(|address| (address.as_ref().into(), hops.clone())));
    }

    /// The bytes that have left and entered the site of `address`, since it got its uplink.
    pub fn uplink_bytes(&self, address: &str) -> [u64; 2] {
        let hops = self.0.sites.lock().get(address).cloned();
        hops.map_or([0; 2], |hops| hops.each_ref().map(|hop| hop.bytes.load(Ordering::Relaxed)))
    }

    /// The uplinks between two nodes.
    pub(crate) fn hops(&self, from: &str, to: &str) -> Vec<Hop> {
        let sites = self.0.sites.lock();
        match (sites.get(from), sites.get(to)) {
            (Some(one), Some(other)) if Arc::ptr_eq(one, other) => Vec::new(),
            (from, to) => {
                from.map(|it| &it[0]).into_iter().chain(to.map(|it| &it[1])).cloned().collect()
            }
        }
    }

    pub(crate) fn uplink_delay(&self, from: &str, to: &str) -> Duration {
        self.hops(from, to).iter().map(|hop| hop.uplink.delay).sum()
    }

    /// What TCP would measure, if an uplink limits the rate.
    pub(crate) fn queued_round_trip(&self, from: &str, to: &str) -> Option<RoundTrip> {
        let wait = |hop: &Hop| {
            let bytes = hop.crossing_bytes.load(Ordering::Relaxed) as usize + PIECE_BYTES;
            Some(time_for(bytes, hop.uplink.bits_per_s?))
        };
        let queued = self.hops(from, to).iter().filter_map(wait).max()?;
        Some(RoundTrip { smoothed: self.round_trip(from, to) + queued, queued: Some(queued) })
    }

    /// `chunks` as they arrive, in pieces. What the socket has taken is sent even if this is dropped.
    pub(crate) fn cross(
        &self,
        (socket, progress): (Arc<Socket>, Progress),
        [from, to]: [Arc<str>; 2],
        chunks: BoxStream<'static, Bytes>,
    ) -> BoxStream<'static, Bytes> {
        let pieces = chunks.flat_map(|chunk| {
            let starts = (0..chunk.len().max(1)).step_by(PIECE_BYTES);
            stream::iter(starts.map(move |at| chunk.slice(at..chunk.len().min(at + PIECE_BYTES))))
        });
        let paces = socket.paces.lock().clone();
        let (world, least_busy) = (self.clone(), (0..paces.len()).min_by_key(|&it| paces[it]));
        let sent = pieces.then(move |piece| {
            let (world, socket, progress) = (world.clone(), socket.clone(), progress.clone());
            let (from, to) = (from.clone(), to.clone());
            async move {
                let hops = world.hops(&from, &to);
                let rate = hops.iter().filter_map(|hop| hop.uplink.connection_bytes_per_s).min();
                if let Some((rate, index)) = rate.zip(least_busy) {
                    let time = time_for(piece.len(), rate * 8);
                    let start = book(&mut socket.paces.lock()[index], time);
                    until_near(start).await;
                }
                let share = BUFFER_PERMITS / buffer_pieces(&hops);
                let room = socket.buffer.clone().acquire_many_owned(share).await;
                [tokio::spawn(async move {
                    let turn = socket.turn.lock().await;
                    world.send_packets(&hops, [&from, &to], piece.len(), &progress).await;
                    drop((turn, room));
                    world.travel(&from, &to).await;
                    piece
                })]
            }
        });
        let arrived = sent.map(|[piece]| piece).buffered(WINDOW_PIECES);
        arrived.filter_map(async |piece| piece.ok()).boxed()
    }

    async fn send_packets(&self, hops: &[Hop], ends: [&str; 2], bytes: usize, progress: &Progress) {
        let slowest = hops.iter().min_by_key(|hop| hop.uplink.bits_per_s.unwrap_or(u64::MAX));
        let crossing = || slowest.into_iter().map(|hop| &hop.crossing_bytes);
        crossing().for_each(|it| _ = it.fetch_add(bytes as u64, Ordering::Relaxed));
        for start in (0..bytes.max(1)).step_by(PACKET_BYTES) {
            let size = PACKET_BYTES.min(bytes - start);
            for Hop { uplink, busy_until, bytes, .. } in hops {
                bytes.fetch_add(size as u64, Ordering::Relaxed);
                let time = uplink.bits_per_s.map_or(Duration::ZERO, |rate| time_for(size, rate));
                let start = book(&mut busy_until.lock(), time);
                until_near(start + time).await;
                if uplink.loss_odds.is_some_and(|odds| self.0.random.below(odds) == 0) {
                    sleep(2 * self.uplink_delay(ends[0], ends[1])).await;
                }
            }
            self.note_progress(ends, progress);
        }
        crossing().for_each(|it| _ = it.fetch_sub(bytes as u64, Ordering::Relaxed));
    }
}

fn buffer_pieces(hops: &[Hop]) -> u32 {
    let round_trip = 2 * hops.iter().map(|hop| hop.uplink.delay).sum::<Duration>();
    let rate = hops.iter().filter_map(|hop| hop.uplink.bits_per_s).min().unwrap_or(u64::MAX);
    let pieces = (2 * round_trip).div_duration_f64(time_for(PIECE_BYTES, rate));
    (pieces as u32).clamp(BUFFER_PIECES[0], BUFFER_PIECES[1])
}

fn time_for(bytes: usize, bits_per_s: u64) -> Duration {
    Duration::from_nanos(bytes as u64 * 8_000_000_000 / bits_per_s.max(1))
}

/// Takes the next free `time` of something that is `busy_until` then. Returns its start.
pub(crate) fn book(busy_until: &mut Instant, time: Duration) -> Instant {
    let start = Instant::now().max(*busy_until);
    *busy_until = start + time;
    start
}

/// Timers round up to whole milliseconds, which would cap a connection at 1,000 packets a second.
pub(crate) async fn until_near(time: Instant) {
    let early = time - Duration::from_millis(1);
    if early > Instant::now() {
        sleep_until(early).await;
    }
}
