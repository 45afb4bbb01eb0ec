//! Keeps one member from taking their group's share of the disk or the memory.
//!
//! Every replica counts each entry as it applies it, so a quota is the same through all three. Like
//! the rest of the room, it is judged before a command is proposed. The answer depends on the author's
//! own entries and circles and on the group-wide roster, so it shows nothing that they cannot see.

use std::collections::{BTreeMap, HashMap};

use guildhall_flow::Tallies;
use guildhall_machine::{Charge, ENTRY_BYTES, Group, Subject, View, Write, charge, removes};
use guildhall_protocol::limits::CIRCLES_MAX;
use guildhall_protocol::{Addressed, Content, GroupId, PublicKey, Quota, Role, Time};
use parking_lot::Mutex;

/// For so long a plain member is a *newcomer*. Keys cost nothing, and time in a group does.
const NEWCOMER_S: Time = 24 * 3600;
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
}

impl MemberQuotas {
    /// Quotas that nobody reaches.
    pub const NONE: Self = Self { bytes: u64::MAX, circles: Some(u64::MAX) };
}

impl Default for MemberQuotas {
    fn default() -> Self {
        Self { bytes: 32 << 20, circles: None }
    }
}

type Author = (GroupId, PublicKey);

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
}

impl Default for Authors {
    fn default() -> Self {
        Self(Books { applied: Tallies::new(ENTRY_BYTES), under_way: HashMap::new() }.into())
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

/// A part of an author's quota, held until their entries have been applied.
pub struct QuotaBooking<'a>(&'a Authors, Author, Demand);

impl Drop for QuotaBooking<'_> {
    fn drop(&mut self) {
        let (Self(_, author, own), under_way) = (&*self, &mut self.0.0.lock().under_way);
        if let Some((bytes, circles)) = under_way.remove(author).filter(|all| all.0 > own.bytes) {
            under_way.insert(*author, (bytes - own.bytes, circles - own.circles));
        }
    }
}

/// Leaving the group asks for nothing, so that nobody is kept in.
fn demands(group: GroupId, writes: &[Write]) -> BTreeMap<Author, Demand> {
    let mut demands = BTreeMap::<_, Demand>::new();
    for Addressed { stream, entry } in writes.iter().map(|write| &write.addressed) {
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

/// The part of `whole` that `user` has. `time` is the group's.
fn part_of(whole: u64, (group, time): (&Group, Time), user: &PublicKey) -> u64 {
    let is_newcomer = group.member(user).is_none_or(|member| {
        member.role == Role::Member && time.saturating_sub(member.joined_at) < NEWCOMER_S
    });
    let members =
        group.group_wide().filter(|_| is_newcomer).map_or(0, |it| it.state().roster.len());
    whole.min(whole.saturating_mul(NEWCOMERS_QUOTAS) / members.max(1))
}

/// Those that `user` owns, and those that they have just closed, which still take their room.
fn circles_held(user: PublicKey, (group, time): (&Group, Time)) -> u64 {
    let role = |circle| Some(group.streams.get(circle)?.state().roster.get(&user)?.role);
    let owned = group.circles_of(&user).iter().filter(|circle| role(*circle) == Some(Role::Owner));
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

impl Authors {
    pub(crate) fn book(
        &self,
        terms: &Terms,
        writes: &[Write],
    ) -> Result<Vec<QuotaBooking<'_>>, Quota> {
        demands(terms.at.0.id().group, writes)
            .into_iter()
            .map(|it| self.book_one(terms, it))
            .collect()
    }

    fn book_one(
        &self,
        terms: &Terms,
        (author, demand): (Author, Demand),
    ) -> Result<QuotaBooking<'_>, Quota> {
        let (&Terms { quotas, memory_bytes, view, now, at }, user) = (terms, author.1);
        let (circles, fits_any_quota) = {
            let books = &mut *self.0.lock();
            let all = books.under_way.entry(author).or_default();
            *all = (all.0 + demand.bytes, all.1 + demand.circles);
            (all.1, books.check((author, demand), BYTES_MIN, now).is_ok())
        };
        let booking = QuotaBooking(self, author, demand);
        // Most writes end here, before a search of the roster that would wait for memory.
        if fits_any_quota && demand.circles == 0
            || view.rulings.contains_key(&Subject::Exempt(user))
        {
            return Ok(booking);
        }
        if demand.circles > 0 {
            let by_memory = (memory_bytes / MEMORY_PER_CIRCLE).min(CIRCLES_MAX as u64);
            let most = part_of(quotas.circles.unwrap_or(by_memory), at, &user).max(1);
            // From that many on, the protocol's own limit gives a signed answer.
            if most < CIRCLES_MAX as u64 && circles_held(user, at) + circles > most {
                return Err(Quota::Circles { most: most as u32 });
            }
        }
        let bytes = part_of(quotas.bytes, at, &user).max(BYTES_MIN);
        let checked = self.0.lock().check((author, demand), bytes, now);
        checked.map(|()| booking)
    }
}
