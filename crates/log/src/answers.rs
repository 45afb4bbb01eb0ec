//! Answers to peers' requests.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use guildhall_flow::{TIMEOUT_MIN, WAIT_LIMIT};
use guildhall_host::Response;
use openraft::raft::{AppendEntriesRequest, AppendError, TransferLeaderRequest, VoteRequest};
use tokio::time::{Instant, timeout};

use crate::entry::{CommandBatch, count_through};
use crate::gate::{Report, Standing};
use crate::next_round::Leaves;
use crate::orders::Order;
use crate::replica::Replica;
use crate::timing::{HEARTBEAT, SLOW_SYNC};
use crate::wal::Progress;
use crate::wire::{
    Ack, Answer, Append, Letter, PIECE_BYTES, Purpose, Request, Unreadable, frame_prefix,
};
use crate::{
    changes, cut_off, deltas, follower_commit, proposals, reads, restarts, switch, votes, zones,
};

/// A replica with more entries than this left to apply would be a slow leader.
const BACKLOG_ENTRIES_MAX: u64 = 256;

/// The response, which is empty if the request makes no sense.
pub async fn respond(replica: Arc<Replica>, message: Bytes) -> Response {
    let letter = match Letter::<Request>::decode(&message) {
        Ok(letter) => letter,
        Err(unreadable) => {
            if let Unreadable::OtherRelease { from } = unreadable {
                replica.hear_of(from, None);
            }
            return stream::empty().boxed();
        }
    };
    let Letter { from, to, nonce, .. } = letter;
    drop(message);
    let peer = usize::from(from);
    let is_ours = usize::from(to) == replica.config.replica && from != to;
    if !is_ours || !letter.body.is_sound(from) || replica.state.lock().stopped {
        return stream::empty().boxed();
    }
    replica.is_called.send_if_modified(|was| !std::mem::replace(was, true));
    // The refusal names this replica's history. A peer that has agreed to that then goes on to it.
    let Ok(body) = replica.open_letter(letter) else {
        return stream::iter([replica.letter(peer, nonce, Answer::Refused).to_frame()]).boxed();
    };
    if let Request::Standing { offer: Some(offer) } = body {
        replica.wal.note_offer(offer);
    }
    if matches!(body, Request::Standing { .. } | Request::Vote { .. }) {
        zones::note_seeker(&replica, peer);
    }
    let is_idle = matches!(body, Request::Ping | Request::Probe(_) | Request::CallBack);
    if !is_idle && !matches!(body, Request::Append(_) | Request::Watch) {
        replica.wake();
    }
    let mut rest = stream::empty().boxed();
    let answer = answer(&replica, (peer, nonce), body, &mut rest).await.unwrap_or(Answer::Refused);
    let mut letter = replica.letter(peer, nonce, answer);
    if matches!(letter.body, Answer::Appended(_)) {
        letter.extensions = zones::seekers(&replica);
    }
    stream::iter([letter.to_frame()]).chain(rest).boxed()
}

/// `rest` is set to what follows the answer, if anything does.
async fn answer(
    replica: &Arc<Replica>,
    (peer, nonce): (usize, u64),
    request: Request,
    rest: &mut Response,
) -> Option<Answer> {
    match request {
        Request::Standing { .. } => standing(replica, peer).await.map(Answer::Standing),
        Request::Vote { ballot, last, handed_by, is_trial } => {
            let request = VoteRequest {
                vote: ballot.into(),
                last_log_id: last.map(Into::into),
                leadership_transfer_from: handed_by.map(Into::into),
            };
            votes::vote(replica, request, is_trial).await
        }
        Request::Append(request) => append(replica, peer, request).await,
        Request::Transfer { ballot, to, last } => {
            // The chosen replica campaigns, which it may not do while it is behind, or no voter.
            let is_chosen = usize::from(to) == replica.config.replica;
            let may_lead = replica.is_voter(to.into()) && replica.state.lock().is_caught_up();
            let raft = replica.raft().filter(|_| !is_chosen || may_lead)?;
            let request =
                TransferLeaderRequest::new(ballot.into(), to.into(), last.map(Into::into));
            raft.handle_transfer_leader(request).await.ok()?.ok().map(|()| Answer::Done)
        }
        Request::Propose(batch) => propose(replica, peer, batch, Leaves::AtOnce).await,
        Request::ProposeOnBeat(batch) => propose(replica, peer, batch, Leaves::OnBeat).await,
        Request::ReadIndex { term } => {
            reads::read_index_for(replica, peer, term).await.map(Answer::ReadIndex)
        }
        request @ (Request::Manifest | Request::ManifestAfter(_)) => {
            let (mark, build) = replica.order(Order::Manifest).await?;
            replica.state.lock().followers[peer].begin_refill(count_through(mark.position));
            let build = move || match request {
                Request::ManifestAfter(names) => deltas::encode(&build(), &names),
                _ => build(),
            };
            let manifest = replica.host.threads.bulk(build).await;
            let (size, starts) = (manifest.len(), (0..manifest.len()).step_by(PIECE_BYTES));
            let pieces =
                starts.map(move |start| manifest.slice(start..size.min(start + PIECE_BYTES)));
            let frames =
                pieces.flat_map(|piece| [frame_prefix(piece.len()).to_vec().into(), piece]);
            *rest = stream::iter(frames.chain([frame_prefix(0).to_vec().into()])).boxed();
            Some(Answer::Manifest(mark))
        }
        Request::Ping | Request::Probe(_) => Some(Answer::Done),
        Request::Plan(plan) => {
            changes::take_plan(replica, plan);
            Some(Answer::Done)
        }
        Request::SwitchOn(set) => switch::answer(replica, set).await,
        Request::CommandSet => Some(Answer::CommandSet(replica.config.command_set)),
        Request::Stopping => {
            changes::put_in_order(replica).await;
            Some(Answer::Done)
        }
        Request::CallBack => replica.call(peer, Request::Ping, WAIT_LIMIT).await.ok(),
        Request::Watch => {
            let route =
                replica.service().route().filter(|it| it.leader == replica.config.replica)?;
            *rest = follower_commit::reports(replica.clone(), route, peer, nonce);
            Some(Answer::Done)
        }
    }
}

