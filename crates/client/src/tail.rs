//! One open tail: its frames, its followers, and the watch for a stall.

use std::collections::{BTreeMap, VecDeque};
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use guildhall_host::NetError;
use guildhall_protocol::verify::{Commit, Follower, Lie, SignedFrame, VerifiedSnapshot, Verifier};
use guildhall_protocol::{Frame, Head, StreamId, TailMode, Time};
use tokio::time::{Instant, Sleep, sleep_until};

use crate::heads::SignedHead;
use crate::link::decode_frame;
use crate::question::Connection;
use crate::{CallError, Error, Fault, Group};

/// A stream whose signed time stands still this long has missed three heartbeats.
const STALL: Duration = Duration::from_secs(10);
/// The most frames whose signatures are checked together, and the size at which no more are added.
const TOGETHER_MAX: usize = 32;
const TOGETHER_BYTES_MAX: usize = 256 << 10;

type Received = Result<Option<Bytes>, NetError>;

fn decode_received(received: Received) -> Result<Frame, End> {
    let frame = received.map_err(|error| End::Fault(CallError::from(error).into()))?;
    Ok(decode_frame(&frame.ok_or(End::Renew)?).map_err(Lie::from)?)
}

struct Followed {
    follower: Follower,
    /// The latest time that the current tenure signed for the stream, and when it arrived.
    time: Time,
    advanced: Instant,
}

pub(crate) struct Tail {
    pub connection: Connection,
    streams: BTreeMap<StreamId, Followed>,
    /// Frames that have been taken in, and what came after them if it was no tail frame.
    signed: VecDeque<Result<SignedFrame, Lie>>,
    after: Option<Result<Frame, End>>,
    /// No stream can have stalled before this fires.
    watch: Pin<Box<Sleep>>,
    /// Time in which the application was not reading, and which is not the server's fault.
    away: Duration,
}

/// What a tail brought.
pub(crate) enum News {
    Advanced(Head, Vec<Commit>),
    Chain,
}

/// Why a tail is over.
pub(crate) enum End {
    /// By the server's choice: a handoff, a new stream, or a reader too slow.
    Renew,
    Fault(Fault),
    Final(Error),
}

impl From<Lie> for End {
    fn from(lie: Lie) -> Self {
        Self::Fault(lie.into())
    }
}

impl Tail {
    pub fn new(connection: Connection, snapshot: &VerifiedSnapshot, mode: TailMode) -> Self {
        let (time, advanced) = (snapshot.time(), Instant::now());
        let streams = snapshot.streams().iter().map(|stream| {
            (stream.id(), Followed { follower: Follower::new(stream, mode), time, advanced })
        });
        let watch = Box::pin(sleep_until(advanced + STALL));
        let (signed, after) = (VecDeque::new(), None);
        Self { connection, streams: streams.collect(), signed, after, watch, away: Duration::ZERO }
    }

    pub fn follower(&self, stream: StreamId) -> Option<&Follower> {
        self.streams.get(&stream).map(|followed| &followed.follower)
    }

    pub fn unfollow(&mut self, stream: StreamId) {
        self.streams.remove(&stream);
    }

    pub fn excuse(&mut self, away: Duration) {
        self.away += away;
    }

    /// Waits for a frame that is more than a heartbeat. Safe to cancel.
    pub async fn next(&mut self, group: &Group) -> Result<News, End> {
        loop {
            if let Some(frame) = self.signed.pop_front() {
                match self.advance(group, frame?)? {
                    Some(news) => return Ok(news),
                    None => continue,
                }
            }
            match self.after.take().transpose()? {
                Some(Frame::Chain(part)) => {
                    group.learn(&part, &self.connection.link)?;
                    return Ok(News::Chain);
                }
                Some(Frame::Renew) => return Err(End::Renew),
                Some(Frame::Problem(problem)) => return Err(End::Fault(problem.into())),
                Some(_) => return Err(Lie::Shape.into()),
                None => {}
            }
            // The watch goes first, so that a busy stream cannot cover for a stalled one.
            tokio::select! {
                biased;
                () = &mut self.watch => self.check_stall()?,
                first = self.connection.frames.next_prefixed() => self.take_in(group, first)?,
            }
        }
    }

    /// Checks the signatures of `first` and of the tail frames that have arrived behind it.
    fn take_in(&mut self, group: &Group, first: Received) -> Result<(), End> {
        let (mut next, mut frames, mut bytes) = (Some(first), Vec::new(), 0);
        while let Some(received) = next.take() {
            bytes += received.iter().flatten().map(Bytes::len).sum::<usize>();
            match decode_received(received) {
                Ok(Frame::Tail(frame)) => frames.push(frame),
                other => self.after = Some(other),
            }
            if self.after.is_none() && frames.len() < TOGETHER_MAX && bytes < TOGETHER_BYTES_MAX {
                next = self.connection.frames.next_prefixed().now_or_never();
            }
        }
        group.knowledge().counts.received_bytes += bytes as u64;
        let chain = group.chain().ok_or(End::Renew)?;
        self.signed = SignedFrame::check_all(&chain, frames).into();
        Ok(())
    }

    fn check_stall(&mut self) -> Result<(), End> {
        let (now, away) = (Instant::now(), std::mem::take(&mut self.away));
        let mut oldest = now;
        for followed in self.streams.values_mut() {
            followed.advanced = (followed.advanced + away).min(now);
            oldest = oldest.min(followed.advanced);
        }
        self.watch.as_mut().reset(oldest + STALL);
        if now < oldest + STALL { Ok(()) } else { Err(End::Fault(Fault::Silent)) }
    }

    fn advance(&mut self, group: &Group, checked: SignedFrame) -> Result<Option<News>, End> {
        let frame = checked.frame();
        let &[head] = &frame.statement.value.heads[..] else { return Err(Lie::Shape.into()) };
        // Frames of a stream that the user has just left may still be on their way.
        let Some(followed) = self.streams.get_mut(&head.stream) else { return Ok(None) };
        let chain = group.chain().ok_or(End::Renew)?;
        // Such a frame may lie beyond a seal, and a direct tail would end at the seals anyway.
        if !self.connection.via_home && frame.statement.value.tenure < chain.current().number {
            return Err(End::Renew);
        }
        let verifier = Verifier { chain: &chain, authors: &*group.client().options().authors };
        let update = followed.follower.advance(verifier, &checked)?;
        let knowledge = &mut *group.knowledge();
        if update.tenure() == chain.current().number && update.time() > followed.time {
            (followed.time, followed.advanced) = (update.time(), Instant::now());
            knowledge.raise_time(followed.time, followed.advanced);
        }
        if frame.steps.is_empty() {
            return Ok(None);
        }
        let contradicted = knowledge.heads.contradicted(head.stream, update.commits()).is_some();
        let signed = SignedHead { head, statement: Arc::new(checked.into_frame().statement) };
        if contradicted {
            knowledge.heads.agree(&chain, &signed).map_err(End::Final)?;
            return Err(Lie::Fork.into());
        }
        knowledge.heads.prove(&chain, signed).map_err(End::Final)?;
        knowledge.heads.receipts.confirm(head.stream, update.commits());
        Ok(Some(News::Advanced(head, update.into_commits())))
    }
}
