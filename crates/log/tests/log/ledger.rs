//! A machine that remembers every command, and keeps its checkpoints on the host's disk.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use guildhall_host::{Disk, Host};
use guildhall_log::Machine;
use parking_lot::Mutex;

pub const CHECKPOINT: &str = "/machine/checkpoint";

/// The number in the line that records a loss.
pub const LOSS: u64 = u64::MAX;

/// The number in a command's first eight bytes, and the time that it was given.
pub type Line = (u64, u32);

/// What a test sees and sets of a running ledger.
#[derive(Default)]
pub struct Window {
    pub published: Vec<Line>,
    /// A checkpoint is wanted after this many commands.
    pub checkpoint_every: Option<usize>,
    pub checkpoints: usize,
    /// Commands wait while this many are unsaved.
    pub unsaved_max: Option<usize>,
    pub most_unsaved: usize,
    pub awaits_erasure: bool,
    pub fetch_time: Duration,
    pub fetches: usize,
}

pub struct Ledger {
    host: Host,
    lines: Vec<Line>,
    mark: Option<Vec<u8>>,
    captured: usize,
    is_saving: bool,
    pub window: Arc<Mutex<Window>>,
}

impl Ledger {
    /// A checkpoint that cannot be read counts as missing.
    pub fn open(host: &Host) -> Self {
        let read = host.disk.open(Path::new(CHECKPOINT)).and_then(|file| {
            let mut bytes = vec![0; file.size()? as usize];
            file.read_at(0, &mut bytes).map(|()| bytes)
        });
        let saved =
            read.ok().and_then(|bytes| bcs::from_bytes::<(Vec<u8>, Vec<Line>)>(&bytes).ok());
        let (mark, lines) = saved.map_or((None, Vec::new()), |(mark, lines)| (Some(mark), lines));
        let window = Arc::new(Mutex::new(Window { published: lines.clone(), ..Window::default() }));
        Self { host: host.clone(), captured: lines.len(), lines, mark, is_saving: false, window }
    }

    fn unsaved(&self) -> usize {
        self.lines.len().saturating_sub(self.captured)
    }
}

pub fn save(disk: &dyn Disk, mark: &[u8], lines: &[Line]) -> io::Result<()> {
    let (directory, draft) = (Path::new("/machine"), Path::new("/machine/draft"));
    disk.create_dir(directory)?;
    let _ = disk.remove(draft);
    let file = disk.create(draft)?;
    file.append(&bcs::to_bytes(&(mark, lines)).unwrap())?;
    file.sync()?;
    disk.rename(draft, Path::new(CHECKPOINT))?;
    disk.sync_dir(directory)
}

impl Machine for Ledger {
    /// The command's line number.
    type Outcome = usize;
    type Staged = Vec<Line>;

    fn opened_mark(&self) -> Option<Vec<u8>> {
        self.mark.clone()
    }

    fn newer_format(command: &[u8]) -> Option<u32> {
        command.ends_with(b"of format 9").then_some(9)
    }

    fn apply(&mut self, time: u32, command: Bytes) -> usize {
        self.lines.push((u64::from_le_bytes(*command.first_chunk().unwrap()), time));
        let most = &mut self.window.lock().most_unsaved;
        *most = self.unsaved().max(*most);
        self.lines.len() - 1
    }

    fn apply_loss(&mut self, _: u64) {
        self.lines.push((LOSS, self.lines.last().map_or(0, |(_, time)| *time)));
    }

    fn publish(&mut self) {
        let published = &mut self.window.lock().published;
        published.extend_from_slice(&self.lines[published.len()..]);
    }

    fn wants_checkpoint(&self) -> bool {
        self.window.lock().checkpoint_every.is_some_and(|count| self.unsaved() >= count)
    }

    fn awaits_checkpoint(&self) -> bool {
        self.window.lock().unsaved_max.is_some_and(|count| self.unsaved() >= count)
    }

    fn awaits_erasure(&self) -> bool {
        self.window.lock().awaits_erasure
    }

    fn checkpoint(&mut self, mark: Vec<u8>) -> BoxFuture<'static, io::Result<()>> {
        let (host, lines) = (self.host.clone(), self.lines.clone());
        (self.captured, self.is_saving) = (lines.len(), true);
        async move { host.threads.background(move || save(&*host.disk, &mark, &lines)).await }
            .boxed()
    }

    fn checkpoint_saved(&mut self) {
        assert!(std::mem::take(&mut self.is_saving));
        self.window.lock().checkpoints += 1;
    }

    fn manifest(&self) -> Box<dyn FnOnce() -> Bytes + Send> {
        let lines = self.lines.clone();
        Box::new(move || bcs::to_bytes(&lines).unwrap().into())
    }

    fn fetch(&self, manifest: Bytes, _: usize) -> BoxFuture<'static, io::Result<Vec<Line>>> {
        let mut window = self.window.lock();
        window.fetches += 1;
        let wait = tokio::time::sleep(window.fetch_time);
        wait.map(move |()| bcs::from_bytes(&manifest).map_err(io::Error::other)).boxed()
    }

    fn install(&mut self, staged: Vec<Line>) {
        self.lines = staged;
        self.window.lock().published.clear();
    }
}
