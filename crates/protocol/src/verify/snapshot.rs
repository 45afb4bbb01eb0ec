//! Snapshots: heads, state, floors, seals and pages under one statement.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use super::channels::{has_only_asked_channels, row_in_channel};
use super::commits::check_understood;
use super::statement::Answer;
use super::{Commit, Hindsight, Lie, Verifier, ensure};
use crate::limits::{SNAPSHOT_PAGES_WEIGHT, SNAPSHOT_STREAMS_MAX};
use crate::tree::Frontier;
use crate::{
    Ask, Claim, Class, Content, Due, Head, HeadProof, Header, Inclusion, Index, LinkFault, Member,
    Numbering, Operation, Placed, PlacedHead, Policy, Positions, PublicKey, Refusal, Setting,
    Settings, Signed, Statement, StreamId, StreamSnapshot, Tagged, Time, Tip, Verdict, Want,
    Window,
};

/// One stream's state at a signed head, as one member may see it.
#[derive(Clone, Debug)]
pub struct VerifiedStream {
    header: Header,
    tip: Tip,
    settings: Arc<Settings>,
    numbering: Numbering,
    member: Member,
    placed_member: Placed<Member>,
    rows: Vec<(PublicKey, Placed<Member>)>,
    first_joined: u64,
    admission: u64,
    seal: Option<Commit>,
    page: Vec<Commit>,
}

impl VerifiedStream {
    /// The stream.
    pub fn id(&self) -> StreamId {
        self.header.stream
    }

    /// Where the reader's first stay began, or their floor if that is later. Of an earlier stay than
    /// the present one it is the authority's word, which only an open brings.
    pub fn first_joined(&self) -> u64 {
        self.numbering.position(Index(self.first_joined))
    }

    /// The index of the commit that admitted the reader. For a channel it is a group-wide one.
    pub fn admission(&self) -> u64 {
        self.admission
    }

    /// The head.
    pub fn head(&self) -> PlacedHead {
        self.numbering.place_head(self.signed_head())
    }

    /// The same as it is signed, by index.
    pub fn signed_head(&self) -> Head {
        Head { stream: self.id(), position: self.header.position, id: self.tip.previous() }
    }

    /// The head's header.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// The tip after the head, with the roots and the number of members.
    pub fn tip(&self) -> &Tip {
        &self.tip
    }

    /// The settings at the head.
    pub fn settings(&self) -> &Arc<Settings> {
        &self.settings
    }

    /// The reader's own row. In a channel it is made up: their role and keys in the group, and their
    /// floor, at which they count as having joined.
    pub fn member(&self) -> &Placed<Member> {
        &self.placed_member
    }

    /// The same as it is stored and hashed, by index.
    pub fn stored_member(&self) -> &Member {
        &self.member
    }

    /// The rows of those who [were asked for](Operation::Members), and are members.
    pub fn rows(&self) -> &[(PublicKey, Placed<Member>)] {
        &self.rows
    }

    /// The position of each index that the head or the settings name.
    pub fn numbering(&self) -> &Numbering {
        &self.numbering
    }

    /// From the reader's floor to the head. It may span holes.
    pub fn readable(&self) -> Positions {
        self.numbering.position(Index(self.member.floor))
            ..self.numbering.position(Index(self.tip.size()))
    }

    /// The same, as indexes.
    pub fn indexes(&self) -> Range<Index> {
        Index(self.member.floor)..Index(self.tip.size())
    }

    /// Where the page of a `window` of indexes lies.
    pub fn within(&self, window: Window) -> Range<Index> {
        let Range { start, end } = window.within(self.member.floor..self.tip.size());
        Index(start)..Index(end)
    }

    /// The latest seal, if the stream has been handed off and the request was an open. A circle's
    /// comes only to a reader who held one of its heads.
    pub fn seal(&self) -> Option<&Commit> {
        self.seal.as_ref()
    }

