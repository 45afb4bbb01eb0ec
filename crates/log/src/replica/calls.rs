//! Requests to peers.

use std::time::Duration;

use bytes::Bytes;
use guildhall_host::{Call, Frames, Lane, NetError, Route};
use tokio::time::{Instant, timeout};

use crate::entry::Mark;
use crate::replica::Replica;
use crate::timing::SHORT_CALL;
use crate::wire::{Answer, Letter, Request};

const ANSWER_BYTES_MAX: usize = 4 << 10;
const MANIFEST_BYTES_MAX: usize = 1 << 30;

#[derive(Debug, thiserror::Error)]
pub enum CallError {
    #[error(transparent)]
    Net(#[from] NetError),
    #[error("no answer in time")]
    Silent,
    #[error("the peer is starting, has disk trouble, or does not lead")]
    Refused,
    #[error("the answer does not fit the request; check the replicas' addresses and versions")]
    Unfitting,
    #[error("this replica's disk is in trouble")]
    OwnDisk,
    #[error("the peer lacks entries that were trimmed")]
    NeedsRefill,
}

impl Replica {
    pub fn letter<T>(&self, to: usize, nonce: u64, body: T) -> Letter<T> {
        let clock = self.time.lock().reading(self.host.clock.wall());
        let loss_term = self.losses.latest();
        Letter { from: self.config.replica as u8, to: to as u8, nonce, clock, loss_term, body }
    }

    /// Takes in what every message says, before anything is done about its body.
    pub fn open_letter<T>(&self, letter: Letter<T>) -> T {
        self.time.lock().hear(letter.from.into(), letter.clock);
        self.losses.find(letter.loss_term);
        letter.body
    }

    pub async fn call(
        &self,
        peer: usize,
        request: Request,
        limit: Duration,
    ) -> Result<Answer, CallError> {
        let exchange = async {
            let (answer, mut rest) = self.begin(peer, Lane::Log, request, ANSWER_BYTES_MAX).await?;
            // A reply dropped before its end would cost a stream reset.
            let _ = rest.next().await;
            Ok(answer)
        };
        let (is_short, began) = (limit <= SHORT_CALL, Instant::now());
        let limit = limit.max(self.state.lock().delays.stretch(SHORT_CALL));
        let answer = timeout(limit, exchange).await.unwrap_or(Err(CallError::Silent));
        let is_slow = || match answer {
            Ok(_) => self.state.lock().delays.note_call(began.elapsed()),
            Err(ref error) => matches!(error, CallError::Silent),
        };
        if is_short && is_slow() {
            self.call_was_slow.notify_one();
        }
        answer
    }

    /// A peer's current manifest, and how far it had applied. The caller sets the time limit.
    pub async fn call_for_manifest(&self, peer: usize) -> Result<(Mark, Bytes), CallError> {
        let (answer, mut rest) =
            self.begin(peer, Lane::Copy, Request::Manifest, MANIFEST_BYTES_MAX).await?;
        match (answer, rest.next().await?, rest.next().await?) {
            (Answer::Manifest(mark), Some(manifest), None) => Ok((mark, manifest)),
            _ => Err(CallError::Unfitting),
        }
    }

    /// A call to `peer` that stays open, if it leads.
    pub async fn open_watch(&self, peer: usize) -> Result<Frames, CallError> {
        Ok(self.begin(peer, Lane::Log, Request::Watch, ANSWER_BYTES_MAX).await?.1)
    }

    async fn begin(
        &self,
        peer: usize,
        lane: Lane,
        request: Request,
        frame_bytes_max: usize,
    ) -> Result<(Answer, Frames), CallError> {
        let nonce = self.state.lock().gate.nonce();
        let call = Call {
            server: self.config.server,
            address: self.config.addresses[peer].clone(),
            lane,
            route: Route::Replica,
            body: self.letter(peer, nonce, request).to_request(self.config.number),
        };
        let mut frames = Frames::new(self.host.net.call(call).await?, frame_bytes_max);
        let frame = frames.next().await?.ok_or(CallError::Unfitting)?;
        let letter = Letter::<Answer>::decode(&frame).ok_or(CallError::Unfitting)?;
        if usize::from(letter.from) != peer || letter.nonce != nonce {
            return Err(CallError::Unfitting);
        }
        match self.open_letter(letter) {
            Answer::Refused => {
                let _ = frames.next().await;
                Err(CallError::Refused)
            }
            answer => Ok((answer, frames)),
        }
    }
}
