//! Copies history from one server's store to another store. It knows no logs, attempts or addresses.
//!
//! Every copy crosses as [`Part`]s, and is linked and refolded by the machine's one import. What
//! differs is who knows what is missing:
//!
//! | Who | Module | For |
//! |---|---|---|
//! | The sender, which cuts a [`Pass`] over a group. The receiver puts the parts through its log. | `pass` | A handoff |
//! | The receiver, whose [`Copier`] asks for what is [`Wanted`] and stores it directly | `copier`, `read` | A refill, a backup |

#![allow(missing_docs, reason = "a part of guildhall-server, which may change in any release")]

mod copier;
mod pass;
mod read;

pub use copier::{Copier, CopyError, Sink, Source, own_start};
pub use pass::{CHUNK_BYTES, Pass, Sizes};
pub use read::{Found, Part, RUN_BYTES, Stretch, Wanted, first_parts, part, weight};