    /// The commits of the window asked for, ascending. They reach its near end, and may stop
    /// short of its far end. A large snapshot has none for its later streams.
    pub fn page(&self) -> &[Commit] {
        &self.page
    }

    /// Takes the page out.
    pub fn take_page(&mut self) -> Vec<Commit> {
        std::mem::take(&mut self.page)
    }
}

/// A cut over streams that the current authority made for one request.
#[derive(Clone, Debug)]
pub struct VerifiedSnapshot {
    statement: Signed<Statement>,
    streams: Vec<VerifiedStream>,
    disputed: Vec<StreamId>,
}

impl VerifiedSnapshot {
    /// The signed statement, to keep as evidence.
    pub fn statement(&self) -> &Signed<Statement> {
        &self.statement
    }

    /// The authority's time.
    pub fn time(&self) -> Time {
        self.statement.value.time
    }

    /// For each join entry sent, why it was refused, if it was.
    pub fn refusals(&self) -> impl Iterator<Item = Option<Refusal>> {
        self.statement.value.verdicts.iter().filter_map(|verdict| match verdict {
            Verdict::Refused(refusal) => Some(Some(*refusal)),
            Verdict::Joined => Some(None),
            _ => None,
        })
    }

    /// The streams, the group-wide one first. None if the reader is not a member.
    pub fn streams(&self) -> &[VerifiedStream] {
        &self.streams
    }

    /// Whether it lists as many streams as a snapshot can, so that the reader may be in more.
    /// Only release 0.1.0 let anyone be in so many.
    pub fn may_omit_circles(&self) -> bool {
        self.statement.value.heads.len() == SNAPSHOT_STREAMS_MAX
    }

    /// Circles that the user is in, but that are left out of [`Self::streams`]: a former authority
    /// showed them another history of each, and nothing says which is true.
    pub fn disputed(&self) -> &[StreamId] {
        &self.disputed
    }

    /// Moves the streams that are `disputed` out.
    pub fn set_aside(&mut self, disputed: impl Fn(&VerifiedStream) -> bool) {
        self.disputed.extend(self.streams.extract_if(.., |it| disputed(it)).map(|it| it.id()));
    }

    /// The streams, to take their pages.
    pub fn streams_mut(&mut self) -> &mut [VerifiedStream] {
        &mut self.streams
    }

    /// One stream.
    pub fn stream(&self, id: StreamId) -> Option<&VerifiedStream> {
        self.streams.iter().find(|stream| stream.id() == id)
    }
}

