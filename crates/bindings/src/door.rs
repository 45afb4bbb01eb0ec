//! Previews and passes.

use guildhall_protocol::InviteLink;
use guildhall_protocol::verify::VerifiedPreview;

use crate::error::{Result, invalid, parse};

/// What a link shows of its group, proven.
#[derive(uniffi::Record)]
pub struct Preview {
    /// A label, not unique.
    pub name: String,
    pub topic: String,
    pub members: u64,
}

impl From<VerifiedPreview> for Preview {
    fn from(VerifiedPreview { name, topic, members, .. }: VerifiedPreview) -> Self {
        Self { name, topic, members }
    }
}

pub fn link_of(text: &str) -> Result<InviteLink> {
    parse("invite link", text)
}

/// Turns a link into one that admits only `user`, once and `until` that time, and shows no secret.
/// It asks no server. The time is in seconds since 1970, and at most 30 days ahead.
#[uniffi::export]
pub fn pass_for(link: &str, user: &str, until: u32) -> Result<String> {
    let pass = link_of(link)?.pass_for(parse("user", user)?, until);
    Ok(pass.ok_or_else(|| invalid("invite link", "it is itself a pass"))?.to_string())
}
