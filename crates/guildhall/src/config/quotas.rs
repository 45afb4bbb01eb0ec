//! The `[quotas]` table.

use std::num::NonZeroU32;

use guildhall_server::MemberQuotas;
use serde::Deserialize;

/// `template.toml` describes each key.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Quotas {
    member_mib_per_hour: Option<NonZeroU32>,
    member_circles: Option<NonZeroU32>,
}

impl Quotas {
    /// What one member may use in one group.
    pub fn of_members(&self) -> MemberQuotas {
        let bytes = self.member_mib_per_hour.map(|mib| u64::from(mib.get()) << 20);
        MemberQuotas {
            bytes: bytes.unwrap_or(MemberQuotas::default().bytes),
            circles: self.member_circles.map(|circles| circles.get().into()),
        }
    }
}
