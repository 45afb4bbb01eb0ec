//! Follows the config and the certificate while the process runs.
//!
//! The files are read again and again, and not watched: Kubernetes and ACME clients replace them by
//! way of links, and send no signal.

use std::fs::File;
use std::sync::Arc;

use guildhall_flow::UPKEEP_PERIOD;
use guildhall_net::WebCertificate;
use tokio::sync::watch;

use crate::config::Config;
use crate::failure::{Failure, OrFail, Outcome};
use crate::files;

/// Why the process does not go by its files, while it does not.
pub type Unloaded = watch::Sender<Option<String>>;

/// The one for browsers, if the config names one.
pub fn certificate(config: &Config) -> Outcome<Option<WebCertificate>> {
    let Some((chain, key)) = config.certificate_files() else { return Ok(None) };
    let texts = (files::read_text_file(&chain)?, files::read_text_file(&key)?);
    WebCertificate::from_pem((&chain, &texts.0), (&key, &texts.1))
        .map(Some)
        .cannot("use the certificate")
}

/// A running process's settings.
pub struct Reloader {
    /// What it started on.
    pub started: Config,
    /// Its number, if it is a front. No other process needs that table.
    pub front: Option<usize>,
    /// The same for a replica.
    pub replica: Option<usize>,
    pub certificate: Option<WebCertificate>,
    pub origins: guildhall_host::Origins,
    /// Takes what may change.
    pub apply: Box<dyn Fn(&Config) + Send + Sync>,
    pub unloaded: Unloaded,
}

impl Reloader {
    /// Never ends. A file that cannot be used changes nothing.
    pub async fn run(self) {
        let (shared, mut seen) = (Arc::new(self), Vec::new());
        loop {
            tokio::time::sleep(UPKEEP_PERIOD).await;
            let own = shared.clone();
            let look = move || {
                let contents = own.contents();
                if contents != seen {
                    own.reload(seen.is_empty());
                }
                contents
            };
            seen = tokio::task::spawn_blocking(look).await.unwrap_or_default();
        }
    }

    fn contents(&self) -> Vec<Option<Vec<u8>>> {
        let pem = self.started.certificate_files().into_iter().flat_map(<[_; 2]>::from);
        let paths = pem.chain([self.started.path.clone()]);
        paths.map(|path| File::open(path).and_then(files::read_bytes).ok()).collect()
    }

    fn reload(&self, is_first: bool) {
        // A slip in the config must not let the certificate expire.
        let cause = self.renew().and(self.read_config()).err().map(|failure| failure.cause);
        match &cause {
            Some(cause) => {
                tracing::warn!(cause, "not all of the config and the certificate is in use")
            }
            None if is_first => {}
            None => tracing::info!("reloaded the config and the certificate"),
        }
        self.unloaded.send_replace(cause);
    }

    fn renew(&self) -> Outcome {
        if let Some((current, renewed)) = self.certificate.as_ref().zip(certificate(&self.started)?)
        {
            current.replace(&renewed);
        }
        Ok(())
    }

    fn read_config(&self) -> Outcome {
        let later = Config::load(&self.started.path)?;
        let taken = self.started.reloaded(&later);
        self.origins.set_quotas(taken.quotas.of_addresses());
        (self.apply)(&taken);
        let keeps_table = |front: usize| later.fronts.get(front) == self.started.fronts.get(front);
        let is_same = self.replica.is_none_or(|own| {
            later.replica(own).is_none_or(|table| {
                self.started.replica(own).is_some_and(|started| started.listens_as(table))
            })
        });
        match taken == later && is_same && self.front.is_none_or(keeps_table) {
            true => Ok(()),
            false => Err(Failure::local("the config has a change that needs a restart")),
        }
    }
}
