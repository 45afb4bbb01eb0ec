//! Private: a member reads only what they may, and what is purged is gone.

pub mod access;
pub mod blocks;
mod carried_seals;
pub mod circles;
pub mod ended_access;
pub mod erasure;
pub mod homes;
pub mod many_circles;
pub mod names;
pub mod offered_names;
mod old_seals;
mod privacy;
pub mod timing;
pub mod trunks;
mod weighing;
