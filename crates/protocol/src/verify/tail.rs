//! Following a stream from a verified head, with no gap.

use std::borrow::Cow;
use std::sync::Arc;

use super::commits::{Linked, apply_purges, check_withheld};
use super::statement::statement_claim;
use super::{Commit, Hindsight, Lie, VerifiedStream, Verifier, check_statement, ensure};
use crate::{Class, Due, Head, Numbering, Settings, Step, Tagged, TailFrame, TailMode, Time, Tip};

/// A reader's place in one stream's tail.
#[derive(Clone, Debug)]
pub struct Follower {
    mode: TailMode,
    tip: Tip,
    settings: Arc<Settings>,
    numbering: Arc<Numbering>,
}

/// A tail frame whose statement the tenure that it names has signed.
#[derive(Clone, Debug)]
pub struct SignedFrame(TailFrame);

impl SignedFrame {
    /// Checks each of `frames`. Together they cost a third to a half of what they do one by one.
    pub fn check_all(verifier: Verifier<'_>, frames: Vec<TailFrame>) -> Vec<Result<Self, Lie>> {
        let Verifier { chain, authors } = verifier;
        let claims = frames.iter().map(|frame| statement_claim(chain, &frame.statement));
        let all = claims.collect::<Result<Vec<_>, _>>().is_ok_and(|all| authors.check_frames(&all));
        let check = |frame: TailFrame| {
            if !all {
                check_statement(chain, &frame.statement)?;
            }
            Ok(Self(frame))
        };
        frames.into_iter().map(check).collect()
    }

    /// The frame.
    pub fn frame(&self) -> &TailFrame {
        &self.0
    }

    /// Takes the frame.
    pub fn into_frame(self) -> TailFrame {
        self.0
    }
}

/// What one tail frame brought.
#[derive(Clone, Debug)]
pub struct TailUpdate {
    time: Time,
    tenure: u32,
    commits: Vec<Commit>,
}

impl TailUpdate {
    /// The time that the authority signed. A relay that repeats an old frame cannot raise it.
    pub fn time(&self) -> Time {
        self.time
    }

    /// The tenure that signed.
    pub fn tenure(&self) -> u32 {
        self.tenure
    }

    /// The commits delivered, ascending. In a full tail they are consecutive.
    pub fn commits(&self) -> &[Commit] {
        &self.commits
    }

    /// Takes the commits.
    pub fn into_commits(self) -> Vec<Commit> {
        self.commits
    }
}

impl Follower {
    /// Starts after the head of a snapshot.
    pub fn new(stream: &VerifiedStream, mode: TailMode) -> Self {
        let (tip, settings) = (stream.tip().clone(), stream.settings().clone());
        Self { mode, tip, settings, numbering: Arc::new(stream.numbering().clone()) }
    }

    /// The last verified commit.
    pub fn head(&self) -> Head {
        Head { stream: self.tip.stream(), position: self.tip.size() - 1, id: self.tip.previous() }
    }

    /// The tip after it, with the roots and the number of members.
    pub fn tip(&self) -> &Tip {
        &self.tip
    }

    /// The settings after it.
    pub fn settings(&self) -> &Arc<Settings> {
        &self.settings
    }

    /// The position of each index up to it.
    pub fn numbering(&self) -> &Arc<Numbering> {
        &self.numbering
    }

    /// Checks the stream's next frame and moves past it. An error leaves the follower as it was.
    /// The frame's signature was checked against the verifier's chain, or the start of it.
    pub fn advance(
        &mut self,
        verifier: Verifier<'_>,
        frame: &SignedFrame,
    ) -> Result<TailUpdate, Lie> {
        let (statement, steps) = (&frame.0.statement.value, &frame.0.steps);
        ensure(statement.group == verifier.chain.group(), Lie::Signature)?;
        ensure(statement.request.is_none(), Lie::OtherRequest)?;
        let mut next = self.clone();
        let mut linked = Linked::default();
        let mut last_tenure = self.tip.tenure();
        for step in steps {
            last_tenure = next.step(verifier, step, &mut linked)?;
        }
        ensure(!linked.is_owed_a_slot, Lie::Skipped)?;
        ensure(statement.heads == [next.head()], Lie::Head)?;
        // A tenure signs nothing beyond its seal, and no empty frame once it has sealed.
        ensure(statement.tenure >= last_tenure, Lie::Tenure)?;
        ensure(!linked.is_beyond && !statement.is_critical(), Lie::Later)?;
        check_withheld(&linked.commits, &[])?;
        ensure(!next.settings.is_stripped(), Lie::Settings)?;
        Hindsight::default().check(verifier.chain, &linked.commits)?;
        let due = (self.tip.stream(), Due::in_tail(self.tip.group(), self.tip.stream()));
        verifier.warrant(due, &linked.commits, &frame.0.warrants, &mut linked.claims)?;
        ensure(verifier.authors.check(&linked.claims), Lie::Author)?;
        // A relay may join frames, so what a frame withholds is made to follow from its head.
        apply_purges(&mut linked.commits, &next.settings.jumps);
        for commit in linked.commits.iter_mut().filter(|it| it.slot().purge().is_some()) {
            commit.number_purge(|index| next.numbering.position(index));
        }
        if self.mode == TailMode::Heads {
            // A relay could deliver a message here and skip its purge.
            linked.commits.retain(|commit| commit.header().class != Class::Message);
        }
        *self = next;
        Ok(TailUpdate { time: statement.time, tenure: statement.tenure, commits: linked.commits })
    }

    /// Moves past `step`, and returns the tenure of its last commit.
    fn step(
        &mut self,
        verifier: Verifier<'_>,
        step: &Step,
        linked: &mut Linked,
    ) -> Result<u32, Lie> {
        let (settings, settings_root) = (self.settings.clone(), self.tip.roots().settings);
        let mut tenure = self.tip.tenure();
        match step {
            Step::Slots(slots) => {
                let first = linked.commits.len();
                let mut jumps = Cow::Borrowed(&settings.jumps);
                verifier.link((&mut self.tip, &mut jumps), slots, linked)?;
                for commit in linked.commits[first..].iter().filter(|_| !linked.is_beyond) {
                    tenure = commit.header().tenure;
                    commit.check_expiry(&self.settings)?;
                    commit.check_missing(&self.settings)?;
                    let after = commit
                        .entry()
                        .and_then(|entry| self.settings.after(entry, commit.index().0));
                    if let Some(after) = after {
                        // Nothing is proven yet, and each change copies the settings.
                        ensure(after.within_limits(), Lie::Settings)?;
                        let by = verifier.chain.tenure(tenure).ok_or(Lie::Tenure)?;
                        self.numbering = Arc::new(Numbering::new(&after, by));
                        self.settings = Arc::new(after);
                    }
                }
            }
            Step::Skip(skip) => linked.skip(&mut self.tip, skip, self.mode)?,
        }
        let unchanged = Arc::ptr_eq(&settings, &self.settings);
        let expected = if unchanged { settings_root } else { self.settings.digest() };
        ensure(self.tip.roots().settings == expected || linked.is_beyond, Lie::Settings)?;
        Ok(tenure)
    }
}
