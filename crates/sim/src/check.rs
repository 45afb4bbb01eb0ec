//! Hands the record to the shared checker.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use guildhall_judge::record::*;
use guildhall_judge::translate::{self, Numbering};
use guildhall_judge::{Context, Evidence, Judge, Subject};
use guildhall_protocol::PublicKey;
use guildhall_testhost::START_UNIX_SECONDS;

use crate::Rule;
use crate::model::Histories;
use crate::numbers::Numbers;
use crate::record::{Notes, Record, Tick};

/// Adds the final histories to the record, and the text that each watched address was sent.
/// `watched` says for which users each may be sent text.
pub fn conclude(
    record: &Record,
    histories: &Histories,
    watched: &BTreeMap<String, Vec<PublicKey>>,
) {
    let at = record.tick();
    let Notes { answers, numbers, markers, received, warrants, .. } = &mut *record.notes();
    // A stream that nobody could read at the end was never created.
    for (stream, (_, id)) in (0..).zip(numbers.streams.clone()) {
        let commits = histories.get(&id).into_iter().flat_map(|history| &history.commits);
        let slots = commits.map(|commit| translate::slot(numbers, commit)).collect();
        answers.final_streams.push(FinalStream { stream, slots });
    }
    for (address, users) in watched {
        let received = received.get(address);
        let entries =
            markers.iter().filter(|(_, marker)| received.is_some_and(|it| it.contains(marker)));
        answers.disclosures.push(Disclosure {
            to: address.clone(),
            users: users.iter().map(|user| numbers.number(user)).collect(),
            entries: entries.map(|(entry, _)| long_digest(&entry.0)).collect(),
            warrants: warrants.get(address).into_iter().flatten().copied().collect(),
            at,
        });
    }
}

/// Holds all that clients saw to the rules. Without final histories, answers must still agree.
pub fn judge(record: &Record) {
    let end = record.tick();
    let Notes { answers, numbers, verdict, .. } = &mut *record.notes();
    let run = Finished { numbers, end, is_concluded: !answers.final_streams.is_empty() };
    let starting = vec![StartingStream::default(); numbers.streams.len()];
    let known = verdict.violations.len();
    *verdict =
        Judge::new(&Evidence::new(&run, &starting, answers), std::mem::take(verdict)).verdict;
    verdict.violations[known..].iter().for_each(|violation| tracing::error!("{violation}"));
}

struct Finished<'a> {
    numbers: &'a Numbers,
    end: Tick,
    is_concluded: bool,
}

impl Names for Finished<'_> {
    fn key(&self, user: UserNumber) -> Key {
        self.numbers.key(user)
    }
}

impl Context for Finished<'_> {
    fn group_of(&self, stream: StreamNumber) -> GroupNumber {
        let (group, _) = self.numbers.streams[stream as usize];
        let found = self.numbers.groups.iter().position(|other| *other == group);
        found.expect("a group is numbered with its streams") as GroupNumber
    }

    fn groupwide(&self, group: GroupNumber) -> StreamNumber {
        let group = self.numbers.groups[group as usize];
        let found = self.numbers.streams.iter().position(|one| *one == (group, group.stream()));
        found.expect("a group is numbered with its streams") as StreamNumber
    }

    fn end(&self) -> Micros {
        self.end
    }

    fn is_lost(&self, _: GroupNumber) -> bool {
        !self.is_concluded
    }

    fn commit_times(&self, at: Micros) -> RangeInclusive<u32> {
        let start = START_UNIX_SECONDS as u32;
        start..=start + Duration::from_micros(at as u64).as_secs() as u32
    }

    fn describe(&self, _: Rule, Subject { user, group, at }: Subject) -> String {
        let user = user.map(|user| format!(", user {:.6}", self.numbers.users[user as usize]));
        let (group, at) = (self.numbers.groups[group as usize], Duration::from_micros(at as u64));
        format!("group {group:.6}{}, at {at:?}", user.unwrap_or_default())
    }
}
