//! One request for a snapshot, first screens or gaps, and a tail.

use std::collections::{BTreeMap, BTreeSet};

use guildhall_protocol::limits::{MESSAGE_BYTES_MAX, SNAPSHOT_STREAMS_MAX};
use guildhall_protocol::verify::{Commit, VerifiedSnapshot, VerifiedStream, Verifier};
use guildhall_protocol::{
    Addressed, Admission, Annex, Ask, Frame, Modes, Open, Operation, Problem, PublicKey, Refusal,
    Request, StreamId, TailMode, Want, Window,
};

use crate::ask::{Asker, LIFETIME_S, is_correction};
use crate::connection::Connection;
use crate::error::refused;
use crate::exchange::Exchange;
use crate::question::{Question, Routing, Setback};
use crate::read::admissions::wanted_from;
use crate::read::anchors::Anchors;
use crate::read::screens;
use crate::{Error, Fault, Group};

/// The least and the most slots of each stream's gap that are asked for with the snapshot. The rest
/// are paged, since a snapshot is of no use until all of it has crossed the user's link.
const GAP_SLOTS: (u64, u64) = (16, 128);
/// Of all streams together. A client that has just started knows nothing of its link.
const GAPS_BYTES_MAX: u64 = 64 << 10;
/// About what a short message's slot takes.
const SLOT_BYTES: u64 = 256;

/// One request to open, however often it is sent.
pub(crate) struct Opener {
    joins: Vec<Addressed>,
    /// What the joins are signed from, and signed again for a corrected time or turn.
    pub invites: Vec<(StreamId, Admission)>,
    pub windows: BTreeMap<StreamId, Window>,
    /// Whether those are left out of the request.
    is_bare: bool,
    /// The authority has signed that one of the joins took effect.
    has_joined: bool,
    /// The group's count of bytes in long replies, when this was first sent.
    heard_before: Option<u64>,
    tail: Option<TailMode>,
    /// The channels to follow, unless they are the group's.
    channels: Option<Vec<(StreamId, TailMode)>>,
    asker: Asker,
    breaks: u64,
    pub routing: Routing,
    /// Whether what the snapshot lacks of a first screen is read before the session begins.
    pub has_whole_screens: bool,
}

pub(crate) struct Opened {
    /// Without its pages.
    pub snapshot: VerifiedSnapshot,
    /// For each stream of the snapshot: a whole first screen, or the start of a gap.
    pub pages: Vec<Vec<Commit>>,
    pub connection: Connection,
    /// The group's [breaks](crate::group::Reader::breaks) when the snapshot was verified.
    pub breaks: u64,
}

impl Opener {
    /// Asks for no commit and no tail.
    pub fn bare() -> Self {
        let modes = Modes {
            own: TailMode::Full,
            channels: Vec::new(),
            is_partial: false,
            known_offers: None,
        };
        Self {
            channels: None,
            ..Self::resuming(|_, next| next, &BTreeMap::new(), (&modes, None), None)
        }
    }

    /// Asks for what follows each of `cursors` in its mode: as much as comes in a second at the `pace` that the
    /// user's link has shown, in bytes.
    pub fn resuming(
        index_of: impl Fn(StreamId, u64) -> u64,
        cursors: &BTreeMap<StreamId, u64>,
        (modes, tail): (&Modes, Option<TailMode>),
        pace: Option<u64>,
    ) -> Self {
        let slots = pace.unwrap_or(GAPS_BYTES_MAX).min(GAPS_BYTES_MAX)
            / SLOT_BYTES
            / cursors.len().max(1) as u64;
        let slots = slots.clamp(GAP_SLOTS.0, GAP_SLOTS.1) as u32;
        // A cursor that is lost asks for the wrong page, and the gap is then read from the loss slot.
        let gap = |mode, start| match mode {
            TailMode::Messages => Window::MessagesFrom { start, end: u64::MAX, count: slots },
            TailMode::Full => Window::From { start, count: slots },
            TailMode::Heads => Window::From { start, count: 0 },
        };
        let windows =
            cursors.iter().map(|(&id, &next)| (id, gap(modes.of(id), index_of(id, next))));
        let windows = windows.collect();
        let (joins, invites, is_bare, asker) = Default::default();
        Self {
            joins,
            invites,
            windows,
            is_bare,
            has_joined: false,
            heard_before: None,
            tail,
            channels: Some(modes.channels.clone()),
            asker,
            breaks: 0,
            routing: Routing::Live,
            has_whole_screens: true,
        }
    }

