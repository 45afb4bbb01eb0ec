//! A member finds the group and gets in, whatever has moved, failed or slowed down.

pub mod balancers;
pub mod cards;
pub mod carrying;
pub mod chain_first;
pub mod dead_handshakes;
pub mod delaying_homes;
pub mod failover;
pub mod fronts;
pub mod idle_tails;
pub mod joining;
mod later_kinds;
pub mod loopback;
pub mod lost_links;
pub mod moved_homes;
pub mod moves;
pub mod open_tails;
pub mod retirement;
pub mod retiring;
pub mod set_ups;
pub mod slow_copies;
pub mod slow_links;
pub mod slow_logs;
pub mod slowness;
pub mod statuses;
pub mod telling_homes;
pub mod versions;
pub mod warming;