impl Verifier<'_> {
    /// Checks the answer to an open or a read. `known` holds the head behind each
    /// [`Want::known`] of the request.
    pub fn snapshot(
        &self,
        ask: &Ask,
        known: &[Head],
        statement: Signed<Statement>,
        parts: &[StreamSnapshot],
    ) -> Result<VerifiedSnapshot, Lie> {
        let Answer { heads, verdicts, .. } = self.answer(ask.digest(), &statement)?;
        let (wants, joins, first) = match &ask.operation {
            Operation::Open(open) => (&open.wants[..], open.joins.len(), ask.group.stream()),
            Operation::Read(want) | Operation::Members { want, .. }
                if heads.len() == 1 + usize::from(want.stream.is_channel()) =>
            {
                (std::slice::from_ref(want), 0, want.stream)
            }
            _ => return Err(Lie::Shape),
        };
        let (pages, verdicts) = match verdicts.split_last() {
            Some((pages @ Verdict::Pages(_), rest)) => (Some(pages), rest),
            _ => (None, verdicts),
        };
        let (returns, verdicts) = match verdicts.split_last() {
            Some((Verdict::Returns(returns), rest)) => (returns.iter().copied().collect(), rest),
            _ => (BTreeMap::new(), verdicts),
        };
        let distinct: BTreeSet<_> = heads.iter().map(|head| head.stream).collect();
        let shaped = verdicts.len() == joins
            && verdicts
                .iter()
                .all(|verdict| matches!(verdict, Verdict::Joined | Verdict::Refused(_)))
            && heads.len() <= SNAPSHOT_STREAMS_MAX
            && [parts.len(), distinct.len()] == [heads.len(); 2]
            && heads.first().is_none_or(|head| head.stream == first)
            && has_only_asked_channels(ask, heads);
        ensure(shaped, Lie::Shape)?;

        let wants: BTreeMap<_, _> = wants.iter().map(|want| (want.stream, want)).collect();
        let known: BTreeMap<_, _> = known.iter().map(|head| (head.stream, head)).collect();
        let (mut claims, mut weight) = (Vec::new(), 0);
        let mut streams = Vec::with_capacity(parts.len());
        // A read of a channel is followed by the group-wide state that it rests on, and returns none of that.
        let basis = heads.iter().zip(parts).nth(1).filter(|_| first.is_channel());
        let basis = basis
            .map(|(head, part)| self.state(ask, head, (part, Window::NONE), None, &mut claims));
        let basis = basis.transpose()?;
        for (head, part) in heads.iter().zip(parts).take(parts.len() - basis.iter().len()) {
            let want = wants.get(&head.stream).copied();
            let window = want.map_or(Window::NONE, |want| want.window);
            let group = basis.as_ref().or(streams.first());
            let mut stream = self.state(ask, head, (part, window), group, &mut claims)?;
            if let Some(&first) = returns.get(&head.stream) {
                let Member { floor, joined, .. } = stream.member;
                ensure((floor..joined).contains(&first), Lie::Membership)?;
                stream.first_joined = first;
            }
            if matches!(ask.operation, Operation::Open(_))
                && Want::needs_seal(want, stream.tip.is_group_wide())
                && stream.settings.seal.is_none_or(|seal| seal >= stream.member.floor)
            {
                stream.seal = self.seal(&stream, part, &mut claims)?;
            }
            if let Some(known) = known.get(&head.stream) {
                check_descent(&stream, known, part.known.as_ref())?;
            }
            let mut purges = Vec::new();
            if let Some(page) = &part.page {
                if part.head.is_some() {
                    stream.page = self.span(
                        (&stream.tip, &stream.settings.jumps),
                        (&page.span, &page.skips, window),
                        &mut claims,
                    )?;
                }
                purges = self.justify(
                    (&stream.tip, &stream.settings),
                    (page, &mut stream.page),
                    &mut claims,
                )?;
                Hindsight::default().check_page(self.chain, &stream)?;
                self.check_page_against_state(ask, &stream)?;
                stream.page.iter_mut().for_each(|commit| {
                    commit.number_purge(|index| stream.numbering.position(index))
                });
                weight += page.weight();
            }
            if part.page.is_some() || weight < SNAPSHOT_PAGES_WEIGHT {
                check_range(&stream, window)?;
            }
            let due = (head.stream, Due::at_floor(self.chain, head.stream, stream.member.floor));
            self.warrant(due, stream.page.iter().chain(&purges), &part.warrants, &mut claims)?;
            let is_floored = || part.warrants.iter().any(|entry| entry.floors(&stream.member));
            ensure(!due.1.for_floor || is_floored(), Lie::Warrant)?;
            streams.push(stream);
        }
        let is_signed_for = Verdict::on_pages(parts).as_ref() == pages;
        #[cfg(feature = "planted")]
        let is_signed_for =
            is_signed_for || super::planted::has(super::planted::Fault::PagesUnsigned);
        ensure(is_signed_for, Lie::Pages)?;
        ensure(self.authors.check(&claims), Lie::Author)?;
        Ok(VerifiedSnapshot { statement, streams, disputed: Vec::new() })
    }

    /// The head's header and the tip after it. If they come from the page, also its commits.
    fn head(
        &self,
        head: &Head,
        (part, window): (&StreamSnapshot, Window),
        claims: &mut Vec<Claim>,
    ) -> Result<(Header, Tip, Vec<Commit>), Lie> {
        let check = |header: &Header| {
            ensure(header.head() == *head, Lie::Head)?;
            ensure(header.next_tenure() == self.chain.current().number, Lie::Tenure)
        };
        if let Some(HeadProof { header, peaks, roots }) = &part.head {
            check(header)?;
            let tree = Frontier::from_peaks(header.position, peaks).ok_or(LinkFault::Peaks)?;
            let tip = Tip::after(self.chain.group(), header, tree, *roots)?;
            return Ok((*header, tip, Vec::new()));
        }
        let page =
            part.page.as_ref().filter(|page| page.span.closing.is_empty()).ok_or(Lie::Head)?;
        let (tip, commits) = self.walk(
            (head.stream, &part.settings.jumps),
            (&page.span, &page.skips, window),
            claims,
        )?;
        let header = *commits.last().ok_or(Lie::Head)?.header();
        check(&header)?;
        check_understood(&commits).map(|()| (header, tip, commits))
    }

    /// A channel rests on the `group`-wide stream.
    fn state(
        &self,
        ask: &Ask,
        head: &Head,
        (part, window): (&StreamSnapshot, Window),
        group: Option<&VerifiedStream>,
        claims: &mut Vec<Claim>,
    ) -> Result<VerifiedStream, Lie> {
        let (header, tip, page) = self.head(head, (part, window), claims)?;
        ensure(part.settings.digest() == tip.roots().settings, Lie::Settings)?;
        ensure(!part.settings.extensions.has_critical(), Lie::Later)?;
        let numbering = Numbering::new(&part.settings, self.chain.current());
        ensure(numbering.fits(tip.size()) && !part.settings.is_stripped(), Lie::Settings)?;
        let group = group.filter(|_| head.stream.is_channel());
        let member = match group {
            Some(group) => Some(row_in_channel(group, &tip, part)?),
            None => part.membership.value(tip.roots().roster, &ask.user).ok().flatten(),
        };
        ensure(member.iter().all(|it| !it.extensions.has_critical()), Lie::Later)?;
        ensure(group.is_some() == head.stream.is_channel(), Lie::Shape)?;
        let placed = |&Member { floor, joined, .. }: &Member| {
            // Whoever joined during the present run of full history reads from its start.
            let run = part.settings.full_since.filter(|&start| start <= joined);
            floor <= joined && joined <= head.position && run.is_none_or(|start| floor == start)
        };
        let member = member.filter(|it| group.is_some() || placed(it) && !it.is_stripped());
        let member = member.ok_or(Lie::Membership)?;
        let rows = match &ask.operation {
            Operation::Members { users, want } if want.stream == head.stream && group.is_none() => {
                part.membership.rows_of(tip.roots().roster, users)
            }
            _ => Ok(Vec::new()),
        };
        let (rows, settings) = (rows.or(Err(Lie::Rows))?, part.settings.clone());
        ensure(rows.iter().all(|(_, row)| !row.is_stripped()), Lie::Rows)?;
        ensure(rows.iter().all(|(_, row)| !row.extensions.has_critical()), Lie::Later)?;
        let size = tip.size();
        Ok(VerifiedStream {
            header,
            tip,
            settings,
            placed_member: numbering.place(member.clone()),
            rows: rows.into_iter().map(|(user, row)| (user, numbering.place(row))).collect(),
            numbering,
            // A channel that is followed for the first time starts with its first screen.
            first_joined: if group.is_some() { size } else { member.joined },
            admission: group.map_or(member.joined, |it| it.member.joined),
            member,
            seal: None,
            page,
        })
    }

    /// The row and the settings name some commits. Those in the page must be what they are said to be.
    fn check_page_against_state(&self, ask: &Ask, stream: &VerifiedStream) -> Result<(), Lie> {
        let (Member { floor, joined, .. }, tenure) = (&stream.member, self.chain.current().number);
        for commit in &stream.page {
            let (header, content) = (commit.header(), commit.entry().map(|entry| &entry.content));
            if stream.id().is_channel() {
                // Its floor is proven apart.
            } else if header.position == *joined {
                let is_then = header.time == stream.member.joined_at;
                ensure(is_then && commit.admitter_of(ask.user).is_some(), Lie::Membership)?;
            } else if header.position == *floor {
                let opens_history = matches!(
                    content,
                    Some(
                        Content::Create { history: Policy::Full, .. }
                            | Content::Set(Setting::History(Policy::Full))
                    )
                );
                ensure(opens_history, Lie::Membership)?;
            }
            let side = match stream.settings.seal {
                Some(seal) => header.position.cmp(&seal),
                None if commit.position() < self.chain.current().first_position() => Ordering::Less,
                None => Ordering::Greater,
            };
            // The last tenure begins just after the seal, or with the loss slot.
            let tenures = [header.tenure, header.next_tenure()].map(|it| it >= tenure);
            let is_numbered = commit.position() == stream.numbering.position(header.index());
            ensure(tenures == [side.is_gt(), side.is_ge()] && is_numbered, Lie::Seal)?;
        }
        Ok(())
    }

    /// A stream that has a seal must continue from the previous tenure's. The group-wide stream
    /// has one after any handoff; a circle may be younger.
    fn seal(
        &self,
        stream: &VerifiedStream,
        part: &StreamSnapshot,
        claims: &mut Vec<Claim>,
    ) -> Result<Option<Commit>, Lie> {
        let tenure = self.chain.current().number;
        let head = (&stream.tip, &stream.settings.jumps);
        let seal = part.seal.as_ref().map(|span| self.single(head, span, claims)).transpose()?;
        let right = match seal.as_ref().map(Commit::header) {
            Some(header) => header.class == Class::Seal && header.next_tenure() == tenure,
            None => {
                tenure == 0 || self.chain.current().copied.is_some() || !stream.tip.is_group_wide()
            }
        };
        ensure(
            right && seal.as_ref().map(Commit::index) == stream.settings.seal.map(Index),
            Lie::Seal,
        )?;
        Ok(seal)
    }
}

