//! A whole server as child processes on this machine, for the demo and for tests.

use std::fs::File;
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};

use guildhall_protocol::Hint;
use rustix::process::{Pid, Signal, kill_process};
use tokio::net::TcpSocket;

use crate::config::{Allowed, Config, Draft, DraftReplica, FILE_NAME, Who};
use crate::failure::{Failure, OrFail, Outcome};
use crate::serve::operator;
use crate::{files, process};

/// Several servers share this machine, so none gets a thread for every core.
const THREADS_MAX: usize = 4;

/// A free loopback port.
pub struct Port {
    /// Where it is.
    pub address: SocketAddr,
    /// On Linux a socket that is bound and not listening keeps the port from being handed out,
    /// and still lets a child listen there. Elsewhere the port is only known to have been free.
    _held: Option<TcpSocket>,
}

impl Port {
    /// Finds one.
    pub fn reserve() -> Outcome<Self> {
        let reserve = || {
            let socket = TcpSocket::new_v4()?;
            socket.set_reuseaddr(true)?;
            socket.bind(([127, 0, 0, 1], 0).into())?;
            let address = socket.local_addr()?;
            std::io::Result::Ok(Self {
                address,
                _held: cfg!(target_os = "linux").then_some(socket),
            })
        };
        reserve().cannot("find a free port")
    }
}

/// A server that lets anyone on this machine use it. Dropping it kills its processes.
pub struct LocalServer {
    /// What the next process runs.
    pub program: PathBuf,
    /// Its further arguments.
    pub arguments: Vec<String>,
    /// Its further environment.
    pub variables: Vec<(String, PathBuf)>,
    directory: PathBuf,
    /// Its config, as it was written.
    pub config: Config,
    /// Its key and addresses.
    pub hint: Hint,
    /// What its processes log, if not the usual.
    pub log_filter: Option<String>,
    children: Vec<Option<Child>>,
    _ports: Vec<Port>,
}

impl LocalServer {
    /// Writes a key and a config into `parent/name`, and starts nothing.
    pub fn create(program: &Path, parent: &Path, name: &str, replicas: usize) -> Outcome<Self> {
        Self::create_with_witness(program, parent, name, (replicas, None))
    }

    /// The same, for a server that names `witness`.
    pub fn create_with_witness(
        program: &Path,
        parent: &Path,
        name: &str,
        (replicas, witness): (usize, Option<Hint>),
    ) -> Outcome<Self> {
        let ports = (0..3 * replicas).map(|_| Port::reserve()).collect::<Outcome<Vec<_>>>()?;
        let replica = |[public, operator, web]: &[Port; 3]| DraftReplica {
            address: public.address.to_string().parse().expect("a bound socket is an address"),
            operator: operator.address,
            web: Some(web.address),
        };
        let governs = if replicas == 1 { Who::Nobody } else { Who::Anyone };
        let draft = Draft {
            name: name.into(),
            witness,
            allow: Allowed {
                registrations: Who::Anyone,
                groups: governs.clone(),
                handoffs: governs,
            },
            web_url: Some(format!("http://{}/", ports[2].address)),
            replicas: ports.as_chunks().0.iter().map(replica).collect(),
        };
        let directory = parent.join(name);
        let (config, hint) = draft.write(&directory)?;
        let children = (0..replicas).map(|_| None).collect();
        Ok(Self {
            program: program.into(),
            arguments: Vec::new(),
            variables: Vec::new(),
            directory,
            config,
            hint,
            log_filter: None,
            children,
            _ports: ports,
        })
    }

    /// Kills its processes, and deletes its key and its data. A new server of the same name takes its
    /// place, and is not started.
    pub fn destroy(&mut self) -> Outcome {
        self.kill_all();
        std::fs::remove_dir_all(&self.directory).at("delete", &self.directory)?;
        let parent = self.directory.parent().expect("it was made in one");
        *self = Self::create(&self.program, parent, &self.config.name.0, self.children.len())?;
        Ok(())
    }

    fn kill_all(&mut self) {
        self.children.iter_mut().flatten().for_each(|child| drop(child.kill()));
        self.children.iter_mut().flatten().for_each(|child| drop(child.wait()));
    }

    /// Its config file.
    pub fn config_file(&self) -> PathBuf {
        self.directory.join(FILE_NAME)
    }

    /// Where a replica's log goes.
    pub fn log_file(&self, replica: usize) -> PathBuf {
        self.directory.join(format!("replica-{replica}.log"))
    }

    /// The ids of its running processes.
    pub fn process_ids(&self) -> Vec<u32> {
        self.children.iter().flatten().map(Child::id).collect()
    }

    /// Starts every replica that is not running.
    pub fn start_all(&mut self) -> Outcome {
        (0..self.children.len()).try_for_each(|replica| self.start(replica))
    }

    /// Starts a replica, unless it is running.
    pub fn start(&mut self, replica: usize) -> Outcome {
        if self.children[replica].is_some() {
            return Ok(());
        }
        let log = self.log_file(replica);
        let mut command = Command::new(&self.program);
        command
            .args(["serve", "--exit-with-stdin", "--replica", &replica.to_string(), "--config"])
            .arg(self.config_file())
            .args(&self.arguments)
            .envs(self.variables.clone())
            .envs(self.log_filter.iter().map(|filter| (process::LOG_VARIABLE, filter)))
            .env(process::THREADS_VARIABLE, process::cores()?.min(THREADS_MAX).to_string())
            // The pipe closes however this process ends, and the child ends with it.
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(File::options().create(true).append(true).open(&log).at("open", &log)?)
            // Ctrl-C goes to this process alone, which then ends its children in order.
            .process_group(0);
        self.children[replica] = Some(command.spawn().at("run", &self.program)?);
        Ok(())
    }

    /// Whether every started replica serves. Fails with its log if one has ended.
    pub fn is_ready(&mut self) -> Outcome<bool> {
        let mut ready = true;
        for replica in 0..self.children.len() {
            let Some(child) = &mut self.children[replica] else { continue };
            if let Some(status) = child.try_wait().cannot("watch a replica")? {
                let (name, log) = (&self.config.name.0, self.log_file(replica));
                let log = files::read_text_file(&log)?;
                let cause = format!("replica {replica} of {name} ended with {status}:\n{log}");
                return Err(Failure::local(cause));
            }
            let port = self.config.replicas[replica].operator.as_ref();
            ready = ready
                && port.is_some_and(|port| operator::fetch(port.0, "/health?replica").is_ok());
        }
        Ok(ready)
    }

    /// Sends a replica `signal`, and waits for it to end.
    pub fn stop(&mut self, replica: usize, signal: Signal) -> Outcome<ExitStatus> {
        let mut child =
            self.children[replica].take().ok_or("it is not running").cannot("stop it")?;
        // `wait` would close the pipe, and so cut a drain short.
        let _pipe = child.stdin.take();
        if child.try_wait().cannot("watch a replica")?.is_none() {
            kill_process(Pid::from_child(&child), signal).cannot("signal a replica")?;
        }
        child.wait().cannot("wait for a replica")
    }
}

impl Drop for LocalServer {
    fn drop(&mut self) {
        self.kill_all();
    }
}
