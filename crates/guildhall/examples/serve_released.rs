//! Serves one archive of `fixtures/` for the TypeScript client's tests, until standard input closes.
//! Prints one line of JSON: the unpacked directory, and the authority's hint.
//!
//!     serve_released GUILDHALL_PROGRAM FORMAT [no-jump]

#[allow(dead_code)]
#[path = "../tests/cli/released/servers.rs"]
mod servers;

use std::io;

fn main() -> io::Result<()> {
    let program = std::env::args_os().nth(1).ok_or(io::Error::other("name the program"))?;
    let format = std::env::args().nth(2).ok_or(io::Error::other("name the format"))?;
    let directory = tempfile::tempdir()?;
    servers::unpack(&format, directory.path());
    if std::env::args().nth(3).is_some() {
        // So two starts from one fixture sign the same positions.
        for replica in std::fs::read_dir(directory.path().join("servers/frost/data"))? {
            let replica = replica?.path();
            for log in 0..16 {
                std::fs::write(replica.join(guildhall_server::seeded_mark(log)), "")?;
            }
        }
    }
    let [_ember, frost, _hearth] =
        servers::start_unpacked(program.as_ref(), &format, directory.path());
    let hint = frost.hint.to_string();
    println!("{}", serde_json::json!({ "directory": directory.path(), "frost": hint }));
    io::copy(&mut io::stdin(), &mut io::sink()).map(drop)
}
