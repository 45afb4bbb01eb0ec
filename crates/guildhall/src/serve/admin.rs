//! The orders of `guildhall admin`, as the operator port takes them.

use guildhall_protocol::Hash;
use guildhall_server::Server;
use guildhall_server::admin::{AdminError, Paging, Places};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

/// Each is the method of that name of [`guildhall_server::admin::Admin`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AdminOrder {
    Groups { member: Option<String>, paging: Paging },
    Group(String),
    Accounts { only_ruled: bool, paging: Paging },
    Account(String),
    Tokens(Paging),
    Writers { group: Option<String>, is_recent: bool, paging: Paging },
    Places,
    Change(Change, Places),
}

/// Likewise.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    BlockGroup { group: String, reason: Option<String> },
    DeleteGroup { group: String, anyway: bool },
    BlockUsers { users: Vec<String>, reason: Option<String> },
    ExemptUsers { users: Vec<String>, is_exempt: bool },
    DeleteAccounts(Vec<String>),
    AddToken { digest: Hash, uses: u32, life_s: u32, note: String },
    RevokeToken(String),
}

impl AdminOrder {
    /// The order's own `Result`, as JSON. `None` if another replica may do better.
    pub async fn obey(self, server: &Server) -> Option<Value> {
        let outcome = Some(self.carry_out(server).await);
        let outcome = outcome.filter(|it| *it != Err(AdminError::Unavailable))?;
        Some(json!(outcome.map_err(|error| error.to_string())))
    }

    async fn carry_out(self, server: &Server) -> Result<Value, AdminError> {
        let admin = server.admin().await?;
        Ok(match self {
            Self::Groups { member, paging } => json!(admin.groups(member, paging).await?),
            Self::Group(group) => json!(admin.group(group).await?),
            Self::Accounts { only_ruled, paging } => {
                json!(admin.accounts(only_ruled, paging).await)
            }
            Self::Account(user) => json!(admin.account(user).await?),
            Self::Tokens(paging) => json!(admin.tokens(paging).await),
            Self::Writers { group, is_recent, paging } => {
                json!(admin.writers(group, is_recent, paging).await?)
            }
            Self::Places => json!(admin.places()),
            Self::Change(change, places) => {
                let admin = admin.at(places);
                let changed = match change.clone() {
                    Change::BlockGroup { group, reason } => {
                        json!([admin.block_group(&group, reason).await?])
                    }
                    Change::DeleteGroup { group, anyway } => {
                        json!([admin.delete_group(&group, anyway).await?])
                    }
                    Change::BlockUsers { users, reason } => {
                        json!(admin.block_users(&users, reason).await?)
                    }
                    Change::ExemptUsers { users, is_exempt } => {
                        json!(admin.exempt_users(&users, is_exempt).await?)
                    }
                    Change::DeleteAccounts(users) => json!(admin.delete_accounts(&users).await?),
                    Change::AddToken { digest, uses, life_s, note } => {
                        json!(admin.add_token(digest, (uses, life_s), note).await?)
                    }
                    Change::RevokeToken(id) => json!([admin.revoke_token(&id).await?]),
                };
                tracing::info!(?change, %changed, "the operator has given an order");
                changed
            }
        })
    }
}
