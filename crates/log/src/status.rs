//! What an operator sees of a log.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::gate::Stage;
use crate::membership::{Duty, Member, Membership};
use crate::replica::Replica;
use crate::strangers::Difference;
use crate::verdict::Doubt;

/// One replica's view of its log. Indexes count entries, so 0 means none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// Which of the server's logs.
    pub number: u8,
    /// How far this replica has come.
    pub phase: Phase,
    /// Whether proposals and reads are being served, which needs a leader too.
    pub available: bool,
    /// Whether one voter is left of several. It takes no proposal until another has caught up.
    #[serde(default)]
    pub is_bereft: bool,
    /// This replica's part in the current term.
    pub role: Role,
    /// The replica that won the current term, if known.
    pub leader: Option<usize>,
    /// The current term.
    pub term: u64,
    /// The last entry that this replica holds.
    pub last_index: u64,
    /// The last that its leader has said that it holds, if it follows one.
    pub leader_index: Option<u64>,
    /// The last entry that it has applied and published.
    pub applied_index: u64,
    /// The last entry that it has dropped in favour of a checkpoint.
    pub trimmed_index: u64,
    /// The other replicas, if this one leads.
    pub followers: Vec<FollowerStatus>,
    /// Every member, as far as this replica knows.
    #[serde(default)]
    pub members: Vec<MemberStatus>,
    /// The newest set of commands that this replica's release can apply.
    #[serde(default)]
    pub own_command_set: u32,
    /// The set that is [switched on](crate::Log::switch_on). A release that lacks it cannot start here.
    #[serde(default)]
    pub command_set: u32,
    /// How many terms with a leader this process has seen, the first included.
    pub elections: u64,
    /// How far each replica's clock is ahead of this one's, if it was heard just now.
    pub clock_offsets_ms: Vec<Option<i64>>,
    /// The agreed time, in Unix seconds.
    pub time: u32,
    /// What the clocks claim instead, if that is a leap which the operator has not confirmed.
    pub unconfirmed_time: Option<u32>,
    /// By how much purges are late, since nobody has confirmed how long the server was stopped.
    #[serde(default)]
    pub unconfirmed_outage_s: u32,
    /// The last damage that this process found in its files.
    pub damage_found: Option<String>,
    /// Why its files count as a copy, while they do.
    pub copy_sign: Option<String>,
    /// What keeps replicas apart. While there is any, none of them can start.
    pub differences: Vec<Difference>,
}

impl Status {
    /// The members that are meant to vote, and do not.
    pub fn voted_out(&self) -> impl Iterator<Item = usize> {
        self.members.iter().filter(|it| it.duty == Duty::Voter && !it.votes).map(|it| it.replica)
    }

    /// The last entry that this replica knows of.
    pub fn known_index(&self) -> u64 {
        self.last_index.max(self.leader_index.unwrap_or(0))
    }
}

/// How far a replica has come since it started.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// It takes no part until the voters have told it where they stand.
    Starting {
        /// The replicas that have not answered.
        waiting_for: Vec<usize>,
    },
    /// It takes no part, because the log has not been told of it, or it was removed.
    Outside,
    /// It takes no part, because its peers answer it and none reaches it at its address.
    Uncalled,
    /// Its files are damaged. It leaves them alone, and takes no part, until enough peers have said
    /// that theirs are whole.
    Damaged {
        /// What was found.
        damage: String,
        /// The replicas that have not said so.
        waiting_for: Vec<usize>,
    },
    /// It takes no part, because too few voters have the very files that they wrote. Copies
    /// may be old, and only the operator can know.
    Copies {
        /// The replicas that are empty or on a copy.
        replicas: Vec<usize>,
    },
    /// It takes no part, because every disk is empty, and nobody has said that the server is new.
    NotBegun,
    /// It takes no part, because too many disks are empty, and nobody has said that theirs are lost.
    Empty {
        /// Those replicas.
        replicas: Vec<usize>,
    },
    /// It lacks entries that a peer has, and serves nobody.
    CatchingUp,
    /// It has caught up.
    Ready,
    /// A write failed, and is being retried.
    DiskTrouble {
        /// What the disk said.
        error: String,
    },
    /// It was shut down, or has failed.
    Stopped,
}

/// A replica's part in a term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// It won the term, and a follower still answers.
    Leader,
    /// It is asking for votes.
    Candidate,
    /// Anything else.
    Follower,
}

/// A member of a log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberStatus {
    /// Its number.
    pub replica: usize,
    /// Where this replica calls it.
    pub address: String,
    /// What fails together with it.
    pub zone: Option<String>,
    /// What it is meant to be.
    pub duty: Duty,
    /// Whether it votes now.
    pub votes: bool,
}

/// A follower, as its leader sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FollowerStatus {
    /// Its index.
    pub replica: usize,
    /// How many of the leader's entries it has not acknowledged.
    pub lag_entries: u64,
    /// How long ago it last answered this leader, if ever.
    pub silent_ms: Option<u64>,
}

