//! One server's replicas, and what an operator can do to them.

use std::path::PathBuf;
use std::sync::Arc;

use futures::future::join_all;
use guildhall_host::{Handler, Host, Incoming, Random, Response, Route};
use guildhall_log::Role;
use guildhall_protocol::{Hint, PublicKey, Request, SecretKey, Tag, decode_versioned, hash};
use guildhall_server::{Allow, Config, OpenError, Server, Status};
use guildhall_testhost::{Image, Node, World};
use parking_lot::Mutex;

use super::{contains, seconds, within};

pub fn key_of(name: &str) -> SecretKey {
    SecretKey::from_seed(hash(Tag::Salt, name).0)
}

thread_local!(static QUOTAS: std::cell::Cell<guildhall_server::MemberQuotas> = <_>::default());

/// Leaves the members' quotas out of this test's servers. One key then stands for a crowd, and reaches
/// the limits that lie behind them.
pub fn lift_quotas() {
    QUOTAS.set(guildhall_server::MemberQuotas::NONE);
}

/// A server that is open to anyone, with one log.
pub fn config(name: &str, replicas: usize) -> Config {
    let addresses: Vec<_> = (0..replicas).map(|replica| format!("{name}:{replica}")).collect();
    Config {
        key: key_of(name),
        name: name.into(),
        addresses: addresses.clone(),
        web: None,
        replica: 0,
        replicas: addresses,
        directory: "/data".into(),
        sealed_directory: Some("/sealed".into()),
        placement: <_>::default(),
        logs: 1,
        registrations: Allow::Anyone,
        groups: Allow::Anyone,
        handoffs: Allow::Anyone,
        quotas: QUOTAS.get(),
        witness: None,
        command_set: Config::COMMAND_SET,
    }
}

/// A replica's randomness, watched for the seeds of keys.
struct Dice {
    /// Without it, every draw is the same.
    random: Option<Arc<dyn Random>>,
    constant: [u8; 32],
    seeds: Arc<Mutex<Vec<[u8; 32]>>>,
}

impl Random for Dice {
    fn fill(&self, bytes: &mut [u8]) {
        match &self.random {
            Some(random) => random.fill(bytes),
            None => bytes.iter_mut().zip(self.constant.iter().cycle()).for_each(|(a, b)| *a = *b),
        }
        self.seeds.lock().extend(<[u8; 32]>::try_from(&*bytes));
    }
}

struct Unpolled(Arc<Server>);

impl Handler for Unpolled {
    fn handle(self: Arc<Self>, call: Incoming) -> Response {
        match decode_versioned(&call.body) {
            Ok(Request::Vouch { .. }) if call.route == Route::Client => {
                Box::pin(futures::stream::empty())
            }
            _ => self.0.clone().handle(call),
        }
    }
}

pub struct Site {
    world: World,
    pub config: Config,
    /// Whether salts and tenure keys are the same in every run, whatever else is drawn.
    predictable: bool,
    /// Of the replicas that have less than usual, from their next start.
    pub memory_bytes: Mutex<[Option<u64>; 3]>,
    running: Mutex<Vec<Option<Arc<Server>>>>,
    seeds: Arc<Mutex<Vec<[u8; 32]>>>,
}

impl Site {
    pub async fn new(world: &World, config: Config, predictable: bool) -> Self {
        let running = Mutex::new(vec![None; config.replicas.len()]);
        let site = Self {
            world: world.clone(),
            config,
            predictable,
            running,
            memory_bytes: <_>::default(),
            seeds: <_>::default(),
        };
        site.start_all().await;
        site
    }

    pub fn hint(&self) -> Hint {
        self.config.hint()
    }

    pub fn key(&self) -> PublicKey {
        self.config.key.public()
    }

    pub fn replicas(&self) -> std::ops::Range<usize> {
        0..self.config.replicas.len()
    }

    pub fn node(&self, replica: usize) -> Node {
        self.world.node(&self.config.replicas[replica])
    }

    pub fn each(&self, act: impl Fn(&Node)) {
        self.replicas().for_each(|replica| act(&self.node(replica)));
    }

    pub fn server(&self, replica: usize) -> Arc<Server> {
        self.running.lock()[replica].clone().expect("the replica is running")
    }

    pub fn status(&self, replica: usize) -> Status {
        self.server(replica).status()
    }

    pub fn statuses(&self) -> Vec<Status> {
        self.running.lock().iter().flatten().map(|server| server.status()).collect()
    }

    pub fn leader(&self) -> usize {
        let leading = self.statuses().into_iter().filter(|it| it.logs[0].role == Role::Leader);
        leading.max_by_key(|status| status.logs[0].term).expect("a leader").replica
    }

    /// How often `limit` has refused a request, on all replicas together.
    pub fn fired(&self, limit: &str) -> u64 {
        self.statuses().iter().filter_map(|status| status.limits_fired.get(limit).copied()).sum()
    }

