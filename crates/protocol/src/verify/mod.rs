//! A reader's checks. Each returns a type that nothing else can make, so holding one is proof
//! that the checks were passed.

mod channels;
mod commits;
mod hindsight;
mod homes;
mod lie;
mod listing;
mod offers;
mod own;
mod past_settings;
mod preview;
mod recent;
mod seal;
mod snapshot;
mod statement;
mod tail;
mod warrants;

pub use commits::{AuthorCheck, CheckAll, Commit};
pub use hindsight::{Deposed, Hindsight};
pub use lie::Lie;
pub use listing::{Rows, VerifiedListing};
pub use offers::VerifiedOffers;
pub use preview::VerifiedPreview;
pub use snapshot::{VerifiedSnapshot, VerifiedStream};
pub use statement::{Receipt, VerifiedVerdicts, check_statement};
pub use tail::{Follower, SignedFrame, TailUpdate};

use crate::Chain;
#[cfg(feature = "planted")]
pub use crate::planted;

/// What every check starts from.
#[derive(Clone, Copy)]
pub struct Verifier<'a> {
    /// The longest chain that the reader has verified.
    pub chain: &'a Chain,
    /// How authors' signatures are checked.
    pub authors: &'a dyn AuthorCheck,
}

fn ensure(condition: bool, lie: Lie) -> Result<(), Lie> {
    if condition { Ok(()) } else { Err(lie) }
}
