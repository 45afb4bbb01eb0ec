//! How a stopped copy comes to be a tenure again, by a declared loss.
//!
//! A loss that takes the group from another server is signed last, and begins before anyone is shown it,
//! so one that has failed cannot take effect later. One by the group's own server is stored, and begins
//! once another server has filed it, so that a later restore hears of it.

/// What a person lets a loss risk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Risk {
    /// It fails if the servers are silent that could tell of another history, or stop one.
    None,
    /// It goes on without them, so the group may come to have two histories.
    Fork,
}

/// What this server is to the group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Seat {
    /// The chain ends with a tenure of its own.
    Authority,
    /// The standby, which can have the authority [fenced](crate::lease).
    Standby,
    /// The target of a handoff whose release it has not seen, or a server whose earlier copy the owner
    /// has chosen. Nothing can stop the present server for it.
    Other,
    /// The owner has settled a dispute for its branch, so the group has two histories already.
    Chosen,
}

/// Why a group does not go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Refusal {
    /// Another reopening by a copy of this server outranks the one that this copy went on by.
    Outranked,
    /// The chain yields to a rival branch, which only the owner can settle.
    Disputed,
    /// It has gone on at another server.
    Elsewhere,
    /// The copy has commits of a branch that has lost, or is of a handoff that did not happen.
    OtherBranch,
    /// The copy is unfinished.
    Torn,
    /// It takes the owner's order.
    NeedsOwner,
    /// No other server that knows the chain has answered.
    NoAnswer,
    /// Another server with this one's key is running.
    Twin,
    /// The server that has the group may still sign.
    Unfenced,
}

/// What the server holds and has filed. Any step may change that, so it is read anew for each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Facts {
    /// See [`Seat`].
    pub seat: Seat,
    /// Whether the chain admits a loss here, by the order at hand or else by the standing order.
    pub has_right: bool,
    /// See [`Refusal::Outranked`]. The other facts are then those of the copy's own branch.
    pub is_outranked: bool,
    /// See [`Refusal::Disputed`].
    pub is_disputed: bool,
    /// [`Refusal::OtherBranch`] or [`Refusal::Torn`].
    pub flaw: Option<Refusal>,
    /// Whether another server is known to have filed a loss that is stored here.
    pub is_filed: bool,
}

/// What the caller must do next. It reports each of the first five to [`Loss::handle`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    /// Compare chains with the group's other servers. It succeeds if any knows the group.
    Ask,
    /// Watch the witnesses' ticks. It succeeds unless another server with this one's key is running.
    Watch,
    /// Wait until the authority is sure to sign nothing, and compare chains meanwhile.
    Fence,
    /// Sign the loss and store it.
    Store,
    /// Have another server file the stored loss.
    Show,
    /// Begin the stored loss.
    Begin,
    /// Sign the loss and begin it, in one commit.
    Declare,
    /// Leave the group as it is.
    Refuse(Refusal),
}

/// One try, which only the call that waits for it drives. It is kept in memory, so a crash ends it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Loss {
    risk: Risk,
    is_answered: Option<bool>,
    is_alone: Option<bool>,
    is_fenced: Option<bool>,
    is_stored: bool,
    is_shown: Option<bool>,
}

impl Facts {
    fn refusal(&self, risk: Risk) -> Option<Refusal> {
        match self {
            Self { is_outranked: true, .. } if risk == Risk::None => Some(Refusal::Outranked),
            Self { is_disputed: true, .. } => Some(Refusal::Disputed),
            Self { has_right: false, .. } if self.seat != Seat::Authority => {
                Some(Refusal::Elsewhere)
            }
            Self { flaw: Some(flaw), .. } => Some(*flaw),
            Self { has_right, .. } => (!has_right).then_some(Refusal::NeedsOwner),
        }
    }
}

impl Loss {
    /// Before any step.
    pub fn new(risk: Risk) -> Self {
        Self {
            risk,
            is_answered: None,
            is_alone: None,
            is_fenced: None,
            is_stored: false,
            is_shown: None,
        }
    }

    /// The next step.
    pub fn poll(&self, facts: &Facts) -> Step {
        let unless_risked = |is_safe: bool, step, refusal| match is_safe || self.risk == Risk::Fork
        {
            true => step,
            false => Step::Refuse(refusal),
        };
        let has_asked = self.is_answered.or(self.is_fenced).is_some();
        match (facts.seat, facts.refusal(self.risk), self.is_answered) {
            _ if facts.is_filed => Step::Begin,
            _ if self.is_stored && self.is_shown.is_none() && self.risk == Risk::None => Step::Show,
            _ if self.is_stored => {
                unless_risked(self.is_shown == Some(true), Step::Begin, Refusal::NoAnswer)
            }
            (Seat::Standby, None, _) => self.is_fenced.map_or(Step::Fence, |is_fenced| {
                unless_risked(is_fenced, Step::Declare, Refusal::Unfenced)
            }),
            (_, Some(refusal), _) if has_asked => Step::Refuse(refusal),
            (_, Some(_), _) | (.., None) => Step::Ask,
            (Seat::Other, None, Some(_)) => unless_risked(false, Step::Declare, Refusal::Unfenced),
            (Seat::Chosen, None, Some(is_answered)) => {
                unless_risked(is_answered, Step::Declare, Refusal::NoAnswer)
            }
            (Seat::Authority, None, Some(_)) if self.risk == Risk::Fork => Step::Store,
            // Silence is the last reason given, since its remedy passes over the others.
            (Seat::Authority, None, Some(is_answered)) => match self.is_alone {
                None => Step::Watch,
                Some(true) => unless_risked(is_answered, Step::Store, Refusal::NoAnswer),
                Some(false) => Step::Refuse(Refusal::Twin),
            },
        }
    }

    /// Takes the end of `step`. A loss that the log has not stored ends the try instead.
    pub fn handle(&mut self, step: Step, has_succeeded: bool) {
        match step {
            Step::Ask => self.is_answered = Some(has_succeeded),
            Step::Watch => self.is_alone = Some(has_succeeded),
            Step::Fence => self.is_fenced = Some(has_succeeded),
            Step::Store => self.is_stored = has_succeeded,
            Step::Show => self.is_shown = Some(has_succeeded),
            Step::Begin | Step::Declare | Step::Refuse(_) => {}
        }
    }
}
