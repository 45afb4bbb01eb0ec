//! Servers and users in a temporary directory.

use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use guildhall::failure::Kind;
use guildhall::local::LocalServer;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_guildhall");
/// Only a hang takes this long.
const PATIENCE: Duration = Duration::from_secs(120);

/// Polls until `condition` holds.
pub fn eventually(what: &str, mut condition: impl FnMut() -> bool) {
    let began = Instant::now();
    while !condition() {
        assert!(began.elapsed() < PATIENCE, "never: {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Starts whatever is not running of a server, and waits until all of it serves.
pub fn start(server: &mut LocalServer) {
    server.start_all().unwrap();
    eventually("the server serves", || server.is_ready().unwrap());
}

/// As [`start`], on copies of the directories, of which the operator says that they lack nothing.
pub fn start_on_copies(server: &mut LocalServer) {
    start_on_word(server, "confirm-copies");
}

/// As [`start`], for a server that waits for `guildhall server WORD`.
pub fn start_on_word(server: &mut LocalServer, word: &str) {
    server.start_all().unwrap();
    let mut confirm = Command::new(PROGRAM);
    confirm.args(["server", word, "--config"]).arg(server.config_file());
    eventually(word, || confirm.output().unwrap().status.success());
    start(server);
}

pub fn stop_all(server: &mut LocalServer, signal: Signal) {
    for replica in 0..server.config.replicas.len() {
        server.stop(replica, signal).unwrap();
    }
}

/// Changes a server's config file.
pub fn edit_config(server: &LocalServer, old: &str, new: &str) {
    let text = std::fs::read_to_string(server.config_file()).unwrap();
    assert!(text.contains(old), "{old} is not in the config");
    std::fs::write(server.config_file(), text.replace(old, new)).unwrap();
}

pub struct World(TempDir);

impl World {
    pub fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    pub fn path(&self) -> &Path {
        self.0.path()
    }

    /// A server that is not started yet.
    pub fn stopped_server(&self, name: &str, replicas: usize) -> LocalServer {
        LocalServer::create(Path::new(PROGRAM), self.path(), name, replicas).unwrap()
    }

    pub fn server(&self, name: &str, replicas: usize) -> LocalServer {
        let mut server = self.stopped_server(name, replicas);
        start(&mut server);
        server
    }

    pub fn user(&self, name: &str) -> User {
        User {
            name: name.into(),
            program: PROGRAM.into(),
            profile: self.path().join("users").join(name),
            directory: self.path().into(),
        }
    }

    /// Has ada found the group "Guild" with full history, and returns her with an invite.
    pub fn guild(&self, server: &LocalServer) -> (User, String) {
        let ada = self.user("ada");
        ada.ok(&format!("group create Guild --history full --as ada --server {}", server.hint));
        let link = ada.invite("Guild");
        (ada, link)
    }

    /// A new user who has joined by `link`.
    pub fn member(&self, name: &str, link: &str) -> User {
        let user = self.user(name);
        user.ok(&format!("join {link} --as {name}"));
        user
    }
}

/// A profile. Its commands are split at spaces.
pub struct User {
    pub name: String,
    pub profile: PathBuf,
    pub program: PathBuf,
    directory: PathBuf,
}

impl User {
    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(&self.program);
        command.args(line.split_whitespace()).current_dir(&self.directory);
        command.env("GUILDHALL_PROFILE", &self.profile).env("TOKIO_WORKER_THREADS", "2");
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    /// The exit code, standard output and standard error.
    pub fn run(&self, line: &str, input: &[u8]) -> (i32, String, String) {
        let mut child = self.command(line).spawn().unwrap();
        drop(child.stdin.take().unwrap().write_all(input));
        let output = child.wait_with_output().unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        (output.status.code().unwrap_or(-1), text(output.stdout), text(output.stderr))
    }

    #[track_caller]
    pub fn ok(&self, line: &str) -> String {
        let (code, output, errors) = self.run(line, b"");
        assert_eq!(code, 0, "{}: {line}\n{output}{errors}", self.name);
        output
    }

    /// Each line of the output with `--json`.
    #[track_caller]
    pub fn json(&self, line: &str) -> Vec<Value> {
        let output = self.ok(&format!("--json {line}"));
        output.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    /// The field `name` of each line that has it.
    #[track_caller]
    pub fn column(&self, line: &str, name: &str) -> Vec<Value> {
        self.json(line).into_iter().filter_map(|row| row.get(name).cloned()).collect()
    }

    /// Checks the exit code, and that the error has `cause` and a next step.
    #[track_caller]
    pub fn fails(&self, line: &str, kind: Kind, cause: &str) -> String {
        let (code, output, errors) = self.run(line, b"");
        assert_eq!(code, kind as i32, "{}: {line}\n{output}{errors}", self.name);
        assert!(errors.contains(cause) && errors.contains("\nnext:  "), "{line}\n{errors}");
        output + &errors
    }

    /// For a write that meets a block or a quota. On a busy machine a second replica is sent it too,
    /// and the first one's no is then not final.
    #[track_caller]
    pub fn is_turned_away(&self, line: &str, cause: &str) {
        let (code, _, errors) = self.run(line, b"");
        let kind =
            if errors.contains("got no receipt") { Kind::OutcomeUnknown } else { Kind::Refused };
        assert!(
            code == kind as i32 && errors.contains(cause) && errors.contains("\nnext:  "),
            "{code}: {errors}"
        );
    }

    pub fn invite(&self, arguments: &str) -> String {
        self.ok(&format!("invite create {arguments}")).trim().into()
    }

    pub fn key(&self) -> String {
        self.ok("key show").trim().into()
    }

    /// The texts of the messages that the user can read.
    #[track_caller]
    pub fn messages(&self, place: &str) -> Vec<Value> {
        self.column(&format!("history {place}"), "text")
    }

    /// Starts a command with `--json`, and leaves it running.
    pub fn spawn(&self, line: &str) -> Running {
        Running::spawn(self.command(&format!("--json {line}")))
    }

    /// The same, with a short `input`.
    pub fn spawn_with(&self, line: &str, input: &str) -> Running {
        let (mut command, (read, mut write)) =
            (self.command(&format!("--json {line}")), std::io::pipe().unwrap());
        std::io::Write::write_all(&mut write, input.as_bytes()).unwrap();
        command.stdin(read);
        Running::spawn(command)
    }

    /// Gives the profile one key and no phrase, as releases up to 0.4.0 did.
    pub fn with_plain_key(self) -> Self {
        self.ok("key new");
        std::fs::remove_file(self.profile.join("keys.json")).unwrap();
        let file = self.profile.join("user.key");
        let text = std::fs::read_to_string(&file).unwrap();
        std::fs::write(file, text.trim_start_matches("bound:")).unwrap();
        self
    }
}

/// A command whose JSON lines are read as they come. Dropping it kills it.
pub struct Running {
    child: Child,
    lines: mpsc::Receiver<String>,
}

impl Running {
    pub fn spawn(command: Command) -> Self {
        Self::spawn_to(command, Stdio::inherit())
    }

    pub fn spawn_to(mut command: Command, errors: impl Into<Stdio>) -> Self {
        let mut child = command.stderr(errors).spawn().unwrap();
        let output = BufReader::new(child.stdout.take().unwrap());
        let (sender, lines) = mpsc::channel();
        std::thread::spawn(move || {
            output.lines().map_while(Result::ok).try_for_each(|line| sender.send(line))
        });
        Self { child, lines }
    }

    /// The lines up to and including the first that is `wanted`.
    #[track_caller]
    pub fn until(&self, wanted: impl Fn(&Value) -> bool) -> Vec<Value> {
        let mut seen = Vec::new();
        while !seen.last().is_some_and(&wanted) {
            let Ok(line) = self.lines.recv_timeout(PATIENCE) else { panic!("only {seen:?}") };
            seen.push(serde_json::from_str(&line).unwrap());
        }
        seen
    }

    pub fn id(&self) -> u32 {
        self.child.id()
    }

    pub fn wait(mut self) -> ExitStatus {
        eventually("the command ends", || self.child.try_wait().unwrap().is_some());
        self.child.wait().unwrap()
    }

    pub fn signal(self, signal: Signal) -> ExitStatus {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
        self.wait()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        drop(self.child.kill());
        drop(self.child.wait());
    }
}

/// Checks that the commits among `lines` follow each other with no gap or repeat.
#[track_caller]
pub fn assert_consecutive(lines: &[Value]) {
    let positions: Vec<_> = lines.iter().filter_map(|line| line["position"].as_u64()).collect();
    assert!(
        positions.len() > 1 && positions.windows(2).all(|pair| pair[0] + 1 == pair[1]),
        "{positions:?}"
    );
}

/// Every file under `directory`.
pub fn files(directory: &Path) -> std::collections::BTreeMap<PathBuf, Vec<u8>> {
    let read = |path: PathBuf| match path.is_dir() {
        true => files(&path),
        false => [(path.clone(), std::fs::read(path).unwrap())].into(),
    };
    std::fs::read_dir(directory).unwrap().flat_map(|entry| read(entry.unwrap().path())).collect()
}

/// Copies a directory tree to a new place.
pub fn copy_tree(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-Rp").args([from, to]).status().unwrap().success());
}
