//! Leaves a [mark](crate::stop_marks) at a clean stop, and removes it once the replica serves again. So no
//! snapshot of a running server has any.

use std::path::Path;

use guildhall_host::Disk;

use crate::Shard;

impl Shard {
    pub(crate) async fn remove_stop_marks(self) {
        let names = self.state.stop_marks.names.clone();
        if !names.is_empty() {
            self.until_confirmed().await;
            self.change_marks(names, |disk, path| disk.remove(path)).await;
        }
    }

    /// Closes the log. If the start was never settled, the next finds what this one did.
    pub(crate) async fn stop(&self) {
        self.log.shutdown().await;
        if let Some(history) = self.log.history().filter(|_| self.log.is_start_settled()) {
            let name = self.state.stop_marks.name(history);
            self.change_marks(vec![name], |disk, path| disk.create(path).map(drop)).await;
        }
    }

    async fn change_marks(
        &self,
        names: Vec<String>,
        change: fn(&dyn Disk, &Path) -> std::io::Result<()>,
    ) {
        let (disk, config) = (self.state.host.disk.clone(), self.state.config.clone());
        let all = move || {
            names.iter().try_for_each(|name| change(&*disk, &config.directory.join(name)))?;
            disk.sync_dir(&config.directory)
        };
        if let Err(error) = self.state.host.threads.blocking(all).await {
            tracing::warn!(%error, "cannot note whether this replica has stopped cleanly");
        }
    }
}
