//! One direction of a TCP connection, with delay, loss, a shared rate, cuts and slow reading.

use std::future::poll_fn;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};

use super::{Cut, ReplicaId};

const CHUNK_BYTES: usize = 64 << 10;
/// A slow reader takes one packet at a time, so that the sender feels it.
const PACKET_BYTES: usize = 1_460;
const CHUNKS_IN_FLIGHT_MAX: usize = 256;
/// Timers fire on the next whole millisecond, and so are about this late.
const TIMER_LATENESS: Duration = Duration::from_millis(1);
/// The least time that TCP takes to repair a loss.
const REPAIR_MIN: Duration = Duration::from_millis(10);

/// A rate that all its users share.
pub struct Bottleneck {
    bytes_per_s: f64,
    free_at: Mutex<Instant>,
}

impl Bottleneck {
    pub fn new(bits_per_s: f64) -> Arc<Self> {
        Arc::new(Self { bytes_per_s: bits_per_s / 8.0, free_at: Mutex::new(Instant::now()) })
    }

    /// When `bytes` sent now will have passed.
    fn pass(&self, bytes: usize) -> Instant {
        let mut free_at = self.free_at.lock();
        *free_at =
            Instant::now().max(*free_at) + Duration::from_secs_f64(bytes as f64 / self.bytes_per_s);
        *free_at
    }
}

/// How a slow client reads.
#[derive(Clone)]
pub struct SlowReading {
    pub rate: Option<Arc<Bottleneck>>,
    pub stall: Duration,
    pub stall_every: Duration,
    /// When one of its stalls begins.
    pub first_stall: Instant,
}

impl SlowReading {
    fn reads_at(&self, bytes: usize) -> Instant {
        let at = self.rate.as_ref().map_or_else(Instant::now, |rate| rate.pass(bytes));
        let Some(since) = at.checked_duration_since(self.first_stall) else { return at };
        let into_round = since.as_micros() % self.stall_every.as_micros().max(1);
        at + self.stall.saturating_sub(Duration::from_micros(into_round as u64))
    }
}

/// What lies between a sender and a receiver. An end that is `None` is a client.
#[derive(Clone)]
pub struct Wire {
    pub from: Option<ReplicaId>,
    pub to: Option<ReplicaId>,
    pub delay: Duration,
    pub jitter: Duration,
    pub loss_share: f64,
    pub rate: Option<Arc<Bottleneck>>,
    pub slow: Option<SlowReading>,
    pub cuts: watch::Receiver<Vec<Cut>>,
}

/// Empty at the end. It reads onto the stack, so an idle wire keeps no buffer.
fn poll_chunk(
    from: &mut (impl AsyncRead + Unpin),
    context: &mut Context,
    bytes_max: usize,
) -> Poll<Bytes> {
    let mut space = [MaybeUninit::uninit(); CHUNK_BYTES];
    let mut buffer = ReadBuf::uninit(&mut space[..bytes_max]);
    let _ = ready!(Pin::new(from).poll_read(context, &mut buffer));
    Poll::Ready(Bytes::copy_from_slice(buffer.filled()))
}

impl Wire {
    /// Whether it holds no byte up, unless it is cut or its reader is slow.
    pub fn is_instant(&self) -> bool {
        (self.delay + self.jitter).is_zero() && self.loss_share == 0.0 && self.rate.is_none()
    }

    /// TCP hides a loss from its user: the bytes arrive a round trip late, and hold up the rest.
    fn arrival(&self, bytes: usize) -> Instant {
        let sent = self.rate.as_ref().map_or_else(Instant::now, |rate| rate.pass(bytes));
        let intact = (1.0 - self.loss_share).powi(bytes.div_ceil(PACKET_BYTES) as i32);
        let lost = rand::random::<f64>() >= intact;
        let repair = if lost { (self.delay * 2).max(REPAIR_MIN) } else { Duration::ZERO };
        sent + self.delay + self.jitter.mul_f64(rand::random()) + repair
    }

    /// Carries bytes until either end is done. A cut holds them, as TCP would until it heals.
    pub async fn carry(self, mut from: impl AsyncRead + Unpin, mut to: impl AsyncWrite + Unpin) {
        let (chunk_bytes, in_flight) = match self.slow {
            Some(_) => (PACKET_BYTES, 1),
            None => (CHUNK_BYTES, CHUNKS_IN_FLIGHT_MAX),
        };
        let (sender, mut arriving) = mpsc::channel(in_flight);
        let mut cuts = self.cuts.clone();
        let send = async {
            loop {
                let chunk = poll_fn(|context| poll_chunk(&mut from, context, chunk_bytes)).await;
                let (bytes, chunk) = (chunk.len(), (self.arrival(chunk.len()), chunk));
                if sender.send(chunk).await.is_err() || bytes == 0 {
                    std::future::pending::<()>().await;
                }
            }
        };
        let deliver = async {
            while let Some((mut at, chunk)) = arriving.recv().await {
                at = self.slow.as_ref().map_or(at, |slow| slow.reads_at(chunk.len()).max(at));
                if at > Instant::now() + TIMER_LATENESS / 2 {
                    sleep_until(at - TIMER_LATENESS).await;
                }
                let is_open =
                    |cuts: &Vec<Cut>| !cuts.iter().any(|cut| cut.blocks(self.from, self.to));
                let healed = cuts.wait_for(is_open).await.is_ok();
                if !healed || chunk.is_empty() || to.write_all(&chunk).await.is_err() {
                    break;
                }
            }
        };
        tokio::select! {
            () = deliver => {}
            () = send => {}
        }
    }
}
