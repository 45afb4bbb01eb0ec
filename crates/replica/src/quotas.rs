//! Keeps one member from taking their group's share of the disk or the memory.
//!
//! Every replica counts each entry as it applies it, so a quota is the same through all three. Like
//! the rest of the room, it is judged before a command is proposed. The answer depends on the author's
//! own entries and circles and on the group-wide roster, so it shows nothing that they cannot see.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use guildhall_flow::Tallies;
use guildhall_machine::{Charge, ENTRY_BYTES, Group, Subject, View, Write, charge, removes};
use guildhall_protocol::limits::CIRCLES_MAX;
use guildhall_protocol::{Addressed, Content, GroupId, PublicKey, Quota, Role, StreamId, Time};
use parking_lot::Mutex;

/// A newcomer has so many quotas divided by the group's members. So one who comes alone to a small
/// group can work at once, and a crowd gets little more than a few would.
const NEWCOMERS_QUOTAS: u64 = 4;
/// Nobody has less: 200 short messages.
const BYTES_MIN: u64 = 64 << 10;
/// One message takes at most this part of a quota, so that newcomers cannot make a first screen heavy.
const MESSAGES_MIN: u64 = 16;
/// Removals go on to so many times the quota. Nothing else keeps a member from repeating one.
const REMOVALS_FACTOR: u64 = 4;
/// By default a member may own one circle for so much of the memory, which is far from a group's share.
const MEMORY_PER_CIRCLE: u64 = 4 << 20;

/// What one member may use in one group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemberQuotas {
    /// At once, and again in each hour.
    pub bytes: u64,
    /// The circles that they own. By default it follows the server's memory.
    pub circles: Option<u64>,
    /// For so long a plain member is a *newcomer*, and has less.
    pub newcomer_s: Time,
}

impl MemberQuotas {
    /// Quotas that nobody reaches.
    pub const NONE: Self = Self { bytes: u64::MAX, circles: Some(u64::MAX), newcomer_s: 0 };
}

impl Default for MemberQuotas {
    fn default() -> Self {
        Self { bytes: 32 << 20, circles: None, newcomer_s: 24 * 3600 }
    }
}

type Author = (GroupId, PublicKey);

/// A retraction of its author's own slot.
#[derive(Clone, Copy)]
pub struct Retraction {
    /// The stream, and the index there.
    pub slot: (StreamId, u64),
    /// Whether that still has its text.
    pub takes_text: bool,
}

/// What one author's entries ask for.
#[derive(Clone, Copy, Default)]
struct Demand {
    bytes: u64,
    circles: u64,
    longest_message: u64,
    adds: bool,
}

/// What the authors in one log's groups have written lately.
pub struct Authors(Mutex<Books>);

struct Books {
    applied: Tallies<Author>,
    /// The bytes and circles that this replica has let in, and not applied yet.
    under_way: HashMap<Author, (u64, u64)>,
    /// The slots whose free retraction is among that.
    retracting: BTreeSet<(StreamId, u64)>,
}

impl Default for Authors {
    fn default() -> Self {
        let (under_way, retracting) = Default::default();
        Self(Books { applied: Tallies::new(ENTRY_BYTES), under_way, retracting }.into())
    }
}

impl Authors {
    pub(crate) fn count(&self, charges: &[Charge], now: Time) {
        if !charges.is_empty() {
            let applied = &mut self.0.lock().applied;
            charges.iter().for_each(|(author, bytes)| applied.add(*author, *bytes, now));
        }
    }

    /// What counts against each one's quota.
    pub fn all(&self, now: Time) -> Vec<Charge> {
        self.0.lock().applied.all(now).collect()
    }
}

/// What a request holds of its authors' quotas, until its entries have been applied.
pub struct QuotaBooking<'a> {
    authors: &'a Authors,
    demands: BTreeMap<Author, Demand>,
    retracting: Vec<(StreamId, u64)>,
}

impl Drop for QuotaBooking<'_> {
    fn drop(&mut self) {
        let Books { under_way, retracting, .. } = &mut *self.authors.0.lock();
        self.retracting.iter().for_each(|slot| _ = retracting.remove(slot));
        for (author, own) in &self.demands {
            if let Some(all) = under_way.remove(author).filter(|all| all.0 > own.bytes) {
                under_way.insert(*author, (all.0 - own.bytes, all.1 - own.circles));
            }
        }
    }
}

/// Leaving the group asks for nothing, so that nobody is kept in.
fn demands<'a>(
    group: GroupId,
    writes: impl Iterator<Item = &'a Write>,
) -> BTreeMap<Author, Demand> {
    let mut demands = BTreeMap::<_, Demand>::new();
    for Addressed { stream, entry } in writes.map(|write| &write.addressed) {
        let is_in_circle = *stream != group.stream();
        let charge =
            charge(group, entry).filter(|_| is_in_circle || entry.content != Content::Leave);
        let Some((author, bytes)) = charge else { continue };
        let demand = demands.entry(author).or_default();
        demand.bytes += bytes;
        demand.adds |= !removes(&entry.content);
        match &entry.content {
            Content::Create { .. } if is_in_circle => demand.circles += 1,
            Content::Message { body, .. } => {
                demand.longest_message = demand.longest_message.max(body.len() as u64);
            }
            _ => {}
        }
    }
    demands
}

/// Those that `user` has made and still owns, and those that they have just closed, which still take
/// their room. Anyone can be passed a circle, unasked.
fn circles_held(user: PublicKey, (group, time): (&Group, Time)) -> u64 {
    let row = |circle| group.streams.get(&circle)?.state().roster.get(&user);
    let rows = group.circles_of(&user).into_iter().filter_map(row);
    let owned = rows.filter(|row| row.role == Role::Owner && row.joined == 0);
    (owned.count() + group.circles.closed_by(user, time).count()) as u64
}