    /// A snapshot whose history has all of the user's receipts that it makes readable. If a circle
    /// turns out to be disputed, it is taken again without that one.
    pub async fn snapshot(
        &mut self,
        group: &Group,
    ) -> Result<(VerifiedSnapshot, Connection), Error> {
        let mut disputed = BTreeSet::from_iter(group.disputed());
        loop {
            let (known, rewinds) = (disputed.len(), group.reader().rewinds.len());
            let outcome = self.confirmed(group).await;
            disputed.extend(group.disputed());
            // The application must hear of a history that was given up.
            let is_explained = disputed.len() > known && group.reader().rewinds.len() == rewinds;
            match outcome {
                Err(Error::Forked(evidence)) if is_explained => {
                    let server = evidence.chain().current().server;
                    group.note_incident(server, &Fault::Forked(evidence));
                }
                Err(Error::Disputed { .. } | Error::Lied { .. }) if is_explained => {}
                outcome => return outcome,
            }
        }
    }

    async fn confirmed(&mut self, group: &Group) -> Result<(VerifiedSnapshot, Connection), Error> {
        let mut refused = BTreeSet::new();
        loop {
            let (snapshot, connection) = match Exchange::new(group).run(self).await {
                // As for any write: it is not signed, and says nothing of a try at another replica.
                Err(full @ Error::Full { .. }) if !self.joins.is_empty() => {
                    return Err(Error::OutcomeUnknown {
                        entries: self.joins.clone(),
                        cause: full.into(),
                    });
                }
                answered => answered?,
            };
            let vanished = std::mem::take(&mut group.reader().heads.unshown);
            if !vanished.is_empty() {
                Box::pin(group.show(vanished)).await;
            }
            match self.confirm(group, &snapshot).await {
                Ok(()) => return Ok((snapshot, connection)),
                Err((_, Error::Refused(Refusal::NoAccess)))
                    if self.breaks != group.reader().breaks => {}
                // The user has been removed since, which the next snapshot must show.
                Err((stream, Error::Refused(Refusal::NoAccess))) if refused.insert(stream) => {}
                Err((_, error)) => return Err(error),
            }
        }
    }

    /// Reads what `snapshot` leaves unproven. A failure names its stream.
    async fn confirm(
        &self,
        group: &Group,
        snapshot: &VerifiedSnapshot,
    ) -> Result<(), (StreamId, Error)> {
        group.keep_keys(snapshot).await;
        // A join that this request has made can be only as late as its answer.
        let mut verdicts = self.joins.iter().zip(snapshot.refusals());
        if verdicts.any(|(join, refusal)| join.stream == group.id().stream() && refusal.is_none()) {
            group.reader().heads.own_join =
                snapshot.streams().first().map(VerifiedStream::admission);
        }
        // Boxed, because few snapshots need a read for it.
        Box::pin(group.admit_circles(snapshot)).await?;
        for stream in snapshot.streams() {
            let window = self.windows.get(&stream.id()).unwrap_or(&Window::NONE);
            let start = wanted_from(*window, stream, stream.page());
            let named = |error| (stream.id(), error);
            group.check_receipts(stream).await.map_err(named)?;
            group.check_floor(stream, stream.page(), start).await.map_err(named)?;
        }
        Ok(())
    }

    /// If time runs out while it is arriving, this asks for it without its pages, which are then read apart.
    async fn snapshot_in_time(
        &mut self,
        group: &Group,
    ) -> Result<(VerifiedSnapshot, Connection), Error> {
        let before = group.finder().bytes_heard;
        let is_slow = || group.finder().bytes_heard - before >= MESSAGE_BYTES_MAX as u64;
        match self.snapshot(group).await {
            Err(error) if error.is_passing() && is_slow() => {}
            answered => return answered,
        }
        self.is_bare = true;
        Box::pin(self.snapshot(group)).await
    }

