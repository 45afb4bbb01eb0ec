//! What dishonest servers have seen and kept.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use guildhall_host::Route;
use guildhall_protocol::{
    Addressed, Ask, Chain, Content, Entry, Frame, GroupId, Hash, Head, Nonce, Operation, PublicKey,
    Request, SecretKey, Signed, Slot, Statement, StreamId,
};

use super::leaks::Arrival;
use super::{forgery, trunks};

#[derive(Default)]
pub struct Memory {
    /// The servers' keys, and every draw of a key's size, so every tenure key, by its public half.
    pub keys: BTreeMap<PublicKey, SecretKey>,
    /// The public chain of each group that a request has named, as of the last errand.
    pub chains: BTreeMap<GroupId, Arc<Chain>>,
    pub groups: BTreeSet<GroupId>,
    /// Requests received and sent.
    pub requests: Vec<(Route, Bytes)>,
    /// Frames that the real servers sent.
    pub frames: Vec<Bytes>,
    /// Entries that users sent, whatever became of them.
    pub entries: Vec<(GroupId, Addressed)>,
    /// Messages by their entry hashes.
    pub texts: BTreeMap<Hash, Entry>,
    /// Opens with a tail that came through a home.
    pub opens: Vec<Signed<Ask>>,
    /// The last answer to each user's open, in each tenure.
    pub snapshots: BTreeMap<(GroupId, u32, PublicKey), Frame>,
    /// Each stream that a snapshot showed, with a member and a position that they can read.
    pub readers: BTreeMap<(GroupId, StreamId, PublicKey), u64>,
    /// The nonces of the opens that the adversary forged.
    pub forged_nonces: BTreeSet<Nonce>,
    /// The statements that it signed for commits which do not exist.
    pub perjuries: Vec<Signed<Statement>>,
    /// The history that each group's historian is being shown.
    pub rebuilt: BTreeMap<GroupId, super::rebuild::Rebuilt>,
    pub fields: super::fields::Seen,
    pub rivals: super::rivals::Rivals,
    pub copies: super::copies::Copies,
    /// For the judge: the users whose homes are dishonest, the handoffs that owners ordered, and
    /// all that came from other parties.
    pub users: BTreeSet<PublicKey>,
    pub orders: BTreeSet<(GroupId, PublicKey)>,
    pub arrivals: Vec<Arrival>,
}

/// The user's request in `body`, if it is one or carries one, and the group and tenure that it is for.
pub fn users_request(route: Route, body: &Bytes) -> Option<(Request, Option<(GroupId, u32)>)> {
    let (request, tenure) = match route {
        Route::Client => {
            let request = Request::from_bytes(body).ok()?;
            let tenure = request.ask().map(|ask| ask.value.tenure);
            let tenure = tenure.or(request.submit().map(|submit| submit.tenure));
            (request, tenure)
        }
        _ => trunks::passed(route, body).map(|(request, tenure)| (request, Some(tenure)))?,
    };
    let named = request.awaited_group().zip(tenure);
    Some((request, named))
}

impl Memory {
    pub fn keep_request(&mut self, request: &Request) {
        let Some(group) = request.awaited_group() else { return };
        self.groups.insert(group);
        let entries = match (request.submit(), request.ask()) {
            (Some(submit), _) => &submit.entries,
            (_, Some(ask @ Signed { value: Ask { operation: Operation::Open(open), .. }, .. })) => {
                if ask.value.via.is_some() && open.tail.is_some() {
                    self.opens.push(ask.clone());
                }
                &open.joins
            }
            _ => return,
        };
        for addressed in entries {
            self.keep_text(group, addressed.stream, &addressed.entry);
        }
        self.entries.extend(entries.first().map(|first| (group, first.clone())));
    }

    pub fn keep_frame(&mut self, ask: Option<&Ask>, frame: &Frame) {
        if let (Some(ask), Frame::Snapshot { statement, .. }) = (ask, frame) {
            for head in &statement.value.heads {
                self.readers.insert((ask.group, head.stream, ask.user), head.position);
            }
            if matches!(ask.operation, Operation::Open(_)) {
                self.snapshots.insert((ask.group, statement.value.tenure, ask.user), frame.clone());
            }
        }
        forgery::with_slots(frame, |group, stream, slot| {
            if let Slot::Full { entry, .. } = slot {
                self.keep_text(group, stream, entry);
            }
            None
        });
    }

    fn keep_text(&mut self, group: GroupId, stream: StreamId, entry: &Entry) {
        if matches!(entry.content, Content::Message { .. }) {
            self.texts.entry(entry.hashes(group, stream).entry).or_insert_with(|| entry.clone());
        }
    }

    /// The key of `tenure`, if it was a dishonest server's.
    pub fn tenure_key(&self, group: GroupId, tenure: u32) -> Option<SecretKey> {
        self.keys.get(&self.chains.get(&group)?.tenure(tenure)?.key).cloned()
    }

    /// The last of the adversary's tenures before `tenure`, with its key.
    pub fn key_before(&self, group: GroupId, tenure: u32) -> Option<(u32, SecretKey)> {
        (0..tenure).rev().find_map(|earlier| Some((earlier, self.tenure_key(group, earlier)?)))
    }

    /// The false statement that vouches for `head`, if there is one.
    pub fn perjury_for(&self, head: Head) -> Option<Signed<Statement>> {
        self.perjuries.iter().find(|signed| signed.value.heads.contains(&head)).cloned()
    }
}
