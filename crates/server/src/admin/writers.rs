//! Who is filling the disk. The history itself says, so no commit pays for keeping count.

use std::collections::HashMap;

use guildhall_machine::Group;
use guildhall_machine::history::{Reach, Reader};
use guildhall_protocol::{GroupId, PublicKey};

use super::lists::{Census, name_of};
use super::{AdminError, Done, Page, Paging, WriterRow};

impl Census {
    pub fn writers(
        &self,
        group: Option<GroupId>,
        is_recent: bool,
        paging: Paging,
    ) -> Done<Page<WriterRow>> {
        let ids = group.map_or_else(|| self.group_ids(), |group| [group].into());
        let rank = |((group, user), bytes): ((GroupId, PublicKey), u64)| {
            (bytes, std::array::from_fn(|at| group.0[at] ^ user.0[at]), (group, user, bytes))
        };
        let mut is_whole = true;
        let page = if is_recent {
            let all = self.replica.shards.iter().flat_map(|it| it.state.authors.all(it.log.now()));
            paging.page(all.filter(|((group, _), _)| ids.contains(group)).map(rank))
        } else {
            let of_group = |group: &std::sync::Arc<Group>| {
                let (id, authors) = (group.id().group, self.stored_by_author(group));
                is_whole &= authors.is_some();
                authors.into_iter().flatten().map(move |(user, bytes)| ((id, user), bytes))
            };
            paging.page(ids.iter().filter_map(|id| self.held(*id)).flat_map(of_group).map(rank))
        };
        is_whole
            .then(|| page.described(|rows| self.writer_rows(rows)))
            .ok_or(AdminError::Unreadable)
    }

    /// `None` if a block cannot be read. A purged message has no author any more.
    fn stored_by_author(&self, group: &Group) -> Option<HashMap<PublicKey, u64>> {
        let (archive, mut authors) =
            (&self.replica.shard(group.id().group).state.archive, HashMap::new());
        for stream in group.streams.values() {
            for piece in Reader::new(stream, archive, Reach::Bulk).bare_pieces(0..stream.size()) {
                let piece = piece.ok()?;
                for (slot, encoded) in piece.iter().zip(piece.encoded()) {
                    if let Some(entry) =
                        slot.ok()?.entry().filter(|it| !it.content.is_by_authority())
                    {
                        *authors.entry(entry.author).or_default() += encoded.len() as u64;
                    }
                }
            }
        }
        Some(authors)
    }

    fn writer_rows(&self, rows: Vec<(GroupId, PublicKey, u64)>) -> Vec<WriterRow> {
        let handles = self.handles(rows.iter().map(|(_, user, _)| *user));
        let row = |(group, user, bytes)| {
            let held = self.held(group);
            WriterRow {
                user,
                handle: handles.get(&user).cloned(),
                name: held.and_then(|it| it.member(&user)).map(|it| it.profile.name.clone()),
                group,
                group_name: held.map_or("", |it| name_of(it)).into(),
                bytes,
            }
        };
        rows.into_iter().map(row).collect()
    }
}
