//! The command line. A doc comment on an argument or a command is its `--help`.

mod admin;
mod audit;
mod backup;
mod channels;
mod door;
mod founding;
mod front_status;
mod governance;
mod groups;
mod identity;
mod invite_list;
mod invites;
mod keys;
pub mod lost;
mod members;
mod messages;
mod named_invites;
mod offers;
mod page;
mod purge;
mod raids;
mod reading;
mod reopen;
mod replicas;
mod retire;
mod salvage;
mod server;
mod settings;
mod settle;
mod standby;
mod status;
mod values;
mod verdict;
mod wake;

use std::io::IsTerminal;
use std::path::PathBuf;
use std::time::Duration;

use clap::CommandFactory;
use guildhall_client::Options;
use guildhall_protocol::verify::Receipt;
use serde_json::json;

use crate::account::Account;
use crate::demo::Demo;
use crate::failure::{Failure, Kind, Outcome};
use crate::legacy::Upgrade;
use crate::output::{self, Output};
use crate::process;
use crate::serve::Serve;
use crate::store::Store;
use crate::visit::Found;

const TIMEOUT: Duration = Duration::from_secs(20);

const AFTER_HELP: &str = "\
Start with `guildhall demo`, or with `guildhall join LINK` if you were sent an invite.

A PLACE is GROUP, GROUP/CHANNEL or GROUP/CIRCLE. These and users go by their name or by the first
four or more digits of their id, if that fits only one. A SERVER is KEY@HOST:PORT,...

Exit codes: 0 done, 1 a local file or port, 2 usage, 3 unreachable, 4 invite not valid,
5 a server lied, 6 refused, 7 the write's outcome is unknown, 8 partly done.";

/// Federated group chat in which members verify everything that a server tells them
#[derive(clap::Parser)]
#[command(name = "guildhall", version = version(), after_help = AFTER_HELP, max_term_width = 100)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Print one JSON object a line, and errors as JSON on standard error
    #[arg(long, global = true, help_heading = "Common options")]
    pub json: bool,
    /// The directory of your key and verified state [default: ~/.local/share/guildhall]
    #[arg(long, global = true, help_heading = "Common options")]
    #[arg(value_name = "DIR", env = "GUILDHALL_PROFILE")]
    profile: Option<PathBuf>,
    /// Call a group's authority directly, not through your home
    #[arg(long, global = true, help_heading = "Common options")]
    direct: bool,
    /// Read your recovery phrase from standard input, for an owner's orders or a change of home
    #[arg(long, global = true, help_heading = "Common options")]
    phrase: bool,
    /// Ask each of a group's hints whether it has moved, and take no vouch of theirs
    #[arg(long, global = true, help_heading = "Common options")]
    ask_hints: bool,
    /// How long a request keeps trying [default: 20s; an operator's order waits while its replica works]
    #[arg(long, global = true, help_heading = "Common options")]
    #[arg(value_name = "TIME", value_parser = values::duration)]
    timeout: Option<Duration>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Start servers on this machine, hand a group between them, verify a join, and rescue the group
    Demo(Demo),
    #[command(flatten)]
    User(UserCommand),
    /// Check proof that an authority signed two histories
    #[command(subcommand)]
    Evidence(audit::EvidenceCommand),
    /// Set a server up, confirm its time or the state of its disks, or reopen its held groups
    #[command(subcommand)]
    Server(server::ServerCommand),
    /// As a server's operator: list, block and delete accounts and groups, and make tokens
    Admin(admin::Admin),
    /// Run one replica of a server, until SIGTERM
    Serve(Serve),
    /// Rewrite a stopped replica's files from before 0.4.0, after comparing them with the other two's
    Upgrade(Upgrade),
    /// Show replicas' leaders, lag, handoffs and limits. Fails unless all of them serve
    Status(status::StatusCommand),
    /// Copy a running server into a directory, keep that up to date, or check it
    Backup(backup::Backup),
    /// Lay a backup out on an empty replica, with its groups held
    Restore(backup::Restore),
    /// Write the web page as static files, for a host that the home cannot change
    Page(page::Page),
    /// Print a completion script for a shell
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
}

/// The commands that act as the profile's user.
#[derive(clap::Subcommand)]
enum UserCommand {
    #[command(flatten)]
    Identity(identity::IdentityCommand),
    /// Join a group or a circle by an invite link, and show the first screen
    Join(invites::Join),
    /// Show the name, topic and size of a link's group, and whether the link works. It joins nothing
    Preview(invites::Pasted),
    #[command(flatten)]
    Messages(messages::MessageCommand),
    /// Show the newest commits, and follow new ones
    Tail(reading::Tail),
    /// Export a verified range of a stream as JSON Lines
    History(reading::History),
    /// List your own commits that a declared loss has taken, and commit them again
    Lost(lost::LostCommand),
    /// Found, list, inspect and reopen groups
    #[command(subcommand)]
    Group(groups::GroupCommand),
    /// Create, list, follow and archive channels, which every member can read
    #[command(subcommand)]
    Channel(channels::ChannelCommand),
    /// Create and list circles, which only their own members can see
    #[command(subcommand)]
    Circle(groups::CircleCommand),
    /// Create, list, pause, revoke and diagnose invites, and give out passes
    #[command(subcommand)]
    Invite(invites::InviteCommand),
    #[command(flatten)]
    Members(members::MemberCommand),
    #[command(flatten)]
    Offers(offers::OfferCommand),
    /// Let only the group's moderators post, invite or add anything, in all its streams. Nobody can join
    Lockdown(raids::Lockdown),
    /// Pause an invite, ban all who came by it since some time, and purge their messages and names
    ClearRaid(raids::ClearRaid),
    /// Show or change a stream's name, topic, history policy, retention, rules and application keys
    Settings(settings::SettingsCommand),
    #[command(flatten)]
    Governance(governance::GovernanceCommand),
    /// Have your home wake a sleeping device, by an empty Web Push
    #[command(subcommand)]
    Wake(wake::WakeCommand),
    /// Replay a stream from its start: every link, signature, purge and state root
    Audit(audit::Audit),
}