fn check_descent(
    stream: &VerifiedStream,
    known: &Head,
    proof: Option<&Inclusion>,
) -> Result<(), Lie> {
    ensure(known.position < stream.tip.size(), Lie::Rollback)?;
    if known.position < stream.member.floor {
        // Nothing there is shown. The reader keeps `known`, in case a later floor is lower.
        return Ok(());
    }
    if known.position == stream.header.position {
        return ensure(*known == stream.signed_head(), Lie::Fork);
    }
    ensure(proof.is_some_and(|proof| is_included(known, proof, &stream.tip)), Lie::Fork)
}

/// Whether the history before `tip` begins with that of `known`.
pub(super) fn is_included(known: &Head, proof: &Inclusion, tip: &Tip) -> bool {
    let Inclusion { header, peaks, closing } = proof;
    let Some(mut prefix) = Frontier::from_peaks(known.position, peaks) else { return false };
    let is_its_past = header.head() == *known && header.tree == prefix.root();
    #[cfg(feature = "planted")]
    let is_its_past = is_its_past || super::planted::has(super::planted::Fault::HeadOnAnyPast);
    prefix.push(known.id);
    is_its_past && tip.tree().descends_from(prefix, closing)
}

fn check_range(stream: &VerifiedStream, window: Window) -> Result<(), Lie> {
    let wanted = stream.within(window);
    let right = match (stream.page.first(), stream.page.last()) {
        (Some(first), Some(last)) => {
            let (start, end) = (first.index(), last.index() + 1);
            ensure(window.skips() || end - start == stream.page.len() as u64, Lie::Skipped)?;
            let messages = stream.page.iter().filter(|it| it.header().class == Class::Message);
            let is_near =
                if window.is_forwards() { start == wanted.start } else { end == wanted.end };
            is_near
                && wanted.start <= start
                && end <= wanted.end
                && messages.count() <= window.count() as usize
        }
        _ => wanted.is_empty(),
    };
    ensure(right, Lie::Range)
}
