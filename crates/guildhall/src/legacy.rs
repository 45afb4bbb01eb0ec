//! `guildhall upgrade`: run for each replica in place of `serve`, on files from before 0.4.0.
//!
//! The three find each other at the replicas' addresses, so no file has to leave its host.

use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use guildhall_flow::{RETRY_MAX, WAIT_LIMIT};
use guildhall_host::{Call, Handler, Host, Incoming, Lane, Response, Route, ServerKey, Task};
use guildhall_net::{Identity, ServeOptions};
use guildhall_protocol::WIRE_VERSION;
use guildhall_server::legacy::{Conflict, UpgradeError, Upgraded, upgrade};
use serde_json::json;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::config::{Config, FILE_NAME};
use crate::failure::{Failure, Kind, Outcome};
use crate::output::{Output, timestamp};
use crate::process::Stop;
use crate::{files, serve};

/// Begins each request and answer, where a server's have the number of a log.
const GREETING: [u8; 2] = [0xf0, WIRE_VERSION];
/// In place of a round's number: the caller needs nothing more.
const FAREWELL: u8 = u8::MAX;

/// The arguments of `upgrade`.
#[derive(clap::Args)]
pub struct Upgrade {
    /// The server's config file
    #[arg(long, value_name = "FILE", default_value = FILE_NAME)]
    config: PathBuf,
    /// Which replica's files to upgrade. Run it for all three at once. Not needed for a server of one
    #[arg(long, value_name = "N")]
    replica: Option<usize>,
    /// These are the files that the server last ran on. A server of three needs this or --backup
    #[arg(long, conflicts_with = "backup")]
    latest: bool,
    /// These are not the files that the server last ran on, so it will hold its groups
    #[arg(long)]
    backup: bool,
}

/// What this process has to say, and how many of the others have left.
#[derive(Default)]
struct Board {
    rounds: watch::Sender<Vec<Bytes>>,
    farewells: watch::Sender<usize>,
}

impl Handler for Board {
    fn handle(self: Arc<Self>, request: Incoming) -> Response {
        let round = match request.body.strip_prefix(&GREETING) {
            Some(&[round]) if request.route == Route::Replica => round,
            _ => return stream::empty().boxed(),
        };
        let answer = async move {
            let said = match round {
                FAREWELL => {
                    self.farewells.send_modify(|count| *count += 1);
                    Bytes::new()
                }
                _ => {
                    let (mut rounds, round) = (self.rounds.subscribe(), usize::from(round));
                    let rounds = rounds.wait_for(|rounds| rounds.len() > round).await;
                    rounds.expect("the sender is in self")[round].clone()
                }
            };
            stream::iter([Bytes::from_static(&GREETING), said])
        };
        answer.flatten_stream().boxed()
    }
}

struct Fellows {
    host: Host,
    server: ServerKey,
    addresses: Vec<String>,
    own: usize,
    board: Arc<Board>,
    output: Output,
}

impl Fellows {
    async fn ask(&self, replica: usize, round: u8) -> Result<Bytes, String> {
        let (server, address) = (self.server, self.addresses[replica].as_str().into());
        let body = [&GREETING[..], &[round]].concat().into();
        let call = Call { server, address, lane: Lane::Copy, route: Route::Replica, body };
        let answer = async { self.host.net.call(call).await?.try_collect::<Vec<_>>().await };
        let answer = Bytes::from(answer.await.map_err(|error| error.to_string())?.concat());
        let said = answer.starts_with(&GREETING).then(|| answer.slice(GREETING.len()..));
        said.ok_or_else(|| "it is serving, or runs another release".into())
    }

    async fn exchange(&self, message: Bytes) -> Vec<Bytes> {
        let round = self.board.rounds.borrow().len() as u8;
        self.board.rounds.send_modify(|rounds| rounds.push(message.clone()));
        let fetch = async |replica: usize| {
            if replica == self.own {
                return message.clone();
            }
            let mut told = None;
            loop {
                match self.ask(replica, round).await {
                    Ok(said) => return said,
                    Err(why) if told.replace(why.clone()).as_ref() == Some(&why) => {}
                    Err(why) => self.output.note(format_args!(
                        "Waiting for `guildhall upgrade --replica {replica}` at {}: {why}",
                        self.addresses[replica]
                    )),
                }
                sleep(RETRY_MAX).await;
            }
        };
        join_all((0..self.addresses.len()).map(fetch)).await
    }

