//! Watches one client's calls, beneath the client library.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt};
use guildhall_host::{Call, Lane, Net, NetError, Reply, ServerKey};
use guildhall_net::HttpNet;
use guildhall_protocol::{Hash, Operation, Problem, Request, Tagged};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::World;
use super::scan::Scanner;
use super::settling::Settled;
use crate::plan::{Micros, StreamNumber};

/// What has passed a [`Tap`].
#[derive(Default)]
pub struct Seen {
    /// The digest and the time of each request for a snapshot since the last was taken.
    pub opens: Mutex<Vec<(Hash, Micros)>>,
    /// The circles that responses named in any way.
    pub circles: Mutex<Vec<StreamNumber>>,
    /// Told when a snapshot is asked for.
    pub opened: Notify,
    /// Told when a server says that it is busy.
    pub turned_away: Notify,
    pub settled: Settled,
}

/// A client's own connections.
pub struct Tap {
    pub world: Arc<World>,
    pub net: HttpNet,
    pub seen: Arc<Seen>,
}

// A method left to its default would give the client another network than a user's.
#[deny(clippy::missing_trait_methods)]
impl Net for Tap {
    fn call(&self, call: Call) -> BoxFuture<'static, Result<Reply, NetError>> {
        if call.lane == Lane::Live
            && let Ok(request) = Request::from_bytes(&call.body)
            && let Some(ask) = request.ask()
            && matches!(ask.value.operation, Operation::Open(_))
        {
            self.seen.opens.lock().push((ask.value.digest(), self.world.clock.now()));
            self.seen.opened.notify_one();
        }
        // Mocks repeat what they like, so only real servers' answers are searched.
        let is_mock = self.world.mocks.get().is_some_and(|mocks| mocks.has_key(&call.server));
        let marks = Some(self.world.marks.clone()).filter(|_| !is_mock);
        let (seen, mut scanner, mut is_first) = (self.seen.clone(), Scanner::default(), true);
        let watch = move |chunk: &Bytes| {
            if std::mem::take(&mut is_first)
                && matches!(guildhall_protocol::Frame::problem(chunk), Some(Problem::Busy { .. }))
            {
                seen.turned_away.notify_one();
            }
            if let Some(marks) = &marks {
                scanner.scan(marks, chunk, &mut seen.circles.lock());
            }
        };
        self.net.call(call).map(|reply| Ok(reply?.inspect_ok(watch).boxed())).boxed()
    }

    fn forget_connections(&self) {
        self.net.forget_connections();
    }

    fn close(&self, address: &str) {
        self.net.close(address);
    }

    fn progress(&self, address: &str) -> u64 {
        self.net.progress(address)
    }

    fn round_trip(&self, address: &str) -> Option<Duration> {
        self.net.round_trip(address)
    }

    fn warm(&self, server: ServerKey, address: &str, like: &str) {
        self.net.warm(server, address, like);
    }
}
