//! `server init`, `server show`, and the commands that give a running server the operator's word.

use std::cell::{Cell, OnceCell};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use guildhall_host::{Clock, SystemClock};
use guildhall_protocol::{Hint, SecretKey, Time};
use guildhall_server::Doubt;
use serde_json::json;

use super::status::{chosen_replicas, operator_port};
use crate::config::{Address, Allowed, Config, Draft, DraftReplica, FILE_NAME, Who};
use crate::failure::{Failure, Kind, Outcome};
use crate::files;
use crate::output::Output;
use crate::serve::line::{Line, Patience, Untaken};
use crate::serve::operator::{self, Matter};

#[derive(clap::Subcommand)]
pub enum ServerCommand {
    /// Write a new server's key and a commented config file
    Init(Init),
    /// Check a config file, and print the KEY@ADDRESSES that members need
    Show {
        /// The server's config file
        #[arg(long, value_name = "FILE", default_value = FILE_NAME)]
        config: PathBuf,
    },
    /// Give a running server the replicas that its config lists: add, remove or move any
    Replicas(super::replicas::Replicas),
    /// End a wait with your word. `guildhall status` says which is asked for
    #[command(subcommand)]
    Confirm(Confirm),
    #[command(flatten)]
    Former(Former),
    /// Make a stopped replica's damaged files open again, and say what is lost. Only for a last disk
    Salvage(super::salvage::Salvage),
    /// Have the groups that a restored server holds go on. What its copy lacks is declared lost
    Reopen(super::reopen::Reopen),
    /// Say whether a server is safe to switch off for good, and who still needs it. Changes nothing
    Retire(super::retire::Retire),
    /// Erase a stopped copy of a group that has gone on, with any commits that only it has
    Drop(super::retire::Drop),
}

#[derive(clap::Subcommand)]
pub enum Confirm {
    /// Empty disks begin a new server. Only if it has never run
    New(Recipient),
    /// It starts on copied directories. Only if each has all that its replica last held
    Copies(Recipient),
    /// It goes on from its one disk, and holds its groups. Only if the others are lost
    Loss(Recipient),
    /// It believes its clocks, after a leap or a long outage
    Time(ConfirmTime),
    /// Its groups go on without their silent witnesses. If a disk went back or one was rescued, they then have two histories
    Silence(Recipient),
}

/// The names that those had up to release 0.6.0, for scripts.
#[derive(clap::Subcommand)]
pub enum Former {
    #[command(hide = true)]
    Begin(Recipient),
    #[command(hide = true)]
    ConfirmCopies(Recipient),
    #[command(hide = true)]
    ConfirmLoss(Recipient),
    #[command(hide = true)]
    ConfirmTime(ConfirmTime),
    #[command(hide = true)]
    ConfirmSilence(Recipient),
}

impl From<Former> for Confirm {
    fn from(former: Former) -> Self {
        match former {
            Former::Begin(it) => Self::New(it),
            Former::ConfirmCopies(it) => Self::Copies(it),
            Former::ConfirmLoss(it) => Self::Loss(it),
            Former::ConfirmTime(it) => Self::Time(it),
            Former::ConfirmSilence(it) => Self::Silence(it),
        }
    }
}

impl Confirm {
    fn run(self, output: Output) -> Outcome {
        let (matter, recipient) = match self {
            Self::Time(ConfirmTime { time, recipient }) => {
                return recipient.tell(Matter::Time, time, output);
            }
            Self::New(it) => (Matter::Disks(Doubt::New), it),
            Self::Copies(it) => (Matter::Disks(Doubt::Copies), it),
            Self::Loss(it) => (Matter::Disks(Doubt::Loss), it),
            Self::Silence(it) => (Matter::Silence, it),
        };
        recipient.tell(matter, SystemClock.wall().as_secs() as Time, output)
    }
}

