//! An operator who changes a running server's replicas as the manual says, and restarts nothing.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use guildhall_server::{Config, Placement, Server};
use guildhall_testhost::{Node, World};

use super::{Instant, Site, ms, seconds, sleep};

pub struct Rebuilding {
    world: World,
    /// As it now is on every host.
    pub config: Config,
    pub running: BTreeMap<usize, Arc<Server>>,
}

impl Rebuilding {
    pub fn of(world: &World, site: &Site) -> Self {
        let running = site.replicas().map(|replica| (replica, site.server(replica))).collect();
        Self { world: world.clone(), config: site.config.clone(), running }
    }

    fn address(&self, replica: usize) -> String {
        format!("{}:{replica}", self.config.name)
    }

    pub fn node(&self, replica: usize) -> Node {
        self.world.node(&self.address(replica))
    }

    /// Changes the tables, which the running replicas reload.
    pub fn list(&mut self, voters: &[usize], learners: &[usize]) {
        let numbers = [voters, learners].concat();
        let listed = |it| if numbers.contains(&it) { self.address(it) } else { String::new() };
        let replicas = Vec::from_iter((0..=*numbers.iter().max().unwrap()).map(listed));
        self.config.addresses = numbers.iter().map(|it| self.address(*it)).collect();
        self.config.replicas = replicas;
        self.config.placement = Placement::new(<_>::default(), learners.iter().copied().collect());
        for (&replica, server) in &self.running {
            server.reload(Config { replica, ..self.config.clone() });
        }
    }

    /// Starts each listed replica that does not run, with no data.
    pub async fn start_newcomers(&mut self) {
        let listed = self.config.listed().into_keys();
        listed
            .filter(|it| !self.running.contains_key(it))
            .for_each(|it| self.node(it).disk().wipe());
        self.start_all().await;
    }

    /// The same, on the disks that they have.
    pub async fn start_all(&mut self) {
        let start = async |replica| {
            let node = self.node(replica);
            let host = node.start(Some(self.config.key.public().0));
            let config = Config { replica, ..self.config.clone() };
            let server = Server::open_reporting(host, config, |_| ()).await.unwrap();
            node.serve(server.clone());
            (replica, server)
        };
        let down = self.config.listed().into_keys().filter(|it| !self.running.contains_key(it));
        let started = join_all(down.map(start)).await;
        self.running.extend(started);
    }

    /// Repeats the order until it is done, and then stops the replicas that were removed.
    pub async fn carry_out(&mut self) {
        let (listed, began) = (self.config.listed(), Instant::now());
        loop {
            let servers = Vec::from_iter(listed.keys().filter_map(|it| self.running.get(it)));
            let serving =
                servers.into_iter().chain(self.running.values()).find(|it| it.is_serving());
            let left = match serving {
                Some(server) => Some(server.arrange(listed.clone()).await),
                None => None,
            };
            if matches!(&left, Some(Ok(left)) if left.is_empty()) {
                break;
            }
            assert!(began.elapsed() < seconds(60), "the change has not ended: {left:?}");
            sleep(ms(250)).await;
        }
        let removed = Vec::from_iter(self.running.keys().copied());
        removed.into_iter().filter(|it| !listed.contains_key(it)).for_each(|it| self.crash(it));
    }

    /// All of the manual's steps.
    pub async fn change_to(&mut self, voters: &[usize], learners: &[usize]) {
        self.list(voters, learners);
        self.start_newcomers().await;
        self.carry_out().await;
    }

    pub fn crash(&mut self, replica: usize) {
        self.node(replica).power_loss();
        let server = self.running.remove(&replica).expect("it runs");
        tokio::spawn(async move { server.shutdown().await });
    }
}
