//! The operator's private port: `/health`, `/status`, `/metrics`, and what the operator confirms.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::extract::State;
use axum::http::{Response, StatusCode, Uri, header};
use axum::middleware::map_response;
use axum::routing::{get, post};
use axum::{Json, Router};
use guildhall_host::{Clock, SystemClock};
use guildhall_protocol::{Claim, GroupId, Hash, SecretKey, Signature, Tag, Time, hash};
use guildhall_server::{ArrangeError, Doubt, Front, FrontStatus, Server, Status};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::net::TcpListener;

use super::line::{Line, Patience, Untaken};
use super::metrics::{Metrics, publish, publish_front};
use super::places::Places;
use super::reload::Unloaded;
use crate::failure::Outcome;

/// Enough for a line on each group of a full directory.
const ANSWER_BYTES_MAX: u64 = 1 << 30;
const ORDER_PATH: &str = "/order";
/// How far a word on disks or losses may be dated from this host's clock, so that none can be kept for later.
const SETTLED_WITHIN: Duration = Duration::from_secs(60);

/// What the port answers from, also before the server has opened its files.
#[derive(Default)]
pub struct Opening {
    pub server: OnceLock<Arc<Server>>,
    /// The damage that keeps it from opening.
    pub damage: OnceLock<String>,
    pub unloaded: Unloaded,
}

type Opened = Arc<Opening>;

/// What an operator can confirm.
#[derive(Clone, Copy)]
pub enum Matter {
    /// That it is about the confirmation's time.
    Time,
    /// That the witnesses which are silent at that time know nothing newer.
    Silence,
    /// What the disks leave in doubt, on which the replicas are starting at that time.
    Disks(Doubt),
}

impl Matter {
    fn path(self) -> &'static str {
        match self {
            Self::Time => "/confirm-time",
            Self::Silence => "/confirm-silence",
            Self::Disks(Doubt::Copies) => "/confirm-copies",
            Self::Disks(Doubt::New) => "/begin",
            Self::Disks(Doubt::Loss) => "/confirm-loss",
        }
    }

    fn digest(self, time: Time) -> Hash {
        let words = match self {
            Self::Time => "confirm time",
            Self::Silence => "confirm silence",
            Self::Disks(Doubt::Copies) => "confirm copies",
            Self::Disks(Doubt::New) => "begin",
            Self::Disks(Doubt::Loss) => "confirm loss",
        };
        hash(Tag::Server, &(words, time))
    }
}

/// The operator's word on a [`Matter`]. Anyone may reach the port, so the server's key signs it.
#[derive(Serialize, Deserialize)]
struct Confirmation {
    time: Time,
    signature: Signature,
}

impl Confirmation {
    /// Its time, if `server`'s key has signed `digest`.
    fn check(&self, server: &Server, digest: Hash) -> Result<Time, (StatusCode, String)> {
        let Self { time, signature } = *self;
        let claim = Claim { key: server.status().server, digest, signature };
        let why = "that is not signed with this server's key\n";
        claim.holds().then_some(time).ok_or((StatusCode::FORBIDDEN, why.into()))
    }
}

impl Opening {
    fn opened(&self) -> Result<&Arc<Server>, (StatusCode, String)> {
        let why = || self.damage.get().map_or("it is still opening its files", String::as_str);
        self.server.get().ok_or_else(|| (StatusCode::SERVICE_UNAVAILABLE, format!("{}\n", why())))
    }
}

/// An operator port that does not answer yet.
pub struct Port(TcpListener, Metrics);

impl Port {
    /// Starts recording metrics.
    pub fn new(listener: TcpListener) -> Outcome<Self> {
        Ok(Self(listener, Metrics::install()?))
    }

    /// Answers for a front.
    pub async fn of_front(self, front: Arc<Front>, unloaded: Unloaded) {
        let health = async |State(front): State<Arc<Front>>| match front.status().serving {
            true => (StatusCode::OK, "serving\n"),
            false => (StatusCode::SERVICE_UNAVAILABLE, "not serving; see /status\n"),
        };
        let shown = unloaded.clone();
        let status = async move |State(front): State<Arc<Front>>| {
            let not_reloaded = shown.borrow().clone();
            Json(FrontStatus { not_reloaded, ..front.status() })
        };
        let routes = Router::new().route("/health", get(health)).route("/status", get(status));
        let routes = routes.with_state(front.clone());
        self.serve(routes, unloaded, move || publish_front(&front.status())).await;
    }

    /// Answers for a replica.
    pub async fn of_replica(self, opening: Opened) {
        let routes = Router::new()
            .route("/health", get(health))
            .route("/status", get(status))
            .route(Matter::Time.path(), post(confirm_time))
            .route(Matter::Silence.path(), post(confirm_silence))
            .merge(settling(Doubt::Copies))
            .merge(settling(Doubt::New))
            .merge(settling(Doubt::Loss))
            .route(ORDER_PATH, post(obey))
            .with_state(opening.clone());
        self.serve(routes, opening.unloaded.clone(), move || {
            opening.server.get().into_iter().for_each(|it| publish(&it.status()))
        })
        .await;
    }

