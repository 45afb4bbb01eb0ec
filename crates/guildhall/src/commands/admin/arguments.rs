//! The arguments of `guildhall admin`.

use std::time::Duration;

use guildhall_server::admin::{Cursor, Paging, ROWS_MAX};

use crate::commands::values;

#[derive(clap::Subcommand)]
pub enum AdminCommand {
    /// List, block and delete the groups that this server holds
    #[command(subcommand)]
    Group(GroupCommand),
    /// List, block and delete accounts, and block other servers' users
    #[command(subcommand)]
    Account(AccountCommand),
    /// Make, list and revoke tokens, with which anyone can register
    #[command(subcommand)]
    Token(TokenCommand),
    /// Show who is filling the disk, largest first. It reads all the history
    Writers {
        /// Only in this group
        group: Option<String>,
        /// Go by about the last hour, as quotas do. That reads nothing
        #[arg(long)]
        recent: bool,
        #[command(flatten)]
        page: PageArguments,
    },
}

#[derive(clap::Subcommand)]
pub enum GroupCommand {
    /// List groups with their owners and sizes, largest first
    List {
        /// Only those that this handle or key is in
        #[arg(long, value_name = "USER")]
        member: Option<String>,
        #[command(flatten)]
        page: PageArguments,
    },
    /// Show a group, and who has written most in it
    Show {
        /// Its name, or four or more digits of its id
        group: String,
    },
    /// Stop all joins, reads and writes. Its owner can still read it, and hand it away
    Block {
        /// Its name, or four or more digits of its id. A whole id also keeps out a group that is elsewhere
        group: String,
        #[command(flatten)]
        reason: Reason,
    },
    /// Let a blocked group go on
    Unblock {
        /// Its name, or four or more digits of its id
        group: String,
    },
    /// Erase a blocked group for good
    Delete {
        /// Its name, or four or more digits of its id
        group: String,
        /// Even during a handoff, which then never ends
        #[arg(long)]
        anyway: bool,
    },
}

#[derive(clap::Subcommand)]
pub enum AccountCommand {
    /// List accounts, and others who own a group here, by the size of the groups that they own
    List {
        /// Only those who are blocked or exempt
        #[arg(long)]
        marked: bool,
        #[command(flatten)]
        page: PageArguments,
    },
    /// Show a user, and the groups here that they are in
    Show {
        /// A handle, or a whole key
        user: String,
    },
    /// Stop being their home, and shut them out of every group that this server governs
    Block {
        #[command(flatten)]
        users: Users,
        #[command(flatten)]
        reason: Reason,
    },
    /// Let blocked users back in
    Unblock(Users),
    /// Lift the members' quotas for them, as for a bot that you trust
    Exempt {
        #[command(flatten)]
        users: Users,
        /// Hold them to the quotas again
        #[arg(long)]
        undo: bool,
    },
    /// Close their accounts, which frees their handles and drops what is kept for their recovery phrases
    Delete(Users),
}

#[derive(clap::Subcommand)]
pub enum TokenCommand {
    /// Make a token, and print it
    Create {
        /// How many can register by it
        #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
        uses: u32,
        /// How long it lasts
        #[arg(long, value_name = "TIME", default_value = "7d", value_parser = values::duration)]
        expires: Duration,
        /// For your own eyes, such as whom it is for
        #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
        note: String,
    },
    /// List tokens by their ids, newest first
    List(PageArguments),
    /// End a token. Those who have registered by it stay
    Revoke {
        /// The token, or four or more digits of its id
        token: String,
    },
}

#[derive(clap::Args)]
pub struct Users {
    /// Handles, or whole keys
    #[arg(required = true, value_name = "USER")]
    pub users: Vec<String>,
}

#[derive(clap::Args)]
pub struct Reason {
    /// What those who meet the block are told, in at most 200 bytes
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    pub reason: String,
}

#[derive(clap::Args)]
pub struct PageArguments {
    /// Rows in the page
    #[arg(long, short = 'n', value_name = "N", default_value_t = 50)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=ROWS_MAX as i64))]
    limit: u16,
    /// Go on from where the last page ended
    #[arg(long, value_name = "CURSOR")]
    after: Option<Cursor>,
}

impl From<PageArguments> for Paging {
    fn from(PageArguments { limit, after }: PageArguments) -> Self {
        Self { after, limit: limit.into() }
    }
}
