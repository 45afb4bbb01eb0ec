//! Runs of slots: their links, their authors and the reasons for what is withheld.

use std::borrow::Cow;

use super::{Lie, Verifier, ensure};
use crate::index::ascending;
use crate::limits::PAGE_SLOTS_MAX;
use crate::{
    Claim, Class, CommitId, Content, Counts, Entry, FORMAT_1, FORMAT_VERSION, Hash, Header, Index,
    Jumps, Last, Numbering, Page, PublicKey, Settings, Skip, Skips, Slot, Slots, Span, StreamId,
    TailMode, Tenure, Tip, Window, decode,
};

impl Numbering {
    /// Follows a later commit under the same loss number. No reader is spared a jump.
    pub fn follow(&mut self, commit: &Commit) {
        commit.entry().inspect(|entry| self.note(&entry.content, commit.index().0));
    }
}

/// Checks the signatures of entries' authors.
pub trait AuthorCheck: Send + Sync {
    /// Whether all of `claims` hold.
    fn check(&self, claims: &[Claim]) -> bool;

    /// The same for the authority's signatures on tail frames, which are alike for all readers.
    fn check_frames(&self, claims: &[Claim]) -> bool {
        Claim::all_hold(claims)
    }
}

/// Checks every signature.
pub struct CheckAll;

impl AuthorCheck for CheckAll {
    fn check(&self, claims: &[Claim]) -> bool {
        Claim::all_hold(claims)
    }
}

/// A commit that links to a signed head, with a valid author or a valid reason for having none.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Commit {
    id: CommitId,
    position: u64,
    /// What is added to the index of the purge that withholds it.
    purge_base: u64,
    header: Header,
    slot: Slot,
    /// The hash of the settings after it.
    pub(super) settings_root: Hash,
    /// It is a purge that its page has skipped, together with changes of the settings around it.
    pub(super) is_among_skipped_settings: bool,
}

impl Commit {
    /// Its id.
    pub fn id(&self) -> CommitId {
        self.id
    }

    /// Its position, which no other commit of its stream ever has. See [`crate::Numbering`].
    pub fn position(&self) -> u64 {
        self.position
    }

    /// How many commits are before it. Headers, heads and state count so.
    pub fn index(&self) -> Index {
        self.header.index()
    }

    /// Its header.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// Its slot, which names the purge if it is withheld or stripped.
    pub fn slot(&self) -> &Slot {
        &self.slot
    }

    /// The position of the purge that withholds it, if one does.
    pub fn purged_by(&self) -> Option<u64> {
        Some(self.purge_base.saturating_add(self.slot.purge()?))
    }

    /// A loss or a jump may lie between it and its purge.
    pub(super) fn number_purge(&mut self, position_of: impl Fn(Index) -> u64) {
        if let Some(purge) = self.slot.purge() {
            self.purge_base = position_of(Index(purge)).saturating_sub(purge);
        }
    }

    /// Its entry, unless it is withheld.
    pub fn entry(&self) -> Option<&Entry> {
        self.slot.entry()
    }

    /// Whether a reader of messages gets it only at an end of a page.
    pub fn is_skippable(&self) -> bool {
        !self.header.class.is_counted() && !self.slot.changes_settings()
    }

    /// Whether a message or a purge lies between it and `next`, a later commit.
    pub fn has_counted_before(&self, next: &Self) -> bool {
        Counts(self.header.messages).after(next.entry()) != Counts(next.header.messages)
    }

    /// Who signed it, if it admits `user`. That is the user, but for a circle's `Add` of format 1.
    pub fn admitter_of(&self, user: PublicKey) -> Option<PublicKey> {
        self.entry().filter(|entry| entry.admits() == Some(user)).map(|entry| entry.author)
    }

    /// Refuses an expiry by another retention than that of `settings`, which are those of its time.
    pub(super) fn check_expiry(&self, settings: &Settings) -> Result<(), Lie> {
        match self.entry().map(|entry| &entry.content) {
            Some(&Content::Expire { retention_s, .. }) => {
                ensure(settings.retention_s == Some(retention_s), Lie::Entry)
            }
            _ => Ok(()),
        }
    }

    /// Refuses a list of missing texts that does not follow a loss of `settings`, which are no earlier.
    pub(super) fn check_missing(&self, settings: &Settings) -> Result<(), Lie> {
        match self.entry().map(|entry| &entry.content) {
            Some(Content::Missing { ranges }) => {
                ensure(settings.admit_missing(ranges, self.index().0), Lie::Entry)
            }
            _ => Ok(()),
        }
    }

