//! Writes a checkpoint. Its time and its bytes follow what changed since the last one.

use std::collections::BTreeSet;
use std::iter::once_with;
use std::mem::take;
use std::sync::atomic::Ordering;
use std::sync::{Arc, LazyLock};

use guildhall_protocol::{GroupId, MapValue, Member, State, StreamId, Time, encode};
use guildhall_store::{Batch, Put, Space, Store, StoreError};
use imbl::OrdMap;

use super::names;
use super::parts::{List, Parts, cut, list};
use super::table::{self, rows};
use super::{
    PIECES_FORMAT, ROOT, Root, channels, deposits, leases, losses, orders, plain, retries, seconds,
    spaces_of_stream, spaces_of_tenure,
};
use crate::history::{Archive, BlockWriter, Purges, Stream};
use crate::{FORMAT, Group, Refusals, TenureId, TenureState, View, diff};

/// A roster with more rows is stored piece by piece, as it is encoded.
const HELD_ROWS_MAX: u64 = 1 << 12;
/// So are streams' headers, once they come to this size.
const HELD_HEADER_BYTES_MAX: usize = 8 << 20;
/// About what one takes besides its settings and its slots.
const HEADER_BYTES: usize = 1 << 10;

/// What a checkpoint did.
#[derive(Default)]
pub struct Saved {
    /// The size of all that it wrote but blocks, and large rosters' bases and names. Those are written
    /// only after changes of about their own size.
    pub state_bytes: usize,
    /// The streams that it wrote.
    pub streams: Vec<(TenureId, Arc<Stream>)>,
    /// The spaces whose earlier values hold purged text, a spent key or a dropped copy.
    pub to_erase: BTreeSet<Space>,
}

struct Saver<'a> {
    archive: &'a Archive,
    blocks: BlockWriter<'a>,
    /// Committed with the last of the blocks, all at once.
    tables: Batch,
    /// Likewise. The history gives them too, so they are stored once.
    retries: Batch,
    /// More for `tables`, which is made while it is written.
    later: Vec<Box<dyn Iterator<Item = Put> + 'a>>,
    /// What is left for new bases that could wait, once one has asked.
    room: Option<u64>,
    /// About the size of the streams' headers so far.
    header_bytes: usize,
    saved: Saved,
}