impl fmt::Display for Phase {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Starting { waiting_for } => write!(formatter, "starting{}", waiting(waiting_for)),
            Self::Damaged { damage, waiting_for } => write!(
                formatter,
                "damaged ({damage}); shut until the others are whole{}. If their disks are lost, \
                 stop it and run `guildhall server salvage`",
                waiting(waiting_for)
            ),
            Self::Copies { replicas } => {
                write!(formatter, "shut: replicas {} lack their original files", listed(replicas))
            }
            Self::NotBegun => write!(formatter, "shut: every disk is empty"),
            Self::Empty { replicas } => {
                write!(formatter, "shut: replicas {} have no data of their own", listed(replicas))
            }
            Self::Uncalled => write!(
                formatter,
                "starting, but no other replica reaches this process at its address"
            ),
            Self::Outside => write!(
                formatter,
                "not a member. To add it, run `guildhall server replicas` with a config that lists it"
            ),
            Self::CatchingUp => write!(formatter, "catching up"),
            Self::Ready => write!(formatter, "ready"),
            Self::DiskTrouble { error } => write!(formatter, "disk trouble: {error}"),
            Self::Stopped => write!(formatter, "stopped"),
        }
    }
}

impl Phase {
    /// What it waits for the operator to settle, if anything.
    pub fn doubt(&self) -> Option<Doubt> {
        match self {
            Self::Copies { .. } => Some(Doubt::Copies),
            Self::NotBegun => Some(Doubt::New),
            Self::Empty { .. } => Some(Doubt::Loss),
            _ => None,
        }
    }
}

fn listed(replicas: &[usize]) -> String {
    Vec::from_iter(replicas.iter().map(usize::to_string)).join(", ")
}

fn waiting(peers: &[usize]) -> String {
    match peers {
        [] => String::new(),
        [peer] => format!(", waiting for replica {peer}"),
        [others @ .., last] => format!(", waiting for replicas {} and {last}", listed(others)),
    }
}

pub fn status(replica: &Replica) -> Status {
    let wall = replica.host.clock.wall();
    let Membership { members, voters, switched_on, .. } = replica.known_membership();
    let offset = |peer| match peer == replica.config.replica {
        true => Some(0),
        false => replica.time.lock().clocks.offset_ms(peer, wall),
    };
    let clock_offsets_ms =
        (0..members.keys().last().map_or(0, |last| last + 1)).map(offset).collect();
    let is_member = members.contains_key(&replica.config.replica);
    let describe = |(replica, Member { address, zone, duty, .. })| MemberStatus {
        replica,
        address,
        zone,
        duty,
        votes: voters.contains(&replica),
    };
    let members = members.into_iter().map(describe).collect();
    let (time, unconfirmed_time) = (replica.now(), replica.time.lock().unconfirmed(wall));
    let unconfirmed_outage_s =
        replica.time.lock().outages.spans().iter().map(|it| it.end - it.start).sum();
    let (held, applied_index) = (replica.wal.progress(), *replica.applied.borrow());
    let last_index = crate::entry::count_through(held.last);
    let differences = replica.differences();
    let state = replica.state.lock();
    let trouble = replica.wal.trouble().or_else(|| state.checkpoint_error.clone());
    let phase = match (trouble, state.gate.stage()) {
        _ if state.stopped => Phase::Stopped,
        (Some(damage), _) if held.damaged && !replica.contacts().is_empty() => {
            Phase::Damaged { damage, waiting_for: state.gate.waiting_for() }
        }
        (Some(error), _) => Phase::DiskTrouble { error },
        (None, _) if !is_member => Phase::Outside,
        // No word of the operator's helps until they have answered.
        (None, Stage::Asking)
            if state.gate.waiting_for().iter().any(|it| state.unanswering.contains(it)) =>
        {
            Phase::Starting { waiting_for: state.gate.waiting_for() }
        }
        (None, Stage::Asking) if let Some((doubt, replicas)) = state.doubt.clone() => match doubt {
            Doubt::Copies => Phase::Copies { replicas },
            Doubt::New => Phase::NotBegun,
            Doubt::Loss => Phase::Empty { replicas },
        },
        (None, Stage::Asking)
            if state.gate.waiting_for().is_empty()
                && !state.gate.needed().is_empty()
                && !*replica.is_called.borrow() =>
        {
            Phase::Uncalled
        }
        (None, Stage::Asking) => Phase::Starting { waiting_for: state.gate.waiting_for() },
        (None, _) if state.is_caught_up() => Phase::Ready,
        (None, _) => Phase::CatchingUp,
    };
    let stands = usize::from(state.ballot.candidate) == replica.config.replica;
    let role = match *replica.leads.borrow() {
        true => Role::Leader,
        false if stands && !state.ballot.elected => Role::Candidate,
        false => Role::Follower,
    };
    let follower = |replica: usize| FollowerStatus {
        replica,
        lag_entries: last_index.saturating_sub(state.followers[replica].matched),
        silent_ms: state.followers[replica].heard_at.map(|at| at.elapsed().as_millis() as u64),
    };
    Status {
        number: replica.config.number,
        phase,
        available: replica.service().route().is_some() && !replica.is_bereft(),
        is_bereft: replica.is_bereft(),
        role,
        leader: state.ballot.leader(),
        term: state.ballot.term,
        last_index,
        leader_index: state
            .leader_holds
            .filter(|(term, _)| *term == state.ballot.term)
            .map(|it| it.1),
        applied_index,
        trimmed_index: crate::entry::count_through(held.trimmed),
        followers: replica
            .peers()
            .into_iter()
            .filter(|_| role == Role::Leader)
            .map(follower)
            .collect(),
        members,
        own_command_set: replica.config.command_set,
        // The first needs no switch.
        command_set: switched_on.max(1),
        elections: state.elections,
        clock_offsets_ms,
        time,
        unconfirmed_time,
        unconfirmed_outage_s,
        damage_found: state.damage_found.clone(),
        copy_sign: held.is_copy.then(|| {
            replica.wal.copy_sign.unwrap_or("another replica knows of a later state").into()
        }),
        differences,
    }
}
