//! The leaps that the time has made after a stop of all replicas, on the word of their clocks alone.
//!
//! Clocks that start days ahead read just as right ones do after an outage of that length. The time
//! follows them, but a purge cannot be undone. So nothing ages by such a leap until the operator agrees.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// An older one is believed, or a server that is stopped each night would never purge.
const OUTAGES_KEPT: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outages {
    /// In order, and apart.
    spans: Vec<Range<u32>>,
    /// The latest time that the operator has agreed to.
    confirmed: u32,
}

impl Outages {
    pub fn spans(&self) -> &[Range<u32>] {
        &self.spans
    }

    /// Each replica sees the same outage a little differently, so spans that overlap are one.
    pub fn note(&mut self, mut span: Range<u32>) {
        for other in Vec::from_iter(
            self.spans.extract_if(.., |other| other.start < span.end && span.start < other.end),
        ) {
            span = span.start.min(other.start)..span.end.max(other.end);
        }
        self.spans.insert(self.spans.partition_point(|other| other.start < span.start), span);
        self.spans.drain(..self.spans.len().saturating_sub(OUTAGES_KEPT));
        self.confirm(0);
    }

    pub fn confirm(&mut self, time: u32) {
        self.confirmed = self.confirmed.max(time);
        self.spans.retain(|span| span.end > self.confirmed);
    }

    pub fn merge(&mut self, other: Self) {
        self.confirm(other.confirmed);
        other.spans.into_iter().for_each(|span| self.note(span));
    }
}

#[test]
fn one_outage_counts_once_and_a_confirmation_outlasts_a_replica_that_missed_it() {
    let (mut own, mut peers) = (Outages::default(), Outages::default());
    [5000..9000, 100..1000].into_iter().for_each(|span| own.note(span));
    peers.note(90..999);
    own.merge(peers.clone());
    assert_eq!(own.spans(), [90..1000, 5000..9000]);
    own.confirm(9000);
    own.merge(peers.clone());
    peers.merge(own.clone());
    assert_eq!((own.spans(), peers.spans()), (&[][..], &[][..]));
}
