//! A dishonest source against the real import, driven by a fuzzer or by the tests.

pub(crate) mod source;
pub(crate) mod target;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use guildhall_copy::Part;
use guildhall_host::Disk;
use guildhall_machine::{Command, NextStep, Outcome};
use guildhall_protocol::{
    Addressed, Claim, Closing, Content, Entry, FORMAT_1, Hash, Role, Setting, Signature, Slot,
    Slots, StreamId, Time,
};

use self::source::{NOW, Source, text};
use self::target::{AHEAD_S, Target};
use crate::fixture::*;

/// A script is cut off after so many steps.
const STEPS_MAX: usize = 48;

/// How far a script got, so that a test can tell that its scripts are not all refused at once.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reached {
    pub taken: u32,
    pub refused: u32,
    pub activated: bool,
}

struct Script<'a> {
    bytes: std::slice::Iter<'a, u8>,
    source: Source,
    /// Another history, which the source can go back to.
    fork: Source,
    target: Target,
    /// A command that was proposed, and can be applied late or again.
    pending: Option<Command>,
    /// Every entry that the target has been sent.
    sent: Vec<Addressed>,
    reached: Reached,
}

/// Plays `bytes` as a source's steps. Panics if a failed command changes the copy, if a forged entry
/// gets in, or if a replica that restarts or is refilled would differ. `disk` makes an empty disk.
pub fn import(bytes: &[u8], disk: fn() -> Arc<dyn Disk>) -> Reached {
    let mut bytes = bytes.iter();
    let first = bytes.next().copied().unwrap_or_default();
    let source = Source::new(NOW - 400 * Time::from(first % 2), FORMAT_1 + first / 2 % 2);
    let (fork, target) = (source.clone(), Target::new(&source, disk));
    let (sent, reached) = Default::default();
    let mut script = Script { bytes, source, fork, target, pending: None, sent, reached };
    for _ in 0..STEPS_MAX {
        if script.bytes.len() > 0 && script.target.group().is_some() {
            script.step();
        }
    }
    script.finish()
}