async fn propose(
    replica: &Replica,
    peer: usize,
    batch: Arc<CommandBatch>,
    leaves: Leaves,
) -> Option<Answer> {
    replica.echoes.origins.lock()[peer] = Some(batch.origin);
    proposals::commit_as_leader(replica, batch, leaves).await.map(|()| Answer::Done)
}

/// Answered even while starting, but only once all that it covers is synced. A damaged replica
/// has no answer, so that no peer starts on its word.
async fn standing(replica: &Replica, peer: usize) -> Option<Report> {
    if replica.wal.progress().damaged {
        return None;
    }
    replica.peer_started[peer].notify_one();
    replica.state.lock().starts[peer] += 1;
    let report = own_report(replica);
    replica.wal.sync().await;
    Some(report)
}

pub fn own_report(replica: &Replica) -> Report {
    // The stage is read first, since the stamp comes before the opening.
    let (stage, awaited, has_found_loss) = {
        let gate = &replica.state.lock().gate;
        (gate.stage(), gate.awaited(), gate.has_found_loss())
    };
    // The term is read last, so that it is no older than the last entry.
    let Progress { last, is_own, is_copy, watermark, .. } = replica.wal.progress();
    let memberships = replica.wal.memberships();
    let lineage = replica.wal.lineage();
    let (history, offer) = (lineage.history, lineage.best_offer());
    let term = replica.wal.ballot().term;
    let is_recording_loss = has_found_loss && replica.losses.unrecorded().is_some();
    let restart = replica.state.lock().restart;
    let standing = Standing {
        is_recording_loss,
        origin: restarts::origin(replica, history),
        restart,
        last,
        is_own,
        is_copy,
        watermark,
        stage,
        awaited,
        history,
        offer,
        term,
    };
    Report { standing, memberships }
}

async fn append(replica: &Replica, leader: usize, append: Append) -> Option<Answer> {
    cut_off::check(replica, &append)?;
    let Append { ballot, previous, mut entries, committed, purpose, omitted, membership } = append;
    membership.inspect(|placed| replica.learn(placed));
    let raft = replica.raft()?;
    // Noted before the entries are synced, so that a slow disk does not look like silence.
    if ballot.term >= replica.wal.ballot().term {
        replica.touch(Instant::now(), purpose == Purpose::Resting);
    }
    // A resting heartbeat bypasses Raft, where it would renew the lease and so delay an election.
    if purpose == Purpose::Resting
        && entries.is_empty()
        && ballot == replica.wal.ballot()
        && previous == replica.wal.progress().synced
        && count_through(committed) <= *replica.committed.borrow()
    {
        return Some(Answer::Appended(ack(replica)));
    }
    if ballot.term >= replica.wal.ballot().term {
        replica.state.lock().leased_at = Some(Instant::now());
    }
    if replica.echoes.restore(&mut entries, omitted).is_none() {
        return Some(Answer::Lacking);
    }
    if purpose == Purpose::Pipelined {
        let arrived = |held: &Progress| held.last >= previous;
        let _ = timeout(TIMEOUT_MIN, replica.wal.until(arrived)).await;
    }
    let request = AppendEntriesRequest {
        vote: ballot.into(),
        prev_log_id: previous.map(Into::into),
        entries: entries.into_iter().map(Into::into).collect(),
        leader_commit: committed.map(Into::into),
    };
    Some(match raft.append_entries(request).await.ok()? {
        Ok(_) => Answer::Appended(ack(replica)),
        Err(AppendError::HigherVote(vote)) => Answer::Outvoted(vote.into()),
        Err(AppendError::Conflict { hint, .. }) => {
            if purpose == Purpose::Oldest {
                replica.lacking.send_replace(Some((leader, count_through(previous))));
            }
            let hints = hint.into_iter().flat_map(|hint| hint.log_ids);
            Answer::Conflict { hints: hints.map(Into::into).collect() }
        }
    })
}

fn ack(replica: &Replica) -> Ack {
    let committed = *replica.committed.borrow();
    let backlog = committed.saturating_sub(*replica.applied.borrow());
    let longest_write_ms = replica.wal.longest_write(WAIT_LIMIT).as_millis() as u32;
    let state = replica.state.lock();
    let can_lead = backlog < BACKLOG_ENTRIES_MAX
        && replica.is_voter(replica.config.replica)
        && state.is_caught_up()
        && !state.has_resigned()
        && state.checkpoint_error.is_none();
    let would_lead = can_lead
        && Duration::from_millis(longest_write_ms.into()) < SLOW_SYNC
        && !state.delays.is_late()
        // An idle log can rest only under its preferred leader, and adds nothing to its queues.
        && (state.is_idle() || state.delays.lag() < HEARTBEAT);
    Ack {
        can_lead,
        would_lead,
        is_held_up: state.complaints.is_held_up,
        is_waiting: replica.echoes.has_any(),
        longest_write_ms,
        is_whole: state.is_caught_up() && replica.wal.progress().is_original(),
        command_set: replica.config.command_set,
    }
}
