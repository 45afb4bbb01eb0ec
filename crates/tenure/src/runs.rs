//! How a server has its witness record a *run*, so that disks which go back to before it always show.
//!
//! A run has a random name, and is in the server's log before it is signed. So a witness that shows a
//! run which the log lacks shows a rollback. A start of all replicas records one before it serves.
//!
//! The log lists the witnesses to ask, since the configuration goes back with the disks. A former
//! witness leaves that list only once it has a run from after its successor was added.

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

/// How a [`Step`] has ended. One that fails is only tried again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Event {
    /// It is done.
    Done,
    /// The server's groups are held: a witness has a run that the log lacks, or it was restored.
    Held,
}

/// One attempt to record a run. It is kept in memory only, so a crash begins it anew.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Recording<W> {
    /// The last comes first.
    steps: Vec<Step<W>>,
}

impl<W: Clone + Ord> Recording<W> {
    /// For a server whose log has `listed` these witnesses, and whose operator has `named` that one.
    pub fn new(listed: &BTreeSet<W>, named: Option<W>) -> Self {
        let named = BTreeSet::from_iter(named);
        let all = listed | &named;
        let mut steps = Vec::from_iter(all.iter().cloned().map(Step::Ask));
        steps.extend((all != *listed).then(|| Step::List(all.clone())));
        steps.extend((!all.is_empty()).then_some(Step::Begin));
        steps.extend(all.iter().cloned().map(Step::Record));
        steps.extend((all != named).then_some(Step::List(named)));
        steps.reverse();
        Self { steps }
    }

    /// `None` once the server need wait no longer.
    pub fn poll(&self) -> Option<&Step<W>> {
        self.steps.last()
    }

    /// Takes the end of the step that [`Self::poll`] gives.
    pub fn handle(&mut self, event: Event) {
        match event {
            Event::Done => drop(self.steps.pop()),
            Event::Held => self.steps.clear(),
        }
    }
}
