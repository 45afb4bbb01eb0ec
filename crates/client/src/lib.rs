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

mod ask;
mod asked;
mod attempt;
mod authors;
mod channels;
mod client;
mod connection;
mod corroboration;
mod courier;
mod diagnose;
mod dispatcher;
mod errands;
mod error;
mod exchange;
mod govern;
mod group;
mod inbox;
mod join_log;
mod keys;
mod outbox;
mod parallel;
mod query;
mod question;
mod read;
mod record;
mod router;
mod session;
mod signed_head;
mod silence;
mod state;
mod tail;
mod wake_ups;
mod write;

pub use authors::SharedAuthorCheck;
pub use client::{Client, Environment, Options};
pub use diagnose::{Diagnosis, SourceReport};
pub use error::{AuditFault, Error, Fault, Incident, LASTING, Unretractable};
pub use govern::settle::Branch;
pub use govern::standby::Standby;
pub use group::{Counts, Group};
pub use guildhall_link::{CallError, Link};
pub use inbox::{Inbox, Unread};
pub use join_log::JoinLog;
pub use keys::recovery::Recovered;
pub use keys::replacement::Untold;
pub use outbox::Outbox;
pub use read::audit::{Audit, AuditProgress};
pub use read::history::{Direction, Pages, Reading};
pub use read::listing::{Listings, Roster};
pub use record::{OUTBOX_ITEMS_MAX, Outgoing, Status};
pub use session::Session;
pub use session::event::{Event, Origin};
pub use session::join::View;
pub use session::selection::Selection;
pub use session::stored_event::{StoredCommit, StoredEvent, StoredStream};
pub use session::texts::{Text, Texts};
pub use silence::Silence;
pub use state::GroupState;
pub use state::cursor::LEFT_STREAMS_MAX;
pub use state::progress::Cursor;
pub use state::store::{FileStore, Store};
pub use write::moderation::{Cleared, Raid, Raider};
pub use write::repeat::Lost;
pub use write::writer::Writer;
