//! What an operator sees and decides of accounts, groups and tokens.

mod lists;
mod page;
mod rows;
mod writers;

use std::sync::Arc;

use futures::future::try_join_all;
use guildhall_machine::{AdminStep, Command, Outcome, Place, ServerOrder, Subject};
pub use guildhall_machine::{Ruling, TokenTerms, token_digest};
use guildhall_protocol::limits::REASON_BYTES_MAX;
use guildhall_protocol::{GroupId, Hash, PublicKey};
use guildhall_replica::Shard;
use serde::{Deserialize, Serialize};

use self::lists::Census;
pub use self::page::{Cursor, Page, Paging};
pub use self::rows::{AccountRow, GroupRow, TokenRow, WriterRow};
use crate::Server;

/// Accounts that one command names, and rows in a page.
pub const ROWS_MAX: usize = 10_000;

/// Why a command failed. Each message ends with the next step.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AdminError {
    /// Every command can be repeated, at any replica.
    #[error("it is not serving, and a change may be saved in part; repeat the command")]
    Unavailable,
    #[error("no {0} here goes by {1:?}; find it with `guildhall admin {0} list`")]
    NoSuch(&'static str, String),
    #[error("more than one {0} goes by {1:?}; give its whole id")]
    Ambiguous(&'static str, String),
    #[error("the group is not blocked; block it first")]
    NotBlocked,
    #[error("the group is in a handoff; repeat this once that has ended, or add --anyway")]
    InHandoff,
    #[error(
        "the server's time is not confirmed, so a token's end cannot be set; see `guildhall status`"
    )]
    TimeUnconfirmed,
    #[error("a part of the history cannot be read; ask another replica, or add --recent")]
    Unreadable,
    #[error(
        "a reason or note has at most {REASON_BYTES_MAX} bytes, and a command {ROWS_MAX} accounts; give less"
    )]
    TooLarge,
    #[error(
        "another order on the same group, user or token came meanwhile, and this one may be saved in part; see how things stand, and repeat it"
    )]
    Overtaken,
}

impl From<guildhall_flow::Unavailable> for AdminError {
    fn from(_: guildhall_flow::Unavailable) -> Self {
        Self::Unavailable
    }
}

type Done<T> = Result<T, AdminError>;

/// A group goes by its id, the start of that, or its name. A user goes by their key or their handle.
pub struct Admin<'a> {
    server: &'a Server,
    census: Arc<Census>,
    places: Option<Places>,
}

/// A moment in each log's sequence of orders, and the name of an order that is given then.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Places {
    counts: Vec<u64>,
    id: u64,
}

impl Server {
    /// What it reads has all that was committed before this call.
    pub async fn admin(&self) -> Done<Admin<'_>> {
        let views = try_join_all(self.replica.shards.iter().map(Shard::confirmed_view)).await?;
        Ok(Admin {
            server: self,
            census: Arc::new(Census { replica: self.replica.clone(), views }),
            places: None,
        })
    }
}

