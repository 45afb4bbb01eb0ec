//! Rules on channels, beyond those of every stream.

use rustc_hash::{FxHashMap, FxHashSet};

use super::{Evidence, Judge, Subject};
use crate::Rule;
use crate::model::{Knowledge, StreamModel};
use crate::record::{StreamNumber, UserNumber};

impl Evidence<'_> {
    /// Gives each channel the stays of those who have to do with it. All members' would not fit in memory.
    pub(super) fn rest_channels(&mut self) {
        let channels = (0..).zip(&self.streams).filter(|(_, model)| model.is_channel());
        let mut users: FxHashMap<StreamNumber, FxHashSet<UserNumber>> =
            channels.map(|(stream, _)| (stream, FxHashSet::default())).collect();
        if users.is_empty() {
            return;
        }
        let record = self.record;
        let views = record
            .snapshots
            .iter()
            .flat_map(|one| one.views.iter().map(|view| (view.stream, one.reader)));
        let seen = (record.writes.iter().map(|one| (one.stream, one.author)))
            .chain(record.runs.iter().map(|one| (one.stream, one.reader)))
            .chain(record.listings.iter().map(|one| (one.stream, one.reader)))
            .chain(views);
        for (stream, user) in seen {
            users.entry(stream).and_modify(|users| _ = users.insert(user));
        }
        let watched = record.disclosures.iter().flat_map(|one| one.users.iter().copied());
        for (stream, users) in users {
            let starting = self.stream(stream).starting;
            let blank = StreamModel::new(self.context, starting, None, &[], Knowledge::default());
            let mut channel = std::mem::replace(&mut self.streams[stream as usize], blank);
            let group = self.group(self.context.group_of(stream));
            channel.rest_on(group, users.into_iter().chain(watched.clone()));
            self.streams[stream as usize] = channel;
        }
    }
}

impl Judge<'_> {
    /// A commit cites all of the group that was known to be saved before its entry was sent.
    pub(super) fn check_citations(&mut self, subject: Subject, stream: StreamNumber) {
        let evidence = self.evidence;
        let (channel, group) = (evidence.stream(stream), evidence.group(subject.group));
        for position in channel.starting.length..channel.length() {
            let Some(sent) = channel.sent(position) else { continue };
            let (cited, saved) =
                (channel.cited(position), group.saved_before(sent - evidence.record.skew));
            let problem =
                format_args!("slot {position} of channel {stream} cites {cited:?}, not {saved:?}");
            self.check(Rule::Current, cited >= saved, subject, problem);
        }
    }
}
