//! What an operator sees. None of it may reach a member: it counts hidden circles.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use guildhall_host::{FailedCall, FailingDuty};
use guildhall_machine::{Census, Group, Halt, Phase, View};
use guildhall_protocol::{GroupId, Hint, PublicKey, Time};
use guildhall_replica::Shard;
use serde::{Deserialize, Serialize};

use crate::stops::Stop;
use crate::{Build, DiskStatus, Mismatches, Server, Unfit};

/// One replica, now.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// The server's key.
    pub server: PublicKey,
    /// The release that this replica runs.
    pub build: Build,
    /// This replica's index.
    pub replica: usize,
    /// Where its fellows call it.
    pub address: String,
    /// Whether every log is available, applied and can write, and the replica is not shutting down.
    /// It does not if it yields to a fellow.
    pub serving: bool,
    /// The worst that is wrong with the replica. It yields its duties if a fellow is fit.
    pub unfit: Option<Unfit>,
    /// Each log's leader, lag and start-up.
    pub logs: Vec<guildhall_log::Status>,
    /// The room that is left.
    pub disk: DiskStatus,
    /// What all groups count for in memory.
    pub group_memory_bytes: u64,
    /// What they may.
    pub group_memory_limit_bytes: u64,
    /// Groups that have used their share, and get `Full` while others may not.
    pub full_groups: Vec<FullGroup>,
    /// Groups governed.
    pub groups: usize,
    /// Groups that it holds or has stopped, since it may lack commits of theirs. Nobody serves them.
    #[serde(default)]
    pub held_groups: usize,
    /// Groups that have gone on elsewhere, of which it keeps a stopped copy. That has text which may
    /// since have been purged. It is erased once the later authority is known to have all of it.
    #[serde(default)]
    pub superseded_groups: Vec<GroupId>,
    /// Groups of which it has one branch, and knows of a rival that their owner has not settled.
    #[serde(default)]
    pub disputed_groups: Vec<GroupId>,
    /// Groups that it released over a minute ago, to a target that has not begun, or no longer answers.
    #[serde(default)]
    pub stranded_groups: Vec<GroupId>,
    /// Whether it has just started, and may hold requests while it listens for its groups' successors.
    #[serde(default)]
    pub is_listening: bool,
    /// Groups that it does not serve until one of their witnesses answers.
    #[serde(default)]
    pub unwitnessed_groups: Vec<GroupId>,
    /// The witness that has not recorded this start. Until it has, no group is served and no lease renewed.
    #[serde(default)]
    pub awaited_witness: Option<guildhall_protocol::PublicKey>,
    /// Witnesses that it no longer names, and that do not answer. The next start of all replicas waits for them.
    #[serde(default)]
    pub former_witnesses: Vec<guildhall_protocol::PublicKey>,
    /// It began on empty disks, but a witness knows of an earlier life. It takes no group.
    #[serde(default)]
    pub is_emptied: bool,
    /// Groups whose owner has ordered a rescue or a reopening here that has not been carried out.
    #[serde(default)]
    pub kept_orders: Vec<GroupId>,
    /// What its memory takes no more of.
    #[serde(default)]
    pub lacks_room_for: Vec<String>,
    /// Registered users.
    pub accounts: usize,
    /// Tails open to users.
    pub open_tails: usize,
    /// Trunks that homes have open to this replica.
    pub open_trunks: usize,
    /// Stored values that wait for repair.
    pub damaged_values: usize,
    /// Those of them of which no fellow has given a copy. History that needs one cannot be read.
    pub unreadable_values: usize,
    /// Those of them that are in held groups, whose reopening lists their texts as missing.
    #[serde(default)]
    pub unreadable_held_values: usize,
    /// Logs that are stopped here because their state differs from both other replicas'.
    pub diverged_logs: Vec<u8>,
    /// Work of its own that keeps failing, such as retention, erasure, a refill or a standby's feed.
    #[serde(default)]
    pub failing_duties: Vec<FailingDuty>,
    /// How often each limit has refused a request since the start.
    pub limits_fired: BTreeMap<String, u64>,
    /// Calls that failed because the other side speaks another wire version, by kind of peer.
    pub version_mismatches: BTreeMap<String, Mismatches>,
    /// Groups that are being handed off, are held, or have stopped.
    pub unsettled: Vec<GroupStatus>,
    /// Other servers that this replica needs and cannot reach.
    pub unreached: Vec<Unreached>,
    /// Why it cannot call those, its fellow replicas, and the last few others that it has tried.
    #[serde(default)]
    pub failed_calls: Vec<FailedCall>,
    /// Why the program does not go by its files as they are now. It fills this in.
    pub not_reloaded: Option<String>,
    /// The fronts that it has heard from in the last seconds.
    #[serde(default)]
    pub fronts: Vec<crate::FrontStatus>,
}