/// Stores what `view` has and `last`, the last checkpoint, lacks. With `rewrite`, also the state
/// that they share. After an error the store's checkpoint is still `last`.
pub fn save(
    archive: &Archive,
    view: &View,
    last: &View,
    mark: Vec<u8>,
    rewrite: bool,
) -> Result<Saved, StoreError> {
    let (blocks, tables, saved) = (archive.writer(), Batch::default(), Saved::default());
    let (retries, later) = (Batch::default(), Vec::new());
    let mut saver =
        Saver { archive, blocks, tables, retries, later, room: None, header_bytes: 0, saved };
    for (_, old, new) in diff(&last.groups, &view.groups) {
        if let Some(old) = old {
            let heir = with_streams_of(view, old);
            saver.remove_lost(old, heir, new.is_none_or(|new| !is_same_copy(old, new)));
            if !old.tenure.backlog.is_empty() {
                // Its header holds text, which no later purge would reach there.
                saver.saved.to_erase.insert(spaces_of_tenure(old.id(), old.tenure.arrival)[0]);
            }
        }
    }
    let has_other_losses = diff(&last.stored_losses, &view.stored_losses).next().is_some();
    if has_other_losses || rewrite && !view.stored_losses.is_empty() {
        losses::save(saver.output(), &view.stored_losses);
        saver.saved.to_erase.insert(losses::SPACE);
    }
    let (last, empty) = (Some(last).filter(|_| !rewrite), OrdMap::new());
    for (id, old, _) in diff(last.map_or(&empty, |last| &last.groups), &view.groups) {
        if let Some(new) = view.groups.get(id) {
            let forerunner = last.and_then(|last| with_streams_of(last, new));
            let old = old.filter(|old| is_same_copy(old, new));
            saver.streams(old.or(forerunner), new, old.is_some())?;
            saver.tenure(old, new, view.time);
        }
    }
    let flags = [&archive.may_take_pieces, &archive.takes_pieces];
    let takes_pieces = flags.iter().any(|it| it.load(Ordering::Relaxed));
    let format = if takes_pieces { PIECES_FORMAT } else { FORMAT.into() };
    let root = (
        Root { format, mark, time: view.time },
        &view.mandates,
        (&view.ticks, &view.lineage, view.vaults.closures),
    );
    super::added::save(saver.output(), last.map(|last| &last.added), &view.added);
    table::save(saver.output(), ROOT.space, &root, last, |old| root_changes(old, view));
    super::witnesses::save(saver.output(), last.map(|last| &last.witnesses), &view.witnesses);
    let restart = |view: &View| view.restart.iter().map(|it| ((), it.clone())).collect();
    plain::save::<(), Arc<crate::Restart>>(
        saver.output(),
        plain::RESTART,
        last.map(restart).as_ref(),
        &restart(view),
    );
    deposits::save(saver.output(), last.map(|last| &last.deposits), &view.deposits);
    leases::save(saver.output(), last.map(|last| &last.leases), &view.leases);
    plain::save(saver.output(), plain::BEATS, last.map(|last| &last.beats), &view.beats);
    plain::save(saver.output(), plain::KEY_ROWS, last.map(|last| &last.key_rows), &view.key_rows);
    let waypoints = last.map(|last| &last.waypoints.rows);
    plain::save(saver.output(), plain::WAYPOINTS, waypoints, &view.waypoints.rows);
    orders::save(saver.output(), last.map(|last| &last.orders), &view.orders);

    let Saver { mut blocks, mut tables, retries, later, mut saved, .. } = saver;
    // The history gives the retries back, if their first value is there to show that any are lost.
    let (expiries, rows): (Vec<_>, Vec<_>) =
        retries.puts.into_iter().partition(|it| it.0.index == 0);
    tables.removals.extend(retries.removals);
    tables.puts.extend(expiries);
    seconds::double(&mut tables);
    saved.to_erase.extend(saved.to_erase.clone().into_iter().map(seconds::second));
    tables.puts.extend(rows);
    saved.state_bytes += tables.puts.iter().map(|(_, _, value)| value.len()).sum::<usize>();
    blocks.batch.removals = tables.removals;
    blocks.batch.puts.extend(tables.puts);
    blocks.commit_with(later.into_iter().flatten().flat_map(seconds::twice))?;
    archive.takes_pieces.store(takes_pieces, Ordering::Relaxed);
    Ok(saved)
}

/// Whether the table of `new` can build on that of `old`, which has its id. A later attempt's copy
/// cannot, nor a stopped one that was reopened under the number and the attempt of another.
fn is_same_copy(old: &Group, new: &Group) -> bool {
    (old.tenure.arrival, old.tenure.stored_as) == (new.tenure.arrival, new.tenure.stored_as)
}

/// The copy in `view` whose streams are stored where those of `group` are. A renewal, a rescue, a
/// reopening and a handoff to a standby all leave them there.
fn with_streams_of<'a>(view: &'a View, group: &Group) -> Option<&'a Arc<Group>> {
    view.held(group.id().group).find(|it| it.tenure.stored_as == group.tenure.stored_as)
}

impl<'a> Saver<'a> {
    /// Adds `puts`, which hold what `stream` has of its roster.
    fn put_rows(&mut self, stream: &Stream, puts: impl Iterator<Item = Put> + 'a) {
        match stream.state().roster.len() > HELD_ROWS_MAX {
            true => self.later.push(Box::new(puts)),
            false => self.tables.puts.extend(puts),
        }
    }

    fn output(&mut self) -> (&dyn Store, &mut Batch) {
        (&*self.archive.store, &mut self.tables)
    }

