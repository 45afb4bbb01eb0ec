//! Moves a client's connections to the threads that read tails, once its join is over.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use futures::future::{BoxFuture, Either, select};
use guildhall_host::{Lane, Task};
use guildhall_net::{ByteStream, Dial};
use tokio::runtime::Handle;
use tokio::sync::SetOnce;

/// Where a client's connections run from now on, once that is set.
pub type Settled = Arc<SetOnce<Handle>>;

/// A real member decrypts their tail on their own processor, where nobody's join waits for it.
pub struct Settling {
    pub dial: Arc<dyn Dial>,
    pub settled: Settled,
}

impl Dial for Settling {
    fn dial(
        &self,
        address: SocketAddr,
        lane: Lane,
    ) -> BoxFuture<'static, io::Result<Box<dyn ByteStream>>> {
        self.dial.dial(address, lane)
    }

    fn wrap(&self, connection: BoxFuture<'static, ()>) -> BoxFuture<'static, ()> {
        let settled = self.settled.clone();
        Box::pin(async move {
            let runtime = std::pin::pin!(settled.wait());
            if let Either::Right((runtime, connection)) = select(connection, runtime).await {
                let _ = (&mut Task(runtime.spawn(connection)).0).await;
            }
        })
    }
}
