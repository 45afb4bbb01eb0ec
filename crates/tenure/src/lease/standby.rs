//! The standby's row.

use serde::{Deserialize, Serialize};

use super::{
    Answer, Attempt, Heard, Nonce, Output, Party, Question, Seat, Standing, Stored, Terms,
};

/// Lies in the log of the group's copy, which thus decides between a rescue and its cancellation.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Standby<W> {
    nonce: Nonce,
    terms: Terms<W>,
    stage: Stage,
    attempt: Option<Attempt>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Stage {
    /// It has not heard the authority.
    New,
    /// It has not heard the witness. A row before this one may have stored a dismissal that has begun.
    Checking {
        is_dismissing: bool,
    },
    Following,
    /// A word is out that a row before this one asked for. That rescue may have served.
    Orphaned,
    /// The appointment has ended. Words of failed rescues may be out, so it goes on releasing them until
    /// the authority needs no lease.
    Leaving,
    Dismissed,
    Rescued,
}

/// What changes a [`Standby`].
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum StandbyInput<W> {
    /// The authority's question.
    Asked(Question<W>),
    /// The witness has answered the row `asker`, when that had the terms with this serial.
    Checked { asker: Nonce, serial: u32, has_word: bool },
    /// The chain has ended the appointment.
    Dismiss,
    /// The authority has no row any more.
    Leave,
    /// Begins a rescue, unless one is under way.
    Begin(Attempt),
    /// The rescue has failed once this is stored.
    Cancel(Attempt),
    /// The group goes on here.
    Serve,
    /// The row may have gone back to before a rescue, and takes this name.
    Doubt(Nonce),
}

/// What keeps the authority from signing beside a rescue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Fence {
    /// Its own word, so the rescue may serve at once.
    Authority,
    /// The word of each witness. The rescue may serve a whole lease after this was first seen.
    Witnesses,
}

impl<W: Clone + PartialEq> Standby<W> {
    /// One that has no say yet.
    pub fn new(nonce: Nonce) -> Self {
        Self { nonce, terms: Terms::NONE, stage: Stage::New, attempt: None }
    }

    /// The rescue that is under way.
    pub fn attempt(&self) -> Option<Attempt> {
        self.attempt
    }

    /// The witnesses whose words a rescue needs. `None` if the authority may sign without a lease.
    pub fn witnesses(&self) -> Option<impl Iterator<Item = &W>> {
        let is_bound = self.terms.witness.is_some() && self.terms.next.is_some();
        (is_bound && self.may_rescue()).then(|| self.terms.witnesses())
    }

    /// Whether it is about to have a witness, if the others answer.
    pub fn awaits_witness(&self) -> bool {
        matches!(self.stage, Stage::New | Stage::Checking { .. })
            || self.terms.witness.is_none() && self.terms.next.is_some()
    }

    fn may_rescue(&self) -> bool {
        matches!(self.stage, Stage::Following | Stage::Orphaned)
    }

    /// The row after `input`.
    pub fn handle(mut self, input: StandbyInput<W>) -> Self {
        let is_following = self.stage == Stage::Following && self.attempt.is_none();
        match input {
            StandbyInput::Asked(Question::Terms { terms, standing, echo }) => match self.stage {
                Stage::New if echo == Some(self.nonce) => {
                    let is_dismissing = standing == Standing::Dismissing;
                    self.stage = match standing {
                        Standing::Fenced(_) => Stage::Orphaned,
                        _ if terms.witness.is_some() => Stage::Checking { is_dismissing },
                        Standing::Dismissing => Stage::Dismissed,
                        _ => Stage::Following,
                    };
                    self.terms = terms;
                }
                _ if is_following && standing == Standing::Dismissing => {
                    self.stage = Stage::Leaving
                }
                _ if is_following && terms.serial > self.terms.serial => self.terms = terms,
                // A person has given the witness up, and taken the risk.
                Stage::Checking { .. }
                    if terms.serial > self.terms.serial && terms.witness.is_none() =>
                {
                    (self.terms, self.stage) = (terms, Stage::Following);
                }
                _ => {}
            },
            StandbyInput::Checked { asker, serial, has_word }
                if (asker, serial) == (self.nonce, self.terms.serial) =>
            {
                self.stage = match self.stage {
                    Stage::Checking { .. } if has_word => Stage::Orphaned,
                    Stage::Checking { is_dismissing: true } => Stage::Dismissed,
                    Stage::Checking { is_dismissing: false } => Stage::Following,
                    stage => stage,
                };
            }
            StandbyInput::Dismiss if is_following => self.stage = Stage::Leaving,
            StandbyInput::Leave if self.stage == Stage::Leaving => self.stage = Stage::Dismissed,
            StandbyInput::Begin(attempt) if self.may_rescue() => {
                self.attempt.get_or_insert(attempt);
            }
            StandbyInput::Cancel(attempt) if self.attempt == Some(attempt) => self.attempt = None,
            StandbyInput::Doubt(nonce) if is_following && self.terms.witness.is_some() => {
                (self.nonce, self.stage) = (nonce, Stage::Checking { is_dismissing: false });
            }
            StandbyInput::Serve => (self.stage, self.attempt) = (Stage::Rescued, None),
            _ => {}
        }
        self
    }

