//! Starts, crashes at any step, silences, changes of witness, and one copy of the server's disks that is put back.

use std::collections::BTreeSet;

use guildhall_tenure::runs::{Event, Recording, Step};

use crate::search::{Model, search};

const RUNS_MAX: u8 = 4;

/// The configuration is on it too.
#[derive(Clone, Default, Hash)]
struct Disk {
    named: usize,
    listed: BTreeSet<usize>,
    runs: BTreeSet<u8>,
    is_held: bool,
}

#[derive(Clone, Default, Hash)]
struct World {
    disk: Disk,
    /// With the name of its run.
    recording: Option<(Recording<usize>, u8)>,
    is_serving: bool,
    /// Each witness's last run.
    recorded: [Option<u8>; 2],
    drawn: u8,
    /// With how many runs had been drawn by then.
    copy: Option<(Disk, u8)>,
    /// A run that began after the copy was made has served.
    is_copy_old: bool,
    has_gone_back: bool,
    /// A planted fault: the server asks only the witness that its configuration names.
    forgets_list: bool,
}

impl World {
    fn take(&mut self, step: Step<usize>, run: u8) -> Event {
        let disk = &mut self.disk;
        match step {
            Step::List(witnesses) => disk.listed = witnesses,
            Step::Begin => _ = disk.runs.insert(run),
            Step::Ask(witness) | Step::Record(witness) => {
                let last = &mut self.recorded[witness];
                disk.is_held |= last.is_some_and(|last| !disk.runs.contains(&last));
                if matches!(step, Step::Record(_)) {
                    *last = Some(run);
                }
            }
        }
        if disk.is_held { Event::Held } else { Event::Done }
    }
}

impl Model for World {
    type Step = &'static str;

    fn steps(&self) -> Vec<(Self::Step, Self)> {
        let mut steps = Vec::new();
        let mut step = |name, change: &dyn Fn(&mut Self)| {
            let mut after = self.clone();
            change(&mut after);
            steps.push((name, after));
        };
        step("crash", &|it| (it.recording, it.is_serving) = (None, false));
        step("name the other witness", &|it| it.disk.named ^= 1);
        match &self.recording {
            None if self.drawn < RUNS_MAX && !self.disk.is_held => step("draw a run", &|it| {
                let listed = if it.forgets_list { BTreeSet::new() } else { it.disk.listed.clone() };
                it.drawn += 1;
                it.recording = Some((Recording::new(&listed, Some(it.disk.named)), it.drawn));
            }),
            None => {}
            Some((recording, _)) if !recording.has_all_answers() && recording.poll().is_none() => {
                step("give up", &|it| it.recording = None);
            }
            Some((recording, run)) => step("go on", &|it| match recording.poll() {
                Some(next) => {
                    let event = it.take(next.clone(), *run);
                    it.recording.as_mut().unwrap().0.handle(event);
                }
                None => {
                    (it.recording, it.is_serving) = (None, !it.disk.is_held);
                    let is_later = it.copy.as_ref().is_some_and(|(_, drawn)| run > drawn);
                    it.is_copy_old |= is_later && !it.has_gone_back;
                }
            }),
        }
        if let Some((recording, _)) = &self.recording
            && matches!(recording.poll(), Some(Step::Ask(_) | Step::Record(_)))
        {
            step("hear nothing", &|it| it.recording.as_mut().unwrap().0.handle(Event::Silent));
        }
        match &self.copy {
            // Until a server has listed a witness, it has nobody to ask but the one that it names.
            None if self.disk.listed.is_empty() => {}
            None => step("copy the disks", &|it| it.copy = Some((it.disk.clone(), it.drawn))),
            Some((copy, _)) if !self.has_gone_back => step("put the copy back", &|it| {
                (it.disk, it.has_gone_back) = (copy.clone(), true);
                (it.recording, it.is_serving) = (None, false);
            }),
            Some(_) => {}
        }
        steps
    }

    fn fault(&self) -> Option<&'static str> {
        if self.disk.is_held && !self.has_gone_back {
            return Some("a false alarm");
        }
        (self.has_gone_back && self.is_copy_old && self.is_serving)
            .then_some("it serves on a copy from before a recorded run")
    }
}

#[test]
fn no_server_serves_on_disks_from_before_a_recorded_run_and_no_crash_holds_one() {
    let (mut has_held, mut has_changed) = (false, false);
    let visit = |it: &World| {
        has_held |= it.disk.is_held;
        has_changed |= it.is_serving && it.recorded[0].is_some() && it.disk.listed == [1].into();
    };
    search(World::default(), visit).unwrap();
    assert!(has_held && has_changed);
}

#[test]
fn a_server_that_forgets_its_former_witness_is_caught() {
    let fault = search(World { forgets_list: true, ..World::default() }, |_| {}).unwrap_err();
    assert!(fault.starts_with("it serves on a copy"), "{fault}");
}

#[test]
fn a_silent_former_witness_stays_listed_and_the_named_one_records() {
    let (mut recording, mut steps) = (Recording::new(&[0].into(), Some(1)), Vec::new());
    while let Some(step) = recording.poll().cloned() {
        recording.handle(if step == Step::Ask(0) { Event::Silent } else { Event::Done });
        steps.push(step);
    }
    let list = Step::List([0, 1].into());
    assert_eq!(steps, [Step::Ask(0), Step::Ask(1), list, Step::Begin, Step::Record(1)]);
    assert!(!recording.has_all_answers());
}
