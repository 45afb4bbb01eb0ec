//! What goes through a log, and what its proposer learns.

use std::sync::Arc;

use guildhall_protocol::{
    Addressed, Card, Class, Contact, EntryHashes, Facts, Handoff, HandoffOutcome, Hash, Head,
    Header, Hint, Order, Positions, PublicKey, Refusal, Salt, SecretKey, Signed, StreamId,
    Succession, Tick, Time,
};
use serde::{Deserialize, Serialize};

use super::{Ancestry, Checked, Demands, Halt, Incoming, Known, Misdated, Refused, Roll, TenureId};

/// The set of commands that brings this release's rules.
pub const RULES_SET: u32 = 3;

/// Signatures, chains and links in a command were checked by the replica that proposed it. Any
/// command may be applied twice. A `salt` seeds the entries that the tenure key signs, and begins
/// with the proposer's [`Process`](crate::Process). One that is all random is as from a new process.
#[derive(Debug, Serialize, Deserialize)]
pub enum Command {
    Write {
        tenure: TenureId,
        writes: Vec<Write>,
        salt: Salt,
    },
    Expire {
        tenure: TenureId,
        stream: StreamId,
        before: u64,
        cited: Facts,
        salt: Salt,
    },
    Found {
        known: Known,
        key: SecretKey,
    },
    Learn(Known),
    /// Only moves the time on.
    Tick,
    Register {
        user: PublicKey,
        handle: String,
    },
    Halt {
        tenure: TenureId,
        halt: Halt,
    },
    Source {
        tenure: TenureId,
        attempt: u64,
        step: SourceStep,
    },
    Target {
        tenure: TenureId,
        attempt: u64,
        step: TargetStep,
    },
    /// Erases those of `circles` that have been empty for long enough, and frees what the others
    /// no longer need. In a group with a standby it erases none.
    Sweep {
        tenure: TenureId,
        circles: Vec<StreamId>,
    },
    /// Changes what is kept of the homes in the group's roster.
    Homes {
        tenure: TenureId,
        step: HomeStep,
    },
    /// Files `known` in place of a rival branch, if the filed chain still has the record `left`.
    ChangeBranch {
        known: Known,
        left: Hash,
    },
    /// [`Self::Write`], with news of where a home that the entries name can be called.
    WriteWithContact {
        tenure: TenureId,
        writes: Vec<Write>,
        salt: Salt,
        contact: Contact,
    },
    /// Goes on from a stopped tenure's copy, by the loss that ends `known`.
    Reopen {
        known: Known,
        key: SecretKey,
        salt: Salt,
    },
    /// Witnesses an amendment that names no key.
    Amend {
        tenure: TenureId,
        amendment: Signed<guildhall_protocol::Amendment>,
    },
    /// Commits a tick, which is then signed for witnesses.
    Ticked {
        run: u64,
    },
    /// Keeps other servers' ticks.
    Witnessed(Vec<Signed<Tick>>),
    /// Holds the log's groups. The server has lost a tick of the time `shown`, and has none between `since` and that.
    WentBack {
        since: Time,
        shown: Time,
    },
    /// [`HomeStep::Certify`] as format 4 logged it: it keeps no home, and a former member gets only a few.
    Certify {
        tenure: TenureId,
        user: PublicKey,
        certificate: Box<guildhall_protocol::Certificate>,
        salt: Salt,
    },
    /// Adds to a user's vault.
    Deposit(Box<guildhall_protocol::Vault>),
    /// Closes an account, if `key`, which has signed for that, is the one that may.
    Unregister {
        user: PublicKey,
        handle: String,
        key: PublicKey,
    },
    /// Witnesses an amendment that names a standby, with its addresses and its consent, or dismisses one.
    Appoint {
        tenure: TenureId,
        amendment: Signed<guildhall_protocol::Amendment>,
        standby: Option<(Hint, guildhall_protocol::Signature)>,
        salt: Salt,
    },
    /// Carries out a decision of the operator's.
    Admin(crate::AdminStep),
    /// [`Self::Register`], if the token with this digest is live.
    RegisterWithToken {
        user: PublicKey,
        handle: String,
        token: Hash,
    },
    /// Expires all messages in those of `circles` that only their standby keeps from being erased.
    ExpireCircles {
        tenure: TenureId,
        circles: Vec<StreamId>,
        salt: Salt,
    },
    /// [`Self::Sweep`], of circles that the group's standby has seen spent, and so needs no more of.
    SweepConfirmed {
        tenure: TenureId,
        circles: Vec<StreamId>,
    },
    /// [`Self::Reopen`], which also purges the texts and commits the `keys` that the copy lacks.
    DeclareLoss {
        known: Known,
        key: SecretKey,
        salt: Salt,
        missing: crate::history::MissingTexts,
        keys: Vec<LostKey>,
    },
    /// Keeps a loss until a witness has it. Of two on the same grounds, one that may be filed stays.
    StoreLoss(crate::StoredLoss),
    /// [`Self::DeclareLoss`], by the stored loss `record`. Another server has filed it, or the operator does without.
    BeginLoss {
        group: guildhall_protocol::GroupId,
        record: Hash,
        salt: Salt,
        missing: crate::history::MissingTexts,
        keys: Vec<LostKey>,
    },
    /// Takes the texts from a stopped copy, or a standby's spare, that have been purged since.
    Withhold {
        tenure: TenureId,
        rows: Vec<Foretold>,
    },
    /// Forgets the rival branch that ends with `last`.
    DropRival {
        group: guildhall_protocol::GroupId,
        last: Hash,
    },
    /// Carries out an order, unless a later one has overtaken it. Earlier formats logged `Admin`,
    /// `Register`, `RegisterWithToken` and `Unregister`, which have no place.
    Placed {
        place: crate::Place,
        order: crate::ServerOrder,
    },
    /// A [`Self::SweepConfirmed`] that keeps the standby's word for it.
    SweepByRoll {
        tenure: TenureId,
        circles: Vec<StreamId>,
        roll: Roll,
    },
    /// A log of format 4 that has no tick may have been held, which left no mark then. This leaves one.
    MarkHold,
    /// As [`Self::Withhold`] and after it, for the names and topics in these slots.
    StripNames {
        tenure: TenureId,
        slots: Vec<(StreamId, u64)>,
    },
    /// Replaces the witnesses of this server's runs, unless another list has replaced `old`.
    ListWitnesses {
        old: crate::Witnesses,
        new: crate::Witnesses,
    },
    /// Holds the log's groups for the forgotten handoff of this number, unless it has been held for that.
    /// With a chain that is `shown` it files that, and holds them only if it still has such a handoff.
    Alarm {
        count: u64,
        shown: Option<Known>,
    },
    /// Changes rows of leases. `branch` is that of the log's history, which a restore draws anew.
    Leases {
        branch: u64,
        steps: Vec<crate::LeaseStep>,
    },
    /// [`Self::DeclareLoss`], by a standby, unless its `attempt` has been cancelled.
    Rescue {
        /// None if the standby had no say, and a person took the risk.
        attempt: Option<guildhall_tenure::lease::Attempt>,
        /// If so, a group whose time is behind the log's takes that.
        is_time_agreed: bool,
        known: Known,
        key: SecretKey,
        salt: Salt,
        missing: crate::history::MissingTexts,
        keys: Vec<LostKey>,
    },
    /// A source's word that its standby's copies on one line were complete.
    Beat(crate::BeatStep),
    /// Adds to a stopped tenure what its standby has beyond it. Runs wait until they end a cut, which `is_whole` says.
    CatchUp {
        tenure: TenureId,
        runs: Vec<Checked>,
        is_whole: bool,
    },
    /// Makes a shelved copy [`Halt::Veiled`].
    Veil {
        tenure: TenureId,
    },
    /// Changes what is kept so that no replacement is missed.
    KeyRows(Vec<crate::KeyStep>),
    /// Changes which devices wait to be woken.
    Sleep(crate::SleepStep),
    /// The log has found a [`Restart`](crate::Restart) in this term of this branch of its history.
    Restarted {
        branch: u64,
        term: u64,
        salt: Salt,
        /// Whether the stop was clean, or the server names a witness, which would show that its disks have
        /// gone back. Otherwise its rows as a standby and a witness are in doubt.
        keeps_leases: bool,
    },
    /// Sets what [`View::is_emptied`](crate::View::is_emptied) says.
    Emptied(bool),
    /// Refuses a member's entries for good, unless one is committed.
    Withdraw {
        tenure: TenureId,
        withdrawal: Withdrawal,
    },
    /// A copy of this server has had this [provisional](guildhall_protocol::Tick::run_name) run. It has
    /// signed nothing for these groups, but may have stood in as a witness or a standby.
    StoodIn {
        run: u64,
    },
    /// The operator has confirmed the time, and so the outages that groups have brought from other servers.
    TimeConfirmed,
}

