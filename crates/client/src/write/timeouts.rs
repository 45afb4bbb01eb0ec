//! Silencing someone for a while.

use std::time::Duration;

use guildhall_protocol::limits::{LISTING_ROWS_MAX, TIMEOUTS_MAX};
use guildhall_protocol::verify::{Lie, Receipt, Rows};
use guildhall_protocol::{Content, MapName, PublicKey, Time};

use crate::{Error, Group};

impl Group {
    /// As a moderator, keeps `user` from adding anything to any of the group's streams for `length`,
    /// in place of any earlier timeout. They can still read, retract and leave, and it outlasts a rejoin.
    pub async fn time_out(&self, user: PublicKey, length: Duration) -> Result<Receipt, Error> {
        let for_s = length.as_nanos().div_ceil(1_000_000_000).try_into().unwrap_or(u32::MAX);
        self.write(self.id().stream(), Content::Timeout { user, for_s }).await
    }

    /// Ends a timeout early.
    pub async fn lift_timeout(&self, user: PublicKey) -> Result<Receipt, Error> {
        self.time_out(user, Duration::ZERO).await
    }

    /// When the timeout of `user` ends by the [authority's time](Self::time), if one is running. It is proven.
    pub async fn timeout_of(&self, user: PublicKey) -> Result<Option<Time>, Error> {
        let page =
            self.list(self.id().stream(), MapName::Timeouts, 1).starting_at(&user).next().await?;
        let now = self.time().await?;
        Ok(match page.as_ref().map(|it| it.rows()) {
            Some(Rows::Timeouts(rows)) => {
                rows.iter().find(|it| it.0 == user && now < it.1).map(|it| it.1)
            }
            _ => None,
        })
    }

    /// The timeouts that are running, proven, each with its end by the [authority's time](Self::time).
    /// The one that ends first comes first.
    pub async fn timeouts(&self) -> Result<Vec<(PublicKey, Time)>, Error> {
        let mut pages = self.list(self.id().stream(), MapName::Timeouts, LISTING_ROWS_MAX);
        let mut all = Vec::new();
        while let Some(page) = pages.next().await? {
            if let Rows::Timeouts(rows) = page.rows() {
                all.extend(rows);
            }
            // Pages are of different moments.
            if all.len() as u64 > 2 * TIMEOUTS_MAX {
                return Err(self.authority_lied(Lie::Rows));
            }
        }
        let now = self.time().await?;
        all.retain(|(_, until)| now < *until);
        all.sort_by_key(|(_, until)| *until);
        Ok(all)
    }
}