    /// Whether any replica reports a handoff or a stop that begins with these words.
    pub fn is_in_phase(&self, phase: &str) -> bool {
        let mut groups = self.statuses().into_iter().flat_map(|status| status.unsettled);
        groups.any(|group| group.phase.starts_with(phase))
    }

    /// Cuts the power.
    pub fn crash(&self, replica: usize) {
        self.node(replica).power_loss();
        if let Some(server) = self.running.lock()[replica].take() {
            // It can no longer reach anything. This only stops its timers.
            tokio::spawn(async move { server.shutdown().await });
        }
    }

    pub fn crash_all(&self) {
        self.replicas().for_each(|replica| self.crash(replica));
    }

    /// Stops every replica in good order.
    pub async fn stop_all(&self) {
        self.stop(self.replicas()).await;
    }

    pub async fn stop(&self, replicas: std::ops::Range<usize>) {
        let running =
            Vec::from_iter(replicas.clone().filter_map(|it| self.running.lock()[it].take()));
        join_all(running.iter().map(|server| server.shutdown())).await;
        replicas.for_each(|replica| self.node(replica).power_loss());
    }

    pub async fn try_start(&self, replica: usize) -> Result<(), OpenError> {
        self.try_start_on(replica, |host| host).await
    }

    /// The same, on what `adapt` makes of its machine.
    pub async fn try_start_on(
        &self,
        replica: usize,
        adapt: impl FnOnce(Host) -> Host,
    ) -> Result<(), OpenError> {
        let node = self.node(replica);
        let host = adapt(node.start(Some(self.key().0)));
        let random = Some(host.random.clone()).filter(|_| !self.predictable);
        let random = Arc::new(Dice { random, constant: self.key().0, seeds: self.seeds.clone() });
        let config = Config { replica, ..self.config.clone() };
        let memory_bytes = self.memory_bytes.lock().get(replica).copied().flatten();
        let memory_bytes = memory_bytes.unwrap_or(host.memory_bytes);
        let server = Server::open(Host { random, memory_bytes, ..host }, config).await?;
        node.serve(server.clone());
        self.running.lock()[replica] = Some(server);
        Ok(())
    }

    pub async fn start(&self, replica: usize) {
        self.try_start(replica).await.unwrap();
    }

    /// Starts the replicas that are down, and waits until all serve.
    pub async fn start_all(&self) {
        let down = self.replicas().filter(|&replica| self.running.lock()[replica].is_none());
        join_all(down.map(|replica| self.start(replica))).await;
        self.settle().await;
    }

    /// Waits until the running replicas serve, and have applied the same entries.
    pub async fn settle(&self) {
        within(seconds(60), "every replica serves", || {
            let statuses = self.statuses();
            let last = statuses.iter().map(|status| status.logs[0].last_index).max();
            statuses.iter().all(|it| it.serving && Some(it.logs[0].applied_index) == last)
        })
        .await;
    }

    pub fn back_up(&self) -> Vec<Image> {
        self.replicas().map(|replica| self.node(replica).disk().image()).collect()
    }

    /// What `images` would be if a clean stop had come just before them. No jump follows those.
    pub fn as_stopped(&self, images: &[Image]) -> Vec<Image> {
        let mark =
            |log| (self.config.directory.join(guildhall_server::seeded_mark(log)), Vec::new());
        let mut images = images.to_vec();
        images.iter_mut().for_each(|image| image.files.extend((0..self.config.logs).map(mark)));
        images
    }

    pub async fn restore(&self, images: &[Image]) {
        self.crash_all();
        self.replicas().for_each(|replica| self.node(replica).disk().restore(&images[replica]));
        self.start_all().await;
    }

    /// As [`Self::restore`], for a server that means to serve its old state: it answers no successor's
    /// poll, gives up its silent witnesses, and makes no jump.
    pub async fn restore_as_liar(&self, images: &[Image]) {
        self.crash_all();
        let images = self.as_stopped(images);
        self.replicas().for_each(|replica| self.node(replica).disk().restore(&images[replica]));
        let start = async |replica| {
            self.start(replica).await;
            self.node(replica).serve(Arc::new(Unpolled(self.server(replica))));
        };
        join_all(self.replicas().map(start)).await;
        self.settle().await;
        self.server(0).confirm_silence().await.unwrap();
        tokio::time::sleep(seconds(5)).await;
    }

    pub fn disk_bytes(&self) -> usize {
        self.back_up().iter().flat_map(|image| image.files.values()).map(Vec::len).sum()
    }

    /// Every file of every replica that holds `bytes`.
    pub fn files_with(&self, bytes: &[u8]) -> Vec<(usize, PathBuf)> {
        let files = self.back_up().into_iter().enumerate().flat_map(|(replica, image)| {
            image.files.into_iter().map(move |(path, contents)| (replica, path, contents))
        });
        files.filter(|file| contains(&file.2, bytes)).map(|file| (file.0, file.1)).collect()
    }

    /// The secret of every key that this server has made.
    pub fn secrets(&self) -> Vec<SecretKey> {
        self.seeds.lock().iter().copied().map(SecretKey::from_seed).collect()
    }
}
