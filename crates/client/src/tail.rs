//! One open tail: its frames and its followers.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use guildhall_link::decode_frame;
use guildhall_protocol::limits::STATUS_PERIOD;
use guildhall_protocol::verify::{
    Commit, Follower, Lie, SignedFrame, VerifiedSnapshot, VerifiedStream, Verifier,
};
use guildhall_protocol::{Frame, Head, Modes, Statement, Status, StreamId};

use crate::connection::{Connection, Received};
use crate::router::Way;
use crate::state::heads::SignedHead;
use crate::{CallError, Error, Fault, Group};

/// The most frames whose signatures are checked together, and the size at which no more are added.
const TOGETHER_MAX: usize = 32;
const TOGETHER_BYTES_MAX: usize = 256 << 10;

fn decode_received(received: Received) -> Result<Frame, End> {
    let frame = received.map_err(|error| End::Fault(CallError::from(error).into()))?;
    Ok(decode_frame(&frame.ok_or(End::Renew)?).map_err(Lie::from)?)
}

pub(crate) struct Tail {
    pub connection: Connection,
    streams: BTreeMap<StreamId, Box<Follower>>,
    /// The streams that ended with the reader's removal, each with its position.
    removals: BTreeMap<StreamId, u64>,
    /// Frames that have been taken in, and what came after them if it was no tail frame.
    signed: VecDeque<Result<SignedFrame, Lie>>,
    after: Option<Result<Frame, End>>,
    /// The group's [breaks](crate::group::Reader::breaks) when it began. It crosses no loss.
    breaks: u64,
}

/// What a tail brought.
pub(crate) enum News {
    Advanced(Head, Vec<Commit>),
    Chain,
    Status(Status),
    Offers,
    /// Not from the tail: its spot checks need a look.
    Checked,
}

/// Why a tail is over.
pub(crate) enum End {
    /// By the router's choice, or the server's: a handoff, a new stream, or a reader too slow.
    Renew,
    /// It is too far behind a spot check, though its server has said nothing false.
    Late,
    Fault(Fault),
    Final(Error),
}

impl From<Lie> for End {
    fn from(lie: Lie) -> Self {
        Self::Fault(lie.into())
    }
}

impl Tail {
    pub fn new(
        connection: Connection,
        snapshot: &VerifiedSnapshot,
        modes: &Modes,
        breaks: u64,
    ) -> Self {
        let follower = |stream: &VerifiedStream| {
            (stream.id(), Box::new(Follower::new(stream, modes.of(stream.id()))))
        };
        let streams = snapshot.streams().iter().map(follower).collect();
        let (removals, signed, after) = Default::default();
        Self { connection, streams, removals, signed, after, breaks }
    }

    pub fn follower(&self, stream: StreamId) -> Option<&Follower> {
        self.streams.get(&stream).map(Box::as_ref)
    }

    /// Whether it has brought all that a spot check has `shown`, and follows nothing else.
    pub fn has_reached(&self, shown: &Statement) -> bool {
        let is_met = |head: &Head| match self.streams.get(&head.stream).map(|it| it.tip()) {
            // A former authority can sign any number of commits, but none of its successor's.
            Some(tip) => tip.size() > head.position && tip.tenure() >= shown.tenure,
            // A head beyond the removal means that the reader has come back.
            None => self.removals.get(&head.stream).is_some_and(|&at| head.position < at),
        };
        let still_in = shown.heads.iter().filter(|head| self.streams.contains_key(&head.stream));
        still_in.count() >= self.streams.len() && shown.heads.iter().all(is_met)
    }

    /// How many of the commits that a spot check has `shown` it has yet to bring, of the streams that it follows.
    pub fn shortfall(&self, shown: &Statement) -> u64 {
        let lacked = |head: &Head| {
            let size = self.streams.get(&head.stream)?.tip().size();
            Some(head.position.saturating_add(1).saturating_sub(size))
        };
        shown.heads.iter().filter_map(lacked).fold(0, u64::saturating_add)
    }

