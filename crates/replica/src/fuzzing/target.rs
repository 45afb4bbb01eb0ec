//! One replica of a handoff's target, without its log.

use std::path::Path;
use std::sync::Arc;

use guildhall_copy::{Part, part};
use guildhall_host::Disk;
use guildhall_machine::history::{Archive, Reach, Reader, Stream};
use guildhall_machine::{
    Changes, Checked, Command, Group, Hashed, Incoming, Known, Manifest, NextStep, Outcome,
    TargetStep, TenureId, View, Write,
};
use guildhall_protocol::{Addressed, Hint, Time, encode};
use guildhall_store::PackStore;

use super::source::{NOW, SUCCESSOR, Source};
use crate::fixture::*;

/// How far ahead of its own time the target takes a commit.
pub const AHEAD_S: Time = 7200;

#[derive(Clone)]
pub struct Target {
    pub view: View,
    pub id: TenureId,
    pub time: Time,
    disk: fn() -> Arc<dyn Disk>,
    archive: Arc<Archive>,
}

fn archive(disk: Arc<dyn Disk>) -> Arc<Archive> {
    let directory = Path::new("/data");
    Arc::new(Archive::new(Arc::new(PackStore::open(disk, directory, directory).unwrap())))
}

impl Target {
    /// It has accepted the offer. `disk` makes an empty disk.
    pub fn new(source: &Source, disk: fn() -> Arc<dyn Disk>) -> Self {
        let id = TenureId::current(&source.chain).next();
        let mut target =
            Self { view: View::default(), id, time: NOW, disk, archive: archive(disk()) };
        assert!(matches!(target.offer(source, 1), Outcome::Done));
        target
    }

    pub fn offer(&mut self, from: &Source, attempt: u64) -> Outcome {
        let source = Hint { server: key(SERVER).public(), addresses: vec!["source:0".into()] };
        let incoming = Incoming { source, succession: from.succession(), ready: None };
        let known = Known::from(from.chain.clone());
        let step = TargetStep::Accept { known, key: key(SUCCESSOR), incoming };
        let tenure = TenureId::current(&from.chain).next();
        self.apply(&Command::Target { tenure, attempt, step })
    }

    pub fn group(&self) -> Option<&Arc<Group>> {
        self.view.groups.get(&self.id)
    }

    pub fn apply(&mut self, command: &Command) -> Outcome {
        let (_, command) = Command::decode(&command.encode()).unwrap();
        self.view.apply(self.time, command, &mut Changes::default())
    }

    /// What a proposer makes of a request, or why it refuses.
    pub fn propose(&self, parts: Vec<Part>, then: NextStep) -> Result<Command, String> {
        let check = |part| {
            let hashed = Hashed::verified(self.id.group, vec![part], self.time + AHEAD_S)
                .map(|mut all| all.remove(0));
            let hashed = hashed.map_err(|flaw| flaw.to_string())?;
            let checked = match self.group() {
                Some(group) => group.news_in(&hashed, &self.archive, Reach::Bulk),
                None => hashed.beyond(None, &self.archive, Reach::Bulk),
            };
            Ok(checked.unwrap())
        };
        let runs = parts.into_iter().map(check).collect::<Result<_, String>>()?;
        let step = TargetStep::Import { runs, then };
        Ok(Command::Target { tenure: self.id, attempt: 1, step })
    }

    #[cfg(test)]
    pub fn takes(&mut self, parts: Vec<Part>, then: NextStep) -> bool {
        self.propose(parts, then).is_ok_and(|command| matches!(self.apply(&command), Outcome::Done))
    }

    /// Submits an entry that cites nothing, and describes the outcome.
    pub fn write(&mut self, addressed: Addressed) -> String {
        let hashes = addressed.entry.hashes(self.id.group, addressed.stream);
        let writes = vec![Write { addressed, hashes, cited: None }];
        format!("{:?}", self.apply(&Command::Write { tenure: self.id, writes, salt: [0; 16] }))
    }

    pub fn without_backlog(mut self) -> Self {
        if let Some(group) = self.view.groups.get_mut(&self.id) {
            Arc::make_mut(&mut Arc::make_mut(group).tenure).backlog = <_>::default();
        }
        self
    }

    /// This replica after a checkpoint and a restart.
    pub fn restarted(&self) -> Self {
        let archive = archive((self.disk)());
        guildhall_machine::save(&archive, &self.view, &View::default(), Vec::new(), true).unwrap();
        Self { view: guildhall_machine::load(&archive).unwrap().0, archive, ..self.clone() }
    }

    /// An empty replica after a refill from this one, in parts of `bytes`.
    pub fn refilled(&self, bytes: usize) -> Self {
        let Manifest { outline, accounts, owed, meters, .. } = Manifest::of(&self.view);
        let refill = |(tenure, held): (&guildhall_machine::TenureState, &Stream)| {
            let (group, id) = (tenure.id.group, held.tip().stream());
            let reader = Reader::new(held, &self.archive, Reach::Bulk);
            let mut stream = Stream::new(held.space, group, id, reader.born(0).unwrap());
            while stream.size() < held.size() {
                let (run, opening) = part(&reader, id, stream.size()..held.size(), bytes).unwrap();
                let hashed = Hashed::trusted(group, run, opening);
                let Checked { run, links, cited } =
                    hashed.beyond(Some(&stream), &self.archive, Reach::Memory).unwrap();
                let slots = (&run.slots, &links);
                let imported = stream.import(
                    &tenure.chain,
                    slots,
                    &cited,
                    tenure.retries_time(self.view.time),
                    |_| {},
                );
                imported.expect("what was accepted refolds");
            }
            stream
        };
        let groups = self.view.groups.values();
        let held = groups.flat_map(|it| it.streams.values().map(|held| (&*it.tenure, &**held)));
        let mut streams: Vec<_> = held.map(refill).collect();
        streams.iter_mut().zip(owed).for_each(|(stream, owed)| stream.owed = owed);
        streams.iter_mut().zip(meters).for_each(|(stream, meters)| stream.set_meters(meters));
        Self { view: outline.filled(accounts, streams), ..self.clone() }
    }

    /// Every entry that is held and not withheld.
    pub fn entries(&self) -> Vec<Addressed> {
        let of = |(&stream, held): (_, &Arc<Stream>)| {
            let reader = Reader::new(held, &self.archive, Reach::Bulk);
            let slots = reader.slots(0..held.size(), usize::MAX).unwrap();
            let entries = slots.iter().filter_map(|slot| slot.unwrap().entry().cloned());
            Vec::from_iter(entries.map(|entry| Addressed { stream, entry }))
        };
        self.group().iter().flat_map(|group| &group.streams).flat_map(of).collect()
    }

    /// All that replicas must agree on, with what is remembered of `entries`.
    pub fn describe(&self, entries: &[Addressed]) -> Option<Vec<u8>> {
        let group = self.group()?;
        let streams = group.streams.values();
        let streams = streams.map(|it| (it.head(), it.state(), it.expired(), &it.owed));
        let live = entries.iter().filter(|it| it.entry.deadline >= self.time);
        let retries = live.map(|Addressed { stream, entry }| {
            group.streams.get(stream)?.position_of(entry, &entry.hashes(self.id.group, *stream))
        });
        let circles = [OWNER, GUEST, STRANGER].map(|who| group.circles_of(&key(who).public()));
        Some(encode(&(&group.tenure, Vec::from_iter(streams), Vec::from_iter(retries), circles)))
    }
}
