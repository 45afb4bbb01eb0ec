//! The rows of an operator's lists, for people. What users have chosen is quoted, and comes last.

use bytesize::ByteSize;
use guildhall_protocol::{PublicKey, Time};
use guildhall_server::admin::{AccountRow, GroupRow, TokenRow, TokenTerms, WriterRow};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::output::{quoted, timestamp};

pub trait Row: Serialize + DeserializeOwned {
    fn line(&self) -> String;
}

fn size(bytes: u64) -> String {
    format!("{:>10}", ByteSize(bytes).to_string())
}

fn user(key: PublicKey, handle: Option<&str>) -> String {
    handle.map_or(key.to_string(), |handle| format!("{key} {}", quoted(handle)))
}

fn block(since: Option<Time>, reason: Option<&str>) -> String {
    let reason = reason.filter(|it| !it.is_empty()).map(|it| format!(" for {}", quoted(it)));
    since.map_or(String::new(), |since| {
        format!("  BLOCKED since {}{}", timestamp(since), reason.unwrap_or_default())
    })
}

impl Row for GroupRow {
    fn line(&self) -> String {
        let Self { group, state, members, circles, .. } = self;
        format!(
            "{}  {group:.12}  {state}{}  members {members}, circles {circles}, memory {}  owner {}  name {}",
            size(self.bytes),
            block(self.blocked_since, self.reason.as_deref()),
            ByteSize(self.memory_bytes),
            self.owner.map_or("unknown".into(), |key| user(key, self.owner_handle.as_deref())),
            quoted(&self.name),
        )
    }
}

impl Row for AccountRow {
    fn line(&self) -> String {
        format!(
            "{}  {}  owns {}, vault {}{}{}  {}",
            size(self.owned_bytes),
            self.user,
            self.owned_groups,
            ByteSize(self.vault_bytes),
            if self.exempt { "  exempt" } else { "" },
            block(self.blocked_since, self.reason.as_deref()),
            self.handle
                .as_ref()
                .map_or("no account here".into(), |it| format!("handle {}", quoted(it))),
        )
    }
}

impl Row for WriterRow {
    fn line(&self) -> String {
        format!(
            "{}  {}  in {:.12} {}  {}",
            size(self.bytes),
            user(self.user, self.handle.as_deref()),
            self.group,
            quoted(&self.group_name),
            self.name
                .as_ref()
                .map_or("no longer a member".into(), |it| format!("as {}", quoted(it))),
        )
    }
}

impl Row for TokenRow {
    fn line(&self) -> String {
        let TokenTerms { expires, uses, used } = self.terms;
        let (state, expires) = (if self.live { "live" } else { "dead" }, timestamp(expires));
        format!(
            "{:.12}  {state}  used {used} of {uses}, until {expires}  {}",
            self.id,
            quoted(&self.note)
        )
    }
}
