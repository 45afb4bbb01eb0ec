//! `guildhall admin`: an operator's say over accounts, groups and tokens.

mod arguments;
mod lines;

use guildhall_host::{Random, SystemRandom};
use guildhall_server::admin::{
    AccountRow, GroupRow, Page, Paging, TokenRow, WriterRow, token_digest,
};
use serde::de::DeserializeOwned;
use serde_json::json;

use self::arguments::{AccountCommand, AdminCommand, GroupCommand, TokenCommand, Users};
use self::lines::Row;
use super::server::Recipient;
use crate::failure::{Failure, Kind, Outcome};
use crate::output::Output;
use crate::serve::admin::{AdminOrder, Change};
use crate::serve::operator::{self, Order};

const TOKEN_BYTES: usize = 16;
/// What `show` adds of the lists that concern its subject.
const EXCERPT: Paging = Paging { after: None, limit: 10 };

#[derive(clap::Args)]
pub struct Admin {
    #[command(subcommand)]
    command: AdminCommand,
    #[command(flatten)]
    recipient: Recipient,
}

struct Console(Recipient, Output);

impl Admin {
    pub fn run(self, output: Output) -> Outcome {
        let console = Console(self.recipient, output);
        match self.command {
            AdminCommand::Group(command) => console.group(command),
            AdminCommand::Account(command) => console.account(command),
            AdminCommand::Token(command) => console.token(command),
            AdminCommand::Writers { group, recent, page } => {
                console.list::<WriterRow>(AdminOrder::Writers {
                    group,
                    is_recent: recent,
                    paging: page.into(),
                })
            }
        }
    }
}

impl Console {
    fn ask<T: DeserializeOwned>(&self, order: AdminOrder) -> Outcome<T> {
        let give = |line, key: &_| {
            operator::give::<Result<T, String>>(line, key, Order::Admin(order.clone()))
        };
        let next = "see `guildhall status`, on a replica's host, and repeat this: a change may be saved in part";
        let (_, outcome) = self.0.first_to_take("no replica has carried it out", next, give)?;
        outcome.map_err(|message| {
            let (cause, next) = message.rsplit_once("; ").unwrap_or((&message, "try again"));
            Failure::new(Kind::Refused, cause).next(next)
        })
    }

    /// Every replica that is tried gets the same places, so none can carry it out after a later order.
    fn order<T: DeserializeOwned>(&self, change: Change) -> Outcome<T> {
        self.ask(AdminOrder::Change(change, self.ask(AdminOrder::Places)?))
    }

    fn print<T: Row>(&self, rows: &[T]) -> Outcome {
        rows.iter().try_for_each(|row| self.1.emit(row, row.line()))
    }

    fn list<T: Row>(&self, order: AdminOrder) -> Outcome {
        let Page::<T> { rows, next } = self.ask(order)?;
        if rows.is_empty() {
            self.1.note("There are none.");
        }
        self.print(&rows)?;
        next.map_or(Ok(()), |next| {
            self.1.emit(
                json!({ "next": next.to_string() }),
                format_args!("There are more: --after {next}"),
            )
        })
    }

    /// Prints the id of each `kind` of thing that `change` was `done` to.
    fn change(&self, change: Change, done: &str, kind: &str) -> Outcome {
        let ids: Vec<String> = self.order(change)?;
        if ids.is_empty() {
            self.1.note("There was nothing to do.");
        }
        for id in ids {
            self.1.done(json!({ kind: id, "done": done }), format_args!("{done}: {kind} {id}"));
        }
        Ok(())
    }

    fn group(&self, command: GroupCommand) -> Outcome {
        let (change, done) = match command {
            GroupCommand::List { member, page } => {
                return self.list::<GroupRow>(AdminOrder::Groups { member, paging: page.into() });
            }
            GroupCommand::Show { group } => {
                let row: GroupRow = self.ask(AdminOrder::Group(group))?;
                let group = Some(row.group.to_string());
                self.print(&[row])?;
                self.1.note("Its largest writers, from `guildhall admin writers GROUP`:");
                let order = AdminOrder::Writers { group, is_recent: false, paging: EXCERPT };
                return self.print(&self.ask::<Page<WriterRow>>(order)?.rows);
            }
            GroupCommand::Block { group, reason } => {
                (Change::BlockGroup { group, reason: Some(reason.reason) }, "blocked")
            }
            GroupCommand::Unblock { group } => {
                (Change::BlockGroup { group, reason: None }, "unblocked")
            }
            GroupCommand::Delete { group, anyway } => {
                (Change::DeleteGroup { group, anyway }, "deleted")
            }
        };
        self.change(change, done, "group")
    }

    fn account(&self, command: AccountCommand) -> Outcome {
        let (change, done) = match command {
            AccountCommand::List { marked, page } => {
                return self.list::<AccountRow>(AdminOrder::Accounts {
                    only_ruled: marked,
                    paging: page.into(),
                });
            }
            AccountCommand::Show { user } => {
                let row: AccountRow = self.ask(AdminOrder::Account(user))?;
                let member = Some(row.user.to_string());
                self.print(&[row])?;
                self.1.note("The largest groups here that they are in, from `guildhall admin group list --member USER`:");
                let order = AdminOrder::Groups { member, paging: EXCERPT };
                return self.print(&self.ask::<Page<GroupRow>>(order)?.rows);
            }
            AccountCommand::Block { users: Users { users }, reason } => {
                (Change::BlockUsers { users, reason: Some(reason.reason) }, "blocked")
            }
            AccountCommand::Unblock(Users { users }) => {
                (Change::BlockUsers { users, reason: None }, "unblocked")
            }
            AccountCommand::Exempt { users: Users { users }, undo } => (
                Change::ExemptUsers { users, is_exempt: !undo },
                if undo { "not exempt" } else { "exempt" },
            ),
            AccountCommand::Delete(Users { users }) => (Change::DeleteAccounts(users), "deleted"),
        };
        self.change(change, done, "user")
    }

    /// A token itself never leaves this process, but for the output that it is made for.
    fn token(&self, command: TokenCommand) -> Outcome {
        match command {
            TokenCommand::List(page) => self.list::<TokenRow>(AdminOrder::Tokens(page.into())),
            TokenCommand::Create { uses, expires, note } => {
                let token = hex::encode((&SystemRandom as &dyn Random).bytes::<TOKEN_BYTES>());
                let (digest, life_s) = (token_digest(&token), expires.as_secs() as u32);
                let row: TokenRow = self.order(Change::AddToken { digest, uses, life_s, note })?;
                self.1.note(row.line());
                self.1.note("It is shown only now. Its holder runs: guildhall register SERVER HANDLE --token TOKEN");
                let mut value = json!(row);
                value["token"] = json!(token);
                self.1.done(value, token);
                Ok(())
            }
            TokenCommand::Revoke { token } => {
                let is_token = token.trim().len() == 2 * TOKEN_BYTES;
                let id = if is_token { token_digest(&token).to_string() } else { token };
                self.change(Change::RevokeToken(id), "revoked", "id")
            }
        }
    }
}
