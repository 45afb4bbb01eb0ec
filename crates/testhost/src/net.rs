//! Calls between the processes of a world.

use std::pin::pin;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Either, select};
use futures::{StreamExt, stream};
use guildhall_host::{
    Call, Expected, Incoming, Lane, Net, NetError, Reply, Response, Route, ServerKey, Stage,
};
use tokio::sync::{mpsc, watch};

use crate::node::{Process, ended};
use crate::traffic::{Connection, Progress};

/// How far a response runs ahead of its reader.
const WINDOW_CHUNKS: usize = 16;
/// A larger request waits in its socket, so that its leaving is progress.
const BACKLOG_BYTES_MIN: usize = 16 << 10;
const PACKET_BYTES: usize = 1400;

/// `None` is the response's clean end.
type Chunk = Option<Bytes>;

impl Net for Process {
    fn call(&self, call: Call) -> BoxFuture<'static, Result<Reply, NetError>> {
        let process = self.clone();
        Box::pin(async move {
            let (from, to) = (process.node.state.address.clone(), call.address.clone());
            let world = process.node.world.clone();
            let connection = world.connect(&process, (&to, call.lane)).await;
            let progress = process.progress_at(&to);
            // A socket takes a small request at once, which shows nothing of the other end.
            let is_backlog = call.body.len() > BACKLOG_BYTES_MIN;
            let sending = if is_backlog { progress.clone() } else { Progress::default() };
            match connection.as_ref().filter(|_| !world.hops(&from, &to).is_empty()) {
                Some(Connection { sockets: [socket, _], .. }) => {
                    let (body, ends) =
                        (stream::iter([call.body.clone()]), [from.clone(), to.clone()]);
                    world.cross((socket.clone(), sending), ends, body.boxed()).count().await;
                }
                None => {
                    let by = (connection.as_ref(), sending);
                    world.transmit(by, [&from, &to], call.body.len()).await;
                    world.travel(&from, &to).await;
                }
            }
            if call.body.len() > PACKET_BYTES {
                world.until(|links| !links.narrow.contains(&*to)).await;
            }
            let accepted = process.deliver(call, connection);
            world.until(|links| links.carries(&to, &from)).await;
            let accepted = accepted?;
            // For the response's headers.
            progress.fetch_add(1, Ordering::Relaxed);
            Ok(reply(accepted))
        })
    }

    fn close(&self, address: &str) {
        self.connections.lock().retain(|(to, _), _| **to != *address);
    }

    fn progress(&self, address: &str) -> u64 {
        self.progress_at(address).load(Ordering::Relaxed)
    }

    fn round_trip(&self, address: &str) -> Option<Duration> {
        let is_known = self.progress(address) > 0;
        let connections = self.connections.lock();
        let queued = connections.get(&(address.into(), Lane::Live)).map(|it| *it.queued.lock());
        let path = || self.node.world.round_trip(self.node.address(), address);
        is_known.then(|| path() + queued.unwrap_or_default())
    }

    fn stage(&self, address: &str, lane: Lane) -> Option<watch::Receiver<Stage>> {
        self.connections.lock().get(&(address.into(), lane)).map(|it| it.stage.clone())
    }

    fn warm(&self, _server: ServerKey, address: &str, expected: Expected) {
        let lane = if let Expected::Requests(lane, _) = expected { lane } else { Lane::Live };
        let (process, to) = (self.clone(), address.into());
        tokio::spawn(async move { process.node.world.connect(&process, (&to, lane)).await });
    }
}

impl Process {
    pub(crate) fn progress_at(&self, address: &str) -> Progress {
        self.progress.lock().entry(address.into()).or_default().clone()
    }

