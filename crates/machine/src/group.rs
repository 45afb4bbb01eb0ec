//! One tenure's copy of a group.

use std::sync::Arc;

use guildhall_protocol::{
    Card, Chain, CommitId, Content, Entry, GroupId, HandoffOutcome, Hash, Hint, Member, MerkleMap,
    Move, Order, PublicKey, SecretKey, Signed, StreamId, Succession, Tag, Time, hash,
};
use guildhall_store::Space;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::ancestry::Ancestry;
use super::backlog::Backlog;
use super::circles::Circles;
use super::dating::Dating;
use super::goings::Goings;
use super::homes::{HomeRows, Homes};
use super::last_cut::LastCut;
use super::mandates::Awaited;
use super::refusals::Refusals;
use crate::history::Stream;
use crate::parallel;

/// Names a tenure of a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
#[doc(hidden)]
pub struct TenureId {
    pub group: GroupId,
    pub number: u32,
}

#[doc(hidden)]
impl TenureId {
    pub fn current(chain: &Chain) -> Self {
        Self { group: chain.group(), number: chain.current().number }
    }

    pub fn next(self) -> Self {
        Self { number: self.number.saturating_add(1), ..self }
    }

    /// Where a standby keeps its whole copy while another is made.
    pub fn spare(self) -> Self {
        Self { number: u32::MAX, ..self }
    }

    /// This tenure of its group, and all later ones.
    pub fn onwards(self) -> std::ops::RangeInclusive<Self> {
        self..=Self { number: u32::MAX, ..self }
    }
}

