//! Rules on snapshots and rosters: right authority, fold, current and atomic.

use rustc_hash::FxHashMap;

use super::{Evidence, Judge, Subject};
use crate::Rule;
use crate::model::Stay;
use crate::record::{
    Attestation, Digest, GroupNumber, Listing, Micros, Motive, Preview, Snapshot, StreamNumber,
    UserNumber, Values, View,
};

/// A commit that was sent only after another had been saved.
struct CausalPair {
    second_sent: Micros,
    first: (StreamNumber, u64),
    second: (StreamNumber, u64),
}

/// What a circle's head needs of the group-wide head beside it: that its members are in the group.
#[derive(Default)]
struct Dependence {
    /// For users who never left the group: from each position of the circle on, the latest of their
    /// joins to the group.
    joins: Vec<(u64, u64)>,
    /// Everyone else's stays in the circle.
    others: Vec<(UserNumber, Stay)>,
}

impl Dependence {
    fn new(evidence: &Evidence, stream: StreamNumber) -> Self {
        let (circle, mut this) = (evidence.stream(stream), Self::default());
        let group = evidence.group(evidence.context.group_of(stream));
        for user in circle.users() {
            for stay in circle.stays(user) {
                match group.stays(user) {
                    [Stay { joined, removed: None, .. }] => this.joins.push((stay.joined, *joined)),
                    _ => this.others.push((user, *stay)),
                }
            }
        }
        this.joins.sort_unstable();
        this.joins.dedup_by(|later, earlier| later.1 <= earlier.1);
        this
    }
}

