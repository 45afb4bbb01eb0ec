//! Stands between a server and its callers, to count or alter what passes.

use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use guildhall_host::{Handler, Incoming, Response, Route};
use guildhall_protocol::{Operation, PublicKey, Request, decode_versioned};
use guildhall_server::Server;
use guildhall_server::peers::PeerRequest;
use guildhall_trunk::Up;
use parking_lot::Mutex;

use super::{Instant, Site};

/// A call from a user or another server.
#[derive(Clone)]
pub struct Called {
    pub at: Instant,
    pub replica: usize,
    pub caller: Option<PublicKey>,
    route: Route,
    body: Bytes,
}

impl Called {
    pub fn up(&self) -> Option<Up> {
        decode_versioned(&self.body).ok().filter(|_| self.route == Route::Trunk)
    }

    pub fn peer_request(&self) -> Option<PeerRequest> {
        decode_versioned(&self.body).ok().filter(|_| self.route == Route::Server)
    }

    /// A user's request, whether they sent it or their home did.
    pub fn request(&self) -> Option<Request> {
        match self.up() {
            Some(Up::Pass { request, .. }) => Some(request.request.clone()),
            _ => Request::from_bytes(&self.body).ok().filter(|_| self.route == Route::Client),
        }
    }

    pub fn operation(&self) -> Option<Operation> {
        Some(self.request()?.ask()?.value.operation.clone())
    }

    /// Whether it asks a witness for its vouch, which a server does on a timer of its own.
    pub fn is_poll(&self) -> bool {
        matches!(self.request(), Some(Request::Vouch { .. }))
    }

    pub fn is_open(&self) -> bool {
        matches!(self.operation(), Some(Operation::Open(_)))
    }
}

type Alter = Arc<dyn Fn(Called, Response) -> Response + Send + Sync>;

struct Altered(Arc<Server>, usize, Alter);

impl Handler for Altered {
    fn handle(self: Arc<Self>, request: Incoming) -> Response {
        let (route, body, caller) = (request.route, request.body.clone(), request.caller);
        let response = self.0.clone().handle(request);
        if route.is_internal() {
            return response;
        }
        let (at, replica, caller) = (Instant::now(), self.1, caller.map(PublicKey));
        self.2(Called { at, replica, caller, route, body }, response)
    }
}

/// Every call that a site's running replicas get from outside, and every frame that they answer.
#[derive(Clone, Default)]
pub struct Meter {
    calls: Arc<Mutex<Vec<Called>>>,
    frames: Arc<Mutex<Vec<(Called, Instant, Bytes)>>>,
}

impl Site {
    /// Passes each later response to a caller from outside through `alter`.
    pub fn alter(&self, alter: impl Fn(Called, Response) -> Response + Send + Sync + 'static) {
        let alter: Alter = Arc::new(alter);
        for replica in self.replicas() {
            let altered = Altered(self.server(replica), replica, alter.clone());
            self.node(replica).serve(Arc::new(altered));
        }
    }

    pub fn meter(&self) -> Meter {
        let meter = Meter::default();
        let counter = meter.clone();
        self.alter(move |called, response| counter.count(called, response));
        meter
    }
}

impl Meter {
    /// Notes a call, and each frame of its response as it passes.
    pub fn count(&self, called: Called, response: Response) -> Response {
        self.calls.lock().push(called.clone());
        let frames = self.frames.clone();
        let keep = move |frame: &Bytes| {
            frames.lock().push((called.clone(), Instant::now(), frame.clone()))
        };
        response.inspect(keep).boxed()
    }

    pub fn calls(&self, is_counted: impl Fn(&Called) -> bool) -> Vec<Called> {
        self.calls.lock().iter().filter(|called| is_counted(called)).cloned().collect()
    }

    /// Each frame to `server`, with its call and when it went.
    pub fn frames_to(&self, server: PublicKey) -> Vec<(Called, Instant, Bytes)> {
        self.frames.lock().iter().filter(|it| it.0.caller == Some(server)).cloned().collect()
    }

    /// How many frames to `server` held `marker`.
    pub fn times_sent(&self, server: PublicKey, marker: &str) -> usize {
        let frames = self.frames.lock();
        let own = frames.iter().filter(|(called, ..)| called.caller == Some(server));
        own.filter(|(.., frame)| super::contains(frame, marker.as_bytes())).count()
    }

    /// Both ways, without what the transport adds.
    pub fn bytes_since(&self, began: Instant, is_counted: impl Fn(&Called) -> bool) -> usize {
        let calls = self.calls(|called| called.at >= began && is_counted(called));
        let frames = self.frames.lock();
        let frames = frames.iter().filter(|(called, at, _)| *at >= began && is_counted(called));
        calls.iter().map(|it| it.body.len()).chain(frames.map(|(.., frame)| frame.len())).sum()
    }
}