    fn deliver(
        &self,
        call: Call,
        by: Option<Connection>,
    ) -> Result<mpsc::Receiver<Chunk>, NetError> {
        if self.alive.has_changed().is_err() {
            return Err(NetError::Unreachable("this process has ended".into()));
        }
        let listener = self.node.world.existing(&call.address).and_then(|node| {
            let running = node.running.lock();
            let running = running.as_ref()?;
            Some((
                running.key,
                running.handler.clone()?,
                running.alive.subscribe(),
                node.pacer.clone(),
            ))
        });
        let (key, handler, callee_alive, pacer) =
            listener.ok_or_else(|| NetError::Unreachable("connection refused".into()))?;
        if key != Some(call.server) {
            return Err(NetError::WrongKey);
        }
        let allowed = match call.route {
            Route::Client => true,
            Route::Server | Route::Trunk => self.key.is_some(),
            Route::Log | Route::Replica | Route::Sibling | Route::Front => self.key == key,
        };
        if !allowed || call.body.len() > call.route.request_bytes_max() {
            return Err(NetError::Broken("the request was refused".into()));
        }
        let (node, callee) = (self.node.clone(), call.address.clone());
        let path = move || node.world.queued_round_trip(&callee, node.address());
        let (watched, world, callee) =
            (path.clone(), self.node.world.clone(), call.address.clone());
        let probe = Some(guildhall_host::Probe::new(move |slack| {
            if let Some(&end) = world.0.stalls.lock().get(&*callee) {
                let due = tokio::time::sleep(slack);
                let is_prompt = end <= due.deadline();
                return Some(Box::pin(async move { (due.await, Some(is_prompt)).1 }));
            }
            let path = watched()?;
            let least = path.smoothed - path.queued.unwrap_or_default();
            let due = tokio::time::sleep(least + slack);
            Some(Box::pin(async move { (due.await, Some(path.queued? < slack)).1 }))
        }));
        let incoming =
            Incoming { origin: None, probe, caller: self.key, route: call.route, body: call.body };
        let is_read = call.lane == Lane::History || handler.is_read(&incoming);
        let mut response = handler.handle(incoming);
        if self.key != key {
            response = pacer.pace(response, is_read, path);
        }
        let (sender, receiver) = mpsc::channel(WINDOW_CHUNKS);
        tokio::spawn(self.clone().carry((call.address, by), callee_alive, response, sender));
        Ok(receiver)
    }

    /// Moves a response to its caller, until either process ends or the caller loses interest.
    async fn carry(
        self,
        (callee, by): (std::sync::Arc<str>, Option<Connection>),
        callee_alive: watch::Receiver<()>,
        response: Response,
        sender: mpsc::Sender<Chunk>,
    ) {
        let (world, caller) = (&self.node.world, self.node.address());
        let progress = self.progress_at(&callee);
        let moving = pin!(async {
            if let Some(by) = by.as_ref().filter(|_| !world.hops(&callee, caller).is_empty()) {
                let (by, ends) =
                    ((by.sockets[1].clone(), progress), [callee.clone(), caller.into()]);
                let mut pieces =
                    world.cross(by, ends, response).map(Some).chain(stream::iter([None]));
                while let Some(piece) = pieces.next().await {
                    let _ = sender.send(piece).await;
                }
                return;
            }
            let chunks = response.map(Some).chain(stream::iter([None]));
            let mut bursts = chunks.ready_chunks(WINDOW_CHUNKS);
            while let Some(burst) = bursts.next().await {
                let bytes = burst.iter().flatten().map(Bytes::len).sum();
                world.transmit((by.as_ref(), progress.clone()), [&callee, caller], bytes).await;
                world.travel(&callee, caller).await;
                progress.fetch_add(1, Ordering::Relaxed);
                for chunk in burst {
                    let _ = sender.send(chunk).await;
                }
            }
        });
        let caller_gone = select(Box::pin(ended(self.alive.clone())), Box::pin(sender.closed()));
        let callee_gone = pin!(ended(callee_alive));
        if let Either::Left((Either::Left(_), _)) =
            select(select(callee_gone, caller_gone), moving).await
        {
            // The caller learns of the end only when the reset can reach it.
            let reset = pin!(world.until(|links| links.carries(&callee, caller)));
            select(reset, pin!(sender.closed())).await;
        }
    }
}

fn reply(receiver: mpsc::Receiver<Chunk>) -> Reply {
    stream::unfold(Some(receiver), |receiver| async {
        let mut receiver = receiver?;
        match receiver.recv().await {
            // A copy, as a socket makes one: the sender's bytes are let go once they are read.
            Some(chunk) => Some((Ok(Bytes::copy_from_slice(&chunk?)), Some(receiver))),
            None => Some((Err(NetError::Broken("the other process ended".into())), None)),
        }
    })
    .fuse()
    .boxed()
}
