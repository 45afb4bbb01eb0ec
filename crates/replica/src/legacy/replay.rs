//! One log, applied to a clone of its store and saved there in today's format. Every call blocks.

use std::collections::BTreeSet;
use std::sync::Arc;

use guildhall_log::History;
use guildhall_log::legacy::{Logged, OldLog, Position, Replayed};
use guildhall_machine::history::{Archive, BLOCK_SLOTS};
use guildhall_machine::{Changes, Command, Digest, View, diff};
use guildhall_protocol::{Tag, Time, hash};
use guildhall_store::{Key, PackStore, StoreError};

use super::choice::{Holding, Lack};
use super::directories::Staging;
use super::facts::Facts;
use crate::OpenError;
use crate::disk::Stamp;
use crate::driver::apply_loss;

pub struct Replay {
    pub is_older: bool,
    archive: Archive,
    view: View,
    log: Replayed,
}

impl Replay {
    /// With every entry. `None` if the replica has nothing of that log.
    pub fn all(staging: &Staging, log: u8) -> Result<Option<(Self, Holding, Facts)>, OpenError> {
        Self::run(staging, log, Some(Position { term: u64::MAX, index: u64::MAX }))
    }

    pub fn through(staging: &Staging, log: u8, last: Option<Position>) -> Result<Self, OpenError> {
        Ok(Self::run(staging, log, last)?.expect("the log was read before").0)
    }

    fn run(
        staging: &Staging,
        log: u8,
        last: Option<Position>,
    ) -> Result<Option<(Self, Holding, Facts)>, OpenError> {
        let (host, [current, sealed]) = (&staging.host, staging.clone_store(log)?);
        let store = PackStore::open_as_it_is(host.disk.clone(), &current, &sealed, <_>::default())?;
        let mut later_blocks = store.later_keys()?;
        let archive = Archive::new(Arc::new(store));
        let (saved, mark) = guildhall_machine::load(&archive)?;
        let Some(old) = OldLog::read(host, &staging.config.log_settings(log), mark.as_deref())?
        else {
            return Ok(None);
        };

        let (mut view, mut facts, mut undecoded) = (saved.clone(), Facts::default(), None);
        facts.note(Lack::Checkpoint, &View::default(), &view);
        let replayed = old.replay(last, |position, logged| {
            let before = view.clone();
            for logged in logged {
                let groups = view.groups.clone();
                undecoded = undecoded.take().or(apply(&mut view, logged).err());
                strike_made(&mut later_blocks, &View { groups, ..View::default() }, &view);
            }
            facts.note(Lack::Entry(position.index), &before, &view);
        });
        undecoded.map_or(Ok(()), Err)?;
        let mark = replayed.mark(History::default());
        let stored = guildhall_machine::save(&archive, &view, &saved, mark, true)?;
        view.forget(&stored.streams);

        let mut digest = Digest::default();
        digest.move_to(Arc::new(view.clone()));
        let hashed = |(position, content): (_, Option<_>)| {
            (position, content.map(|it| hash(Tag::Server, &("entry", it))))
        };
        let holding = Holding {
            is_own: old.is_own,
            history: old.history,
            term: old.term,
            loss_term: replayed.loss_term(),
            trimmed: old.trimmed,
            checkpoint: old.checkpoint(),
            entries: old.entries().map(hashed).collect(),
            has_later_blocks: !later_blocks.is_empty(),
            time: view.time,
            digest: digest.sum(),
        };
        Ok(Some((Self { is_older: old.is_older, archive, view, log: replayed }, holding, facts)))
    }

    pub fn first_lack(&self, facts: &Facts) -> Option<Lack> {
        facts.first_lack(&self.view, &self.archive)
    }

    /// Names the checkpoint, and writes the log that goes on from it. The server had `reached` that time.
    pub fn write(
        mut self,
        staging: &Staging,
        log: u8,
        name: History,
        is_own: bool,
        reached: Time,
    ) -> Result<(), OpenError> {
        self.log.reach(reached);
        guildhall_machine::save(&self.archive, &self.view, &self.view, self.log.mark(name), false)?;
        let stamp = Stamp { server: staging.config.key.public(), history: name };
        for directory in staging.staged.store_directories(log) {
            stamp.put(&*staging.host.disk, &directory).map_err(StoreError::Io)?;
        }
        let settings = staging.staged.log_settings(log);
        Ok(self.log.write(&staging.host, &settings, name, is_own).map_err(StoreError::Io)?)
    }
}

fn apply(view: &mut View, logged: Logged) -> Result<(), StoreError> {
    match logged {
        Logged::Loss(revision) => apply_loss(view, revision, &mut Changes::default()),
        Logged::Command(time, command) => {
            let refuse =
                |error: guildhall_protocol::DecodeError| match Command::newer_format(&command) {
                    Some(format) => StoreError::Version(format.into()),
                    None => StoreError::Damaged(error.to_string()),
                };
            let (format, command) = Command::decode(&command).map_err(refuse)?;
            view.replay_as(format);
            view.apply(time, command, &mut Changes::default());
        }
    }
    Ok(())
}

/// A checkpoint that was cut short has stored only blocks that the log makes again.
fn strike_made(blocks: &mut BTreeSet<Key>, old: &View, new: &View) {
    let none = <_>::default();
    for (_, old, new) in diff(&old.groups, &new.groups) {
        let [old, new] = [old, new].map(|group| group.map_or(&none, |it| &it.streams));
        for stream in diff(old, new).filter_map(|(_, _, new)| new) {
            let key = |index| Key { space: stream.space, index };
            blocks.extract_if(key(0)..key(stream.size() / BLOCK_SLOTS), |_| true).for_each(drop);
        }
    }
}