impl Admin<'_> {
    /// Those of an order that is given now.
    pub fn places(&self) -> Places {
        Places {
            counts: self.shards().iter().map(|shard| shard.view().orders.count).collect(),
            id: u64::from_le_bytes(self.server.replica.host.random.bytes()),
        }
    }

    /// Has its change count as given at `places`, however late and often it arrives.
    pub fn at(self, places: Places) -> Self {
        Self { places: Some(places), ..self }
    }

    async fn commit(&self, log: usize, step: AdminStep) -> Done<Outcome> {
        let Places { counts, id } = self.places.clone().unwrap_or_else(|| self.places());
        let place = Place { after: *counts.get(log).ok_or(AdminError::Overtaken)?, id: Some(id) };
        let command = Command::Placed { place, order: ServerOrder::Admin(step) };
        match self.shards()[log].propose(&command).await? {
            Outcome::Overtaken { .. } => Err(AdminError::Overtaken),
            outcome => Ok(outcome),
        }
    }

    /// Lists look at every row, so they take a thread. It gives way to nothing, since they are
    /// needed most when the server is flooded.
    async fn read<T: Send + 'static>(&self, read: impl FnOnce(&Census) -> T + Send + 'static) -> T {
        let census = self.census.clone();
        self.server.replica.host.threads.blocking(move || read(&census)).await
    }

    /// The groups that are here or have a ruling, largest first. With `member`, those that they are in.
    pub async fn groups(&self, member: Option<String>, paging: Paging) -> Done<Page<GroupRow>> {
        self.read(move |census| {
            let member = member.map(|it| census.find_user(&it)).transpose()?;
            Ok(census.groups(member, paging))
        })
        .await
    }

    /// One group, which need not be here if it is named by its whole id.
    pub async fn group(&self, group: String) -> Done<GroupRow> {
        self.read(move |census| Ok(census.group_rows(vec![census.find_group(&group)?]).remove(0)))
            .await
    }

    /// Everyone who is registered, owns a group or has a ruling, by the size of the groups that they own.
    pub async fn accounts(&self, only_ruled: bool, paging: Paging) -> Page<AccountRow> {
        self.read(move |census| census.accounts(only_ruled, paging)).await
    }

    /// One user, who need have no account if they are named by their key.
    pub async fn account(&self, user: String) -> Done<AccountRow> {
        self.read(move |census| Ok(census.account_rows(vec![census.find_user(&user)?]).remove(0)))
            .await
    }

    /// The tokens that are not revoked, newest first.
    pub async fn tokens(&self, paging: Paging) -> Page<TokenRow> {
        self.read(move |census| census.tokens(paging)).await
    }

    /// Who has stored most in `group`, or in any. It reads all their history, unless it `is_recent`:
    /// then it goes by what counts against their quotas.
    pub async fn writers(
        &self,
        group: Option<String>,
        is_recent: bool,
        paging: Paging,
    ) -> Done<Page<WriterRow>> {
        self.read(move |census| {
            census.writers(group.map(|it| census.find_group(&it)).transpose()?, is_recent, paging)
        })
        .await
    }

    fn shards(&self) -> &[Shard] {
        &self.server.replica.shards
    }

    fn ruling(&self, note: String) -> Done<Ruling> {
        (note.len() <= REASON_BYTES_MAX).then_some(()).ok_or(AdminError::TooLarge)?;
        Ok(Ruling { since: self.shards()[0].log.now(), note, token: None })
    }

    fn find_users(&self, users: &[String]) -> Done<Vec<PublicKey>> {
        (users.len() <= ROWS_MAX).then_some(()).ok_or(AdminError::TooLarge)?;
        users.iter().map(|user| self.census.find_user(user)).collect()
    }

    /// Blocks a group for `reason`, or with `None` unblocks it.
    pub async fn block_group(&self, group: &str, reason: Option<String>) -> Done<GroupId> {
        let (group, ruling) = (self.census.find_group(group)?, reason.map(|it| self.ruling(it)));
        let step = AdminStep::Rule(vec![Subject::BlockedGroup(group)], ruling.transpose()?);
        self.commit(self.server.replica.config.log_of(group), step).await.map(|_| group)
    }

    /// Erases a blocked group. With `anyway`, even during a handoff.
    pub async fn delete_group(&self, named: &str, anyway: bool) -> Done<GroupId> {
        let group = self.census.find_group(named)?;
        let step = AdminStep::DeleteGroup { group, anyway };
        match self.commit(self.server.replica.config.log_of(group), step).await? {
            Outcome::Done => Ok(group),
            Outcome::NotNow => Err(AdminError::InHandoff),
            _ => Err(AdminError::NotBlocked),
        }
    }

    /// Blocks users for `reason`, or with `None` unblocks them.
    pub async fn block_users(
        &self,
        users: &[String],
        reason: Option<String>,
    ) -> Done<Vec<PublicKey>> {
        self.rule_on_users(users, Subject::BlockedUser, reason).await
    }

    /// Frees users from the members' quotas, or holds them to those again.
    pub async fn exempt_users(&self, users: &[String], is_exempt: bool) -> Done<Vec<PublicKey>> {
        self.rule_on_users(users, Subject::Exempt, is_exempt.then(String::new)).await
    }

    async fn rule_on_users(
        &self,
        users: &[String],
        subject: fn(PublicKey) -> Subject,
        note: Option<String>,
    ) -> Done<Vec<PublicKey>> {
        let (users, ruling) = (self.find_users(users)?, note.map(|it| self.ruling(it)));
        let step =
            AdminStep::Rule(users.iter().copied().map(subject).collect(), ruling.transpose()?);
        // Lists go by the first log, so they show only what holds in all.
        let mut logs = Vec::from_iter(0..self.shards().len());
        if matches!(step, AdminStep::Rule(_, Some(_))) {
            logs.reverse();
        }
        for log in logs {
            self.commit(log, step.clone()).await?;
        }
        Ok(users)
    }

    /// Closes the accounts that `users` have, and drops their vaults. Returns whose they were.
    pub async fn delete_accounts(&self, users: &[String]) -> Done<Vec<PublicKey>> {
        let users = self.find_users(users)?;
        let accounts = self.read(move |census| census.handles(users)).await;
        let users = accounts.keys().copied().collect();
        self.commit(0, AdminStep::DeleteAccounts(accounts.into_iter().collect())).await?;
        Ok(users)
    }

    /// Lets the token with this [digest](token_digest) register so many users for so long.
    pub async fn add_token(
        &self,
        digest: Hash,
        (uses, life_s): (u32, u32),
        note: String,
    ) -> Done<TokenRow> {
        if self.shards()[0].log.unconfirmed_time().is_some() {
            return Err(AdminError::TimeUnconfirmed);
        }
        let mut ruling = self.ruling(note)?;
        let terms = TokenTerms { expires: ruling.since.saturating_add(life_s), uses, used: 0 };
        ruling.token = Some(terms);
        let row = TokenRow::new(digest, &ruling, terms, true);
        self.commit(0, AdminStep::Rule(vec![Subject::Token(digest)], Some(ruling))).await?;
        Ok(row)
    }

    /// Revokes the token whose id begins so.
    pub async fn revoke_token(&self, id: &str) -> Done<Hash> {
        let token = self.census.find_token(id)?;
        self.commit(0, AdminStep::Rule(vec![Subject::Token(token)], None)).await?;
        Ok(token)
    }
}
