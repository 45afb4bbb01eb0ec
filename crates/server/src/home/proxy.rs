//! Passes users' requests to the authority, and its answers back.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use guildhall_host::{Lane, Route};
use guildhall_protocol::{
    Ask, Frame, GroupId, Operation, Problem, PublicKey, Request, Submit, Want,
};

use super::{OwnAsk, cache};
use crate::Server;
use crate::answer::{Answer, one};
use crate::machine::{Known, TenureId};
use crate::peer::{Heard, PeerFrame, PeerRequest};
use crate::tail::Tail;

const LIVE_WAIT: Duration = Duration::from_secs(6);
const HISTORY_WAIT: Duration = Duration::from_secs(30);
/// The owner asks again after this, and goes on waiting for the same attempt.
const HANDOFF_WAIT: Duration = Duration::from_secs(600);

impl Server {
    pub(crate) async fn forward_submit(self: &Arc<Self>, submit: &Submit, body: Bytes) -> Answer {
        self.check_registered(submit.entries.iter().map(|addressed| addressed.entry.author))
            .await?;
        Ok(one(self
            .forward((submit.group, None), Route::Client, Lane::Live, body, LIVE_WAIT)
            .await?))
    }

    pub(crate) async fn forward_ask(self: &Arc<Self>, ask: OwnAsk) -> Answer {
        let user = self.caller_of_ask(&ask).await?.user();
        let signed = ask.into_ask();
        let ask = signed.value.clone();
        let body = Request::Ask(signed).to_bytes();
        let (lane, limit, mode) = match &ask.operation {
            Operation::Open(open) => (Lane::Live, LIVE_WAIT, open.tail),
            // It takes the longer the more the hidden circles hold, which must not show to others.
            Operation::HandOff { .. } => {
                let known = self.freshened(ask.group)?;
                let hint = known.hint().ok_or(Problem::UnknownGroup)?;
                let answer = self.call_apart(hint, body, HANDOFF_WAIT).await?;
                return Ok(one(self.heed_redirect(ask.group, answer)));
            }
            Operation::List { .. } | Operation::Offers { .. } => {
                (Lane::History, HISTORY_WAIT, None)
            }
            &Operation::Read(want) => return Ok(one(self.forward_read(ask, want, body).await?)),
        };
        let tail =
            mode.map(|mode| (Tail::new(self.relay(ask.group), user, &self.open_tails), mode));
        let opener = matches!(ask.operation, Operation::Open(_)).then_some(user);
        let answer = self.forward((ask.group, opener), Route::Client, lane, body, limit).await?;
        // Not `Busy`, which would say that nothing was done.
        let answer = self.admission.hold_snapshot(user, answer).or(Err(Problem::Unavailable))?;
        // The snapshot is this tenure's grant of each stream, from its head on.
        Ok(match tail.and_then(|tail| Some((tail, Frame::snapshot_heads(&answer)?))) {
            Some(((tail, mode), heads)) => {
                one(answer).chain(tail.for_client(heads, ask.tenure, mode)).boxed()
            }
            None => one(answer),
        })
    }

    /// Has the authority leave out the slots that are in the cache, and keeps those that are not.
    async fn forward_read(self: &Arc<Self>, ask: Ask, want: Want, body: Bytes) -> Answer<Bytes> {
        let group = ask.group;
        let pieces = self.home.cache.pieces_for(TenureId { group, number: ask.tenure }, &want);
        let request = PeerRequest::Pass {
            body,
            held: pieces.iter().map(|piece| piece.positions()).collect(),
        };
        let answer = self
            .forward((group, None), Route::Server, Lane::History, request.to_bytes(), HISTORY_WAIT)
            .await?;
        let (statement, streams, answer) = match Heard::from_prefixed(&answer) {
            Some(Heard::Peer(PeerFrame::Thin { statement, mut part, gaps })) => {
                let filled =
                    part.page.as_mut().and_then(|page| cache::fill(&mut page.span, &gaps, &pieces));
                filled.ok_or(Problem::Unavailable)?;
                let hits = gaps.iter().map(|gap| gap.end - gap.start).sum();
                metrics::counter!("guildhall_cached_slots_served_total").increment(hits);
                (statement, vec![*part], None)
            }
            Some(Heard::Client(Frame::Snapshot { statement, streams })) => {
                (statement, streams, Some(answer))
            }
            _ => return Ok(answer),
        };
        let (server, known) = (self.clone(), self.known(group).ok_or(Problem::UnknownGroup)?);
        let keep = async move {
            server.home.cache.keep(&known.chain, (&ask, want.stream), &statement, &streams);
            answer.unwrap_or_else(|| Frame::Snapshot { statement, streams }.to_bytes())
        };
        Ok(self.host.threads.history(keep).await)
    }

    async fn forward(
        self: &Arc<Self>,
        (group, opener): (GroupId, Option<PublicKey>),
        route: Route,
        lane: Lane,
        body: Bytes,
        limit: Duration,
    ) -> Answer<Bytes> {
        let known = self.freshened(group)?;
        let hint = known.hint().ok_or(Problem::UnknownGroup)?;
        let (answer, _) = self.call_for(opener, hint, route, lane, body, limit).await?;
        Ok(self.heed_redirect(group, answer))
    }

    /// What is known of a group whose authority is about to be called.
    fn freshened(self: &Arc<Self>, group: GroupId) -> Result<Arc<Known>, Problem> {
        self.known(group).inspect(|known| self.freshen(known)).ok_or(Problem::UnknownGroup)
    }

    fn heed_redirect(self: &Arc<Self>, group: GroupId, answer: Bytes) -> Bytes {
        if Frame::is_chain(&answer)
            && let Some(Heard::Client(Frame::Chain(part))) = Heard::from_prefixed(&answer)
        {
            self.learn(group, &part);
        }
        answer
    }
}
