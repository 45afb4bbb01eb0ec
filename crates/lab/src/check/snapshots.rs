//! Gates on snapshots: right authority, fold, and current and atomic.

use rustc_hash::FxHashMap;

use super::{Judge, Subject};
use crate::plan::{GroupNumber, Micros, StreamNumber, UserNumber};
use crate::record::{Gate, Motive, Snapshot, View};

/// A commit that was sent only after another had been saved.
struct CausalPair {
    second_sent: Micros,
    first: (StreamNumber, u64),
    second: (StreamNumber, u64),
}

impl Judge<'_> {
    pub(super) fn check_snapshots(&mut self) {
        let evidence = self.evidence;
        let record = evidence.record;
        let chains = record.final_groups.iter().map(|group| (group.group, &group.tenures));
        let chains = FxHashMap::from_iter(chains.filter(|chain| !chain.1.is_empty()));
        let pairs = self.causal_pairs();
        let streams = self.streams_of_readers();
        for snapshot in &record.snapshots {
            let Snapshot { reader, group, tenure, tenure_known, .. } = *snapshot;
            let subject = Subject { user: Some(reader), group, at: snapshot.received };
            let signer =
                chains.get(&group).map(|chain| chain.get(tenure as usize).map(|one| one.1));
            let genuine = signer.is_none_or(|signer| signer == Some(snapshot.signer));
            let problem = format_args!("tenure {tenure} signed with a key that is not the chain's");
            self.check(Gate::Authority, genuine, subject, problem);
            let problem = format_args!("a snapshot made for another request was accepted");
            self.check(Gate::Authority, snapshot.is_own, subject, problem);
            let problem = format_args!("a client went back from tenure {tenure_known} to {tenure}");
            self.check(Gate::Authority, tenure >= tenure_known, subject, problem);
            snapshot.views.iter().for_each(|view| self.check_view(subject, snapshot, view));
            self.check_nothing_omitted(subject, snapshot, &streams[&(group, reader)]);
            self.check_pairs(subject, snapshot, &pairs);
        }
    }

    fn check_view(&mut self, subject: Subject, snapshot: &Snapshot, view: &View) {
        let View { stream, head, .. } = *view;
        let model = self.evidence.stream(stream);
        self.check_id(subject, stream, head, view.head_id);
        let saved = model.saved_before(snapshot.began - self.evidence.record.skew).unwrap_or(0);
        let problem = format_args!("stream {stream} was shown at {head}, after {saved} was saved");
        self.check(Gate::Atomic, head >= saved, subject, problem);
        let Some(state) = model.state(head) else { return };
        let shown = (view.members, view.settings);
        let problem = format_args!("stream {stream} at {head} showed {shown:?}, not {state:?}");
        self.check(Gate::Fold, shown == (state.members, state.settings), subject, problem);
        let stay = model.stay_at(snapshot.reader, head);
        let problem = format_args!("stream {stream} at {head} was shown to a stranger");
        self.check(Gate::Allowed, stay.is_some(), subject, problem);
        let Some(stay) = stay else { return };
        let shown = (view.floor, view.is_owner);
        let folded = (stay.floor, model.owner == Some(snapshot.reader));
        let problem =
            format_args!("floor and ownership in stream {stream}: {shown:?}, not {folded:?}");
        self.check(Gate::Fold, shown == folded, subject, problem);
    }

    /// A stream may be missing only if the reader may have been outside it at some time during
    /// the request.
    fn check_nothing_omitted(
        &mut self,
        subject: Subject,
        snapshot: &Snapshot,
        own: &[StreamNumber],
    ) {
        let evidence = self.evidence;
        let skew = evidence.record.skew;
        let groupwide = evidence.stream(evidence.plan.group(snapshot.group).groupwide);
        let removals = groupwide.stays(snapshot.reader).iter().filter_map(|stay| stay.removed);
        let first_removal_sent = removals.map(|at| groupwide.sent(at).unwrap_or(0)).min();
        for &stream in own {
            let model = evidence.stream(stream);
            let saved = model.saved_before(snapshot.began - skew);
            let stay = saved.and_then(|saved| model.stay_at(snapshot.reader, saved));
            let owed = stay.is_some_and(|stay| match stay.removed {
                None => model.slots.is_some(),
                Some(at) => model.sent(at).or(first_removal_sent) > Some(snapshot.received + skew),
            });
            let shown = snapshot.views.iter().any(|view| view.stream == stream);
            let problem = format_args!("a snapshot left out the reader's stream {stream}");
            self.check(Gate::Atomic, shown || !owed, subject, problem);
        }
    }

    /// Pairs whose first commit was saved before the request are covered by being current. The
    /// second is sent at once, so only those sent from shortly before the request are tried.
    fn check_pairs(&mut self, subject: Subject, snapshot: &Snapshot, pairs: &[CausalPair]) {
        let skew = self.evidence.record.skew;
        let head = |stream| Some(snapshot.views.iter().find(|view| view.stream == stream)?.head);
        let from = pairs.partition_point(|pair| pair.second_sent < snapshot.began - skew);
        let during = |pair: &&CausalPair| pair.second_sent <= snapshot.received + skew;
        for CausalPair { first, second, .. } in pairs[from..].iter().take_while(during) {
            if let Some(first_head) = head(first.0).filter(|_| head(second.0) >= Some(second.1)) {
                let problem = format_args!("a snapshot has {second:?} but not its cause {first:?}");
                self.check(Gate::Atomic, first_head >= first.1, subject, problem);
            }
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
        for (stream, model) in (0..).zip(&evidence.streams) {
            let group = evidence.plan.stream(stream).group;
            for user in model.users() {
                streams.entry((group, user)).and_modify(|own| own.push(stream));
            }
        }
        streams
    }
}
