//! A *front*: a process of a server that holds users' connections, and has no disk and no vote.
//!
//! It is a home that is ranked after all the replicas, so it shares their trunks as they share each
//! other's. It reaches its own server's groups by a trunk too. What only a log can answer it passes
//! to a replica unchanged.

pub(crate) mod message;
mod mirror;
pub(crate) mod reports;
mod uplink;

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use guildhall_flow::WAIT_LIMIT;
use guildhall_home::{Home, Place};
use guildhall_host::{Handler, Host, Incoming, Response, Route};
use guildhall_protocol::limits::STATUS_PERIOD;
use guildhall_protocol::{DecodeError, GroupId, Hint, Problem, Request, Status, Wanted};
use guildhall_replica::{Addresses, Answer, Reply, Serving, by_number, one};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use self::message::{FrontRequest, FrontStatus};
use self::uplink::{Mirrored, Uplink};
use crate::Build;
use crate::users::{DRAIN, ServesUsers, answer_user};

/// One front's settings. It needs the server's secret key only for TLS.
#[derive(Clone, Debug)]
pub struct FrontConfig {
    /// The server's key and public addresses.
    pub hint: Hint,
    /// Where it first asks for the replicas, by number. One that none has is left empty, but not all.
    pub replicas: Vec<String>,
    /// This front's number.
    pub front: usize,
    /// Where it is called, for the operator's eyes.
    pub address: String,
}

/// Why a front that has just started can never serve.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrontRefusal {
    /// No replica has the front's key.
    #[error("the replica at {0} has another key than this front")]
    Key(String),
    /// No replica speaks its wire version.
    #[error("the replica at {0} speaks wire version {1}, which this front does not")]
    Version(String, u8),
}

/// See the module. It answers calls as a [`Handler`].
pub struct Front {
    uplink: Arc<Uplink>,
    home: Arc<Home>,
    draining: AtomicBool,
    /// Each request that has no answer yet holds a receiver.
    unanswered: watch::Sender<()>,
}

impl Front {
    /// It serves once a replica has sent it the directory. `host` must prove the server's key.
    pub fn start(host: Host, config: FrontConfig) -> Arc<Self> {
        let serving = Serving::new(host);
        serving.start_tasks();
        let place = Place::of_front(config.hint.server, &by_number(&config.replicas), config.front);
        let uplink = Uplink::new(serving.clone(), config);
        let home = Home::start(serving.clone(), place, Mirrored(uplink.clone()), None);
        let (draining, unanswered) = Default::default();
        let front = Arc::new(Self { uplink, home, draining, unanswered });
        serving.spawn(front.uplink.clone().follow());
        serving.spawn(front.clone().shed_when_cut_off());
        serving.spawn(front.clone().follow_replicas());
        front
    }

    /// Also looks for the server at these `replicas`, which are as in [`FrontConfig`].
    pub fn reload(&self, replicas: &[String]) {
        self.uplink.replicas.send_modify(|known| known.list(by_number(replicas)));
    }

    /// Calls `tell` with the replicas' addresses, now and at each change.
    pub async fn tell_addresses(&self, tell: impl Fn(Addresses)) -> Infallible {
        let mut known = self.uplink.replicas.subscribe();
        loop {
            let present = known.borrow_and_update().present().clone();
            tell(present);
            let _ = known.changed().await;
        }
    }

    /// The front's status.
    pub fn status(&self) -> FrontStatus {
        let Uplink { serving, config, .. } = &*self.uplink;
        let follows = self.uplink.standing.borrow().replica.0;
        FrontStatus {
            server: config.hint.server,
            build: Build::current(),
            front: config.front,
            address: config.address.clone(),
            serving: self.is_serving(),
            follows,
            open_tails: serving.fanout.open_tails(),
            limits_fired: serving.admission.fired(),
            not_reloaded: None,
            failed_calls: crate::failed_calls::shown(
                serving.host.net.failed_calls(),
                self.uplink.replicas.borrow().present().values(),
            ),
        }
    }

    /// The address of the replica that it follows.
    pub fn replica_address(&self) -> String {
        self.uplink.replica()
    }

