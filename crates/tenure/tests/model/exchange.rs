//! An answer that stands unasked is as good as one that was just given.

use guildhall_tenure::lease::{Answer, Exchange, Journal, LeaseId, Question, Reply};

/// An asker, and a server that renews every row but the `refused`. Time counts rounds.
struct Pair {
    exchange: Exchange<u8, u32>,
    journal: Journal,
    refused: Vec<u64>,
    now: u32,
}

fn id(name: u64) -> LeaseId {
    LeaseId { name, secret: [7; 16] }
}

impl Pair {
    fn with_rows(rows: u64) -> Self {
        let (exchange, journal) = (Exchange::default(), Journal::new(1));
        let mut pair = Self { exchange, journal, refused: Vec::new(), now: 0 };
        (0..rows).for_each(|name| pair.exchange.ask(id(name), Question::Peek));
        while pair.round() > 0 {}
        pair
    }

    /// Returns how many questions it took.
    fn round(&mut self) -> usize {
        self.now += 1;
        let (questions, _) = self.exchange.poll();
        let answer = |(id, _): &(LeaseId, _)| match self.refused.contains(&id.name) {
            true => (Answer::Refused, true),
            false => (Answer::Renewed(None), true),
        };
        let (count, answers) = (questions.len(), questions.iter().map(answer).collect());
        let changed = self.exchange.version().and_then(|it| self.journal.since(it));
        let reply = Reply { time: None, version: self.journal.version(), changed, answers };
        self.exchange.handle((questions, self.now), reply);
        count
    }

    fn was_just_renewed(&self, name: u64) -> bool {
        let heard = self.exchange.heard(id(name), |asked| asked == self.now).unwrap();
        heard.is_fresh && heard.answer == Answer::Renewed(None)
    }
}

#[test]
fn a_round_with_no_questions_renews_all_rows_but_those_that_have_changed() {
    let mut pair = Pair::with_rows(20_000);
    pair.refused.push(5);
    pair.journal.note(5);
    assert_eq!(pair.round(), 0);
    assert!((0..20_000).all(|name| pair.was_just_renewed(name) == (name != 5)));
    assert_eq!([pair.round(), pair.round()], [1, 0]);
    assert!(!pair.was_just_renewed(5));
}

#[test]
fn a_server_that_cannot_tell_what_has_changed_renews_only_what_is_asked() {
    for has_restarted in [false, true] {
        let mut pair = Pair::with_rows(3000);
        pair.refused.push(2999);
        match has_restarted {
            true => pair.journal = Journal::new(2),
            false => (2999..100_000).for_each(|name| pair.journal.note(name)),
        }
        while pair.round() > 0 || pair.exchange.is_due() {
            assert!(!pair.was_just_renewed(2999));
        }
        assert!((0..2999).all(|name| pair.was_just_renewed(name)));
    }
}