    /// Whether `purge` is a good reason for this commit to be withheld.
    fn is_purged_by(&self, purge: &Self) -> bool {
        let Some(entry) = purge.entry() else { return false };
        let entitled = match entry.content {
            Content::Retract { salt_hash, .. } => {
                Entry::author_hash(entry.author, salt_hash) == self.header.author
            }
            Content::Expire { retention_s, .. } => {
                self.header.class == Class::Message
                    && self.header.time.saturating_add(retention_s) <= purge.header.time
            }
            _ => true,
        };
        entitled && purge.index() > self.index() && entry.content.purges(self.position)
    }
}

/// Commits that have been linked, whose signatures are still to be checked.
#[derive(Default)]
pub(super) struct Linked {
    pub commits: Vec<Commit>,
    pub claims: Vec<Claim>,
    /// Whether they are followed by a skip that only the next slot can prove.
    pub is_owed_a_slot: bool,
    /// One of them must be understood, and is not. From there on only the hashes are checked, which
    /// show whether the authority has signed for it.
    pub is_beyond: bool,
    /// Those of certificates, which each entry under a later key repeats.
    certified: std::collections::HashSet<Claim>,
}

impl Linked {
    /// Moves `tip` past `skip`, if a reader in `mode` may pass over it.
    pub fn skip(&mut self, tip: &mut Tip, skip: &Skip, mode: TailMode) -> Result<(), Lie> {
        ensure(mode != TailMode::Full, Lie::Skipped)?;
        self.pass(tip, skip, |_, _| mode == TailMode::Heads)
    }

    /// `may_rise` judges the counts before and after a skip that passes messages or purges.
    fn pass(
        &mut self,
        tip: &mut Tip,
        skip: &Skip,
        may_rise: impl Fn(Counts, Counts) -> bool,
    ) -> Result<(), Lie> {
        ensure(!self.is_owed_a_slot, Lie::Skipped)?;
        let (stream, tenure) = (tip.stream(), tip.tenure());
        let (before, settings) = (tip.counts(), tip.roots().settings);
        tip.skip(skip)?;
        self.is_owed_a_slot = matches!(skip.last, Last::Id(_));
        ensure(tip.stream() == stream, Lie::Head)?;
        ensure(tip.tenure() == tenure, Lie::Tenure)?;
        let after = tip.counts();
        let has_count = after == before || after.all() > before.all() && may_rise(before, after);
        #[cfg(feature = "planted")]
        let has_count = has_count || super::planted::has(super::planted::Fault::SkipsUncounted);
        ensure(has_count && tip.roots().settings == settings, Lie::Skipped)
    }
}

/// For `commits` that lead to a signed head.
pub(super) fn check_understood(commits: &[Commit]) -> Result<(), Lie> {
    ensure(!commits.iter().filter_map(Commit::entry).any(Entry::is_critical), Lie::Later)
}

/// Checks that every withheld commit has its purge in `commits` or `purges`, both ascending.
pub(super) fn check_withheld(commits: &[Commit], purges: &[Commit]) -> Result<(), Lie> {
    fn at(commits: &[Commit], position: u64) -> Option<&Commit> {
        commits
            .binary_search_by_key(&Index(position), Commit::index)
            .ok()
            .map(|index| &commits[index])
    }
    for commit in commits {
        if let Some(purge) = commit.slot.purge() {
            let purge = at(commits, purge).or_else(|| at(purges, purge));
            let justified = purge.is_some_and(|purge| commit.is_purged_by(purge));
            ensure(justified, Lie::Withheld(commit.index().0))?;
        }
    }
    Ok(())
}

/// Withholds each message among the ascending `commits` that a later one of them purges.
pub(super) fn apply_purges(commits: &mut [Commit], jumps: &Jumps) {
    for index in 0..commits.len() {
        let (earlier, purge) = commits.split_at_mut(index);
        let Some(entry) = purge[0].entry() else { continue };
        for range in entry.content.purged(jumps).iter() {
            let first = earlier.partition_point(|commit| commit.index() < Index(range.start));
            for commit in earlier[first..].iter_mut().take_while(|it| it.index() < Index(range.end))
            {
                let Header { class, time, author, entry, .. } = commit.header;
                let is_shown = class == Class::Message && commit.entry().is_some();
                if is_shown && commit.is_purged_by(&purge[0]) {
                    let (changes, purge) = (commit.slot.changes().to_vec(), purge[0].index());
                    commit.slot = Slot::Withheld { time, author, entry, changes, purge: purge.0 };
                }
            }
        }
    }
}

