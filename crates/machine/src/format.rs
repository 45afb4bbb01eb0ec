//! The version of what this crate puts in a log or a store.

use bytes::Bytes;
use guildhall_protocol::{
    Content, DecodeError, Entry, FORMAT_1, FORMAT_2, FORMAT_3, FORMAT_4, decode, encode,
};

use super::command::RULES_SET;
use super::legacy::format1;
use super::{Command, Process, View};

/// The format that this release writes. It also reads every earlier one.
pub const FORMAT: u8 = 6;

/// The format of commands that are applied by this release's rules. They are laid out as those of
/// [`FORMAT`], which a log goes on using until it has switched on [`RULES_SET`].
const RULES_FORMAT: u8 = 7;

/// Begins a command, before its format. Format 1 began with the variant, which is under 8.
const VERSIONED: u8 = 0xff;

/// A rule that earlier formats lacked. The outcomes of their commands may have been acknowledged, so
/// those are applied without it.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Rule {
    /// In a guarded group a moderator makes only so many channels.
    ChannelAllowances,
    /// Only a first copy keeps who was a member when. Any other judges a channel's commits as of its last cut or later.
    PastsEndWithCuts,
    /// Refusals are counted against their senders, and one that time can mend is not kept.
    CountedRefusals,
    /// Bans, invites, a user's circles in a copy, and copies have limits.
    Limits,
    /// A run is imported only at the end of its stream, and a ready copy takes only seals.
    StrictImports,
    /// A seal's deadline is fixed by the freeze, so that it can be signed before the release.
    SealsSignedAhead,
    /// A circle passes to an heir.
    Heirs,
    /// The target of a failed handoff is owed the chain, until it has no copy.
    AbandonedTargetsAreTold,
    /// No heir is named, or taken in a copy, whose warrant readers would refuse.
    WarrantedHeirs,
    /// An offer ends with its user's stay in the group.
    OffersEndWithStays,
    /// A link's invites are spent together.
    LinksSpentTogether,
    /// Homes are told of each record, and each keeps several cards.
    HomesAreTold,
    /// Only a tenure that governs halts, and a halted one is erased once it has a successor.
    HaltsEnd,
    /// A tenure keeps how far its group's time was ahead at its activation.
    Dating,
    /// A promised copy becomes ready although its seals have come first.
    EarlySeals,
    /// No member gets a home that cannot be called, and the group-wide stream says where.
    HomesInStream,
    /// A circle is upgraded before a removal, which thus ends a turn.
    Turns,
    /// A tenure keeps the runs of its history, and which former servers may hold a copy. The log
    /// keeps its lineage.
    Ancestry,
    /// A promised copy folds only whole cuts.
    WholeCuts,
    /// The lineage counts every command by its proposer, where it counted writes by their salts.
    Proposers,
    /// Only an offer that stands can be declined.
    StandingDeclines,
    /// An owner whose recovery key the group knows adds no record under their first key.
    OwnersPhrase,
    /// An empty circle that waits for the standby loses its name and topic with its messages.
    AbandonedNamesGo,
    /// A copy refuses no commit by a rate.
    CopiesHaveNoRates,
    /// A copy has no entry that its source has committed twice, unless the owner demands nothing of it.
    CopiesHaveNoRepeats,
    /// A standby folds a cut whose purges are still to come. A handoff that overflows its backlog
    /// makes a second copy.
    StandbysOwePurges,
    /// The invites that an entry's salt ties together share one count of people.
    TiedInvites,
    /// Former members, and deadlines that are too far off, leave an invite's refusals alone.
    StrangersApart,
    /// Slow mode counts the name with which someone comes back.
    SlowReturns,
    /// A join that finds its author a member outdates their earlier leaves.
    JoinsOutdateLeaves,
    /// No purge is counted without its slot, or takes the name that a group was founded with.
    PurgesAreChecked,
    /// A reopening takes any released copy, and passes over an unfinished one, which it erases. It
    /// leaves a standby its copy.
    AnyWholeCopy,
    /// A loss lists each name that a copy lacks by itself, and takes no other. A stopped copy can so
    /// lose a stream's own name or topic.
    NamesGoSingly,
    /// A standby takes the date of a timed cut as it is sent, and keeps the later of two.
    SourcesDateCuts,
    /// A standby's copy that an offer's chain has passed by a loss is shelved.
    StandbysOutlastOffers,
    /// A copy may owe more ranges than one commit can list.
    OwesAnyRanges,
    /// A log keeps the time of its first command.
    Beginnings,
    /// A promised copy that a loss has passed over is shelved.
    PromisesAreShelved,
    /// Only an entry that is committed brings a home's addresses.
    ContactsWithCommits,
    /// A tenure keeps the addresses of a former server that has erased its copy.
    FormersAreKept,
    /// A log's first tick passes over earlier ones only if its groups have been held.
    OnlyHoldsSettleTicks,
    /// A rollback that a witness shows marks each vault, as a restore does.
    RollbacksMarkVaults,
    /// A home remembers that it has dropped a vault.
    LostVaults,
    /// Rival branches are filed, and stop a tenure that yields to them. A released one may be left for
    /// another branch. A loss need not be numbered above all rivals.
    Disputes,
    /// A link's later invites admit only while its first does.
    LinksStopTogether,
    /// Whoever a spent link has admitted cannot come back by it.
    UsesEndWithStays,
    /// A leave that finds its author outside outdates their earlier joins.
    LeavesOutdateJoins,
    /// Not even the owner purges the name that a group was founded with, while it is in use.
    OwnersKeepFirstNames,
    /// A circle that passes to an heir by a moderator's kick keeps its history for 30 days.
    HeirsWait,
    /// A vault lists no groups for its home to tell, and a relisting says which gap is left.
    KeyLogs,
    /// A moderator's counted purges leave marks, which go with a copy.
    AllowancesTravel,
    /// A moderator's timeouts of members fill at most half of the list.
    TimeoutsLeaveRoom,
    /// A pass that is used in one stream is spent in its others.
    PassesSpentTogether,
    /// Ticks after a hold begin later than all that is known, whatever the time. A witness ranks runs by that.
    BeginningsRise,
    /// A loss lists no name in use for being all that a hole has left of a range.
    HolesTakeNoNames,
    /// A home keeps the head of each bound id whose account is closed.
    HeadsOutlastAccounts,
    /// A witness keeps one provisional tick of a server, which never pushes out its last other one.
    ProvisionalTicksApart,
    /// A join outdates earlier leaves although its author has used up their refusals.
    MarksAlwaysFit,
    /// An owner can withdraw the entry that would begin her group.
    FoundersWithdraw,
    /// A log keeps when it has erased circles.
    ErasuresAreDated,
    /// A restart reads no unfinished copy, which a replay may not have folded yet.
    RestartsReadNoCopies,
    /// A stream's jumps are counted anew after each declared loss.
    LossesRenewJumps,
}

