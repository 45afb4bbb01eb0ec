//! Serves `fixtures/format-1` for the TypeScript client's tests, until standard input closes.
//! Prints one line of JSON: the unpacked directory, and the authority's hint.
//!
//!     serve_format_1 GUILDHALL_PROGRAM

#[path = "../tests/cli/format_1/servers.rs"]
mod servers;

use std::io;

fn main() -> io::Result<()> {
    let program = std::env::args_os().nth(1).ok_or(io::Error::other("name the program"))?;
    let directory = tempfile::tempdir()?;
    let [_ember, frost, _hearth] = servers::start(program.as_ref(), directory.path());
    let hint = frost.hint.to_string();
    println!("{}", serde_json::json!({ "directory": directory.path(), "frost": hint }));
    io::copy(&mut io::stdin(), &mut io::sink()).map(drop)
}
