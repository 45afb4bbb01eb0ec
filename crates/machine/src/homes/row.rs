//! Which contacts of one home a group keeps.
//!
//! A home may run at two places, as when its backup is tried on another machine. Nothing says which
//! of them will go on, so a card replaces only those with which it shares an address. Any member can
//! name any addresses, so their word counts only while there is no card, and displaces none that
//! has answered.

use std::cmp::Ordering;

use guildhall_protocol::limits::HOME_CONTACTS_MAX;
use guildhall_protocol::{Contact, Content, Hint, PublicKey};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Kept {
    pub contact: Contact,
    /// This tenure has called the home at these addresses, and the home has filed its chain.
    pub is_told: bool,
}

impl Kept {
    pub fn untold(contact: Contact) -> Self {
        Self { contact, is_told: false }
    }

    pub fn hint(&self) -> &Hint {
        self.contact.hint()
    }

    fn shares_an_address_with(&self, other: &Hint) -> bool {
        self.hint().addresses.iter().any(|address| other.addresses.contains(address))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HomeRow {
    /// The tenure in which the group came to know the home.
    pub since: u32,
    /// Oldest first, and never none.
    pub kept: Vec<Kept>,
}

impl HomeRow {
    pub fn is_told(&self) -> bool {
        self.kept.iter().any(|kept| kept.is_told)
    }

    /// What the stream says of `home`, whose row this is.
    pub fn entry(&self, home: PublicKey) -> Content {
        Content::Home { home, contacts: self.kept.iter().map(|it| it.contact.clone()).collect() }
    }

    pub(super) fn untold(&self) -> Self {
        let kept = self.kept.iter().map(|kept| Kept::untold(kept.contact.clone()));
        Self { kept: kept.collect(), ..*self }
    }

    pub(super) fn wants(&self, contact: &Contact) -> bool {
        let (hint, serial) = (contact.hint(), contact.serial());
        let stands_for_it = |kept: &Kept| match (kept.contact.serial(), serial) {
            (None, None) => kept.hint() == hint,
            (None, Some(_)) => false,
            (Some(_), None) => true,
            (Some(ours), Some(theirs)) => match ours.cmp(&theirs) {
                Ordering::Less => kept.hint() == hint,
                Ordering::Equal => true,
                Ordering::Greater => kept.shares_an_address_with(hint),
            },
        };
        let told = self.kept.iter().filter(|kept| kept.is_told).count();
        (serial.is_some() || told < HOME_CONTACTS_MAX) && !self.kept.iter().any(stands_for_it)
    }

    /// Adds one that is wanted. A card has the home's other addresses called again, so that those
    /// which no longer answer are the next to make way.
    pub(super) fn add(&mut self, new: Kept) {
        let is_card = new.contact.serial().is_some();
        if is_card {
            let stays =
                |it: &Kept| it.contact.serial().is_some() && !it.shares_an_address_with(new.hint());
            self.kept.retain(stays);
        }
        if self.kept.len() >= HOME_CONTACTS_MAX {
            self.kept.remove(self.kept.iter().position(|kept| !kept.is_told).unwrap_or(0));
        }
        self.kept.iter_mut().for_each(|kept| kept.is_told &= !is_card);
        self.kept.push(new);
        self.kept.sort_by_key(|kept| kept.contact.serial());
    }
}

#[cfg(test)]
mod tests {
    use guildhall_protocol::{Card, SecretKey};

    use super::*;

    /// `"a:1,b:1"` is a member's word, and `"a:1,b:1#2"` a card with the serial 2.
    fn contact(text: &str) -> Contact {
        let key = SecretKey::from_seed([1; 32]);
        let (addresses, serial) =
            text.split_once('#').map_or((text, None), |it| (it.0, Some(it.1)));
        let addresses = addresses.split(',').map(String::from).collect();
        let hint = Hint { server: key.public(), addresses };
        match serial.map(|serial| serial.parse().unwrap()) {
            Some(serial) => Contact::Card(key.sign(Card {
                hint,
                serial,
                name: String::new(),
                web: None,
                extensions: <_>::default(),
            })),
            None => Contact::Hint(hint),
        }
    }

    /// Those that end in `!` have answered.
    fn assert_keeps(shown: &[&str], expected: &[&str]) {
        let mut row = HomeRow { since: 0, kept: Vec::new() };
        for text in shown {
            let contact = contact(text.trim_end_matches('!'));
            if row.wants(&contact) {
                row.add(Kept { contact, is_told: text.ends_with('!') });
            }
        }
        let kept = Vec::from_iter(row.kept.into_iter().map(|kept| kept.contact));
        assert_eq!(kept, Vec::from_iter(expected.iter().map(|text| contact(text))), "{shown:?}");
    }

    #[test]
    fn a_card_is_news_only_with_other_addresses_and_no_later_card_of_those() {
        assert_keeps(&["old:1#5", "old:1#6", "old:1,new:1#4"], &["old:1#5"]);
        assert_keeps(&["old:1#5", "new:1#6"], &["old:1#5", "new:1#6"]);
    }

    #[test]
    fn a_card_replaces_only_those_that_share_an_address() {
        let shown = ["a:1,b:1#2", "x:1#3", "b:1,c:1#4", "y:1#1"];
        assert_keeps(&shown, &["y:1#1", "x:1#3", "b:1,c:1#4"]);
    }

    #[test]
    fn a_members_word_counts_only_until_the_home_has_spoken() {
        assert_keeps(&["a:1", "a:1", "b:1"], &["a:1", "b:1"]);
        assert_keeps(&["a:1", "b:1!", "c:1#1", "d:1"], &["c:1#1"]);
    }

    #[test]
    fn a_members_word_displaces_no_address_that_has_answered() {
        let flood = ["a:1!", "b:1", "c:1", "d:1", "e:1", "f:1"];
        assert_keeps(&flood, &["a:1", "d:1", "e:1", "f:1"]);
        assert_keeps(&["a:1!", "b:1!", "c:1!", "d:1!", "e:1"], &["a:1", "b:1", "c:1", "d:1"]);
    }
}
