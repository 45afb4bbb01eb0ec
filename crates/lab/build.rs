//! Compiles the disk shim, which the lab carries inside its own binary.

use std::env::var;
use std::process::Command;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=shim/disk.rs");
    let status = Command::new(var("RUSTC")?)
        .args(["shim/disk.rs", "--edition=2024", "--crate-type=cdylib", "-O", "-Cpanic=abort"])
        .args(["-Cstrip=symbols", "--target", &var("TARGET")?])
        .args(["-o", &format!("{}/disk_shim.so", var("OUT_DIR")?)])
        .status()?;
    if status.success() { Ok(()) } else { Err("the disk shim did not compile".into()) }
}
