//! The operator's private port: `/health`, `/status` and `/metrics`.

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::routing::get;
use axum::{Json, Router};
use guildhall_log::Role;
use guildhall_server::{Build, Server, Status};
use metrics::gauge;
use metrics_exporter_prometheus::{Matcher, PrometheusBuilder, PrometheusHandle};
use tokio::net::TcpListener;

use crate::failure::{OrFail, Outcome};

const FETCH_TIMEOUT: Duration = Duration::from_secs(5);
/// Samples wait in memory until upkeep or a scrape folds them into their histograms.
const UPKEEP_INTERVAL: Duration = Duration::from_secs(5);
const LATENCY_BUCKETS_S: [f64; 14] =
    [0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0];

/// The server once it has opened its files. The port answers before that too.
pub type Opened = Arc<OnceLock<Arc<Server>>>;

/// Starts recording metrics, and returns the future that answers on `listener`.
pub fn serve(listener: TcpListener, server: Opened) -> Outcome<impl Future<Output = ()>> {
    let metrics = PrometheusBuilder::new()
        .set_buckets_for_metric(Matcher::Suffix("_seconds".into()), &LATENCY_BUCKETS_S)
        .and_then(PrometheusBuilder::install_recorder)
        .cannot("record metrics")?;
    let Build { version, wire, stream_format, data_format } = Build::current();
    gauge!("guildhall_build_info", "version" => version, "wire" => wire.to_string(),
        "stream_format" => stream_format.to_string(), "data_format" => data_format.to_string())
    .set(1);
    let upkeep = keep_up(metrics.clone());
    let scrape = async move |State(server): State<Opened>| {
        server.get().into_iter().for_each(|server| publish(&server.status()));
        ([(header::CONTENT_TYPE, "text/plain; version=0.0.4")], metrics.render())
    };
    let routes = Router::new()
        .route("/health", get(health))
        .route("/status", get(status))
        .route("/metrics", get(scrape))
        .with_state(server);
    Ok(async {
        // Neither ends: axum retries a failed accept.
        drop(tokio::join!(axum::serve(listener, routes), upkeep));
    })
}

/// Repeats the figures of `/status` that are worth a graph or an alert.
fn publish(status: &Status) {
    gauge!("guildhall_serving").set(u8::from(status.serving));
    gauge!("guildhall_groups").set(status.groups as f64);
    gauge!("guildhall_unsettled_groups").set(status.unsettled.len() as f64);
    gauge!("guildhall_accounts").set(status.accounts as f64);
    gauge!("guildhall_open_tails").set(status.open_tails as f64);
    gauge!("guildhall_damaged_values").set(status.damaged_values as f64);
    gauge!("guildhall_diverged_logs").set(status.diverged_logs.len() as f64);
    for log in &status.logs {
        let labels = [("log", log.number.to_string())];
        let lag_entries = log.followers.iter().map(|follower| follower.lag_entries).max();
        gauge!("guildhall_log_leads", &labels).set(u8::from(log.role == Role::Leader));
        gauge!("guildhall_log_term", &labels).set(log.term as f64);
        gauge!("guildhall_log_applied_entries", &labels).set(log.applied_index as f64);
        gauge!("guildhall_log_follower_lag_entries", &labels).set(lag_entries.unwrap_or(0) as f64);
    }
}

async fn keep_up(metrics: PrometheusHandle) {
    loop {
        tokio::time::sleep(UPKEEP_INTERVAL).await;
        metrics.run_upkeep();
    }
}

async fn health(State(server): State<Opened>) -> (StatusCode, &'static str) {
    match server.get().is_some_and(|server| server.status().serving) {
        true => (StatusCode::OK, "serving\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "not serving; see /status\n"),
    }
}

async fn status(State(server): State<Opened>) -> Result<Json<Status>, (StatusCode, &'static str)> {
    let opening = (StatusCode::SERVICE_UNAVAILABLE, "opening its files\n");
    server.get().map(|server| Json(server.status())).ok_or(opening)
}

/// Reads a page from an operator port. Any status but 200 is an error.
pub fn fetch(port: SocketAddr, path: &str) -> Result<String, ureq::Error> {
    let agent = ureq::Agent::config_builder().proxy(None).max_redirects(0);
    let agent = agent.timeout_global(Some(FETCH_TIMEOUT)).build().new_agent();
    agent.get(format!("http://{port}{path}")).call()?.body_mut().read_to_string()
}
