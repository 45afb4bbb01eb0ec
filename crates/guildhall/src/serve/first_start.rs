//! Empty disks begin a new server only once. After that they may be volumes that are not mounted.

use std::sync::Arc;

use guildhall_host::Task;
use guildhall_server::{Doubt, Server};
use rustix::fs::{Access, access};

use crate::config::Config;
use crate::files;

/// Gives the operator's word, if `server init` has left that beside the config, and spends it once
/// the server has begun. Where it could not be spent it does not count, or it would at every start.
pub fn begin_if_meant(config: &Config, server: &Arc<Server>) -> Option<Task> {
    let (word, server) = (config.first_start_file(), server.clone());
    if !word.exists() || access(files::directory_of(&word), Access::WRITE_OK).is_err() {
        return None;
    }
    server.settle(Doubt::New);
    Some(Task::spawn(async move {
        server.until_begun().await;
        let spend = move || {
            // Replicas on one machine share it.
            if let Err(error) = std::fs::remove_file(&word)
                && word.exists()
            {
                tracing::warn!(%error, file = %word.display(), "cannot remove this file; please do");
            }
            drop(std::fs::File::open(files::directory_of(&word)).and_then(|it| it.sync_all()));
        };
        drop(tokio::task::spawn_blocking(spend).await);
    }))
}
