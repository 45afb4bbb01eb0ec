//! Finds the `guildhall` binary.

use std::env;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, ensure};

const NAME: &str = "guildhall";

/// The binary beside the lab's own, or else on the path. When cargo runs the lab or its tests, a
/// missing or outdated one is built first.
pub fn find() -> anyhow::Result<PathBuf> {
    let sibling = env::current_exe()?.with_file_name(NAME);
    if let Some(cargo) = env::var_os("CARGO").filter(|_| !is_fresh(&sibling)) {
        let directory = sibling.parent().context("the lab is in no directory")?;
        let profile = directory.file_name().filter(|name| *name != "debug");
        let mut build = Command::new(cargo);
        build
            .args(["build", "--package", NAME, "--profile"])
            .arg(profile.unwrap_or("dev".as_ref()));
        build.arg("--target-dir").arg(directory.join("..")).current_dir(env!("CARGO_MANIFEST_DIR"));
        ensure!(build.status()?.success(), "cannot build the {NAME} binary");
    }
    let path = env::var_os("PATH").unwrap_or_default();
    let on_path = env::split_paths(&path).map(|directory| directory.join(NAME));
    [sibling].into_iter().chain(on_path).find(|candidate| candidate.is_file()).with_context(|| {
        format!("no {NAME} binary beside the lab or on the path; build it, or use --guildhall")
    })
}

/// Whether it exists, and is no older than the sources that cargo listed beside it.
fn is_fresh(binary: &Path) -> bool {
    let modified = |path: &Path| fs::metadata(path).and_then(|file| file.modified()).ok();
    let sources = fs::read_to_string(binary.with_extension("d")).unwrap_or_default();
    let newest =
        sources.split_whitespace().skip(1).filter_map(|path| modified(path.as_ref())).max();
    modified(binary).is_some_and(|built| Some(built) >= newest)
}
