//! How far the chains and the accounts may grow. Neither is ever dropped.
//!
//! Anyone can make up a chain of any length, and honest ones are short. So each [`Length`] has room of
//! its own, and a user can bring too few groups to fill that of the shorter ones.

use guildhall_machine::Known;
use guildhall_machine::footprint::{self, Length};
use guildhall_protocol::Problem;

use super::{Booking, Memory};
use crate::Load;

const LONG_CHAINS_BYTES_MAX: u64 = 128 << 20;
/// The parts of the memory for chains that are not filed, and for accounts.
const UNFILED_DIVISOR: u64 = 32;
const ACCOUNTS_DIVISOR: u64 = 16;
const RULING_BYTES: u64 = 656;
/// With this much memory for each, a user's groups take about a quarter of the room for chains of
/// medium length. Each of three replicas lets them bring so many.
const INTRODUCTION_BYTES: u64 = 4 << 20;

impl Memory {
    fn chains_limit_bytes(&self, length: Length) -> u64 {
        match length {
            Length::Short => self.least_bytes() / 8,
            Length::Medium => self.least_bytes() / 16,
            Length::Long => (self.least_bytes() / 32).min(LONG_CHAINS_BYTES_MAX),
        }
    }

    fn room_for_chains(&self, length: Length) -> Option<u64> {
        let held = self.logs.iter().map(|log| log.footprint().of_chains(length)).sum();
        self.chains_limit_bytes(length).checked_sub(held)
    }

    /// Lets `known` be filed in place of `filed`. One that stays short always is, so that a home
    /// which is full of chains still keeps what it is told of its groups' handoffs.
    pub(crate) async fn book_chain(
        &self,
        filed: Option<&Known>,
        known: &Known,
    ) -> Result<Option<Booking<'_>>, Problem> {
        let length = Length::of(known);
        if filed.is_some_and(|filed| length == Length::Short || filed.records() >= known.records())
        {
            return Ok(None);
        }
        let most = async || {
            let room = self.room_for_chains(length);
            // Three replicas let commands in at once.
            room.map(|room| room / 3).ok_or_else(|| self.refuse(Load::ChainMemory))
        };
        self.chains[length as usize].book(footprint::of_known(known), most).await.map(Some)
    }

    /// What the chains that wait to be filed may take.
    pub(crate) fn unfiled_limit_bytes(&self) -> u64 {
        self.least_bytes() / UNFILED_DIVISOR
    }

    /// How many groups one user may bring to this replica.
    pub fn introductions_max(&self) -> u32 {
        (self.least_bytes() / INTRODUCTION_BYTES).clamp(256, 2048) as u32
    }

    /// Refuses unless there is room for another account.
    pub fn check_account(&self) -> Result<(), Problem> {
        self.has_room_for_account().then_some(()).ok_or_else(|| self.refuse(Load::AccountMemory))
    }

    /// Refuses unless vaults may grow. They get half of the accounts' room, so they never fill it.
    pub fn check_vault(&self) -> Result<(), Problem> {
        self.check_vaults(2)
    }

    /// Refuses unless a vault may gain read markers. They leave half of the vaults' room to recovery.
    pub fn check_markers(&self) -> Result<(), Problem> {
        self.check_vaults(4)
    }

    /// Refuses unless another device may wait to be woken. Those get as much as accounts.
    pub fn check_sleeper(&self) -> Result<(), Problem> {
        let has_room =
            self.logs[0].view().sleepers_footprint() < self.least_bytes() / ACCOUNTS_DIVISOR;
        has_room.then_some(()).ok_or_else(|| self.refuse(Load::AccountMemory))
    }

    /// Whether another user's replacement may be kept. Those get an eighth as much as accounts.
    pub fn has_room_for_replacement(&self) -> bool {
        let held = self.logs[0].view().rulings.len() as u64 * RULING_BYTES;
        held < self.least_bytes() / ACCOUNTS_DIVISOR / 8
    }

    /// Whether a home or a witness may keep more [rows](guildhall_machine::KeyRow). They get as much as accounts,
    /// and this one may use that over `divisor`.
    pub fn has_room_for_key_rows(&self, divisor: u64) -> bool {
        let held = self.logs[0].view().key_rows.len() as u64 * guildhall_machine::KEY_ROW_BYTES;
        held < self.least_bytes() / ACCOUNTS_DIVISOR / divisor
    }

    fn check_vaults(&self, divisor: u64) -> Result<(), Problem> {
        let held = self.logs[0].view().vaults.footprint();
        let has_room =
            held < self.least_bytes() / ACCOUNTS_DIVISOR / divisor && self.has_room_for_account();
        has_room.then_some(()).ok_or_else(|| self.refuse(Load::AccountMemory))
    }

    fn has_room_for_account(&self) -> bool {
        let view = self.logs[0].view();
        let held = footprint::of_accounts(view.accounts.len()) + view.vaults.footprint();
        held < self.least_bytes() / ACCOUNTS_DIVISOR
    }

    /// What honest users would be refused for want of memory, in an operator's words.
    pub fn lacks_room_for(&self) -> Vec<&'static str> {
        let rooms = [
            ("accounts", self.has_room_for_account()),
            ("groups", self.has_room_for_founding()),
            ("chains of its users' groups", self.room_for_chains(Length::Short).is_some()),
        ];
        rooms.into_iter().filter(|(_, has_room)| !has_room).map(|(what, _)| what).collect()
    }
}
