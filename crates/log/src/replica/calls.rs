//! Requests to peers.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use guildhall_host::{Call, Frames, Lane, NetError, Route};
use tokio::time::{Instant, timeout};

use crate::entry::Mark;
use crate::gate::{Stage, Standing};
use crate::history::{History, Lineage};
use crate::replica::Replica;
use crate::strangers::{Difference, Sender, Strangers};
use crate::timing::SHORT_CALL;
use crate::wire::{Answer, Letter, PIECE_BYTES, Request, STRANDED};

const ANSWER_BYTES_MAX: usize = 64 << 10;

#[derive(Debug, thiserror::Error)]
pub enum CallError {
    #[error(transparent)]
    Net(#[from] NetError),
    #[error("this replica has no address for the peer")]
    Unknown,
    #[error("no answer in time")]
    Silent,
    #[error("the peer is starting, has disk trouble, or does not lead")]
    Refused,
    #[error("the answer does not fit the request; check the replicas' addresses and versions")]
    Unfitting,
    #[error("the peer holds another history, or has another number of logs")]
    Stranger,
    #[error("this replica's disk is in trouble")]
    OwnDisk,
    #[error("the peer lacks entries that were trimmed")]
    NeedsRefill,
}

impl Replica {
    pub fn letter<T>(&self, to: usize, nonce: u64, body: T) -> Letter<T> {
        let clock = self.time.lock().reading(self.host.clock.wall());
        let applied = *self.applied.borrow();
        let watermarks = self.wal.announce(applied);
        let (sender, loss_term) = (self.as_sender(), self.losses.latest());
        Letter {
            from: self.config.replica as u8,
            to: to as u8,
            sender,
            nonce,
            clock,
            loss_term,
            restart_term: self.restarts.unrecorded().unwrap_or(0),
            watermarks,
            body,
            extensions: <_>::default(),
        }
    }

    /// Takes in what every message says, before anything is done about its body. Nothing is taken
    /// from a stranger, whose body comes back as the error.
    pub fn open_letter<T>(&self, letter: Letter<T>) -> Result<T, T> {
        let Letter { from, sender, .. } = letter;
        if let Some(theirs) = sender.history.filter(|it| Some(*it) != self.wal.progress().history) {
            self.enter(theirs, |own| own.offers.contains(&theirs));
        }
        self.hear_of(from, Some(sender));
        if !self.as_sender().admits(sender) {
            return Err(letter.body);
        }
        self.time.lock().hear(letter.from.into(), letter.clock);
        self.losses.find(letter.loss_term);
        self.restarts.find(letter.restart_term);
        self.wal.hear(letter.watermarks);
        for &seeker in letter.extensions.get(&STRANDED).into_iter().flatten() {
            if let Some(follower) = self.state.lock().followers.get_mut(usize::from(seeker)) {
                follower.stranded_at = Some(Instant::now());
            }
        }
        Ok(letter.body)
    }

    /// Notes what `peer` is. There is no `sender` in a letter of another release.
    pub fn hear_of(&self, peer: u8, sender: Option<Sender>) {
        if !self.strangers.lock().hear(peer.into(), sender) {
            return;
        }
        self.review_strangers();
        for difference in self.differences() {
            let log = self.config.number;
            tracing::warn!(log, %difference, "the replicas differ; see `guildhall status`");
        }
    }

    /// Goes on to `history`, if the lineage `allows` that. Returns whether it did.
    pub fn enter(&self, history: History, allows: impl FnOnce(&Lineage) -> bool) -> bool {
        self.enter_with(history, BTreeSet::new(), allows)
    }

    /// Takes the peers' `history`, if this replica has none. They may be about to leave it on the
    /// word of the disk that this one replaces, so it agrees to their offers too.
    pub fn join(&self, history: History) {
        let offer = |peer: Standing| peer.offer.filter(|_| peer.history == Some(history));
        let offers = self.state.lock().gate.standings().filter_map(offer).collect();
        self.enter_with(history, offers, |own| own.history.is_none());
    }

    fn enter_with(
        &self,
        history: History,
        offers: BTreeSet<History>,
        allows: impl FnOnce(&Lineage) -> bool,
    ) -> bool {
        let has_entered = self.wal.enter(Lineage { history: Some(history), offers }, allows);
        if has_entered {
            *self.strangers.lock() = Strangers::default();
            self.review_strangers();
            tracing::info!(log = self.config.number, %history, "the history has a name");
        }
        has_entered
    }

    pub fn differences(&self) -> Vec<Difference> {
        let own = self.as_sender();
        self.strangers.lock().differences(self.config.replica, own)
    }

    /// Tells the write-ahead log whether a stranger keeps the gate shut, after a change in either.
    pub fn review_strangers(&self) {
        let state = self.state.lock();
        self.wal.keep_out(state.gate.stage() == Stage::Asking && !self.differences().is_empty());
    }

    pub fn as_sender(&self) -> Sender {
        Sender { logs: self.config.logs, history: self.wal.progress().history }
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
    pub async fn call_for_manifest(
        &self,
        peer: usize,
        request: Request,
    ) -> Result<(Mark, Bytes), CallError> {
        let (answer, mut rest) = self.begin(peer, Lane::Copy, request, PIECE_BYTES).await?;
        let (Answer::Manifest(mark), mut manifest) = (answer, Vec::new()) else {
            return Err(CallError::Unfitting);
        };
        loop {
            let piece = rest.next().await?.ok_or(CallError::Unfitting)?;
            if piece.is_empty() {
                let _ = rest.next().await;
                return Ok((mark, manifest.into()));
            }
            manifest.extend_from_slice(&piece);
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
            address: self.address(peer).ok_or(CallError::Unknown)?,
            lane,
            route: Route::Log,
            body: self.letter(peer, nonce, request).to_request(self.config.number),
        };
        let mut frames = Frames::new(self.host.net.call(call).await?, frame_bytes_max);
        let frame = frames.next().await?.ok_or(CallError::Unfitting)?;
        let letter = Letter::<Answer>::decode(&frame).map_err(|_| CallError::Unfitting)?;
        if usize::from(letter.from) != peer || letter.nonce != nonce {
            return Err(CallError::Unfitting);
        }
        // An empty replica has to hear its peers before it can take their history.
        let may_join = self.as_sender() == Sender { history: None, ..letter.sender };
        let error = match self.open_letter(letter) {
            Ok(Answer::Refused) => CallError::Refused,
            // Raft is about to stop, and must not make a quorum of this first.
            Ok(Answer::Vote { .. } | Answer::Appended(_)) if self.wal.progress().is_superseded => {
                CallError::OwnDisk
            }
            Ok(answer) => return Ok((answer, frames)),
            Err(answer @ Answer::Standing(_)) if may_join => return Ok((answer, frames)),
            Err(_) => CallError::Stranger,
        };
        let _ = frames.next().await;
        Err(error)
    }
}
