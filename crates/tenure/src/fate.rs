//! What becomes of a copy of a group that its server does not serve.
//!
//! A copy keeps text that may be purged elsewhere, so it must go as soon as it can. But it may be all
//! that is left of some commits, and then it must stay. One that stays is *shelved*: it takes no more
//! commits, and loses what the group purges. If it stays only for hidden circles it is *veiled*, when it
//! would else have been erased, so that the owner cannot tell the two apart.

/// What a copy is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Stage {
    /// It is still arriving, or a newer copy beside it has all of it. No group can go on from it.
    Partial,
    /// A standby's.
    Standby,
    /// A handoff's, which its target has promised to take.
    Promised,
    /// The same, at a target that has since been restored, so it may have served the group.
    Held,
    /// A handoff's source has released it.
    Released,
    /// It has stopped, or was shelved.
    Shelved,
    /// The same, and its owner is answered as if it were erased.
    Veiled,
}

/// What the group's chain says since the copy's own ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Course {
    /// Nothing that takes the group past this copy.
    Stays,
    /// The owner has dismissed its standby, before any loss.
    Dismissed,
    /// The group has gone on without it, by records that lose nothing.
    Moved,
    /// It has gone on by a loss, or along another branch.
    Lost,
}

/// What only another server can say.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Question {
    /// Has the source given up the handoff?
    IsAbandoned,
    /// Does the group's present server have it on all its replicas?
    IsSafe,
    /// Does that server have every commit and every text of this copy?
    IsCovered,
    /// Does it have all of that which the owner may know of?
    IsHidden,
}

/// What is known of one copy. A question that has no answer yet is `None`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Facts {
    stage: Stage,
    course: Course,
    is_abandoned: Option<bool>,
    is_safe: Option<bool>,
    is_covered: Option<bool>,
    is_hidden: Option<bool>,
}

/// What to do with a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Fate {
    /// Leave it as it is.
    Keep,
    /// The same, until this is answered.
    Ask(Question),
    /// Make it [`Stage::Shelved`].
    Shelve,
    /// Make it [`Stage::Veiled`].
    Veil,
    /// Erase it, with its key.
    Erase,
}

impl Facts {
    /// Before any question is asked.
    pub fn new(stage: Stage, course: Course) -> Self {
        Self { stage, course, is_abandoned: None, is_safe: None, is_covered: None, is_hidden: None }
    }

    /// With an answer. The operator's word to drop a copy stands for a yes to [`Question::IsCovered`].
    #[must_use]
    pub fn answered(mut self, question: Question, answer: bool) -> Self {
        *match question {
            Question::IsAbandoned => &mut self.is_abandoned,
            Question::IsSafe => &mut self.is_safe,
            Question::IsCovered => &mut self.is_covered,
            Question::IsHidden => &mut self.is_hidden,
        } = Some(answer);
        self
    }

    /// The one rule for every kind of copy.
    pub fn fate(&self) -> Fate {
        use {Course::*, Question::*, Stage::*};
        let given = |question, answer, fate| match answer {
            None => Fate::Ask(question),
            Some(true) => fate,
            Some(false) => Fate::Keep,
        };
        let once_safe = |fate| given(IsSafe, self.is_safe, fate);
        match (self.stage, self.course) {
            (Partial | Promised | Held, Stays) => {
                given(IsAbandoned, self.is_abandoned, Fate::Erase)
            }
            (Standby | Released | Shelved | Veiled, Stays) => Fate::Keep,
            (Partial, _) | (Standby | Promised, Dismissed | Moved) => Fate::Erase,
            (Standby | Promised, Lost) => Fate::Shelve,
            (Held | Released, Dismissed | Moved) => once_safe(Fate::Erase),
            (Held | Released, Lost) => once_safe(Fate::Shelve),
            (Shelved, _) if self.is_covered == Some(false) => {
                once_safe(given(IsHidden, self.is_hidden, Fate::Veil))
            }
            (Shelved | Veiled, _) => once_safe(given(IsCovered, self.is_covered, Fate::Erase)),
        }
    }
}
