//! Starts the servers of an archive in `fixtures/`, for the Rust tests and the TypeScript ones.

use std::fs;
use std::path::Path;
use std::process::{Command, Output, Stdio};
use std::time::{Duration, Instant};

use guildhall::config::{Config, FILE_NAME};
use guildhall::local::LocalServer;
use guildhall_protocol::SecretKey;

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../fixtures");
/// Only a hang takes this long.
const PATIENCE: Duration = Duration::from_secs(120);

/// Unpacks the fixture into `directory`, and returns once ember, frost and hearth serve their old
/// data on free ports. That takes an upgrade or, since 0.4.0, the operator's word on the copies.
pub fn start(program: &Path, format: &str, directory: &Path) -> [LocalServer; 3] {
    unpack(format, directory);
    start_unpacked(program, format, directory)
}

pub fn start_unpacked(program: &Path, format: &str, directory: &Path) -> [LocalServer; 3] {
    let mut servers = ["ember", "frost", "hearth"].map(|name| adopt(program, directory, name));
    let is_older = format < "3";
    for output in
        servers.iter().filter(|_| is_older).flat_map(|it| upgrade(program, it, &["--latest"]))
    {
        assert!(output.status.success(), "{output:?}");
    }
    servers.iter_mut().for_each(|server| server.start_all().unwrap());
    let began = Instant::now();
    for server in &mut servers {
        let mut confirm = Command::new(program);
        confirm.args(["server", "confirm-copies", "--config"]).arg(server.config_file());
        while !server.is_ready().unwrap() {
            assert!(began.elapsed() < PATIENCE, "the fixture's servers never served");
            if !is_older {
                confirm.output().unwrap();
            }
            std::thread::sleep(Duration::from_millis(20));
        }
        confirm_silence(program, server);
    }
    servers
}

/// Has `server` go on without witnesses that are gone, or no longer where its data says.
pub fn confirm_silence(program: &Path, server: &LocalServer) {
    let mut confirm = Command::new(program);
    confirm.args(["server", "confirm-silence", "--config"]).arg(server.config_file());
    let output = confirm.output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

/// Runs `guildhall upgrade` for every replica at once.
pub fn upgrade(program: &Path, server: &LocalServer, options: &[&str]) -> Vec<Output> {
    let spawn = |replica: usize| {
        let mut command = Command::new(program);
        command.args(["upgrade", "--replica", &replica.to_string(), "--config"]);
        command.arg(server.config_file()).args(options).env("TOKIO_WORKER_THREADS", "2");
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    };
    let children = Vec::from_iter((0..server.config.replicas.len()).map(spawn));
    children.into_iter().map(|child| child.wait_with_output().unwrap()).collect()
}

pub fn unpack(format: &str, directory: &Path) {
    let (mut tar, archive) = (Command::new("tar"), format!("{FIXTURES}/format-{format}.tar.gz"));
    assert!(tar.args(["-xzf", &archive, "-C"]).arg(directory).status().unwrap().success());
}

/// A server with the fixture's key, data and config file, in which only the addresses are new.
pub fn adopt(program: &Path, directory: &Path, name: &str) -> LocalServer {
    let (old, new) = (directory.join("servers").join(name), directory.join(name));
    let config = Config::load(&old.join(FILE_NAME)).unwrap();
    let mut server = LocalServer::create(program, directory, name, config.replicas.len()).unwrap();
    let mut text = fs::read_to_string(old.join(FILE_NAME)).unwrap();
    for replicas in config.replicas.iter().zip(&server.config.replicas) {
        let [before, after] = <[_; 2]>::from(replicas).map(|replica| {
            [replica.listener(), replica.operator.as_ref().unwrap().0].map(|at| format!("\"{at}\""))
        });
        text = text.replace(&before[0], &after[0]).replace(&before[1], &after[1]);
    }
    fs::write(server.config_file(), text).unwrap();
    for file in ["server.key", "data"] {
        fs::rename(old.join(file), new.join(file)).unwrap();
    }
    fs::remove_file(server.config.first_start_file()).unwrap();
    server.hint.server = read_key(&new.join("server.key")).public();
    server
}

pub fn read_key(file: &Path) -> SecretKey {
    fs::read_to_string(file).unwrap().parse().unwrap()
}
