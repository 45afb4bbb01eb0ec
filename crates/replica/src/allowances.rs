//! A user must be able to replace their key and to join, whatever has become of their quota. Yet
//! each has the authority commit far more than the request holds. So a few an hour are free, and only
//! the rest count against the quota.
//!
//! Each [`Cause`] has its own allowance, so a thief without the phrase cannot spend that for keys.

use std::collections::HashMap;

use guildhall_flow::Tallies;
use guildhall_machine::{Cause, Caused, Charge, FREE_PER_HOUR};
use guildhall_protocol::{GroupId, PublicKey, Time};
use parking_lot::Mutex;

type Account = ((GroupId, PublicKey), Cause);

/// Those of one log's groups.
pub struct Allowances(Mutex<Books>);

struct Books {
    used: Tallies<Account>,
    /// What this replica has let in and not applied yet, each with its number if it is a key.
    under_way: HashMap<Account, Vec<Option<u32>>>,
}

impl Default for Allowances {
    fn default() -> Self {
        Self(Books { used: Tallies::new(1), under_way: HashMap::new() }.into())
    }
}

/// Held until its command has been applied.
pub struct Place<'a> {
    allowances: &'a Allowances,
    account: Account,
    number: Option<u32>,
    /// How long it is until one is free, unless this one is.
    pub wait_s: Option<u32>,
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let under_way = &mut self.allowances.0.lock().under_way;
        let mut all = under_way.remove(&self.account).unwrap_or_default();
        all.extract_if(.., |number| *number == self.number).next();
        under_way.extend((!all.is_empty()).then_some((self.account, all)));
    }
}

impl Allowances {
    /// Counts what was applied, and returns what of it was not free.
    pub(crate) fn count(&self, caused: &[Caused], now: Time) -> Vec<Charge> {
        let is_paid = |it: &&Caused| {
            let (used, account) = (&mut self.0.lock().used, (it.charge.0, it.cause));
            let is_paid = used.wait_s(&account, FREE_PER_HOUR - 1, now).is_some();
            used.add(account, u64::from(!is_paid), now);
            is_paid
        };
        caused.iter().filter(is_paid).map(|it| it.charge).collect()
    }

    /// Every request under a new key brings that key, so those with one `number` count as one.
    pub(crate) fn book(&self, caused: &Caused, number: Option<u32>, now: Time) -> Place<'_> {
        let (Books { used, under_way }, account) =
            (&mut *self.0.lock(), (caused.charge.0, caused.cause));
        let all = under_way.entry(account).or_default();
        let others = all.iter().filter(|other| number.is_none() || **other != number).count();
        all.push(number);
        let left = (FREE_PER_HOUR - 1).checked_sub(others as u64);
        let is_free = left.is_some_and(|left| used.wait_s(&account, left, now).is_none());
        let wait_s = || used.wait_s(&account, FREE_PER_HOUR - 1, now).unwrap_or(1);
        Place { allowances: self, account, number, wait_s: (!is_free).then(wait_s) }
    }
}
