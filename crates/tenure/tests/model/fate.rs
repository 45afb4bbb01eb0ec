//! One copy beside a group that is written, moved, damaged and restored. The copy's server hears of
//! the chain late, and any question may go unanswered.
//!
//! It takes the chain's word for a loss, so a rollback that nobody declares is left out.

use guildhall_tenure::fate::{Course, Facts, Fate, Question, Stage};

use crate::search::{Model, search};

/// Commits and texts, one bit each.
type Items = u8;
const ALL: Items = 0b111;
/// Those in circles that the owner is not in.
const HIDDEN: Items = 0b100;

#[derive(Clone, Hash)]
struct World {
    group: Items,
    /// Whether the group's server has it on all its replicas.
    is_safe: bool,
    course: Course,
    is_abandoned: bool,
    /// `None` once it is erased.
    copy: Option<(Stage, Items)>,
    /// The course that the copy's server has heard of.
    heard: Course,
    fault: Option<&'static str>,
    /// A planted fault: a loss passes for a handoff.
    overlooks_losses: bool,
}

impl World {
    fn new(stage: Stage) -> Self {
        let course = if stage == Stage::Released { Course::Moved } else { Course::Stays };
        Self {
            group: 1,
            is_safe: stage != Stage::Released,
            course,
            is_abandoned: false,
            copy: Some((stage, 1)),
            heard: course,
            fault: None,
            overlooks_losses: false,
        }
    }

    /// Asks until it knows the copy's fate, and carries that out. Whoever answers shows its chain.
    fn decide(&mut self) {
        let Some((stage, items)) = self.copy else { return };
        let facts = |course| match course {
            Course::Lost if self.overlooks_losses => Facts::new(stage, Course::Moved),
            course => Facts::new(stage, course),
        };
        if matches!(facts(self.heard).fate(), Fate::Ask(_)) {
            self.heard = self.course;
        }
        let (mut facts, is_covered) = (facts(self.heard), items & !self.group == 0);
        while let Fate::Ask(question) = facts.fate() {
            let answer = match question {
                Question::IsAbandoned => self.is_abandoned,
                Question::IsSafe => self.is_safe,
                Question::IsCovered => is_covered,
                Question::IsHidden => items & !self.group & !HIDDEN == 0,
            };
            facts = facts.answered(question, answer);
        }
        match facts.fate() {
            Fate::Shelve => self.copy = Some((Stage::Shelved, items)),
            Fate::Veil => self.copy = Some((Stage::Veiled, items)),
            Fate::Erase => {
                self.copy = None;
                // A copy that was passed by may go at once, before its server hears of a later loss.
                let is_unaware = self.heard != self.course;
                let is_given_up = stage == Stage::Partial || self.heard == Course::Dismissed;
                if !(is_covered || is_unaware || is_given_up) {
                    self.fault = Some("it erases a copy that has more");
                }
                let is_stopped =
                    !matches!(stage, Stage::Partial | Stage::Standby | Stage::Promised);
                if !self.is_safe && is_stopped {
                    self.fault = Some("it erases what may be the last copy");
                }
            }
            Fate::Keep | Fate::Ask(_) => {}
        }
    }

    /// Whether the copy outlasts two looks, although the group is safe elsewhere with all of it.
    fn lingers(&self) -> bool {
        let is_unwanted = self.course != Course::Stays || self.is_abandoned;
        let mut after = Self { heard: self.course, ..self.clone() };
        (0..2).for_each(|_| after.decide());
        is_unwanted && self.is_safe && after.copy.is_some_and(|(_, it)| it & !self.group == 0)
    }

    /// Whether the owner would find a copy after the next look only if it has a hidden item.
    fn shows_hidden(&self) -> bool {
        let is_found = |items: &dyn Fn(Items) -> Items| {
            let mut after = Self { copy: self.copy.map(|it| (it.0, items(it.1))), ..self.clone() };
            after.decide();
            after.copy.is_some_and(|(stage, _)| stage != Stage::Veiled)
        };
        is_found(&|it| it | HIDDEN) != is_found(&|it| it & !HIDDEN)
    }
}

impl Model for World {
    type Step = &'static str;

    fn steps(&self) -> Vec<(Self::Step, Self)> {
        let Some((stage, _)) = self.copy else { return Vec::new() };
        let mut steps = Vec::new();
        let mut step = |name, change: &dyn Fn(&mut Self)| {
            let mut after = self.clone();
            change(&mut after);
            steps.push((name, after));
        };
        step("look", &Self::decide);
        step("hear the chain", &|it| it.heard = it.course);
        step("reach all replicas", &|it| it.is_safe = true);
        step("write", &|it| it.group = (it.group << 1 | 1) & ALL);
        for kept in 0..=ALL {
            step("go on by a loss", &|it| {
                (it.group, it.is_safe) = (it.group & kept, false);
                it.course = if it.course == Course::Dismissed { it.course } else { Course::Lost };
            });
        }
        if self.course != Course::Stays {
            return steps;
        }
        if matches!(stage, Stage::Partial | Stage::Standby | Stage::Promised) {
            step("feed", &|it| it.copy = Some((stage, it.group)));
        }
        let becomes = |stage| move |it: &mut Self| it.copy.as_mut().unwrap().0 = stage;
        match stage {
            Stage::Standby => step("dismiss", &|it| it.course = Course::Dismissed),
            _ => step("hand on", &|it| (it.course, it.is_safe) = (Course::Moved, false)),
        }
        match stage {
            Stage::Partial if !self.is_abandoned => {
                step("promise", &becomes(Stage::Promised));
                step("reach a cut", &becomes(Stage::Standby));
            }
            Stage::Promised => step("restore the target", &becomes(Stage::Held)),
            Stage::Shelved => {
                step("go back, and give a receipt", &|it| it.copy = Some((stage, ALL)))
            }
            _ => {}
        }
        if matches!(stage, Stage::Partial | Stage::Promised | Stage::Held) {
            step("abort", &|it| it.is_abandoned = true);
        }
        steps
    }

    fn fault(&self) -> Option<&'static str> {
        let lingers = self.lingers().then_some("it keeps a copy that has nothing more");
        self.fault.or(lingers).or(self.shows_hidden().then_some("it shows a hidden item"))
    }
}

const STARTS: [Stage; 3] = [Stage::Partial, Stage::Released, Stage::Shelved];

#[test]
fn a_copy_goes_as_soon_as_it_has_nothing_more_and_no_sooner() {
    let mut stages = std::collections::HashSet::new();
    for stage in STARTS {
        search(World::new(stage), |it| _ = stages.insert(it.copy.map(|it| it.0))).unwrap();
    }
    assert_eq!(stages.len(), 8, "every stage, and the erasure");
}

#[test]
fn a_server_that_takes_a_loss_for_a_handoff_is_caught() {
    for stage in [Stage::Partial, Stage::Released] {
        let fault = search(World { overlooks_losses: true, ..World::new(stage) }, |_| {});
        assert!(fault.unwrap_err().starts_with("it erases a copy that has more"));
    }
}