    /// Resolves if the front turns out not to belong to its replicas, before it has ever served.
    pub async fn refusal(&self) -> FrontRefusal {
        let mut standings = self.uplink.standing.subscribe();
        let refused = standings.wait_for(|it| it.refusal.is_some()).await;
        refused.ok().and_then(|it| it.refusal.clone()).expect("the front holds the sender")
    }

    /// Turns new requests away, answers those under way, tells open tails to resume elsewhere, and stops.
    pub async fn shutdown(&self) {
        self.draining.store(true, Ordering::Relaxed);
        let _ = timeout(WAIT_LIMIT, self.unanswered.closed()).await;
        self.home.close_all();
        sleep(DRAIN).await;
        self.uplink.serving.end_tasks();
    }

    fn is_serving(&self) -> bool {
        self.uplink.standing.borrow().is_connected && !self.draining.load(Ordering::Relaxed)
    }

    /// Sends the readers to another front whenever this one has lost all its replicas.
    async fn shed_when_cut_off(self: Arc<Self>) {
        let mut standings = self.uplink.standing.subscribe();
        while standings.changed().await.is_ok() {
            if !standings.borrow_and_update().is_connected {
                self.home.close_all();
            }
        }
    }

    /// Has the home go through the present replicas, and reports to each.
    async fn follow_replicas(self: Arc<Self>) {
        let (config, mut known) = (&self.uplink.config, self.uplink.replicas.subscribe());
        loop {
            let present = known.borrow_and_update().present().clone();
            self.home.move_to(Place::of_front(config.hint.server, &present, config.front));
            tokio::select! {
                biased;
                _ = known.wait_for(|it| *it.present() != present) => {}
                _ = join_all(present.values().map(|address| self.report_to(address))) => {}
            }
        }
    }

    async fn report_to(&self, address: &str) {
        loop {
            let _ = self.uplink.ask(address, &FrontRequest::Report(self.status())).await;
            sleep(STATUS_PERIOD).await;
        }
    }

    /// It tries once. The user's client is the layer that knows what may be sent again.
    async fn pass_to_replica(&self, body: Bytes) -> Answer {
        let address = self.uplink.replica();
        let call = self.uplink.call(&address, Route::Client, body);
        let (unanswered, frames) =
            (self.unanswered.subscribe(), call.await.or(Err(Problem::Unavailable))?);
        let next = async |(mut frames, unanswered): (guildhall_host::Frames, _)| {
            Some((frames.next_prefixed().await.ok()??, (frames, unanswered)))
        };
        Ok(stream::unfold((frames, unanswered), next).boxed())
    }
}

impl Handler for Front {
    fn is_read(&self, request: &Incoming) -> bool {
        crate::users::is_read(request)
    }

    fn handle(self: Arc<Self>, mut request: Incoming) -> Response {
        match self.uplink.serving.versions.check_call(&mut request) {
            Err(mismatch) => one(Reply::from(DecodeError::Wire(mismatch)).0),
            Ok(()) if request.route == Route::Client && self.is_serving() => {
                let unanswered = self.unanswered.subscribe();
                answer_user(self, (&request.body, request.origin, request.probe), unanswered)
            }
            Ok(()) => one(Reply::from(Problem::Unavailable).0),
        }
    }
}

impl ServesUsers for Front {
    fn parts(&self) -> (&Serving, &Arc<Home>) {
        (&self.uplink.serving, &self.home)
    }

    async fn answer_itself(self: Arc<Self>, request: Request, wanted: Wanted) -> Answer {
        match request {
            Request::Ask(ask) => self.home.carry_direct(ask, wanted).await,
            request => self.pass_to_replica(wanted.added_to(request.to_bytes())).await,
        }
    }

    async fn request_status(&self, group: GroupId) -> Result<Status, Problem> {
        self.uplink.standing.borrow().is_connected.then_some(()).ok_or(Problem::Unavailable)?;
        let authority = self.uplink.known(group).map(|known| known.chain.current().server);
        match authority.and_then(|server| self.home.outage(group, server)) {
            // As its replicas would say, who have no quorum.
            Some(_) if authority == Some(self.uplink.config.hint.server) => {
                Err(Problem::Unavailable)
            }
            outage => Ok(outage.unwrap_or(Status::Waiting)),
        }
    }
}
