//! Reads and changes the [key rows](crate::key_rows).

use guildhall_protocol::{Certificate, GroupId, Hint, PublicKey, Time};

use crate::key_rows::{KeyRow, KeyStep, KeyValue};
use crate::{Outcome, View};

fn first_hint() -> Hint {
    Hint { server: PublicKey::ZERO, addresses: Vec::new() }
}

impl View {
    /// The groups whose authorities have told this home that `user` has joined.
    pub fn joined_by(&self, user: PublicKey) -> impl Iterator<Item = GroupId> {
        let rows = self.key_rows.range(KeyRow::Joined(user, GroupId::ZERO)..);
        rows.map_while(move |(row, _)| match *row {
            KeyRow::Joined(whose, group) if whose == user => Some(group),
            _ => None,
        })
    }

    /// The former homes that lack a move, each with its user and since when, from the user `first` on.
    pub fn untold_homes(&self, first: PublicKey) -> impl Iterator<Item = (PublicKey, &Hint, Time)> {
        self.key_rows.range(KeyRow::Untold(first, first_hint())..).map_while(|it| match it {
            (KeyRow::Untold(user, hint), value) => Some((*user, hint, value.since)),
            _ => None,
        })
    }

    /// The replacements that `server` has left here, from the user `first` on.
    pub fn witnessed_keys(
        &self,
        server: PublicKey,
        first: PublicKey,
    ) -> impl Iterator<Item = (PublicKey, &Certificate)> {
        self.key_rows.range(KeyRow::Witnessed(server, first)..).map_while(move |it| match it {
            (&KeyRow::Witnessed(whose, user), value) if whose == server => {
                Some((user, value.certificate.as_deref()?))
            }
            _ => None,
        })
    }

    pub(crate) fn key_steps(&mut self, steps: Vec<KeyStep>) -> Outcome {
        for step in steps {
            match step {
                KeyStep::Add(KeyRow::Joined(user, _) | KeyRow::Untold(user, _), _)
                    if !self.accounts.has(&user) => {}
                KeyStep::Add(row, certificate) => {
                    let number = |it: &Option<Box<Certificate>>| it.as_ref().map(|it| it.number);
                    let held = self.key_rows.get(&row);
                    if held.is_none_or(|it| number(&it.certificate) < number(&certificate)) {
                        self.key_rows.insert(row, KeyValue { since: self.time, certificate });
                    }
                }
                KeyStep::Told(home, joins) => self.forget_untold(home, joins),
                KeyStep::Remove(row) => _ = self.key_rows.remove(&row),
            }
        }
        Outcome::Done
    }

    /// For a user whose account is closed.
    pub(crate) fn drop_key_rows(&mut self, user: PublicKey) {
        let untold = self.untold_homes(user).take_while(|it| it.0 == user);
        let rows = untold.map(|it| KeyRow::Untold(user, it.1.clone()));
        let rows = rows.chain(self.joined_by(user).map(|group| KeyRow::Joined(user, group)));
        self.key_steps(rows.map(KeyStep::Remove).collect());
    }
}