impl Status {
    /// Whether it has groups, and serves none of them.
    pub fn holds_every_group(&self) -> bool {
        self.held_groups > 0 && self.groups == 0
    }

    /// Whether it serves, and its history too. With a fault of the disks that all three share, a
    /// replica serves what it can, and is not well.
    pub fn is_well(&self) -> bool {
        self.serving
            && self.unreadable_values == self.unreadable_held_values
            && self.unfit < Some(Unfit::DiskFails)
    }
}

/// A group that has used its share.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FullGroup {
    /// The group.
    pub group: GroupId,
    /// `memory` or `disk`.
    pub share: String,
}

/// A server that does not answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unreached {
    /// Its key.
    pub server: PublicKey,
    /// Where it is being called.
    pub addresses: Vec<String>,
    /// A home that is to be told of a handoff, or else the authority of a user's group.
    pub is_home: bool,
    /// Or else the witness that this server names.
    #[serde(default)]
    pub is_witness: bool,
}

/// A group that is not simply being served.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupStatus {
    /// The group.
    pub group: GroupId,
    /// The tenure that this server holds or is about to.
    pub tenure: u32,
    /// What is happening, in words.
    pub phase: String,
    /// The other side of the handoff.
    pub other_server: Option<PublicKey>,
    /// Commits held here. A copy is complete when the target's count meets the source's.
    pub commits: u64,
    /// If it is held or a standby's, the time after which commits may be missing, where that is known.
    pub copied: Option<Time>,
}

impl GroupStatus {
    fn all((view, census): &(Arc<View>, Census)) -> impl Iterator<Item = Self> {
        not_plain(view, census).filter_map(|group| {
            let (status, unfolded) =
                (Self::of(group)?, view.unfolded_commits.get(&group.id()).unwrap_or(&0));
            let copied = status.copied.max(view.last_cut(group).date());
            Some(Self { commits: status.commits + unfolded, copied, ..status })
        })
    }

    pub(crate) fn of(group: &Arc<Group>) -> Option<Self> {
        let tenure = &group.tenure;
        let phase = match &tenure.phase {
            Phase::Serving => return None,
            Phase::Incoming(incoming) if incoming.is_promised() => "promised, waiting for the rest",
            Phase::Incoming(incoming) if incoming.ready.is_some() => {
                "ready, waiting for the release"
            }
            Phase::Incoming(_) => "receiving a copy",
            Phase::Standby if tenure.source().is_none() => {
                "standby: kept until a new copy is whole"
            }
            Phase::Standby if tenure.last_cut().is_some() => "standby: following",
            Phase::Standby => "standby: receiving a copy",
            Phase::Copying(_) => "sending a copy",
            Phase::Frozen(_) => "frozen",
            Phase::Released { activated: false, .. } => {
                "released, waiting for the target to activate"
            }
            Phase::Released { .. } => "released, kept until all the target's replicas have it",
            Phase::Halted(halt) => cause_of(halt),
        };
        let target = tenure.outgoing().map(|attempt| &attempt.target);
        let other = target.or(tenure.source());
        Some(Self {
            group: tenure.id.group,
            tenure: tenure.id.number,
            phase: match tenure.is_veiled() {
                true => format!(
                    "{phase}; it is kept only for hidden circles, so its owner cannot reopen it alone"
                ),
                false => phase.into(),
            },
            other_server: other.map(|hint| hint.server),
            commits: group.streams.values().map(|stream| stream.size()).sum(),
            copied: match tenure.phase {
                Phase::Halted(Halt::Restored { copied, .. }) => Some(copied),
                _ => tenure.last_cut(),
            },
        })
    }
}

/// All tenures but those that are simply served, and whose chain nobody contests. In order.
fn not_plain<'a>(view: &'a View, census: &Census) -> impl Iterator<Item = &'a Arc<Group>> {
    let contested = census.contested.iter().flat_map(|it| view.held(*it)).map(|it| it.id());
    let copies = census.copies.iter().map(|it| it.1);
    let ids = BTreeSet::from_iter(census.unsettled.iter().copied().chain(copies).chain(contested));
    ids.into_iter().map(|id| &view.groups[&id])
}