    /// Stays until the others have had this one's last message, or for a moment if they are gone.
    async fn leave(&self) {
        let others = (0..self.addresses.len()).filter(|replica| *replica != self.own);
        let mut farewells = self.board.farewells.subscribe();
        let _ = timeout(WAIT_LIMIT, async {
            let count = join_all(others.map(|replica| self.ask(replica, FAREWELL))).await.len();
            farewells.wait_for(|heard| *heard >= count).await.is_ok()
        })
        .await;
    }
}

impl Upgrade {
    pub async fn run(self, output: Output) -> Outcome {
        let mut stop = Stop::catch()?;
        let config = Config::load(&self.config)?;
        let own = config.choose_replica(self.replica)?;
        // Three backups and the latest disks can be the same bytes, so neither is the default.
        if config.replicas.len() > 1 && !self.latest && !self.backup {
            return Err(Failure::new(Kind::Usage, "the files do not show whether they are a backup")
                .next("add --latest if the server last ran on them, and otherwise --backup, which holds its groups"));
        }
        let key = files::read_key(&config.key_file())?;
        let identity = Identity::new(key.seed());
        let disk = serve::lock(
            [config.directory(own), config.sealed_directory(own)],
            "stop every replica first",
        )?;
        let listener =
            serve::listen(config.replica(own).expect("it was chosen from the config").listener())?;
        let host = Host { disk, ..serve::host(&config, own, identity.clone())? };
        let (settings, board) = (serve::server_config(&config, own, key), Arc::<Board>::default());
        let options =
            ServeOptions { replica: Some(own), ..ServeOptions::new(host.threads.clone()) };
        let (server, addresses) = (identity.key(), settings.replicas.clone());
        let _listening =
            Task::spawn(guildhall_net::serve(listener, identity, options, board.clone()));
        let fellows = Fellows { host, server, addresses, own, board, output };

        let exchange = async |message| fellows.exchange(message).await;
        let outcome = tokio::select! {
            outcome = upgrade(&fellows.host, settings, self.backup, exchange) => outcome,
            // Dropping it removes what it has staged, which no purge would reach.
            () = stop.requested() => {
                return Err(Failure::local("stopped").next("run the command again for every replica"));
            }
        };
        if !fellows.board.rounds.borrow().is_empty() {
            fellows.leave().await;
        }
        match outcome.map_err(explain)? {
            Some(upgraded) => report(own, upgraded, output),
            None => output.done(
                json!({ "replica": own, "upgraded": false }),
                "no replica has files from before 0.4.0",
            ),
        }
        Ok(())
    }
}

fn report(replica: usize, upgraded: Upgraded, output: Output) {
    let Upgraded { time, is_held, damaged, kept } = upgraded;
    for (log, damage) in &damaged {
        output.warn(format_args!("log {log} will be refilled from the other replicas: {damage}"));
    }
    if is_held {
        output.note("The server will hold its groups.");
    }
    let kept = Vec::from_iter(kept.iter().map(|path| path.to_string_lossy()));
    for path in &kept {
        output.note(format_args!(
            "The old files are in {path}. No purge reaches them, so remove that once the server serves."
        ));
    }
    let last = (time > 0).then(|| format!(", with all that was written until {}", timestamp(time)));
    output.done(
        json!({ "replica": replica, "upgraded": true, "time": time, "held": is_held, "kept": kept }),
        format_args!("replica {replica} is upgraded{}", last.unwrap_or_default()),
    );
}

fn explain(error: UpgradeError) -> Failure {
    let UpgradeError::Conflict { conflict, disks, .. } = &error else {
        return Failure::local(error)
            .next("put that right, and run the command again for every replica");
    };
    let disks =
        String::from_iter(disks.iter().enumerate().map(|(at, it)| format!("; replica {at}: {it}")));
    Failure::new(Kind::Refused, format_args!("nothing was changed: {error}{disks}")).next(match conflict {
        Conflict::TooFew => {
            "check that every volume is mounted. If the other disks are lost, or this is a backup, \
             run the command again for every replica with --backup in place of --latest, which holds the groups"
        }
        Conflict::LaterBlocks(_) => {
            "give each replica the data and sealed directories that it last ran on, and run the command \
             again for every replica. If the latest of all three are lost, give --backup in place of --latest, which holds the groups"
        }
        Conflict::Apart(..) | Conflict::Outvoted(_) | Conflict::RanAlone(_) => {
            "a disk is not the one that its replica last ran on, and the files do not show which. Put \
             the real one back, or move that replica's directories aside and keep them. Then run the \
             command again for every replica"
        }
    })
}