/// Holds the slot at `index` to what `jumps` say of it, or adds it to them if it is a later jump.
fn take_jump(
    jumps: &mut Cow<'_, Jumps>,
    tenure: &Tenure,
    (index, slot): (u64, &Slot),
) -> Result<(), Lie> {
    let content = slot.entry().map(|entry| &entry.content);
    let named = if let Some(&Content::Jump { position }) = content { Some(position) } else { None };
    if let Some((content, position)) = content.zip(named)
        && jumps.last().is_none_or(|last| last.index < index)
    {
        ensure(jumps.admit(tenure, index, position), Lie::Entry)?;
        jumps.to_mut().note(content, index);
    }
    let listed = jumps.binary_search_by_key(&index, |it| it.index).map(|at| jumps[at].position);
    ensure(listed.ok() == named, Lie::Settings)
}

impl Verifier<'_> {
    /// Moves `tip` past `slots`. `jumps` are the stream's, at least up to there, and take any more.
    pub(super) fn link(
        &self,
        (tip, jumps): (&mut Tip, &mut Cow<'_, Jumps>),
        slots: &Slots,
        linked: &mut Linked,
    ) -> Result<(), Lie> {
        let count = slots.count();
        ensure(
            count > 0 && count + linked.commits.len() as u64 <= PAGE_SLOTS_MAX.into(),
            Lie::Range,
        )?;
        linked.commits.reserve(count as usize);
        linked.claims.reserve(count as usize);
        for encoded in slots.encoded() {
            let slot: Slot = decode(encoded)?;
            let is_owed = std::mem::take(&mut linked.is_owed_a_slot);
            ensure(!(is_owed && slot.changes_settings()), Lie::Skipped)?;
            let reached = tip.tenure();
            let (header, hashes) = tip.append_decoded(&slot, Some(encoded))?;
            let tenure = match slot.entry() {
                Some(entry) => {
                    self.chain.tenure_of(&entry.content, reached, (header.position, jumps))
                }
                None => self.chain.tenure(reached),
            };
            let tenure = tenure.ok_or(Lie::Tenure)?;
            linked.is_beyond |= slot.entry().is_some_and(Entry::is_critical);
            if !linked.is_beyond {
                take_jump(jumps, tenure, (header.position, &slot))?;
            }
            if let (Some(entry), Some(hashes), false) = (slot.entry(), hashes, linked.is_beyond) {
                self.check_entry(entry, &header, (tenure, jumps))?;
                let mut claims = entry.author_claims(&hashes);
                linked.claims.extend(claims.next());
                linked.claims.extend(claims.filter(|claim| linked.certified.insert(*claim)));
            }
            let settings_root = tip.roots().settings;
            let (id, position) = (tip.previous(), jumps.position(tenure, header.position));
            let purge_base = position.saturating_sub(header.position);
            linked.commits.push(Commit {
                id,
                position,
                purge_base,
                header,
                slot,
                settings_root,
                is_among_skipped_settings: false,
            });
        }
        Ok(())
    }

    fn check_entry(
        &self,
        entry: &Entry,
        header: &Header,
        (tenure, jumps): (&Tenure, &Jumps),
    ) -> Result<(), Lie> {
        let is_known = (FORMAT_1..=FORMAT_VERSION).contains(&entry.version);
        ensure(is_known, crate::DecodeError::Version(entry.version).into())?;
        let group = self.chain.group();
        let possible = match &entry.content {
            // A circle's creation is signed for no stream, so only its hash ties it to this one.
            Content::Create { .. } => {
                header.position == 0
                    && (header.stream == group.stream() || header.stream == entry.circle(group))
            }
            Content::Purge { ranges } | Content::Missing { ranges } => {
                ascending(ranges) && ascending(&entry.content.purged(jumps))
            }
            Content::Loss { owner, .. } => {
                owner.is_none_or(|it| it.user == tenure.owner && header.stream == group.stream())
            }
            Content::Channel(_) => header.stream == group.stream(),
            Content::BeginChannel(policy) => {
                header.position == 0 && header.stream.channel_policy() == Some(*policy)
            }
            Content::Add { .. } => header.stream != group.stream(),
            _ => true,
        };
        let possible = possible && entry.content.may_be_in(header.stream);
        ensure(possible && entry.check_known_form(header.time).is_ok(), Lie::Entry)?;
        ensure(!entry.content.is_by_authority() || entry.author == tenure.key, Lie::Author)?;
        if let Content::Seal { position, previous, server } = entry.content {
            // A tail meets a seal before it hears of the record that follows it.
            let next = self.chain.tenure(header.next_tenure());
            let placed = (position, previous) == (header.position, header.previous);
            ensure(
                placed && next.is_none_or(|next| next.server == server && next.copied.is_none()),
                Lie::Seal,
            )?;
        }
        Ok(())
    }

    /// Links `span` to `head`. Returns its commits, and adds their signatures to `claims`.
    pub(super) fn span(
        &self,
        (head, jumps): (&Tip, &Jumps),
        page @ (span, ..): (&Span, &Skips, Window),
        claims: &mut Vec<Claim>,
    ) -> Result<Vec<Commit>, Lie> {
        let (tip, commits) = self.walk((head.stream(), jumps), page, claims)?;
        ensure(head.tree().descends_from(tip.tree().clone(), &span.closing), Lie::Head)?;
        check_understood(&commits).map(|()| commits)
    }

    /// The tip after `span` and its commits, which nothing vouches for yet.
    pub(super) fn walk(
        &self,
        (stream, jumps): (StreamId, &Jumps),
        (span, skips, window): (&Span, &Skips, Window),
        claims: &mut Vec<Claim>,
    ) -> Result<(Tip, Vec<Commit>), Lie> {
        let mut tip = Tip::open(self.chain.group(), stream, &span.opening)?;
        let (mut linked, mut jumps) = (Linked::default(), Cow::Borrowed(jumps));
        let may_rise = |before: Counts, after: Counts| {
            window.skips_purges() && after.less_purges() == before.less_purges()
        };
        for run in span.runs(skips) {
            let (slots, skip) = run?;
            self.link((&mut tip, &mut jumps), &slots, &mut linked)?;
            skip.map(|skip| linked.pass(&mut tip, &skip, may_rise)).transpose()?;
        }
        claims.append(&mut linked.claims);
        Ok((tip, linked.commits))
    }

    /// As [`Self::span`], for a span of one slot.
    pub(super) fn single(
        &self,
        head: (&Tip, &Jumps),
        span: &Span,
        claims: &mut Vec<Claim>,
    ) -> Result<Commit, Lie> {
        let commits = self.span(head, (span, &Skips::default(), Window::NONE), claims)?;
        let [commit] = commits.try_into().or(Err(Lie::Shape))?;
        Ok(commit)
    }

    /// Checks the reasons for the withheld slots among a page's `commits`, and returns those
    /// that lie outside it. Those that it has skipped take their places among `commits`.
    pub(super) fn justify(
        &self,
        (head, settings): (&Tip, &Settings),
        (page, commits): (&Page, &mut Vec<Commit>),
        claims: &mut Vec<Claim>,
    ) -> Result<Vec<Commit>, Lie> {
        ensure(page.purges.len() <= commits.len(), Lie::Shape)?;
        let purges =
            page.purges.iter().map(|span| self.single((head, &settings.jumps), span, claims));
        let mut purges = purges.collect::<Result<Vec<_>, _>>()?;
        purges.sort_unstable_by_key(Commit::index);
        check_withheld(commits, &purges)?;
        commits.iter().chain(&purges).try_for_each(|it| it.check_missing(settings))?;
        let mut recent = purges.iter().filter(|it| it.settings_root == head.roots().settings);
        recent.try_for_each(|purge| purge.check_expiry(settings))?;
        let within =
            Index(page.span.opening.position)..commits.last().map_or(Index(0), Commit::index);
        let mut skipped = Vec::from_iter(purges.extract_if(.., |it| within.contains(&it.index())));
        for purge in &mut skipped {
            let before = &commits[..commits.partition_point(|it| it.index() < purge.index())];
            purge.is_among_skipped_settings =
                before.last().is_some_and(|it| it.settings_root != purge.settings_root);
        }
        commits.append(&mut skipped);
        commits.sort_by_key(Commit::index);
        commits.dedup_by_key(|commit| commit.index());
        Ok(purges)
    }
}
