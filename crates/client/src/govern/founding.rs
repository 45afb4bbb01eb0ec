//! Registering and founding: the requests that only one server can answer, so have no route.

use std::time::Duration;

use guildhall_flow::{LEASE_END, WAIT_LIMIT, backoff};
use guildhall_host::{Lane, Route};
use guildhall_link::{Hedge, Link, decode_frame};
use guildhall_protocol::verify::Lie;
use guildhall_protocol::{
    Chain, Charter, Content, Frame, GroupId, Hint, Policy, Problem, PublicKey, Record, Refusal,
    Registration, Request, STANDING_CHARTER_VERSION, Signed,
};
use tokio::time::{Instant, sleep, timeout};

use crate::{Client, Error, Fault, Group, Incident};

/// Leaves its charter for the next try, also if the call is cancelled.
struct Unfinished<'a> {
    client: &'a Client,
    key: (PublicKey, String, bool),
    charter: Option<Signed<Charter>>,
}

impl Drop for Unfinished<'_> {
    fn drop(&mut self) {
        self.client.unfounded().extend(self.charter.take().map(|it| (self.key.clone(), it)));
    }
}

impl Group {
    /// Makes the first commit of a [chartered](Client::chartered) group, unless an earlier call has.
    pub async fn create(&self, name: &str, history: Policy) -> Result<(), Error> {
        match self.write(self.id().stream(), self.client().creation(name, history)).await {
            Err(Error::Refused(Refusal::NoAccess)) => self.snapshot().await.map(drop),
            written => written.map(drop),
        }
    }
}

/// How many places one change of an account tries.
const PLACES_MAX: u32 = 8;

impl Client {
    /// The home's card, with its present addresses. An application that stores those asks now and then, and
    /// takes a card with a higher serial. Otherwise it loses a home that moves.
    pub async fn home_card(&self) -> Result<guildhall_protocol::Card, Error> {
        let home = self.account().ok_or(Error::NoHome)?;
        match self.call(home, &Request::Card).await? {
            Frame::Card(card) if card.value.hint.server == home.server() && card.is_valid() => {
                Ok(card.value)
            }
            _ => Err(Error::Lied { server: home.server(), lie: Lie::Shape }),
        }
    }

    /// Claims `handle` at the user's home.
    pub async fn register(&self, handle: &str) -> Result<(), Error> {
        self.register_by(handle, Request::Register).await
    }

    /// The same, with a `token` from the home's operator. A repeat does not use it again.
    pub async fn register_with_token(&self, handle: &str, token: &str) -> Result<(), Error> {
        self.register_by(handle, |registration| Request::RegisterWithToken {
            registration,
            token: token.into(),
        })
        .await
    }

    async fn register_by(
        &self,
        handle: &str,
        request: impl Fn(Signed<Registration>) -> Request,
    ) -> Result<(), Error> {
        let (user, certificate) = (self.user(), self.keyring().credential());
        self.change_account(|home, place| {
            let (handle, certificate) = (handle.into(), certificate.clone());
            request(self.key().sign(Registration { user, home, handle, certificate, place }))
        })
        .await
    }

    /// Sends the user's home the `request` for its key and a place. Only a call that still waits learns
    /// a later place, so a copy that arrives after it has ended undoes nothing.
    pub(crate) async fn change_account(
        &self,
        request: impl Fn(PublicKey, u64) -> Request,
    ) -> Result<(), Error> {
        let link = self.account().ok_or(Error::NoHome)?;
        let (home, mut place, mut tries) = (link.server(), 0, 1..PLACES_MAX);
        loop {
            match self.call(link, &request(home, place)).await {
                Err(Error::Declined { problem: Problem::Overtaken { place: later }, .. })
                    if tries.next().is_some() =>
                {
                    place = later
                }
                Ok(Frame::Done) => return Ok(()),
                answer => return answer.and(Err(Error::Lied { server: home, lie: Lie::Shape })),
            }
        }
    }

    /// Founds a group that `server` governs and the user owns. A call that fails may have begun it.
    /// The next one of this client's with the same arguments then finishes the same group. To do
    /// so after a restart, store a [charter](Self::charter_for) first, and take the steps one by one.
    pub async fn found(&self, server: &Hint, name: &str, history: Policy) -> Result<Group, Error> {
        self.creation(name, history).check_size()?;
        let key = (server.server, name.to_owned(), history == Policy::Full);
        let begun = self.unfounded().remove(&key);
        let charter = begun.unwrap_or_else(|| self.charter_for(server.server, history));
        let mut unfinished = Unfinished { client: self, key, charter: Some(charter.clone()) };
        let group = self.chartered(server, charter).await?;
        group.create(name, history).await?;
        // The next snapshot tries again.
        let _ = group.protect_ownership().await;
        unfinished.charter = None;
        Ok(group)
    }