    /// Calls `publish` before each scrape.
    async fn serve(
        self,
        routes: Router,
        unloaded: Unloaded,
        publish: impl Fn() + Clone + Send + Sync + 'static,
    ) {
        let Self(listener, metrics) = self;
        let upkeep = metrics.clone().keep_up();
        // It lists every open file, so it keeps off the live threads.
        let render = move || {
            publish();
            let is_unloaded = unloaded.borrow().is_some();
            metrics.render(is_unloaded)
        };
        let scrape = async move || {
            let page = tokio::task::spawn_blocking(render).await.unwrap_or_default();
            ([(header::CONTENT_TYPE, "text/plain; version=0.0.4")], page)
        };
        let closing =
            async |answer: axum::response::Response| ([(header::CONNECTION, "close")], answer);
        let routes = routes.route("/metrics", get(scrape)).layer(map_response(closing));
        // Neither ends: axum retries a failed accept.
        drop(tokio::join!(axum::serve(Places::new(listener), routes), upkeep));
    }
}

/// With `?replica` it is about the process alone, for a balancer: accounts and the reopening of held
/// groups need their way to it.
async fn health(State(opening): State<Opened>, uri: Uri) -> (StatusCode, &'static str) {
    let unwell = |why| (StatusCode::SERVICE_UNAVAILABLE, why);
    match opening.server.get().filter(|server| server.is_serving()) {
        None => unwell("not serving; see /status\n"),
        Some(server) if uri.query() != Some("replica") && server.holds_every_group() => {
            unwell("every group is held; see /status\n")
        }
        Some(server) if uri.query() != Some("replica") && server.awaits_witness() => {
            unwell("the start waits for a witness; see /status\n")
        }
        Some(_) => (StatusCode::OK, "serving\n"),
    }
}

async fn status(State(opening): State<Opened>) -> Result<Json<Status>, (StatusCode, String)> {
    let not_reloaded = opening.unloaded.borrow().clone();
    opening.opened().map(|server| Json(Status { not_reloaded, ..server.status() }))
}

async fn confirm_time(
    State(opening): State<Opened>,
    Json(confirmation): Json<Confirmation>,
) -> Result<(), (StatusCode, String)> {
    let server = opening.opened()?;
    let time = confirmation.check(server, Matter::Time.digest(confirmation.time))?;
    server.confirm_time(time).await.map_err(|why| (StatusCode::CONFLICT, format!("{why}\n")))?;
    tracing::info!(time, "the operator has confirmed the time");
    Ok(())
}

async fn confirm_silence(
    State(opening): State<Opened>,
    Json(confirmation): Json<Confirmation>,
) -> Result<(), (StatusCode, String)> {
    let server = opening.opened()?;
    check_fresh(confirmation.check(server, Matter::Silence.digest(confirmation.time))?)?;
    let why = "it may not have been saved; repeat it once the server serves\n";
    // It takes seconds, and must not end with a caller who has less patience.
    let server = server.clone();
    let confirmed = tokio::spawn(async move { server.confirm_silence().await }).await;
    confirmed.ok().and_then(Result::ok).ok_or((StatusCode::CONFLICT, why.to_owned()))?;
    tracing::warn!("the operator has had groups go on without their witnesses");
    Ok(())
}

fn check_fresh(signed_at: Time) -> Result<(), (StatusCode, String)> {
    let why = "that was not signed within a minute of this host's clock\n";
    let age = SystemClock.wall().abs_diff(Duration::from_secs(signed_at.into()));
    (age <= SETTLED_WITHIN).then_some(()).ok_or((StatusCode::FORBIDDEN, why.into()))
}

fn settling(doubt: Doubt) -> Router<Opened> {
    let take = move |State(opening), Json(confirmation)| settle(opening, doubt, confirmation);
    Router::new().route(Matter::Disks(doubt).path(), post(take))
}

async fn settle(
    opening: Opened,
    doubt: Doubt,
    confirmation: Confirmation,
) -> Result<(), (StatusCode, String)> {
    let server = opening.opened()?;
    check_fresh(confirmation.check(server, Matter::Disks(doubt).digest(confirmation.time))?)?;
    if doubt == Doubt::New && server.is_emptied() {
        let unserved = |_| (StatusCode::SERVICE_UNAVAILABLE, "it is not serving\n".into());
        server.confirm_emptied().await.map_err(unserved)?;
    } else if !server.awaits(doubt) {
        return Err((StatusCode::CONFLICT, "it is not waiting for that\n".into()));
    }
    server.settle(doubt);
    tracing::info!(?doubt, "the operator has given the word");
    Ok(())
}

