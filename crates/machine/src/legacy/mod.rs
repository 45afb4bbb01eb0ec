//! What earlier releases stored otherwise than this one, and how each type becomes today's.

pub mod cards;
pub mod format1;
pub mod format2;
pub mod format3;
mod late_joins;
mod standbys;
#[cfg(test)]
mod tests;
mod vaults;
