//! How a server has its witness record a *run*, so that disks which go back to before it always show.
//!
//! A run has a random name, and is in the server's log before it is signed. So a witness that shows a
//! run which the log lacks shows a rollback. A start of all replicas records one before it serves.
//!
//! The log lists the witnesses to ask, since the configuration goes back with the disks. A former
//! witness leaves that list only once it has a run from after its successor was added.
//!
//! A silent witness keeps no other from recording, and stays in the list.

use std::collections::BTreeSet;

/// What the caller must do next, and report with [`Recording::handle`] once it is done.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Step<W> {
    /// Ask this witness which runs it has. A copy of the server must hear that it is one before it
    /// signs, or it would stop the original.
    Ask(W),
    /// Commit this list of witnesses.
    List(BTreeSet<W>),
    /// Commit the run.
    Begin,
    /// Have this witness store the run, and say which others it has.
    Record(W),
}

/// How a [`Step`] has ended. If the log fails, the caller begins anew.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Event {
    /// It is done.
    Done,
    /// The server's groups are held: a witness has a run that the log lacks, or it was restored.
    Held,
    /// The witness has not answered.
    Silent,
}

/// One attempt to record a run. It is kept in memory only, so a crash begins it anew.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Recording<W> {
    /// The last comes first.
    steps: Vec<Step<W>>,
    named: Option<W>,
    /// What the log has, as of the steps that are done.
    listed: BTreeSet<W>,
    silent: BTreeSet<W>,
}

impl<W: Clone + Ord> Recording<W> {
    /// For a server whose log has `listed` these witnesses, and whose operator has `named` that one.
    pub fn new(listed: &BTreeSet<W>, named: Option<W>) -> Self {
        let only = BTreeSet::from_iter(named.clone());
        let all = listed | &only;
        let mut steps = Vec::from_iter(all.iter().cloned().map(Step::Ask));
        steps.push(Step::List(all.clone()));
        steps.push(Step::Begin);
        steps.extend(all.iter().cloned().map(Step::Record));
        steps.push(Step::List(only));
        steps.reverse();
        let mut recording = Self { steps, named, listed: listed.clone(), silent: BTreeSet::new() };
        recording.skip();
        recording
    }

    /// `None` once there is no more to do.
    pub fn poll(&self) -> Option<&Step<W>> {
        self.steps.last()
    }

    /// Whether each witness that was called has answered. If not, one of them may know of a rollback.
    pub fn has_all_answers(&self) -> bool {
        self.silent.is_empty()
    }

    /// Takes the end of the step that [`Self::poll`] gives.
    pub fn handle(&mut self, event: Event) {
        match (self.steps.pop(), event) {
            (_, Event::Held) => self.steps.clear(),
            (Some(Step::Ask(witness) | Step::Record(witness)), Event::Silent) => {
                self.silent.insert(witness);
            }
            (Some(Step::List(listed)), _) => self.listed = listed,
            _ => {}
        }
        self.skip();
    }

    /// Passes the steps that would change nothing, or that need a silent witness.
    fn skip(&mut self) {
        while let Some(step) = self.steps.last_mut() {
            let is_due = match step {
                Step::Ask(_) => true,
                Step::Record(witness) => !self.silent.contains(witness),
                Step::Begin => !self.listed.is_subset(&self.silent),
                Step::List(list) => {
                    list.extend(self.silent.iter().cloned());
                    self.named.iter().all(|it| !self.silent.contains(it)) && *list != self.listed
                }
            };
            if is_due {
                return;
            }
            self.steps.pop();
        }
    }
}