    pub async fn run(mut self, group: Group) -> Result<Opened, Error> {
        let (mut snapshot, connection) = match self.snapshot_in_time(&group).await {
            Err(error) if self.has_joined && error.is_passing() => {
                return Err(Error::PartlyDone { cause: error.into() });
            }
            answered => answered?,
        };
        group.hasten_outbox();
        group.reader().tell_inboxes();
        let mut pages = Vec::with_capacity(snapshot.streams().len());
        for stream in snapshot.streams_mut() {
            let mut page = stream.take_page();
            let screen = self.windows.get(&stream.id()).filter(|window| !window.is_forwards());
            // Only the whole of a screen of messages shows where it starts.
            if let Some(&screen) = screen.filter(|it| self.has_whole_screens || it.skips()) {
                match screens::complete(&group, stream, screen, &mut page).await {
                    // The user has been removed since, which the tail will show.
                    Ok(()) | Err(Error::Refused(Refusal::NoAccess)) => {}
                    Err(error) => return Err(error),
                }
            }
            pages.push(page);
        }
        Ok(Opened { snapshot, pages, connection, breaks: self.breaks })
    }

    /// It ends no later than its pass, unless the authority has signed that this `is_over`. It is then
    /// refused for that, in an answer that shows whether an earlier signing has landed.
    fn sign_join(
        group: &Group,
        (stream, admission): &(StreamId, Admission),
        (turn, after): (u32, u32),
        is_over: bool,
    ) -> Addressed {
        let (client, id) = (group.client(), group.id());
        let profile = if *stream == id.stream() { client.profile() } else { Default::default() };
        let deadline = group.guess_time().saturating_add(LIFETIME_S).max(after.saturating_add(1));
        let deadline = admission.pass.filter(|_| !is_over).map_or(deadline, |it| it.min(deadline));
        let annex = Annex { turn: Some(turn), pass: admission.pass, ..Annex::default() };
        group.sign_with(*stream, admission.join(profile), deadline, annex)
    }

    /// Takes the verdict on a join that was sent. Returns a refusal that signing it anew has mended.
    fn note_verdict(
        &mut self,
        group: &Group,
        sent: &Addressed,
        refusal: Option<Refusal>,
    ) -> Option<Refusal> {
        group.client().options().joins.note_verdict(group.id(), sent, refusal);
        let (turn, after) = match (refusal.filter(|it| is_correction(*it))?, sent.entry.annex.turn?)
        {
            // A join must be later than a leave that has outdated one, even within its second.
            (Refusal::WrongTurn(turn), own) if turn == own => (turn, sent.entry.deadline),
            (Refusal::WrongTurn(turn), _) | (_, turn) => (turn, 0),
        };
        if let Some(index) = self.joins.iter().position(|join| join == sent) {
            let is_over = refusal == Some(Refusal::DeadlinePassed)
                && sent.entry.annex.pass.is_some_and(|until| until <= sent.entry.deadline);
            self.joins[index] =
                Self::sign_join(group, &self.invites[index], (turn, after), is_over);
        }
        refusal
    }

    /// Why the first join failed, if the user is in none of the streams that they are for.
    fn refusal(&self, snapshot: &VerifiedSnapshot) -> Option<Error> {
        let (join, refusal) = self.joins.iter().zip(snapshot.refusals()).next()?;
        match refusal {
            _ if self.joins.iter().any(|join| snapshot.stream(join.stream).is_some()) => None,
            None | Some(Refusal::AlreadyMember) => Some(Error::NotMember),
            Some(refusal) => Some(refused(join, refusal)),
        }
    }
}

impl Question for Opener {
    type Sent = (Ask, Anchors);
    type Answer = VerifiedSnapshot;

    fn routing(&self) -> Routing {
        self.routing
    }