impl Arguments {
    pub fn uses_all_cores(&self) -> bool {
        use UserCommand::{Audit, ClearRaid, History, Members};
        matches!(
            self.command,
            Command::Demo(_)
                | Command::Serve(_)
                | Command::Backup(_)
                | Command::Upgrade(_)
                | Command::User(
                    History(_)
                        | Audit(_)
                        | ClearRaid(_)
                        | Members(members::MemberCommand::Roster { .. })
                )
        )
    }

    pub async fn run(self, output: Output) -> Outcome {
        let is_serving = matches!(self.command, Command::Serve(_));
        let _log = process::start_logging(if is_serving { "info" } else { "off" })?;
        let timeout = self.timeout.unwrap_or(TIMEOUT);
        match self.command {
            Command::Demo(demo) => demo.run(output.until_closed()).await,
            Command::Evidence(command) => command.run(output),
            Command::Server(command) => command.run(output),
            Command::Admin(admin) => admin.run(output),
            Command::Serve(serve) => {
                let outcome = serve.run().await;
                // Until it has ended, the replica holds its directories and may hold a lead.
                let code = outcome.as_ref().map_or_else(|failure| failure.kind as i32, |()| 0);
                process::end_soon(move || std::process::exit(code));
                outcome
            }
            Command::Upgrade(upgrade) => upgrade.run(output).await,
            Command::Status(status) => status.run(output),
            Command::Backup(backup) => backup.run(output, timeout).await,
            Command::Restore(restore) => restore.run(output).await,
            Command::Page(page) => page.run(output),
            Command::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut Self::command(), "guildhall", &mut script);
                output::print(&script)
            }
            Command::User(command) => {
                let options = Options {
                    direct: self.direct,
                    vouches: !self.ask_hints,
                    time_limit: timeout,
                    ..Options::default()
                };
                let mut account = Account::new(output, Store::at(self.profile)?, options);
                if self.phrase {
                    account.ask_for_phrase()?;
                }
                // A user of an earlier release may never again run a command that ends with the prompt.
                if matches!(command, UserCommand::Tail(_)) && std::io::stderr().is_terminal() {
                    account.prompt();
                }
                let outcome = command.run(&mut account).await;
                if outcome.is_ok() {
                    account.keep_up_with_home().await;
                }
                account.finish(outcome)
            }
        }
    }
}

impl UserCommand {
    async fn run(self, account: &mut Account) -> Outcome {
        match self {
            Self::Identity(command) => command.run(account).await,
            Self::Join(command) => command.run(account).await,
            Self::Preview(link) => door::preview(account, &link).await,
            Self::Messages(command) => command.run(account).await,
            Self::Tail(command) => command.run(account).await,
            Self::History(command) => command.run(account).await,
            Self::Lost(command) => command.run(account).await,
            Self::Group(command) => command.run(account).await,
            Self::Channel(command) => command.run(account).await,
            Self::Circle(command) => command.run(account).await,
            Self::Invite(command) => command.run(account).await,
            Self::Members(command) => command.run(account).await,
            Self::Offers(command) => command.run(account).await,
            Self::Lockdown(command) => command.run(account).await,
            Self::ClearRaid(command) => command.run(account).await,
            Self::Settings(command) => command.run(account).await,
            Self::Governance(command) => command.run(account).await,
            Self::Wake(command) => command.run(account).await,
            Self::Audit(command) => command.run(account).await,
        }
    }
}

/// The failure of a command of many writes, which does what is left when it is repeated. One
/// that went back to the time `since` must go back to that very time again.
fn repeatable(error: guildhall_client::Error, since: Option<guildhall_protocol::Time>) -> Failure {
    let failure = Failure::from(error);
    let with = since.map(|it| format!(" with --since {}", crate::output::timestamp(it)));
    match failure.kind {
        Kind::Unreachable | Kind::OutcomeUnknown => failure.next(format!(
            "a part may be done: repeat this command{}, which does the rest",
            with.unwrap_or_default()
        )),
        _ => failure,
    }
}

/// Prints the receipt for a write, after the word for what it did.
fn saved(output: Output, done: &str, receipt: Receipt) {
    output.done(receipt_json(&receipt), receipt_line(done, &receipt));
}

/// As [`saved`], for a write about a user, whom it names.
fn saved_about(output: Output, done: &str, user: &Found, receipt: Receipt) {
    let Found { key, name } = user;
    let mut value = receipt_json(&receipt);
    (value["user"], value["name"]) = (json!(key), json!(name));
    let name = name.as_ref().map(|name| format!(" {}", output::quoted(name))).unwrap_or_default();
    output.done(value, receipt_line(&format!("{done} {key}{name}"), &receipt));
}

fn receipt_json(receipt: &Receipt) -> serde_json::Value {
    let (header, id) = (receipt.header(), receipt.id());
    json!({ "stream": header.stream, "position": receipt.position(), "id": id, "tenure": header.tenure })
}

fn receipt_line(done: &str, receipt: &Receipt) -> String {
    format!("{done}: saved at position {}, commit {:.8}", receipt.position(), receipt.id())
}

#[test]
fn the_arguments_are_consistent() {
    Arguments::command().debug_assert();
}

fn version() -> &'static str {
    guildhall_server::Build::current().to_string().leak()
}
