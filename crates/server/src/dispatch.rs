//! Sends each call to the part that answers it.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use guildhall_host::{Handler, Incoming, Response, Route};
use guildhall_protocol::{
    Ask, DecodeError, Frame, GroupId, Operation, Positions, Problem, PublicKey, Request, Signed,
    decode_versioned,
};

use crate::answer::{Answer, Early, bad_request, one, respond};
use crate::authority::Seat;
use crate::home::OwnAsk;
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
        respond(async move {
            match (route, caller.map(PublicKey)) {
                (Route::Replica, _) if body.first() == Some(&REPLICA_TAG) => {
                    Err(upkeep::answer_replica(&self, decode_versioned(&body[1..])?).await?.into())
                }
                _ if self.draining.load(Ordering::Relaxed) => Err(Problem::Unavailable.into()),
                (Route::Client, caller) => self.client(caller, body, Vec::new()).await,
                (Route::Server, Some(caller)) => Box::pin(self.peer(caller, body)).await,
                _ => Err(bad_request("not a request for this route")),
            }
        })
    }
}

impl Seat {
    async fn answer(
        self,
        ask: Signed<Ask>,
        home: Option<PublicKey>,
        held: Vec<Positions>,
    ) -> Answer {
        match ask.value.operation {
            Operation::Open(_) => self.open(ask, home).await,
            Operation::HandOff { .. } => Box::pin(handoff::order(self, ask, home)).await,
            _ => self.server.clone().host.threads.history(self.read(ask, home, held)).await,
        }
    }
}

impl Server {
    /// `held` is what a calling home already has of the page that it asks for.
    async fn client(
        self: Arc<Self>,
        caller: Option<PublicKey>,
        body: Bytes,
        held: Vec<Positions>,
    ) -> Answer {
        let own = self.config.key.public();
        let frame = match Request::from_bytes(&body)? {
            Request::Submit(submit) => {
                let id = TenureId { group: submit.group, number: submit.tenure };
                return match self.seat_or_forward(id, caller.is_none()).await? {
                    Some(seat) => seat.reached_by(submit.entries.len()).submit(submit).await,
                    None => self.forward_submit(&submit, body).await,
                };
            }
            Request::Ask(ask) => {
                let id = TenureId { group: ask.value.group, number: ask.value.tenure };
                self.redirect(id)?;
                if ask.value.via != caller {
                    return Err(bad_request(
                        "the request names another home than the one that sent it",
                    ));
                }
                return self.seat(id).reached_by(1).answer(ask, caller, held).await;
            }
            Request::ViaHome { ask, secret } => {
                let id = TenureId { group: ask.value.group, number: ask.value.tenure };
                let ask = OwnAsk::new(ask, &secret, own)?;
                return match self.seat_or_forward(id, true).await? {
                    Some(seat) => seat.reached_by(1).answer(ask.into_ask(), None, held).await,
                    None => self.forward_ask(ask).await,
                };
            }
            Request::Chain { group, known } => self.chain(group, known).await?,
            Request::Lookup(lookup) => self.lookup(lookup).await?,
            Request::Crowded { group } => self.crowded(group)?,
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
            PeerRequest::Pass { body, held } => return self.client(Some(caller), body, held).await,
            PeerRequest::Follow { tenure, stream, user, from, once } => {
                return self
                    .seat(tenure)
                    .reached_by(1)
                    .follow(caller, (stream, user, from), once)
                    .await;
            }
            PeerRequest::Notices { tenure } => {
                return self.seat(tenure).reached_by(1).notices(caller).await;
            }
            PeerRequest::Memberships { tenure, users } => {
                self.seat(tenure).reached_by(1).memberships(caller, &users).await?
            }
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

    /// The seat that answers for `id`, or `None` if this server, as a home, should pass it on.
    async fn seat_or_forward(
        self: &Arc<Self>,
        id: TenureId,
        as_home: bool,
    ) -> Answer<Option<Seat>> {
        if self.shard(id.group).view().groups.contains_key(&id) {
            return Ok(Some(self.seat(id)));
        }
        self.redirect(id)?;
        let elsewhere = |group: GroupId| {
            self.known(group).is_some_and(|known| {
                known.tenure() == id && known.chain.current().server != self.config.key.public()
            })
        };
        Ok((!(as_home && elsewhere(id.group))).then(|| self.seat(id)))
    }

    /// Ends the request with the missing part of the chain, if the tenure is known to be over.
    pub(crate) fn redirect(&self, id: TenureId) -> Result<(), Early> {
        #[cfg(feature = "planted")]
        if crate::planted::withholds_redirect(self, id) {
            return Ok(());
        }
        match self.known(id.group).filter(|known| known.tenure() > id) {
            Some(known) => {
                let had = known.chain.tenures()[id.number as usize].records;
                Err(Frame::Chain(self.chain_part(&known, had)).into())
            }
            None => Ok(()),
        }
    }
}