    /// What it says to the authority's `question`, once it has handled that.
    pub fn answer(&self, question: &Question<W>) -> Answer {
        let stored = match question {
            Question::Terms { terms, .. } => Some(Stored {
                asked: terms.serial,
                serial: self.terms.serial,
                are_same: *terms == self.terms,
            }),
            _ => None,
        };
        match (self.stage, self.attempt) {
            (Stage::New, _) => Answer::Who(self.nonce),
            (Stage::Checking { .. }, _) => Answer::Abstain,
            (Stage::Following, None) => Answer::Renewed(stored),
            (Stage::Leaving | Stage::Dismissed, _) => Answer::Dismissed,
            (Stage::Following | Stage::Orphaned | Stage::Rescued, _) => Answer::Refused,
        }
    }

    /// It `is_appointed` until the chain ends the appointment.
    pub fn poll(
        &self,
        (is_appointed, seat): (bool, Seat),
        heard: impl Fn(Party<&W>) -> Option<Heard<W>>,
    ) -> Vec<Output<W, StandbyInput<W>>> {
        let ask = |party: Party<&W>| {
            let last = heard(party.clone());
            let mut release = match last.as_ref().map(|it| &it.answer) {
                Some(Answer::Words { attempts, .. }) => attempts.clone(),
                _ => Vec::new(),
            };
            let may_release = matches!(self.stage, Stage::Following | Stage::Leaving);
            release.retain(|it| may_release && Some(*it) != self.attempt);
            let (asker, attempt, echo) = (self.nonce, self.attempt, last.and_then(Heard::echo));
            Output::Ask(party.cloned(), Question::Fence { asker, attempt, release, echo, seat })
        };
        let all =
            || Vec::from_iter(self.terms.witnesses().map(Party::Witness).chain([Party::Authority]));
        let is_over = !is_appointed && self.attempt.is_none();
        let (parties, input) = match (self.stage, &self.terms.witness) {
            (Stage::Following, _) => (all(), is_over.then_some(StandbyInput::Dismiss)),
            (Stage::Leaving, _) => {
                let is_gone =
                    heard(Party::Authority).is_some_and(|it| it.answer == Answer::Abstain);
                (all(), is_gone.then_some(StandbyInput::Leave))
            }
            (Stage::Orphaned, _) if !is_over => (all(), None),
            (Stage::Checking { .. }, Some(witness)) if !is_over => {
                let (asker, serial) = (self.nonce, self.terms.serial);
                let checked = self.words(heard(Party::Witness(witness))).map(|(words, _)| {
                    StandbyInput::Checked { asker, serial, has_word: !words.is_empty() }
                });
                (vec![Party::Witness(witness)], checked)
            }
            _ => return Vec::new(),
        };
        parties.into_iter().map(ask).chain(input.map(Output::Store)).collect()
    }

    /// The words in an answer to this very row, and whether they bind.
    fn words(&self, heard: Option<Heard<W>>) -> Option<(Vec<Attempt>, bool)> {
        match heard? {
            Heard {
                question: Question::Fence { asker, .. },
                answer: Answer::Words { attempts, are_binding },
                ..
            } if asker == self.nonce => Some((attempts, are_binding)),
            _ => None,
        }
    }

    /// Whether a witness has refused its word, since the group has gone on to another server.
    pub fn is_behind(&self, heard: impl Fn(Party<&W>) -> Option<Heard<W>>) -> bool {
        let refuses = |it: Heard<W>| {
            matches!(it.question, Question::Fence { attempt, .. } if attempt == self.attempt)
                && it.answer == Answer::Refused
        };
        self.terms.witnesses().any(|it| heard(Party::Witness(it)).is_some_and(refuses))
    }

    /// Whether each witness has answered, and backs no lease. So it does once it has stored a dismissal.
    pub fn is_disowned(&self, heard: impl Fn(Party<&W>) -> Option<Heard<W>>) -> bool {
        let disowns = |it| self.words(heard(Party::Witness(it))).is_some_and(|(_, binds)| !binds);
        self.witnesses().is_some_and(|mut all| all.all(disowns))
    }

    /// What the rescue that is under way has been promised so far.
    pub fn fence(&self, heard: impl Fn(Party<&W>) -> Option<Heard<W>>) -> Option<Fence> {
        let attempt = self.attempt?;
        let has_promised = |party| {
            self.words(heard(party)).is_some_and(|(words, binds)| binds && words.contains(&attempt))
        };
        if has_promised(Party::Authority) {
            return Some(Fence::Authority);
        }
        self.witnesses()?.map(Party::Witness).all(has_promised).then_some(Fence::Witnesses)
    }
}