#[derive(clap::Args)]
pub struct ConfirmTime {
    /// The present time in UTC, to within an hour, such as 2027-01-05T14:00:00Z
    #[arg(value_parser = time)]
    time: Time,
    #[command(flatten)]
    recipient: Recipient,
}

/// Whom the operator's word is for.
#[derive(clap::Args)]
pub struct Recipient {
    /// The server's config file
    #[arg(long, global = true, value_name = "FILE", default_value = FILE_NAME)]
    pub(super) config: PathBuf,
    /// The replica to tell, which tells the others [default: the first that takes it]
    #[arg(long, global = true, value_name = "N")]
    replica: Option<usize>,
    #[arg(from_global)]
    timeout: Option<Duration>,
    #[arg(skip)]
    patience: OnceCell<Patience>,
    /// The replica that last took a word, and is asked first.
    #[arg(skip)]
    taker: Cell<usize>,
}

pub(super) fn time(text: &str) -> Result<Time, &'static str> {
    let since_epoch = humantime::parse_rfc3339_weak(text.trim()).ok().and_then(|time| {
        time.duration_since(std::time::UNIX_EPOCH).ok()?.as_secs().try_into().ok()
    });
    since_epoch.ok_or("expected a time in UTC before 2106, such as 2027-01-05T14:00:00Z")
}

#[derive(clap::Args)]
pub struct Init {
    /// Where to write server.key and guildhall.toml
    #[arg(default_value = ".")]
    directory: PathBuf,
    /// A label that members see
    #[arg(long)]
    name: String,
    /// The replicas: three or five, or one for a server that is a home only
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    #[arg(default_value = "127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402")]
    replicas: Vec<Address>,
    /// Another server, which helps to decide who may sign for this one's groups
    #[arg(long, value_name = "KEY@HOST:PORT,...")]
    witness: Option<Hint>,
    /// Replica 0's operator port, on loopback. The others follow it
    #[arg(long, value_name = "PORT", default_value_t = 7410)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=65533))]
    operator_port: u16,
    /// Who may register: nobody, anyone, or KEY,KEY
    #[arg(long, value_name = "WHO", default_value = "nobody")]
    registrations: Who,
    /// Who may found groups
    #[arg(long, value_name = "WHO", default_value = "nobody")]
    groups: Who,
    /// Who may hand groups to this server: owners or servers
    #[arg(long, value_name = "WHO", default_value = "nobody")]
    handoffs: Who,
}

fn loopback(port: u16) -> SocketAddr {
    ([127, 0, 0, 1], port).into()
}

impl ServerCommand {
    pub fn run(self, output: Output) -> Outcome {
        match self {
            Self::Init(init) => init.run(output),
            Self::Confirm(confirm) => confirm.run(output),
            Self::Former(former) => Confirm::from(former).run(output),
            Self::Replicas(replicas) => replicas.run(output),
            Self::Salvage(salvage) => salvage.run(output),
            Self::Reopen(reopen) => reopen.run(output),
            Self::Retire(retire) => retire.run(output),
            Self::Drop(drop) => drop.run(output),
            Self::Show { config } => {
                let config = Config::load(&config)?;
                let hint = config.hint(files::read_key(&config.key_file())?.public());
                output.emit(json!({ "server": hint.to_string(), "name": config.name.0 }), hint)
            }
        }
    }
}