impl Command {
    /// The set that must be switched on before it is proposed, unless every release of this format has it.
    pub fn later_set(&self) -> Option<u32> {
        match self {
            Self::Sleep(crate::SleepStep::Advance { .. }) => Some(crate::RULES_SET),
            Self::Sleep(_) => Some(crate::Sleeper::COMMAND_SET),
            Self::StoodIn { .. } => Some(RULES_SET),
            Self::Halt { halt: Halt::LostSince(_), .. } | Self::TimeConfirmed => Some(RULES_SET),
            Self::Leases { steps, .. } => {
                let is_later = |it| matches!(it, &crate::LeaseStep::WitnessFor { .. });
                steps.iter().any(is_later).then_some(RULES_SET)
            }
            _ => None,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Write {
    pub addressed: Addressed,
    pub hashes: EntryHashes,
    /// Read by the proposer, so that applying needs no disk.
    pub cited: Option<Facts>,
}

/// See [`Command::Withdraw`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Withdrawal {
    pub(crate) author: PublicKey,
    pub(crate) entries: Vec<(StreamId, Time, Class, EntryHashes)>,
}

/// A certificate that a home has, and a stopped copy lacks. See [`HomeStep::Certify`].
#[derive(Debug, Serialize, Deserialize)]
pub struct LostKey {
    pub user: PublicKey,
    pub certificate: Box<guildhall_protocol::Certificate>,
    pub home: Option<PublicKey>,
}

/// See [`Command::Homes`].
#[derive(Debug, Serialize, Deserialize)]
pub enum HomeStep {
    /// As earlier formats logged cards, which they kept beside the stream.
    Keep(Vec<Arc<Signed<Card>>>),
    /// The home answered at `hint`. Only earlier releases logged that it lacks the chain, which drops its card.
    Called { hint: Hint, has_chain: bool },
    /// Commits the card, if it is news of a home in the roster.
    Commit { card: Signed<Card>, salt: Salt },
    /// A former server has said that it holds no copy.
    Erased { server: PublicKey },
    /// Commits the standby's own word on its addresses.
    StandbyMoved { hint: Hint, salt: Salt },
    /// Commits the certificate in each of the user's streams, if it is news. They lose their home
    /// unless it is `home`, which the certificate's key has named.
    Certify {
        user: PublicKey,
        certificate: Box<guildhall_protocol::Certificate>,
        home: Option<PublicKey>,
        salt: Salt,
    },
    /// The operator has given up the homes that were told, until each is told again.
    Silent,
    /// Gives a member the home that their recovery key has named, if that is another.
    Rehome {
        user: PublicKey,
        recovery: PublicKey,
        residence: Box<guildhall_protocol::Residence>,
        salt: Salt,
    },
}

/// The outgoing server's steps. `tenure` is the one that ends.
#[derive(Debug, Serialize, Deserialize)]
pub enum SourceStep {
    Begin {
        order: Signed<Order>,
        target: Hint,
    },
    Accepted {
        succession: Signed<Succession>,
        card: Signed<Card>,
    },
    /// As earlier formats logged it.
    Freeze,
    Release {
        heads: Hash,
        salt: Salt,
    },
    Abort {
        outcome: HandoffOutcome,
        salt: Salt,
    },
    Activated,
    Erase,
    /// A release that comes later than this time of the group's aborts instead.
    FreezeUntil(Time),
    /// Releases the group to this server, and begins the next tenure under `key`.
    Renew {
        key: SecretKey,
        succession: Signed<Succession>,
        card: Signed<Card>,
        salt: Salt,
    },
    /// A loss has followed the release, so the copy may have commits that no other has.
    StandDown,
}

/// The incoming server's steps. `tenure` is the one that begins.
#[derive(Debug, Serialize, Deserialize)]
pub enum TargetStep {
    /// A renewal, or any offer as earlier formats logged it.
    Accept {
        known: Known,
        key: SecretKey,
        incoming: Incoming,
    },
    /// `even_ready` only once the attempt is known never to be released.
    Discard {
        even_ready: bool,
    },
    Import {
        runs: Vec<Checked>,
        then: NextStep,
    },
    /// What earlier tenures refused, and this one must refuse too.
    Refusals(Vec<Refused>),
    /// Which of their commits are younger than their dates say.
    Misdated(Vec<Misdated>),
    /// The owner lets the attempt be accepted, for a while, or adds to what its copy must have. The
    /// proposer takes out the heads that it [must look up](crate::Group::must_look_up), and names the `missing`.
    Mandate {
        order: Order,
        terms: Demands,
        missing: Vec<Head>,
    },
    /// The owner has the source's word that the attempt is over.
    Withdraw(Order),
    /// An offer that is accepted only while its mandate holds.
    AcceptMandated {
        known: Known,
        key: SecretKey,
        incoming: Incoming,
    },
    /// Purges that the copy has not come to.
    Foretold(Vec<Foretold>),
    /// [`Self::Misdated`], and what the source knows of the group's earlier copies.
    Inherit {
        misdated: Vec<Misdated>,
        ancestry: Ancestry,
    },
    /// Has a standby's copy follow the last tenure of `known`. A new copy takes the attempt for its name.
    Follow {
        known: Known,
        source: Hint,
        /// See [`crate::Following::branch`].
        branch: u64,
    },
    /// Circles that the source has erased since a standby's copy got them.
    Erased(Vec<StreamId>),
    /// Awaited heads that the proposer has found in what the copy had already.
    Found(Vec<Head>),
    /// A [`Self::Mandate`] that is taken only while its copy is there, and so changes nothing else.
    Demand {
        order: Order,
        terms: Demands,
        missing: Vec<Head>,
    },
    /// Purges that a standby has not come to, and whose signed entries the proposer has checked.
    Purged(Vec<Foretold>),
    /// Slow mode's waits, as the source has counted them.
    Waits(Vec<crate::Wait>),
    /// One of a ready copy's [`Deposits`](crate::Deposits), with its number.
    Deposit(u32, guildhall_protocol::Parcel),
    /// Where the source can cut the group's busy seconds for its standby.
    Waypoints(Vec<crate::Waypoint>),
}

/// What the target does after importing.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[doc(hidden)]
pub enum NextStep {
    Wait,
    /// Its heads must have this digest.
    Ready(Hash),
    Activate(Handoff),
    /// It is whole at the heads with this digest, will be kept, and takes more.
    Promise(Hash),
    /// A [`Self::Cut`] as format 4 logged it.
    UntimedCut {
        heads: Hash,
        time: Time,
    },
    /// The heads with this digest are a whole cut, with all that was saved before `time`.
    Cut {
        heads: Hash,
        time: Time,
        /// Only for a standby, and only if no circle has caused that `time`.
        taken: Option<crate::Taken>,
    },
}

#[derive(Debug)]
pub enum Outcome {
    Done,
    /// One for each write.
    Written(Vec<Written>),
    /// The group is frozen, or the command is for another tenure, phase or attempt.
    NotNow,
    Refused(Refusal),
    /// A handle is taken, or a copy does not verify.
    Rejected,
    /// A later order has concerned the same thing. The log has now carried out `count`.
    Overtaken {
        count: u64,
    },
}

#[derive(Clone, Copy, Debug)]
pub enum Written {
    New(Header),
    /// A retry of the entry at this position.
    Earlier(u64),
    Refused(Refusal),
}

/// The commit at `purge` purges the messages at `positions`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[doc(hidden)]
pub struct Foretold {
    pub stream: StreamId,
    pub purge: u64,
    pub positions: Positions,
}
