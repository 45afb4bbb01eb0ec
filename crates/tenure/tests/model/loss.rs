//! A loss begins only on its grounds, whatever the log files between two steps, and every try ends.

use guildhall_tenure::loss::{Facts, Loss, Refusal, Risk, Seat, Step};

use crate::search::{Model, search};

/// No try takes more: one of each that reports back, and the last.
const STEPS_MAX: u8 = 6;

#[derive(Clone, Hash)]
struct World {
    loss: Loss,
    risk: Risk,
    facts: Facts,
    /// What has truly happened.
    has_heard: bool,
    is_alone: bool,
    is_fenced: bool,
    /// The facts on which a loss was stored.
    stored: Option<Facts>,
    is_shown: bool,
    steps: u8,
}

fn all_facts() -> impl Iterator<Item = Facts> {
    let seats = [Seat::Authority, Seat::Standby, Seat::Other, Seat::Chosen];
    let flaws = [None, Some(Refusal::OtherBranch), Some(Refusal::Torn)];
    let with = move |seat, flaw| {
        (0..16).map(move |bits| {
            let [has_right, is_outranked, is_disputed, is_filed] =
                [1, 2, 4, 8].map(|it| bits & it != 0);
            Facts { seat, has_right, is_outranked, is_disputed, flaw, is_filed }
        })
    };
    seats.into_iter().flat_map(move |seat| flaws.into_iter().flat_map(move |flaw| with(seat, flaw)))
}

impl Model for World {
    type Step = (Step, bool, Facts);

    fn steps(&self) -> Vec<(Self::Step, Self)> {
        let step = self.loss.poll(&self.facts);
        let ends: &[bool] = match step {
            Step::Ask | Step::Watch | Step::Fence | Step::Show => &[true, false],
            Step::Store => &[true],
            Step::Begin | Step::Declare | Step::Refuse(_) => &[],
        };
        let after = |has_succeeded: bool, facts| {
            let mut after = Self { facts, steps: self.steps + 1, ..self.clone() };
            after.loss.handle(step, has_succeeded);
            after.has_heard |= step == Step::Ask && has_succeeded;
            after.is_alone |= step == Step::Watch && has_succeeded;
            after.is_fenced |= step == Step::Fence && has_succeeded;
            after.is_shown |= step == Step::Show && has_succeeded;
            after.stored = after.stored.or((step == Step::Store).then_some(self.facts));
            ((step, has_succeeded, facts), after)
        };
        ends.iter().flat_map(|end| all_facts().map(|facts| after(*end, facts))).collect()
    }

    fn fault(&self) -> Option<&'static str> {
        let (facts, is_safe) = (self.facts, self.risk == Risk::None);
        let step = self.loss.poll(&facts);
        let signs = matches!(step, Step::Store | Step::Declare);
        let is_sound = facts.has_right && !facts.is_disputed && facts.flaw.is_none();
        let has_word = match facts.seat {
            Seat::Standby => self.is_fenced,
            Seat::Other => false,
            Seat::Authority => self.has_heard && self.is_alone,
            Seat::Chosen => self.has_heard,
        };
        let faults = [
            (self.steps >= STEPS_MAX, "the try goes on for ever"),
            (signs && !is_sound, "a loss is signed without grounds"),
            (signs && is_safe && (!has_word || facts.is_outranked), "a fork is risked unasked"),
            (signs && self.stored.is_some(), "a second loss is signed"),
            (
                step == Step::Store && facts.seat != Seat::Authority,
                "a failed loss can take a group later",
            ),
            (
                step == Step::Declare && facts.seat == Seat::Authority,
                "a later restore can miss a loss",
            ),
            (
                step == Step::Begin && is_safe && !facts.is_filed && !self.is_shown,
                "nobody has filed it",
            ),
        ];
        faults.into_iter().find_map(|(is_so, fault)| is_so.then_some(fault))
    }
}

#[test]
fn from_any_facts_and_through_any_change_of_them() {
    for risk in [Risk::None, Risk::Fork] {
        let mut begins = std::collections::HashSet::new();
        for facts in all_facts() {
            let (loss, stored) = (Loss::new(risk), None);
            let start = World {
                loss,
                risk,
                facts,
                has_heard: false,
                is_alone: false,
                is_fenced: false,
                stored,
                is_shown: false,
                steps: 0,
            };
            let note = |it: &World| {
                let goes_on = matches!(it.loss.poll(&it.facts), Step::Begin | Step::Declare);
                let seat = it.stored.unwrap_or(it.facts).seat;
                begins.extend((goes_on && !it.facts.is_filed).then_some(seat));
            };
            search(start, note).unwrap();
        }
        assert_eq!(begins.len(), if risk == Risk::Fork { 4 } else { 3 });
    }
}
