//! Which channels a user follows, apart from how far they have read. `vectors/cursors.json` holds both
//! clients to the merge.

use std::collections::BTreeMap;

use guildhall_protocol::StreamId;
use guildhall_protocol::limits::CHANNELS_MAX;
use serde::{Deserialize, Serialize};

use crate::state::cursor::Cursors;
use crate::state::progress::Progress;

/// For each channel, a count of the choices about it. An odd one follows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Follows(BTreeMap<StreamId, u32>);

/// The later count stands, but a choice that `is_unsaved` goes past all that is stored.
fn merged_choice(ours: u32, is_unsaved: bool, theirs: u32) -> u32 {
    match is_unsaved && ours <= theirs {
        true => theirs.saturating_add((ours ^ theirs) % 2),
        false => ours.max(theirs),
    }
}

impl Follows {
    fn count(&self, channel: StreamId) -> u32 {
        self.0.get(&channel).copied().unwrap_or(0)
    }

    pub fn has(&self, channel: StreamId) -> bool {
        self.count(channel) % 2 == 1
    }

    /// In the order of their ids.
    pub fn channels(&self) -> impl Iterator<Item = StreamId> {
        self.0.iter().filter(|it| it.1 % 2 == 1).map(|it| *it.0).take(CHANNELS_MAX)
    }

    /// It counts even if it changes nothing here, since another process may have chosen otherwise.
    pub fn choose(&mut self, channel: StreamId, follows: bool) {
        let step = if self.has(channel) == follows { 2 } else { 1 };
        self.0.insert(channel, self.count(channel).saturating_add(step));
        self.trim();
    }

    /// Takes on `theirs`, but for the choices that were made here since `base`.
    pub fn merge(&mut self, base: &Self, theirs: &Self) {
        for (&channel, &count) in &theirs.0 {
            let ours = self.count(channel);
            self.0.insert(channel, merged_choice(ours, ours != base.count(channel), count));
        }
        self.trim();
    }

    /// Follows each channel that has a cursor and no choice, as releases before 0.8.0 did. Forgets how
    /// far the unfollowed ones were read, which a session that was still open may have stored.
    pub fn reconcile(&mut self, cursors: &mut Cursors) {
        for channel in Vec::from_iter(cursors.iter().map(|it| it.0).filter(|it| it.is_channel())) {
            if self.0.entry(channel).or_insert(1).is_multiple_of(2) {
                cursors.set(channel, Progress::Unread);
            }
        }
    }

    /// Keeps at most as many that are unfollowed as a group can have.
    fn trim(&mut self) {
        let mut unfollowed = 0..;
        if self.0.len() > 2 * CHANNELS_MAX {
            self.0.retain(|_, count| *count % 2 == 1 || unfollowed.next() < Some(CHANNELS_MAX));
        }
    }
}

#[test]
fn choices_merge_as_the_vectors_say() {
    use serde_json::{Value, from_str, from_value};

    let vectors: Value = from_str(include_str!("../../../../vectors/cursors.json")).unwrap();
    for case in vectors["follows"].as_array().unwrap() {
        let [ours, theirs, merged] =
            ["ours", "theirs", "merged"].map(|name| from_value(case[name].clone()).unwrap());
        assert_eq!(
            merged_choice(ours, case["unsaved"] == true, theirs),
            merged,
            "{}",
            case["name"]
        );
    }
}