/// Work that the operator asks of a serving replica, and whose outcome they wait for.
#[derive(Clone, Serialize, Deserialize)]
pub enum Order {
    /// Have the held groups go on.
    Reopen { group: Option<GroupId>, anyway: bool },
    /// Rescue the groups of `server` whose owners have signed that ahead.
    Rescue { server: guildhall_protocol::PublicKey, anyway: bool },
    /// Find out who still needs this server.
    Retire,
    /// Erase a stopped copy.
    Drop { group: GroupId },
    /// List, block or delete accounts or groups, or keep tokens.
    Admin(super::admin::AdminOrder),
    /// Have these replicas from now on.
    Arrange(guildhall_log::Members),
    /// Go on without these replicas, which are lost for good.
    GiveUp(BTreeSet<usize>),
}

impl Order {
    fn digest(&self, time: Time) -> Hash {
        hash(Tag::Server, &("order", self, time))
    }
}

async fn obey(
    State(opening): State<Opened>,
    Json((order, confirmation)): Json<(Order, Confirmation)>,
) -> Result<Json<Value>, (StatusCode, String)> {
    let server = opening.opened()?;
    check_fresh(confirmation.check(server, order.digest(confirmation.time))?)?;
    let unserved = "it is not serving";
    let outcome = match order {
        Order::Reopen { group: Some(group), anyway } => {
            server.reopen_group(group, anyway).await.map(|it| json!(it)).or(Err(unserved))
        }
        Order::Reopen { group: None, anyway } => {
            server.reopen(anyway).await.map(|it| json!(it)).or(Err(unserved))
        }
        Order::Rescue { server: lost, anyway } => {
            server.rescue(lost, anyway).await.map(|it| json!(it)).or(Err(unserved))
        }
        Order::Arrange(members) => match server.arrange(members).await {
            Err(ArrangeError::Unavailable) => Err(unserved),
            outcome => Ok(json!(outcome.map_err(|why| why.to_string()))),
        },
        Order::GiveUp(replicas) => {
            tracing::warn!(?replicas, "the operator has given these replicas up");
            server.give_up(&replicas);
            Ok(Value::Null)
        }
        Order::Retire => server.retirement().await.map(|it| json!(it)).or(Err(unserved)),
        Order::Drop { group } => server.drop_stopped(group).await.map(|()| Value::Null),
        Order::Admin(order) => order.obey(server).await.ok_or(unserved),
    };
    outcome.map(Json).map_err(|why| (StatusCode::CONFLICT, format!("{why}\n")))
}

/// Has a replica carry `order` out. Returns its outcome.
pub fn give<T: DeserializeOwned>(line: Line, key: &SecretKey, order: Order) -> Result<T, Untaken> {
    let time = SystemClock.wall().as_secs() as Time;
    let confirmation = Confirmation { time, signature: key.sign_digest(&order.digest(time)) };
    let text = send(line, ORDER_PATH, &json!((order, confirmation)))?;
    serde_json::from_str(&text).map_err(|error| Untaken::Unanswered(error.to_string()))
}

/// Waits for as long as the replica works on it.
fn send(line: Line, path: &str, body: &Value) -> Result<String, Untaken> {
    let request = line.agent().post(line.url(path)).config().timeout_global(None).build();
    let body = body.to_string();
    line.watch(move || answer(request.content_type("application/json").send(body)))
}

/// Reads a page from an operator port. Any status but 200 is an error.
pub fn fetch(port: SocketAddr, path: &str) -> Result<String, ureq::Error> {
    let line = Line { port, patience: Patience::of(None) };
    let request = line.agent().get(line.url(path)).config().http_status_as_error(true).build();
    request.call()?.body_mut().read_to_string()
}

/// A replica's or a front's status, or why there is none.
pub fn fetch_status<T: DeserializeOwned>(line: Line) -> Result<T, String> {
    let text = answer(line.agent().get(line.url("/status")).call()).map_err(|it| it.to_string())?;
    serde_json::from_str(&text)
        .map_err(|error| format!("it may run another release than this program: {error}"))
}

/// Gives a replica the operator's word, or says why it does not take it.
pub fn confirm(line: Line, key: &SecretKey, matter: Matter, time: Time) -> Result<(), Untaken> {
    let confirmation = Confirmation { time, signature: key.sign_digest(&matter.digest(time)) };
    send(line, matter.path(), &json!(confirmation)).map(drop)
}

/// The body of a success. That of any other answer is the reason.
fn answer(response: Result<Response<ureq::Body>, ureq::Error>) -> Result<String, Untaken> {
    let unanswered = |error: ureq::Error| Untaken::Unanswered(error.to_string());
    let mut response = response.map_err(unanswered)?;
    let text = response
        .body_mut()
        .with_config()
        .limit(ANSWER_BYTES_MAX)
        .read_to_string()
        .map_err(unanswered)?;
    match response.status() {
        StatusCode::OK => Ok(text),
        status => {
            Err(Untaken::Refused(text.lines().next().map_or(status.to_string(), str::to_owned)))
        }
    }
}
