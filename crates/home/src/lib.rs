//! A server as its users' home: an untrusted directory, proxy and relay. It reaches an authority
//! only over a trunk, or as a [`LocalAuthority`], and what its server stores only as a [`Directory`].
//! So it has no log and no disk.
//!
//! | Module | Job |
//! |---|---|
//! | `home` | What it keeps in memory |
//! | `base`, `directory` | What it is given to stand on |
//! | `caller` | Which of its users is calling |
//! | `lookup`, `inquiry` | Finds a group's chain |
//! | `proxy` | Carries a request to the authority |
//! | `checks` | Gathers spot checks, to carry many at once |
//! | `upstreams` | The authorities that this replica has a trunk to, which groups cross each, and what it keeps of them |
//! | `upstream`, `credit` | One authority: a handle on the trunk's task, and how many requests may be under way |
//! | `outage` | Finds out why an authority is out of reach |
//! | `scout` | Finds out whether a fellow replica can reach it |
//! | `way` | The candidates for a trunk, and a call to one of them |
//! | `siblings`, `message` | Shares the trunks with the server's other replicas |

mod base;
mod caller;
mod checks;
mod credit;
mod directory;
mod home;
mod inquiry;
mod lookup;
mod message;
mod outage;
mod proxy;
mod scout;
mod siblings;
#[cfg(test)]
mod tests;
mod trunk_shares;
mod upstream;
mod upstreams;
mod way;

pub use base::Place;
pub use directory::Directory;
pub use guildhall_tail::NextHub;
pub use home::{Home, LocalAuthority};
pub use message::{Inquiry, SiblingRequest};
