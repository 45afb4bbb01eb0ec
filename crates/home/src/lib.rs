//! A server as its users' home: an untrusted directory, proxy and relay.
//!
//! | Module | Job |
//! |---|---|
//! | `upstreams` | The authorities that this replica has a trunk to, and which groups cross each |
//! | `upstream` | One authority: the window of requests, and where they go |
//! | `connection` | Keeps that authority's trunk open |
//! | `way` | The candidates for a trunk, and a call to one of them |
//! | `relay` | Fills a group's hub from its trunk |

mod connection;
mod relay;
mod upstream;
mod upstreams;
mod way;

pub use upstream::Upstream;
pub use upstreams::{Directory, Replicas, Upstreams};
