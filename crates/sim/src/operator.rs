//! One server's machines, run as an operator would: a process that fails to start is tried again.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use guildhall_host::{Handler, Incoming, Response, Route, ServerKey, Task};
use guildhall_protocol::{Frame, Hint, Mismatch, Problem, SecretKey, WIRE_VERSION};
use guildhall_server::{Allow, Config, PushService, Reopening, Server, Status};
use guildhall_testhost::Node;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::dice::ms;
use crate::dishonest::{Adversary, Liar};
use crate::faults::Harm;
use crate::{Rule, Stage, wire};

pub struct Operator {
    stage: Arc<Stage>,
    pub name: String,
    pub harm: Mutex<Harm>,
    pub wish: Mutex<crate::placements::Wish>,
    /// Set if the server is dishonest.
    pub liar: Option<Liar>,
    pub key: SecretKey,
    /// What each replica gets at its next start.
    pub command_set: Mutex<u32>,
    pub push: Mutex<Option<Arc<dyn PushService>>>,
    may_diverge: Mutex<bool>,
    logs: u8,
    sealed_apart: bool,
    witness: Mutex<Option<Hint>>,
    machines: Mutex<Vec<Machine>>,
    /// Until then it runs a release whose handoffs no other server understands.
    ahead_until: Arc<Mutex<Instant>>,
}

/// A replica's answers, with those that it gives while it is [ahead](Operator::upgrade).
struct Release(Arc<dyn Handler>, Arc<Mutex<Instant>>);

impl Handler for Release {
    fn knows(&self, server: ServerKey) -> bool {
        self.0.knows(server)
    }

    fn handle(self: Arc<Self>, request: Incoming) -> Response {
        if request.route != Route::Server || Instant::now() >= *self.1.lock() {
            return self.0.clone().handle(request);
        }
        let text = Mismatch { caller: WIRE_VERSION, called: WIRE_VERSION + 1 }.to_string();
        stream::iter([Frame::Problem(Problem::BadRequest(text)).to_bytes()]).boxed()
    }
}

struct Machine {
    node: Node,
    /// Set from a start until the next stop.
    starter: Option<Task>,
    server: Option<Arc<Server>>,
    start_error: Option<String>,
}

impl Operator {
    pub fn new(
        stage: &Arc<Stage>,
        name: &str,
        replicas: usize,
        adversary: Option<&Arc<Adversary>>,
    ) -> Arc<Self> {
        Self::with_key(stage.dice.key(), stage, name, replicas, adversary)
    }

    /// Other machines for the same server.
    pub fn twin(&self, name: &str) -> Arc<Self> {
        let twin = Self::with_key(self.key.clone(), &self.stage, name, 3, None);
        let twin = Arc::into_inner(twin).expect("it is new");
        Arc::new(Self { sealed_apart: self.sealed_apart, ..twin })
    }

    fn with_key(
        key: SecretKey,
        stage: &Arc<Stage>,
        name: &str,
        replicas: usize,
        adversary: Option<&Arc<Adversary>>,
    ) -> Arc<Self> {
        let addresses = Vec::from_iter((0..replicas).map(|replica| format!("{name}{replica}:1")));
        stage.plan.uplink.inspect(|uplink| stage.world.set_uplink(&addresses, *uplink));
        let machine = |address: &String| Machine::new(stage, address);
        Arc::new(Self {
            stage: stage.clone(),
            name: name.into(),
            harm: Mutex::default(),
            wish: Mutex::default(),
            liar: adversary.map(|adversary| adversary.recruit(&key)),
            key,
            command_set: Mutex::new(stage.plan.command_set),
            push: Mutex::default(),
            may_diverge: Mutex::default(),
            logs: stage.plan.logs,
            sealed_apart: stage.dice.one_in(2),
            machines: Mutex::new(addresses.iter().map(machine).collect()),
            witness: Mutex::default(),
            ahead_until: Arc::new(Mutex::new(Instant::now())),
        })
    }

    pub fn replicas(&self) -> std::ops::Range<usize> {
        0..self.machines.lock().len()
    }

    pub fn node(&self, replica: usize) -> Node {
        self.machines.lock()[replica].node.clone()
    }

    /// The replica, if it runs.
    pub fn server(&self, replica: usize) -> Option<Arc<Server>> {
        self.machines.lock()[replica].server.clone()
    }

    pub fn hint(&self) -> Hint {
        let addresses = self.replicas().map(|replica| self.node(replica).address().into());
        Hint { server: self.key.public(), addresses: addresses.collect() }
    }

    pub fn status(&self, replica: usize) -> Option<Status> {
        let server = self.server(replica);
        server.map(|server| server.status())
    }

    /// What the command that reopens held groups comes to at `replica`, if it gets an answer.
    pub async fn reopen(&self, replica: usize) -> Option<Vec<Reopening>> {
        let server = self.server(replica)?;
        Some(server.reopen(false).await.ok()?.into_iter().map(|(_, outcome)| outcome).collect())
    }

    /// A replica that believes that it leads the first log.
    pub fn leader(&self) -> Option<usize> {
        let leads = |status: Status| status.logs[0].leader == Some(status.replica);
        self.replicas().find(|&replica| self.status(replica).is_some_and(leads))
    }

    /// Why `replica` does not serve, if it does not.
    pub fn trouble(&self, replica: usize) -> Option<String> {
        let address = self.node(replica).address().to_owned();
        let Some(status) = self.status(replica) else {
            return Some(format!(
                "{address} has not opened: {:?}",
                self.machines.lock()[replica].start_error
            ));
        };
        (!status.serving).then(|| format!("{address} does not serve: {:?}", status.logs))
    }