impl Books {
    /// Whether `demand`, which is among what is under way, fits in a quota of so many `bytes`.
    fn check(
        &self,
        (author, demand): (Author, Demand),
        bytes: u64,
        now: Time,
    ) -> Result<(), Quota> {
        let at_most =
            |bytes: u64| Quota::Length { bytes_max: bytes.try_into().unwrap_or(u32::MAX) };
        let limit = if demand.adds { bytes } else { bytes.saturating_mul(REMOVALS_FACTOR) };
        if demand.longest_message > bytes / MESSAGES_MIN {
            return Err(at_most(bytes / MESSAGES_MIN));
        } else if demand.bytes > limit {
            return Err(at_most(limit));
        }
        let left = limit.checked_sub(self.under_way[&author].0);
        if left.is_some_and(|left| self.applied.wait_s(&author, left, now).is_none()) {
            return Ok(());
        }
        // The rest of what is under way may be refused too, so the wait leaves it out.
        let wait_s = self.applied.wait_s(&author, limit - demand.bytes, now);
        Err(Quota::Bytes { retry_after_s: wait_s.unwrap_or(1) })
    }
}

/// What a request is judged by.
pub(crate) struct Terms<'a> {
    pub quotas: MemberQuotas,
    pub memory_bytes: u64,
    pub view: &'a View,
    /// The log's time.
    pub now: Time,
    /// The group, with its own.
    pub at: (&'a Group, Time),
}

impl Terms<'_> {
    fn is_exempt(&self, user: &PublicKey) -> bool {
        self.view.rulings.contains_key(&Subject::Exempt(*user))
    }

    pub fn is_newcomer(&self, user: &PublicKey) -> bool {
        let (group, time) = self.at;
        group.is_newcomer(user, time.saturating_sub(self.quotas.newcomer_s))
            && !self.is_exempt(user)
    }

    /// The part of `whole` that `user` has.
    fn part_of(&self, whole: u64, user: &PublicKey) -> u64 {
        let wide = self.at.0.group_wide().filter(|_| self.is_newcomer(user));
        let members = wide.map_or(0, |it| it.state().roster.len());
        whole.min(whole.saturating_mul(NEWCOMERS_QUOTAS) / members.max(1))
    }
}

impl Authors {
    /// `retractions` has an item for each of `writes`. The first retraction of a text is free, since
    /// that text has been paid for. The log counts no retraction that commits, so any other counts here.
    pub(crate) fn book(
        &self,
        terms: &Terms,
        writes: &[Write],
        retractions: &[Option<Retraction>],
    ) -> Result<QuotaBooking<'_>, Quota> {
        let (group, mut books) = (terms.at.0.id().group, self.0.lock());
        let (free, paid): (Vec<_>, Vec<_>) = writes.iter().zip(retractions).partition(|(_, it)| {
            it.is_some_and(|it| it.takes_text && books.retracting.insert(it.slot))
        });
        let demands = demands(group, paid.iter().map(|(write, _)| *write));
        drop(books);
        let retracting = free.into_iter().flat_map(|(_, it)| it).map(|it| it.slot).collect();
        let booking = self.take(terms, demands, retracting)?;
        let repeats = paid.iter().filter(|(_, retraction)| retraction.is_some());
        let charges = repeats.filter_map(|(write, _)| charge(group, &write.addressed.entry));
        self.count(&Vec::from_iter(charges), terms.now);
        Ok(booking)
    }

    /// As [`Self::book`], for what the authority commits on an author's behalf.
    pub(crate) fn book_charge(
        &self,
        terms: &Terms,
        (author, bytes): Charge,
    ) -> Result<QuotaBooking<'_>, Quota> {
        let demand = Demand { bytes, adds: true, ..Demand::default() };
        self.take(terms, [(author, demand)].into(), Vec::new())
    }

    fn take(
        &self,
        terms: &Terms,
        demands: BTreeMap<Author, Demand>,
        retracting: Vec<(StreamId, u64)>,
    ) -> Result<QuotaBooking<'_>, Quota> {
        for (author, demand) in &demands {
            let mut books = self.0.lock();
            let all = books.under_way.entry(*author).or_default();
            *all = (all.0 + demand.bytes, all.1 + demand.circles);
        }
        let booking = QuotaBooking { authors: self, demands, retracting };
        booking.demands.iter().try_for_each(|(&author, &own)| self.check(terms, (author, own)))?;
        Ok(booking)
    }

    /// Whether `demand`, which is among what is under way, is within its author's quotas.
    fn check(&self, terms: &Terms, (author, demand): (Author, Demand)) -> Result<(), Quota> {
        let (&Terms { quotas, memory_bytes, now, at, .. }, user) = (terms, author.1);
        let (circles, fits_any_quota) = {
            let books = self.0.lock();
            (books.under_way[&author].1, books.check((author, demand), BYTES_MIN, now).is_ok())
        };
        // Most writes end here, before a search of the roster that would wait for memory.
        if fits_any_quota && demand.circles == 0 || terms.is_exempt(&user) {
            return Ok(());
        }
        if demand.circles > 0 {
            let by_memory = (memory_bytes / MEMORY_PER_CIRCLE).min(CIRCLES_MAX as u64);
            let most = terms.part_of(quotas.circles.unwrap_or(by_memory), &user).max(1);
            // From that many on, the protocol's own limit gives a signed answer.
            if most < CIRCLES_MAX as u64 && circles_held(user, at) + circles > most {
                return Err(Quota::Circles { most: most as u32 });
            }
        }
        let bytes = terms.part_of(quotas.bytes, &user).max(BYTES_MIN);
        self.0.lock().check((author, demand), bytes, now)
    }
}
