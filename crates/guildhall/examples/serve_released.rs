//! Serves one archive of `fixtures/` for the TypeScript client's tests, until standard input closes.
//! Prints one line of JSON: the unpacked directory, and the authority's hint.
//!
//!     serve_released GUILDHALL_PROGRAM FORMAT

#[path = "../tests/cli/released/servers.rs"]
mod servers;

use std::io;

fn main() -> io::Result<()> {
    let program = std::env::args_os().nth(1).ok_or(io::Error::other("name the program"))?;
    let format = std::env::args().nth(2).ok_or(io::Error::other("name the format"))?;
    let directory = tempfile::tempdir()?;
    let [_ember, frost, _hearth] = servers::start(program.as_ref(), &format, directory.path());
    let hint = frost.hint.to_string();
    println!("{}", serde_json::json!({ "directory": directory.path(), "frost": hint }));
    io::copy(&mut io::stdin(), &mut io::sink()).map(drop)
}
