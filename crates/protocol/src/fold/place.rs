//! Where an entry is about to go, and what it is judged by there.

use crate::meters::Counter;
use crate::{Content, Entry, Facts, Refusal, Role, State, Tenure, Time, Tip};

/// Where an entry is about to go.
pub(crate) struct Place<'a> {
    /// At `position`, or before it if the slots between were hashed elsewhere.
    pub tip: &'a Tip,
    pub position: u64,
    pub time: Time,
    pub tenure: &'a Tenure,
    pub cited: Option<Facts>,
    pub counter: Counter,
    /// In a channel.
    pub citation: Option<Citation<'a>>,
}

impl Place<'_> {
    /// What the author of `entry` is told of `refusal`. A circle turns a joiner away as an absent one does.
    pub(crate) fn told(&self, entry: &Entry, refusal: Refusal) -> Refusal {
        let is_outside = matches!(entry.content, Content::Join { .. }) && !self.tip.is_group_wide();
        if is_outside { Refusal::InviteInvalid } else { refusal }
    }
}

/// What a channel's commit is judged by.
#[derive(Clone, Copy)]
pub(crate) struct Citation<'a> {
    /// See [`crate::Roots::citation`].
    pub size: u64,
    /// The group-wide state then or later. A fellow replica's word needs none.
    pub group: Option<&'a State>,
}

/// What the rates of a stream go by.
#[derive(Clone, Copy)]
pub(crate) struct Footing {
    /// The author's.
    pub role: Option<Role>,
    /// See [`crate::Rules::guarded`].
    pub is_guarded: bool,
}

impl Footing {
    pub(crate) fn judges_by_age(self, entry: &Entry) -> bool {
        matches!(entry.content, Content::Purge { .. })
            && self.is_guarded
            && self.role == Some(Role::Moderator)
    }
}
