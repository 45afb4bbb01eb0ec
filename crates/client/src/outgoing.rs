//! What is saved of the outbox, and its decisions. `docs/protocol.md` has the rules, and
//! `vectors/outbox.json` holds both clients to them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use guildhall_protocol::{Addressed, Content, Hash, Refusal, StreamId, Time};
use serde::{Deserialize, Serialize};

/// How many ids an outbox remembers. The oldest that no longer wait make way.
pub const OUTBOX_ITEMS_MAX: usize = 1024;

/// The deadline of an entry of which no signed copy can land.
pub(crate) const UNSIGNED: Time = 0;

/// What has become of an [`Outgoing`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Status {
    /// The outbox is seeing to it.
    Waiting,
    /// It is committed.
    Sent {
        /// What began the last tenure that is known to have the commit.
        record: Hash,
        /// The commit's.
        position: u64,
    },
    /// The authority signed a no.
    Refused(Refusal),
    /// It may have landed where the user can no longer read.
    Unknown,
    /// A declared loss took it after its content had been purged or forgotten.
    Lost,
    /// The application has given it up.
    Discarded,
}

/// One item of an [`Outbox`](crate::Outbox).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outgoing {
    /// The application's.
    pub id: String,
    /// A new circle's is final once it is sent.
    pub stream: StreamId,
    /// See there.
    pub status: Status,
    /// What its commit's header has for the author. Every signing keeps the salt, so this finds any.
    pub author_hash: Hash,
    /// Its place in the order.
    pub(crate) number: u64,
    pub(crate) signings: u32,
    pub(crate) changes: u32,
    /// No signing can have landed before this position.
    pub(crate) since: u64,
    /// That of the last signing. The next has a later one, since a refusal of the same bytes would stand.
    pub(crate) last_deadline: Time,
    pub(crate) addressed: Option<Addressed>,
}

impl Outgoing {
    /// What it says, for as long as it may have to be sent.
    pub fn content(&self) -> Option<&Content> {
        Some(&self.addressed.as_ref()?.entry.content)
    }

    pub(crate) fn deadline(&self) -> Time {
        self.addressed.as_ref().map_or(UNSIGNED, |it| it.entry.deadline)
    }

    pub(crate) fn epoch(&self) -> Option<u32> {
        self.addressed.as_ref()?.entry.epoch().filter(|_| self.deadline() != UNSIGNED)
    }

    pub(crate) fn unsign(&mut self) {
        self.addressed.iter_mut().for_each(|it| it.entry.deadline = UNSIGNED);
    }

    /// The higher version of an item stands. A tie goes to the stored one, whose bytes may have left.
    fn version(&self) -> (bool, u32, u32) {
        (self.status == Status::Discarded, self.signings, self.changes)
    }
}

/// In order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Items(Vec<Arc<Outgoing>>);

impl Items {
    pub fn all(&self) -> &[Arc<Outgoing>] {
        &self.0
    }

    pub fn get(&self, id: &str) -> Option<&Arc<Outgoing>> {
        self.0.iter().find(|it| it.id == id)
    }

    /// Says whether there was room.
    pub fn add(&mut self, id: &str, draft: Addressed, author_hash: Hash) -> bool {
        let number = self.0.last().map_or(0, |last| last.number + 1);
        self.trim(OUTBOX_ITEMS_MAX - 1);
        let has_room = self.0.len() < OUTBOX_ITEMS_MAX;
        self.0.extend(has_room.then(|| {
            Arc::new(Outgoing {
                id: id.into(),
                stream: draft.stream,
                status: Status::Waiting,
                author_hash,
                number,
                signings: 0,
                changes: 0,
                since: 0,
                last_deadline: UNSIGNED,
                addressed: Some(draft),
            })
        }));
        has_room
    }

    /// Does nothing if the item is no longer `from`, since the change was then decided on old knowledge.
    pub fn change(&mut self, from: &Arc<Outgoing>, change: impl FnOnce(&mut Outgoing)) {
        if let Some(item) = self.0.iter_mut().find(|it| Arc::ptr_eq(it, from)).map(Arc::make_mut) {
            change(item);
            item.changes += 1;
        }
    }

    /// `base` is what this process had when it last loaded or stored them.
    pub fn merge(&mut self, stored: &Self, base: &Self) {
        let [now, before] =
            [stored, base].map(|it| BTreeSet::from_iter(it.0.iter().map(|it| it.author_hash)));
        let end = stored.0.last().map_or(0, |last| last.number + 1);
        // What has made way in the store no longer waits, whatever this process last knew of it.
        let has_made_way = |it: &Outgoing| {
            let is_gone = before.contains(&it.author_hash) && !now.contains(&it.author_hash);
            is_gone && stored.0.len() >= OUTBOX_ITEMS_MAX && it.number < end
        };
        let mut all = BTreeMap::from_iter(stored.0.iter().map(|it| (&it.id, it.clone())));
        let mut number = end;
        for ours in self.0.iter().filter(|it| !has_made_way(it)) {
            let kept = all.get(&ours.id);
            if kept.is_some_and(|kept| ours.version() <= kept.version() && ours != kept) {
                continue;
            }
            let mut item = ours.clone();
            // What is yet to be stored goes behind all that is.
            if kept.is_none() && !before.contains(&ours.author_hash) {
                if item.number < number {
                    Arc::make_mut(&mut item).number = number;
                }
                number += 1;
            }
            all.insert(&ours.id, item);
        }
        self.0 = all.into_values().collect();
        self.0.sort_by_key(|it| it.number);
        self.trim(OUTBOX_ITEMS_MAX);
    }

