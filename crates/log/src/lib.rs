//! A replicated log: Raft behind a start gate that survives old and empty disks.
//!
//! openraft decides who leads and what is committed. Everything around it is here:
//!
//! | Job | Modules |
//! |---|---|
//! | The start rule | `gate` decides, `start` and `asking` carry it out |
//! | Who the replicas are, and where | `membership`, `contacts` |
//! | Changing the voters | `steward` decides, `changes` carries it out; with no leader, `overruling` |
//! | Each commit in two zones | `zones` |
//! | Whether to serve, refill, hold or refuse | `verdict` |
//! | Keeping two histories apart | `history`, `strangers` |
//! | Too few voters with data of their own | `loss` |
//! | A disk that has gone back | `watermarks`; all voters', `cut_off` |
//! | Durable entries and votes | `wal` |
//! | Callers' writes and reads | `proposals`, `next_round`, `rounds`, `reads`; under load, `beat` |
//! | A follower's own view of what is committed | `follower_commit`, over the call of `leader_watch` |
//! | Driving the [`Machine`] | `applier`, `orders`, `refill` |
//! | What these share, calls to peers, and resting | `replica` |
//! | When to campaign, hand over, trim or refuse | `election_timer`, with the figures in `timing` |
//! | Voters that start together | `restarts` |
//! | A leader that holds commits up | `fitness` |
//! | Longer waits under overload | `delays`, `rtt_probe` |
//! | Agreed time | `time`, `clocks`, `pace`, `time_saver` |
//! | Messages between replicas | `wire`, `answers`, `votes`, `echoes` |
//! | openraft's view of all that | `raft` |
//! | Files from before 0.4.0 | [`legacy`] |

mod answers;
mod applier;
mod asking;
mod beat;
mod changes;
mod clocks;
mod config;
mod contacts;
mod cut_off;
mod delays;
mod deltas;
mod echoes;
mod election_timer;
mod entry;
mod fitness;
mod follower_commit;
mod gate;
mod history;
mod leader_watch;
pub mod legacy;
mod lending;
mod log;
mod loss;
mod machine;
mod membership;
mod next_round;
mod orders;
mod outages;
mod overruling;
mod pace;
#[cfg(feature = "planted")]
pub mod planted;
mod position;
mod proposals;
mod raft;
mod reads;
mod refill;
mod replica;
mod restarts;
mod rounds;
mod rtt_probe;
mod start;
mod status;
mod steward;
mod strangers;
mod switch;
mod time;
mod time_saver;
mod timing;
mod trims;
mod verdict;
mod votes;
mod wal;
mod watermarks;
mod wire;
mod zones;

pub use config::{Config, OpenError};
pub use delays::Queueing;
pub use gate::{Origin, Report};
pub use guildhall_flow::Unavailable;
pub use history::History;
pub use lending::Lent;
pub use log::Log;
pub use machine::{Machine, Restarts};
pub use membership::{
    Duty, LacksCommands, Member, Members, Membership, Plan, REPLICAS_MAX, planned_voters, voters_at,
};
pub use proposals::COMMAND_BYTES_MAX;
pub use status::{FollowerStatus, MemberStatus, Phase, Role, Status};
pub use strangers::Difference;
pub use time::{FOREIGN_LEAD_S_MAX, SavedTime};
pub use verdict::{Doubt, may_refill};
pub use wal::{Salvaged, inspect, lay_out, salvage, seed, set_aside};
