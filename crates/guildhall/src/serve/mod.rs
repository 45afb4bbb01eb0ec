//! `guildhall serve`: runs one replica, or one front.

pub mod admin;
mod first_start;
mod front;
pub mod line;
mod listeners;
mod metrics;
pub mod operator;
mod own_calls;
mod places;
mod push;
mod reload;
pub(crate) mod web;

use std::fs::TryLockError;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use guildhall_host::{Host, LockedDisk, Task};
use guildhall_net::{HttpNet, Identity, NetOptions, ServeOptions, SystemThreads};
use guildhall_protocol::{PublicKey, SecretKey};
use guildhall_server::{Allow, Server};
use tokio::net::TcpListener;

use self::listeners::Listeners;
use self::own_calls::{OwnAddresses, OwnCalls};
use self::reload::Reloader;
use crate::config::{Config, FILE_NAME, Process, Text, Who};
use crate::failure::{Failure, OrFail, Outcome};
use crate::process::Stop;
use crate::{files, process};

/// Everything acknowledged is on disk already, so a drain that is stuck can be cut short.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);
/// How often a replica looks whether its directories are still at their paths.
const DISPLACEMENT_CHECK: Duration = Duration::from_secs(1);

/// The arguments of `serve`.
#[derive(clap::Args)]
pub struct Serve {
    /// The server's config file, the same on every replica and front
    #[arg(long, value_name = "FILE", default_value = FILE_NAME)]
    config: PathBuf,
    /// Which replica this process is, by its number. Not needed for a server of one
    #[arg(long, value_name = "N")]
    replica: Option<usize>,
    /// Run this [[front]] of the config, from 0, and no replica. It needs no disk
    #[arg(long, value_name = "N", conflicts_with = "replica")]
    front: Option<usize>,
    /// End at once when standard input closes, as it does when a parent process dies
    #[arg(long, hide = true)]
    exit_with_stdin: bool,
    /// For tests of upgrades: behave as a release that has only this set of commands
    #[arg(long, hide = true, default_value_t = guildhall_server::Config::COMMAND_SET)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=i64::from(guildhall_server::Config::COMMAND_SET)))]
    command_set: u32,
}

impl Serve {
    /// Serves until SIGTERM or SIGINT.
    pub async fn run(self) -> Outcome {
        let mut stop = Stop::catch()?;
        if self.exit_with_stdin {
            std::thread::spawn(|| {
                drop(std::io::copy(&mut std::io::stdin(), &mut std::io::sink()));
                std::process::exit(0);
            });
        }
        process::fit_allocator(guildhall_host::system_memory_bytes());
        let config = Config::load(&self.config)?;
        if let Some(front) = self.front {
            return front::run(&config, front, &files::read_key(&config.key_file())?, stop).await;
        }
        let replica = config.choose_replica(self.replica)?;
        let key = files::read_key(&config.key_file())?;
        let directories = [config.directory(replica), config.sealed_directory(replica)];
        if !directories[0].exists() {
            // Right for a new server or a replacement, but a mistyped path looks the same.
            tracing::warn!(directory = %directories[0].display(), "starting with no data");
        }
        let disk =
            lock(directories, "stop it first, or check that --replica names this host's replica")?;
        let mut displaced = pin!(displacement(disk.clone()));

        let (server, _listeners) = tokio::select! {
            started = start(&config, (replica, self.command_set), key, disk) => started?,
            failure = &mut displaced => return Err(failure),
            () = stop.requested() => return Ok(()),
        };
        tokio::select! {
            () = stop.requested() => {}
            failure = displaced => return Err(failure),
            reason = server.failure() => {
                return Err(Failure::local(reason).next("start the replica again, and please report this"));
            }
        }
        tracing::info!("passing leadership on and draining");
        drain(server.shutdown(), stop).await;
        Ok(())
    }
}

async fn drain(shutdown: impl Future<Output = ()>, mut stop: Stop) {
    tokio::select! {
        () = shutdown => tracing::info!("stopped"),
        () = stop.requested() => tracing::warn!("stopped by a second signal"),
        () = tokio::time::sleep(DRAIN_TIMEOUT) => tracing::warn!("stopped before the drain ended"),
    }
}

/// Locks each directory until the process has ended, and with it every thread that writes there.
/// `if_taken` is the next step if another process has one.
pub fn lock(
    directories: impl IntoIterator<Item = PathBuf>,
    if_taken: &str,
) -> Outcome<Arc<LockedDisk>> {
    let mut disk = LockedDisk::default();
    for directory in directories {
        match disk.lock(&directory) {
            Err(TryLockError::WouldBlock) => {
                let cause = format!("another process is using {}", directory.display());
                return Err(Failure::local(cause).next(if_taken));
            }
            Err(TryLockError::Error(error)) => {
                let cause = format!("cannot lock {}: {error}", directory.display());
                return Err(Failure::local(cause)
                    .next("check that this user owns it, and that its disk takes writes"));
            }
            Ok(()) => {}
        }
    }
    let disk = Arc::new(disk);
    std::mem::forget(disk.clone());
    Ok(disk)
}

/// Ends once a locked directory is no longer at its path, where the next start would look for it.
async fn displacement(disk: Arc<LockedDisk>) -> Failure {
    loop {
        tokio::time::sleep(DISPLACEMENT_CHECK).await;
        let disk = disk.clone();
        let look = tokio::task::spawn_blocking(move || disk.displaced().map(Path::to_owned));
        if let Ok(Some(directory)) = look.await {
            return Failure::local(format_args!(
                "{} was removed, moved or mounted over while this replica was using it",
                directory.display()
            ))
            .next("check that the right volume is mounted there, and start the replica again");
        }
    }
}

