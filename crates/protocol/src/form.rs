//! The checks of an entry that need no state.

use std::ops::RangeInclusive;

use crate::ChannelChange::{Create, Rename};
use crate::admission::is_within_pass;
use crate::limits::*;
use crate::refusal::{check_deadline, require};
use crate::{
    Content, Entry, FORMAT_1, FORMAT_2, FORMAT_3, FORMAT_4, FORMAT_VERSION, Refusal, Setting,
    Signer, Time,
};

impl Content {
    /// Checks the limits that do not depend on any state.
    pub fn check_size(&self) -> Result<(), Refusal> {
        self.check_size_in(FORMAT_VERSION)
    }

    /// The formats that have this kind of content.
    fn formats(&self) -> RangeInclusive<u8> {
        match self {
            Self::Upgrade | Self::Offer { .. } | Self::Accept | Self::Decline | Self::Close(_) => {
                FORMAT_2..=FORMAT_VERSION
            }
            Self::Home { .. } | Self::SetName(_) | Self::SetHome(_) | Self::Loss { .. } => {
                FORMAT_3..=FORMAT_VERSION
            }
            Self::Certify { .. }
            | Self::CertifyAtHome { .. }
            | Self::Standby(_)
            | Self::Missing { .. } => FORMAT_3..=FORMAT_VERSION,
            Self::Set(Setting::Rule(_)) | Self::PauseInvite { .. } | Self::RateInvite { .. } => {
                FORMAT_3..=FORMAT_VERSION
            }
            Self::Channel(_) | Self::BeginChannel(_) => crate::FORMAT_4..=FORMAT_VERSION,
            Self::Rehome { .. } | Self::Jump { .. } => crate::FORMAT_4..=FORMAT_VERSION,
            Self::Later(_) | Self::Set(Setting::Later(_)) => crate::FORMAT_4..=FORMAT_VERSION,
            Self::Timeout { .. } | Self::KeepInvite { .. } => crate::FORMAT_4..=FORMAT_VERSION,
            Self::Add { .. } => FORMAT_1..=FORMAT_1,
            _ => FORMAT_1..=FORMAT_VERSION,
        }
    }

    fn check_size_in(&self, format: u8) -> Result<(), Refusal> {
        let label = |text: &str| text.len() <= LABEL_BYTES_MAX;
        let fits = match self {
            Self::Message { content_type, body } => {
                let most =
                    if format == FORMAT_1 { FORMAT_1_MESSAGE_BYTES_MAX } else { MESSAGE_BYTES_MAX };
                label(content_type) && body.len() <= most
            }
            Self::Create { name, profile, .. } => {
                name.len() <= NAME_BYTES_MAX && label(&profile.name)
            }
            Self::Join { profile, .. } | Self::SetProfile(profile) => label(&profile.name),
            Self::SetName(name) => label(name),
            Self::Set(Setting::Name(name))
            | Self::Channel(Create { name, .. } | Rename { name, .. }) => {
                name.len() <= NAME_BYTES_MAX
            }
            Self::Set(Setting::Topic(topic)) => topic.len() <= VALUE_BYTES_MAX,
            Self::Set(Setting::Key { name, value }) => {
                label(name) && value.as_ref().is_none_or(|value| value.len() <= VALUE_BYTES_MAX)
            }
            Self::Set(Setting::Rule(crate::Rule::SlowS(seconds))) => *seconds <= SLOW_S_MAX,
            Self::Timeout { for_s, .. } => *for_s <= TIMEOUT_S_MAX,
            Self::Purge { ranges } => ranges.len() <= PURGE_RANGES_MAX,
            Self::Missing { ranges } => ranges.len() <= MISSING_RANGES_MAX,
            _ => true,
        };
        require(fits, Refusal::TooLarge)
    }
}

impl Entry {
    /// The checks that come before any look at a stream, so that they reveal nothing about it.
    pub fn check_form(&self, time: Time) -> Result<(), Refusal> {
        require(!self.is_later(), Refusal::Misplaced)?;
        self.check_known_form(time)
    }

    /// Those that hold for the entries of later releases too.
    pub(crate) fn check_known_form(&self, time: Time) -> Result<(), Refusal> {
        let may_grow = self.version >= crate::FORMAT_4 || self.annex.extensions.is_empty();
        require(may_grow, Refusal::Misplaced)?;
        require(self.content.formats().contains(&self.version), Refusal::Misplaced)?;
        let takes_turn = self.version >= FORMAT_3 && self.content.takes_turn();
        require(self.annex.turn.is_some() || !takes_turn, Refusal::Misplaced)?;
        require(self.covers_fit() && self.signer_fits(), Refusal::Misplaced)?;
        self.content.check_size_in(self.version)?;
        check_deadline(self.deadline, time)?;
        self.check_pass()
    }

    /// A join ends no later than its pass, so no other clock than the deadline's decides.
    pub(crate) fn check_pass(&self) -> Result<(), Refusal> {
        let Some(until) = self.annex.pass else { return Ok(()) };
        require(self.version >= FORMAT_4 && self.admission().is_some(), Refusal::Misplaced)?;
        require(is_within_pass(self.deadline, until), Refusal::PassInvalid)
    }

    pub(crate) fn signer_fits(&self) -> bool {
        match &self.annex.signer {
            Signer::First => true,
            _ if self.version < FORMAT_3 || self.content.is_by_authority() => false,
            Signer::Appointing(_) => {
                matches!(self.content, Content::Create { .. } | Content::Join { .. })
            }
            Signer::Certified(certificate) => certificate.number > 0,
        }
    }
}
