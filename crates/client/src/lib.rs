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

mod admissions;
mod anchors;
mod ask;
mod asked;
mod attempt;
mod audit;
mod authors;
mod blame;
mod branches;
mod client;
mod connection;
mod corroboration;
mod courier;
mod crossings;
mod cursor;
mod delivery;
mod diagnose;
mod directory;
mod dispatcher;
mod disputes;
mod errands;
mod error;
mod event;
mod exchange;
mod founding;
mod gaps;
mod govern;
mod group;
mod heads;
mod history;
mod inbox;
mod invite;
mod join;
mod join_log;
mod keeping;
mod keys;
mod listing;
mod losses;
mod mandate;
mod moderation;
mod newest;
mod offers;
mod open;
mod outbox;
mod outgoing;
mod parallel;
mod parcels;
mod progress;
mod proofs;
mod query;
mod question;
mod queue;
mod read_ahead;
mod receipt_checks;
mod receipts;
mod recovery;
mod reopen;
mod repeat;
mod retractions;
mod router;
mod selection;
mod session;
mod signed_head;
mod silence;
mod spot_check;
mod standby;
mod start;
mod state;
mod store;
mod stored_event;
mod submit;
mod tail;
mod texts;
mod time;
mod turns;
mod write;
mod writer;

pub use audit::{Audit, AuditProgress};
pub use authors::SharedAuthorCheck;
pub use client::{Client, Environment, Options};
pub use cursor::LEFT_STREAMS_MAX;
pub use diagnose::{Diagnosis, SourceReport};
pub use error::{AuditFault, Error, Fault, Incident, Unretractable};
pub use event::{Event, Origin};
pub use group::{Counts, Group};
pub use guildhall_link::{CallError, Link};
pub use history::{Direction, Pages, Reading};
pub use inbox::{Inbox, Unread};
pub use join::View;
pub use join_log::JoinLog;
pub use listing::{Listings, Roster};
pub use moderation::{Cleared, Raid, Raider};
pub use outbox::Outbox;
pub use outgoing::{OUTBOX_ITEMS_MAX, Outgoing, Status};
pub use progress::Cursor;
pub use recovery::{Recovered, Untold};
pub use repeat::Lost;
pub use selection::Selection;
pub use session::Session;
pub use silence::Silence;
pub use standby::Standby;
pub use state::GroupState;
pub use store::{FileStore, Store};
pub use stored_event::{StoredCommit, StoredEvent, StoredStream};
pub use texts::{Text, Texts};
pub use writer::Writer;
