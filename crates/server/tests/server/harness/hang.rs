//! A history disk that stops answering. The simulation has one thread, so from then on each job
//! gets its own, and is waited for until it ends or hangs.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::task::{Context, Poll};

use futures::future::BoxFuture;
use guildhall_host::{Disk, File, FreeSpace, Host, Threads};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

use super::seconds;

type Job = Box<dyn FnOnce() + Send>;

thread_local! {
    /// Tells whoever waits for this thread that it hangs.
    static REPORT: RefCell<Option<Job>> = const { RefCell::new(None) };
}

/// Once it has begun, no file in the sealed directory opens, and the call returns only at its end.
#[derive(Clone, Default)]
pub struct Hang(Arc<AtomicBool>, Arc<Mutex<Vec<std::thread::JoinHandle<()>>>>);

impl Hang {
    pub fn begin(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    /// Returns once the jobs that hung have ended.
    pub fn end(&self) {
        self.0.store(false, Ordering::Relaxed);
        let threads = std::mem::take(&mut *self.1.lock());
        threads.iter().for_each(|thread| thread.thread().unpark());
        threads.into_iter().for_each(|thread| thread.join().unwrap());
    }

    pub fn put_under(&self, host: Host) -> Host {
        let disk = Arc::new(Hanging(host.disk.clone(), self.clone()));
        Host { disk, threads: Arc::new(Hanging(host.threads.clone(), self.clone())), ..host }
    }

    /// `None` if the job hangs, or waits for a lock that one holds which does.
    fn run<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> Option<T> {
        if !self.0.load(Ordering::Relaxed) {
            return Some(job());
        }
        let ((end, ended), runtime) = (mpsc::channel(), Handle::current());
        let thread = std::thread::spawn(move || {
            let (_entered, hung) = (runtime.enter(), end.clone());
            REPORT.set(Some(Box::new(move || _ = hung.send(None))));
            let _ = end.send(Some(job()));
        });
        self.1.lock().push(thread);
        ended.recv_timeout(seconds(10)).ok()?
    }

    fn wrap(&self, job: Job) -> Job {
        let hang = self.clone();
        Box::new(move || _ = hang.run(job))
    }
}

struct Hanging<T: ?Sized>(Arc<T>, Hang);

impl Threads for Hanging<dyn Threads> {
    fn spawn_blocking(&self, job: Job) {
        self.0.spawn_blocking(job);
    }

    fn spawn_read(&self, job: Job) {
        self.0.spawn_read(self.1.wrap(job));
    }

    fn spawn_bulk(&self, job: Job) {
        self.0.spawn_bulk(self.1.wrap(job));
    }

    fn spawn_background(&self, job: Job) {
        self.0.spawn_background(self.1.wrap(job));
    }

    fn spawn_history(&self, task: BoxFuture<'static, ()>) -> JoinHandle<()> {
        let (hang, mut unhung) = (self.1.clone(), Some(task));
        self.0.spawn_history(Box::pin(poll_fn(move |context| {
            let (Some(mut task), waker) = (unhung.take(), context.waker().clone()) else {
                return Poll::Pending;
            };
            let poll = move || (task.as_mut().poll(&mut Context::from_waker(&waker)), task);
            let Some((poll, task)) = hang.run(poll) else { return Poll::Pending };
            unhung = Some(task);
            poll
        })))
    }
}

impl Disk for Hanging<dyn Disk> {
    fn open(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        if path.starts_with("/sealed")
            && let Some(report) = REPORT.take()
        {
            report();
            while self.1.0.load(Ordering::Relaxed) {
                std::thread::park();
            }
        }
        self.0.open(path)
    }

    /// So that every read opens its file.
    fn cached_files_max(&self) -> usize {
        0
    }

    fn create_dir(&self, path: &Path) -> io::Result<()> {
        self.0.create_dir(path)
    }

    fn list(&self, path: &Path) -> io::Result<Vec<String>> {
        self.0.list(path)
    }

    fn create(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.0.create(path)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.0.remove(path)
    }

    fn sync_dir(&self, path: &Path) -> io::Result<()> {
        self.0.sync_dir(path)
    }

    fn space(&self, path: &Path) -> io::Result<FreeSpace> {
        self.0.space(path)
    }
}
