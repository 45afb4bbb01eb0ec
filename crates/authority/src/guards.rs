//! What a guard needs to know of an erasure, and applying cannot find out: who wrote what it takes, and
//! whether the time is in doubt.

use guildhall_machine::Write;
use guildhall_machine::history::{ReadError, Reader};
use guildhall_protocol::limits::RECENT_S;
use guildhall_protocol::{Addressed, Content, Entry, Problem, Setting};
use guildhall_replica::Answer;

use crate::{Cut, LocalTenure};

impl LocalTenure {
    /// Has each moderator's purge of a senior's text count against their day. Their slots are cited already.
    pub(crate) async fn weigh_erasures(&self, writes: &mut [Write]) -> Answer<()> {
        let may_erase = |it: &&mut Write| {
            let content = &it.addressed.entry.content;
            matches!(content, Content::Purge { .. } | Content::Set(Setting::RetentionS(_)))
        };
        for write in writes.iter_mut().filter(may_erase) {
            let cut = self.current().await?;
            if cut.group.may_still_wait(write, &self.shard().time()) {
                return Err(Problem::Unavailable.into());
            }
            let Addressed { stream, entry } = &write.addressed;
            let recent = write.cited.filter(|it| cut.time < it.time.saturating_add(RECENT_S));
            if let Some(first) = recent
                && cut.group.is_guarded_moderator(*stream, &entry.author)
                && !entry.content.erases_much()
                && Box::pin(self.hits_senior(&cut, &write.addressed)).await
            {
                write.cited = Some(first.weighed());
            }
        }
        Ok(())
    }

    /// What cannot be read, or is not there yet, may be a senior's.
    async fn hits_senior(&self, cut: &Cut, Addressed { stream, entry }: &Addressed) -> bool {
        let (group, now) = (cut.group.clone(), cut.time);
        let Some(stream) = group.streams.get(stream).cloned() else { return false };
        let ranges = entry.content.purged(&stream.state().settings.jumps).to_vec();
        if ranges.iter().any(|it| it.end > stream.size()) {
            return true;
        }
        let read = move |archive: &_, reach| {
            let reader = Reader::new(&stream, archive, reach);
            let is_seniors = |it: &Entry| it.is_authors_text() && group.is_senior(&it.author, now);
            for index in ranges.iter().cloned().flatten() {
                if reader.slot(index)?.entry().is_some_and(is_seniors) {
                    return Ok(true);
                }
            }
            Ok::<_, ReadError>(false)
        };
        self.shard().state.read(read).await.unwrap_or(true)
    }
}
