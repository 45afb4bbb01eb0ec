//! Child processes and files that cannot outlive the lab, however it ends.

use std::convert::Infallible;
use std::ffi::OsString;
use std::fs;
use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::{LazyLock, mpsc};
use std::time::Duration;

use anyhow::{Context, ensure};
use rustix::process::{Pid, Signal, getppid, kill_process, set_parent_process_death_signal};

use super::{cores, disk};
use crate::plan::{Micros, SECOND};

const DIRECTORY_PREFIX: &str = "guildhall-lab-";

/// A command that runs `program` on `cores`, and is killed when the lab ends.
pub fn tethered(program: &Path, cores: &[usize]) -> io::Result<Command> {
    let cores = Vec::from_iter(cores.iter().map(usize::to_string)).join(",");
    let mut command = Command::new("/proc/self/exe");
    command.args(["tether", "--parent", &std::process::id().to_string(), "--cores", &cores, "--"]);
    command.arg(std::path::absolute(program)?);
    Ok(command)
}

/// The child's side of [`tethered`].
pub fn tether(parent: i32, cores: &[usize], command: &[OsString]) -> anyhow::Result<Infallible> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(getppid() == Pid::from_raw(parent), "the lab has ended");
    cores::pin(cores)?;
    let (program, arguments) = command.split_first().context("no program was named")?;
    Err(Command::new(program).args(arguments).exec()).context(format!("cannot run {program:?}"))
}

/// A thread that starts children. The death signal follows the thread that started a child, so it
/// must last as long as they are to.
pub struct Spawner(mpsc::Sender<(Command, mpsc::Sender<io::Result<Child>>)>);

impl Spawner {
    /// Runs `prepare` on the new thread first.
    pub fn start<T: Send + 'static>(prepare: impl FnOnce() -> T + Send + 'static) -> (Self, T) {
        let ((sender, jobs), (tell, prepared)) = (mpsc::channel(), mpsc::channel());
        let spawner = Self(sender);
        std::thread::spawn(move || {
            let _ = tell.send(prepare());
            for (mut command, child) in jobs {
                let _ = child.send(command.spawn());
            }
        });
        (spawner, prepared.recv().expect("the thread that starts children panicked"))
    }

    pub fn spawn(&self, command: Command) -> io::Result<Process> {
        let (sender, child) = mpsc::channel();
        self.0.send((command, sender)).map_err(|_| io::ErrorKind::BrokenPipe)?;
        child.recv().map_err(io::Error::other)?.map(Process)
    }
}

/// A running child. Dropping it kills it.
pub struct Process(Child);

impl Process {
    pub fn spawn(command: Command) -> io::Result<Self> {
        static SPAWNER: LazyLock<Spawner> = LazyLock::new(|| Spawner::start(|| ()).0);
        SPAWNER.spawn(command)
    }

    pub fn wait(mut self) -> io::Result<std::process::ExitStatus> {
        self.0.wait()
    }

    pub fn id(&self) -> u32 {
        self.0.id()
    }

    pub fn signal(&mut self, signal: Signal) {
        if self.exit_status().is_none() {
            // It can only fail for a child that has just died, which is noticed elsewhere.
            let _ = kill_process(Pid::from_child(&self.0), signal);
        }
    }

    pub fn exit_status(&mut self) -> Option<std::process::ExitStatus> {
        self.0.try_wait().ok().flatten()
    }

    /// Whether every thread has obeyed a stop signal.
    pub fn is_frozen(&self) -> bool {
        let threads = fs::read_dir(format!("/proc/{}/task", self.0.id())).into_iter().flatten();
        let mut states = threads.flatten().filter_map(|thread| stat(&thread.path()));
        states.all(|fields| matches!(fields[0].as_str(), "T" | "Z" | "X"))
    }

    /// Its processor time so far.
    pub fn cpu(&self) -> Micros {
        cpu(self.0.id())
    }

    pub fn peak_rss_bytes(&self) -> u64 {
        peak_rss_bytes(self.0.id())
    }
}

/// The processor time so far of the process with this id.
pub fn cpu(process: u32) -> Micros {
    cpu_in(Path::new(&format!("/proc/{process}")))
}

/// The same for this process's threads with this name.
pub fn thread_cpu(name: &str) -> Micros {
    let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let is_named = |thread: &PathBuf| {
        fs::read_to_string(thread.join("comm")).is_ok_and(|own| own.trim_end() == name)
    };
    threads.map(|thread| thread.path()).filter(is_named).map(|thread| cpu_in(&thread)).sum()
}

fn cpu_in(directory: &Path) -> Micros {
    let fields = stat(directory).unwrap_or_default();
    let user_and_system = fields.iter().skip(11).take(2);
    let ticks: Micros = user_and_system.filter_map(|field| field.parse::<Micros>().ok()).sum();
    ticks * SECOND / rustix::param::clock_ticks_per_second() as Micros
}

pub fn peak_rss_bytes(process: u32) -> u64 {
    let status = fs::read_to_string(format!("/proc/{process}/status")).unwrap_or_default();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
    let kib = line.and_then(|line| line.split_whitespace().next()?.parse::<u64>().ok());
    kib.unwrap_or(0) * 1024
}

/// The fields of a `stat` file from the state on.
fn stat(directory: &Path) -> Option<Vec<String>> {
    let line = fs::read_to_string(directory.join("stat")).ok()?;
    Some(line.rsplit_once(") ")?.1.split(' ').map(String::from).collect())
}

impl Drop for Process {
    fn drop(&mut self) {
        self.signal(Signal::KILL);
        let _ = self.0.wait();
    }
}

/// A new directory for one run. Unless it is kept, a child removes it once the lab lets go of it.
pub struct WorkDirectory {
    pub path: PathBuf,
    sweeper: Option<Child>,
}

impl WorkDirectory {
    pub fn new(parent: &Path, keep: bool) -> io::Result<Self> {
        fs::create_dir_all(parent)?;
        let directory = tempfile::Builder::new().prefix(DIRECTORY_PREFIX).tempdir_in(parent)?;
        let path = std::path::absolute(directory.keep())?;
        let mut sweep = Command::new("/proc/self/exe");
        // In a process group of its own, a Ctrl-C does not reach it.
        sweep.arg("sweep").arg(&path).stdin(Stdio::piped()).stdout(Stdio::null()).process_group(0);
        Ok(Self { sweeper: (!keep).then(|| sweep.spawn()).transpose()?, path })
    }
}

impl Drop for WorkDirectory {
    fn drop(&mut self) {
        // Waiting closes the sweeper's input first.
        let _ = self.sweeper.as_mut().map(Child::wait);
    }
}

/// The child's side of [`WorkDirectory`].
pub fn sweep(path: &Path) -> anyhow::Result<()> {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    ensure!(name.starts_with(DIRECTORY_PREFIX), "{path:?} is not a run's directory");
    io::copy(&mut io::stdin(), &mut io::sink())?;
    // Replicas that are still dying may add a file.
    for _ in 0..20 {
        if disk::remove_directory(path).is_ok() {
            break;
        }
        std::thread::sleep(Duration::from_millis(100));
    }
    Ok(disk::remove_directory(path)?)
}
