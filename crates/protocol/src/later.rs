//! Finds what later releases have put in a value.
//!
//! A reader asks only for what it [must understand](crate::Extension::is_critical), and only of what
//! it has found signed. A server that would have to act on a value takes nothing that it does not know.

use crate::{
    Ask, Chain, Content, Entry, Extension, Frame, Operation, Provision, Record, Setting,
    ShortExtension, Statement, Status, Submit, Verdict,
};

impl Content {
    /// Its kind, if that is of a later release.
    pub(crate) fn later_kind(&self) -> Option<&Extension> {
        match self {
            Self::Later(it) | Self::Set(Setting::Later(it)) => Some(it),
            _ => None,
        }
    }
}

impl Entry {
    fn later_parts(&self) -> impl Iterator<Item = &Extension> {
        self.content.later_kind().into_iter().chain(self.annex.extensions.iter())
    }

    /// Whether any part of it is of a later release. Only that can fold it.
    pub fn is_later(&self) -> bool {
        self.later_parts().next().is_some()
    }

    pub(crate) fn is_critical(&self) -> bool {
        self.later_parts().any(Extension::is_critical)
    }
}

impl Statement {
    /// Its verdicts, without the first if those are of a later release.
    pub fn known_verdicts(&self) -> &[Verdict] {
        let later = self.verdicts.iter().take_while(|it| matches!(it, Verdict::Later(_)));
        &self.verdicts[later.count()..]
    }

    pub(crate) fn is_critical(&self) -> bool {
        self.extensions.has_critical()
            || self.verdicts.iter().any(|it| matches!(it, Verdict::Later(it) if it.is_critical()))
    }
}

impl Frame {
    /// Whether it is of a later release. One that is not [skipped](Self::is_skipped) ends a reply.
    pub fn is_later(&self) -> bool {
        matches!(self, Self::Later(_) | Self::Status(Status::Later(_)))
    }
}

impl Submit {
    /// Whether this release's authority can judge it.
    pub fn is_supported(&self) -> bool {
        !self.extensions.has_critical() && !self.entries.iter().any(|it| it.entry.is_later())
    }
}

impl Ask {
    /// Whether this release's authority can answer it.
    pub fn is_supported(&self) -> bool {
        !self.extensions.has_critical()
            && match &self.operation {
                Operation::Later(_) => false,
                Operation::Open(open) => !open.joins.iter().any(|it| it.entry.is_later()),
                _ => true,
            }
    }
}

impl Record {
    pub(crate) fn later_provision(&self) -> Option<ShortExtension<64>> {
        let Self::Amendment { amendment, .. } = self else { return None };
        if let Provision::Later(it) = amendment.value.change { Some(it) } else { None }
    }
}

impl Chain {
    /// Whether this release can govern a group with these records, or be its standby.
    pub fn is_supported(records: &[Record]) -> bool {
        records.iter().all(|it| it.later_provision().is_none() && !matches!(it, Record::Later(_)))
    }
}
