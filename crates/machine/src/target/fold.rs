//! Folds one run into a copy, and keeps the group's indexes in step.

use std::sync::Arc;

use bytes::Buf;
use guildhall_protocol::{Content, Counter, PublicKey, Slots, Time};

use super::Fault;
use crate::group::RosterChange;
use crate::history::Stream;
use crate::{Checked, Group};

impl Group {
    /// As [`Self::import`], stopping at each of the owner's heads to compare it.
    pub(crate) fn import_awaited(
        &mut self,
        checked: &Checked,
        slots: &Slots,
        refuses_repeats: bool,
        counter: Counter,
        erasures: &mut u64,
    ) -> Result<(Vec<PublicKey>, usize), Fault> {
        let mut most_circles = 0;
        let (stream, mut rest, mut users) = (checked.run.stream, slots.clone(), Vec::new());
        let mut size = self.streams.get(&stream).map_or(0, |held| held.size());
        while !rest.0.is_empty() {
            let stop = self.tenure.awaited.next(stream, size);
            let piece =
                stop.map_or(rest.clone(), |at| rest.slice(0, (at - size).saturating_add(1)));
            rest.0.advance(piece.0.len());
            let (out, circles) =
                self.import(checked, &piece, refuses_repeats, counter, erasures)?;
            users.extend(out);
            most_circles = most_circles.max(circles);
            let head = self.streams[&stream].head().head();
            if stop == Some(head.position) {
                Arc::make_mut(&mut self.tenure).awaited.note(head);
            }
            size = head.position + 1;
        }
        Ok((users, most_circles))
    }

    /// Appends `slots`, which are what is new of a run, and returns those whom they may have put
    /// out, and the most circles of anyone whom they put in. After an error the group must be dropped.
    fn import(
        &mut self,
        Checked { run, links, cited }: &Checked,
        slots: &Slots,
        refuses_repeats: bool,
        counter: Counter,
        erasures: &mut u64,
    ) -> Result<(Vec<PublicKey>, usize), Fault> {
        let tenure = self.tenure.clone();
        let new = || Stream::new(tenure.space(run.stream), tenure.id.group, run.stream, run.born);
        let mut stream = self.streams.remove(&run.stream).map_or_else(new, Arc::unwrap_or_clone);
        let old_invites = stream.state().invites.clone();
        let was_open = stream.tip().tenure() != tenure.id.number;
        let (mut users, mut number, mut seals_fit) = (Vec::new(), stream.tip().tenure(), true);
        let (mut homes, mut notice, mut most_circles) = (Vec::new(), None, 0);
        stream
            .begin_import(
                (&tenure.chain, self.basis_of(run.stream).as_deref()),
                (slots, links),
                cited,
                (Time::MIN, refuses_repeats),
                counter,
                |entry| {
                    let change = RosterChange::of(entry).filter(|_| entry.admits().is_none());
                    users.extend(change.map(|change| change.user));
                    number = entry.content.begins().unwrap_or(number);
                    if let Content::Home { home, contacts } = &entry.content {
                        homes.push((number, *home, contacts.clone()));
                    }
                    if let Content::Standby(hint) = &entry.content {
                        notice = Some(hint.clone());
                    }
                    if let Content::Seal { server, .. } = entry.content {
                        number = number.saturating_add(1);
                        seals_fit &=
                            tenure.chain.tenure(number).is_none_or(|it| it.copied.is_none());
                        seals_fit &= tenure.server_of(number) == Some(server);
                    }
                },
            )
            .and_then(|()| {
                stream.finish_import(|moves| most_circles = self.index_imported(run.stream, moves))
            })
            .map_err(|error| Fault::Import(error.into()))?;
        *erasures += u64::from(stream.has_purges());
        self.sealed += usize::from(was_open && stream.tip().tenure() == tenure.id.number);
        match stream.tip().is_group_wide() {
            true => self.homes.follow_contacts(homes),
            false if run.stream.is_channel() => {}
            false => self.circles.follow(run.stream, stream.state(), &old_invites),
        }
        if let Some(hint) = notice {
            Arc::make_mut(&mut self.tenure).noticed_standby = hint;
        }
        self.streams.insert(run.stream, Arc::new(stream));
        seals_fit.then_some((users, most_circles)).ok_or(Fault::Seal)
    }
}
