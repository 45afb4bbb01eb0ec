//! Checking an authority's work: a whole stream, or proof of a fork.

use std::fs::File;
use std::path::{Path, PathBuf};

use guildhall_client::AuditProgress;
use guildhall_protocol::{Evidence, Finding, decode};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::json;

use crate::account::Account;
use crate::failure::{Failure, OrFail, Outcome};
use crate::output::Output;
use crate::visit::Place;
use crate::{files, process, store};

const ASK_SENDER: &str = "ask its sender for the file as their client saved it";

#[derive(clap::Args)]
pub struct Audit {
    /// GROUP or GROUP/CIRCLE. You must be able to read it from position 0
    place: Place,
}

impl Audit {
    pub async fn run(self, account: &mut Account) -> Outcome {
        let visit = account.visit_any(&self.place).await?;
        let style =
            ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len} commits, {eta} left");
        // It draws on standard error, and only if that is a terminal.
        let bar = ProgressBar::new(visit.state().indexes().end.0)
            .with_style(style.expect("the template is valid"))
            .with_finish(ProgressFinish::AndClear);
        let report = move |progress: AuditProgress| {
            bar.set_length(progress.total);
            bar.set_position(progress.commits);
        };
        let audit = visit.group.audit(visit.stream, process::cores()?, report).await?;
        let AuditProgress { commits, signatures, withheld, .. } = audit.progress;
        let (mut head, members) = (audit.head, audit.state.roster.len());
        head.position = visit.state().numbering().position(head.index());
        for first in &audit.state.settings.losses {
            account.output.note(format_args!(
                "A declared loss took any commits from position {first} to its slot."
            ));
        }
        account.output.emit(
            json!({ "head": head, "commits": commits, "signatures": signatures, "withheld": withheld, "members": members }),
            format_args!(
                "Passed: {commits} commits up to {:.8}, {signatures} signatures, {withheld} withheld \
                with cause, and every state root",
                head.id
            ),
        )
    }
}

#[derive(clap::Subcommand)]
pub enum EvidenceCommand {
    /// Check an evidence file, with no network. Exits 0 only if it proves a fork
    Check {
        /// A file that a client saved when it met the fork
        file: PathBuf,
    },
}

impl EvidenceCommand {
    pub fn run(self, output: Output) -> Outcome {
        let Self::Check { file } = self;
        let evidence = read_evidence(&file)?;
        let Finding { stream, position, tenures } = evidence.check().map_err(|error| {
            Failure::local(format_args!("{} proves nothing: {error}", file.display()))
                .next(ASK_SENDER)
        })?;
        let chain = evidence.chain();
        let signers: Vec<_> = tenures.iter().filter_map(|number| chain.tenure(*number)).collect();
        let found = match evidence {
            Evidence::Branches { .. } => {
                format!("Proven: two records were signed for position {position} of the chain")
            }
            _ => format!("Proven: two histories were signed for position {position}"),
        };
        let place = [format!("group  {}", chain.group()), format!("stream {stream}")];
        let signed = signers
            .iter()
            .map(|by| format!("signed in tenure {} of server {}", by.number, by.server));
        output.emit_lines(
            json!({ "group": chain.group(), "stream": stream, "position": position, "signers": signers }),
            [found].into_iter().chain(place).chain(signed),
        )
    }
}

/// Takes a profile's JSON, or the protocol's encoding, which starts with its variant's number.
fn read_evidence(path: &Path) -> Outcome<Evidence> {
    let bytes = File::open(path).and_then(files::read_bytes).at("read", path)?;
    match bytes.first() {
        Some(0..=4) => decode(&bytes).at("read", path).map_err(|failure| failure.next(ASK_SENDER)),
        _ => store::read(path),
    }
}