impl Rule {
    /// The first format that has it.
    const fn since(self) -> u8 {
        use Rule::*;
        match self {
            LossesRenewJumps => 7,
            ChannelAllowances | PastsEndWithCuts => 7,
            CountedRefusals | Limits | StrictImports => 2,
            Heirs | OffersEndWithStays | LinksSpentTogether | HomesAreTold | HaltsEnd | Dating => 3,
            Ancestry | EarlySeals | HomesInStream | Turns | WholeCuts => 4,
            AbandonedNamesGo | AbandonedTargetsAreTold => 5,
            CopiesHaveNoRepeats | Proposers | WarrantedHeirs => 5,
            OwnersPhrase | StandingDeclines => 5,
            CopiesHaveNoRates | PurgesAreChecked | StandbysOwePurges => 5,
            TiedInvites | StrangersApart | SlowReturns | JoinsOutdateLeaves => 5,
            SealsSignedAhead => 5,
            AnyWholeCopy => 5,
            Beginnings | NamesGoSingly | PromisesAreShelved => 6,
            OwesAnyRanges | SourcesDateCuts | StandbysOutlastOffers => 6,
            LostVaults | OnlyHoldsSettleTicks | RollbacksMarkVaults => 5,
            ContactsWithCommits | FormersAreKept => 5,
            Disputes => 5,
            HeirsWait | LeavesOutdateJoins | OwnersKeepFirstNames => 6,
            KeyLogs => 6,
            FoundersWithdraw => 7,
            MarksAlwaysFit => 7,
            ProvisionalTicksApart => 7,
            HeadsOutlastAccounts => 7,
            BeginningsRise | ErasuresAreDated | HolesTakeNoNames | RestartsReadNoCopies => 7,
            LinksStopTogether | UsesEndWithStays => 6,
            AllowancesTravel | PassesSpentTogether | TimeoutsLeaveRoom => 7,
        }
    }
}

