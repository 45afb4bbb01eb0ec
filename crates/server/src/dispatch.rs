//! Sends each call to the part that answers it.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use guildhall_host::{Handler, Incoming, Response, Route};
use guildhall_protocol::{
    Ask, DecodeError, Frame, Operation, Positions, Problem, PublicKey, Request, Signed,
    decode_versioned,
};

use crate::answer::{Answer, Early, bad_request, one, respond};
use crate::authority::Seat;
use crate::machine::TenureId;
use crate::peer::{PeerRequest, REPLICA_TAG};
use crate::{Server, handoff, upkeep};

impl Handler for Server {
    fn handle(self: Arc<Self>, request: Incoming) -> Response {
        if let Err(mismatch) = self.versions.check_call(&request) {
            return one(Early::from(DecodeError::Wire(mismatch)).0);
        }
        let Incoming { caller, route, body } = request;
        let log = body.first().and_then(|&number| self.shards.get(usize::from(number)));
        if let (Route::Replica, Some(shard)) = (route, log) {
            return shard.log.handle(body.slice(1..));
        }
        if route == Route::Replica && body.first() == Some(&REPLICA_TAG) {
            return respond(async move {
                Err(upkeep::answer_replica(&self, decode_versioned(&body[1..])?).await?.into())
            });
        }
        match (route, caller.map(PublicKey)) {
            _ if self.draining.load(Ordering::Relaxed) => one(Early::from(Problem::Unavailable).0),
            (Route::Client, _) => match Request::from_bytes(&body) {
                Ok(request) => match request.awaited_group() {
                    Some(group) => self
                        .clone()
                        .with_status(group, self.holding(body.len(), |it| it.client(request))),
                    None => respond(self.holding(body.len(), |it| it.client(request))),
                },
                Err(error) => one(Early::from(error).0),
            },
            (Route::Trunk, Some(home)) => respond(self.holding(body.len(), async move |it| {
                it.answer_home(home, decode_versioned(&body)?).await
            })),
            (Route::Server, Some(caller)) => respond(self.peer(caller, body)),
            (Route::Replica, _) if body.first() == Some(&guildhall_trunk::REPLICA_TAG) => {
                respond(async move { self.answer_sibling(decode_versioned(&body[1..])?).await })
            }
            _ => one(bad_request("not a request for this route").0),
        }
    }
}

impl Seat {
    pub async fn answer(
        self,
        ask: Signed<Ask>,
        home: Option<PublicKey>,
        held: Vec<Positions>,
    ) -> Answer {
        match ask.value.operation {
            Operation::Open(_) => self.open(ask, home).await,
            Operation::Heads => Box::pin(self.heads(ask, home)).await,
            Operation::HandOff { .. } => Box::pin(handoff::order(self, ask, home)).await,
            _ => self.server.clone().host.threads.history(self.read(ask, home, held)).await,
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
        let _ticket = self.admission.hold_request(bytes)?;
        answer(self).await
    }

    async fn client(self: Arc<Self>, request: Request) -> Answer {
        let frame = match request {
            Request::Submit(submit) => {
                let id = TenureId { group: submit.group, number: submit.tenure };
                return self.seat(id).reached_by(submit.entries.len()).submit(submit, None).await;
            }
            Request::Ask(ask) => {
                let id = TenureId { group: ask.value.group, number: ask.value.tenure };
                self.redirect(id)?;
                if ask.value.via.is_some() {
                    return Err(bad_request("an ask that names a home is taken only from it"));
                }
                return self.seat(id).reached_by(1).answer(ask, None, Vec::new()).await;
            }
            Request::ViaHome { lookup, request } => return self.carry(lookup, request).await,
            Request::Chain { group, known } => self.chain(group, known).await?,
            Request::Lookup(lookup) => self.lookup(lookup).await?,
            Request::Register(registration) => Box::pin(self.register(registration)).await?,
            Request::Found(charter) => Box::pin(self.found(charter)).await?,
            Request::Witness { group, chain, statement } => {
                Box::pin(self.witness(group, chain, statement)).await?
            }
        };
        Err(frame.into())
    }

    async fn peer(self: Arc<Self>, caller: PublicKey, body: Bytes) -> Answer {
        let frame = match PeerRequest::from_bytes(&body)? {
            PeerRequest::Offer { attempt, records, order, source } => {
                handoff::offer(&self, caller, attempt, (records, order, source)).await?
            }
            PeerRequest::Copy { tenure, attempt, runs, then } => {
                handoff::copy(&self.seat(tenure), caller, attempt, runs, then).await?
            }
            PeerRequest::Refusals { tenure, attempt, rows } => {
                handoff::refusals(&self.seat(tenure), caller, attempt, rows).await?
            }
            PeerRequest::Fits { tenure, attempt, bytes } => {
                handoff::fits(&self.seat(tenure), caller, attempt, bytes).await?
            }
            PeerRequest::Settled { tenure } => handoff::settled(&self.seat(tenure)).await?,
            PeerRequest::Fate { tenure, attempt } => {
                handoff::fate(&self, caller, tenure, attempt).await?
            }
        };
        Err(frame.into())
    }

    pub(crate) fn seat(self: &Arc<Self>, id: TenureId) -> Seat {
        Seat { server: self.clone(), id }
    }

    /// Ends the request with the missing part of the chain, if the tenure is known to be over.
    pub(crate) fn redirect(&self, id: TenureId) -> Result<(), Early> {
        #[cfg(feature = "planted")]
        if crate::planted::withholds_redirect(self, id) {
            return Ok(());
        }
        self.chain_after(id).map_or(Ok(()), |part| Err(Frame::Chain(part).into()))
    }
}