fn cause_of(halt: &Halt) -> &'static str {
    match halt {
        Halt::LongerChain => "stood down: shown a later chain than this data has",
        Halt::Restored { .. } => {
            "held: its data is a backup, or a witness has shown that its disks went back, so later \
                 commits, purges and bans may be missing"
        }
        Halt::Held(_) => {
            "held: fewer than two replicas had data of their own, as after a restore, so later \
                 commits, purges and bans may be missing. Or a stream has used up its jumps"
        }
        Halt::Failed(_) => {
            "held: one of its commands met a bug in this program, which the log names. Nothing is lost"
        }
        Halt::Disputed => "disputed: shown a rival branch of its chain",
        Halt::FormerStandby | Halt::FormerTarget(_) => {
            "stopped: a former standby's or target's copy, which may have commits that the group has lost"
        }
        Halt::Veiled(halt) => cause_of(halt),
        Halt::LostCommits | Halt::LostSince(_) => {
            "stopped: shown a head that it signed and has lost"
        }
    }
}

impl Server {
    /// Each log's whole state, for tests that compare replicas.
    #[doc(hidden)]
    pub fn fields(&self) -> Vec<BTreeMap<String, String>> {
        let fields = |(view, census): (Arc<View>, Census)| {
            assert_eq!(census, Census::of(&view), "a census has not followed its view");
            view.fields()
        };
        self.replica.shards.iter().map(|shard| fields(shard.state.census())).collect()
    }

    /// [`Status::serving`], which looks at no group.
    pub fn is_serving(&self) -> bool {
        let is_healthy = |log: guildhall_log::Status| {
            log.available
                && !matches!(log.phase, guildhall_log::Phase::DiskTrouble { .. })
                // Until it votes again, the restart of another would stop the server.
                && !log.voted_out().any(|it| it == self.replica.config.replica)
        };
        self.replica.shards.iter().map(|shard| shard.status()).all(is_healthy)
            && !self.draining.load(Ordering::Relaxed)
            && self.replica.yields().is_none()
    }

    /// [`Status::holds_every_group`], which looks at no group while any is served.
    pub fn holds_every_group(&self) -> bool {
        let views = Vec::from_iter(self.replica.shards.iter().map(|shard| shard.state.census()));
        let place = (self.replica.config.key.public(), self.replica.shards[0].log.now());
        // A standby's copy is held only once the chain has come to this server.
        let has_held = |(view, census): &(Arc<View>, Census)| {
            let own = view.directory.at(place.0).flat_map(|it| view.held(it.chain.group()));
            let mut groups = census.unsettled.iter().map(|id| &view.groups[id]).chain(own);
            groups.any(|it| Stop::of(it, view, place, false) == Some(Stop::Held))
        };
        views.iter().all(|(_, census)| census.governed == 0) && views.iter().any(has_held)
    }

    /// Whether it has a [`Status::awaited_witness`].
    pub fn awaits_witness(&self) -> bool {
        self.authority.awaited_witness().is_some()
    }

