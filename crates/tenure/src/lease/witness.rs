//! The witness's row. It holds nothing of the group, not even its id.

use serde::{Deserialize, Serialize};

use super::{Answer, Attempt, Nonce, Question, Seat, Standing};

/// A standby releases each word once its rescue has failed, so only a few are ever out.
const WORDS_MAX: usize = 8;

/// Stores whichever comes first, a word or the dismissal.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Witness {
    nonce: Nonce,
    has_heard_authority: bool,
    has_heard_standby: bool,
    /// It had heard the standby when it was doubted, so a rescue may rest on it.
    was_paired: bool,
    words: Vec<Attempt>,
    is_dismissed: bool,
    /// The latest that has asked for a lease.
    seat: Seat,
}

impl Witness {
    /// One that has no say yet.
    pub fn new(nonce: Nonce) -> Self {
        Self {
            nonce,
            has_heard_authority: false,
            has_heard_standby: false,
            was_paired: false,
            words: Vec::new(),
            is_dismissed: false,
            seat: 0,
        }
    }

    /// The row may have gone back to before a word. So it takes this name, and renews nothing until the
    /// standby has echoed that, which one that has rescued never does.
    #[must_use]
    pub fn doubted(self, nonce: Nonce) -> Self {
        let was_paired = self.was_paired || self.has_heard_standby;
        Self { nonce, has_heard_standby: false, was_paired, ..self }
    }

    /// The row after `question`.
    pub fn handle<W>(mut self, question: &Question<W>) -> Self {
        match question {
            Question::Renew { standing, echo, seat }
                if self.has_heard_authority || *echo == Some(self.nonce) =>
            {
                // A row before this one may have stored the dismissal, whatever words are out now.
                let is_first = self.words.is_empty() || !self.has_heard_authority;
                self.is_dismissed |= *standing == Standing::Dismissing && is_first;
                (self.has_heard_authority, self.seat) = (true, self.seat.max(*seat));
            }
            Question::Fence { attempt, release, echo, seat, .. }
                if self.has_heard_standby || *echo == Some(self.nonce) =>
            {
                self.words.retain(|it| !release.contains(it));
                // It may likewise have given the word.
                let is_first = !self.is_dismissed && *seat >= self.seat || !self.has_heard_standby;
                let is_new =
                    |it: &Attempt| !self.words.contains(it) && self.words.len() < WORDS_MAX;
                self.words.extend(attempt.filter(|it| is_first && is_new(it)));
                self.has_heard_standby = true;
            }
            _ => {}
        }
        self
    }

    /// What it says to `question`, once it has handled that.
    pub fn answer<W>(&self, question: &Question<W>) -> Answer {
        match question {
            Question::Fence { .. } if !self.has_heard_standby => Answer::Who(self.nonce),
            // A word that is out still binds, but its standby must hear that the group has moved.
            Question::Fence { attempt: Some(_), seat, .. } if *seat < self.seat => Answer::Refused,
            Question::Fence { .. } => Answer::Words {
                attempts: self.words.clone(),
                are_binding: self.has_heard_authority && !self.is_dismissed,
            },
            _ if !self.has_heard_authority => Answer::Who(self.nonce),
            _ if !self.words.is_empty() => Answer::Refused,
            _ if !self.has_heard_standby => Answer::Abstain,
            _ if self.is_dismissed => Answer::Dismissed,
            _ => Answer::Renewed(None),
        }
    }

    /// Whether an authority has asked it for a lease.
    pub fn has_heard_authority(&self) -> bool {
        self.has_heard_authority
    }

    /// Whether its standby has rescued the group, or yet may.
    pub fn threatens(&self) -> bool {
        self.has_heard_authority && (!self.is_dismissed || !self.words.is_empty())
    }

    /// Whether the row may go, now that the asker of `question` has stopped asking that. A word stays
    /// for good, for a standby that goes back to before its rescue.
    pub fn ends_with<W>(&self, question: &Question<W>) -> bool {
        self.words.is_empty()
            && match question {
                Question::Fence { .. } => true,
                // The authority may have handed the group on.
                Question::Renew { .. } => {
                    self.is_dismissed || !(self.has_heard_standby || self.was_paired)
                }
                Question::Peek | Question::Terms { .. } => false,
            }
    }
}

/// K2201
#[test]
fn a_doubted_row_outlasts_the_questions_of_a_server_that_has_handed_the_group_on() {
    let renew = Question::<()>::Renew { standing: Standing::Serving, echo: Some(1), seat: 0 };
    let fence = |nonce, attempt| Question::<()>::Fence {
        asker: 0,
        attempt,
        release: Vec::new(),
        echo: Some(nonce),
        seat: 0,
    };
    let unpaired = Witness::new(1).handle(&renew);
    assert!(unpaired.ends_with(&renew) && unpaired.clone().doubted(2).ends_with(&renew));
    let (row, rescue) = (unpaired.handle(&fence(1, None)).doubted(2), fence(2, Some(7)));
    assert!(!row.ends_with(&renew) && !row.clone().doubted(3).ends_with(&renew));
    let word = Answer::Words { attempts: vec![7], are_binding: true };
    assert_eq!(row.handle(&rescue).answer(&rescue), word);
}
