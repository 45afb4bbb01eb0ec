//! Finds out whether a log may have gone back at this start, and if so [tells it](guildhall_machine::Restart)
//! before this replica proposes anything else.
//!
//! It has not if a fellow has run on, or if all replicas stopped in good order. Each leaves a file then,
//! which it removes before it proposes again. So no snapshot of a running server has those of all.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use guildhall_flow::{TIMEOUT_MIN, UPKEEP_PERIOD, Unavailable, WAIT_LIMIT};
use guildhall_host::Disk;
use guildhall_machine::Command;
use tokio::time::{sleep, timeout};

use crate::Shard;
use crate::peer::{PeerFrame, ReplicaRequest, ask_replica};
use crate::stop_marks::{mark_prefix, seeded_mark};

impl Shard {
    /// It names the history's branch, which is another after a restore, or once copies are confirmed.
    fn mark(&self) -> Option<String> {
        Some(format!("{}{:x}", mark_prefix(self.log.status().number), self.log.history()?.branch))
    }

    fn has_stopped_cleanly(&self) -> bool {
        let mut marks = self.mark().into_iter().chain([seeded_mark(self.log.status().number)]);
        marks.any(|mark| self.state.start.marks.contains(&mark))
    }

    fn is_settled(&self) -> bool {
        *self.state.start.is_settled.borrow()
    }

    /// The answer to [`ReplicaRequest::Start`].
    pub(crate) fn account_of_start(&self) -> PeerFrame {
        match (self.is_settled(), self.has_stopped_cleanly()) {
            (true, _) => PeerFrame::Yes,
            (false, true) => PeerFrame::StoppedCleanly,
            (false, false) => PeerFrame::No,
        }
    }

    /// A fellow that is slow to answer may cost a jump, and never more.
    async fn may_have_gone_back(&self) -> bool {
        let (host, config) = (&self.state.host, &self.state.config);
        let request = ReplicaRequest::Start { log: self.log.status().number };
        let ask = |peer| timeout(UPKEEP_PERIOD, ask_replica(host, config, peer, &request));
        let mut answers = FuturesUnordered::from_iter(config.peers().map(ask));
        let mut is_clean = self.has_stopped_cleanly();
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(Some(PeerFrame::Yes)) => return false,
                Ok(Some(PeerFrame::StoppedCleanly)) => {}
                _ => is_clean = false,
            }
        }
        !is_clean
    }

    async fn note_start(&self) -> Result<(), Unavailable> {
        let view = self.confirmed_view().await?;
        // Of the replicas that find it so together, only the first is heeded.
        let (after, is_empty) = (view.restart.as_ref().map(|it| it.salt), view.groups.is_empty());
        drop(view);
        if !is_empty && self.may_have_gone_back().await {
            // A restored machine's randomness may be its snapshot's.
            let (mut salt, now) =
                (self.state.salt(), self.state.host.clock.wall().as_nanos() as u64);
            salt.iter_mut().rev().zip(now.to_le_bytes()).for_each(|(byte, it)| *byte ^= it);
            self.propose_at_once(&Command::Restarted { after, salt }).await?;
        }
        Ok(())
    }

    /// Ends the wait of [`Self::check_start`].
    pub(crate) async fn settle_start(self) {
        while self.note_start().await.is_err() {
            sleep(TIMEOUT_MIN).await;
        }
        let marks = self.state.start.marks.clone();
        if !marks.is_empty() {
            self.change_marks(marks, |disk, path| disk.remove(path)).await;
        }
        self.state.start.is_settled.send_replace(true);
    }

    /// Fails unless this replica may propose, or soon may.
    pub(crate) async fn check_start(&self) -> Result<(), Unavailable> {
        if !self.is_settled() {
            self.log.confirm().await?;
            let mut settled = self.state.start.is_settled.subscribe();
            timeout(WAIT_LIMIT, settled.wait_for(|it| *it))
                .await
                .or(Err(Unavailable))?
                .or(Err(Unavailable))?;
        }
        Ok(())
    }

    /// Closes the log. If the start was never settled, the next finds what this one did.
    pub(crate) async fn stop(&self) {
        self.log.shutdown().await;
        if let Some(mark) = self.mark().filter(|_| self.is_settled()) {
            self.change_marks(vec![mark], |disk, path| disk.create(path).map(drop)).await;
        }
    }

    async fn change_marks(
        &self,
        marks: Vec<String>,
        change: fn(&dyn Disk, &std::path::Path) -> std::io::Result<()>,
    ) {
        let (disk, config) = (self.state.host.disk.clone(), Arc::clone(&self.state.config));
        let all = move || {
            marks.iter().try_for_each(|mark| change(&*disk, &config.directory.join(mark)))?;
            disk.sync_dir(&config.directory)
        };
        if let Err(error) = self.state.host.threads.blocking(all).await {
            tracing::warn!(%error, "cannot note whether this replica has stopped cleanly");
        }
    }
}