    /// The replica's status.
    pub fn status(&self) -> Status {
        let mut logs: Vec<_> = self.replica.shards.iter().map(|shard| shard.status()).collect();
        for (log, shard) in logs.iter_mut().zip(&self.replica.shards) {
            let inherited_s = shard.view().unconfirmed_outage_s();
            log.unconfirmed_outage_s = log.unconfirmed_outage_s.saturating_add(inherited_s);
        }
        let views: Vec<_> = self.replica.shards.iter().map(|shard| shard.state.census()).collect();
        let groups = || {
            let of = |(view, census): &'_ (Arc<View>, Census)| {
                Vec::from_iter(not_plain(view, census).map(|it| (it.clone(), view.clone())))
            };
            views.iter().flat_map(of)
        };
        let (own, now) = (self.replica.config.key.public(), self.replica.shards[0].log.now());
        let stops = Vec::from_iter(groups().filter_map(|(it, view)| {
            let is_target_silent = self.authority.is_target_silent(it.id());
            Some((Stop::of(&it, &view, (own, now), is_target_silent)?, it.id().group))
        }));
        let with = |stop| Vec::from_iter(stops.iter().filter(|it| it.0 == stop).map(|it| it.1));
        let uncopied =
            Vec::from_iter(self.replica.shards.iter().flat_map(|it| it.state.uncopied_blocks()));
        let unreached = self.unreached();
        let fellows = self.replica.config.lineup().addresses();
        let needed = unreached.iter().flat_map(|it| &it.addresses).chain(fellows.values());
        let failed_calls = crate::failed_calls::shown(self.replica.host.net.failed_calls(), needed);
        Status {
            server: self.replica.config.key.public(),
            build: Build::current(),
            replica: self.replica.config.replica,
            address: self.replica.config.replicas[self.replica.config.replica].clone(),
            serving: self.is_serving(),
            unfit: self.replica.unfit(),
            logs,
            disk: self.replica.space.status(),
            group_memory_bytes: self.replica.memory.held_bytes(),
            group_memory_limit_bytes: self.replica.memory.groups_limit_bytes(),
            full_groups: self.replica.shards.iter().flat_map(|it| self.full_groups(it)).collect(),
            groups: views.iter().map(|(_, census)| census.governed).sum(),
            held_groups: with(Stop::Held).len(),
            superseded_groups: with(Stop::Superseded),
            disputed_groups: with(Stop::Disputed),
            stranded_groups: with(Stop::Stranded),
            is_listening: self.authority.is_listening(),
            unwitnessed_groups: [
                self.authority.unwitnessed_groups(),
                self.authority.groups_without_lease(),
            ]
            .concat(),
            former_witnesses: self.authority.silent_former_witnesses(),
            awaited_witness: self.authority.awaited_witness().map(|it| it.server),
            is_emptied: self.is_emptied(),
            kept_orders: (groups().map(|(group, _)| group.id().group))
                .filter(|group| self.replica.filed(*group).is_some_and(|it| it.order.is_some()))
                .collect(),
            lacks_room_for: self
                .replica
                .memory
                .lacks_room_for()
                .into_iter()
                .map(Into::into)
                .collect(),
            accounts: views[0].0.accounts.len(),
            open_tails: self.replica.fanout.open_tails(),
            open_trunks: self.replica.trunks.count(),
            damaged_values: self
                .replica
                .shards
                .iter()
                .map(|shard| shard.state.archive.damaged().len())
                .sum(),
            unreadable_values: uncopied.len(),
            unreadable_held_values: (uncopied.iter())
                .filter(|((tenure, _), _)| stops.contains(&(Stop::Held, tenure.group)))
                .count(),
            diverged_logs: (0..)
                .zip(&self.replica.shards)
                .filter(|(_, shard)| shard.state.comparison.has_diverged.load(Ordering::Relaxed))
                .map(|(log, _)| log)
                .collect(),
            failing_duties: self.replica.shards.iter().flat_map(|it| it.failing_duties()).collect(),
            limits_fired: self.replica.admission.fired(),
            version_mismatches: self.replica.versions.mismatches(),
            unreached,
            failed_calls,
            not_reloaded: None,
            unsettled: views.iter().flat_map(GroupStatus::all).collect(),
            fronts: self.fronts.recent(),
        }
    }

    fn full_groups(&self, shard: &Shard) -> Vec<FullGroup> {
        let ((view, census), replica) = (shard.state.census(), &self.replica);
        let memory = replica.memory.stopped(&shard.state).into_iter().map(|id| (id, "memory"));
        let disk = replica.space.past_share(&view, &census).into_iter().map(|id| (id, "disk"));
        let mut shares = BTreeMap::from_iter(memory);
        shares.extend(disk);
        shares.retain(|id, _| view.groups.get(id).is_some_and(|it| it.tenure.governs()));
        let full = shares.into_iter();
        full.map(|(id, share)| FullGroup { group: id.group, share: share.into() }).collect()
    }

    fn unreached(&self) -> Vec<Unreached> {
        let shards = self.replica.shards.iter();
        let homes =
            BTreeSet::from_iter(shards.flat_map(|it| it.state.unreached_homes.lock().clone()));
        let authorities = self.home.unreached().into_iter().map(|hint| (hint, false));
        let all = authorities.chain(homes.into_iter().map(|hint| (hint, true)));
        let unreached = |(Hint { server, addresses }, is_home)| Unreached {
            server,
            addresses,
            is_home,
            is_witness: false,
        };
        let witness = self.authority.unreached_witness();
        let witness =
            witness.map(|hint| Unreached { is_witness: true, ..unreached((hint, false)) });
        all.map(unreached).chain(witness).collect()
    }
}
