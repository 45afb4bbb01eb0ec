//! Joins, reads and writes Guildhall groups. It trusts the user's key and the group's id, and
//! verifies everything else: callers see only the types of [`guildhall_protocol::verify`].
//!
//! - A [`Client`] is one user, with their key and their home.
//! - A [`Group`] finds the group's authority and keeps what has been verified. All reads and
//!   writes go through it, and [`Group::state`] is what to store between runs.
//! - A [`Session`] yields [`Event`]s: a snapshot, then every commit once and in order, across
//!   reconnects and handoffs.
//!
//! ```no_run
//! use guildhall_client::{Client, Environment, Error, Event, Options, View};
//! use guildhall_protocol::{InviteLink, SecretKey};
//!
//! async fn follow(key: SecretKey, world: Environment, link: InviteLink) -> Result<(), Error> {
//!     let client = Client::new(key, world, Options::default());
//!     let mut session = client.join(&link, &View::default()).await?;
//!     session.group().send_text(link.group.stream(), "hello").await?;
//!     while let Some(event) = session.next().await? {
//!         if let Event::Commits { commits, .. } = event {
//!             commits.iter().for_each(|commit| println!("{:?}", commit.entry()));
//!         }
//!     }
//!     Ok(())
//! }
//! ```

mod anchors;
mod ask;
mod audit;
mod authors;
mod blame;
mod branches;
mod client;
mod cursor;
mod diagnose;
mod directory;
mod error;
mod event;
mod exchange;
mod govern;
mod group;
mod heads;
mod history;
mod invite;
mod listing;
mod offers;
mod open;
mod parallel;
mod progress;
mod query;
mod question;
mod receipts;
#[cfg_attr(not(test), allow(dead_code, unused_imports))]
mod router;
mod search;
mod second_source;
mod session;
mod spot_check;
mod state;
mod tail;
mod write;
mod writer;

pub use audit::{Audit, AuditFault, AuditProgress};
pub use authors::SharedAuthorCheck;
pub use client::{Client, Environment, Options};
pub use cursor::Cursor;
pub use diagnose::{Diagnosis, SourceReport};
pub use error::{Error, Fault, Incident};
pub use event::{Event, Origin};
pub use group::{Counts, Group};
pub use guildhall_link::{CallError, Link};
pub use history::{Direction, Pages, Reading};
pub use listing::{Listings, Roster};
pub use open::View;
pub use session::Session;
pub use state::GroupState;
pub use writer::Writer;
