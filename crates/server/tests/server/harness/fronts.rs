//! The fronts of one server.

use std::sync::Arc;

use guildhall_client::Options;
use guildhall_host::Host;
use guildhall_protocol::Hint;
use guildhall_server::{Front, FrontConfig};

use super::{Scene, Site, Tap, User, seconds, within};

pub struct Fronts {
    /// What their users call.
    pub hint: Hint,
    pub all: Vec<Arc<Front>>,
    /// Between each and the replicas.
    pub taps: Vec<Arc<Tap>>,
}

impl Fronts {
    /// Starts `count` fronts of `site`, and waits until they serve.
    pub async fn new(scene: &Scene, site: &Site, count: usize) -> Self {
        let addresses =
            Vec::from_iter((0..count).map(|it| format!("{}-front:{it}", site.config.name)));
        let start = |(front, address): (usize, &String)| {
            let (node, replicas) = (scene.world.node(address), site.config.replicas.clone());
            let config =
                FrontConfig { hint: site.hint(), replicas, front, address: address.clone() };
            let host = node.start(Some(site.key().0));
            let tap = Arc::new(Tap::new(host.net.clone()));
            let front = Front::start(Host { net: tap.clone(), ..host }, config);
            node.serve(front.clone());
            (front, tap)
        };
        let (all, taps): (Vec<_>, _) = addresses.iter().enumerate().map(start).unzip();
        within(seconds(10), "the fronts serve", || all.iter().all(|it| it.status().serving)).await;
        Self { hint: Hint { server: site.key(), addresses }, all, taps }
    }

    /// Someone who has registered through the fronts, and can reach nothing but them.
    pub async fn resident(&self, scene: &Scene) -> User {
        let options = Options { home: Some(self.hint.clone()), ..Options::default() };
        let user = scene.device(&scene.user().key, options);
        scene.first.each(|node| scene.world.cut(user.node.address(), node.address()));
        user.group.client().register(&format!("{:.12}", user.id)).await.unwrap();
        user
    }

    pub fn open_tails(&self) -> Vec<usize> {
        self.all.iter().map(|front| front.status().open_tails).collect()
    }
}