    /// Ends a stream at the commit that removed the reader.
    pub fn unfollow(&mut self, removal: Head) {
        self.streams.remove(&removal.stream);
        self.removals.insert(removal.stream, removal.position);
    }

    /// Waits for the next news. Safe to cancel.
    pub async fn next(&mut self, group: &Group) -> Result<News, End> {
        loop {
            if let Some(frame) = self.signed.pop_front() {
                match self.advance(group, frame?)? {
                    Some(news) => {
                        self.connection.stay();
                        return Ok(news);
                    }
                    None => continue,
                }
            }
            match self.after.take().transpose()? {
                Some(frame) if frame.is_later() => return Err(End::Fault(Fault::LaterFrame)),
                Some(Frame::Chain(part)) => {
                    group.learn(&part, &self.connection.link).map_err(End::Fault)?;
                    return Ok(News::Chain);
                }
                Some(Frame::Status(status)) => {
                    self.connection.take_status(group, status).map_err(End::Fault)?;
                    return Ok(News::Status(status));
                }
                Some(Frame::Offers) => return Ok(News::Offers),
                Some(Frame::Renew) => return Err(End::Renew),
                Some(Frame::Problem(problem)) => return Err(End::Fault(problem.into())),
                Some(_) => return Err(Lie::Shape.into()),
                None => {}
            }
            let first = self.connection.next(group).await.map_err(End::Fault)?;
            self.take_in(group, first)?;
        }
    }

    /// Checks the signatures of `first` and of the tail frames that have arrived behind it.
    fn take_in(&mut self, group: &Group, first: Received) -> Result<(), End> {
        self.connection.reply.expect_within(STATUS_PERIOD);
        let (mut next, mut frames, mut bytes) = (Some(first), Vec::new(), 0);
        while let Some(received) = next.take() {
            bytes += received.iter().flatten().map(Bytes::len).sum::<usize>();
            match decode_received(received) {
                Ok(Frame::Tail(frame)) => frames.push(frame),
                other => self.after = Some(other),
            }
            if self.after.is_none() && frames.len() < TOGETHER_MAX && bytes < TOGETHER_BYTES_MAX {
                next = self.connection.reply.frames.next_prefixed().now_or_never();
            }
        }
        group.finder().counts.received_bytes += bytes as u64;
        let chain = group.chain().ok_or(End::Renew)?;
        let verifier = Verifier { chain: &chain, authors: &*group.client().options().authors };
        self.signed = SignedFrame::check_all(verifier, frames).into();
        Ok(())
    }

    fn advance(&mut self, group: &Group, checked: SignedFrame) -> Result<Option<News>, End> {
        let frame = checked.frame();
        let &[head] = &frame.statement.value.heads[..] else { return Err(Lie::Shape.into()) };
        // Frames of a stream that the user has just left may still be on their way.
        let Some(follower) = self.streams.get_mut(&head.stream) else { return Ok(None) };
        let chain = group.chain().ok_or(End::Renew)?;
        // Such a frame may lie beyond a seal, and a direct tail would end at the seals anyway.
        if self.connection.way == Way::Direct
            && frame.statement.value.tenure < chain.current().number
            || self.breaks != group.reader().breaks
        {
            return Err(End::Renew);
        }
        let verifier = Verifier { chain: &chain, authors: &*group.client().options().authors };
        let from = follower.head();
        let update = follower.advance(verifier, &checked)?;
        let knowledge = &mut *group.knowledge();
        let contradicted =
            knowledge.reader.heads.contradicted(head.stream, update.commits()).is_some();
        let signed = SignedHead { head, statement: Arc::new(checked.into_frame().statement) };
        if contradicted {
            knowledge.reader.heads.agree(&chain, &signed).map_err(End::Final)?;
            return Err(Lie::Fork.into());
        }
        knowledge.reader.heads.hindsight.check(&chain, update.commits())?;
        knowledge
            .reader
            .heads
            .prove(&chain, signed, Some(from), update.commits())
            .map_err(End::Final)?;
        Ok(Some(News::Advanced(head, update.into_commits())))
    }
}
