//! Stands behind a dishonest server's replica: it tampers with the calls that the replica makes,
//! and keeps their answers and the keys that it draws.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt};
use guildhall_host::{
    Call, Expected, Frames, Host, Net, NetError, Random, Reply, Route, ServerKey,
};
use guildhall_protocol::limits::FRAME_BYTES_MAX;
use guildhall_protocol::{PublicKey, Request, SecretKey, Submit};
use tokio::time::timeout;

use super::leaks::Arrival;
use super::{Liar, Move, Role, copies, forgery, trunks};
use crate::dice::seconds;

pub struct Caller {
    pub liar: Liar,
    pub host: Host,
}

impl Random for Caller {
    fn fill(&self, bytes: &mut [u8]) {
        self.host.random.fill(bytes);
        let key = <[u8; 32]>::try_from(&*bytes).map(SecretKey::from_seed);
        self.liar.memory().keys.extend(key.map(|key| (key.public(), key)));
    }
}

impl Net for Caller {
    fn call(&self, call: Call) -> BoxFuture<'static, Result<Reply, NetError>> {
        match call.route.is_internal() {
            true => self.host.net.call(call),
            false => Box::pin(self.liar.clone().tamper_with_call(self.host.net.clone(), call)),
        }
    }

    fn close(&self, address: &str) {
        self.host.net.close(address);
    }

    fn progress(&self, address: &str) -> u64 {
        self.host.net.progress(address)
    }

    fn round_trip(&self, address: &str) -> Option<Duration> {
        self.host.net.round_trip(address)
    }

    fn warm(&self, server: ServerKey, address: &str, expected: Expected) {
        self.host.net.warm(server, address, expected);
    }
}

impl Liar {
    async fn tamper_with_call(self, net: Arc<dyn Net>, mut call: Call) -> Result<Reply, NetError> {
        self.memory().requests.push((call.route, call.body.clone()));
        let handoff = copies::request(call.route, &call.body);
        let role = handoff.as_ref().map_or(Role::Home, copies::role_of_sender);
        self.precede_offer(&*net, &mut call).await;
        match handoff {
            Some(request) => self.precede_copy(&*net, &call, request).await,
            None => self.precede_submit(&*net, &call).await,
        }
        if let Some(body) = self.clinging(call.route, &call.body) {
            self.count(Move::KeepFollowing, role);
            call.body = body;
        }
        let reader = trunks::reader(call.route, &call.body);
        if let Some(made) = self.draws(&[Move::AlterField])
            && let Some(body) = self.request_with_other_field(call.route, &call.body)
        {
            self.count(made, role);
            call.body = body;
        }
        if let Some(made) = self.draws(&[Move::AlterRequest, Move::AlterRequest, Move::DropRequest])
        {
            self.count(made, role);
            match self.altered(call.route, &call.body).filter(|_| made == Move::AlterRequest) {
                Some(body) => {
                    let lost = copies::refusals_lost(call.route, &call.body, &body);
                    self.stage().suspects.lock().recanted.extend(lost);
                    call.body = body;
                }
                None => return Err(NetError::Broken("the request was withheld".into())),
            }
        }
        let is_for_another = reader != trunks::reader(call.route, &call.body);
        let reply = self.call(&*net, call).await?;
        // The real server hands the answer to the user whom it meant to ask for: a leak of its own.
        let spill = move |chunk: &Bytes| self.stage().suspects.lock().spill(chunk);
        Ok(if is_for_another { reply.inspect_ok(spill).boxed() } else { reply })
    }

    /// Sends a user's entries to other streams before the true request can arrive.
    async fn precede_submit(&self, net: &dyn Net, call: &Call) {
        let Some((Request::Submit(mut submit), tenure)) = trunks::passed(call.route, &call.body)
        else {
            return;
        };
        if self.tries(Move::SubmitToWrongStream) {
            let streams = self.memory().readers.keys().map(|(_, stream, _)| *stream).collect();
            let wrong = self.stage().dice.pick(&[streams, vec![submit.group.stream()]].concat());
            submit.entries.iter_mut().for_each(|addressed| addressed.stream = wrong);
            self.count(Move::SubmitToWrongStream, Role::Home);
            let body = Request::Submit(Submit { tenure, ..submit }).to_bytes();
            self.ask(net, Call { route: Route::Client, body, ..call.clone() }).await;
        }
    }

    /// `body` with a blind change, unless that could throw away a group which this server governs.
    pub(super) fn altered(&self, route: Route, body: &Bytes) -> Option<Bytes> {
        let altered = Bytes::from(forgery::mutated(&self.stage().dice, body));
        let pair = copies::request(route, body).zip(copies::request(route, &altered));
        pair.is_none_or(|(real, false_one)| !copies::request_strands(&real, &false_one))
            .then_some(altered)
    }

    /// Makes a call, and keeps what comes back.
    pub(super) async fn call(&self, net: &dyn Net, call: Call) -> Result<Reply, NetError> {
        let (liar, from) = (self.clone(), PublicKey(call.server));
        let keep = move |chunk: &Bytes| {
            if !liar.stage().is_dishonest(from) {
                liar.memory().arrivals.push(Arrival::reply(chunk));
            }
        };
        Ok(net.call(call).await?.inspect_ok(keep).boxed())
    }

    /// The first frame of the answer to `call`, with its prefix, if it comes soon.
    pub(super) async fn ask(&self, net: &dyn Net, call: Call) -> Option<Bytes> {
        let first = async {
            Frames::new(self.call(net, call).await?, FRAME_BYTES_MAX).next_prefixed().await
        };
        timeout(seconds(1), first).await.ok()?.ok()?
    }
}
