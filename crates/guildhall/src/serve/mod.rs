//! `guildhall serve`: runs one replica.

mod first_start;
pub mod operator;
mod own_calls;
mod places;
mod web;

use std::fs::TryLockError;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use guildhall_host::{Host, LockedDisk, OpenFiles, Task};
use guildhall_net::{
    HttpNet, Identity, Limits, NetOptions, ServeOptions, SystemThreads, WebCertificate, WebOptions,
};
use guildhall_protocol::{PublicKey, SecretKey};
use guildhall_server::{Allow, Server};
use tokio::net::TcpListener;

use self::own_calls::OwnCalls;
use crate::config::{Config, FILE_NAME, Text, Who};
use crate::failure::{Failure, OrFail, Outcome};
use crate::process::Stop;
use crate::{files, process};

/// Everything acknowledged is on disk already, so a drain that is stuck can be cut short.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);
/// How often a replica looks whether its directories are still at their paths.
const DISPLACEMENT_CHECK: Duration = Duration::from_secs(1);
/// Two fellow replicas, with a connection for each lane.
const REPLICA_CONNECTIONS: usize = 8;

/// The arguments of `serve`.
#[derive(clap::Args)]
pub struct Serve {
    /// The server's config file, the same on every replica
    #[arg(long, value_name = "FILE", default_value = FILE_NAME)]
    config: PathBuf,
    /// Which replica this process is: 0, 1 or 2. Not needed for a server of one
    #[arg(long, value_name = "N")]
    replica: Option<usize>,
    /// End at once when standard input closes, as it does when a parent process dies
    #[arg(long, hide = true)]
    exit_with_stdin: bool,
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
        let config = Config::load(&self.config)?;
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
            started = start(&config, replica, key, disk) => started?,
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
        tokio::select! {
            () = server.shutdown() => tracing::info!("stopped"),
            () = stop.requested() => tracing::warn!("stopped by a second signal"),
            () = tokio::time::sleep(DRAIN_TIMEOUT) => tracing::warn!("stopped before the drain ended"),
        }
        Ok(())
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
    index: usize,
    key: SecretKey,
    disk: Arc<LockedDisk>,
) -> Outcome<(Arc<Server>, Vec<Task>)> {
    let replica = &config.replicas[index];
    let certificate = config
        .certificate_files()
        .map(|(chain, key)| WebCertificate::from_pem_files(&chain, &key).cannot("serve the web"))
        .transpose()?;
    let limits = limits(config)?;
    let public = listen(replica.listener())?;
    let browsers = replica.web.as_ref().map(|web| listen(web.0)).transpose()?;
    let opening = Arc::new(operator::Opening::default());
    let mut listeners = Vec::new();
    if let Some(Text(address)) = replica.operator {
        listeners.push(Task::spawn(operator::serve(listen(address)?, opening.clone())?));
    }

    let identity = Identity::new(key.seed());
    let host = Host { disk, ..host(config, index, identity.clone())? };
    let options =
        ServeOptions { limits, replica: Some(index), ..ServeOptions::new(host.threads.clone()) };
    let connections = options.connections.clone();
    let hint = config.hint(key.public());
    let report = |damage| _ = opening.damage.set(damage);
    let server = Server::open_reporting(host, server_config(config, index, key), report).await;
    let server = server.at("open", &config.directory(index))?;
    listeners.extend(first_start::begin_if_meant(config, &server));
    listeners.push(Task::spawn(guildhall_net::serve(public, identity, options, server.clone())));
    if let Some(listener) = browsers {
        let files = web::files(&hint, &config.name.0);
        let options = WebOptions { certificate, files, limits, connections };
        let serving = guildhall_net::serve_web(listener, options, server.clone());
        listeners.push(Task::spawn(serving.cannot("serve the web")?));
    }
    opening.server.get_or_init(|| server.clone());
    tracing::info!(replica = index, listen = %replica.listener(), server = %hint, connections_max = limits.connections_max, "started");
    Ok((server, listeners))
}

/// The limits of both listeners, which share what the logs leave of the limit on open files.
fn limits(config: &Config) -> Outcome<Limits> {
    let logs = config.logs.unwrap_or(guildhall_server::Config::LOGS_DEFAULT);
    let files = OpenFiles::of_process();
    let connections_max = files.incoming(logs.into());
    if connections_max < 2 * REPLICA_CONNECTIONS {
        return Err(Failure::local(format_args!(
            "{} open files are too few for {logs} logs",
            files.0
        ))
        .next("raise the limit to 1024 or more, with `ulimit -n` or systemd's LimitNOFILE"));
    }
    let limits =
        Limits { connections_max, replica_connections: REPLICA_CONNECTIONS, ..Limits::default() };
    Ok(limits.within_memory(guildhall_host::system_memory_bytes()))
}

pub fn listen(address: SocketAddr) -> Outcome<TcpListener> {
    guildhall_net::listen(address).cannot(format_args!("listen on {address}")).map_err(|failure| {
        failure.next("check that this host has that address, and that no other program uses it")
    })
}

pub fn host(config: &Config, replica: usize, identity: Identity) -> Outcome<Host> {
    let public = config.hint(PublicKey(identity.key()));
    let replicas = Vec::from_iter(config.replicas.iter().map(|it| it.address.0.to_string().into()));
    let options = NetOptions {
        replicas: replicas.clone(),
        allow_private_addresses: config.allow_private_addresses == Some(true),
        allow_loopback: config.allow_private_addresses.is_none() && config.is_on_loopback(),
        source_ip: config.replicas[replica].source_ip.as_ref().map(|ip| ip.0),
        threads: Some(Arc::new(SystemThreads::with_cores(process::cores()?).serving())),
        ..NetOptions::server(identity)
    };
    let inside =
        Arc::new(HttpNet::new(NetOptions { allow_private_addresses: true, ..options.clone() }));
    let host = guildhall_net::system_host(options);
    let (server, public) = (public.server.0, public.ways());
    Ok(Host {
        net: Arc::new(OwnCalls { server, public, replicas, inside, outside: host.net }),
        ..host
    })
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
        replicas: config.replicas.iter().map(|replica| replica.address.0.to_string()).collect(),
        directory: config.directory(replica),
        sealed_directory: Some(config.sealed_directory(replica)),
        logs: config.logs.unwrap_or(guildhall_server::Config::LOGS_DEFAULT),
        registrations: allow(&config.allow.registrations),
        groups: allow(&config.allow.groups),
        handoffs: allow(&config.allow.handoffs),
    }
}
