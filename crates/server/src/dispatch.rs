//! Sends each call to the part that answers it.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use guildhall_home::{Home, SiblingRequest};
use guildhall_host::{Handler, Incoming, Response, Route, ServerKey};
use guildhall_machine::TenureId;
use guildhall_protocol::{
    Attestation, DecodeError, Frame, GroupId, Problem, PublicKey, Request, Status, Wanted,
    decode_versioned, decode_weighed,
};
use guildhall_replica::{Answer, Load, Reply, Serving, bad_request, one, respond};
use guildhall_trunk::Up;

use crate::Server;
use crate::users::{ServesUsers, answer_user, in_time};

impl Handler for Server {
    fn knows(&self, server: ServerKey) -> bool {
        self.has_standing(PublicKey(server))
    }

    fn has_backlog(&self, group: [u8; 32], is_joining: bool) -> bool {
        self.authority.has_backlog(GroupId(group), is_joining)
    }

    fn link_queue(&self) -> Option<std::time::Duration> {
        Some(self.replica.queueing().lately).filter(|it| *it > guildhall_replica::LINK_FULL)
    }

    fn is_read(&self, request: &Incoming) -> bool {
        crate::users::is_read(request)
    }

    fn handle(self: Arc<Self>, mut request: Incoming) -> Response {
        let checked = self.replica.versions.check_call(&mut request);
        let Incoming { caller, origin, probe, route, body } = request;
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
            (Route::Client, _) => answer_user(self, (&body, origin, probe), ()),
            (Route::Trunk, Some(home)) => match decode_weighed::<Up>(&body) {
                Ok((up, weight)) => respond(async move {
                    let _ticket = self.replica.admission.hold_request(weight)?;
                    in_time(up.time_left(), pin!(self.authority.clone().answer_home(home, up)))
                        .await
                }),
                Err(error) => one(Reply::from(error).0),
            },
            (Route::Server, Some(caller)) => respond(self.authority.clone().answer_peer(
                caller,
                body,
                move |group| self.home.relayed(group),
            )),
            (Route::Sibling, _) => respond(async move {
                let request: SiblingRequest = decode_versioned(&body)?;
                in_time(request.time_left(), pin!(self.home.clone().answer_sibling(request))).await
            }),
            (Route::Front, _) => {
                respond(async move { self.answer_front(decode_versioned(&body)?).await })
            }
            _ => one(bad_request("not a request for this route").0),
        }
    }
}

impl ServesUsers for Server {
    fn parts(&self) -> (&Serving, &Arc<Home>) {
        (&self.replica.serving, &self.home)
    }

    async fn answer_itself(self: Arc<Self>, request: Request, wanted: Wanted) -> Answer {
        let frame = match request {
            Request::Submit(submit) => {
                let id = TenureId { group: submit.group, number: submit.tenure };
                return self.authority.clone().submit(id, submit, wanted).await;
            }
            Request::Ask(ask) => return self.authority.clone().ask_direct(ask, wanted).await,
            Request::ViaHome { .. } | Request::Reached(_) => {
                return Err(bad_request("that is for a home"));
            }
            Request::Attest(nonce) => {
                let _ticket = self.replica.admission.admit(vec![Load::Replica])?;
                self.authority.confirm_any().await?;
                let key = &self.replica.config.key;
                Frame::Attested(key.sign(Attestation { server: key.public(), nonce }))
            }
            Request::Chain { group, known, last } => self.home.chain(group, known, last).await?,
            Request::Endorse(signed) => Box::pin(self.authority.endorse(signed)).await?,
            Request::Mandate(signed) => Box::pin(self.authority.mandate(signed)).await?,
            Request::Deliver(signed) => Box::pin(self.authority.deliver(signed)).await?,
            Request::Compare { group, chain } => {
                Box::pin(self.authority.branches(group, chain)).await?
            }
            Request::Reopen(request) => Box::pin(self.authority.reopen(request)).await?,
            Request::DismissRiskingFork(signed) => {
                Box::pin(self.authority.dismiss_risking_fork(signed)).await?
            }
            Request::Amend(signed) => Box::pin(self.authority.amend(signed)).await?,
            Request::Appoint { amendment, hint } => {
                Box::pin(self.authority.appoint(amendment, Some(hint))).await?
            }
            Request::Lag { word, cosignature, clock } => {
                Box::pin(self.authority.lag(word, cosignature, clock)).await?
            }
            Request::Lookup(lookup) => self.home.lookup(lookup).await?,
            Request::Register(registration) => Box::pin(self.register(registration, None)).await?,
            Request::RegisterWithToken { registration, token } => {
                Box::pin(self.register(registration, Some(token))).await?
            }
            Request::Deposit(signed) => Box::pin(self.deposit(signed)).await?,
            Request::Relist(signed) => Box::pin(self.relist(signed)).await?,
            Request::Recall(signed) => Box::pin(self.recall(signed)).await?,
            Request::Unregister(signed) => Box::pin(self.unregister(signed)).await?,
            Request::Card => Frame::Card(self.replica.card().into()),
            Request::PushKey => Frame::PushKey(self.push_service()?.key()),
            Request::WakeUp(signed) => Box::pin(self.begin_sleep(signed)).await?,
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

    /// "Wait" is said only by a replica that no other could do better than: one whose trunk is up,
    /// or that is in touch with its quorum.
    async fn request_status(&self, group: GroupId) -> Result<Status, Problem> {
        if self.replica.is_withdrawn() {
            return Err(Problem::Unavailable);
        }
        let authority = self.replica.known(group).map(|known| known.chain.current().server);
        let elsewhere = authority.filter(|server| *server != self.replica.config.key.public());
        let status = match elsewhere.map(|server| self.home.outage(group, server)) {
            Some(None) => return Ok(Status::Waiting),
            outage => outage.flatten().unwrap_or(Status::Waiting),
        };
        self.replica.shard(group).log.confirm().await.or(Err(Problem::Unavailable))?;
        Ok(status)
    }
}
