//! `guildhall serve --front N`.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use futures::FutureExt;
use guildhall_host::Task;
use guildhall_net::{Identity, Resolver, ServeOptions};
use guildhall_protocol::{Hint, SecretKey};
use guildhall_server::{Addresses, Front, FrontConfig, FrontRefusal};
use tokio::net::{TcpSocket, TcpStream};

use super::listeners::Listeners;
use super::own_calls::OwnAddresses;
use super::reload::{Reloader, Unloaded};
use super::{drain, host_of, listen, operator};
use crate::config::{Config, Text};
use crate::failure::{Failure, Outcome};
use crate::process::Stop;

/// Serves until SIGTERM or SIGINT, and then drains.
pub async fn run(config: &Config, number: usize, key: &SecretKey, mut stop: Stop) -> Outcome {
    let own = config.choose_front(number)?;
    let listeners = Listeners::bind(config, own, 0)?;
    let port = own.operator.as_ref().map(|Text(address)| operator::Port::new(listen(*address)?));
    let (port, identity) = (port.transpose()?, Identity::new(key.seed()));
    let (hint, replicas) = (config.hint(key.public()), config.addresses_by_number());
    let inside = move |addresses| Hint { server: hint.server, addresses };
    let addresses = OwnAddresses::new(config, &inside(config.replica_addresses()));
    let host = host_of(config, own, addresses.clone(), identity.clone())?;
    let (options, address) = (ServeOptions::new(host.threads.clone()), own.address.0.to_string());
    let front = Front::start(host, FrontConfig { hint, replicas, front: number, address });
    let (following, reloading) = (front.clone(), front.clone());
    let _following = Task::spawn(async move {
        let set = |it: Addresses| addresses.set(&inside(it.values().cloned().collect()), &it);
        following.tell_addresses(set).await;
    });
    let (unloaded, certificate) = (Unloaded::default(), listeners.certificate.clone());
    let _port = port.map(|port| Task::spawn(port.of_front(front.clone(), unloaded.clone())));
    let reloader = Reloader {
        started: config.clone(),
        front: Some(number),
        replica: None,
        certificate,
        origins: options.connections.origins(),
        apply: Box::new(move |later| reloading.reload(&later.addresses_by_number())),
        unloaded,
    };
    let _reloader = Task::spawn(reloader.run());

    let (passing, source) = (front.clone(), own.source_ip.as_ref().map(|ip| ip.0));
    let resolver = Arc::new(Resolver::system());
    let to_replica =
        Arc::new(move || connect_to_replica(passing.clone(), resolver.clone(), source).boxed());
    let options = ServeOptions { pass_servers_to: Some(to_replica), ..options };
    let _listeners = listeners.serve(config, identity, options, front.clone())?;
    tracing::info!(front = number, listen = %own.listener(), "started");
    tokio::select! {
        () = stop.requested() => {}
        refusal = front.refusal() => {
            return Err(Failure::local(&refusal).next(match refusal {
                FrontRefusal::Key(_) => "copy the replicas' key file here, and check their addresses in the config",
                FrontRefusal::Version(..) => "run the same release as the replicas",
            }));
        }
    }
    tracing::info!("draining");
    drain(front.shutdown(), stop).await;
    Ok(())
}

async fn connect_to_replica(
    front: Arc<Front>,
    resolver: Arc<Resolver>,
    source: Option<IpAddr>,
) -> io::Result<TcpStream> {
    let connect = async |address: SocketAddr| {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_nodelay(true)?;
        source.map_or(Ok(()), |source| socket.bind((source, 0).into()))?;
        socket.connect(address).await
    };
    let mut connected = Err(io::ErrorKind::NotFound.into());
    for address in resolver.find(&front.replica_address(), true).await?.addresses {
        if connected.is_err() {
            connected = connect(address).await;
        }
    }
    connected
}
