//! The two listeners that members call, at a replica or a front.

use std::net::SocketAddr;
use std::sync::Arc;

use guildhall_host::{Handler, MEMORY_BYTES_MIN, OpenFiles, Task};
use guildhall_net::{Identity, Limits, Port, ServeOptions, WebCertificate, WebOptions};
use guildhall_protocol::PublicKey;

use super::{listening, reload, web};
use crate::config::{Config, Process};
use crate::failure::{Failure, OrFail, Outcome};

/// Two fellow replicas, with a connection for each lane.
const REPLICA_CONNECTIONS: usize = 8;

/// Bound before anything else starts, so that a bad address or certificate changes nothing. They refuse
/// connections until they serve.
pub struct Listeners {
    public: (SocketAddr, Port),
    browsers: Option<(SocketAddr, Port)>,
    pub certificate: Option<WebCertificate>,
    pub limits: Limits,
}

impl Listeners {
    pub fn bind(config: &Config, own: &Process, logs: u8) -> Outcome<Self> {
        let certificate = reload::certificate(config)?;
        let bind = |address| listening(address, Port::bind(address)).map(|port| (address, port));
        let (limits, public) = (limits(logs)?, bind(own.listener())?);
        let browsers = own.web.as_ref().map(|web| bind(web.0)).transpose()?;
        Ok(Self { public, browsers, certificate, limits })
    }

    /// They serve until the tasks are dropped.
    pub fn serve(
        self,
        config: &Config,
        identity: Identity,
        options: ServeOptions,
        handler: Arc<dyn Handler>,
    ) -> Outcome<Vec<Task>> {
        let Self { public, browsers, certificate, limits } = self;
        let listen = |(address, port): (_, Port)| listening(address, port.listen());
        let (public, browsers) = (listen(public)?, browsers.map(listen).transpose()?);
        let (connections, hint) =
            (options.connections.clone(), config.hint(PublicKey(identity.key())));
        connections.origins().set_quotas(config.quotas.of_addresses());
        let options = ServeOptions { limits, ..options };
        let mut tasks =
            vec![Task::spawn(guildhall_net::serve(public, identity, options, handler.clone()))];
        if let Some(listener) = browsers {
            let files = web::files(&hint, &config.name.0);
            let options = WebOptions { certificate, files, limits, connections };
            let serving = guildhall_net::serve_web(listener, options, handler);
            tasks.push(Task::spawn(serving.cannot("serve the web")?));
        }
        Ok(tasks)
    }
}

/// The limits of both listeners, which share what the logs leave of the limit on open files.
fn limits(logs: u8) -> Outcome<Limits> {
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
    let memory_bytes = guildhall_host::system_memory_bytes();
    if memory_bytes < MEMORY_BYTES_MIN {
        tracing::warn!(
            memory_bytes,
            least = MEMORY_BYTES_MIN,
            "too little memory for a busy server"
        );
    }
    Ok(limits.within_memory(memory_bytes))
}