impl Judge<'_> {
    pub(super) fn check_snapshots(&mut self) {
        let evidence = self.evidence;
        let record = evidence.record;
        let chains = record.final_groups.iter().map(|group| (group.group, &group.tenures));
        let chains = FxHashMap::from_iter(chains.filter(|chain| !chain.1.is_empty()));
        let (pairs, streams) = (self.causal_pairs(), self.streams_of_readers());
        let mut dependences = FxHashMap::default();
        let subject =
            |one: &Snapshot| Subject { user: Some(one.reader), group: one.group, at: one.received };
        for snapshot in record.snapshots.iter().chain(&record.lost_snapshots) {
            if let Some(attestation) = snapshot.attestation {
                let tenure =
                    chains.get(&snapshot.group).map(|chain| chain.get(attestation.tenure as usize));
                self.check_attestation(
                    subject(snapshot),
                    attestation,
                    tenure.map(|one| Some(one?.1)),
                );
            }
        }
        for snapshot in &record.snapshots {
            let (Snapshot { reader, group, .. }, subject) = (snapshot, subject(snapshot));
            let (reader, group) = (*reader, *group);
            snapshot.views.iter().for_each(|view| self.check_view(subject, snapshot, view));
            match snapshot.asked {
                Some(stream) => self.check_nothing_omitted(subject, snapshot, &[stream]),
                None => {
                    self.check_nothing_omitted(subject, snapshot, &streams[&(group, reader)]);
                    self.check_pairs(subject, snapshot, &pairs);
                    self.check_causes(subject, snapshot);
                    self.check_circles_are_in_group(subject, snapshot, &mut dependences);
                }
            }
        }
    }

    /// `key` is that tenure's in the final chain, if there is a final chain.
    fn check_attestation(
        &mut self,
        subject: Subject,
        Attestation { tenure, signer, tenure_known, is_own }: Attestation,
        key: Option<Option<Digest>>,
    ) {
        let problem = format_args!("tenure {tenure} signed with a key that is not the chain's");
        self.check(Rule::Authority, key.is_none_or(|key| key == Some(signer)), subject, problem);
        let problem = format_args!("a snapshot made for another request was accepted");
        self.check(Rule::Authority, is_own, subject, problem);
        let problem = format_args!("a client went back from tenure {tenure_known} to {tenure}");
        self.check(Rule::Authority, tenure >= tenure_known, subject, problem);
    }

    /// Checks a head that was signed as current. Returns the fold's values there.
    fn check_current(
        &mut self,
        subject: Subject,
        began: Micros,
        (stream, head, id): (StreamNumber, u64, Digest),
    ) -> Option<Values> {
        let model = self.evidence.stream(stream);
        self.check_id(subject, stream, head, id);
        let saved = model.saved_before(began - self.evidence.record.skew).unwrap_or(0);
        let problem = format_args!("stream {stream} was shown at {head}, after {saved} was saved");
        self.check(Rule::Current, head >= saved, subject, problem);
        model.values(head)
    }

    /// The same, for a head that only a member may be shown.
    fn check_head(
        &mut self,
        subject: Subject,
        (reader, began): (UserNumber, Micros),
        (stream, head, id): (StreamNumber, u64, Digest),
    ) -> Option<Values> {
        let values = self.check_current(subject, began, (stream, head, id))?;
        let model = self.evidence.stream(stream);
        let problem = format_args!("stream {stream} at {head} was shown to a stranger");
        self.check(Rule::Private, model.stay_at(reader, head).is_some(), subject, problem);
        Some(values)
    }

    fn check_view(&mut self, subject: Subject, snapshot: &Snapshot, view: &View) {
        let (View { stream, head, head_id, values: shown, .. }, reader) = (view, snapshot.reader);
        let (stream, head) = (*stream, *head);
        let folded = self.check_head(subject, (reader, snapshot.began), (stream, head, *head_id));
        let Some(folded) = folded else { return };
        let problem = format_args!("stream {stream} at {head} showed {shown:x?}, not {folded:x?}");
        self.check(Rule::Fold, *shown == folded, subject, problem);
        let model = self.evidence.stream(stream);
        let Some(stay) = model.stay_from(reader, head, view.floor) else { return };
        let is_fold = view.floor == stay.floor
            && (model.is_channel() || Some(view.row) == model.row(reader, head));
        let problem = format_args!(
            "the reader's row in stream {stream} at {head}, with floor {}, is not that of {stay:?}",
            view.floor
        );
        self.check(Rule::Fold, is_fold, subject, problem);
    }

    pub(super) fn check_listings(&mut self) {
        let evidence = self.evidence;
        for listing in &evidence.record.listings {
            let Listing { reader, stream, began, received, head, head_id, roster } = *listing;
            let subject = evidence.subject(reader, stream, received);
            if let Some(folded) = self.check_head(subject, (reader, began), (stream, head, head_id))
            {
                let problem = format_args!("a false roster of stream {stream} at {head}");
                self.check(Rule::Fold, roster == folded.roster, subject, problem);
            }
        }
    }

    pub(super) fn check_previews(&mut self) {
        let evidence = self.evidence;
        for preview in &evidence.record.previews {
            let Preview { reader, stream, began, received, head, head_id, members } = *preview;
            let subject = evidence.subject(reader, stream, received);
            if let Some(folded) = self.check_current(subject, began, (stream, head, head_id)) {
                let problem = format_args!("a preview at {head}, where the owner allows none");
                self.check(Rule::Private, folded.is_previewed, subject, problem);
                let problem = format_args!("a preview at {head} shows {members} members");
                self.check(Rule::Fold, members == folded.members, subject, problem);
            }
        }
    }

    /// A stream may be missing only if the reader may have been outside it at some time during
    /// the request.
    fn check_nothing_omitted(
        &mut self,
        subject: Subject,
        snapshot: &Snapshot,
        streams: &[StreamNumber],
    ) {
        let during = (snapshot.began, snapshot.received);
        for &stream in streams {
            let shown = snapshot.views.iter().any(|view| view.stream == stream);
            let holds = shown || !self.evidence.was_surely_in(snapshot.reader, stream, during);
            let problem = format_args!("an answer left out the reader's stream {stream}");
            self.check(Rule::Current, holds, subject, problem);
        }
    }

    /// Pairs whose first commit was saved before the request are covered by being current. The
    /// second is sent at once, so only those sent from shortly before the request are tried.
    /// Unlike [`Self::check_causes`], this needs no allowance for skew and no final history.
    fn check_pairs(&mut self, subject: Subject, snapshot: &Snapshot, pairs: &[CausalPair]) {
        let skew = self.evidence.record.skew;
        let head = |stream| Some(snapshot.views.iter().find(|view| view.stream == stream)?.head);
        let from = pairs.partition_point(|pair| pair.second_sent < snapshot.began - skew);
        let during = |pair: &&CausalPair| pair.second_sent <= snapshot.received + skew;
        for CausalPair { first, second, .. } in pairs[from..].iter().take_while(during) {
            if let Some(first_head) = head(first.0).filter(|_| head(second.0) >= Some(second.1)) {
                let problem = format_args!("a snapshot has {second:?} but not its cause {first:?}");
                self.check(Rule::Atomic, first_head >= first.1, subject, problem);
            }
        }
    }

    /// Whatever was known to be saved before one of a snapshot's commits was sent is in it too.
    fn check_causes(&mut self, subject: Subject, snapshot: &Snapshot) {
        let evidence = self.evidence;
        let made_after = |view: &View| evidence.stream(view.stream).made_after(view.head);
        let Some(cut_after) = snapshot.views.iter().filter_map(made_after).max() else { return };
        for View { stream, head, .. } in &snapshot.views {
            let saved = evidence.stream(*stream).saved_before(cut_after - evidence.record.skew);
            let problem =
                format_args!("stream {stream} is at {head} beside a commit made after {saved:?}");
            self.check(Rule::Atomic, saved <= Some(*head), subject, problem);
        }
    }

    fn check_circles_are_in_group(
        &mut self,
        subject: Subject,
        snapshot: &Snapshot,
        dependences: &mut FxHashMap<StreamNumber, Dependence>,
    ) {
        let evidence = self.evidence;
        let groupwide = evidence.context.groupwide(snapshot.group);
        let group = evidence.stream(groupwide);
        let group_head = snapshot.views.iter().find(|view| view.stream == groupwide);
        for View { stream, head, .. } in snapshot.views.iter().filter(|one| one.stream != groupwide)
        {
            if group.slots.is_none() || evidence.stream(*stream).slots.is_none() {
                continue;
            }
            if let Some(cited) = evidence.stream(*stream).cited(*head) {
                let holds = group_head.is_some_and(|view| cited <= view.head);
                let problem = format_args!("at {head} channel {stream} cites beyond its cut");
                self.check(Rule::Atomic, holds, subject, problem);
                continue;
            }
            let Dependence { joins, others } =
                dependences.entry(*stream).or_insert_with(|| Dependence::new(evidence, *stream));
            let needed = joins[..joins.partition_point(|join| join.0 <= *head)].last();
            let inside = group_head.is_some_and(|view| {
                let mut members = others.iter().filter(|(_, stay)| stay.holds_at(*head));
                needed.is_none_or(|needed| needed.1 <= view.head)
                    && members.all(|(user, _)| group.stay_at(*user, view.head).is_some())
            });
            let problem = format_args!("at {head} a member of stream {stream} is not in the group");
            self.check(Rule::Atomic, inside, subject, problem);
        }
    }

    fn causal_pairs(&self) -> Vec<CausalPair> {
        let mut pairs = Vec::from_iter(self.evidence.record.writes.iter().filter_map(|write| {
            let Motive::After(stream, position) = write.motive else { return None };
            let second = (write.stream, write.receipt()?.position);
            Some(CausalPair { second_sent: write.sent, first: (stream, position), second })
        }));
        pairs.sort_by_key(|pair| pair.second_sent);
        pairs
    }

    /// The streams that each taker of a snapshot was ever in.
    fn streams_of_readers(&self) -> FxHashMap<(GroupNumber, UserNumber), Vec<StreamNumber>> {
        let evidence = self.evidence;
        let readers = evidence.record.snapshots.iter();
        let mut streams =
            FxHashMap::from_iter(readers.map(|one| ((one.group, one.reader), vec![])));
        // A snapshot has only the channels that were asked for.
        for (stream, model) in (0..).zip(&evidence.streams).filter(|it| !it.1.is_channel()) {
            let group = evidence.context.group_of(stream);
            for user in model.users() {
                streams.entry((group, user)).and_modify(|own| own.push(stream));
            }
        }
        streams
    }
}