    /// Removes the spaces that `old` has and `new` lacks, which is the same copy or its renewal. If its
    /// tenure `is_over`, that goes too.
    fn remove_lost(&mut self, old: &Group, new: Option<&Arc<Group>>, is_over: bool) {
        let empty = OrdMap::new();
        let streams = diff(&old.streams, new.map_or(&empty, |new| &new.streams));
        let lost = streams.filter_map(|(_, old, new)| old.filter(|_| new.is_none()));
        let spaces = lost.flat_map(|stream| spaces_of_stream(stream.space));
        let own = spaces_of_tenure(old.id(), old.tenure.arrival).into_iter().filter(|_| is_over);
        for space in spaces.chain(own) {
            self.tables.removals.push(space);
            self.saved.to_erase.insert(space);
        }
    }

    /// `old` has the streams as they are stored.
    fn streams(
        &mut self,
        old: Option<&Arc<Group>>,
        new: &'a Group,
        is_same_tenure: bool,
    ) -> Result<(), StoreError> {
        let empty = OrdMap::new();
        for (id, old, _) in diff(old.map_or(&empty, |old| &old.streams), &new.streams) {
            let Some(stream) = new.streams.get(id) else { continue };
            let is_same = |old: &Arc<Stream>| {
                let [before, after] = [old, stream].map(|it| (it.head(), it.state().meters.rows()));
                // A copy that begins to govern ceases to await purges, with no commit.
                is_same_tenure && before == after
            };
            if stream.has_unsaved() || !old.is_some_and(is_same) {
                self.blocks.has_copy |= new.is_unfinished_copy() && stream.has_unsaved();
                self.stream(new.id(), old, stream)?;
            }
        }
        Ok(())
    }

    fn tenure(&mut self, old: Option<&Arc<Group>>, new: &Group, now: Time) {
        let is_changed = old.is_none_or(|old| {
            !Arc::ptr_eq(&old.tenure, &new.tenure)
                || !old.homes.rows.ptr_eq(&new.homes.rows)
                || diff(&old.streams, &new.streams).any(|it| it.1.is_none() || it.2.is_none())
        });
        let [space, retries] = spaces_of_tenure(new.id(), new.tenure.arrival);
        retries::save(
            (&*self.archive.store, &mut self.retries),
            retries,
            (old.map(Arc::as_ref), new),
            now,
        );
        if is_changed {
            let header = TenureState { refusals: Refusals::default(), ..(*new.tenure).clone() };
            table::save(self.output(), space, &header, old, |old| tenure_changes(old, new));
        }
    }

    fn stream(
        &mut self,
        tenure: TenureId,
        old: Option<&Arc<Stream>>,
        new: &'a Arc<Stream>,
    ) -> Result<(), StoreError> {
        let spaces @ [_, space, names, _, listed] = spaces_of_stream(new.space);
        self.archive.save_blocks(new, &mut self.blocks)?;
        self.saved.streams.push((tenure, new.clone()));
        // Pending purges do not tell, since a copier stores the blocks and forgets those by itself.
        let old_names = old.map(|old| &old.state().names);
        let has_purged_name =
            old_names.is_some_and(|old| new.state().names.dropped_since(old).next().is_some());
        if new.has_purges() || has_purged_name {
            // Earlier headers hold the text that was then in the open block.
            self.saved.to_erase.extend(spaces);
        }
        self.tables.removals.extend(old.is_none().then_some(names));
        self.put_rows(new, names::pages(names, old_names, new.state()));
        channels::save(self.output(), listed, old.map(|it| it.state()), new.state());
        let header = table::puts(space, 0, once_with(|| header_of(new)));
        let bytes = HEADER_BYTES + new.settings_bytes() + new.header_slot_bytes();
        self.header_bytes += bytes;
        if self.header_bytes > HELD_HEADER_BYTES_MAX {
            self.saved.state_bytes += 2 * bytes;
            self.later.push(Box::new(header));
        } else {
            self.tables.puts.extend(header);
        }
        let delta = old.map(|_| || Parts::of(stream_lists(old, new)));
        let (archive, room) = (self.archive, &mut self.room);
        let take_room = |bytes| {
            let room = room.get_or_insert_with(|| archive.room_for_state());
            room.checked_sub(bytes).inspect(|left| *room = *left).is_some()
        };
        let output = (&*archive.store, &mut self.tables);
        if !table::save_delta(output, space, delta, take_room) {
            self.put_rows(new, table::puts(space, 1, cut(stream_lists(None, new))));
        }
        Ok(())
    }
}

