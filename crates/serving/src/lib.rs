//! What any process that answers calls has. None of it needs a log or a disk, so a home can run on
//! it alone.
//!
//! | Module | Job |
//! |---|---|
//! | `serving` | These parts together, and the tasks that end with them |
//! | `admission`, `signatures` | Limits on work in progress, and signatures checked in batches |
//! | `answer`, `versions` | How a call ends, and the peers that speak another version |
//! | `egress` | The order in which users get the link |
//! | `notice` | What a server tells its own home |

#![allow(missing_docs, reason = "a part of guildhall-server, which may change in any release")]

mod admission;
mod answer;
mod egress;
mod notice;
mod serving;
mod signatures;
mod versions;

pub use admission::{
    Admission, COPY_PIECES_MAX, Load, PAGE_PART_BYTES, Reader, SNAPSHOT_PART_BYTES, Ticket,
    content_bytes, parts_of_text,
};
pub use answer::{Answer, Reply, after_word, bad_request, check_supported, one, respond};
pub use egress::{Egress, Rank};
pub use notice::Notice;
pub use serving::Serving;
pub use signatures::BATCH_CLAIMS;
pub use versions::{Build, EARLIER_WIRE, Mismatches, comparison_in};
