//! A host that keeps a server's backup.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use guildhall_host::Host;
use guildhall_server::Config;
use guildhall_server::backup::{self, Backup, BackupError, Summary};
use guildhall_testhost::{Node, World};

use super::{Site, contains, seconds};

const DIRECTORY: &str = "/backup";

pub struct Keeper {
    pub node: Node,
    pub config: Config,
}

impl Keeper {
    pub fn new(world: &World, name: &str, site: &Site) -> Self {
        Self { node: world.node(&format!("{name}:0")), config: site.config.clone() }
    }

    /// A new process, which ends any earlier one.
    fn host(&self) -> Host {
        self.node.start(Some(self.config.key.public().0))
    }

    pub async fn open(&self) -> Result<Backup, BackupError> {
        Backup::open(&self.host(), self.config.clone(), Path::new(DIRECTORY), None).await
    }

    pub async fn back_up(&self) -> Result<Summary, BackupError> {
        self.open().await?.update(seconds(20), &Arc::default()).await
    }

    pub async fn check(&self) -> Result<Summary, BackupError> {
        backup::check(&self.host(), Path::new(DIRECTORY), None, &Arc::default()).await
    }

    pub async fn lay_out(
        &self,
        (site, replica): (&Site, usize),
        accepts_damage: bool,
    ) -> Result<Summary, BackupError> {
        let (disk, config) = (site.node(replica).disk().mount(), site.config.clone());
        let (host, config) = (self.host(), Config { replica, ..config });
        let from = (&host, Path::new(DIRECTORY));
        backup::restore(from, (disk, &config), (accepts_damage, None), &Arc::default()).await
    }

    /// Destroys the server, lays the backup out on `replicas`, and starts all of it.
    pub async fn restore(&self, site: &Site, replicas: &[usize]) -> Summary {
        site.crash_all();
        site.each(|node| node.disk().wipe());
        let mut summary = None;
        for replica in replicas {
            summary = Some(self.lay_out((site, *replica), false).await.unwrap());
        }
        site.start_all().await;
        summary.expect("a replica to restore")
    }

    /// Each file that holds `text`, and where.
    pub fn find(&self, text: &[u8]) -> Vec<(PathBuf, usize)> {
        let files = self.node.disk().image().files.into_iter().filter(|it| contains(&it.1, text));
        let place = |bytes: &[u8]| bytes.windows(text.len()).position(|it| it == text);
        files.filter_map(|(path, bytes)| Some((path, place(&bytes)?))).collect()
    }

    /// Flips a bit of `text`, wherever a file holds it.
    pub fn rot(&self, text: &[u8]) {
        super::rot::rot_each(&self.node, text);
    }
}