/// All that is known of a tenure beside its streams.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TenureState {
    pub id: TenureId,
    /// The attempt that brought this copy here.
    pub arrival: u64,
    /// While incoming, it ends with the tenure before. Once released, with the one after.
    #[serde(with = "crate::stored_chain")]
    pub chain: Arc<Chain>,
    pub key: SecretKey,
    pub phase: Phase,
    /// The latest attempt to hand the group on.
    pub attempt: u64,
    /// The latest attempts that were aborted, oldest first.
    pub aborted: Vec<Aborted>,
    pub refusals: Refusals,
    /// The latest time that the seals of that attempt may bear, once it is frozen.
    pub release_by: Time,
    pub dating: Dating,
    /// Who was removed from the group in the latest second in which anyone was, each with that time.
    pub departed: OrdMap<PublicKey, Time>,
    pub awaited: Awaited,
    /// The tenure and the arrival that name its streams' spaces. A renewal keeps them.
    pub stored_as: (u32, u64),
    pub ancestry: Ancestry,
    /// What the group-wide stream last said of a standby. See [`Self::standby`].
    pub(super) noticed_standby: Option<Hint>,
    /// If this is a standby's copy, in whatever phase.
    pub following: Option<Following>,
    /// Empty, unless this is a copy that is [kept whole](Group::is_kept_whole).
    pub backlog: Backlog,
    /// Those beyond the [spare](crate::spare), while this copy is made beside one.
    pub(super) goings: Goings,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Phase {
    Incoming(Incoming),
    Serving,
    /// Still serving.
    Copying(Attempt),
    /// Reads go on, and writes wait.
    Frozen(Attempt),
    /// Sealed, and kept only until the target has it on all its replicas.
    Released {
        attempt: Attempt,
        activated: bool,
    },
    Halted(Halt),
    /// A standby's copy, while no handoff is taking it over. Its key is a placeholder.
    Standby,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Following {
    pub source: Hint,
    pub cut: LastCut,
    /// This server's data has gone back since, so it may have confirmed the ends of circles that it has here.
    pub went_back: bool,
    /// That of the log's history, which takes a new one whenever it goes on from data that may be old.
    pub branch: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attempt {
    pub order: Signed<Order>,
    pub target: Hint,
    /// The target's answer. Nothing is copied before it is recorded.
    pub accepted: Option<(Signed<Succession>, Signed<Card>)>,
}

/// How an attempt ended.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Aborted {
    pub attempt: u64,
    /// The server that its order named. Earlier formats did not keep it.
    pub target: Option<PublicKey>,
    pub outcome: HandoffOutcome,
}

impl Aborted {
    /// What an earlier format kept: the outcome of the latest attempt.
    pub(super) fn latest(attempt: u64, outcome: Option<HandoffOutcome>) -> Vec<Self> {
        Vec::from_iter(outcome.map(|outcome| Self { attempt, target: None, outcome }))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Incoming {
    pub source: Hint,
    pub succession: Signed<Succession>,
    /// The digest of the final heads, or `PROMISED`. Once set, the source may have released
    /// the group, so only its word can discard the copy.
    pub ready: Option<Hash>,
}

impl Incoming {
    /// No heads have this digest.
    pub(super) const PROMISED: Hash = Hash::ZERO;

    /// Whether it is kept for good, and its final heads are still to come.
    pub fn is_promised(&self) -> bool {
        self.ready == Some(Self::PROMISED)
    }

    /// The digest of the final heads, once it holds them.
    pub fn final_heads(&self) -> Option<Hash> {
        self.ready.filter(|_| !self.is_promised())
    }
}

/// Why a tenure does not serve, although it has not handed the group on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Halt {
    /// It was shown records of its own that it does not have.
    LongerChain,
    /// It was shown a head of its own that it does not have.
    LostCommits,
    /// Fewer than two replicas had data of their own. It keeps the phase that it was in.
    Held(Box<Phase>),
    /// The same, of a backup that has all that was saved before `copied`.
    Restored { before: Box<Phase>, copied: Time },
    /// One of its commands could not be applied. It keeps the phase that it was in.
    Failed(Box<Phase>),
    /// Its branch [yields to](Chain::yields_to) a rival.
    Disputed,
    /// It is a standby's copy of that tenure, which a loss has passed over.
    FormerStandby,
    /// The same, of the target of this order. The group's server may never have heard of that.
    FormerTarget(Box<Signed<Order>>),
    /// It stopped for that reason, and is kept only for circles of which the owner may not know. So she
    /// is answered as if it were erased, and only the operator can have the group go on from it.
    Veiled(Box<Halt>),
    /// As `LostCommits`, and it has all that was saved before this time.
    LostSince(Time),
}

impl TenureState {
    #[cfg(feature = "planted")]
    pub fn serves_released(&self) -> bool {
        crate::planted::has(crate::planted::Fault::ServeAfterRelease)
            && matches!(self.phase, Phase::Released { .. })
    }

    pub fn new(
        id: TenureId,
        arrival: u64,
        chain: Arc<Chain>,
        key: SecretKey,
        phase: Phase,
    ) -> Self {
        Self {
            id,
            arrival,
            chain,
            key,
            phase,
            attempt: 0,
            aborted: Vec::new(),
            refusals: Refusals::default(),
            release_by: Time::MAX,
            dating: Dating::default(),
            departed: OrdMap::new(),
            awaited: Awaited::default(),
            stored_as: (id.number, arrival),
            ancestry: Ancestry::default(),
            noticed_standby: None,
            following: None,
            backlog: Backlog::default(),
            goings: Goings::default(),
        }
    }

    /// Where the store keeps a stream's blocks. No two copies share a space.
    pub fn space(&self, stream: StreamId) -> Space {
        let (number, arrival) = self.stored_as;
        let id = TenureId { number, ..self.id };
        let digest = hash(Tag::Server, &("blocks", id, arrival, stream));
        std::array::from_fn(|index| digest.0[index])
    }

    /// Whether this is the group's authority, which may sign heads as current.
    pub fn governs(&self) -> bool {
        #[cfg(feature = "planted")]
        if self.serves_released() {
            return true;
        }
        matches!(self.phase, Phase::Serving | Phase::Copying(_) | Phase::Frozen(_))
    }

    /// See [`Halt::FormerStandby`]. A former target's counts too.
    pub fn is_former_standbys(&self) -> bool {
        matches!(self.halt(), Some(Halt::FormerStandby | Halt::FormerTarget(_)))
    }

    /// Why it has stopped, whether or not it is [veiled](Halt::Veiled).
    pub fn halt(&self) -> Option<&Halt> {
        match &self.phase {
            Phase::Halted(Halt::Veiled(halt)) => Some(halt),
            Phase::Halted(halt) => Some(halt),
            _ => None,
        }
    }

    /// See [`Halt::Veiled`].
    pub fn is_veiled(&self) -> bool {
        matches!(self.phase, Phase::Halted(Halt::Veiled(_)))
    }

    pub fn takes_writes(&self) -> bool {
        matches!(self.phase, Phase::Serving | Phase::Copying(_))
    }

    /// The time from which its streams remember entries, when the log's is `time`. A copy's go only by
    /// their own commits' times, so that a repeat is found however old it is.
    pub fn retries_time(&self, time: Time) -> Time {
        if self.is_copy() { Time::MIN } else { time }
    }

    /// The handoff that this server is the source of.
    pub fn outgoing(&self) -> Option<&Attempt> {
        match &self.phase {
            Phase::Copying(attempt) | Phase::Frozen(attempt) | Phase::Released { attempt, .. } => {
                Some(attempt)
            }
            _ => None,
        }
    }

    /// Where the standby is called, if the chain names one.
    pub fn standby(&self) -> Option<&Hint> {
        self.noticed_standby
            .as_ref()
            .filter(|it| self.chain.provisions().standby == Some(it.server))
    }

    /// The server that may add to this copy.
    pub fn source(&self) -> Option<&Hint> {
        match &self.phase {
            Phase::Incoming(incoming) => Some(&incoming.source),
            Phase::Standby if self.id != self.id.spare() => Some(&self.following.as_ref()?.source),
            _ => None,
        }
    }

    /// The date of [`Following::cut`]. A copy that has one can be rescued, and no source can take that away.
    pub fn last_cut(&self) -> Option<Time> {
        self.following.as_ref()?.cut.date()
    }

    pub fn incoming(&self) -> Option<&Incoming> {
        match &self.phase {
            Phase::Incoming(incoming) => Some(incoming),
            _ => None,
        }
    }
}

#[derive(Clone, Debug)]
pub struct Group {
    pub tenure: Arc<TenureState>,
    pub streams: OrdMap<StreamId, Arc<Stream>>,
    pub circles: Circles,
    pub homes: Homes,
    /// How many are in a circle of an incoming copy and not in its group, as some are while one
    /// stream is ahead of another. Kept as the copy comes, so that the pause needs no search.
    pub(super) outsiders: usize,
    /// How many streams of an incoming copy have their seals, so that a source which asks for
    /// activation too early, again and again, causes no search.
    pub(super) sealed: usize,
}

impl Group {
    pub fn new(tenure: TenureState) -> Self {
        Self::with_streams(Arc::new(tenure), OrdMap::new())
    }

    pub fn with_streams(tenure: Arc<TenureState>, streams: OrdMap<StreamId, Arc<Stream>>) -> Self {
        let circles = streams.iter().filter(|(_, stream)| stream.tip().is_circle());
        let circles = || Circles::new(circles.map(|(id, stream)| (*id, stream.state())));
        let roster = streams.get(&tenure.id.group.stream()).map(|stream| &stream.state().roster);
        let homes = || roster.map(Homes::new).unwrap_or_default();
        let (circles, homes) =
            parallel::both(roster.map_or(0, |it| it.len() as usize), circles, homes);
        let mut group = Self { tenure, streams, circles, homes, outsiders: 0, sealed: 0 };
        if group.tenure.governs() {
            group.forget_past();
        }
        if group.tenure.is_copy() {
            let number = group.id().number;
            group.sealed = group.streams.values().filter(|it| it.tip().tenure() == number).count();
            group.recount_outsiders();
        }
        group
    }

    pub(super) fn recount_outsiders(&mut self) {
        let count = |share| {
            let users = Vec::from_iter(self.circles.users_in(share));
            self.count_outsiders(&Vec::from_iter(&users))
        };
        self.outsiders = parallel::map_shares(self.circles.user_count(), count).iter().sum();
    }

    /// Drops what only a copy counts, and a load would not count again.
    pub(super) fn cease_to_be_copy(&mut self) {
        (self.outsiders, self.sealed) = (0, 0);
    }

    /// The group with its homes' rows, as they were folded from these streams.
    pub(super) fn with_homes(mut self, rows: HomeRows) -> Self {
        self.homes.rows = rows;
        self
    }

    pub fn id(&self) -> TenureId {
        self.tenure.id
    }

    /// `None` between the founding and the owner's first entry.
    pub fn group_wide(&self) -> Option<&Arc<Stream>> {
        self.streams.get(&self.id().group.stream())
    }

    pub fn member(&self, user: &PublicKey) -> Option<Member> {
        self.group_wide()?.state().roster.get(user)
    }

    pub fn has_member(&self, user: &PublicKey) -> bool {
        self.group_wide().is_some_and(|it| it.state().roster.contains(user))
    }

    /// Whether this is an incoming copy that may still be dropped.
    pub fn is_unfinished_copy(&self) -> bool {
        self.is_unpromised_copy() && self.tenure.last_cut().is_none()
    }

    /// Whether this is a copy that no source can have released the group to.
    pub fn is_unpromised_copy(&self) -> bool {
        matches!(self.tenure.phase, Phase::Standby | Phase::Incoming(Incoming { ready: None, .. }))
    }

    /// About what a copy of the group takes on disk. It looks at every block's entry in the index.
    pub fn size_bytes(&self, archive: &crate::history::Archive) -> u64 {
        self.streams.values().map(|stream| archive.size_of(stream)).sum()
    }

    /// How many all its streams have. It looks at each.
    pub fn commits(&self) -> u64 {
        self.streams.values().map(|stream| stream.size()).sum()
    }

    /// Its ancestry, as it would be if nothing more were committed.
    pub fn final_ancestry(&self) -> Ancestry {
        let mut ancestry = self.tenure.ancestry.clone();
        ancestry.end_run(self.commits());
        ancestry
    }

    pub fn circles_of(&self, user: &PublicKey) -> Vec<StreamId> {
        self.circles.of(user)
    }

    /// The group's time when the log's is `time`. It neither falls nor stands still across a handoff.
    pub fn time(&self, time: Time) -> Time {
        let date = self.tenure.dating.date(time);
        self.group_wide().map_or(date, |stream| stream.tip().time().max(date))
    }

    /// Stands for the private list of all heads.
    pub fn heads_digest(&self) -> Hash {
        self.digest_of(|stream| stream.tip().previous())
    }

    /// What [`Self::heads_digest`] was before the seals, once every stream has one.
    pub fn unsealed_heads_digest(&self) -> Hash {
        self.digest_of(|stream| stream.head().previous)
    }

    /// Stands for one commit of each stream.
    pub(super) fn digest_of(&self, commit: impl Fn(&Stream) -> CommitId) -> Hash {
        self.digest_of_heads(self.streams.values().map(|stream| commit(stream)).collect())
    }

    /// The same, of `heads` in the order of their streams.
    pub fn digest_of_heads(&self, heads: Vec<CommitId>) -> Hash {
        hash(Tag::Server, &("heads", self.id().group, heads))
    }

    /// Whether an incoming copy has anyone in a circle who is not in the group, unless it is dormant.
    pub(super) fn has_outsiders(&self) -> bool {
        self.outsiders > 0 && self.outsiders > self.dormant_users()
    }

    fn count_outsiders(&self, users: &[&PublicKey]) -> usize {
        let wide = self.group_wide().map(|it| it.state().roster.clone()).unwrap_or_default();
        users.len() - MerkleMap::count_found(users.iter().map(|it| (&wide, *it)), |_| true)
    }

    /// Follows what an import does to the roster of `stream`, which it does not read. Returns the most
    /// circles that any of those users is in.
    pub(super) fn index_imported(&mut self, stream: StreamId, moves: &[Move]) -> usize {
        let comings_and_goings = moves.iter().filter(|it| it.is_member[0] != it.is_member[1]);
        // How many have become outsiders, and how many have ceased to be.
        let (mut counts, mut most) = ([0, 0], 0);
        if stream == self.id().group.stream() {
            self.homes.follow(moves);
            for it in comings_and_goings.filter(|it| self.circles.has_any(&it.user)) {
                counts[usize::from(it.is_member[1])] += 1;
            }
        } else {
            // Those who have entered their first circle, and those who have left their last.
            let mut users = [Vec::new(), Vec::new()];
            let places = Vec::from_iter(comings_and_goings.map(|it| (it.user, it.is_member[1])));
            for ((user, is_in), count) in places.iter().zip(self.circles.place_all(stream, &places))
            {
                let is_in = *is_in;
                users[usize::from(!is_in)].extend((count == usize::from(is_in)).then_some(user));
                most = most.max(count);
            }
            counts = users.map(|users| self.count_outsiders(&users));
        }
        self.outsiders = self.outsiders + counts[0] - counts[1];
        most
    }

    /// Keeps the index of circles in step with a change that `stream` has committed.
    pub(super) fn index(&mut self, stream: StreamId, RosterChange { user }: RosterChange) {
        if stream != self.id().group.stream()
            && let Some(circle) = self.streams.get(&stream)
        {
            self.circles.update(stream, circle.state(), user);
        }
    }
}

/// An entry may have changed whether `user` is in its stream, has an offer there, or has closed it.
#[derive(Clone, Copy)]
pub(super) struct RosterChange {
    pub user: PublicKey,
}

impl RosterChange {
    pub fn of(entry: &Entry) -> Option<Self> {
        let user = match entry.content {
            // Offers and invites share one map, so either can take the other's place.
            Content::Offer { user } | Content::Invite { key: user, .. } => user,
            Content::Revoke { key } => key,
            Content::Decline => entry.author,
            Content::Close(closing) => closing.user,
            _ => entry.admits().or(entry.removes())?,
        };
        Some(Self { user })
    }
}