impl Recipient {
    fn tell(self, matter: Matter, time: Time, output: Output) -> Outcome {
        let (done, refused, next) = match matter {
            Matter::Time => (
                "believes the clocks",
                "the time was not confirmed",
                "compare the time with `guildhall status`, on a replica's host",
            ),
            Matter::Silence => (
                "goes on without the silent witnesses",
                "the silence was not confirmed",
                "see `guildhall status`, on a replica's host",
            ),
            Matter::Disks(doubt) => {
                let (done, refused) = match doubt {
                    Doubt::Copies => ("goes on from the copies", "the copies were not confirmed"),
                    Doubt::New => ("begins a new server", "no server was begun"),
                    Doubt::Loss => ("goes on from one disk", "the loss was not confirmed"),
                };
                (
                    done,
                    refused,
                    "start all replicas, and see `guildhall status`, on a replica's host",
                )
            }
        };
        let confirm = |line, key: &_| operator::confirm(line, key, matter, time);
        let (replica, ()) = self.first_to_take(refused, next, confirm)?;
        let done = format!("replica {replica} {done}, and tells the others");
        output.done(json!({ "replica": replica, "confirmed": true }), done);
        Ok(())
    }

    /// The first replica whose operator port takes a word that the server's key signs, and its answer.
    pub(super) fn first_to_take<T>(
        &self,
        refused: &str,
        next: &str,
        tell: impl Fn(Line, &SecretKey) -> Result<T, Untaken>,
    ) -> Outcome<(usize, T)> {
        let (mut reasons, mut may_have_begun) = (Vec::new(), false);
        for (replica, answer) in self.tell_each(tell)? {
            match answer? {
                Ok(answer) => {
                    self.taker.set(replica);
                    return Ok((replica, answer));
                }
                Err(reason) => {
                    may_have_begun |= matches!(reason, Untaken::Unanswered(_));
                    reasons.push(format!("replica {replica}: {reason}"));
                }
            }
        }
        let reasons = reasons.join("; ");
        Err(match may_have_begun || self.patience().is_over() {
            true => Failure::new(
                Kind::Unreachable,
                format!("no replica has answered in time: {reasons}"),
            )
            .next("see `guildhall status`, and repeat this: it may have been carried out in part"),
            false => Failure::new(Kind::Refused, format!("{refused}: {reasons}")).next(next),
        })
    }

    fn patience(&self) -> Patience {
        *self.patience.get_or_init(|| Patience::of(self.timeout))
    }

    /// Each replica's answer, asked for only when the last has been taken.
    pub(super) fn tell_each<T>(
        &self,
        tell: impl Fn(Line, &SecretKey) -> T,
    ) -> Outcome<impl Iterator<Item = (usize, Outcome<T>)>> {
        let config = Config::load(&self.config)?;
        let key = files::read_key(&config.key_file())?;
        let (mut replicas, patience) = (chosen_replicas(&config, self.replica)?, self.patience());
        replicas.sort_by_key(|replica| *replica < self.taker.get());
        let ask =
            move |it| operator_port(&config, it).map(|port| tell(Line { port, patience }, &key));
        Ok(replicas.into_iter().map(move |it| (it, ask(it))))
    }
}

impl Init {
    fn run(self, output: Output) -> Outcome {
        let Self {
            directory,
            name,
            replicas,
            witness,
            operator_port,
            registrations,
            groups,
            handoffs,
        } = self;
        let replica =
            |(address, port)| DraftReplica { address, operator: loopback(port), web: None };
        let draft = Draft {
            name,
            witness,
            allow: Allowed { registrations, groups, handoffs },
            web_url: None,
            replicas: replicas.into_iter().zip(operator_port..=u16::MAX).map(replica).collect(),
        };
        let (config, hint) = draft.write(&directory)?;
        let path = directory.join(FILE_NAME);
        output.note(format_args!("Wrote {} and its key. To start it:", path.display()));
        for replica in 0..config.replicas.len() {
            let path = path.display();
            output.note(format_args!("  guildhall serve --config {path} --replica {replica}"));
        }
        if config.allow == Allowed::default() {
            output.note("It admits nobody until you change [allow] in that file.");
        }
        if config.witness.is_none() && config.replicas.len() > 1 {
            output.note("It has no witness. Name any other server as `witness` in that file.");
        }
        output.note("Members know it as:");
        output.done(json!({ "server": hint.to_string(), "config": path.to_string_lossy() }), hint);
        Ok(())
    }
}