/// Encodes a `StreamHeader`.
fn header_of(stream: &Stream) -> Vec<u8> {
    let mut header = stream.save();
    let State { roster, bans, invites, .. } = &mut header.state;
    drop((take(roster), take(bans), take(invites)));
    encode(&(header, &stream.retries.leaves, &stream.state().makers))
}

/// Those of a `StreamRows`.
fn stream_lists<'a>(old: Option<&'a Arc<Stream>>, new: &'a Stream) -> [List<'a>; 11] {
    static EMPTY: LazyLock<Stream> =
        LazyLock::new(|| Stream::new(Space::default(), GroupId::ZERO, StreamId::ZERO, 0));
    let old = old.map_or(&*EMPTY, Arc::as_ref);
    let purged = diff(old.covered(), new.covered()).filter_map(|(&start, old, new)| {
        let [old, new] = [old, new].map(|end| end.filter(|end| Purges::is_kept(start, **end)));
        (old != new).then_some((start, new))
    });
    let (before, after) = (old.state(), new.state());
    let nameless = after.roster.changes_from(&before.roster).map(|(user, mut member)| {
        member.iter_mut().for_each(Member::strip);
        (user, member)
    });
    [
        list(nameless),
        list(after.bans.changes_from(&before.bans)),
        list(after.invites.changes_from(&before.invites)),
        list(purged),
        list(rows(&old.warrants.entries, &new.warrants.entries)),
        list(rows(&old.unread, &new.unread)),
        list(after.turns.changes_from(&before.turns)),
        list(rows(&before.names.former, &after.names.former)),
        list(rows(&before.names.awaited, &after.names.awaited)),
        list(rows(before.meters.rows(), after.meters.rows())),
        list(rows(&old.warrants.grounds, &new.warrants.grounds)),
    ]
}

/// Encodes a `TenureChanges`.
fn tenure_changes(old: Option<&Arc<Group>>, new: &Group) -> Parts {
    let empty = (OrdMap::new(), Refusals::default(), OrdMap::new());
    let (streams, refusals) =
        old.map_or((&empty.0, &empty.1), |old| (&old.streams, &old.tenure.refusals));
    let listed = diff(streams, &new.streams).filter(|(_, old, new)| old.is_some() != new.is_some());
    Parts::of([
        list(listed.map(|(id, _, new)| (id, new.map(drop)))),
        list(rows(refusals.rows(), new.tenure.refusals.rows())),
        list(rows(old.map_or(&empty.2, |old| &old.homes.rows), &new.homes.rows)),
    ])
}

/// Encodes a `RootChanges`.
fn root_changes(old: Option<&View>, new: &View) -> Parts {
    let empty = View::default();
    let old = old.unwrap_or(&empty);
    let tenures = diff(&old.groups, &new.groups).filter_map(|(id, old, new)| {
        let [old, new] = [old, new].map(|group| group.map(|group| group.tenure.arrival));
        (old != new).then_some((id, new))
    });
    Parts::of([
        list(tenures),
        list(rows(&old.directory, &new.directory)),
        list(rows(&old.offers, &new.offers)),
        list(rows(old.accounts.handles(), new.accounts.handles())),
        list(rows(old.vaults.rows(), new.vaults.rows())),
        list(rows(&old.rulings, &new.rulings)),
    ])
}