async fn start(
    config: &Config,
    (index, command_set): (usize, u32),
    key: SecretKey,
    disk: Arc<LockedDisk>,
) -> Outcome<(Arc<Server>, Vec<Task>)> {
    let replica = config.replica(index).expect("it was chosen from the config");
    let logs = config.logs.unwrap_or(guildhall_server::Config::LOGS_DEFAULT);
    let bound = Listeners::bind(config, replica, logs)?;
    let opening = Arc::new(operator::Opening::default());
    let mut listeners = Vec::new();
    if let Some(Text(address)) = replica.operator {
        listeners
            .push(Task::spawn(operator::Port::new(listen(address)?)?.of_replica(opening.clone())));
    }

    let identity = Identity::new(key.seed());
    let addresses = OwnAddresses::new(config, &config.hint(key.public()));
    let host = Host { disk, ..host_of(config, replica, addresses.clone(), identity.clone())? };
    let options = ServeOptions { replica: Some(index), ..ServeOptions::new(host.threads.clone()) };
    let (hint, connections_max) = (config.hint(key.public()), bound.limits.connections_max);
    let report = |damage| _ = opening.damage.set(damage);
    let push = config.push.as_ref().map(|it| push::WebPush::new(it, &key)).transpose()?;
    let settings =
        guildhall_server::Config { command_set, ..server_config(config, index, key.clone()) };
    let server = Server::open_reporting(host, settings, report).await;
    let server = server.at("open", &config.directory(index))?;
    push.into_iter().for_each(|it| server.wake_by(Arc::new(it)));
    listeners.extend(first_start::begin_if_meant(config, &server));
    let running = server.clone();
    listeners.push(Task::spawn(async move {
        running.tell_addresses(|public, replicas| addresses.set(&public, &replicas)).await;
    }));
    let running = server.clone();
    let reloader = Reloader {
        started: config.clone(),
        front: None,
        replica: Some(index),
        certificate: bound.certificate.clone(),
        origins: options.connections.origins(),
        apply: Box::new(move |later| running.reload(server_config(later, index, key.clone()))),
        unloaded: opening.unloaded.clone(),
    };
    listeners.push(Task::spawn(reloader.run()));
    listeners.extend(bound.serve(config, identity, options, server.clone())?);
    opening.server.get_or_init(|| server.clone());
    tracing::info!(replica = index, listen = %replica.listener(), server = %hint, connections_max, "started");
    Ok((server, listeners))
}

pub fn listen(address: SocketAddr) -> Outcome<TcpListener> {
    listening(address, guildhall_net::listen(address))
}

fn listening<T>(address: SocketAddr, result: std::io::Result<T>) -> Outcome<T> {
    result.cannot(format_args!("listen on {address}")).map_err(|failure| {
        failure.next("check that this host has that address, and that no other program uses it")
    })
}

pub fn host(config: &Config, replica: usize, identity: Identity) -> Outcome<Host> {
    let own = config.replica(replica).expect("it was chosen from the config");
    host_of(
        config,
        own,
        OwnAddresses::new(config, &config.hint(PublicKey(identity.key()))),
        identity,
    )
}

/// That of the process `own`.
fn host_of(
    config: &Config,
    own: &Process,
    addresses: Arc<OwnAddresses>,
    identity: Identity,
) -> Outcome<Host> {
    let server = identity.key();
    let options = NetOptions {
        replicas: addresses.numbered.subscribe(),
        allow_private_addresses: config.allow_private_addresses == Some(true),
        allow_loopback: config.allow_private_addresses.is_none() && config.is_on_loopback(),
        source_ip: own.source_ip.as_ref().map(|ip| ip.0),
        threads: Some(Arc::new(SystemThreads::with_cores(process::cores()?).serving())),
        ..NetOptions::server(identity)
    };
    let inside =
        Arc::new(HttpNet::new(NetOptions { allow_private_addresses: true, ..options.clone() }));
    let host = guildhall_net::system_host(options);
    Ok(Host { net: Arc::new(OwnCalls { server, addresses, inside, outside: host.net }), ..host })
}

/// What one replica runs by.
pub fn server_config(config: &Config, replica: usize, key: SecretKey) -> guildhall_server::Config {
    let allow = |who: &Who| match who {
        Who::Nobody => Allow::Nobody,
        Who::Keys(keys) => Allow::Keys(keys.clone()),
        Who::Anyone => Allow::Anyone,
    };
    guildhall_server::Config {
        addresses: config.hint(key.public()).addresses,
        key,
        name: config.name.0.clone(),
        web: config.web_url(),
        replica,
        replicas: config.addresses_by_number(),
        placement: config.placement(),
        directory: config.directory(replica),
        sealed_directory: Some(config.sealed_directory(replica)),
        logs: config.logs.unwrap_or(guildhall_server::Config::LOGS_DEFAULT),
        registrations: allow(&config.allow.registrations),
        groups: allow(&config.allow.groups),
        handoffs: allow(&config.allow.handoffs),
        quotas: config.quotas.of_members(),
        witness: config.witness.as_ref().map(|it| it.0.clone()),
        command_set: guildhall_server::Config::COMMAND_SET,
    }
}