/// The rules of one format.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Rules(u8);

impl Rules {
    pub const PRESENT: Self = Self(RULES_FORMAT);

    pub fn has(self, rule: Rule) -> bool {
        self.0 >= rule.since()
    }

    /// Whether a late join is told by its deadline, as it was before there were turns.
    pub fn goes_by_leaves(self) -> bool {
        self.0 == 3
    }

    /// The format of members' entries.
    pub fn entry_format(self) -> u8 {
        match self.0 {
            1 => FORMAT_1,
            2 | 3 => FORMAT_2,
            4 | 5 => FORMAT_3,
            _ => FORMAT_4,
        }
    }

    /// Whether a member's entry has a version that is taken. See [`guildhall_protocol::Settings::takes`].
    pub fn takes(self, entry: &Entry) -> bool {
        // A stream begins in the format of its creation.
        let may_have_waited =
            entry.version == FORMAT_3 && !matches!(entry.content, Content::Create { .. });
        entry.version == self.entry_format() || may_have_waited && self.entry_format() == FORMAT_4
    }
}

impl Command {
    /// With no proposer, and by this release's rules.
    pub fn encode(&self) -> Bytes {
        self.encode_for(RULES_SET, None)
    }

    /// For a log that has switched on `set`. The `proposer` is for its [`Lineage`](crate::Lineage).
    pub fn encode_for(&self, set: u32, proposer: Option<Process>) -> Bytes {
        let format = if set >= RULES_SET { RULES_FORMAT } else { FORMAT };
        encode(&(VERSIONED, format, proposer, self)).into()
    }

    /// The proposer that a logged command names.
    pub fn proposer(bytes: &[u8]) -> Option<Process> {
        let [VERSIONED, 5..=RULES_FORMAT, 1, rest @ ..] = bytes else { return None };
        rest.first_chunk().copied()
    }

    /// The format of a logged command that a later release wrote.
    pub fn newer_format(bytes: &[u8]) -> Option<u8> {
        match *bytes {
            [VERSIONED, format, ..] if format > RULES_FORMAT => Some(format),
            _ => None,
        }
    }

    /// A logged command, and the format that it was written in.
    pub fn decode(bytes: &[u8]) -> Result<(u8, Self), DecodeError> {
        match bytes {
            // Later formats have only added variants to the commands of format 2.
            [VERSIONED, format @ 2..5, rest @ ..] => Ok((*format, decode(rest)?)),
            [VERSIONED, format @ 5..=RULES_FORMAT, rest @ ..] => {
                decode::<(Option<Process>, Self)>(rest).map(|(_, command)| (*format, command))
            }
            [VERSIONED, format, ..] => Err(DecodeError::Malformed(format!("format {format}"))),
            _ => Ok((1, decode::<format1::Command>(bytes)?.into())),
        }
    }
}

impl View {
    /// Says in which format the next commands were logged. Their outcomes may have been
    /// acknowledged, so they are applied by that format's rules.
    pub fn replay_as(&mut self, format: u8) {
        self.older_format = Some(format).filter(|format| *format < RULES_FORMAT);
    }

    /// The format of the last command, or else of an outdated checkpoint that the view was loaded from.
    pub fn format(&self) -> u8 {
        self.older_format.unwrap_or(RULES_FORMAT)
    }

    /// Those by which the present command is applied. Between commands, replicas may differ on them.
    pub(crate) fn rules(&self) -> Rules {
        Rules(self.format())
    }
}
