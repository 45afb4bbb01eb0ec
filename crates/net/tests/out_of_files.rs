//! A listener outlives a shortage of file descriptors. The limit belongs to the whole process,
//! so this test has one to itself.

use std::fs::File;
use std::io::{Read, Write};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use guildhall_host::{Handler, Incoming, Response, Task};
use guildhall_net::{WebOptions, listen, serve_web};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};

struct Silent;

impl Handler for Silent {
    fn handle(self: Arc<Self>, _: Incoming) -> Response {
        futures::stream::empty().boxed()
    }
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}

#[tokio::test]
async fn accepting_waits_without_spinning_and_then_resumes() {
    let listener = listen(([127, 0, 0, 1], 0).into()).unwrap();
    let mut waiting = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    waiting.write_all(b"GET / HTTP/1.0\r\n\r\n").unwrap();
    let serving = serve_web(listener, WebOptions::default(), Arc::new(Silent)).unwrap();
    setrlimit(Resource::Nofile, Rlimit { current: Some(64), ..getrlimit(Resource::Nofile) })
        .unwrap();
    let hoard: Vec<_> = std::iter::from_fn(|| File::open("/dev/null").ok()).collect();

    let (_server, before) = (Task::spawn(serving), cpu_time());
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert!(cpu_time() - before < Duration::from_millis(200));
    waiting.set_nonblocking(true).unwrap();
    assert!(waiting.peek(&mut [0]).is_err(), "it was answered without a descriptor");

    drop(hoard);
    waiting.set_nonblocking(false).unwrap();
    waiting.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    let mut status = [0; 12];
    let reading =
        tokio::task::spawn_blocking(move || waiting.read_exact(&mut status).map(|()| status));
    assert_eq!(&reading.await.unwrap().unwrap(), b"HTTP/1.0 404");
}