    fn has_tail(&self) -> bool {
        self.tail.is_some()
    }

    fn request(
        &mut self,
        group: &Group,
        tenure: u32,
        via: Option<PublicKey>,
    ) -> Result<(Request, Self::Sent), Error> {
        if self.joins.is_empty() {
            self.joins =
                self.invites.iter().map(|it| Self::sign_join(group, it, (0, 0), false)).collect();
        }
        self.joins
            .iter()
            .for_each(|join| group.client().options().joins.note_join(group.id(), join));
        self.breaks = group.reader().breaks;
        let mut anchors = Anchors::of(group, None);
        let heard = group.finder().bytes_heard;
        let was_answered = *self.heard_before.get_or_insert(heard) < heard;
        let want = |(&stream, &window): (_, &Window)| {
            let window = match window {
                _ if self.is_bare => Window::NONE,
                // A gap can wait, so its start does not cross the user's link twice before they are back.
                gap if gap.is_forwards() && was_answered => gap.with_count(0),
                window => window,
            };
            (stream, Want { stream, known: None, window })
        };
        let mut wants: BTreeMap<_, _> = self.windows.iter().map(want).collect();
        for head in anchors.proven.iter().map(|anchor| anchor.head) {
            let blank = Want { stream: head.stream, known: None, window: Window::NONE };
            wants.entry(head.stream).or_insert(blank).known = Some(head.position);
        }
        let channels =
            self.channels.clone().unwrap_or_else(|| group.modes(TailMode::Full).channels);
        wants.retain(|id, _| {
            !id.is_channel() || channels.binary_search_by_key(id, |it| it.0).is_ok()
        });
        while wants.len() > SNAPSHOT_STREAMS_MAX {
            wants.pop_last();
        }
        anchors.proven.retain(|anchor| wants.contains_key(&anchor.head.stream));
        let wants = wants.into_values().collect();
        let home = group.client().home_to_bring(&self.joins, via);
        let proof = group.client().proof_to_bring(group.id(), &self.joins)?;
        let open =
            Open { joins: self.joins.clone(), wants, tail: self.tail, home, channels, proof };
        let (request, ask) = self.asker.sign_with(
            group,
            tenure,
            via,
            (Operation::Open(open), anchors.secret(group)),
        );
        Ok((request, (ask, anchors)))
    }

    fn check(
        &mut self,
        group: &Group,
        verifier: Verifier<'_>,
        (ask, anchors): Self::Sent,
        frame: Frame,
    ) -> Result<VerifiedSnapshot, Setback> {
        let Operation::Open(Open { joins: sent, .. }) = &ask.operation else {
            unreachable!("it was made as an open")
        };
        if let Frame::Verdicts(signed) = &frame
            && signed.value.has_joined()
        {
            verifier.joined(&ask, signed)?;
            self.has_joined = true;
            return Err(Fault::Problem(Problem::Busy { retry_after_ms: 0 }).into());
        }
        let Frame::Snapshot { statement, streams } = frame else {
            let time = if let Frame::Verdicts(signed) = &frame { signed.value.time } else { 0 };
            let setback = self.asker.other(group, verifier, &ask, frame);
            if matches!(setback, Setback::Again) {
                for passed in sent.iter().filter(|join| join.entry.deadline < time) {
                    self.note_verdict(group, passed, Some(Refusal::DeadlinePassed));
                }
            }
            return Err(setback);
        };
        let snapshot = anchors.check(group, verifier, &ask, statement.into(), &streams)?;
        group.writes().record.note_joins(verifier.chain, sent, &snapshot);
        let verdicts = sent.iter().zip(snapshot.refusals());
        let mended = verdicts.filter_map(|(join, refusal)| self.note_verdict(group, join, refusal));
        match (Vec::from_iter(mended).first(), self.refusal(&snapshot)) {
            (Some(&refusal), _) => Err(self.asker.refused(&ask, refusal)),
            (None, Some(error)) => Err(error.into()),
            (None, None) => Ok(snapshot),
        }
    }
}
