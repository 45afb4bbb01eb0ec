//! Purges that reach an incoming copy ahead of their place in the stream, which a long copy may not
//! come to for hours. The text goes at once, and the purge is owed like any that a withheld slot names.

use std::sync::Arc;

use crate::{Foretold, Outcome, TenureId, View};

/// The most of [`Foretold`] in one request.
pub const FORETOLD_MAX: usize = 1024;

impl View {
    /// Withholds what the copy has of `rows` so far.
    pub(super) fn foretell(&mut self, id: TenureId, rows: &[Foretold]) -> Option<Outcome> {
        let streams = &mut self.group_mut(id)?.streams;
        for Foretold { stream, purge, positions } in rows {
            if let Some(stream) = streams.get_mut(stream) {
                Arc::make_mut(stream).withhold_ahead(positions, *purge);
            }
        }
        self.erasures += 1;
        Some(Outcome::Done)
    }
}
