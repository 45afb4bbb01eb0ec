//! Adds to an answer what would else cost its reader further requests.

use bytes::Bytes;
use guildhall_protocol::{Hash, Staples};

use crate::LocalTenure;

impl LocalTenure {
    /// An answer's `frame`, with as much as there is of what its reader wants stapled.
    pub(crate) fn stapled(&self, frame: Bytes) -> Bytes {
        self.stapled_unless(frame, None)
    }

    /// The same, unless that has the digest of what the reader's home has `held`.
    pub(crate) fn stapled_unless(&self, frame: Bytes, held: Option<Hash>) -> Bytes {
        let Some((wanted, cut)) = self.wanted.as_ref().and_then(|it| Some((it, self.glance()?)))
        else {
            return frame;
        };
        #[cfg(feature = "planted")]
        if cut.group.tenure.serves_released() {
            return frame;
        }
        let chain = &cut.group.tenure.chain;
        let staple = |witness| self.authority.vouches.staple(witness, chain);
        let news = wanted.held.and_then(|(records, serial)| {
            let card = self.replica().card();
            let is_news = (records as usize) < chain.records().len() || serial < card.value.serial;
            is_news.then(|| chain.part(records, Some(card)))
        });
        let staples =
            Staples { vouches: wanted.witnesses.iter().filter_map(staple).collect(), chain: news };
        if held.is_some_and(|held| held == staples.digest()) {
            frame
        } else {
            staples.added_to(frame)
        }
    }
}