    pub fn config(&self, replica: usize) -> Config {
        let addresses = self.hint().addresses;
        Config {
            key: self.key.clone(),
            name: self.name.clone(),
            addresses: addresses.clone(),
            web: None,
            replica,
            replicas: addresses,
            placement: self.wish.lock().placement(),
            directory: "/data".into(),
            sealed_directory: self.sealed_apart.then(|| "/sealed".into()),
            logs: self.logs,
            registrations: Allow::Anyone,
            groups: Allow::Anyone,
            handoffs: Allow::Anyone,
            quotas: Default::default(),
            witness: self.witness.lock().clone(),
            command_set: *self.command_set.lock(),
        }
    }

    /// Takes the step that `status` names for groups that wait, if any do.
    pub async fn confirm_silence(&self) {
        for server in self.replicas().filter_map(|replica| self.server(replica)) {
            let status = server.status();
            if !status.unwitnessed_groups.is_empty() || status.awaited_witness.is_some() {
                let _ = tokio::time::timeout(ms(30_000), server.confirm_silence()).await;
            }
        }
    }

    /// Changes the config, which running replicas read again.
    pub fn name_witness(&self, witness: Option<&Self>) {
        *self.witness.lock() = witness.map(Self::hint);
        for replica in self.replicas() {
            self.server(replica).inspect(|server| server.reload(self.config(replica)));
        }
    }

    /// Starts the replica, unless it has been started.
    pub fn start(self: &Arc<Self>, replica: usize) {
        let start = || Task::spawn(self.clone().open(replica));
        self.machines.lock()[replica].starter.get_or_insert_with(start);
    }

    async fn open(self: Arc<Self>, replica: usize) {
        let node = self.node(replica);
        loop {
            let host = node.start(Some(self.key.public().0));
            let host = wire::tap(&self.stage, node.address(), host, None);
            let host = self.liar.iter().fold(host, |host, liar| liar.wrap_host(host));
            match Server::open(host, self.config(replica)).await {
                Ok(server) => {
                    self.push.lock().iter().for_each(|it| server.wake_by(it.clone()));
                    let real: Arc<dyn Handler> =
                        Arc::new(Release(server.clone(), self.ahead_until.clone()));
                    node.serve(self.liar.iter().fold(real, |real, liar| liar.wrap_handler(real)));
                    return self.machines.lock()[replica].server = Some(server);
                }
                Err(error) => {
                    tracing::info!("{} cannot start: {error}", node.address());
                    self.machines.lock()[replica].start_error = Some(error.to_string());
                }
            }
            node.kill();
            sleep(ms(500)).await;
        }
    }

    pub fn kill(&self, replica: usize) {
        self.node(replica).kill();
        let machine = &mut self.machines.lock()[replica];
        machine.starter = None;
        // It can reach nothing any more. This only ends its tasks.
        if let Some(server) = machine.server.take() {
            self.check_agreement(&server);
            tokio::spawn(async move { server.shutdown().await });
        }
    }

    /// Says whether replicas are right to stop, because the voters have gone back.
    pub fn may_diverge(&self, may: bool) {
        *self.may_diverge.lock() = may;
    }

    /// Every process is asked as it ends, since a new start would hide that its state differed.
    fn check_agreement(&self, server: &Server) {
        let Status { replica, diverged_logs, .. } = server.status();
        if !diverged_logs.is_empty() && !*self.may_diverge.lock() {
            let detail = format!("{}{replica} diverged in logs {diverged_logs:?}", self.name);
            self.stage.record.violate(Rule::OneHistory, detail);
        }
    }

    pub fn cut_power(&self, replica: usize) {
        self.kill(replica);
        self.node(replica).power_loss();
    }

    /// Lets a running replica drain, and then starts it again.
    pub fn restart_gently(self: &Arc<Self>, replica: usize) {
        let (operator, machine) = (self.clone(), &mut self.machines.lock()[replica]);
        let Some(server) = machine.server.clone() else { return };
        machine.starter = Some(Task::spawn(async move {
            server.shutdown().await;
            operator.check_agreement(&server);
            operator.machines.lock()[replica].server = None;
            operator.open(replica).await;
        }));
    }

    /// Restarts every replica on a later release, which the other servers take up after `lead`.
    pub fn upgrade(self: &Arc<Self>, lead: Duration) {
        *self.ahead_until.lock() = Instant::now() + lead;
        self.replicas().for_each(|replica| self.restart_gently(replica));
    }

    /// Adds machines with empty disks, which are not started.
    pub fn grow_to(&self, count: usize) {
        for replica in self.replicas().end..count {
            let machine = Machine::new(&self.stage, &format!("{}{replica}:1", self.name));
            self.machines.lock().push(machine);
        }
        let addresses = self.hint().addresses;
        self.stage.plan.uplink.inspect(|uplink| self.stage.world.set_uplink(&addresses, *uplink));
    }

    /// Puts a new machine at a new address in the replica's place. The other replicas learn of it
    /// when they next start.
    pub fn replace(&self, replica: usize) {
        self.kill(replica);
        let address = format!("new-{}", self.node(replica).address());
        self.machines.lock()[replica] = Machine::new(&self.stage, &address);
    }
}

impl Machine {
    fn new(stage: &Stage, address: &str) -> Self {
        let node = stage.world.node(address);
        node.set_disk_delay(ms(0), stage.plan.disk_delay_max);
        Self { node, starter: None, server: None, start_error: None }
    }
}
