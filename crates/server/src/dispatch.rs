//! Sends each call to the part that answers it.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use guildhall_home::SiblingRequest;
use guildhall_host::{Handler, Incoming, Response, Route, ServerKey};
use guildhall_machine::TenureId;
use guildhall_protocol::{
    Attestation, DecodeError, Frame, Problem, PublicKey, Request, Wanted, decode_versioned,
    decode_weighed,
};
use guildhall_replica::{Answer, Load, Reply, bad_request, one, respond};
use guildhall_trunk::Up;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::time::{Instant, timeout};

use crate::Server;

impl Handler for Server {
    fn knows(&self, server: ServerKey) -> bool {
        self.has_standing(PublicKey(server))
    }

    fn handle(self: Arc<Self>, request: Incoming) -> Response {
        let checked = self.replica.versions.check_call(&request);
        let Incoming { caller, route, body } = request;
        let log = body.first().and_then(|&number| self.replica.shards.get(usize::from(number)));
        let log = log.filter(|_| route == Route::Log);
        if let Err(mismatch) = checked {
            log.inspect(|shard| shard.log.hear_of_other_release(&body[1..]));
            return one(Reply::from(DecodeError::Wire(mismatch)).0);
        }
        if let Some(shard) = log {
            return shard.log.handle(body.slice(1..));
        }
        match (route, caller.map(PublicKey)) {
            (Route::Replica, _) => respond(async move {
                self.authority.clone().answer_replica(decode_versioned(&body)?).await
            }),
            _ if self.draining.load(Ordering::Relaxed) || self.replica.is_withdrawn() => {
                one(Reply::from(Problem::Unavailable).0)
            }
            (Route::Client, _) => match Request::weighed(&body) {
                Ok((request, weight, wanted)) => {
                    let (group, (send, ahead)) = (request.awaited_group(), unbounded_channel());
                    let answer =
                        self.clone().holding(weight, |it| it.client(request, wanted, send));
                    match group {
                        Some(group) => self.with_status(group, ahead, answer),
                        None => respond(answer),
                    }
                }
                Err(error) => one(Reply::from(error).0),
            },
            (Route::Trunk, Some(home)) => match decode_weighed::<Up>(&body) {
                Ok((up, weight)) => respond(self.holding(weight, async move |it| {
                    in_time(up.time_left(), pin!(it.authority.clone().answer_home(home, up))).await
                })),
                Err(error) => one(Reply::from(error).0),
            },
            (Route::Server, Some(caller)) => {
                respond(self.authority.clone().answer_peer(caller, body))
            }
            (Route::Sibling, _) => respond(async move {
                let request: SiblingRequest = decode_versioned(&body)?;
                in_time(request.time_left(), pin!(self.home.clone().answer_sibling(request))).await
            }),
            _ => one(bad_request("not a request for this route").0),
        }
    }
}

impl Server {
    /// Counts a request's `bytes` for as long as it waits for its `answer`.
    async fn holding<F: Future<Output = Answer>>(
        self: Arc<Self>,
        bytes: usize,
        answer: impl FnOnce(Arc<Self>) -> F,
    ) -> Answer {
        let _ticket = self.replica.admission.hold_request(bytes)?;
        answer(self).await
    }

    async fn client(
        self: Arc<Self>,
        request: Request,
        wanted: Wanted,
        ahead: UnboundedSender<Bytes>,
    ) -> Answer {
        let frame = match request {
            Request::Submit(submit) => {
                let id = TenureId { group: submit.group, number: submit.tenure };
                return self.authority.clone().submit(id, submit, wanted).await;
            }
            Request::Ask(ask) => return self.authority.clone().ask_direct(ask, wanted).await,
            Request::ViaHome { lookup, request, time_left_ms, chain } => {
                let time_left = Duration::from_millis(time_left_ms.into());
                let deadline = Instant::now() + time_left;
                let carry = pin!(async {
                    if let Some(chain) = chain {
                        Box::pin(self.home.take_chain(&lookup, chain)).await?;
                    }
                    self.home
                        .clone()
                        .carry(lookup, (request, wanted), deadline, |it| {
                            drop(ahead.send(it.to_bytes()))
                        })
                        .await
                });
                return in_time(Some(time_left), carry).await;
            }
            Request::Attest(nonce) => {
                let _ticket = self.replica.admission.admit(vec![Load::Replica])?;
                self.authority.confirm_any().await?;
                let key = &self.replica.config.key;
                Frame::Attested(key.sign(Attestation { server: key.public(), nonce }))
            }
            Request::Reached(signed) => self.home.reached(&signed)?,
            Request::Chain { group, known, last } => self.home.chain(group, known, last).await?,
            Request::Endorse(signed) => Box::pin(self.authority.endorse(signed)).await?,
            Request::Mandate(signed) => Box::pin(self.authority.mandate(signed)).await?,
            Request::Deliver(signed) => Box::pin(self.authority.deliver(signed)).await?,
            Request::Declare { group, chain } => {
                Box::pin(self.authority.declare(group, chain)).await?
            }
            Request::Reopen { chain, order } => {
                Box::pin(self.authority.reopen(chain, order)).await?
            }
            Request::Amend(signed) => Box::pin(self.authority.amend(signed)).await?,
            Request::Certify { group, tenure, user, certificate } => {
                let id = TenureId { group, number: tenure };
                Box::pin(self.authority.certify(id, user, &certificate)).await?
            }
            Request::Lookup(lookup) => self.home.lookup(lookup).await?,
            Request::Register(registration) => Box::pin(self.register(registration)).await?,
            Request::Found(charter) => Box::pin(self.authority.found(charter)).await?,
            Request::Witness { group, chain, statement } => {
                Box::pin(self.authority.witness(group, chain, statement)).await?
            }
            Request::Vouch { servers, root, tick } => {
                Box::pin(self.vouch(servers, root, tick)).await?
            }
            Request::Tell { group, chain, joins } => {
                Box::pin(self.home.take_genesis(group, &chain, joins)).await?;
                Box::pin(self.authority.witness(group, chain.clone(), None)).await?;
                self.filed_beyond(group, &chain)?
            }
        };
        Ok(one(frame.to_bytes()))
    }
}

/// Drops a request whose user no longer waits. One that comes with no time left is not begun.
/// The answer is pinned by the caller, since a future that is moved here takes its room thrice.
async fn in_time(
    time_left: Option<Duration>,
    answer: Pin<&mut impl Future<Output = Answer>>,
) -> Answer {
    match time_left {
        None => answer.await,
        Some(Duration::ZERO) => Err(Problem::Unavailable.into()),
        Some(left) => timeout(left, answer).await.or(Err(Problem::Unavailable))?,
    }
}
