//! Answers that hold a user up while they say that all is well. Unlike other lies these outlast the
//! storm, so the user's client must get around them by itself.

use std::future::pending;

use futures::{StreamExt, stream};
use guildhall_host::Response;
use guildhall_protocol::limits::STATUS_PERIOD;
use guildhall_protocol::{Frame, Operation, Overload, Request, SecretKey, Status};
use tokio::time::{Instant, sleep_until, timeout};

use super::{Liar, Move, Role};

/// A slow tail takes this many times as long as the true one.
const SLOWDOWN: u32 = 4;

impl Liar {
    /// `answer`, which is in whole frames, or one that stalls in its place.
    pub(super) fn stall(&self, request: &Request, role: Role, answer: Response) -> Response {
        let has_tail = request.ask().is_some_and(
            |ask| matches!(&ask.value.operation, Operation::Open(open) if open.tail.is_some()),
        );
        let made = match has_tail {
            true => [Move::MuteTail, Move::SlowTail]
                .into_iter()
                .find(|made| self.stage().dice.one_in(2) && self.tries(*made)),
            false if matches!(request, Request::ViaHome { .. }) => self.draws(&[Move::FalseWait]),
            false => None,
        };
        let Some(made) = made else { return answer };
        self.count(made, role);
        if made == Move::FalseWait {
            let word = self.false_word(request).map_or(Status::Waiting, Status::Overloaded);
            let statuses = [Status::Waiting, Status::UpstreamDown, Status::Congested, word];
            let status = self.stage().dice.pick(&statuses);
            return with_statuses(stream::pending().boxed(), status);
        }
        // Each frame is read as it comes, so that the real server sees a prompt reader.
        let (sender, receiver) = futures::channel::mpsc::unbounded();
        let reader = guildhall_host::Task::spawn(async move {
            let mut answer = answer;
            while let Some(frame) = answer.next().await {
                let _ = sender.unbounded_send((Instant::now(), frame));
            }
        });
        let held = stream::unfold(
            (receiver, reader, None),
            move |(mut frames, reader, began)| async move {
                if made == Move::MuteTail && began.is_some() {
                    pending::<()>().await;
                }
                let (came, frame) = frames.next().await?;
                if let Some(began) = began {
                    sleep_until(began + (came - began) * SLOWDOWN).await;
                }
                let began = began.or(Frame::snapshot_heads(&frame).map(|_| came));
                Some((frame, (frames, reader, began)))
            },
        );
        with_statuses(held.boxed(), Status::Idle)
    }

    /// That the authority is overloaded, by an earlier tenure's key or a made-up one.
    fn false_word(&self, request: &Request) -> Option<Overload> {
        let ask = &request.ask()?.value;
        let former = self.memory().key_before(ask.group, ask.tenure).map(|(_, key)| key);
        let key = former.unwrap_or_else(|| SecretKey::from_seed([1; 32]));
        Some(Overload::sign(&key, (ask.group, ask.tenure), self.stage().time()))
    }
}

/// Fills each silence of `frames` with `status`.
fn with_statuses(frames: Response, status: Status) -> Response {
    let next = move |mut frames: Response| async move {
        let frame = timeout(STATUS_PERIOD, frames.next()).await;
        Some((frame.unwrap_or_else(|_| Some(Frame::Status(status).to_bytes()))?, frames))
    };
    stream::unfold(frames, next).boxed()
}
