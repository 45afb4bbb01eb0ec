//! The *grounds* of a purge are the earlier commits that allow it: a retention, and its author's join,
//! role and keys, with the grounds of those in turn.

use std::collections::{BTreeMap, BTreeSet};

use guildhall_machine::history::{ReadError, Reader};
use guildhall_protocol::{Content, Entry, PublicKey, Setting, Slot};

/// In one request.
pub const GROUNDS_MAX: usize = 192;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Retention,
    /// A user's, or an invite's.
    Key(PublicKey),
}

/// Where one stream's commits on each subject are.
#[derive(Default)]
pub struct Grounds(BTreeSet<(Subject, u64)>);

fn subject_of(entry: &Entry) -> Option<Subject> {
    Some(match entry.content {
        Content::Set(Setting::RetentionS(_)) => Subject::Retention,
        Content::Join { .. } | Content::Accept | Content::Leave => Subject::Key(entry.author),
        Content::Add { user }
        | Content::Offer { user }
        | Content::Kick { user }
        | Content::Unban { user }
        | Content::SetRole { user, .. }
        | Content::PassOwnership { user, .. }
        | Content::Certify { user, .. } => Subject::Key(user),
        Content::Invite { key, .. } => Subject::Key(key),
        _ => return None,
    })
}

pub fn may_be_ground(slot: &Slot) -> bool {
    slot.entry().and_then(subject_of).is_some()
}

fn needs(entry: &Entry) -> impl Iterator<Item = Subject> + use<> {
    let more = match entry.content {
        Content::Expire { .. } => Some(Subject::Retention),
        Content::Join { invite, .. } => Some(Subject::Key(invite)),
        _ => None,
    };
    more.into_iter().chain([Subject::Key(entry.author)])
}

impl Grounds {
    pub fn note(&mut self, slot: &Slot, position: u64) {
        self.0.extend(slot.entry().and_then(subject_of).map(|it| (it, position)));
    }

    /// Those of `purges`, among the commits that were noted.
    pub fn of(
        &self,
        purges: &[(u64, Slot)],
        reader: &Reader<'_>,
    ) -> Result<BTreeMap<u64, Slot>, ReadError> {
        let mut wanted =
            Vec::from_iter(purges.iter().filter_map(|it| it.1.entry()).flat_map(needs));
        let (mut seen, mut found) = (BTreeSet::new(), BTreeMap::new());
        while let Some(subject) = wanted.pop() {
            if !seen.insert(subject) {
                continue;
            }
            let rows = self.0.range((subject, 0)..=(subject, u64::MAX)).rev();
            for &(_, position) in rows.take(GROUNDS_MAX - found.len()) {
                let slot = reader.slot(position)?;
                wanted.extend(slot.entry().into_iter().flat_map(needs));
                found.insert(position, slot);
            }
        }
        Ok(found)
    }
}
