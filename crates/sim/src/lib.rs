//! A seeded simulation of the real server and client, on a simulated network, disks and clocks.
//!
//! A seed fixes a world, what its users do and what goes wrong. Everything that clients are told is
//! recorded, and checked at the end against each [`Rule`]. See this crate's README.
//!
//! ```
//! assert_eq!(guildhall_sim::run(1).violations, []);
//! ```

mod actions;
mod aftermath;
mod blame;
mod cast;
mod channels;
mod check;
mod crowd;
mod delivered;
mod dice;
mod dishonest;
mod door;
mod faults;
mod fronts;
mod handoffs;
mod lineups;
mod marker;
mod model;
mod numbers;
mod operator;
mod outboxes;
mod placements;
mod plan;
mod record;
#[cfg(test)]
mod regressions;
mod replays;
mod report;
mod restores;
mod run;
mod settle;
mod slips;
mod sockets;
mod stage;
mod stampede;
mod story;
mod sweep;
#[cfg(test)]
mod switch;
mod tails;
mod takedowns;
mod tally;
mod thieves;
mod wake_ups;
mod wire;

use cast::Cast;
pub use crowd::{Crowd, Trouble, crowd};
pub use guildhall_judge::{Rule, Violation};
pub use report::{Coverage, Report};
pub use run::{run, run_focused, run_with};
use stage::Stage;
pub use stampede::{Outage, Stampede, stampede};
pub use sweep::sweep;
