//! Homes' cards as formats 1 to 3 kept them: beside the group-wide stream, by commands of their own.

use std::sync::Arc;

use guildhall_protocol::{Card, Contact, Signed};
use serde::Deserialize;

use crate::homes::{HomeRow, HomeRows, Homes, Kept};

/// Cards that formats 1 and 2 kept for one group.
const CARDS_MAX: usize = 4096;

/// A row of a tenure's table.
#[derive(Deserialize)]
pub struct HomeCard {
    card: Signed<Card>,
    is_told: bool,
}

/// Format 2 named a card by its server, and format 3 by that and its serial. Neither noted since
/// when a home is known.
pub fn rows<Name>(cards: Vec<(Name, HomeCard)>) -> HomeRows {
    let mut rows = HomeRows::new();
    for (_, HomeCard { card, is_told }) in cards {
        let new = || Arc::new(HomeRow { since: 0, kept: Vec::new() });
        let row = Arc::make_mut(rows.entry(card.value.hint.server).or_insert_with(new));
        row.kept.push(Kept { contact: Contact::Card(card), is_told });
    }
    rows
}

impl Homes {
    /// Formats 1 and 2 kept one card of each home.
    pub(crate) fn keep_as_logged(&mut self, cards: Vec<Arc<Signed<Card>>>, is_one_each: bool) {
        for card in cards {
            let new = Kept::untold(Contact::Card(Arc::unwrap_or_clone(card)));
            let home = new.hint().server;
            if is_one_each {
                let is_wanted = match self.rows.get(&home).map(|row| &row.kept[0]) {
                    Some(old) => {
                        old.contact.serial() < new.contact.serial() && old.hint() != new.hint()
                    }
                    None => self.rows.len() < CARDS_MAX,
                };
                if !is_wanted {
                    continue;
                }
                self.rows.remove(&home);
            }
            self.keep(new, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use guildhall_protocol::{Hint, PublicKey, SecretKey};

    use super::*;
    use crate::fixture::{TENURE, chain, key};
    use crate::{Changes, Command, Group, HomeStep, Phase, TenureId, TenureState, View};

    fn card(number: usize, addresses: &str, serial: u64) -> Arc<Signed<Card>> {
        let server = PublicKey(std::array::from_fn(|at| number.to_le_bytes()[at % 2]));
        let hint = Hint { server, addresses: addresses.split(',').map(String::from).collect() };
        let card =
            Card { hint, serial, name: String::new(), web: None, extensions: <_>::default() };
        Arc::new(SecretKey::from_seed([1; 32]).sign(card))
    }

    /// The serials of those of `cards` that a command of `format` keeps.
    fn kept(format: u8, cards: &[Arc<Signed<Card>>]) -> Vec<u64> {
        let tenure = TenureId::current(&chain());
        let mut group =
            Group::new(TenureState::new(tenure, 0, chain(), key(TENURE), Phase::Serving));
        cards.iter().for_each(|card| group.homes.moved(None, Some(card.value.hint.server)));
        let mut view = View::default();
        view.groups.insert(tenure, Arc::new(group));
        view.replay_as(format);
        let keep = Command::Homes { tenure, step: HomeStep::Keep(cards.to_vec()) };
        view.apply(0, keep, &mut Changes::default());
        view.groups[&tenure].homes.contacts().filter_map(|kept| kept.contact.serial()).collect()
    }

    #[test]
    fn an_earlier_formats_log_keeps_the_cards_that_it_did() {
        let shown = [("a:1,b:1", 2), ("x:1", 3), ("b:1,c:1", 4), ("y:1", 1)];
        let cards = shown.map(|(addresses, serial)| card(0, addresses, serial));
        assert_eq!([kept(2, &cards), kept(3, &cards)], [vec![4], vec![1, 3, 4]]);
        let cards = Vec::from_iter((0..=4096).map(|number| card(number, "home:1", 1)));
        assert_eq!([kept(2, &cards).len(), kept(3, &cards).len()], [4096, 4097]);
    }
}
