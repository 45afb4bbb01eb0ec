//! Stands between a process and the network: it records what passes, loses answers, and delivers
//! requests a second time, late.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use guildhall_host::{Call, Expected, Host, Lane, Net, NetError, Random, Reply, Route, ServerKey};
use guildhall_judge::translate;
use guildhall_protocol::{WIRE_VERSION, decode_message};

use crate::Stage;
use crate::marker::Marker;

/// No second copy of a request leaves later than this after the first.
pub const ECHO_MS_MAX: u64 = 3000;
/// How a replica's requests to its fellows begin.
pub const SLOTS_REQUEST: &[u8] = &[WIRE_VERSION, 0];
const REPLICA_REQUESTS: [(&[u8], &str); 2] = [
    (SLOTS_REQUEST, "recovery: history fetched for a snapshot"),
    (&[WIRE_VERSION, 1], "recovery: damaged block fetched"),
];

#[derive(Clone)]
struct Wire {
    stage: Arc<Stage>,
    address: Arc<str>,
    host: Host,
    only: Option<Arc<str>>,
}

/// The host of the process at `address`, with its calls tapped. With `only`, it can reach no
/// other address than that.
pub fn tap(stage: &Arc<Stage>, address: &str, host: Host, only: Option<&str>) -> Host {
    let (stage, address, only) = (stage.clone(), address.into(), only.map(Arc::from));
    let wire = Arc::new(Wire { stage, address, host: host.clone(), only });
    Host { net: wire.clone(), random: wire, ..host }
}

impl Net for Wire {
    fn call(&self, call: Call) -> BoxFuture<'static, Result<Reply, NetError>> {
        Box::pin(self.clone().carry(call))
    }

    fn close(&self, address: &str) {
        self.stage.sockets.lock().close(&self.address, address);
        self.host.net.close(address);
    }

    fn progress(&self, address: &str) -> u64 {
        self.host.net.progress(address)
    }

    fn round_trip(&self, address: &str) -> Option<Duration> {
        self.host.net.round_trip(address)
    }

    fn stage(
        &self,
        address: &str,
        lane: Lane,
    ) -> Option<tokio::sync::watch::Receiver<guildhall_host::Stage>> {
        self.host.net.stage(address, lane)
    }

    fn warm(&self, server: ServerKey, address: &str, expected: Expected) {
        self.host.net.warm(server, address, expected);
    }
}

impl Random for Wire {
    fn fill(&self, bytes: &mut [u8]) {
        self.host.random.fill(bytes);
        self.stage.record.notes().secrets.extend(<[u8; 32]>::try_from(&*bytes));
    }
}

impl Wire {
    async fn carry(self, call: Call) -> Result<Reply, NetError> {
        let Stage { record, dice, plan, .. } = &*self.stage;
        if self.only.as_ref().is_some_and(|only| *only != call.address) {
            return Err(NetError::Unreachable("not the chosen replica".into()));
        }
        self.stage.until_free(&call).await;
        record.trace(&call.address, &call.body);
        if !call.route.is_internal() {
            *self.stage.requests.lock().entry(call.server).or_default() += 1;
        }
        let delay_ms = match (call.route, call.lane) {
            (Route::Server | Route::Trunk, _) => plan.server_delay_ms,
            (Route::Log | Route::Replica | Route::Sibling | Route::Front, Lane::Copy) => {
                plan.history_delay_ms
            }
            _ => 0,
        };
        if delay_ms > 0 && self.stage.is_stormy() && !dice.one_in(4) {
            dice.pause(0..delay_ms).await;
        }
        let (route, mut odds) = (call.route, plan.mishap_odds.filter(|_| self.stage.is_stormy()));
        if route.is_internal() {
            let kind = REPLICA_REQUESTS.iter().find(|(start, _)| call.body.starts_with(start));
            kind.filter(|_| route == Route::Replica).inspect(|(_, name)| record.count(name));
            odds = odds.map(|odds| odds * 20);
        } else if odds.is_some_and(|odds| dice.one_in(odds)) {
            record.count("fault: request delivered again");
            tokio::spawn(self.clone().echo(call.clone()));
        }
        let to = call.address.clone();
        self.stage.sockets.lock().open(&self.address, &call);
        let refused = |error: &NetError| {
            if matches!(error, NetError::Unreachable(_)) {
                self.stage.sockets.lock().close(&self.address, &to);
            }
        };
        let mut reply = self.host.net.call(call).await.inspect_err(refused)?;
        if !route.is_internal() {
            let wire = self.clone();
            reply = reply.inspect_ok(move |chunk| wire.hear(chunk)).boxed();
        }
        if !odds.is_some_and(|odds| dice.one_in(odds)) {
            return Ok(reply);
        }
        record.count("fault: answer lost");
        let kept = dice.pick(&[0, 0, 1, 5]);
        let lose = move |(index, chunk)| match index < kept {
            true => stream::iter([chunk]),
            false => stream::iter([Err(NetError::Broken("the answer was lost".into()))]),
        };
        Ok(reply.enumerate().take(kept + 1).flat_map(lose).boxed())
    }

    async fn echo(self, call: Call) {
        self.stage.dice.pause(0..ECHO_MS_MAX).await;
        let answer = async { self.host.net.call(call).await.ok()?.next().await?.ok() };
        if let Ok(Some(chunk)) = tokio::time::timeout(crate::dice::seconds(1), answer).await {
            self.hear(&chunk);
        }
    }

    fn hear(&self, chunk: &[u8]) {
        self.stage.record.trace(&self.address, chunk);
        if let Some(Ok(frame)) = chunk.get(4..).map(decode_message) {
            let warrants = &mut self.stage.record.notes().warrants;
            warrants
                .entry(self.address.to_string())
                .or_default()
                .extend(translate::warrants(&frame));
        }
        let spilled = &self.stage.suspects.lock().spilled;
        let mut markers = Marker::all_in(chunk).filter(|it| !spilled.contains(it)).peekable();
        if markers.peek().is_some() {
            let received = &mut self.stage.record.notes().received;
            received.entry(self.address.to_string()).or_default().extend(markers);
        }
    }
}
