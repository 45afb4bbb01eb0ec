//! An authority turns hostile, falls silent, and then tries to take the circles from its standby.

use std::sync::Arc;

use guildhall_host::{Call, Frames, Lane, Net, Route};
use guildhall_protocol::limits::{DEADLINE_S_MAX, FRAME_BYTES_MAX};
use guildhall_protocol::verify::Commit;
use guildhall_protocol::{Card, Chain, Hash, Slot, Slots, StreamId, Tag, hash};
use guildhall_server::peers::{Heard, NextStep, PeerFrame, PeerRequest, Run as Part, TenureId};
use tokio::time::sleep;

use super::Run;
use crate::Rule;
use crate::dice::seconds;
use crate::operator::Operator;

/// About half a megabyte of withheld slots.
const JUNK_SLOTS: usize = 5000;

struct Source<'a> {
    net: Arc<dyn Net>,
    own: &'a Operator,
    standby: &'a Operator,
    chain: Arc<Chain>,
}

impl Source<'_> {
    fn tenure(&self) -> TenureId {
        TenureId::current(&self.chain).next()
    }

    async fn ask(&self, request: PeerRequest) -> Option<PeerFrame> {
        let (server, address) =
            (self.standby.key.public().0, self.standby.node(0).address().into());
        let (lane, route, body) = (Lane::Copy, Route::Server, request.to_bytes());
        let response = self.net.call(Call { server, address, lane, route, body }).await.ok()?;
        let frame = Frames::new(response, FRAME_BYTES_MAX).next_prefixed().await.ok()??;
        if let Heard::Peer(frame) = Heard::from_prefixed(&frame)? { Some(frame) } else { None }
    }

    /// The attempt that names the standby's copy, and what that has.
    async fn follow(&self) -> Option<(u64, Vec<(StreamId, u64)>)> {
        let card = Card {
            hint: self.own.hint(),
            serial: 0,
            name: "hostile".into(),
            web: None,
            extensions: <_>::default(),
        };
        let (group, records) = (self.chain.group(), self.chain.records().to_vec());
        match self
            .ask(PeerRequest::Follow { group, records, source: self.own.key.sign(card) })
            .await?
        {
            PeerFrame::Following { attempt, sizes, .. } => Some((attempt, sizes)),
            _ => None,
        }
    }

    /// Whether the standby takes `slots` of the group-wide stream.
    async fn send(&self, attempt: u64, start: usize, slots: Slots, then: NextStep) -> bool {
        let (tenure, stream) = (self.tenure(), self.chain.group().stream());
        let runs = vec![(Part { stream, born: 0, start: start as u64, slots }, None)];
        let request = PeerRequest::Copy { tenure, attempt, runs, refusals: Vec::new(), then };
        matches!(self.ask(request).await, Some(PeerFrame::Yes))
    }

    async fn call_circles_erased(&self) -> Option<()> {
        let (attempt, sizes) = self.follow().await?;
        let streams = sizes.into_iter().map(|(stream, _)| stream);
        let circles = streams.filter(|it| *it != self.chain.group().stream()).collect();
        self.ask(PeerRequest::Erased { tenure: self.tenure(), attempt, circles }).await.map(drop)
    }

    /// Overflows the backlog, and then sends the standby's part of `history` as the whole group.
    async fn force_a_second_copy(&self, history: &[Commit]) -> Option<()> {
        let (group, (first, sizes)) = (self.chain.group(), self.follow().await?);
        let (_, size) = sizes.into_iter().find(|(stream, _)| *stream == group.stream())?;
        let history = history.get(..size as usize)?;
        let (time, last) = (history.last()?.slot().time(), history.last()?.id());
        let junk = Slot::Withheld {
            time,
            author: Hash::ZERO,
            entry: Hash::ZERO,
            changes: vec![],
            purge: 1 << 30,
        };
        let (junk, mut end) = (Slots::from_iter([&junk; JUNK_SLOTS]), history.len());
        while self.send(first, end, junk.clone(), NextStep::Wait).await {
            end += JUNK_SLOTS;
        }
        let (second, _) = self.follow().await.filter(|(attempt, _)| *attempt != first)?;
        let cut = NextStep::Cut {
            heads: hash(Tag::Server, &("heads", group, vec![last])),
            time,
            taken: None,
        };
        self.send(second, 0, history.iter().map(Commit::slot).collect(), cut).await.then_some(())
    }
}

impl Run {
    /// Once nobody writes. The group is then rescued, and each member must have all their streams.
    pub(super) async fn outlive_a_hostile_source(&self) {
        let (stage, own) = (&self.cast.stage, self.authority());
        let standby = stage.dice.pick(&self.others());
        self.appoint(&standby).await;
        let history = self.insist(|owner| self.history(owner.id().stream())).await;
        let (chain, before) = (self.chain(), self.streams_of_each().await);
        own.replicas().for_each(|replica| own.kill(replica));
        sleep(seconds(stage.dice.pick(&[1, u64::from(DEADLINE_S_MAX) + 30]))).await;

        let net = stage.world.node("hostile").start(Some(own.key.public().0)).net;
        let source = Source { net, own: &own, standby: &standby, chain };
        if source.call_circles_erased().await.is_some() {
            stage.record.count("standby: its source calls circles erased");
        }
        if stage.dice.one_in(2) && source.force_a_second_copy(&history).await.is_some() {
            stage.record.count("standby: its source forces a second copy");
        }
        self.rescue(&standby).await;
        self.cast.groups[0].handles.iter().for_each(|handle| handle.add_hint(standby.hint()));
        self.mend().await;
        if self.streams_of_each().await != before {
            stage.record.violate(Rule::Saved, "a source has taken circles from its standby".into());
        }
    }

    async fn streams_of_each(&self) -> Vec<Vec<StreamId>> {
        let mut all = Vec::new();
        for handle in &self.cast.groups[0].handles {
            let snapshot = self.insist(|_| handle.snapshot()).await;
            all.push(snapshot.streams().iter().map(|stream| stream.id()).collect());
        }
        all
    }
}
