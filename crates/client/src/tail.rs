//! One open tail: its frames, its followers, and the watch for a stall.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use guildhall_protocol::verify::{Commit, Follower, Lie, VerifiedSnapshot, Verifier};
use guildhall_protocol::{Frame, Head, StreamId, TailFrame, TailMode, Time};
use tokio::time::{Instant, Sleep, sleep_until};

use crate::heads::SignedHead;
use crate::link::decode_frame;
use crate::question::Connection;
use crate::{CallError, Error, Fault, Group};

/// A stream whose signed time stands still this long has missed three heartbeats.
const STALL: Duration = Duration::from_secs(10);

struct Followed {
    follower: Follower,
    /// The latest time that the current tenure signed for the stream, and when it arrived.
    time: Time,
    advanced: Instant,
}

pub(crate) struct Tail {
    pub connection: Connection,
    streams: BTreeMap<StreamId, Followed>,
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
        Self { connection, streams: streams.collect(), watch, away: Duration::ZERO }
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
            // The watch goes first, so that a busy stream cannot cover for a stalled one.
            let frame = tokio::select! {
                biased;
                () = &mut self.watch => {
                    self.check_stall()?;
                    continue;
                }
                frame = self.connection.frames.next_prefixed() => frame,
            };
            let frame = frame.map_err(|error| End::Fault(CallError::from(error).into()))?;
            let frame = frame.ok_or(End::Renew)?;
            group.knowledge().counts.received_bytes += frame.len() as u64;
            match decode_frame(&frame).map_err(Lie::from)? {
                Frame::Tail(frame) => {
                    if let Some(news) = self.advance(group, frame)? {
                        return Ok(news);
                    }
                }
                Frame::Chain(part) => {
                    group.learn(&part, &self.connection.link)?;
                    return Ok(News::Chain);
                }
                Frame::Renew => return Err(End::Renew),
                Frame::Problem(problem) => return Err(End::Fault(problem.into())),
                _ => return Err(Lie::Shape.into()),
            }
        }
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

    fn advance(&mut self, group: &Group, frame: TailFrame) -> Result<Option<News>, End> {
        let &[head] = &frame.statement.value.heads[..] else { return Err(Lie::Shape.into()) };
        // Frames of a stream that the user has just left may still be on their way.
        let Some(followed) = self.streams.get_mut(&head.stream) else { return Ok(None) };
        let chain = group.chain().ok_or(End::Renew)?;
        // Such a frame may lie beyond a seal, and a direct tail would end at the seals anyway.
        if !self.connection.via_home && frame.statement.value.tenure < chain.current().number {
            return Err(End::Renew);
        }
        let verifier = Verifier { chain: &chain, authors: &*group.client().options().authors };
        let update = followed.follower.advance(verifier, &frame)?;
        let knowledge = &mut *group.knowledge();
        if update.tenure() == chain.current().number && update.time() > followed.time {
            (followed.time, followed.advanced) = (update.time(), Instant::now());
            knowledge.raise_time(followed.time, followed.advanced);
        }
        if frame.steps.is_empty() {
            return Ok(None);
        }
        let contradicted = knowledge.heads.contradict(head.stream, update.commits());
        let signed = SignedHead { head, statement: Arc::new(frame.statement) };
        if contradicted {
            knowledge.heads.agree(&chain, &signed).map_err(End::Final)?;
            return Err(Lie::Fork.into());
        }
        knowledge.heads.prove(&chain, signed).map_err(End::Final)?;
        Ok(Some(News::Advanced(head, update.into_commits())))
    }
}
