//! Finds the texts that no replica has of a group that is about to go on by a declared loss.

use std::collections::BTreeSet;
use std::sync::Arc;

use guildhall_machine::Group;
use guildhall_machine::history::{Archive, MissingTexts, ReadError, Reader};
use guildhall_protocol::Numbering;

use super::repair::{Replaced, replace};
use crate::shard_state::ShardState;

impl ShardState {
    /// Reads all of `copy`. A call that is given up leaves what it has found to the next. It fails while
    /// a block may yet come from this disk or a fellow's.
    pub async fn missing_texts(self: &Arc<Self>, copy: &Group) -> Result<MissingTexts, ReadError> {
        let (id, streams) = (copy.id(), copy.streams.clone());
        let spaces = BTreeSet::from_iter(streams.values().map(|stream| stream.space));
        let damaged = || self.archive.damaged().into_iter().filter(|it| spaces.contains(&it.space));
        // A rescue must be quick, and a server that has kept its disks has three of every block.
        let has_kept_disks =
            copy.tenure.governs() || copy.tenure.following.as_ref().is_some_and(|it| !it.went_back);
        if has_kept_disks && damaged().count() == 0 {
            return Ok(MissingTexts::new());
        }
        let state = self.clone();
        let run = move |archive: &Archive, reach| {
            let searches = state.searches.lock().entry(id).or_default().clone();
            for stream in streams.values() {
                let reader = Reader::new(stream, archive, reach);
                searches.lock().entry(stream.space).or_default().run(&reader);
            }
            Ok((searches, streams))
        };
        let (searches, streams) = self.read_for_copy(run).await?;
        self.searches.lock().remove(&id);
        for key in Vec::from_iter(damaged()) {
            if matches!(replace(self, key).await, Replaced::Unanswered | Replaced::DiskFails) {
                return Err(ReadError::Unreadable);
            }
        }
        let chain = copy.tenure.chain.clone();
        let list = move |archive: &Archive, reach| {
            let (searches, mut missing) = (searches.lock(), MissingTexts::new());
            for (name, stream) in &streams {
                let numbering = Numbering::new(&stream.state().settings, chain.current());
                let reader = Reader::new(stream, archive, reach);
                missing.insert(*name, searches[&stream.space].ranges(&reader, &numbering)?);
            }
            missing.retain(|_, ranges| !ranges.is_empty());
            Ok(missing)
        };
        self.read_for_copy(list).await
    }
}