    fn trim(&mut self, most: usize) {
        let mut excess = most..self.0.len();
        self.0.retain(|it| it.status == Status::Waiting || excess.next().is_none());
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Step {
    /// Send the same bytes again.
    Keep,
    /// Sign them anew.
    Sign,
    /// Sign them for the present epoch, with the same deadline. So if the old one comes back,
    /// the same bytes do, and no epoch has two signings that can land.
    Renew,
    /// Leave the item to the application.
    Fail,
}

impl Step {
    /// The entry `is_stale` if it names another epoch than the chain's.
    pub fn after_refusal(refusal: Refusal, is_stale: bool) -> Self {
        match refusal {
            Refusal::StaleChain if is_stale => Self::Renew,
            Refusal::DeadlinePassed | Refusal::Unsettled => Self::Keep,
            Refusal::DeadlineTooFar => Self::Sign,
            _ => Self::Fail,
        }
    }

    /// For an entry that is not in its stream at the signed `time`. The search `is_whole` if the
    /// user could read all where it might be.
    pub fn after_search(deadline: Time, time: Time, is_whole: bool) -> Self {
        match is_whole {
            _ if time <= deadline => Self::Keep,
            true => Self::Sign,
            false => Self::Fail,
        }
    }
}

/// How many of a stream's waiting entries go together. With one deadline and one epoch, none can
/// land once an earlier one no longer can.
pub(crate) fn batch_length(terms: &[(Time, Option<u32>)]) -> usize {
    terms.iter().take_while(|it| **it == terms[0]).count()
}

#[test]
fn the_rules_are_those_of_the_vectors() {
    use serde_json::{Value, from_str};

    fn read<T: serde::de::DeserializeOwned>(value: &Value) -> T {
        T::deserialize(value).unwrap()
    }
    let vectors: Value = from_str(include_str!("../../../vectors/outbox.json")).unwrap();
    let cases = |kind: &str| vectors[kind].as_array().unwrap();
    for it in cases("refusals") {
        let step = Step::after_refusal(read(&it["refusal"]), it["stale"] == true);
        assert_eq!(format!("{step:?}"), it["step"], "{it}");
    }
    for it in cases("searches") {
        let step = Step::after_search(read(&it["deadline"]), read(&it["time"]), read(&it["whole"]));
        assert_eq!(format!("{step:?}"), it["step"], "{it}");
    }
    for it in cases("batches") {
        assert_eq!(batch_length(&read::<Vec<_>>(&it["terms"])), it["length"], "{it}");
    }
    let item = |(id, number, waits): (String, u64, bool)| Outgoing {
        stream: StreamId::ZERO,
        status: if waits { Status::Waiting } else { Status::Lost },
        author_hash: guildhall_protocol::hash(guildhall_protocol::Tag::Author, &id),
        id,
        number,
        signings: 0,
        changes: 0,
        since: 0,
        last_deadline: UNSIGNED,
        addressed: None,
    };
    for it in cases("lists") {
        let items = |rows: Vec<_>| Items(rows.into_iter().map(item).map(Arc::new).collect());
        let mut stored: Vec<(String, u64, bool)> = read(&it["stored"]);
        stored.extend((0..read::<u64>(&it["filler"])).map(|at| (format!("#{at}"), 10 + at, false)));
        stored.sort_by_key(|(_, number, _)| *number);
        let (mut ours, mut base) = (items(read(&it["ours"])), items(read(&it["ours"])));
        base.0.retain(|item| read::<Vec<String>>(&it["base"]).contains(&item.id));
        ours.merge(&items(stored), &base);
        let ids = ours.0.iter().map(|it| it.id.as_str()).filter(|id| !id.starts_with('#'));
        assert_eq!(Value::from_iter(ids), it["ids"], "{it}");
    }
    for it in cases("merges") {
        let [mut ours, stored] = [("ours", 1), ("stored", 0)].map(|(name, since)| {
            let (is_discarded, signings, changes) = read(&it[name]);
            let status = if is_discarded { Status::Discarded } else { Status::Waiting };
            Items(vec![
                Outgoing { status, signings, changes, since, ..item(Default::default()) }.into(),
            ])
        });
        ours.merge(&stored, &Items::default());
        assert_eq!(ours.0[0].since == 1, it["outranks"], "{it}");
    }
}
