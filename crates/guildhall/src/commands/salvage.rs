//! `server salvage`.

use std::path::PathBuf;

use guildhall_host::Host;
use guildhall_net::NetOptions;
use guildhall_server::Salvaged;
use serde_json::json;

use crate::config::{Config, FILE_NAME};
use crate::failure::{Failure, Outcome};
use crate::output::{Output, timestamp};
use crate::{files, serve};

#[derive(clap::Args)]
pub struct Salvage {
    /// The server's config file
    #[arg(long, value_name = "FILE", default_value = FILE_NAME)]
    config: PathBuf,
    /// The replica of this host, which must be stopped. Not needed for a server of one
    #[arg(long, value_name = "N")]
    replica: Option<usize>,
}

impl Salvage {
    pub fn run(self, output: Output) -> Outcome {
        let config = Config::load(&self.config)?;
        let (replica, key) =
            (config.choose_replica(self.replica)?, files::read_key(&config.key_file())?);
        let directories = [config.directory(replica), config.sealed_directory(replica)];
        let disk = serve::lock(directories, "stop that replica")?;
        let host = Host { disk, ..guildhall_net::system_host(NetOptions::user()) };
        let (config, mut findings) = (serve::server_config(&config, replica, key), Vec::new());
        let done = guildhall_server::salvage(&host, &config, |finding| findings.push(finding));
        findings.iter().try_for_each(|finding| output.emit(json!(finding), describe(finding)))?;
        done.map_err(|error| {
            Failure::local(format!("cannot salvage replica {replica}: {error}"))
                .next("check that both directories are mounted, or else restore a backup")
        })?;
        output.note(match findings.is_empty() {
            true => "Nothing keeps this replica from starting, so nothing was changed.",
            false => "Start the server, and follow `guildhall status`.",
        });
        Ok(())
    }
}

fn describe(finding: &Salvaged) -> String {
    match finding {
        Salvaged::Mended { log, file } => format!("log {log}: mended {file}, and lost nothing"),
        Salvaged::LostFile { log, file } => format!(
            "LOST: {file} of log {log}. Each group's history will list the texts that it held"
        ),
        Salvaged::LostGroup { group } => format!("LOST: group {group}, whose state is damaged"),
        Salvaged::CutShort { log, damage, time } => {
            format!("LOST: anything that log {log} saved after {}: {damage}", timestamp(*time))
        }
    }
}