    /// As [`Self::charter_for`] the default policy.
    pub fn charter(&self, server: PublicKey) -> Signed<Charter> {
        self.charter_for(server, Policy::default())
    }

    /// A new charter. It founds one group at `server`, however often it is sent. It is no secret.
    /// If `history` is full, readers take no floor that the owner or a moderator has not signed for.
    pub fn charter_for(&self, server: PublicKey, history: Policy) -> Signed<Charter> {
        let (owner, salt) = (self.user(), Charter::salt_for(self.random().bytes(), history));
        self.keyring().first().sign(Charter {
            version: STANDING_CHARTER_VERSION,
            owner,
            server,
            salt,
        })
    }

    /// The group that `charter` founds, or has founded. It is empty until [`Group::create`],
    /// and lapses after an hour without that. The charter then founds one with another id.
    pub async fn chartered(&self, server: &Hint, charter: Signed<Charter>) -> Result<Group, Error> {
        self.keyring().home_proof(self.options().home.as_ref(), GroupId::ZERO)?;
        let link = self.link(server);
        let lied = |lie| Error::Lied { server: server.server, lie };
        let founded = self.call(&link, &Request::Found(charter.clone())).await;
        if self.home().is_some() {
            self.dispatcher().release(&link);
        }
        let Frame::Chain(part) = founded? else {
            return Err(lied(Lie::Shape));
        };
        let chain = match &part.records[..] {
            [Record::Genesis(genesis), ..] if genesis.charter == charter => {
                Chain::found(genesis.clone()).map_err(|error| lied(error.into()))?
            }
            _ => return Err(lied(Lie::OtherRequest)),
        };
        let group = self.group(chain.group(), std::slice::from_ref(server));
        group.learn(&part, &link).map_err(|fault| Incident { server: server.server, fault })?;
        Ok(group)
    }

    fn creation(&self, name: &str, history: Policy) -> Content {
        Content::Create { name: name.into(), history, profile: self.profile() }
    }

    pub(crate) async fn call(&self, link: &Link, request: &Request) -> Result<Frame, Error> {
        // The server may have to wait until the one that it replaces can confirm nothing more.
        let wait = if matches!(request, Request::Reopen(_)) { LEASE_END } else { Duration::ZERO };
        self.call_within(self.options().time_limit.saturating_add(wait), link, request).await
    }

    pub(crate) async fn call_within(
        &self,
        time_limit: Duration,
        link: &Link,
        request: &Request,
    ) -> Result<Frame, Error> {
        let outage_limit = self.options().outage_limit;
        let (began, body) = (Instant::now(), request.to_bytes());
        // A second replica might carry the order out after the first has said that it could not.
        let hedge = if matches!(request, Request::Reopen(_)) { Hedge::Never } else { Hedge::Late };
        let mut failures = 0;
        loop {
            let left = time_limit.saturating_sub(began.elapsed());
            let call = link.call_with((Route::Client, Lane::Live, body.clone()), hedge, &());
            let fault = match timeout(left, call).await {
                Ok(Ok((frame, _))) => match decode_frame(&frame) {
                    Ok(Frame::Problem(problem)) => problem.into(),
                    Ok(frame) => return Ok(frame),
                    Err(error) => Lie::from(error).into(),
                },
                Ok(Err(error)) => error.into(),
                Err(_) => Fault::Silent,
            };
            let (limit, asked_ms) = match fault {
                Fault::Problem(Problem::Busy { retry_after_ms }) => (time_limit, retry_after_ms),
                _ if fault.is_passing() => (time_limit, 0),
                Fault::Call(_) => (outage_limit.min(time_limit), 0),
                _ => (Duration::ZERO, 0),
            };
            failures += 1;
            let random = u64::from_le_bytes(self.random().bytes());
            let pause = Duration::from_millis(asked_ms.into()).min(WAIT_LIMIT)
                + backoff(failures, WAIT_LIMIT.min(time_limit / 2), random);
            if began.elapsed() + pause >= limit {
                return Err(Incident { server: link.server(), fault }.into());
            }
            sleep(pause).await;
        }
    }
}
