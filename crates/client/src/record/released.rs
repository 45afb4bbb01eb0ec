//! The two lists that release 0.5.0 saved in place of the record.

use guildhall_protocol::{Addressed, Hash, StreamId, Time};
use serde::Deserialize;

use super::item::{Landing, Outgoing, Status};
use super::kinds::{Kind, author_hash};
use super::list::Record;

#[derive(Deserialize)]
struct Place {
    record: Hash,
    position: u64,
}

/// One of the user's last commits.
#[derive(Deserialize)]
pub(crate) struct Own {
    place: Place,
    time: Time,
    addressed: Addressed,
    #[serde(rename = "bytes")]
    _bytes: u32,
}

/// One of the outbox's. Once it was sent, only its [`Own`] had the content.
#[derive(Deserialize)]
pub(crate) struct Item {
    id: String,
    stream: StreamId,
    status: Status,
    author_hash: Hash,
    number: u64,
    signings: u32,
    changes: u32,
    since: u64,
    last_deadline: Time,
    addressed: Option<Addressed>,
}

impl Item {
    fn with(self, own: Option<&Own>) -> Outgoing {
        let Self { id, stream, status, author_hash, number, signings, changes, since, .. } = self;
        let addressed = self.addressed.or(own.map(|it| it.addressed.clone()));
        let mut item = Outgoing {
            id,
            stream,
            status,
            author_hash,
            is_plain: false,
            kind: addressed.as_ref().map_or(Kind::Message, |it| Kind::of(&it.entry.content)),
            number,
            signings,
            changes,
            since,
            unanswered: None,
            last_deadline: self.last_deadline,
            addressed: addressed.filter(|_| status != Status::Discarded),
            intent: None,
            landings: Vec::from_iter(own.map(Own::landing)),
            is_moot: false,
            judged: None,
            is_told: false,
        };
        if let Status::Sent { record, position } = status {
            let time = own.map_or(self.last_deadline, |it| it.time);
            item.add_landing(Landing { position, time, stream, record });
        } else if item.is_signed() {
            item.unanswered = Some(since);
        }
        item
    }
}

impl Own {
    fn landing(&self) -> Landing {
        let Place { record, position } = self.place;
        Landing { position, time: self.time, stream: self.addressed.stream, record }
    }
}

pub(crate) fn record(own: &[Own], outbox: Vec<Item>) -> Record {
    let mut record = Record::default();
    let hashes = Vec::from_iter(own.iter().map(|it| author_hash(&it.addressed.entry)));
    for item in outbox {
        let at = hashes.iter().position(|it| *it == item.author_hash);
        record.push(item.with(at.map(|at| &own[at])));
    }
    own.iter().for_each(|it| record.note_receipt(&it.addressed, it.landing()));
    record
}