impl Script<'_> {
    fn byte(&mut self) -> u8 {
        self.bytes.next().copied().unwrap_or_default()
    }

    fn pick<T: Copy>(&mut self, options: &[T]) -> T {
        options[usize::from(self.byte()) % options.len()]
    }

    fn user(&mut self) -> u8 {
        self.pick(&[OWNER, GUEST, STRANGER])
    }

    fn stream(&mut self) -> StreamId {
        self.pick(&Vec::from_iter(self.source.streams.keys().copied()))
    }

    fn position(&mut self, stream: StreamId) -> u64 {
        u64::from(self.byte()) % (self.source.slots(stream).len() as u64 + 1)
    }

    fn step(&mut self) {
        let (stream, who) = (self.stream(), self.user());
        match self.byte() % 20 {
            0 => _ = self.source.circle(who),
            1 => _ = self.source.invite(stream, who),
            2 => _ = self.source.join(stream, who),
            3 | 4 => (0..self.pick(&[1, 1, 3, 70])).for_each(|_| {
                self.source.commit(stream, who, text("hello"));
            }),
            5 => {
                let position = self.position(stream);
                self.source.retract(stream, who, position);
            }
            6..=8 => self.commit(stream, who),
            9 => self.source.time += self.pick(&[1, 150, 400, AHEAD_S]),
            10 => self.target.time += self.pick(&[1, 150, 400]),
            11 => self.fork = self.source.clone(),
            12 => std::mem::swap(&mut self.source, &mut self.fork),
            13 => self.apply_pending(),
            14 => self.hand_over(),
            15 => self.send(self.source.parts(), NextStep::Wait, true),
            _ => {
                let held = self.target.group().and_then(|group| group.streams.get(&stream));
                let starts = [held.map_or(0, |held| held.size()), 0, self.position(stream)];
                let (start, count) = (self.pick(&starts), self.pick(&[1000, 1, 5, 64]));
                let mut part = self.source.part(stream, start..start + count);
                self.alter(&mut part);
                let source = &self.source;
                let thens = [NextStep::Wait, source.ready(), source.release(), source.promise()];
                let then = thens[self.pick(&[0, 0, 0, 0, 0, 3, 1, 2])].clone();
                let at_once = self.byte() % 4 < 3;
                self.send(vec![part], then, at_once);
            }
        }
    }

    fn commit(&mut self, stream: StreamId, mut who: u8) {
        let (user, position) = (key(self.user()).public(), self.position(stream));
        let content = match self.byte() % 16 {
            0 => Content::Add { user },
            1 => Content::Kick { user },
            2 => Content::Ban { user },
            3 => Content::Leave,
            4 => Content::SetRole { user, role: Role::Moderator },
            5 => Content::Set(Setting::RetentionS(Some(1))),
            6 => Content::Purge { ranges: vec![0..1, position / 2 + 1..position] },
            7 => Content::Expire { before: position, retention_s: 1 },
            8 => Content::Removal { user },
            9 | 10 => Content::Upgrade,
            11 => Content::Offer { user },
            12 => Content::Accept,
            13 => Content::Close(Closing { user, time: self.source.time }),
            _ => text("hello"),
        };
        if content.is_by_authority() {
            who = TENURE;
        }
        let mut addressed = self.source.sign(stream, who, content);
        match self.byte() % 16 {
            1 => addressed.entry.signature = Signature::ZERO,
            2 => addressed = self.sent.last().cloned().unwrap_or(addressed),
            _ => {}
        }
        self.source.push(addressed);
    }

    fn alter(&mut self, (run, opening): &mut Part) {
        let mut slots: Vec<Slot> = run.slots.iter().map(Result::unwrap).collect();
        let (at, other) = (usize::from(self.byte()), usize::from(self.byte()));
        let Some(at) = at.checked_rem(slots.len()) else { return };
        let purge = run.start + (other % slots.len()) as u64;
        let (kind, group) = (self.byte() % 24, self.source.group());
        match (kind, opening) {
            (1, _) => drop(slots.remove(at)),
            (2, _) => slots.swap(at, (purge - run.start) as usize),
            (3, _) => slots.insert(at, slots[at].clone()),
            (4, _) => {
                slots[at] =
                    slots[at].withheld(group, run.stream, purge).unwrap_or(slots[at].clone())
            }
            // A withheld slot can pass for any entry, even one that was never committed.
            (5, _) => {
                let addressed = self.source.sign(run.stream, OWNER, text("later"));
                let entry = addressed.entry.hashes(group, run.stream).entry;
                let (time, purge) = (slots[at].time(), purge + other as u64);
                slots[at] =
                    Slot::Withheld { time, author: Hash::ZERO, entry, changes: vec![], purge };
                self.sent.push(addressed);
            }
            (6, _) => run.stream = self.stream(),
            (7, _) => run.born = self.pick(&[1, 2, u32::MAX]),
            (8, _) => run.start = self.pick(&[0, 1, 64, (1 << 53) - 64, u64::MAX - 63, u64::MAX]),
            (9, Some(opening)) => opening.messages = self.pick(&[1, u64::MAX]),
            (10, Some(opening)) => opening.tenure = self.pick(&[1, u32::MAX]),
            (11, Some(opening)) => {
                run.start = self.pick(&[(1 << 53) - 64, u64::MAX - 63]);
                opening.position = run.start;
                opening.peaks = vec![Hash::ZERO; run.start.count_ones() as usize];
            }
            _ => {}
        }
        let mut bytes = Slots::from_iter(&slots).0.to_vec();
        let offset = (at << 8 | other) % bytes.len().max(1);
        match kind {
            12 => bytes[offset] ^= self.byte(),
            13 => bytes.truncate(offset),
            _ => {}
        }
        run.slots = Slots(bytes.into());
    }

    /// The steps of an honest source, as far as the script lets them go.
    fn hand_over(&mut self) {
        self.send(self.source.parts(), self.source.ready(), true);
        if self.pick(&[true, false]) {
            self.source.seal(SERVER);
            self.send(self.source.parts(), self.source.release(), true);
        }
    }

    fn send(&mut self, parts: Vec<Part>, then: NextStep, at_once: bool) {
        for (run, _) in &parts {
            let entries = run.slots.iter().filter_map(|slot| slot.ok()?.entry().cloned());
            self.sent.extend(entries.map(|entry| Addressed { stream: run.stream, entry }));
        }
        match self.target.propose(parts, then) {
            Ok(command) if at_once => self.apply(&command),
            Ok(command) => self.pending = Some(command),
            Err(_) => self.reached.refused += 1,
        }
    }

    fn apply_pending(&mut self) {
        if let Some(command) = self.pending.take() {
            self.apply(&command);
            self.pending = Some(command);
        }
    }

    fn apply(&mut self, command: &Command) {
        let (earlier, before) = (self.target.clone(), self.target.describe(&self.sent));
        let outcome = self.target.apply(command);
        assert!(earlier.describe(&self.sent) == before, "a command changed an earlier view");
        if matches!(outcome, Outcome::Done) {
            self.reached.taken += 1;
            return;
        }
        self.reached.refused += 1;
        let was_ready = earlier.group().is_some_and(|group| {
            group.tenure.incoming().is_none_or(|incoming| incoming.ready.is_some())
        });
        if self.target.group().is_some() || was_ready {
            // A cut that fails takes with it all that had waited for it.
            let unchanged = [before, earlier.without_backlog().describe(&self.sent)];
            assert!(
                unchanged.contains(&self.target.describe(&self.sent)),
                "a failed command left a trace"
            );
        } else {
            // The copy was dropped. The script goes on as if the command had not been sent.
            self.target = earlier;
        }
    }

    fn finish(mut self) -> Reached {
        let Some(group) = self.target.group().cloned() else { return self.reached };
        self.reached.activated = group.tenure.governs();
        let entries = self.target.entries();
        let claims = entries.iter().flat_map(|Addressed { stream, entry }| {
            entry.claims(self.source.group(), *stream, &entry.hashes(self.source.group(), *stream))
        });
        assert!(Claim::all_hold(&Vec::from_iter(claims)), "a forged entry was imported");

        // Whatever was sent may be submitted again, and anyone may be thrown out.
        let (id, owner) = (self.source.group(), key(OWNER));
        let bans = [GUEST, STRANGER].map(|who| Content::Ban { user: key(who).public() });
        let leaves = group.streams.keys().map(|stream| (*stream, Content::Leave));
        let bans = bans.map(|ban| (id.stream(), ban)).into_iter().chain(leaves);
        let bans = bans.map(|(stream, content)| {
            let entry =
                Entry::sign(&owner, id, stream, [0; 16], group.time(self.target.time), content);
            Addressed { stream, entry }
        });
        let writes = Vec::from_iter(self.sent.iter().rev().take(32).cloned().chain(bans));
        let replicas = [
            self.target.restarted(),
            self.target.refilled(2 << 10),
            self.target.refilled(1 << 20),
            self.target,
        ];
        let [ends @ .., end] = replicas.map(|mut replica| {
            let before = replica.describe(&self.sent);
            let outcomes = Vec::from_iter(writes.iter().map(|it| replica.write(it.clone())));
            (before, outcomes, replica.describe(&self.sent))
        });
        assert!(ends[0] == end, "a replica that restarted differs");
        assert!(ends[1] == end && ends[2] == end, "a replica that was refilled differs");
        self.reached
    }
}
